//! The regions whose used chunks may occupy disk space that no version refers to.

use roaring::RoaringBitmap;

use super::{MIN_EXTENT_BLOCK_COUNT, estimate_bitmap_bytes};
use crate::geometry::{REGION_BLOCK_COUNT, Region};

#[derive(Default)]
pub(crate) struct Gaps {
    regions: RoaringBitmap,
    /// The part of `regions` that is worth punching first.
    large_regions: RoaringBitmap,
    /// Regions with a chunk that a stream has filled only in part, and may still fill.
    streamed_regions: RoaringBitmap,
}

impl Gaps {
    pub fn insert_gap(&mut self, region: Region, block_count: usize) {
        if block_count > 0 {
            self.regions.insert(region);
        }
        if block_count >= MIN_EXTENT_BLOCK_COUNT {
            self.large_regions.insert(region);
        }
    }

    /// For gaps of unknown size.
    pub fn insert_regions(&mut self, regions: RoaringBitmap) {
        self.regions |= regions;
    }

    pub fn remove_region(&mut self, region: Region) {
        self.regions.remove(region);
        self.large_regions.remove(region);
    }

    pub fn record_stream_part(&mut self, region: Region, is_last_part: bool) {
        if is_last_part {
            self.streamed_regions.remove(region);
        } else {
            self.streamed_regions.insert(region);
        }
    }

    /// Turns the rest of a stream's chunk into a gap if the stream `has_ended`.
    pub fn end_streams(&mut self, has_ended: impl Fn(Region) -> bool) {
        for region in self.streamed_regions.clone().into_iter().filter(|region| has_ended(*region)) {
            self.streamed_regions.remove(region);
            self.insert_gap(region, REGION_BLOCK_COUNT);
        }
    }

    pub fn get_regions(&self) -> &RoaringBitmap {
        &self.regions
    }

    pub fn get_large_regions(&self) -> &RoaringBitmap {
        &self.large_regions
    }

    /// Returns what a checkpoint stores. A restart ends all streams.
    pub fn list_all_regions(&self) -> RoaringBitmap {
        &self.regions | &self.streamed_regions
    }

    pub fn count_regions(&self) -> u64 {
        self.regions.len() + self.streamed_regions.len()
    }

    pub fn compute_memory_bytes(&self) -> usize {
        estimate_bitmap_bytes(&self.regions) + estimate_bitmap_bytes(&self.large_regions)
    }
}
