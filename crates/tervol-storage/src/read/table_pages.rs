//! Loads the table pages of a [`FileView`], and keeps the page cache consistent with what it reads.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tervol_protocol::StampSet;

use super::BlockReader;
use super::file_view::FileView;
use super::view::{CachePolicy, PageBuffers};
use crate::disk::{PAGE_BYTES, PAGE_SIZE};
use crate::file_name::FileName;
use crate::geometry::{REGION_BLOCK_COUNT, Region, get_index_in_region, get_region};
use crate::io::IoClass;
use crate::map::RegionEntry;
use crate::table::{ALL_INDEXES, HEAD_PAGE_COUNT, PageLocation, PageReference, StoredRegion, TablePage};

/// Background work decodes more disk pages than this outside the event loop.
const MAX_INLINE_PAGE_COUNT: usize = 8;

/// `bytes` is `None` if they are unreadable.
fn decode_page(reference: &PageReference, bytes: Option<&[u8]>, indexes: &Range<usize>) -> TablePage {
    let Some(bytes) = bytes else { return TablePage::Unreadable };
    reference.decode_page(bytes, indexes).map_or(TablePage::Lost, |page| TablePage::Loaded(Arc::new(page)))
}

fn widen_pages(pages: Range<u32>) -> Range<u64> {
    pages.start.into()..pages.end.into()
}

impl FileView {
    fn get_page_reference(&self, reader: &BlockReader, region: Region) -> PageReference {
        let RegionEntry { page_stamp, page_checksum, first_page, .. } = self.get_region(region).0;
        let location = PageLocation { disk_id: reader.disk_id, replica_id: self.get_replica().id, region, first_page };
        PageReference { location, checksum: page_checksum, max_stamp: page_stamp }
    }

    fn locate_page(&self, page: u64) -> (FileName, u64) {
        (FileName::Table { replica_id: self.get_replica().id }, page * PAGE_BYTES)
    }

    /// A page that is not cached counts as lost.
    pub fn find_region(&self, reader: &BlockReader, region: Region, policy: CachePolicy) -> StoredRegion {
        let (entry, deltas) = self.get_region(region);
        let page = match policy {
            _ if !entry.has_page() => TablePage::Absent,
            _ if entry.page_count == 0 => TablePage::Lost,
            CachePolicy::Refresh => TablePage::Lost,
            _ => reader
                .page_cache
                .find_page(self.get_replica().cache_key, entry.first_page, policy != CachePolicy::Peek)
                .map_or(TablePage::Lost, TablePage::Loaded),
        };
        StoredRegion { region, page, deltas: deltas.cloned() }
    }

    /// Starts loading the versions of `block` into the processor's cache, as far as they are in memory.
    pub fn prefetch_versions(&self, reader: &BlockReader, block: u64) {
        let (entry, deltas) = self.get_region(get_region(block));
        let index = get_index_in_region(block);
        deltas.inspect(|deltas| deltas.prefetch_versions(index));
        if entry.page_count > 0 {
            let page = reader.page_cache.find_page(self.get_replica().cache_key, entry.first_page, false);
            page.inspect(|page| page.prefetch_versions(index));
        }
    }

    /// Gives `content` the cached head versions instead of its missing page, if they suffice for `stamps` and `indexes`.
    pub fn insert_cached_head(
        &self,
        reader: &BlockReader,
        content: &mut StoredRegion,
        stamps: &StampSet,
        indexes: &Range<usize>,
    ) {
        if content.is_page_lost()
            && let Some(first_page) = self.get_pages(content.region).next()
            && let Some(head) = reader.page_cache.find_head(self.get_replica().cache_key, first_page)
            && head.covers_blocks(stamps, indexes)
        {
            content.page = TablePage::Loaded(head.versions.clone());
        }
    }

    pub async fn load_regions(
        &self,
        reader: &BlockReader,
        regions: &[Region],
        class: IoClass,
        policy: CachePolicy,
    ) -> Vec<StoredRegion> {
        self.load_groups(reader, regions).await;
        let mut contents: Vec<_> = regions.iter().map(|region| self.find_region(reader, *region, policy)).collect();
        let missing_contents: Vec<_> = contents.iter_mut().filter(|content| content.is_page_lost()).collect();
        let describe_page = |region| (self.get_page_reference(reader, region), widen_pages(self.get_pages(region)));
        let references: Vec<_> = missing_contents.iter().map(|content| describe_page(content.region)).collect();
        let mut pages: Vec<_> = references.iter().flat_map(|(_, pages)| pages.clone()).collect();
        pages.sort_unstable();
        let is_inline = class == IoClass::Guest || pages.len() <= MAX_INLINE_PAGE_COUNT;
        let buffers = PageBuffers::read(reader, pages, class, |page| self.locate_page(page)).await;
        let decode_pages = move || {
            let decode = |(reference, pages): (PageReference, Range<u64>)| {
                let bytes = if pages.is_empty() { None } else { buffers.find_pages(pages) };
                decode_page(&reference, bytes.as_deref(), &ALL_INDEXES)
            };
            Vec::from_iter(references.into_iter().map(decode))
        };
        let decoded_pages = if is_inline { decode_pages() } else { reader.io.compute(decode_pages).await };
        for (content, page) in missing_contents.into_iter().zip(decoded_pages) {
            content.page = page;
            self.update_cache(reader, content, policy == CachePolicy::Use);
        }
        contents
    }

    /// Like [`Self::load_regions`] for the blocks `indexes`, which a guest waits for. The page may lack the data versions of other
    /// blocks, and with `stamps` all but the newest version in those.
    pub async fn load_guest_region(
        &self,
        reader: &BlockReader,
        region: Region,
        stamps: Option<&StampSet>,
        indexes: &Range<usize>,
    ) -> StoredRegion {
        if !self.is_group_loaded(region) {
            Box::pin(self.load_groups(reader, &[region])).await;
        }
        let mut content = self.find_region(reader, region, CachePolicy::Use);
        stamps.into_iter().for_each(|stamps| self.insert_cached_head(reader, &mut content, stamps, indexes));
        if !content.is_page_lost() {
            return content;
        }
        let (reference, pages) = (self.get_page_reference(reader, region), widen_pages(self.get_pages(region)));
        // An older snapshot probably needs the whole page.
        let head_stamps = stamps.filter(|stamps| {
            reader.are_split_pages_enabled.get()
                && pages.end - pages.start > reader.options.max_plain_page_count as u64
                && stamps.get_last_stamp() >= reference.max_stamp
        });
        let first_end =
            if head_stamps.is_some() { pages.end.min(pages.start + HEAD_PAGE_COUNT as u64) } else { pages.end };
        let mut bytes = self.read_guest_pages(reader, pages.start..first_end).await;

        let (cache_key, first_page) = (self.get_replica().cache_key, reference.location.first_page);
        let should_cache = reader.page_cache.record_miss(cache_key, first_page);
        let decoded_indexes = if should_cache { &ALL_INDEXES } else { indexes };
        if let (Some(stamps), Some(bytes)) = (head_stamps, &bytes)
            && let Some(head) = reference.decode_head(bytes, decoded_indexes)
            && head.covers_blocks(stamps, indexes)
        {
            content.page = TablePage::Loaded(head.versions.clone());
            if should_cache {
                reader.page_cache.insert_head(cache_key, first_page, Arc::new(head));
            }
            return content;
        }
        if let Some(first_bytes) = bytes.take_if(|_| first_end < pages.end) {
            let other_bytes = Box::pin(self.read_guest_pages(reader, first_end..pages.end)).await;
            bytes = other_bytes.map(|other_bytes| [first_bytes, other_bytes].concat().into());
        }
        content.page = decode_page(&reference, bytes.as_deref(), decoded_indexes);
        self.update_cache(reader, &content, should_cache);
        content
    }

    /// Returns `None` if `pages` is empty or unreadable.
    async fn read_guest_pages(&self, reader: &BlockReader, pages: Range<u64>) -> Option<Bytes> {
        let (page_count, locate_page) = ((pages.end - pages.start) as usize, |page| self.locate_page(page));
        let buffers = if page_count > REGION_BLOCK_COUNT {
            Box::pin(PageBuffers::read(reader, pages.clone().collect(), IoClass::Guest, locate_page)).await
        } else {
            let (file, offset) = locate_page(pages.clone().next()?);
            match reader.io.read_file(IoClass::Guest, file, offset, page_count * PAGE_SIZE).await {
                Some(bytes) => return Some(bytes),
                None => {
                    Box::pin(PageBuffers::read_separately(reader, pages.clone(), IoClass::Guest, locate_page)).await
                }
            }
        };
        Some(buffers.find_pages(pages)?.into_owned().into())
    }

    /// The page of `content` was just read. If `should_cache`, it has the versions of all blocks.
    fn update_cache(&self, reader: &BlockReader, content: &StoredRegion, should_cache: bool) {
        let (cache_key, first_page) = (self.get_replica().cache_key, self.get_pages(content.region).start);
        match &content.page {
            TablePage::Loaded(page) if should_cache => {
                reader.page_cache.insert_page(cache_key, first_page, page.clone())
            }
            TablePage::Loaded(_) => {}
            // A repair must see the damage too, or the page would never be rewritten.
            _ => drop(reader.page_cache.remove_page(cache_key, first_page)),
        }
    }
}
