//! Merges deltas into new table pages. That bounds their number, and is the only step that frees dead versions.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use futures::future::join_all;

use crate::FileName;
use crate::digest::{hash_live_versions, hash_page};
use crate::disk::{PAGE_BYTES, PAGE_SIZE, allocate_zeroed_buffer};
use crate::engine::Engine;
use crate::file_view::FileView;
use crate::frame::{HEADER_SIZE, get_padded_size};
use crate::geometry::{Extent, MAX_BACKGROUND_PAGE_COUNT, Region, get_blocks};
use crate::group::{END_GROUP, Group, GroupIndex, MapChange, REGIONS_PER_GROUP, get_group, intersect_group};
use crate::group_cache::GroupPin;
use crate::region::{Retention, StoredRegion};
use crate::replica::{Replica, ReplicaState};
use crate::scheduler::IoClass;
use crate::table::{VersionSet, get_page_key};
use crate::view::{CachePolicy, MAX_STEP_GROUP_COUNT};
use tervol_protocol::{END_REGION, Lsn};

/// Relocated blocks trigger a merge when they may waste this fraction of a replica's space,
const MAX_GARBAGE_FRACTION: u64 = 8;
/// but not before the merge rewrites at most one page for this many of them.
const MIN_RELOCATIONS_PER_REGION: u64 = 4;

/// Regions that were written whole are merged once there are this many.
const MIN_FILLED_REGION_COUNT: u64 = REGIONS_PER_GROUP as u64;

/// The deltas of a group are cold if it has not changed since this many starts of a checkpoint interval.
const MIN_COLD_PERIOD_COUNT: u8 = 2;
/// Cold deltas stay unless a replica has deltas in this many times more regions than a barrier would scan anyway.
const COLD_MERGE_FACTOR: u64 = 16;

/// Each includes the previous one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum MergeScope {
    /// The regions that are known to have dead versions.
    Garbage,
    /// Keeping them would save no page write, but the proof of a catch-up has to read each region with deltas.
    ColdDeltas,
    AllDeltas,
}

struct MergedRegion {
    region: Region,
    old: StoredRegion,
    page: Arc<VersionSet>,
    body: Vec<u8>,
    /// The extents that only dropped versions refer to.
    unused_extents: Vec<Extent>,
    /// A dropped version leaves a gap in a chunk that stays.
    has_gap: bool,
    /// The XOR of the hashes of the old and the new page, if the old one is known.
    hash_difference: Option<u128>,
    pages: Range<u32>,
}

fn iter_extents(set: &VersionSet) -> impl Iterator<Item = Extent> {
    set.data_versions.iter().map(|version| Extent::from_address(version.address))
}

impl MergedRegion {
    /// Returns `None` if the page stays as it is. Also returns whether the page then holds exactly the live versions.
    fn compute(region: Region, old: StoredRegion, retention: &Retention) -> (Option<Self>, bool) {
        let Some(page) = old.compute_merged_page(retention) else { return (None, false) };
        let is_exact = retention.cloned_stamps.is_empty()
            || retention.catalog.as_ref().is_some_and(|catalog| {
                hash_live_versions(region, &old.list_live_versions(catalog, Vec::new(), &crate::region::ALL_INDEXES))
                    == hash_page(region, &page)
            });
        (Self::from_page(region, old, page), is_exact)
    }

    fn from_page(region: Region, old: StoredRegion, page: VersionSet) -> Option<Self> {
        if old.deltas.is_none() && old.get_page().map_or(!old.is_page_lost(), |old_page| *old_page == page) {
            return None;
        }
        let mut addresses: Vec<_> = page.data_versions.iter().map(|version| version.address).collect();
        addresses.sort_unstable();
        let old_addresses = old.iter_sets().flat_map(|set| &set.data_versions).map(|version| version.address);
        let dropped_addresses = old_addresses.filter(|address| addresses.binary_search(address).is_err());
        let dropped_extents: BTreeSet<_> = dropped_addresses.map(Extent::from_address).collect();
        let (kept_extents, unused_extents): (Vec<_>, _) = dropped_extents.into_iter().partition(|extent| {
            addresses.binary_search_by_key(extent, |address| Extent::from_address(*address)).is_ok()
        });
        let body = if page.is_empty() { Vec::new() } else { page.encode() };
        let old_hash = old.get_page().map_or(0, |old_page| hash_page(region, old_page));
        Some(Self {
            region,
            hash_difference: (!old.is_page_lost()).then(|| old_hash ^ hash_page(region, &page)),
            old,
            page: Arc::new(page),
            body,
            unused_extents,
            has_gap: !kept_extents.is_empty(),
            pages: 0..0,
        })
    }
}

impl ReplicaState {
    fn has_excess_garbage(&self, min_count: u64) -> bool {
        let used_count = self.map.get_used_bytes() / PAGE_BYTES;
        let amortized_count = MIN_RELOCATIONS_PER_REGION * self.map.totals.delta_region_count as u64;
        self.map.relocation_count > (used_count / MAX_GARBAGE_FRACTION).max(amortized_count).max(min_count)
    }

    fn abandon_page(&mut self, merged: &MergedRegion) {
        self.map.pages.free_units(merged.pages.clone());
        self.map.garbage_regions.insert(merged.region);
    }

    fn install_page(&mut self, merged: &MergedRegion) {
        if !self.close_region(merged.region) {
            return self.abandon_page(merged);
        }
        let (region, map, catalog) = (merged.region, &mut self.map, &self.metadata.volume_state.catalog);
        let Some((entry, deltas)) = map.find_region(region) else { return self.abandon_page(merged) };
        // Deltas that arrived during the merge stay, and so do the extents that they refer to.
        let (mut later, page_stamp) = (VersionSet::default(), merged.page.get_max_stamp());
        if let Some(deltas) = deltas {
            let merged_deltas = merged.old.deltas.clone().unwrap_or_default();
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
            return self.abandon_page(merged);
        }
        map.pages.free_units(entry.get_pages());
        map.pages.mark_used(merged.pages.clone());
        let later_extents: BTreeSet<_> = iter_extents(&later).collect();
        for extent in merged.unused_extents.iter().filter(|extent| !later_extents.contains(extent)) {
            map.free_extent(*extent);
            if entry.get_home() == Some(*extent) {
                map.log_change(region, MapChange::SetHome { stamp: Lsn(0), chunk: 0 }, catalog);
            }
        }
        let (first_page, page_count) = (merged.pages.start, merged.pages.len() as u16);
        map.log_change(region, MapChange::SetPage { stamp: page_stamp, first_page, page_count }, catalog);
        later.iter_insertions().for_each(|change| map.log_change(region, change, catalog));
        map.update_page_hash(region, merged.hash_difference);
        let old_count = merged.old.get_page().map_or(0, |page| page.data_versions.len() as u64);
        map.table_version_count =
            map.table_version_count.saturating_sub(old_count).saturating_add(merged.page.data_versions.len() as u64);
        if merged.has_gap {
            map.punch_regions.insert(region);
        }
        self.has_unflushed_pages = true;
    }

    /// Yields the groups with deltas that a merge of `scope` covers.
    fn iter_delta_groups(&self, first_region: Region, scope: MergeScope) -> impl Iterator<Item = (GroupIndex, &Group)> {
        let first_index = if scope == MergeScope::Garbage { END_GROUP } else { get_group(first_region) };
        let is_covered =
            move |group: &Group| scope == MergeScope::AllDeltas || group.idle_period_count >= MIN_COLD_PERIOD_COUNT;
        self.map.iter_groups(first_index..END_GROUP).filter(move |(_, group)| group.has_deltas() && is_covered(group))
    }

    /// Of a group that is not resident, yields all allocated regions. Omits those that a stream is filling, because a
    /// merge would close its chunk.
    fn iter_delta_regions(&self, first_region: Region, scope: MergeScope) -> impl Iterator<Item = Region> {
        self.iter_delta_groups(first_region, scope).flat_map(move |(index, group)| {
            let regions = intersect_group(&(first_region..END_REGION as Region), index);
            let has_deltas =
                |region: &Region| group.content.as_ref().is_none_or(|content| content.get_deltas(*region).is_some());
            self.map
                .allocated_regions
                .range(regions)
                .filter(has_deltas)
                .filter(|region| !self.streams.has_open_chunk(*region))
        })
    }
}

impl Engine {
    pub fn start_table_merges(self: &Rc<Self>) {
        let replicas = self.replicas.borrow();
        let get_cost = |replica: &Replica| replica.state.borrow().map.totals.delta_cost;
        // A slow merge must not hold up the merges of other replicas.
        let idle_replicas: Vec<_> =
            replicas.values().filter(|replica| !replica.state.borrow().is_merging_table).collect();
        let has_excess =
            idle_replicas.iter().map(|replica| get_cost(replica)).sum::<usize>() > self.options.total_delta_limit;
        let largest_id = idle_replicas.iter().max_by_key(|replica| get_cost(replica)).map(|replica| replica.id);
        // One at a time, because they share their I/O class with rebuilds.
        let mut can_merge_cold_deltas = idle_replicas.len() == replicas.len() && !self.is_disk_full();
        for replica in idle_replicas {
            let mut state = replica.state.borrow_mut();
            let is_complete = state.map.totals.delta_cost > self.options.replica_delta_limit
                || has_excess && Some(replica.id) == largest_id
                || state.has_excess_garbage(self.options.wal_bytes / PAGE_BYTES / 16);
            if state.map.filled_regions.len() >= MIN_FILLED_REGION_COUNT {
                let filled_regions = std::mem::take(&mut state.map.filled_regions);
                state.map.garbage_regions |= filled_regions;
            }
            let scope = match is_complete {
                true => MergeScope::AllDeltas,
                false if can_merge_cold_deltas && self.poll_cold_deltas(&mut state) => MergeScope::ColdDeltas,
                false => MergeScope::Garbage,
            };
            can_merge_cold_deltas &= scope == MergeScope::Garbage;
            if scope != MergeScope::Garbage || !state.map.garbage_regions.is_empty() {
                state.is_merging_table = true;
                self.map_budget.is_check_due.set(true);
                state.map.relocation_count *= u64::from(!is_complete);
                drop(state);
                self.spawn_replica_task(replica, self.clone().merge_table(replica.clone(), scope));
            }
        }
    }

    /// Starts the replica's next period if that is due, and returns whether cold deltas are to be merged.
    fn poll_cold_deltas(&self, state: &mut ReplicaState) -> bool {
        let min_region_count = self.options.max_scanned_region_count.saturating_mul(COLD_MERGE_FACTOR);
        if state.map.totals.delta_region_count as u64 <= min_region_count
            || self.get_time() - state.map.period_start_time < self.options.checkpoint_interval
        {
            return false;
        }
        state.map.start_period(self.get_time());
        state.iter_delta_groups(0, MergeScope::ColdDeltas).next().is_some()
    }

    async fn merge_table(self: Rc<Self>, replica: Rc<Replica>, mut scope: MergeScope) {
        let mut next_region = 0;
        while !replica.is_deleted() {
            let is_urgent = self.get_total_delta_cost()
                > self.options.total_delta_limit.saturating_add(self.options.total_delta_limit / 4);
            scope = if is_urgent { MergeScope::AllDeltas } else { scope };
            let _pins = self.load_delta_groups(&replica, next_region, scope).await;
            let regions = replica.update_state(|state| {
                let mut regions = BTreeSet::from_iter(state.limit_step(state.iter_delta_regions(next_region, scope)));
                regions.extend(state.limit_step(state.map.garbage_regions.range(next_region..)));
                let regions = state.limit_step(regions.into_iter());
                state.map.garbage_regions -= roaring::RoaringBitmap::from_iter(&regions);
                state.map.merging_regions = regions.clone();
                regions
            });
            let Some(&last_region) = regions.last() else { break };
            self.merge_regions(&replica, regions, if is_urgent { IoClass::Writeback } else { IoClass::Bulk }).await;
            next_region = last_region + 1;
        }
        replica.state.borrow_mut().is_merging_table = false;
    }

    /// Loads the groups that the next step of a merge may reach.
    async fn load_delta_groups(
        &self,
        replica: &Rc<Replica>,
        first_region: Region,
        scope: MergeScope,
    ) -> Vec<Option<GroupPin>> {
        let indexes: Vec<_> = replica
            .state
            .borrow()
            .iter_delta_groups(first_region, scope)
            .map(|(index, _)| index)
            .take(MAX_STEP_GROUP_COUNT)
            .collect();
        join_all(indexes.into_iter().map(|index| self.load_group(replica, index, false))).await
    }

    async fn merge_regions(&self, replica: &Rc<Replica>, regions: Vec<Region>, class: IoClass) {
        let blocks = get_blocks(regions[0]).start..get_blocks(regions[regions.len() - 1]).end;
        let loss_count = replica.state.borrow().map.loss_count;
        let (view, retention) = (FileView::capture(replica, &blocks, false), replica.state.borrow().get_retention());
        let contents = view.load_regions(self, &regions, class, CachePolicy::Peek).await;
        drop(view);
        let merge_region = move |(region, content)| (region, MergedRegion::compute(region, content, &retention));
        let results: Vec<_> = self.compute(|| regions.into_iter().zip(contents).map(merge_region).collect()).await;
        let mut merged_regions = Vec::new();
        for (region, (merged, is_exact)) in results {
            merged_regions.extend(merged);
            let has_hash = |group: &Group| group.summary.page_hash.is_some();
            if !is_exact && replica.state.borrow().map.find_group(get_group(region)).is_some_and(has_hash) {
                self.change_replica(replica, |state| state.map.update_page_hash(region, None));
            }
        }
        for merged in merged_regions.iter_mut().filter(|merged| !merged.body.is_empty()) {
            let page_count = (get_padded_size(merged.body.len()) / PAGE_SIZE) as u32;
            let first_page = replica.state.borrow_mut().map.pages.reserve_units(page_count, false);
            let first_page = first_page.expect("a table is smaller than 16 TiB");
            merged.pages = first_page..first_page + page_count;
        }
        merged_regions.sort_by_key(|merged| merged.pages.start);
        let written_regions: Vec<_> = merged_regions.iter().filter(|merged| !merged.pages.is_empty()).collect();
        let runs = written_regions.chunk_by(|left, right| left.pages.end == right.pages.start);
        join_all(runs.map(|run| self.write_pages(replica, run, class))).await;

        let indexes: BTreeSet<_> = merged_regions.iter().map(|merged| get_group(merged.region)).collect();
        let pins = join_all(indexes.into_iter().map(|index| self.load_group(replica, index, false))).await;
        // A lost frame may have held deltas that are newer than the merged ones.
        let is_current = replica.state.borrow().map.loss_count == loss_count;
        for merged in &merged_regions {
            let (old_entry, mut cache) =
                (replica.state.borrow().map.find_entry(merged.region), self.page_cache.borrow_mut());
            let old_pages = old_entry.unwrap_or_default().get_pages();
            let was_cached = !old_pages.is_empty() && cache.remove_page(replica, old_pages.start);
            if !merged.pages.is_empty() {
                cache.remove_page(replica, merged.pages.start);
                if was_cached {
                    cache.insert_page(replica, merged.pages.start, merged.page.clone());
                }
            }
            self.change_replica(replica, |state| {
                if is_current { state.install_page(merged) } else { state.abandon_page(merged) }
            });
        }
        drop(pins);
        // The deltas of a step take long to free.
        self.compute(move || drop(merged_regions)).await;
    }

    /// The pages of `regions` are consecutive.
    async fn write_pages(&self, replica: &Replica, regions: &[&MergedRegion], class: IoClass) {
        let first_page = regions[0].pages.start;
        let mut buffer =
            allocate_zeroed_buffer((regions[regions.len() - 1].pages.end - first_page) as usize * PAGE_SIZE);
        for MergedRegion { region, body, pages, .. } in regions {
            let frame = &mut buffer[(pages.start - first_page) as usize * PAGE_SIZE..][..HEADER_SIZE + body.len()];
            frame[HEADER_SIZE..].copy_from_slice(body);
            get_page_key(self.disk_id, replica.id, *region, pages.start).write_header(frame);
        }
        let (buffer, mut offset) = (buffer.freeze(), u64::from(first_page) * PAGE_BYTES);
        for part in buffer.chunks(MAX_BACKGROUND_PAGE_COUNT * PAGE_SIZE) {
            let target = (FileName::Table { replica_id: replica.id }, offset, part.len());
            self.write_replica_file(replica, class, target, || buffer.slice_ref(part)).await;
            offset += part.len() as u64;
        }
    }
}
