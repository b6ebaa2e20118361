//! The counts of a block map that its bitmaps do not imply.

use tervol_protocol::BLOCKS_PER_REGION;

#[derive(Default)]
pub(crate) struct SpaceCounters {
    /// The blocks with data in the deltas of regions without a table page. Each is a version that replaced no other.
    first_write_count: u64,
    /// The blocks of garbage regions that their trims did not cover.
    untrimmed_count: u64,
}

impl SpaceCounters {
    pub fn record_first_write(&mut self) {
        self.first_write_count += 1;
    }

    /// A region got its first table page.
    pub fn record_first_page(&mut self, first_write_count: u64) {
        self.first_write_count = self.first_write_count.saturating_sub(first_write_count);
    }

    /// Returns how many of the replica's `delta_count` deltas with data may have replaced another version.
    pub fn get_overwrite_count(&self, delta_count: u64) -> u64 {
        delta_count.saturating_sub(self.first_write_count)
    }

    /// The inverse of [`Self::get_overwrite_count`], whose result a checkpoint stores.
    pub fn restore_overwrite_count(&mut self, overwrite_count: u64, delta_count: u64) {
        self.first_write_count = delta_count.saturating_sub(overwrite_count);
    }

    /// `is_new_region` means that the region was not yet a garbage region.
    pub fn record_trim(&mut self, block_count: u64, is_new_region: bool) {
        self.untrimmed_count += u64::from(is_new_region) * BLOCKS_PER_REGION;
        self.untrimmed_count = self.untrimmed_count.saturating_sub(block_count);
    }

    /// A merge has finished with `merged_count` regions, and `remaining_count` garbage regions are left.
    pub fn record_merge(&mut self, merged_count: u64, remaining_count: u64) {
        self.untrimmed_count = self.untrimmed_count * remaining_count / (merged_count + remaining_count).max(1);
    }

    /// Returns an upper bound of the blocks in `region_count` garbage regions that have a dead version.
    pub fn get_garbage_block_count(&self, region_count: u64) -> u64 {
        (region_count * BLOCKS_PER_REGION).saturating_sub(self.untrimmed_count)
    }
}
