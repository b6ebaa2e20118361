//! The bounds that receivers rely on for their arithmetic and their allocations. No correct node exceeds them.

use std::ops::Range;

use crate::{BLOCK_BYTES, BLOCKS_PER_REGION, END_REGION, MAX_TRANSFER_BYTES, Payload};

pub(crate) const END_BLOCK: u64 = END_REGION * BLOCKS_PER_REGION;
/// An unaligned read or write touches one block more than its length.
pub(crate) const MAX_TRANSFER_BLOCK_COUNT: u64 = MAX_TRANSFER_BYTES / BLOCK_BYTES + 1;

pub(crate) fn is_range_within(range: &Range<u64>, end: u64) -> bool {
    range.start <= range.end && range.end <= end
}

pub(crate) fn has_whole_blocks(payload: &Payload) -> bool {
    payload.data.len() as u64 == payload.get_block_count() * BLOCK_BYTES
}
