//! Bounds the part of a full disk's reserve that the partial trims of all volumes take.

use tervol_protocol::{Record, RecordBody};

/// 16 MiB.
const MAX_BLOCK_COUNT: u64 = 4096;
/// A partial trim that crosses a block boundary writes both blocks.
const MAX_PARTIAL_TRIM_BLOCK_COUNT: u64 = 2;

/// The blocks of the small writes that were appended since the disk became full. A follower cannot tell a partial trim
/// from a write, but primaries admit no writes then.
#[derive(Default)]
pub(crate) struct ReserveAccount {
    pub(super) block_count: u64,
    /// Of the server's other shards.
    pub(super) other_block_count: u64,
}

impl ReserveAccount {
    pub fn count_record(&mut self, record: &Record) {
        if let RecordBody::Write { payload, .. } = &record.body
            && payload.get_block_count() <= MAX_PARTIAL_TRIM_BLOCK_COUNT
        {
            self.block_count += payload.get_block_count();
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.block_count + self.other_block_count >= MAX_BLOCK_COUNT
    }
}
