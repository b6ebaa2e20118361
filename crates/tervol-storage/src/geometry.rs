//! Conversions between blocks, regions, addresses and file offsets.

use std::ops::Range;

use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, END_REGION};

/// Every region index fits, which halves the size of the indexes that use it.
pub(crate) type Region = u32;

/// The index of a 4 KiB page in the concatenated data files of a replica.
pub(crate) type Address = u64;

pub(crate) const END_BLOCK: u64 = END_REGION * BLOCKS_PER_REGION;
pub(crate) const REGION_BLOCK_COUNT: usize = BLOCKS_PER_REGION as usize;
/// Data files hold 1 TiB each, because ext4 limits a file to less than the largest volume.
pub(crate) const BLOCKS_PER_SEGMENT: u64 = (1 << 40) / BLOCK_BYTES;
/// Packed slots follow the chunks, in the last 16 of 256 data files.
const FIRST_SLOT_ADDRESS: Address = 240 * BLOCKS_PER_SEGMENT;
pub(crate) const END_ADDRESS: Address = 256 * BLOCKS_PER_SEGMENT;
pub(crate) const END_CHUNK: u32 = (FIRST_SLOT_ADDRESS / BLOCKS_PER_REGION) as u32;
/// Background transfers are at most 256 KiB, so that a WAL write never queues behind a long one.
pub(crate) const MAX_BACKGROUND_PAGE_COUNT: usize = 64;

pub(crate) fn get_region(block: u64) -> Region {
    (block.min(END_BLOCK) / BLOCKS_PER_REGION) as Region
}

pub(crate) fn get_blocks(region: Region) -> Range<u64> {
    u64::from(region) * BLOCKS_PER_REGION..(u64::from(region) + 1) * BLOCKS_PER_REGION
}

pub(crate) fn get_index_in_region(block: u64) -> usize {
    (block % BLOCKS_PER_REGION) as usize
}

/// Returns the regions that `blocks` touches.
pub(crate) fn get_regions(blocks: &Range<u64>) -> Range<Region> {
    let first_region = get_region(blocks.start);
    first_region..if blocks.is_empty() { first_region } else { get_region(blocks.end.min(END_BLOCK) - 1) + 1 }
}

pub(crate) fn intersect_region(blocks: &Range<u64>, region: Region) -> Range<u64> {
    let region_blocks = get_blocks(region);
    blocks.start.max(region_blocks.start)..blocks.end.min(region_blocks.end)
}

/// Returns the indexes within their region of `blocks`, which lie in one region.
pub(crate) fn get_indexes(blocks: &Range<u64>) -> Range<usize> {
    let first_index = get_index_in_region(blocks.start);
    first_index..first_index + (blocks.end - blocks.start) as usize
}

/// Returns the segment of `address` and its byte offset in that segment.
pub(crate) fn locate_address(address: Address) -> (u8, u64) {
    ((address / BLOCKS_PER_SEGMENT) as u8, address % BLOCKS_PER_SEGMENT * BLOCK_BYTES)
}

/// The unit of allocation that contains an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Extent {
    /// 256 pages that belong to one region. Each block is at its index in the region.
    Chunk(u32),
    /// One page, next to blocks of any region.
    Slot(u32),
}

impl Extent {
    pub fn from_address(address: Address) -> Self {
        match address.checked_sub(FIRST_SLOT_ADDRESS) {
            Some(slot) => Self::Slot(slot as u32),
            None => Self::Chunk((address / BLOCKS_PER_REGION) as u32),
        }
    }

    pub fn get_address(self, index: usize) -> Address {
        match self {
            Self::Chunk(chunk) => u64::from(chunk) * BLOCKS_PER_REGION + index as u64,
            Self::Slot(slot) => FIRST_SLOT_ADDRESS + u64::from(slot),
        }
    }

    pub fn get_addresses(self) -> Range<Address> {
        self.get_address(0)..self.get_address(REGION_BLOCK_COUNT - 1) + 1
    }
}

/// Covers the ascending `pages` with ranges of at most `max_length` that bridge gaps of at most `max_gap`. No range
/// crosses a segment boundary.
pub(crate) fn coalesce_pages(pages: impl IntoIterator<Item = u64>, max_gap: u64, max_length: usize) -> Vec<Range<u64>> {
    let mut ranges: Vec<Range<u64>> = Vec::new();
    for page in pages {
        match ranges.last_mut() {
            Some(range) if page < range.end => {}
            Some(range)
                if page - range.end <= max_gap
                    && page - range.start < max_length as u64
                    && page / BLOCKS_PER_SEGMENT == range.start / BLOCKS_PER_SEGMENT =>
            {
                range.end = page + 1;
            }
            _ => ranges.push(page..page + 1),
        }
    }
    ranges
}

/// Counts the `items` whose index is below `end`. The indexes ascend. The search starts where even spacing puts the
/// boundary, so it touches one or two cache lines of a full slice, where a binary search misses eight.
pub(crate) fn count_indexes_before<T>(items: &[T], end: usize, get_index: impl Fn(&T) -> u8) -> usize {
    let is_before = |item: &T| usize::from(get_index(item)) < end;
    // A rebuild or a sequential writer fills a region from its start, which is far from even spacing.
    if items.len() <= end && items.last().is_none_or(is_before) {
        return items.len();
    }
    let estimate = items.len() * end.min(256) / 256;
    let mut distance = 0;
    loop {
        let low = estimate.saturating_sub(distance);
        let high = items.len().min(estimate + distance);
        if items[..low].last().is_none_or(is_before) && !items.get(high).is_some_and(is_before) {
            return low + items[low..high].partition_point(is_before);
        }
        distance = 4 * distance + 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_indexes_like_a_binary_search() {
        for (item_count, spread) in [(0, 1), (1, 256), (7, 3), (100, 256), (256, 256), (3000, 40)] {
            let mut items: Vec<_> = (0..item_count).map(|item| (255 - item * 167 % spread) as u8).collect();
            items.sort_unstable();
            for end in 0..300 {
                let expected = items.partition_point(|item| usize::from(*item) < end);
                assert_eq!(
                    count_indexes_before(&items, end, |item| *item),
                    expected,
                    "item_count={item_count} end={end}"
                );
            }
        }
    }
}
