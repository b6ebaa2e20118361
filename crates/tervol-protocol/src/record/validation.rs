//! Checks the bounds of a record.

use crate::validation::{END_BLOCK, MAX_TRANSFER_BLOCK_COUNT, has_whole_blocks, is_range_within};
use crate::{BLOCK_BYTES, DigestScope, END_REGION, MAX_RANGE_BYTES, Record, RecordBody};

impl Record {
    /// Checks sizes and ranges, not checksums.
    pub fn is_well_formed(&self) -> bool {
        match &self.body {
            RecordBody::Write { first_block, payload } => {
                let block_count = payload.get_block_count();
                has_whole_blocks(payload)
                    && block_count <= MAX_TRANSFER_BLOCK_COUNT
                    && *first_block <= END_BLOCK - block_count
            }
            RecordBody::Trim { blocks } => {
                blocks.iter().all(|range| is_range_within(range, END_BLOCK))
                    && blocks.iter().map(|range| range.end - range.start).sum::<u64>() <= MAX_RANGE_BYTES / BLOCK_BYTES
            }
            RecordBody::Resize { size_bytes } => *size_bytes <= END_BLOCK * BLOCK_BYTES,
            RecordBody::CloseGaps { known_lsn } => *known_lsn < self.position.lsn,
            RecordBody::Digest {
                scope: DigestScope::Content { regions, .. } | DigestScope::Blocks { regions },
                ..
            } => is_range_within(regions, END_REGION),
            _ => true,
        }
    }
}
