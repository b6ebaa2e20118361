//! Bounds the part of a full disk's reserve that the partial trims and catch-ups of all volumes take.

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
    /// The free space, while that is less than half of the reserve.
    low_free_bytes: Option<u64>,
    /// The base chunks that this shard has accepted since then.
    chunk_bytes: u64,
}

impl ReserveAccount {
    pub fn count_record(&mut self, record: &Record) {
        if let RecordBody::Write { payload, .. } = &record.body
            && payload.get_block_count() <= MAX_PARTIAL_TRIM_BLOCK_COUNT
        {
            self.block_count += payload.get_block_count();
        }
    }

    pub fn set_low_free_bytes(&mut self, free_bytes: Option<u64>) {
        self.low_free_bytes = free_bytes;
        if free_bytes.is_none() {
            self.chunk_bytes = 0;
        }
    }

    /// A few missed writes may precede the trims that free the disk, so chunks get a quarter of the remaining space.
    pub fn admit_chunk(&mut self, byte_count: u64) -> bool {
        let Some(free_bytes) = self.low_free_bytes else { return true };
        let is_admitted = self.chunk_bytes + byte_count <= free_bytes / 4;
        if is_admitted {
            self.chunk_bytes += byte_count;
        }
        is_admitted
    }

    pub fn is_exhausted(&self) -> bool {
        self.block_count + self.other_block_count >= MAX_BLOCK_COUNT
    }
}
