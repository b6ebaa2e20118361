//! What the next checkpoint of a replica must cover.

use std::collections::BTreeSet;
use std::mem::take;

use roaring::RoaringBitmap;
use tervol_protocol::{ReplicaId, Timestamp};

use crate::file_name::FileName;
use crate::geometry::Region;
use crate::runtime::RunCounter;

#[derive(Clone, Copy)]
struct FirstChange {
    wal_head: u64,
    time: Timestamp,
}

#[derive(Default)]
pub(crate) struct CheckpointState {
    /// The first change since the start of the last checkpoint.
    first_change: Option<FirstChange>,
    last_change_time: Timestamp,
    /// The WAL position that the running checkpoint releases.
    checkpoint_pin: Option<u64>,
    unflushed_segments: BTreeSet<u8>,
    has_unflushed_pages: bool,
    /// The regions in which a merge has superseded data: since the start of the last checkpoint, and before the start of
    /// one that is not yet durable.
    merged_regions: RoaringBitmap,
    captured_merged_regions: RoaringBitmap,
    pub runs: RunCounter,
    /// What the running checkpoint has yet to write back. `None` until it has captured the state.
    pub unwritten_block_count: Option<usize>,
    /// A round has started during the running checkpoint, and has counted this many blocks for the next one.
    pub next_round_block_count: Option<usize>,
}

impl CheckpointState {
    pub(super) fn record_change(&mut self, wal_head: u64, now: Timestamp) {
        self.first_change.get_or_insert(FirstChange { wal_head, time: now });
        self.last_change_time = now;
    }

    pub fn find_first_change_time(&self) -> Option<Timestamp> {
        self.first_change.map(|change| change.time)
    }

    /// Returns whether a durable checkpoint covers every change.
    pub fn is_current(&self) -> bool {
        self.first_change.is_none() && self.runs.is_idle()
    }

    pub fn get_last_change_time(&self) -> Timestamp {
        self.last_change_time
    }

    /// Returns the first WAL position that recovery of this replica needs.
    pub fn get_wal_pin(&self) -> Option<u64> {
        self.checkpoint_pin.or(self.first_change.map(|change| change.wal_head))
    }

    /// Unless the checkpoint `covers_all_changes`, the replica still pins the WAL afterwards.
    pub fn start_checkpoint(&mut self, covers_all_changes: bool) {
        self.checkpoint_pin = self.first_change.map(|change| change.wal_head);
        self.captured_merged_regions |= take(&mut self.merged_regions);
        if covers_all_changes {
            self.first_change = None;
        }
    }

    /// Returns the blocks that the checkpoints of the replica write back in a round that starts now.
    pub fn join_round(&mut self, new_block_count: usize) -> usize {
        if self.runs.is_running() {
            // A checkpoint that has not captured the state yet takes the new blocks itself.
            self.next_round_block_count = Some(self.unwritten_block_count.map_or(0, |_| new_block_count));
        }
        self.unwritten_block_count.unwrap_or(0) + new_block_count
    }

    pub fn record_writeback(&mut self, block_count: usize) {
        self.unwritten_block_count = self.unwritten_block_count.map(|count| count - block_count);
    }

    pub fn complete_run(&mut self) {
        self.unwritten_block_count = None;
        self.runs.complete_run();
    }

    pub fn finish_checkpoint(&mut self) {
        self.checkpoint_pin = None;
    }

    pub fn record_superseding_merge(&mut self, region: Region) {
        self.merged_regions.insert(region);
    }

    /// Returns whether a crash would undo a merge in `region`, and make dead versions live again.
    pub fn has_superseding_merge(&self, region: Region) -> bool {
        self.merged_regions.contains(region) || self.captured_merged_regions.contains(region)
    }

    /// The checkpoint that started last must be durable.
    pub fn release_captured_merges(&mut self) {
        self.captured_merged_regions.clear();
    }

    pub fn record_data_write(&mut self, segment: u8) {
        self.unflushed_segments.insert(segment);
    }

    pub fn record_table_write(&mut self) {
        self.has_unflushed_pages = true;
    }

    pub fn take_unflushed_files(&mut self, replica_id: ReplicaId) -> Vec<FileName> {
        let segments = take(&mut self.unflushed_segments);
        let has_pages = take(&mut self.has_unflushed_pages);
        let data_files = segments.into_iter().map(|segment| FileName::Data { replica_id, segment });
        data_files.chain(has_pages.then_some(FileName::Table { replica_id })).collect()
    }
}
