//! Snapshots of a replica.
//!
//! A view copies the deltas and dirty blocks of its range and registers as a reader. Whatever overwrites data or table
//! pages first waits for the views that are older than its content, so the disk never changes visibly under a view.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use roaring::RoaringBitmap;
use tervol_protocol::BLOCK_SIZE;

use crate::delta::DeltaSnapshot;
use crate::disk::{PAGE_BYTES, PAGE_SIZE};
use crate::engine::Engine;
use crate::geometry::{
    MAX_BACKGROUND_PAGE_COUNT, REGION_BLOCK_COUNT, Region, coalesce_pages, get_blocks, get_regions, locate_block,
};
use crate::replica::{DirtyBlock, Reader, Replica};
use crate::scheduler::IoClass;
use crate::table::{BlockEntry, TableCodec, TablePage};
use crate::{FileName, ReadError};

/// Reading this many unneeded pages is cheaper than another request.
const MAX_READ_GAP: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CachePolicy {
    /// Reads from the cache and fills it.
    Use,
    /// Reads from the cache but does not fill it, so that a scan evicts nothing.
    Peek,
    /// Reads the disk, so that a scrub or a proof sees damage, and updates pages that are cached.
    Refresh,
}

pub(crate) struct View {
    pub engine: Rc<Engine>,
    pub replica: Rc<Replica>,
    pub deltas: DeltaSnapshot,
    table_regions: Arc<RoaringBitmap>,
    dirty_blocks: BTreeMap<u64, DirtyBlock>,
    regions: Range<Region>,
    sequence: u64,
}

impl Drop for View {
    fn drop(&mut self) {
        self.replica.update_state(|state| state.readers.remove(&self.sequence));
    }
}

impl View {
    /// Without `reads_data`, the view holds only entries and does not delay writeback.
    pub fn capture(engine: &Rc<Engine>, replica: &Rc<Replica>, blocks: Range<u64>, reads_data: bool) -> Self {
        let (blocks, regions) = (blocks.start..blocks.end.max(blocks.start), get_regions(&blocks));
        let mut state = replica.state.borrow_mut();
        let dirty_blocks = state.dirty_blocks.range(if reads_data { blocks.clone() } else { 0..0 });
        let dirty_blocks = dirty_blocks.map(|(block, dirty)| (*block, dirty.clone())).collect();
        let sequence = state.allocate_sequence();
        state.readers.insert(sequence, Reader { blocks, reads_data });
        Self {
            engine: engine.clone(),
            replica: replica.clone(),
            deltas: state.deltas.snapshot.slice_regions(regions.clone()),
            table_regions: state.table_regions.clone(),
            dirty_blocks,
            regions,
            sequence,
        }
    }

    /// Returns the next allocated regions of the view, at most `max_count`.
    pub fn list_regions(&self, max_count: usize) -> Vec<Region> {
        let delta_regions = self.deltas.iter_regions(self.regions.start).map(|(region, _)| region).take(max_count);
        let table_regions = self.table_regions.range(self.regions.clone()).take(max_count);
        let mut regions: Vec<_> = delta_regions.chain(table_regions).collect();
        regions.sort_unstable();
        regions.dedup();
        regions.truncate(max_count);
        regions
    }

    /// Shrinks the view, so that writers need not wait for the end of a scan.
    pub fn release_before(&mut self, region: Region) {
        self.regions.start = region;
        self.deltas.release_before(region);
        self.replica.update_state(|state| {
            state.readers.entry(self.sequence).and_modify(|reader| reader.blocks.start = get_blocks(region).start);
        });
    }

    /// The files of a deleted replica disappear, which must not be reported as damage.
    pub fn check_deletion<T>(&self, result: Result<T, ReadError>) -> Result<T, ReadError> {
        if self.replica.is_deleted() { Err(ReadError::Deleted) } else { result }
    }

    /// Returns the table page of each of the ascending `regions`, without the deltas; `None` if it was never written.
    pub async fn load_pages(
        &self,
        regions: &[Region],
        class: IoClass,
        policy: CachePolicy,
    ) -> Vec<Option<Arc<TablePage>>> {
        let mut pages: Vec<_> = regions.iter().map(|region| self.find_page(*region, policy)).collect();
        let is_missing =
            |(region, page): &(&Region, &Option<_>)| page.is_none() && self.table_regions.contains(**region);
        let missing_regions = regions.iter().zip(&pages).filter(is_missing).map(|(region, _)| u64::from(*region));
        let ranges = coalesce_pages(missing_regions, 0, MAX_BACKGROUND_PAGE_COUNT);
        let read_range = |range: &Range<u64>| {
            let file = FileName::Table { replica_id: self.replica.id };
            self.engine.read_file(class, file, range.start * PAGE_BYTES, (range.end - range.start) as usize * PAGE_SIZE)
        };
        let codec = TableCodec { disk_id: self.engine.disk_id, replica_id: self.replica.id };
        for (range, data) in ranges.iter().zip(join_all(ranges.iter().map(read_range)).await) {
            let first_index = regions.partition_point(|region| u64::from(*region) < range.start);
            for (index, region) in (range.start as Region..range.end as Region).enumerate() {
                let bytes = data.as_ref().map_or(&[][..], |data| &data[index * PAGE_SIZE..][..PAGE_SIZE]);
                let page = Arc::new(codec.decode_page(region, bytes));
                // A read error may be transient, so it is not cached.
                if data.is_some() {
                    self.engine.update_cache(&self.replica, region, &page, policy == CachePolicy::Use);
                }
                pages[first_index + index] = Some(page);
            }
        }
        pages
    }

    fn find_page(&self, region: Region, policy: CachePolicy) -> Option<Arc<TablePage>> {
        if !self.table_regions.contains(region) {
            return None;
        }
        let (mut cache, key) = (self.engine.page_cache.borrow_mut(), (self.replica.cache_key, region));
        // A read that races with the write of a pinned page could return a torn sector.
        self.replica.state.borrow().pinned_pages.get(&region).cloned().or_else(|| match policy {
            CachePolicy::Use => cache.get(&key).cloned(),
            CachePolicy::Peek => cache.peek(&key).cloned(),
            CachePolicy::Refresh => None,
        })
    }

    /// Returns the entries of `region`: `page` with the deltas applied.
    pub fn resolve_page(&self, region: Region, page: Option<&TablePage>) -> Box<TablePage> {
        let mut entries = Box::new(*page.unwrap_or(&[BlockEntry::UNWRITTEN; REGION_BLOCK_COUNT]));
        self.deltas.overlay_entries(region, 0, &mut entries[..]);
        entries
    }

    pub async fn load_region(&self, region: Region, class: IoClass, policy: CachePolicy) -> Box<TablePage> {
        self.resolve_page(region, self.load_pages(&[region], class, policy).await[0].as_deref())
    }

    pub fn find_dirty_data(&self, block: u64, entry: &BlockEntry) -> Option<&Bytes> {
        self.dirty_blocks.get(&block).filter(|dirty| dirty.stamp == entry.stamp).map(|dirty| &dirty.data)
    }

    /// Reads `blocks`, which lie within one segment, from the data file.
    pub async fn read_data(&self, blocks: Range<u64>, class: IoClass) -> Option<BytesMut> {
        let (segment, offset) = locate_block(blocks.start);
        let file = FileName::Data { replica_id: self.replica.id, segment };
        self.engine.read_file(class, file, offset, (blocks.end - blocks.start) as usize * BLOCK_SIZE).await
    }

    /// Returns the unverified data of the ascending `blocks` of one region. An unreadable block is empty.
    pub async fn load_blocks(&self, blocks: Vec<(u64, BlockEntry)>) -> Vec<LoadedBlock> {
        let stored_blocks = blocks.iter().filter(|(block, entry)| self.find_dirty_data(*block, entry).is_none());
        let ranges = coalesce_pages(stored_blocks.map(|(block, _)| *block), MAX_READ_GAP, MAX_BACKGROUND_PAGE_COUNT);
        let buffers = join_all(ranges.iter().map(|range| self.read_data(range.clone(), IoClass::Bulk))).await;
        let buffers: Vec<_> = buffers.into_iter().map(|buffer| buffer.map(BytesMut::freeze)).collect();
        let get_stored_data = |block: u64| {
            let index = ranges.partition_point(|range| range.end <= block);
            let start = (block - ranges[index].start) as usize * BLOCK_SIZE;
            buffers[index].as_ref().map_or_else(Bytes::new, |buffer| buffer.slice(start..start + BLOCK_SIZE))
        };
        let load_block = |(block, entry): (u64, BlockEntry)| {
            let data = self.find_dirty_data(block, &entry).cloned().unwrap_or_else(|| get_stored_data(block));
            LoadedBlock { block, checksum: entry.checksum, data }
        };
        blocks.into_iter().map(load_block).collect()
    }
}

pub(crate) struct LoadedBlock {
    pub block: u64,
    pub checksum: u32,
    pub data: Bytes,
}

impl Engine {
    pub fn update_cache(&self, replica: &Replica, region: Region, page: &Arc<TablePage>, should_insert: bool) {
        let (mut cache, key) = (self.page_cache.borrow_mut(), (replica.cache_key, region));
        if let Some(cached_page) = cache.peek_mut(&key) {
            *cached_page = page.clone();
        } else if should_insert {
            cache.put(key, page.clone());
            if cache.len() > self.options.cache_page_count {
                cache.pop_lru();
            }
        }
    }
}
