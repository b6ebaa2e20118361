//! The new table page of one region: its computation, which needs no replica, and its installation. Performs no I/O.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tervol_protocol::{DiskId, Lsn, ReplicaId};

use crate::disk::{PAGE_SIZE, allocate_zeroed_buffer};
use crate::geometry::{Extent, REGION_BLOCK_COUNT, Region};
use crate::map::MapChange;
use crate::replica::ReplicaState;
use crate::space::{CompactionPlan, CompactionPriority, UnitKind};
use crate::table::{
    ALL_INDEXES, BlockEntry, EncodedPage, PageLocation, Retention, SplitPolicy, StoredRegion, VersionSet,
    hash_live_versions, hash_page,
};

/// What the regions of one step share.
pub(super) struct MergeParameters {
    pub retention: Retention,
    pub split_policy: Option<SplitPolicy>,
    pub min_fragment_count: usize,
    /// Empty unless the step has only one region.
    pub converted_versions: Vec<BlockEntry>,
}

pub(super) struct MergedRegion {
    pub region: Region,
    old: StoredRegion,
    pub page: Arc<VersionSet>,
    page_stamp: Lsn,
    pub encoded_page: EncodedPage,
    /// The extents that only dropped versions refer to.
    unused_extents: Vec<Extent>,
    /// The dropped versions in chunks that stay.
    gap_block_count: usize,
    compaction_priority: Option<CompactionPriority>,
    /// The XOR of the hashes of the old and the new page, if the old one is known.
    hash_difference: Option<u128>,
    pub pages: Range<u32>,
}

fn iter_extents(set: &VersionSet) -> impl Iterator<Item = Extent> {
    set.data_versions.iter().map(|version| Extent::from_address(version.address))
}

/// Returns the first page and the bytes of each run of consecutive pages. `merged_regions` ascend by their pages.
pub(super) fn build_page_runs(
    disk_id: DiskId,
    replica_id: ReplicaId,
    merged_regions: &[MergedRegion],
) -> Vec<(u32, Bytes)> {
    let written_regions: Vec<_> = merged_regions.iter().filter(|merged| !merged.pages.is_empty()).collect();
    let build_run = |run: &[&MergedRegion]| {
        let first_page = run[0].pages.start;
        let mut buffer = allocate_zeroed_buffer((run[run.len() - 1].pages.end - first_page) as usize * PAGE_SIZE);
        for MergedRegion { region, encoded_page, pages, .. } in run {
            let location = PageLocation { disk_id, replica_id, region: *region, first_page: pages.start };
            encoded_page.write_page(location, &mut buffer[(pages.start - first_page) as usize * PAGE_SIZE..]);
        }
        (first_page, buffer.freeze())
    };
    written_regions.chunk_by(|left, right| left.pages.end == right.pages.start).map(build_run).collect()
}

impl MergedRegion {
    /// Returns `None` if the page stays as it is. Also returns whether the page then holds exactly the live versions.
    pub fn compute(old: StoredRegion, parameters: &MergeParameters) -> (Option<Self>, bool) {
        let MergeParameters { retention, split_policy, min_fragment_count, converted_versions } = parameters;
        let region = old.region;
        let Some(mut page) = old.compute_merged_page(retention) else { return (None, false) };
        for version in converted_versions {
            page.convert_checksum(version.index, version.stamp, version.checksum);
        }
        let is_exact = retention.cloned_stamps.is_empty()
            || retention.catalog.as_ref().is_some_and(|catalog| {
                hash_live_versions(region, &old.list_live_versions(catalog, Vec::new(), &ALL_INDEXES))
                    == hash_page(region, &page)
            });
        let plan =
            CompactionPlan::from_page(&page, retention, *min_fragment_count, |_, _| retention.cloned_stamps.is_empty());
        (Self::from_page(old, page, split_policy.as_ref(), plan.map(|plan| plan.priority)), is_exact)
    }

    pub fn from_page(
        old: StoredRegion,
        page: VersionSet,
        split_policy: Option<&SplitPolicy>,
        compaction_priority: Option<CompactionPriority>,
    ) -> Option<Self> {
        if old.deltas.is_none() && old.get_page().map_or(!old.is_page_lost(), |old_page| *old_page == page) {
            return None;
        }
        let mut addresses: Vec<_> = page.data_versions.iter().map(|version| version.address).collect();
        addresses.sort_unstable();
        let old_addresses = old.iter_sets().flat_map(|set| &set.data_versions).map(|version| version.address);
        let dropped_addresses = old_addresses.filter(|address| addresses.binary_search(address).is_err());
        let (gap_extents, mut unused_extents): (Vec<_>, Vec<_>) =
            dropped_addresses.map(Extent::from_address).partition(|extent| {
                addresses.binary_search_by_key(extent, |address| Extent::from_address(*address)).is_ok()
            });
        unused_extents.sort_unstable();
        unused_extents.dedup();
        let region = old.region;
        let old_hash = old.get_page().map_or(0, |old_page| hash_page(region, old_page));
        Some(Self {
            region,
            hash_difference: (!old.is_page_lost()).then(|| old_hash ^ hash_page(region, &page)),
            old,
            page_stamp: page.get_max_stamp(),
            encoded_page: EncodedPage::new(&page, split_policy),
            page: Arc::new(page),
            unused_extents,
            gap_block_count: gap_extents.len(),
            compaction_priority,
            pages: 0..0,
        })
    }

    pub fn reserve_pages(&mut self, state: &mut ReplicaState) {
        let page_count = self.encoded_page.count_disk_pages();
        if page_count > 0 {
            let first_page = state.map.allocator.reserve_units(UnitKind::TablePage, page_count);
            let first_page = first_page.expect("a table is smaller than 16 TiB");
            self.pages = first_page..first_page + page_count;
        }
    }

    pub fn abandon_page(&self, state: &mut ReplicaState) {
        state.map.allocator.free_table_pages(self.pages.clone());
        state.map.mark_garbage(self.region);
    }

    pub fn install_page(&self, state: &mut ReplicaState) {
        state.streams.close_region(self.region);
        if state.has_unapplied_part(self.region) {
            return self.abandon_page(state);
        }
        let region = self.region;
        let map = &mut state.map;
        let catalog = &state.metadata.volume_state.catalog;
        let Some((entry, deltas)) = map.find_region(region) else { return self.abandon_page(state) };
        // Deltas that arrived during the merge stay, and so do the extents that they refer to.
        let mut later = VersionSet::default();
        let page_stamp = self.page_stamp;
        if let Some(deltas) = deltas {
            let merged_deltas = self.old.deltas.clone().unwrap_or_default();
            if !Arc::ptr_eq(deltas, &merged_deltas) {
                later.tombstones = deltas.tombstones[merged_deltas.tombstones.len()..].to_vec();
                later.data_versions = deltas.data_versions.clone();
                later.data_versions.retain(|version| {
                    let index = usize::from(version.index);
                    !merged_deltas.get_data_versions(&(index..index + 1)).contains(version)
                });
                // A logged delta must be newer than the page, but a merged version inherits the flag of the one it replaces.
                later.data_versions.iter_mut().for_each(|version| version.is_logged &= version.stamp > page_stamp);
            }
        }
        if later.has_restoration_marks() {
            // The marks promise that the deltas are complete, so none of them may move to the page.
            return self.abandon_page(state);
        }
        if let Some(deltas) = deltas.filter(|_| !entry.has_page()) {
            let blocks = deltas.data_versions.chunk_by(|left, right| left.index == right.index);
            map.counters.record_first_page(blocks.count() as u64);
        }
        map.allocator.free_table_pages(entry.get_pages());
        map.allocator.mark_used(UnitKind::TablePage, self.pages.clone());
        let later_extents: BTreeSet<_> = iter_extents(&later).collect();
        for extent in self.unused_extents.iter().filter(|extent| !later_extents.contains(extent)) {
            map.allocator.free_extent(*extent);
            if entry.get_home() == Some(*extent) {
                map.log_change(region, MapChange::SetHome { stamp: Lsn(0), chunk: 0 }, catalog);
            }
        }
        let first_page = self.pages.start;
        let page_count = self.pages.len() as u16;
        let checksum = self.encoded_page.checksum;
        map.log_change(region, MapChange::SetPage { stamp: page_stamp, first_page, page_count, checksum }, catalog);
        MapChange::iter_insertions(&later).for_each(|change| map.log_change(region, change, catalog));
        map.update_page_hash(region, self.hash_difference);
        let old_count = self.old.get_page().map_or(0, |page| page.data_versions.len() as u64);
        map.record_page_replacement(old_count, self.page.data_versions.len() as u64);
        let is_kept_chunk = |extent: &Extent| matches!(extent, Extent::Chunk(_)) && later_extents.contains(extent);
        let has_kept_chunk = self.unused_extents.iter().any(is_kept_chunk);
        map.gaps.insert_gap(region, if has_kept_chunk { REGION_BLOCK_COUNT } else { self.gap_block_count });
        if let Some(priority) = self.compaction_priority.filter(|_| state.is_durably_complete) {
            state.compaction.mark_fragmented(region, priority);
        }
        state.is_sweep_due |= self.old.is_page_lost();
        state.checkpoint.record_table_write();
    }
}
