//! Merges deltas into new table pages. That bounds their number, and is the only step that frees dead versions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::join_all;
use tervol_protocol::{DiskId, END_REGION, Lsn, ReplicaId, Timestamp};

use super::page_demand::is_page_needed_by_clones;
use crate::context::StoreContext;
use crate::disk::{COMPUTE_JOB_COUNT, PAGE_BYTES, PAGE_SIZE, allocate_zeroed_buffer};
use crate::file_name::FileName;
use crate::frame::{FrameChecksum, HEADER_SIZE, get_padded_size};
use crate::geometry::{Extent, MAX_BACKGROUND_PAGE_COUNT, REGION_BLOCK_COUNT, Region};
use crate::index::GroupCache;
use crate::io::{Io, IoClass};
use crate::map::{
    DeltaCounts, END_GROUP, Group, GroupIndex, MapBudget, MapChange, REGIONS_PER_GROUP, get_group, intersect_group,
};
use crate::memory::{MemoryBudget, MemoryKind};
use crate::options::StoreOptions;
use crate::read::BlockReader;
use crate::replica::{DiskReplica, GroupPin, MAX_STEP_GROUP_COUNT, ReplicaRegistry, ReplicaState};
use crate::runtime::Runtime;
use crate::space::{CompactionPlan, CompactionPriority, Pressure, SpaceAccount, UnitKind};
use crate::table::{
    ALL_INDEXES, BlockEntry, PageCache, Retention, StoredRegion, VersionSet, get_page_key, hash_live_versions,
    hash_page,
};

/// Unless space is short, a merge for unmerged space must be able to free this many blocks per page that it writes.
const MIN_UNMERGED_BLOCKS_PER_REGION: u64 = 4;
/// An idle replica is merged if this fraction of its space is unmerged, which bounds the error of its reported usage.
const IDLE_UNMERGED_DIVISOR: u64 = 64;

/// Regions that were written whole are merged once there are this many.
const MIN_FILLED_REGION_COUNT: u64 = REGIONS_PER_GROUP as u64;

/// The deltas of a group are cold if it has not changed since this many starts of a checkpoint interval.
const MIN_COLD_PERIOD_COUNT: u8 = 2;
/// Cold deltas stay unless a replica has deltas in this many times more regions than a barrier would scan anyway.
const COLD_MERGE_FACTOR: u64 = 16;

/// A replica counts as full once the region of a page that clones require has this many more deltas than live versions.
const MAX_DEAD_DELTA_COUNT: usize = 16 * REGION_BLOCK_COUNT;

/// A late merge runs this many steps at once. Their regions are disjoint. One compute job remains for checkpoints and guests.
const LATE_STEP_COUNT: usize = COMPUTE_JOB_COUNT - 1;

/// Per table page of a learner that does not read back as it was written. The page then counts as damaged.
const MAX_WRITE_ATTEMPT_COUNT: usize = 4;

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
    /// The dropped versions in chunks that stay.
    gap_block_count: usize,
    compaction_priority: Option<CompactionPriority>,
    /// The XOR of the hashes of the old and the new page, if the old one is known.
    hash_difference: Option<u128>,
    pages: Range<u32>,
}

fn iter_extents(set: &VersionSet) -> impl Iterator<Item = Extent> {
    set.data_versions.iter().map(|version| Extent::from_address(version.address))
}

impl MergedRegion {
    /// Returns `None` if the page stays as it is. Also returns whether the page then holds exactly the live versions.
    fn compute(
        region: Region,
        old: StoredRegion,
        retention: &Retention,
        min_fragment_count: usize,
        converted_versions: &[BlockEntry],
    ) -> (Option<Self>, bool) {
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
            CompactionPlan::from_page(&page, retention, min_fragment_count, |_, _| retention.cloned_stamps.is_empty());
        (Self::from_page(region, old, page, plan.map(|plan| plan.priority)), is_exact)
    }

    fn from_page(
        region: Region,
        old: StoredRegion,
        page: VersionSet,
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
        let body = if page.is_empty() { Vec::new() } else { page.encode() };
        let old_hash = old.get_page().map_or(0, |old_page| hash_page(region, old_page));
        Some(Self {
            region,
            hash_difference: (!old.is_page_lost()).then(|| old_hash ^ hash_page(region, &page)),
            old,
            page: Arc::new(page),
            body,
            unused_extents,
            gap_block_count: gap_extents.len(),
            compaction_priority,
            pages: 0..0,
        })
    }
}

impl ReplicaState {
    fn can_start_merge(&self) -> bool {
        !self.is_merging_table && !self.is_quarantined()
    }

    fn is_at_dead_delta_limit(&self, content: &StoredRegion) -> bool {
        content.deltas.as_deref().is_some_and(|deltas| {
            let catalog = &self.metadata.volume_state.catalog;
            let count_live_versions = || content.list_live_versions(catalog, Vec::new(), &ALL_INDEXES).len();
            let delta_count = deltas.data_versions.len() + deltas.tombstones.len();
            delta_count >= MAX_DEAD_DELTA_COUNT && delta_count >= count_live_versions() + MAX_DEAD_DELTA_COUNT
        })
    }

    /// Returns what `content`, whose page is lost, adds to `lost_delta_cost`.
    fn get_exempt_cost(&self, content: &StoredRegion) -> usize {
        let Some(deltas) = content.deltas.as_ref().filter(|_| !self.is_at_dead_delta_limit(content)) else { return 0 };
        let (version_count, tombstone_count) = (deltas.data_versions.len() as u32, deltas.tombstones.len() as u32);
        DeltaCounts { region_count: 1, version_count, tombstone_count }.get_cost()
    }

    fn queue_postponed_merges(&mut self, now: Timestamp) {
        self.kept_pages.iter_due_regions(now).for_each(|region| self.map.mark_garbage(region));
    }

    fn abandon_page(&mut self, merged: &MergedRegion) {
        self.map.allocator.free_table_pages(merged.pages.clone());
        self.map.mark_garbage(merged.region);
    }

    fn install_page(&mut self, merged: &MergedRegion) {
        self.streams.close_region(merged.region);
        if self.has_unapplied_part(merged.region) {
            return self.abandon_page(merged);
        }
        let region = merged.region;
        let map = &mut self.map;
        let catalog = &self.metadata.volume_state.catalog;
        let Some((entry, deltas)) = map.find_region(region) else { return self.abandon_page(merged) };
        // Deltas that arrived during the merge stay, and so do the extents that they refer to.
        let mut later = VersionSet::default();
        let page_stamp = merged.page.get_max_stamp();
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
        if let Some(deltas) = deltas.filter(|_| !entry.has_page()) {
            let blocks = deltas.data_versions.chunk_by(|left, right| left.index == right.index);
            map.counters.record_first_page(blocks.count() as u64);
        }
        map.allocator.free_table_pages(entry.get_pages());
        map.allocator.mark_used(UnitKind::TablePage, merged.pages.clone());
        let later_extents: BTreeSet<_> = iter_extents(&later).collect();
        for extent in merged.unused_extents.iter().filter(|extent| !later_extents.contains(extent)) {
            map.allocator.free_extent(*extent);
            if entry.get_home() == Some(*extent) {
                map.log_change(region, MapChange::SetHome { stamp: Lsn(0), chunk: 0 }, catalog);
            }
        }
        let first_page = merged.pages.start;
        let page_count = merged.pages.len() as u16;
        let checksum = FrameChecksum::from_body(&merged.body);
        map.log_change(region, MapChange::SetPage { stamp: page_stamp, first_page, page_count, checksum }, catalog);
        MapChange::iter_insertions(&later).for_each(|change| map.log_change(region, change, catalog));
        map.update_page_hash(region, merged.hash_difference);
        let old_count = merged.old.get_page().map_or(0, |page| page.data_versions.len() as u64);
        map.record_page_replacement(old_count, merged.page.data_versions.len() as u64);
        let is_kept_chunk = |extent: &Extent| matches!(extent, Extent::Chunk(_)) && later_extents.contains(extent);
        let has_kept_chunk = merged.unused_extents.iter().any(is_kept_chunk);
        map.gaps.insert_gap(region, if has_kept_chunk { REGION_BLOCK_COUNT } else { merged.gap_block_count });
        if let Some(priority) = merged.compaction_priority.filter(|_| self.is_durably_complete) {
            self.compaction.mark_fragmented(region, priority);
        }
        self.is_sweep_due |= merged.old.is_page_lost();
        self.checkpoint.record_table_write();
    }

    /// Returns the ascending regions of up to `step_count` consecutive steps.
    fn start_merge_steps(
        &mut self,
        mut first_region: Region,
        scope: MergeScope,
        step_count: usize,
    ) -> Vec<Vec<Region>> {
        let select_step = || {
            let mut regions = BTreeSet::from_iter(self.limit_step(self.iter_delta_regions(first_region, scope)));
            regions.extend(self.limit_step(self.map.get_garbage_regions().range(first_region..)));
            let regions = self.limit_step(regions.into_iter());
            first_region = regions.last()? + 1;
            Some(regions)
        };
        let steps: Vec<_> = std::iter::from_fn(select_step).take(step_count).collect();
        self.map.start_merge_step(&steps.concat());
        steps
    }

    /// Yields the groups with deltas that a merge of `scope` covers.
    fn iter_delta_groups(&self, first_region: Region, scope: MergeScope) -> impl Iterator<Item = (GroupIndex, &Group)> {
        let first_index = if scope == MergeScope::Garbage { END_GROUP } else { get_group(first_region) };
        let is_covered =
            move |group: &Group| scope == MergeScope::AllDeltas || group.idle_period_count >= MIN_COLD_PERIOD_COUNT;
        self.map.iter_groups(first_index..END_GROUP).filter(move |(_, group)| group.has_deltas() && is_covered(group))
    }

    /// Yields the regions with deltas, or all allocated regions if their group is not resident. Omits those that a stream is filling, because a
    /// merge would close its chunk.
    fn iter_delta_regions(&self, first_region: Region, scope: MergeScope) -> impl Iterator<Item = Region> {
        self.iter_delta_groups(first_region, scope).flat_map(move |(index, group)| {
            let regions = intersect_group(&(first_region..END_REGION as Region), index);
            let has_deltas =
                |region: &Region| group.content.as_ref().is_none_or(|content| content.get_deltas(*region).is_some());
            self.map
                .get_allocated_regions()
                .range(regions)
                .filter(has_deltas)
                .filter(|region| !self.streams.has_open_chunk(*region))
        })
    }
}

pub(crate) struct TableMerger {
    options: Rc<StoreOptions>,
    memory: Rc<MemoryBudget>,
    disk_id: DiskId,
    runtime: Rc<Runtime>,
    space: Rc<SpaceAccount>,
    map_budget: Rc<MapBudget>,
    page_cache: Rc<PageCache>,
    replicas: Rc<ReplicaRegistry>,
    io: Rc<Io>,
    groups: Rc<GroupCache>,
    reader: Rc<BlockReader>,
}

impl TableMerger {
    pub fn new(context: &StoreContext, groups: Rc<GroupCache>, reader: Rc<BlockReader>) -> Rc<Self> {
        let StoreContext { options, memory, disk_id, runtime, space, map_budget, page_cache, replicas, io, .. } =
            context.clone();
        Rc::new(Self { options, memory, disk_id, runtime, space, map_budget, page_cache, replicas, io, groups, reader })
    }

    pub fn start_table_merges(self: &Rc<Self>) {
        let get_cost = |replica: &DiskReplica| replica.read_state(ReplicaState::get_mergeable_delta_cost);
        let is_idle = |replica: &Rc<DiskReplica>| replica.read_state(ReplicaState::can_start_merge);
        // A slow merge must not hold up the merges of other replicas.
        let mut idle_replicas = self.replicas.list_all();
        idle_replicas.retain(is_idle);
        let has_excess = idle_replicas.iter().map(|replica| get_cost(replica)).sum::<usize>()
            > self.memory.get_limit(MemoryKind::DeltaCost);
        let largest_id = idle_replicas.iter().max_by_key(|replica| get_cost(replica)).map(|replica| replica.id);
        let is_eligible = |replica_id| self.replicas.find_by_id(replica_id).as_ref().is_some_and(is_idle);
        let most_unmerged_id = self.space.get_budget().find_merge_candidate(is_eligible);
        // One at a time, because they share their I/O class with rebuilds.
        let mut can_merge_cold_deltas = !self.replicas.is_any_merging() && !self.space.is_disk_full();
        for replica in idle_replicas {
            let is_complete = get_cost(&replica) > self.options.replica_delta_limit
                || has_excess && Some(replica.id) == largest_id
                || replica.read_state(|state| {
                    self.has_unmerged_space(replica.id, state, Some(replica.id) == most_unmerged_id)
                });
            replica.modify_state(|state| state.map.queue_filled_regions(MIN_FILLED_REGION_COUNT));
            replica.modify_state(|state| state.queue_postponed_merges(self.runtime.get_time()));
            let scope = match is_complete {
                true => MergeScope::AllDeltas,
                false if can_merge_cold_deltas => replica.modify_state(|state| self.poll_cold_deltas(state)),
                false => MergeScope::Garbage,
            };
            can_merge_cold_deltas &= scope == MergeScope::Garbage;
            let has_garbage = replica.read_state(|state| !state.map.get_garbage_regions().is_empty());
            if scope != MergeScope::Garbage || has_garbage && !self.space.is_disk_exhausted() {
                replica.modify_state(|state| state.is_merging_table = true);
                self.map_budget.request_check();
                self.replicas.spawn_replica_task(&replica, self.clone().merge_table(replica.clone(), scope));
            }
        }
    }

    /// Returns whether all deltas should be merged to find dead versions. `is_selected` is the choice of the budget.
    fn has_unmerged_space(&self, replica_id: ReplicaId, state: &ReplicaState, is_selected: bool) -> bool {
        let footprint = self.space.get_budget().get_footprint(replica_id);
        // A merge may have ended since the measurement.
        let unmerged_count = state.map.count_overwrites().min(footprint.unmerged_bytes / PAGE_BYTES);
        let page_count = state.map.get_totals().delta_region_count as u64;
        let is_amortized = unmerged_count >= MIN_UNMERGED_BLOCKS_PER_REGION * page_count;
        let is_significant = unmerged_count > footprint.referenced_bytes / PAGE_BYTES / IDLE_UNMERGED_DIVISOR;
        let is_due = is_selected && (is_amortized || self.space.get_pressure() > Pressure::None)
            || is_significant && state.is_idle(self.runtime.get_time(), &self.options);
        is_due && unmerged_count > page_count && !self.space.is_disk_exhausted()
    }

    /// Resolves after a merge that covers the present garbage regions.
    pub async fn merge_garbage_regions(self: &Rc<Self>, replica: &Rc<DiskReplica>) {
        replica.wait_until(|state| !state.is_merging_table).await;
        replica.modify_state(|state| state.is_merging_table = true);
        self.clone().merge_table(replica.clone(), MergeScope::Garbage).await;
    }

    /// Merges `region`, and stores the checksums of `versions` in its new page. Like any merge, this may leave the old page.
    pub async fn convert_checksums(
        self: &Rc<Self>,
        replica: &Rc<DiskReplica>,
        region: Region,
        versions: Vec<BlockEntry>,
    ) {
        let (sender, receiver) = oneshot::channel::<()>();
        let (merger, owner) = (self.clone(), replica.clone());
        // The caller's future may be dropped, but a merge must run to its end.
        self.replicas.spawn_replica_task(replica, async move {
            owner.wait_until(|state| !state.is_merging_table).await;
            if !owner.is_deleted() {
                owner.modify_state(|state| {
                    state.is_merging_table = true;
                    state.map.start_merge_step(&[region]);
                });
                merger.merge_regions(&owner, vec![region], versions, merger.io.get_reclamation_class()).await;
                owner.update_state(|state| {
                    state.map.finish_merge_step();
                    state.is_merging_table = false;
                });
            }
            drop(sender);
        });
        let _ = receiver.await;
    }

    /// Starts the replica's next period if that is due, and returns `ColdDeltas` if there are any to merge.
    fn poll_cold_deltas(&self, state: &mut ReplicaState) -> MergeScope {
        let min_region_count = self.options.max_scanned_region_count.saturating_mul(COLD_MERGE_FACTOR);
        if state.map.get_totals().delta_region_count as u64 <= min_region_count
            || self.runtime.get_time() - state.map.get_period_start_time() < self.options.checkpoint_interval
        {
            return MergeScope::Garbage;
        }
        state.map.start_period(self.runtime.get_time());
        let has_cold_deltas = state.iter_delta_groups(0, MergeScope::ColdDeltas).next().is_some();
        if has_cold_deltas { MergeScope::ColdDeltas } else { MergeScope::Garbage }
    }

    async fn merge_table(self: Rc<Self>, replica: Rc<DiskReplica>, mut scope: MergeScope) {
        let (mut next_region, mut lost_delta_cost) = (0, 0);
        let is_complete = scope == MergeScope::AllDeltas;
        while !replica.is_deleted() {
            let is_late = self.replicas.get_total_delta_cost() > self.map_budget.get_late_delta_cost();
            scope = if is_late { MergeScope::AllDeltas } else { scope };
            // Units that a merge has freed cannot be punched before a checkpoint, which needs space.
            if scope == MergeScope::Garbage && self.space.is_disk_exhausted() {
                break;
            }
            let _pins = self.load_delta_groups(&replica, next_region, scope).await;
            let step_count = if is_late { LATE_STEP_COUNT } else { 1 };
            let steps = replica.update_state(|state| state.start_merge_steps(next_region, scope, step_count));
            let Some(&last_region) = steps.iter().flatten().last() else { break };
            // `Writeback` is paced by the writes, which wait for a late merge.
            let class = if is_late { IoClass::TableWriteback } else { self.io.get_reclamation_class() };
            let merges = steps.into_iter().map(|regions| self.merge_regions(&replica, regions, Vec::new(), class));
            lost_delta_cost += join_all(merges).await.into_iter().sum::<usize>();
            replica.modify_state(|state| state.map.finish_merge_step());
            next_region = last_region + 1;
        }
        replica.update_state(|state| {
            let max_cost = if is_complete { lost_delta_cost } else { state.lost_delta_cost };
            state.lost_delta_cost = max_cost.min(state.map.get_totals().delta_cost);
            state.is_merging_table = false;
        });
    }

    /// Loads the groups that the next step of a merge may reach.
    async fn load_delta_groups(
        &self,
        replica: &Rc<DiskReplica>,
        first_region: Region,
        scope: MergeScope,
    ) -> Vec<Option<GroupPin>> {
        let indexes: Vec<_> = replica.read_state(|state| {
            state.iter_delta_groups(first_region, scope).map(|(index, _)| index).take(MAX_STEP_GROUP_COUNT).collect()
        });
        join_all(indexes.into_iter().map(|index| self.groups.load_group(replica, index, false))).await
    }

    /// Returns whether the page of `content` stays, because clones need it.
    async fn postpone_merge(&self, replica: &DiskReplica, content: &StoredRegion) -> bool {
        let now = self.runtime.get_time();
        let is_needed = content.may_hide_cloned_versions()
            && replica.has_clones()
            && (replica.read_state(|state| state.kept_pages.is_recently_kept(content.region, now))
                || is_page_needed_by_clones(&self.replicas, &self.reader, replica, content).await);
        let is_blocked = || replica.read_state(|state| state.kept_pages.has_write_blocking_page());
        let was_blocked = is_blocked();
        replica.modify_state(|state| match is_needed {
            true => state.kept_pages.keep_page(content.region, now, state.is_at_dead_delta_limit(content)),
            false => state.kept_pages.release_page(content.region),
        });
        if is_blocked() && !was_blocked {
            tracing::warn!(
                replica_id = %replica.get_public_id(),
                region = content.region,
                "a clone needs an unreadable table page until its repair; this replica refuses writes as on a full disk"
            );
        }
        is_needed
    }

    /// `converted_versions` is empty unless there is only one region. Returns its part of `ReplicaState::lost_delta_cost`.
    async fn merge_regions(
        &self,
        replica: &Rc<DiskReplica>,
        regions: Vec<Region>,
        converted_versions: Vec<BlockEntry>,
        class: IoClass,
    ) -> usize {
        let loss_count = replica.read_state(|state| state.map.get_loss_count());
        let retention = replica.get_retention();
        let contents = self.reader.load_own_regions(replica, &regions, class).await;
        let min_fragment_count = self.options.min_fragment_count;
        let mut postponed_regions = BTreeSet::new();
        for content in &contents {
            postponed_regions.extend(self.postpone_merge(replica, content).await.then_some(content.region));
        }
        let is_lost = |content: &&StoredRegion| {
            content.is_page_lost() && !replica.is_gone() && !postponed_regions.contains(&content.region)
        };
        let get_cost =
            |content: &StoredRegion| (content.region, replica.read_state(|state| state.get_exempt_cost(content)));
        let lost_costs: BTreeMap<_, _> = contents.iter().filter(is_lost).map(get_cost).collect();
        let merge_region = move |(region, content)| match postponed_regions.contains(&region) {
            true => (region, (None, false)),
            false => {
                (region, MergedRegion::compute(region, content, &retention, min_fragment_count, &converted_versions))
            }
        };
        let results: Vec<_> = self.io.compute(|| regions.into_iter().zip(contents).map(merge_region).collect()).await;
        let (mut merged_regions, mut lost_delta_cost) = (Vec::new(), 0);
        for (region, (merged, is_exact)) in results {
            // Nothing else reads the pages of a backup before the scrub, and their deltas would grow until then.
            if let Some(cost) = lost_costs.get(&region).filter(|_| merged.is_none()) {
                lost_delta_cost += cost;
                let volume_id = replica.read_state(|state| state.metadata.header.volume_id);
                self.replicas.repair_requests.borrow_mut().insert((volume_id, region));
            }
            merged_regions.extend(merged);
            let has_hash = |group: &Group| group.summary.page_hash.is_some();
            if !is_exact && replica.read_state(|state| state.map.find_group(get_group(region)).is_some_and(has_hash)) {
                self.replicas.change_replica(replica, |state| state.map.update_page_hash(region, None));
            }
        }
        for merged in merged_regions.iter_mut().filter(|merged| !merged.body.is_empty()) {
            let page_count = (get_padded_size(merged.body.len()) / PAGE_SIZE) as u32;
            let first_page =
                replica.modify_state(|state| state.map.allocator.reserve_units(UnitKind::TablePage, page_count));
            let first_page = first_page.expect("a table is smaller than 16 TiB");
            merged.pages = first_page..first_page + page_count;
        }
        merged_regions.sort_by_key(|merged| merged.pages.start);
        let written_regions: Vec<_> = merged_regions.iter().filter(|merged| !merged.pages.is_empty()).collect();
        let runs = written_regions.chunk_by(|left, right| left.pages.end == right.pages.start);
        join_all(runs.map(|run| self.write_pages(replica, run, class))).await;

        let indexes: BTreeSet<_> = merged_regions.iter().map(|merged| get_group(merged.region)).collect();
        let pins = join_all(indexes.into_iter().map(|index| self.groups.load_group(replica, index, false))).await;
        // A lost frame may have held deltas that are newer than the merged ones.
        let is_current = replica.read_state(|state| state.map.get_loss_count()) == loss_count;
        for merged in &merged_regions {
            let old_entry = replica.read_state(|state| state.map.find_entry(merged.region));
            let old_pages = old_entry.unwrap_or_default().get_pages();
            let was_cached = if old_pages.is_empty() {
                false
            } else {
                self.page_cache.remove_page(replica.cache_key, old_pages.start)
            };
            if !merged.pages.is_empty() {
                self.page_cache.remove_page(replica.cache_key, merged.pages.start);
                if was_cached {
                    self.page_cache.insert_page(replica.cache_key, merged.pages.start, merged.page.clone());
                }
            }
            self.replicas.change_replica(replica, |state| {
                if is_current { state.install_page(merged) } else { state.abandon_page(merged) }
            });
        }
        drop(pins);
        // The deltas of a step take long to free.
        self.io.compute(move || drop(merged_regions)).await;
        lost_delta_cost
    }

    /// The pages of `regions` are consecutive.
    async fn write_pages(&self, replica: &DiskReplica, regions: &[&MergedRegion], class: IoClass) {
        let first_page = regions[0].pages.start;
        let mut buffer =
            allocate_zeroed_buffer((regions[regions.len() - 1].pages.end - first_page) as usize * PAGE_SIZE);
        for MergedRegion { region, body, pages, .. } in regions {
            let frame = &mut buffer[(pages.start - first_page) as usize * PAGE_SIZE..][..HEADER_SIZE + body.len()];
            frame[HEADER_SIZE..].copy_from_slice(body);
            get_page_key(self.disk_id, replica.id, *region, pages.start).write_header(frame);
        }
        let buffer = buffer.freeze();
        let mut offset = u64::from(first_page) * PAGE_BYTES;
        for part in buffer.chunks(MAX_BACKGROUND_PAGE_COUNT * PAGE_SIZE) {
            let target = (FileName::Table { replica_id: replica.id }, offset, part.len());
            for _ in 0..MAX_WRITE_ATTEMPT_COUNT {
                self.io.write_replica_file(replica, class, target, || buffer.slice_ref(part)).await;
                // The proof of a learner cannot read a page that is installed after its barrier.
                if replica.read_state(|state| state.is_deleted || state.has_reliable_map())
                    || self.io.read_file(class, target.0, offset, part.len()).await.is_some_and(|data| data == part)
                {
                    break;
                }
            }
            offset += part.len() as u64;
        }
    }
}
