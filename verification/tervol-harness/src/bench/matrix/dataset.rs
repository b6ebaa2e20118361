//! Creates the volumes of a case, and knows how much data a rebuild of each must copy.

use std::time::Instant;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_matrix::VolumeLayout;
use tervol_matrix::workload::{
    AGED_BLOCK_INTERVAL, BULK_VOLUME_COUNT, SCATTERED_BLOCK_INTERVAL, SNAPSHOT_COUNT, THIN_FACTOR,
};

use super::client::Client;
use crate::CheckedVolume;
use crate::process::map_in_parallel;
use crate::sector::Version;
use crate::volume::{BLOCK_SIZE, Operation, Request, split_range};

struct DatasetVolume {
    volume: CheckedVolume,
    /// The large writes that filled it.
    extents: Vec<Request>,
    snapshot_bytes: u64,
    /// The last write before the newest snapshot.
    snapshot_version: Version,
}

pub struct Dataset {
    volumes: Vec<DatasetVolume>,
}

impl DatasetVolume {
    fn create(client: &Client<'_>, number: usize, layout: VolumeLayout, size_bytes: u64) -> Result<Self> {
        let volume = client.create_volume(&format!("volume-{number}"), size_bytes)?;
        let mut random = SmallRng::seed_from_u64(number as u64);
        let mut extents: Vec<_> = split_range(Operation::Write, 0..size_bytes).collect();
        extents.retain(|_| layout != VolumeLayout::Thin || random.random_range(0..THIN_FACTOR) == 0);
        volume.execute_requests(extents.iter().copied())?;
        let block_count = size_bytes / BLOCK_SIZE;
        let mut scatter_blocks = |interval: u64| {
            volume.execute_requests((0..block_count / interval).map(|_| Request {
                operation: Operation::Write,
                offset: random.random_range(0..block_count) * BLOCK_SIZE,
                length: BLOCK_SIZE as u32,
            }))
        };
        let mut snapshot_bytes = 0;
        let mut snapshot_version = 0;
        match layout {
            VolumeLayout::Full => {}
            VolumeLayout::Thin => scatter_blocks(SCATTERED_BLOCK_INTERVAL)?,
            VolumeLayout::Aged => {
                for index in 0..SNAPSHOT_COUNT {
                    client.run_tervol(&["snapshot", "create", &volume.name, &format!("snapshot-{index}")])?;
                    snapshot_bytes += volume.count_bytes_written_after(snapshot_version);
                    snapshot_version = volume.get_last_version();
                    scatter_blocks(AGED_BLOCK_INTERVAL)?;
                }
            }
        }
        Ok(Self { volume, extents, snapshot_bytes, snapshot_version })
    }
}

impl Dataset {
    /// Writes about as much data as `full_volume_count` volumes of `size_bytes` hold.
    pub fn create(
        client: &Client<'_>,
        layout: VolumeLayout,
        full_volume_count: usize,
        size_bytes: u64,
    ) -> Result<Self> {
        let volume_count = full_volume_count * if layout == VolumeLayout::Thin { THIN_FACTOR } else { 1 };
        let mut volumes = Vec::new();
        for numbers in Vec::from_iter(1..=volume_count).chunks(BULK_VOLUME_COUNT) {
            volumes
                .extend(map_in_parallel(numbers, |number| DatasetVolume::create(client, *number, layout, size_bytes))?);
        }
        Ok(Self { volumes })
    }

    /// The busiest volume is first.
    pub fn list_volumes(&self) -> Vec<CheckedVolume> {
        self.volumes.iter().map(|entry| entry.volume.clone()).collect()
    }

    /// Returns, by name, the size of all block versions that a volume or its snapshots can read.
    pub fn count_stored_bytes(&self) -> std::collections::BTreeMap<String, u64> {
        let count_bytes =
            |it: &DatasetVolume| it.snapshot_bytes + it.volume.count_bytes_written_after(it.snapshot_version);
        self.volumes.iter().map(|entry| (entry.volume.name.clone(), count_bytes(entry))).collect()
    }

    /// Overwrites the volumes' extents as fast as possible until `end_time`.
    pub fn overwrite_until(&self, end_time: Instant) -> Result<()> {
        let groups: Vec<_> = self.volumes.chunks(self.volumes.len().div_ceil(BULK_VOLUME_COUNT)).collect();
        let overwrite_group = |group: &&[DatasetVolume]| {
            group.iter().cycle().take_while(|_| Instant::now() < end_time).try_for_each(|entry| {
                entry.volume.execute_requests(entry.extents.iter().copied().take_while(|_| Instant::now() < end_time))
            })
        };
        map_in_parallel(&groups, overwrite_group).map(drop)
    }
}
