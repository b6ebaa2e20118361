//! The table pages of all replicas that were used most recently.

use std::sync::Arc;

use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::replica::Replica;
use crate::table::VersionSet;

pub(crate) struct PageCache {
    /// Keyed by `Replica::cache_key` and the position in the table file. Whoever reuses a position removes its entry.
    pages: LruCache<(u64, u32), Arc<VersionSet>, FxBuildHasher>,
    used_bytes: usize,
    capacity_bytes: usize,
}

impl PageCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { pages: LruCache::unbounded_with_hasher(FxBuildHasher), used_bytes: 0, capacity_bytes }
    }

    pub fn find_page(&mut self, replica: &Replica, first_page: u32, is_use: bool) -> Option<Arc<VersionSet>> {
        let key = (replica.cache_key, first_page);
        if is_use { self.pages.get(&key).cloned() } else { self.pages.peek(&key).cloned() }
    }

    pub fn insert_page(&mut self, replica: &Replica, first_page: u32, page: Arc<VersionSet>) {
        self.remove_page(replica, first_page);
        self.used_bytes += page.get_memory_bytes();
        self.pages.put((replica.cache_key, first_page), page);
        while self.used_bytes > self.capacity_bytes
            && let Some((_, evicted_page)) = self.pages.pop_lru()
        {
            self.used_bytes -= evicted_page.get_memory_bytes();
        }
    }

    /// Returns whether the page was cached.
    pub fn remove_page(&mut self, replica: &Replica, first_page: u32) -> bool {
        let page = self.pages.pop(&(replica.cache_key, first_page));
        page.inspect(|page| self.used_bytes -= page.get_memory_bytes()).is_some()
    }
}
