//! The part of a view that lies in the files of one replica.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use futures::future::join_all;

use super::BlockReader;
use crate::geometry::{Region, get_regions};
use crate::index::IndexFile;
use crate::map::{
    Group, GroupContent, GroupHistory, GroupIndex, GroupSummary, REGIONS_PER_GROUP, RegionEntry, get_group, get_groups,
    intersect_group,
};
use crate::replica::{DiskReplica, MAX_STEP_GROUP_COUNT, Reader, ReaderGuard};
use crate::table::VersionSet;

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

    pub fn is_group_loaded(&self, region: Region) -> bool {
        self.find_group(get_group(region)).is_none_or(|group| group.content.get().is_some())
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
}
