//! Tuning parameters of the store.

use std::time::Duration;

use tervol_protocol::REGION_BYTES;

use crate::geometry::REGION_BLOCK_COUNT;
use crate::map::MapChange;
use crate::memory::{MemoryBudget, MemoryKind};
use crate::table::{DataVersion, HEAD_PAGE_COUNT};

/// The memory of one delta.
const DELTA_BYTES: u64 = size_of::<DataVersion>() as u64;
/// The memory of one change: in its group, and until the next checkpoint also in the queue for that.
pub(crate) const CHANGE_BYTES: u64 = 2 * size_of::<(u32, MapChange)>() as u64;
const POSTPONED_CHANGE_LIMIT: usize = 1 << 17;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Whether [`crate::Store::open`] fails with [`crate::StoreError::UnconvertedChecksums`].
    pub requires_converted_checksums: bool,
    /// Size of the WAL ring, fixed when the directory is formatted. Every record must fit in half of it.
    pub wal_bytes: u64,
    /// The disk counts as full when its free and reclaimable space is less than the WAL size plus this margin.
    pub reserve_margin_bytes: u64,
    /// Capacity of the table page cache. A full region takes 10 KiB, and more with snapshots.
    pub cache_bytes: usize,
    /// Memory of the block maps: their summaries, the resident groups with their deltas, and the available slots.
    pub map_bytes: usize,
    /// Above this number of changes that no group's frame holds yet, index files are rewritten. At twice this number,
    /// writes wait.
    pub tail_change_limit: usize,
    /// This many further changes stay in memory while a rewrite waits for the recovery of a frame.
    pub postponed_change_limit: usize,
    /// A replica's deltas are merged into its table when it has more than this many. A region with deltas counts as
    /// five more.
    pub replica_delta_limit: usize,
    /// Above this number on the whole server, the replica with the most is merged.
    pub total_delta_limit: usize,
    /// A barrier reads the whole table of a replica with at most this many allocated regions. That adds no noticeable time,
    /// and finds damaged pages before the scrub does.
    pub max_scanned_region_count: u64,
    /// An index log is rewritten when it exceeds both this size and twice its size after the last rewrite.
    pub index_rewrite_bytes: u64,
    /// The groups of a larger index are rewritten in the background, because a checkpoint that did it would let the WAL fill.
    pub max_inline_rewrite_bytes: u64,
    /// The longest time for which a replica's WAL entries wait for a checkpoint.
    pub checkpoint_interval: Duration,
    /// The part of a write that lies in one region bypasses the WAL if it has at least this size. Above 1 MiB all data
    /// is written twice; below, large random writes fragment the volume. See `journal/block-layout.md`.
    /// Once a sequential stream has this size, its writes of at least an eighth of it bypass the WAL too.
    pub min_redirect_bytes: u64,
    /// A region is compacted if that removes this many discontinuities between its blocks. A sixth of that suffices for
    /// copying only its scattered blocks.
    pub min_fragment_count: usize,
    /// A table page that needs more disk pages starts with the versions of the head, which are read without the others.
    pub max_plain_page_count: usize,
    /// A learner writes the table page of a region at once if one layer has this many blocks there. For fewer, deltas are cheaper.
    pub min_base_page_block_count: usize,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self::with_memory_limit(1 << 30)
    }
}

impl StoreOptions {
    /// Gives 1/16 of a server's `memory_bytes` to the page cache, 3/16 to the block maps, 1/16 to their recent
    /// changes, and a quarter, but at most 256 MiB, to the blocks in the WAL.
    pub fn with_memory_limit(memory_bytes: u64) -> Self {
        // The deltas are part of the block maps.
        let delta_limit = (memory_bytes / 8 / DELTA_BYTES) as usize;
        Self {
            requires_converted_checksums: false,
            wal_bytes: (memory_bytes >> 22).min(256) << 20,
            reserve_margin_bytes: 256 << 20,
            cache_bytes: (memory_bytes / 16) as usize,
            map_bytes: (memory_bytes / 16 * 3) as usize,
            tail_change_limit: (memory_bytes / 16 / CHANGE_BYTES / 2) as usize,
            postponed_change_limit: POSTPONED_CHANGE_LIMIT,
            replica_delta_limit: delta_limit,
            total_delta_limit: delta_limit,
            max_scanned_region_count: 16,
            index_rewrite_bytes: 8 << 20,
            max_inline_rewrite_bytes: 1 << 20,
            checkpoint_interval: Duration::from_secs(30),
            min_redirect_bytes: REGION_BYTES,
            min_fragment_count: 32,
            max_plain_page_count: HEAD_PAGE_COUNT,
            min_base_page_block_count: REGION_BLOCK_COUNT / 2,
        }
    }

    /// `wal_bytes` is the size of the formatted WAL.
    pub(crate) fn create_memory_budget(&self, wal_bytes: u64) -> MemoryBudget {
        MemoryBudget::new(|kind| match kind {
            MemoryKind::WalBytes => wal_bytes as usize,
            MemoryKind::CacheBytes => self.cache_bytes,
            MemoryKind::MapBytes => self.map_bytes,
            MemoryKind::ChangeCount => self.tail_change_limit,
            MemoryKind::DeltaCost => self.total_delta_limit,
        })
    }

    /// A replica that has not changed for this long returns all its dead space.
    pub(crate) fn get_idle_timeout(&self) -> Duration {
        self.checkpoint_interval / 8
    }

    /// The time from a deletion to the earliest erasure of the WAL.
    pub(crate) fn get_erasure_delay(&self) -> Duration {
        self.checkpoint_interval / 4
    }

    /// The index logs count toward the space that a server may use beyond its data, which is one WAL.
    pub fn set_wal_bytes(&mut self, wal_bytes: u64) {
        self.wal_bytes = wal_bytes;
        self.index_rewrite_bytes = self.index_rewrite_bytes.min(wal_bytes / 32);
    }

    pub fn set_delta_bytes(&mut self, delta_bytes: u64) {
        self.total_delta_limit = (delta_bytes / DELTA_BYTES) as usize;
        self.replica_delta_limit = self.total_delta_limit;
    }

    /// Limits so low that a short test wraps the WAL, evicts pages and groups, merges deltas, rewrites index logs, redirects
    /// writes and compacts regions.
    #[cfg(feature = "test-util")]
    pub fn new_tiny() -> Self {
        Self {
            requires_converted_checksums: false,
            wal_bytes: 256 << 10,
            reserve_margin_bytes: 256 << 10,
            cache_bytes: 2 << 10,
            map_bytes: 6 << 10,
            tail_change_limit: 2048,
            postponed_change_limit: POSTPONED_CHANGE_LIMIT,
            replica_delta_limit: 32,
            total_delta_limit: 64,
            max_scanned_region_count: 256,
            index_rewrite_bytes: 32 << 10,
            max_inline_rewrite_bytes: 0,
            checkpoint_interval: Duration::from_secs(2),
            min_redirect_bytes: 16 << 10,
            min_fragment_count: 2,
            max_plain_page_count: 0,
            min_base_page_block_count: 4,
        }
    }
}
