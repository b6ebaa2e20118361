//! The most recently used table pages of all replicas, and blocks that several clones share.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use lru::LruCache;
use rustc_hash::FxBuildHasher;
use tervol_protocol::Lsn;

use super::checksum::StoredChecksum;
use super::head_versions::HeadVersions;
use super::region::BlockEntry;
use super::version_set::VersionSet;
use crate::geometry::Address;

/// The memory of an entry with a block, apart from its data.
const BLOCK_OVERHEAD_BYTES: usize = 160;

pub(crate) struct PageCache {
    entries: RefCell<LruCache<EntryId, CacheEntry, FxBuildHasher>>,
    /// What a read has recently missed. There are at most as many as cached ones.
    missed_entries: RefCell<LruCache<EntryId, (), FxBuildHasher>>,
    used_bytes: Cell<usize>,
    capacity_bytes: Cell<usize>,
}

/// Each starts with a `DiskReplica::cache_key`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum EntryId {
    /// Whoever reuses a position in the table file removes its entry.
    Page(u64, u32),
    /// An entry may outlast its version, so it serves only a version with the same stamp and checksum.
    Block(u64, Address),
}

enum CacheEntry {
    Whole(Arc<VersionSet>),
    Head(Arc<HeadVersions>),
    Block { stamp: Lsn, checksum: StoredChecksum, data: Bytes },
}

impl CacheEntry {
    fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Whole(page) => page.get_memory_bytes(),
            Self::Head(head) => head.versions.get_memory_bytes() + size_of_val(&head.hidden_ranges[..]),
            Self::Block { data, .. } => BLOCK_OVERHEAD_BYTES + data.len(),
        }
    }
}

impl PageCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            entries: LruCache::unbounded_with_hasher(FxBuildHasher).into(),
            missed_entries: LruCache::unbounded_with_hasher(FxBuildHasher).into(),
            used_bytes: Cell::new(0),
            capacity_bytes: capacity_bytes.into(),
        }
    }

    pub fn find_page(&self, cache_key: u64, first_page: u32, is_use: bool) -> Option<Arc<VersionSet>> {
        let key = EntryId::Page(cache_key, first_page);
        let mut entries = self.entries.borrow_mut();
        match if is_use { entries.get(&key)? } else { entries.peek(&key)? } {
            CacheEntry::Whole(page) => Some(page.clone()),
            _ => None,
        }
    }

    pub fn find_head(&self, cache_key: u64, first_page: u32) -> Option<Arc<HeadVersions>> {
        match self.entries.borrow_mut().get(&EntryId::Page(cache_key, first_page))? {
            CacheEntry::Head(head) => Some(head.clone()),
            _ => None,
        }
    }

    pub fn find_block(&self, cache_key: u64, version: &BlockEntry) -> Option<Bytes> {
        match self.entries.borrow_mut().get(&EntryId::Block(cache_key, version.address))? {
            CacheEntry::Block { stamp, checksum, data } if (*stamp, *checksum) == (version.stamp, version.checksum) => {
                Some(data.clone())
            }
            _ => None,
        }
    }

    /// Copies the verified `data` of `version`, under the rule of [`Self::record_miss`].
    pub fn offer_block(&self, cache_key: u64, version: &BlockEntry, data: &[u8]) {
        let (id, BlockEntry { stamp, checksum, .. }) = (EntryId::Block(cache_key, version.address), *version);
        // A smaller cache would lose all its pages to each block.
        if data.len() < self.capacity_bytes.get() && self.should_insert(id) {
            self.insert_entry(id, CacheEntry::Block { stamp, checksum, data: Bytes::copy_from_slice(data) });
        }
    }

    /// Returns whether the page should be cached. Once the cache is nearly full, that takes a second miss, so that reads all over
    /// a large volume neither decode whole pages nor evict the busy ones.
    pub fn record_miss(&self, cache_key: u64, first_page: u32) -> bool {
        self.should_insert(EntryId::Page(cache_key, first_page))
    }

    fn should_insert(&self, id: EntryId) -> bool {
        let mut missed_entries = self.missed_entries.borrow_mut();
        if self.used_bytes.get() < self.capacity_bytes.get() / 8 * 7 || missed_entries.pop(&id).is_some() {
            return true;
        }
        missed_entries.put(id, ());
        while missed_entries.len() > self.entries.borrow().len() {
            missed_entries.pop_lru();
        }
        false
    }

    pub fn insert_page(&self, cache_key: u64, first_page: u32, page: Arc<VersionSet>) {
        self.insert_entry(EntryId::Page(cache_key, first_page), CacheEntry::Whole(page));
    }

    pub fn insert_head(&self, cache_key: u64, first_page: u32, head: Arc<HeadVersions>) {
        self.insert_entry(EntryId::Page(cache_key, first_page), CacheEntry::Head(head));
    }

    fn insert_entry(&self, id: EntryId, entry: CacheEntry) {
        self.remove_entry(id);
        self.used_bytes.update(|bytes| bytes + entry.get_memory_bytes());
        self.entries.borrow_mut().put(id, entry);
        self.evict_entries();
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.get()
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.capacity_bytes.set(capacity_bytes);
        self.evict_entries();
    }

    fn evict_entries(&self) {
        let mut entries = self.entries.borrow_mut();
        while self.used_bytes.get() > self.capacity_bytes.get()
            && let Some((_, evicted_entry)) = entries.pop_lru()
        {
            self.used_bytes.update(|bytes| bytes - evicted_entry.get_memory_bytes());
        }
    }

    /// Returns whether the whole page was cached.
    pub fn remove_page(&self, cache_key: u64, first_page: u32) -> bool {
        matches!(self.remove_entry(EntryId::Page(cache_key, first_page)), Some(CacheEntry::Whole(_)))
    }

    fn remove_entry(&self, id: EntryId) -> Option<CacheEntry> {
        let entry = self.entries.borrow_mut().pop(&id)?;
        self.used_bytes.update(|bytes| bytes - entry.get_memory_bytes());
        Some(entry)
    }
}
