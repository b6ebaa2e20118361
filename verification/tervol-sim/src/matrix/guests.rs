//! The guests of a matrix case: the fill, open-loop requests and bursts.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::prelude::*;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use tervol_controller::SnapshotCommandKind;
use tervol_matrix::VolumeLayout;
use tervol_matrix::workload::*;
use tervol_protocol::{BLOCK_BYTES, REGION_BYTES};

use crate::{Client, OperationId, Simulation, Violation};

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const BULK_QUEUE_DEPTH: usize = 4 * BULK_VOLUME_COUNT;
/// Multiplying by a prime permutes the ranks, so that hot blocks are spread over the volume.
const RANK_MULTIPLIER: u64 = 2_654_435_761;

#[derive(Clone)]
pub struct Extent {
    pub volume: usize,
    bytes: Range<u64>,
}

struct Guest {
    client: Client,
    /// By block: whether it was written after the newest snapshot.
    is_written: Vec<bool>,
    stored_bytes: u64,
}

pub struct Guests {
    guests: Vec<Guest>,
    block_count: u64,
    /// The large writes of the fill, which bursts repeat in rotation.
    extents: VecDeque<Extent>,
    burst_operations: Vec<OperationId>,
}

impl Guests {
    /// Attaches and fills all volumes.
    pub fn create(simulation: &mut Simulation, layout: VolumeLayout) -> Result<Self, Violation> {
        let config = simulation.get_config().clone();
        let block_count = config.volume_bytes / BLOCK_BYTES;
        let mut random = SmallRng::seed_from_u64(config.seed);
        let mut this = Self { guests: Vec::new(), block_count, extents: VecDeque::new(), burst_operations: Vec::new() };
        let mut extents = Vec::new();
        for volume in 0..config.volume_count {
            let client = simulation.attach_volume(0, volume, false)?;
            this.guests.push(Guest { client, is_written: vec![false; block_count as usize], stored_bytes: 0 });
            let offsets = (0..config.volume_bytes).step_by(REGION_BYTES as usize);
            extents.extend(offsets.map(|offset| Extent { volume, bytes: offset..offset + REGION_BYTES }));
        }
        extents.retain(|_| layout != VolumeLayout::Thin || random.random_range(0..THIN_FACTOR) == 0);
        extents.sort_by_key(|extent| (extent.volume / BULK_VOLUME_COUNT, extent.bytes.start));
        this.write_extents(simulation, &extents)?;
        this.extents = extents.into();
        let mut scatter_blocks = |interval: u64| -> Vec<_> {
            let volumes = (0..block_count / interval).flat_map(|_| 0..config.volume_count);
            let offsets = std::iter::repeat_with(|| random.random_range(0..block_count) * BLOCK_BYTES);
            volumes
                .zip(offsets)
                .map(|(volume, offset)| Extent { volume, bytes: offset..offset + BLOCK_BYTES })
                .collect()
        };
        match layout {
            VolumeLayout::Full => {}
            VolumeLayout::Thin => this.write_extents(simulation, &scatter_blocks(SCATTERED_BLOCK_INTERVAL))?,
            VolumeLayout::Aged => {
                for index in 0..SNAPSHOT_COUNT {
                    for volume in 0..config.volume_count {
                        simulation.change_snapshots(
                            volume,
                            SnapshotCommandKind::Create,
                            &format!("snapshot-{index}"),
                        )?;
                        this.guests[volume].is_written.fill(false);
                    }
                    this.write_extents(simulation, &scatter_blocks(AGED_BLOCK_INTERVAL))?;
                }
            }
        }
        Ok(this)
    }

    /// Returns, by volume, the size of all block versions that it or its snapshots can read.
    pub fn list_stored_bytes(&self) -> Vec<u64> {
        self.guests.iter().map(|guest| guest.stored_bytes).collect()
    }

    fn write_extents(&mut self, simulation: &mut Simulation, extents: &[Extent]) -> Result<(), Violation> {
        extents.chunks(BULK_QUEUE_DEPTH).try_for_each(|batch| {
            let operations: Vec<_> = batch.iter().map(|extent| self.submit_write(simulation, extent)).collect();
            operations.into_iter().try_for_each(|operation| simulation.wait_for_success(REQUEST_TIMEOUT, operation))
        })
    }

    pub fn submit_write(&mut self, simulation: &mut Simulation, extent: &Extent) -> OperationId {
        let guest = &mut self.guests[extent.volume];
        for block in extent.bytes.start / BLOCK_BYTES..extent.bytes.end / BLOCK_BYTES {
            let was_written = std::mem::replace(&mut guest.is_written[block as usize], true);
            guest.stored_bytes += if was_written { 0 } else { BLOCK_BYTES };
        }
        simulation.submit_write(guest.client, extent.bytes.clone())
    }

    pub fn submit_read(&self, simulation: &mut Simulation, extent: &Extent) -> OperationId {
        simulation.submit_read(self.guests[extent.volume].client, extent.bytes.clone())
    }

    pub fn sample_extent(&self, random: &mut SmallRng) -> Extent {
        let mut sample_rank =
            |count: u64, skew| random.sample(Zipf::new(count as f64, skew).expect("count is positive")) as u64;
        let volume = sample_rank(self.guests.len() as u64, VOLUME_SKEW) as usize - 1;
        let block = sample_rank(self.block_count, BLOCK_SKEW) * RANK_MULTIPLIER % self.block_count;
        let (length, _) = REQUEST_SIZES.choose_weighted(random, |(_, weight)| *weight).expect("weights are positive");
        let end = (block * BLOCK_BYTES + u64::from(*length)).min(self.block_count * BLOCK_BYTES);
        Extent { volume, bytes: end - u64::from(*length)..end }
    }

    /// Replaces the completed writes of a burst with new ones.
    pub fn continue_burst(&mut self, simulation: &mut Simulation) {
        self.burst_operations.retain(|operation| simulation.get_result(*operation).is_none());
        while self.burst_operations.len() < BULK_QUEUE_DEPTH.min(self.extents.len()) {
            self.extents.rotate_left(1);
            let operation = self.submit_write(simulation, &self.extents[0].clone());
            self.burst_operations.push(operation);
        }
    }

    pub fn is_burst_pending(&self, simulation: &Simulation) -> bool {
        self.burst_operations.iter().any(|operation| simulation.get_result(*operation).is_none())
    }
}

impl Extent {
    pub fn get_length(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}
