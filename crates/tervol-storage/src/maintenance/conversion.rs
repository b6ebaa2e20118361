//! Gives the versions that were stored before format 6 their full checksums, region by region.
//!
//! It rewrites only table pages, through ordinary merges. A crash undoes those since the last checkpoint, and the versions then have
//! their CRC32C again.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use tervol_protocol::BLOCK_BYTES;

use crate::checkpoint::Checkpointer;
use crate::clone::Cloner;
use crate::context::StoreContext;
use crate::error::ReadError;
use crate::geometry::{Region, get_blocks};
use crate::merge::TableMerger;
use crate::read::{BlockReader, View};
use crate::replica::{DiskReplica, ReplicaRegistry};
use crate::space::SpaceAccount;

/// After a restart, the table pages of at most this many converted regions are read again.
const MAX_UNSAVED_REGION_COUNT: u64 = 1024;

pub(crate) struct RegionConversion {
    read_bytes: u64,
    is_complete: bool,
}

pub(crate) struct ChecksumConverter {
    space: Rc<SpaceAccount>,
    replicas: Rc<ReplicaRegistry>,
    reader: Rc<BlockReader>,
    checkpointer: Rc<Checkpointer>,
    table_merger: Rc<TableMerger>,
    cloner: Rc<Cloner>,
}

impl ChecksumConverter {
    pub fn new(
        context: &StoreContext,
        reader: Rc<BlockReader>,
        checkpointer: Rc<Checkpointer>,
        table_merger: Rc<TableMerger>,
        cloner: Rc<Cloner>,
    ) -> Rc<Self> {
        let StoreContext { space, replicas, .. } = context.clone();
        Rc::new(Self { space, replicas, reader, checkpointer, table_merger, cloner })
    }

    /// Converts up to `max_region_count` regions concurrently. Returns the bytes of data that it has read, or `None` if it has made
    /// no progress. Fails only without progress.
    pub async fn convert_next_regions(
        &self,
        replica: &Rc<DiskReplica>,
        max_region_count: usize,
    ) -> Result<Option<u64>, ReadError> {
        if replica.read_state(|state| !state.map.is_converting() || state.is_quarantined()) || self.space.is_disk_full()
        {
            return Ok(None);
        }
        // After the last region, the failed and the running ones are repeated.
        let start_region = || replica.modify_state(|state| state.map.start_region_conversion());
        let regions = BTreeSet::from_iter(std::iter::from_fn(start_region).take(max_region_count));
        if regions.is_empty() {
            self.save_progress(replica).await;
            return Ok(Some(0));
        }
        let results = join_all(regions.iter().map(|region| self.convert_region(replica, *region))).await;
        let (mut total_bytes, mut first_error) = (None, None);
        for (region, result) in regions.into_iter().zip(results) {
            match result {
                Ok(RegionConversion { read_bytes, is_complete: true }) => {
                    replica.modify_state(|state| state.map.finish_region_conversion(region));
                    *total_bytes.get_or_insert(0) += read_bytes;
                }
                Ok(_) => {}
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        if let (None, Some(error)) = (total_bytes, first_error) {
            return Err(error);
        }
        if replica.read_state(|state| state.map.count_unsaved_conversions()) >= MAX_UNSAVED_REGION_COUNT {
            self.save_progress(replica).await;
        }
        Ok(total_bytes)
    }

    /// Converts the live versions of `region` in the files that hold them, so clones convert a common source only once.
    pub async fn convert_region(
        &self,
        replica: &Rc<DiskReplica>,
        region: Region,
    ) -> Result<RegionConversion, ReadError> {
        let view = View::capture(&self.reader, replica, get_blocks(region), true);
        let mut versions = view.list_data_versions(region).await?;
        versions.retain(|version| version.checksum.is_crc_only());
        if versions.is_empty() || self.space.is_disk_full() {
            return Ok(RegionConversion { read_bytes: 0, is_complete: versions.is_empty() });
        }
        view.compute_full_checksums(region, &mut versions).await?;
        versions.sort_by_key(|version| version.depth);
        let batches = versions.chunk_by(|left, right| left.depth == right.depth);
        let batches: Vec<_> =
            batches.map(|batch| (view.get_files(batch[0].depth).get_replica().clone(), batch)).collect();
        drop(view);
        for (owner, batch) in batches {
            if owner.is_quarantined() {
                // Its table never changes, so the replica needs its own copies.
                self.cloner.flatten_region(replica, region).await?;
            } else {
                self.table_merger.convert_checksums(&owner, region, batch.to_vec()).await;
            }
        }
        let view = View::capture(&self.reader, replica, get_blocks(region), false);
        let is_complete = !view.list_data_versions(region).await?.iter().any(|version| version.checksum.is_crc_only());
        Ok(RegionConversion { read_bytes: versions.len() as u64 * BLOCK_BYTES, is_complete })
    }

    /// The replica's checkpoint stores its progress, but covers no table page of its sources.
    async fn save_progress(&self, replica: &Rc<DiskReplica>) {
        let region = replica.read_state(|state| state.map.find_unconverted_region());
        let owners: Vec<_> = self.replicas.iter_sources(replica).chain([replica.clone()]).collect();
        join_all(owners.iter().map(|owner| self.checkpointer.request_checkpoint(owner))).await;
        if !replica.is_gone() {
            self.replicas.change_replica(replica, |state| state.map.save_conversion_progress(region));
        }
    }
}
