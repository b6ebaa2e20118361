//! All that the shards of a gateway share. No request of an attached volume touches it.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use tervol_protocol::BootId;

pub(crate) struct CommonState {
    last_id: AtomicU64,
    busy_reader_count: AtomicUsize,
}

impl CommonState {
    pub fn new(boot_id: BootId) -> Self {
        // `VolumeList` carries no boot ID, so the request IDs of different boots must differ.
        Self { last_id: AtomicU64::new((boot_id.0 << 33) >> 1), busy_reader_count: AtomicUsize::new(0) }
    }

    /// IDs increase across shards, because the controller ignores an attach with a lower ID than the volume's last one.
    pub fn allocate_id(&self) -> u64 {
        self.last_id.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// Replaces one shard's number of busy readers, and returns that of the gateway.
    pub fn update_busy_reader_count(&self, previous_count: usize, count: usize) -> usize {
        if count != previous_count {
            self.busy_reader_count.fetch_add(count.wrapping_sub(previous_count), Ordering::Relaxed);
        }
        self.busy_reader_count.load(Ordering::Relaxed)
    }
}
