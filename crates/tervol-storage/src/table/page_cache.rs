//! The table pages of all replicas that were used most recently.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use lru::LruCache;
use rustc_hash::FxBuildHasher;

use super::head_versions::HeadVersions;
use super::version_set::VersionSet;

pub(crate) struct PageCache {
    /// Keyed by `DiskReplica::cache_key` and the position in the table file. Whoever reuses a position removes its entry.
    pages: RefCell<LruCache<PageId, CachedPage, FxBuildHasher>>,
    /// Pages that a read has recently missed. There are at most as many as cached ones.
    missed_pages: RefCell<LruCache<PageId, (), FxBuildHasher>>,
    used_bytes: Cell<usize>,
    capacity_bytes: Cell<usize>,
}

type PageId = (u64, u32);

enum CachedPage {
    Whole(Arc<VersionSet>),
    Head(Arc<HeadVersions>),
}

impl CachedPage {
    fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Whole(page) => page.get_memory_bytes(),
            Self::Head(head) => head.versions.get_memory_bytes() + size_of_val(&head.hidden_ranges[..]),
        }
    }
}

impl PageCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            pages: LruCache::unbounded_with_hasher(FxBuildHasher).into(),
            missed_pages: LruCache::unbounded_with_hasher(FxBuildHasher).into(),
            used_bytes: Cell::new(0),
            capacity_bytes: capacity_bytes.into(),
        }
    }

    pub fn find_page(&self, cache_key: u64, first_page: u32, is_use: bool) -> Option<Arc<VersionSet>> {
        let key = (cache_key, first_page);
        let mut pages = self.pages.borrow_mut();
        match if is_use { pages.get(&key)? } else { pages.peek(&key)? } {
            CachedPage::Whole(page) => Some(page.clone()),
            CachedPage::Head(_) => None,
        }
    }

    pub fn find_head(&self, cache_key: u64, first_page: u32) -> Option<Arc<HeadVersions>> {
        match self.pages.borrow_mut().get(&(cache_key, first_page))? {
            CachedPage::Whole(_) => None,
            CachedPage::Head(head) => Some(head.clone()),
        }
    }

    /// Returns whether the page should be cached. Once the cache is nearly full, that takes a second miss, so that reads all over
    /// a large volume neither decode whole pages nor evict the busy ones.
    pub fn record_miss(&self, cache_key: u64, first_page: u32) -> bool {
        let mut missed_pages = self.missed_pages.borrow_mut();
        if self.used_bytes.get() < self.capacity_bytes.get() / 8 * 7
            || missed_pages.pop(&(cache_key, first_page)).is_some()
        {
            return true;
        }
        missed_pages.put((cache_key, first_page), ());
        while missed_pages.len() > self.pages.borrow().len() {
            missed_pages.pop_lru();
        }
        false
    }

    pub fn insert_page(&self, cache_key: u64, first_page: u32, page: Arc<VersionSet>) {
        self.insert_entry(cache_key, first_page, CachedPage::Whole(page));
    }

    pub fn insert_head(&self, cache_key: u64, first_page: u32, head: Arc<HeadVersions>) {
        self.insert_entry(cache_key, first_page, CachedPage::Head(head));
    }

    fn insert_entry(&self, cache_key: u64, first_page: u32, page: CachedPage) {
        self.remove_page(cache_key, first_page);
        self.used_bytes.update(|bytes| bytes + page.get_memory_bytes());
        self.pages.borrow_mut().put((cache_key, first_page), page);
        self.evict_pages();
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.get()
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.capacity_bytes.set(capacity_bytes);
        self.evict_pages();
    }

    fn evict_pages(&self) {
        let mut pages = self.pages.borrow_mut();
        while self.used_bytes.get() > self.capacity_bytes.get()
            && let Some((_, evicted_page)) = pages.pop_lru()
        {
            self.used_bytes.update(|bytes| bytes - evicted_page.get_memory_bytes());
        }
    }

    /// Returns whether the whole page was cached.
    pub fn remove_page(&self, cache_key: u64, first_page: u32) -> bool {
        let Some(page) = self.pages.borrow_mut().pop(&(cache_key, first_page)) else { return false };
        self.used_bytes.update(|bytes| bytes - page.get_memory_bytes());
        matches!(page, CachedPage::Whole(_))
    }
}
