//! Tuning parameters of the store.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Size of the WAL ring, fixed when the directory is formatted. Every record must fit in half of it.
    pub wal_bytes: u64,
    /// The disk counts as full when its free space is less than the WAL size plus this margin.
    pub reserve_margin_bytes: u64,
    /// Capacity of the table page cache. One 4 KiB page describes one region.
    pub cache_page_count: usize,
    /// A replica's deltas are merged into its table when it has more runs than this. A run takes 16 bytes.
    pub replica_delta_limit: usize,
    /// Above this number of runs on the whole server, the replica with the most is merged.
    pub total_delta_limit: usize,
    /// An index log is rewritten when it exceeds both this size and twice its live content.
    pub index_rewrite_bytes: u64,
    /// The longest time for which a replica's WAL entries wait for a checkpoint.
    pub checkpoint_interval: Duration,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            wal_bytes: 256 << 20,
            reserve_margin_bytes: 256 << 20,
            cache_page_count: 65_536,
            replica_delta_limit: 4 << 20,
            total_delta_limit: 32 << 20,
            index_rewrite_bytes: 64 << 20,
            checkpoint_interval: Duration::from_secs(30),
        }
    }
}

impl StoreOptions {
    /// Limits so low that a short test wraps the WAL, evicts pages, merges deltas and rewrites index logs.
    pub fn new_tiny() -> Self {
        Self {
            wal_bytes: 256 << 10,
            reserve_margin_bytes: 256 << 10,
            cache_page_count: 2,
            replica_delta_limit: 24,
            total_delta_limit: 64,
            index_rewrite_bytes: 32 << 10,
            checkpoint_interval: Duration::from_secs(2),
        }
    }
}
