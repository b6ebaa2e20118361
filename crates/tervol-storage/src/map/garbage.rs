//! Tracks the regions that table merges must visit.

use std::mem::take;

use roaring::RoaringBitmap;
use tervol_protocol::BLOCKS_PER_REGION;

use super::BlockMap;
use crate::geometry::Region;

impl BlockMap {
    /// Excludes the regions of the running merge step.
    pub fn get_garbage_regions(&self) -> &RoaringBitmap {
        &self.garbage_regions
    }

    /// Returns the regions whose table pages may have dead versions.
    pub fn list_garbage_regions(&self) -> RoaringBitmap {
        &self.garbage_regions | RoaringBitmap::from_iter(&self.merging_regions)
    }

    /// Returns whether the running merge step covers `region`.
    pub fn is_merging(&self, region: Region) -> bool {
        self.merging_regions.contains(&region)
    }

    pub fn mark_garbage(&mut self, region: Region) {
        self.garbage_regions.insert(region);
    }

    pub fn mark_garbage_regions(&mut self, regions: &RoaringBitmap) {
        self.garbage_regions |= regions;
    }

    pub fn mark_all_garbage(&mut self) {
        self.garbage_regions |= &self.allocated_regions;
    }

    /// Must precede the insertion of the tombstone for `block_count` blocks of `region`.
    pub fn record_trim(&mut self, region: Region, block_count: u64) {
        if self.allocated_regions.contains(region) {
            let is_new_region = self.garbage_regions.insert(region);
            self.counters.record_trim(block_count, is_new_region);
        }
    }

    pub fn mark_filled(&mut self, region: Region) {
        self.filled_regions.insert(region);
    }

    /// Queues the filled regions for a merge if there are at least `min_region_count`.
    pub fn queue_filled_regions(&mut self, min_region_count: u64) {
        if self.filled_regions.len() >= min_region_count {
            self.garbage_regions |= take(&mut self.filled_regions);
        }
    }

    pub fn start_merge_step(&mut self, regions: &[Region]) {
        self.garbage_regions -= RoaringBitmap::from_iter(regions);
        self.merging_regions = regions.to_vec();
    }

    pub fn finish_merge_step(&mut self) {
        let merged_count = take(&mut self.merging_regions).len() as u64;
        self.counters.record_merge(merged_count, self.garbage_regions.len());
        self.has_shadowed_garbage &= !self.garbage_regions.is_empty();
    }

    /// Returns an upper bound of the blocks in which pending merges drop a version, however dense their regions are.
    pub fn count_max_garbage_blocks(&self) -> u64 {
        let region_count = self.garbage_regions.len() + self.merging_regions.len() as u64;
        match self.has_shadowed_garbage {
            true => region_count * BLOCKS_PER_REGION,
            false => self.counters.get_garbage_block_count(region_count),
        }
    }

    /// A sweep has freed units. Each of its `slot_count` slots held a version of a lost page.
    pub fn record_sweep(&mut self, slot_count: u64) {
        self.has_unlogged_sweep = true;
        self.record_page_replacement(slot_count, 0);
    }

    /// A table page with `old_count` data versions was replaced by one with `new_count`.
    pub fn record_page_replacement(&mut self, old_count: u64, new_count: u64) {
        self.table_version_count = self.table_version_count.saturating_sub(old_count).saturating_add(new_count);
    }
}
