//! The part of a view that lies in the files of one replica.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use futures::future::join_all;

use super::BlockReader;
use super::view::{CachePolicy, PageBuffers};
use crate::disk::{PAGE_BYTES, PAGE_SIZE};
use crate::file_name::FileName;
use crate::geometry::{REGION_BLOCK_COUNT, Region, get_regions};
use crate::index::IndexFile;
use crate::io::IoClass;
use crate::map::{
    Group, GroupContent, GroupHistory, GroupIndex, GroupSummary, REGIONS_PER_GROUP, RegionEntry, get_group, get_groups,
    intersect_group,
};
use crate::replica::{DiskReplica, MAX_STEP_GROUP_COUNT, Reader, ReaderGuard};
use crate::table::{ALL_INDEXES, StoredRegion, TablePage, VersionSet, get_page_key};

/// One step of background work decodes the table pages of this many regions.
const STEP_REGION_COUNT: usize = 4;

struct GroupView {
    index: GroupIndex,
    /// The content if it was resident and the view is short, or once it is loaded. `None` inside if that has failed.
    content: OnceCell<Option<Arc<GroupContent>>>,
    /// Absent if the content was copied instead.
    source: Option<Box<(GroupSummary, GroupHistory)>>,
}

pub(crate) struct FileView {
    guard: ReaderGuard,
    /// Ascending by `GroupView::index`.
    groups: Vec<GroupView>,
    /// Replaces `groups` in the view of one resident region, so that a guest's read allocates nothing for it.
    only_region: Option<(Region, RegionEntry, Option<Arc<VersionSet>>)>,
    index_generation: u64,
}

impl FileView {
    /// Without `reads_data`, the view does not prevent writes in place.
    pub fn capture(replica: &Rc<DiskReplica>, blocks: &Range<u64>, reads_data: bool) -> Self {
        let guard = replica.register_reader(Reader { blocks: blocks.clone(), reads_data });
        let regions = get_regions(blocks);
        let indexes = get_groups(&regions);
        // The contents of a long view would stay in memory after their eviction.
        let is_short = indexes.len() <= MAX_STEP_GROUP_COUNT;
        let capture_group = |(index, group): (GroupIndex, &Group)| {
            let Some(content) = group.content.as_ref().filter(|_| is_short) else {
                let source = Some(Box::new((group.summary, group.history.clone())));
                return GroupView { index, content: OnceCell::new(), source };
            };
            group.is_referenced.set(true);
            let content = match intersect_group(&regions, index) {
                regions if regions.len() == REGIONS_PER_GROUP as usize => content.clone(),
                // Sharing the content would make the next write copy all of it.
                regions => Arc::new(content.slice_regions(&regions)),
            };
            GroupView { index, content: Some(content).into(), source: None }
        };
        replica.read_state(|state| {
            let only_region = state.map.find_region(regions.start).filter(|_| regions.len() == 1);
            let only_region = only_region.map(|(entry, deltas)| (regions.start, entry, deltas.cloned()));
            let groups = match only_region {
                Some(_) => Vec::new(),
                None => state.map.iter_groups(indexes).map(capture_group).collect(),
            };
            Self { guard, groups, only_region, index_generation: state.index_extent.generation }
        })
    }

    pub fn get_guard(&self) -> &ReaderGuard {
        &self.guard
    }

    pub fn get_replica(&self) -> &Rc<DiskReplica> {
        self.guard.get_replica()
    }

    fn find_group(&self, index: GroupIndex) -> Option<&GroupView> {
        self.groups.binary_search_by_key(&index, |group| group.index).ok().map(|position| &self.groups[position])
    }

    /// Returns `None` if the view has the content of the group instead, or if there is no such group.
    pub fn find_summary(&self, index: GroupIndex) -> Option<GroupSummary> {
        Some(self.find_group(index)?.source.as_ref()?.0)
    }

    /// Returns how often the group has changed since the start of the store, if [`Self::find_summary`] finds it.
    pub fn find_change_count(&self, index: GroupIndex) -> Option<u64> {
        Some(self.find_group(index)?.source.as_ref()?.1.end_sequence)
    }

    /// Returns the directory entry and the deltas of `region`. Unless its group is loaded, the page counts as lost.
    pub fn get_region(&self, region: Region) -> (RegionEntry, Option<&Arc<VersionSet>>) {
        if let Some((_, entry, deltas)) = self.only_region.as_ref().filter(|(only_region, ..)| *only_region == region) {
            return (*entry, deltas.as_ref());
        }
        match self.find_group(get_group(region)).map(|group| group.content.get()) {
            None => Default::default(),
            Some(Some(Some(content))) => (content.get_entry(region), content.get_deltas(region)),
            Some(_) => (RegionEntry::LOST, None),
        }
    }

    pub fn get_pages(&self, region: Region) -> Range<u32> {
        self.get_region(region).0.get_pages()
    }

    /// Loads the groups of the ascending `regions`.
    pub async fn load_groups(&self, reader: &BlockReader, regions: &[Region]) {
        let file =
            IndexFile { disk_id: reader.disk_id, replica_id: self.get_replica().id, generation: self.index_generation };
        let runs = regions.chunk_by(|left, right| get_group(*left) == get_group(*right));
        let groups =
            runs.filter_map(|run| self.find_group(get_group(run[0]))).filter(|group| group.content.get().is_none());
        let loads = groups.filter_map(|GroupView { index, content, source }| {
            let (_, history) = source.as_deref()?;
            Some(async move {
                drop(content.set(reader.groups.resolve_group(self.get_replica(), file, *index, history).await))
            })
        });
        join_all(loads).await;
    }

    /// Frees groups that lie wholly before `region`, so that a scan holds few contents at a time.
    pub fn release_before(&mut self, region: Region) {
        let end = self.groups.partition_point(|group| group.index < get_group(region));
        for group in self.groups[..end]
            .iter_mut()
            .rev()
            .take_while(|group| group.source.is_some() || group.content.get().is_some())
        {
            (group.content, group.source) = Default::default();
        }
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

    pub async fn load_regions(
        &self,
        reader: &BlockReader,
        regions: &[Region],
        class: IoClass,
        policy: CachePolicy,
    ) -> Vec<StoredRegion> {
        self.load_groups(reader, regions).await;
        let mut contents: Vec<_> = regions.iter().map(|region| self.find_region(reader, *region, policy)).collect();
        let mut missing: Vec<_> =
            regions.iter().zip(&mut contents).filter(|(_, content)| content.is_page_lost()).collect();
        let mut pages: Vec<_> =
            missing.iter().flat_map(|(region, _)| self.get_pages(**region)).map(u64::from).collect();
        pages.sort_unstable();
        let file = FileName::Table { replica_id: self.get_replica().id };
        let buffers = PageBuffers::read(reader, pages, class, |page| (file, page * PAGE_BYTES)).await;
        for (position, (region, content)) in missing.iter_mut().enumerate() {
            if class != IoClass::Guest && position > 0 && position.is_multiple_of(STEP_REGION_COUNT) {
                reader.io.yield_to_guests().await;
            }
            let pages = self.get_pages(**region);
            let frame = buffers.find_pages(pages.start.into()..pages.end.into()).unwrap_or_default();
            content.page = self.decode_page(reader, **region, &frame, policy);
        }
        contents
    }

    /// Like [`Self::load_regions`] for one region that a guest waits for.
    pub async fn load_guest_region(&self, reader: &BlockReader, region: Region, policy: CachePolicy) -> StoredRegion {
        let pages = self.get_pages(region);
        if self.only_region.is_none() || !(1..=REGION_BLOCK_COUNT).contains(&pages.len()) {
            return Box::pin(self.load_regions(reader, &[region], IoClass::Guest, policy)).await.remove(0);
        }
        let mut content = self.find_region(reader, region, policy);
        if content.is_page_lost() {
            let file = FileName::Table { replica_id: self.get_replica().id };
            let locate_page = |page| (file, page * PAGE_BYTES);
            let (length, pages) = (pages.len() * PAGE_SIZE, u64::from(pages.start)..u64::from(pages.end));
            content.page = match reader.io.read_file(IoClass::Guest, file, pages.start * PAGE_BYTES, length).await {
                Some(frame) => self.decode_page(reader, region, &frame, policy),
                None => {
                    let buffers =
                        Box::pin(PageBuffers::read_separately(reader, pages.clone(), IoClass::Guest, locate_page))
                            .await;
                    self.decode_page(reader, region, &buffers.find_pages(pages).unwrap_or_default(), policy)
                }
            };
        }
        content
    }

    /// Also updates the cache. `frame` is empty if it is unreadable.
    fn decode_page(&self, reader: &BlockReader, region: Region, frame: &[u8], policy: CachePolicy) -> TablePage {
        let RegionEntry { page_stamp, page_checksum, first_page, .. } = self.get_region(region).0;
        let cache_key = self.get_replica().cache_key;
        let (indexes, is_cached) = match policy {
            CachePolicy::UseForBlocks { first_index, end_index }
                if !reader.page_cache.record_miss(cache_key, first_page) =>
            {
                (first_index..end_index, false)
            }
            CachePolicy::Use | CachePolicy::UseForBlocks { .. } => (ALL_INDEXES, true),
            CachePolicy::Peek | CachePolicy::Refresh => (ALL_INDEXES, false),
        };
        let key = get_page_key(reader.disk_id, self.get_replica().id, region, first_page);
        let body = key.parse_current_body(frame, page_checksum).ok();
        let page = body.and_then(|(version, body)| VersionSet::decode_blocks(version, body, &indexes));
        // An entry of format version 1 has only the stamp to identify its page.
        let Some(page) = page.filter(|(_, max_stamp)| *max_stamp == page_stamp).map(|(page, _)| Arc::new(page)) else {
            // A repair must see the damage too, or the page would never be rewritten.
            reader.page_cache.remove_page(cache_key, first_page);
            return if frame.is_empty() { TablePage::Unreadable } else { TablePage::Lost };
        };
        if is_cached {
            reader.page_cache.insert_page(cache_key, first_page, page.clone());
        }
        TablePage::Loaded(page)
    }
}
