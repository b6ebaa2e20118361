//! Counts the busy paths of all shards in one direction of a server's link.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Each shard has one, and adds `own_count` to the shared total.
pub(super) struct PathCounter {
    total_count: Arc<AtomicUsize>,
    own_count: usize,
}

impl PathCounter {
    pub fn new(total_count: Arc<AtomicUsize>) -> Self {
        Self { total_count, own_count: 0 }
    }

    /// Returns the total of all shards.
    pub fn set_own_count(&mut self, own_count: usize) -> usize {
        let old_count = std::mem::replace(&mut self.own_count, own_count);
        if own_count != old_count {
            self.total_count.fetch_add(own_count.wrapping_sub(old_count), Ordering::Relaxed);
        }
        self.total_count.load(Ordering::Relaxed)
    }
}
