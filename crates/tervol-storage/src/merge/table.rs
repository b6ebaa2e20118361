//! Merges deltas into new table pages. That bounds their number, and is the only step that frees dead versions.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join_all;
use tervol_protocol::{DiskId, ReplicaId, Timestamp};

use super::merged_region::{MergeParameters, MergedRegion, build_page_runs};
use super::page_demand::is_page_needed_by_clones;
use super::pass::MergeScope;
use crate::context::StoreContext;
use crate::disk::{COMPUTE_JOB_COUNT, PAGE_BYTES, PAGE_SIZE};
use crate::file_name::FileName;
use crate::geometry::{MAX_BACKGROUND_PAGE_COUNT, REGION_BLOCK_COUNT, Region};
use crate::index::GroupCache;
use crate::io::{Io, IoClass};
use crate::map::{DeltaCounts, Group, MapBudget, REGIONS_PER_GROUP, get_group};
use crate::options::StoreOptions;
use crate::read::BlockReader;
use crate::replica::{DiskReplica, GroupPin, MAX_STEP_GROUP_COUNT, MergeCycle, ReplicaRegistry, ReplicaState};
use crate::runtime::Runtime;
use crate::space::{Pressure, SpaceAccount};
use crate::table::{ALL_INDEXES, BlockEntry, PageCache, StoredRegion};

/// Unless space is short, a merge for unmerged space must be able to free this many blocks per page that it writes.
const MIN_UNMERGED_BLOCKS_PER_REGION: u64 = 4;
/// An idle replica is merged if this fraction of its space is unmerged, which bounds the error of its reported usage.
const IDLE_UNMERGED_DIVISOR: u64 = 64;

/// Regions that were written whole are merged once there are this many.
const MIN_FILLED_REGION_COUNT: u64 = REGIONS_PER_GROUP as u64;

/// Cold deltas stay unless a replica has deltas in this many times more regions than a barrier would scan anyway.
const COLD_MERGE_FACTOR: u64 = 16;

/// A replica counts as full once the region of a page that clones require has this many more deltas than live versions.
const MAX_DEAD_DELTA_COUNT: usize = 16 * REGION_BLOCK_COUNT;

/// A merge of excess deltas ends this fraction below their limits.
const EXCESS_HYSTERESIS_DIVISOR: usize = 16;

/// A late merge runs this many steps at once. Their regions are disjoint. One compute job remains for checkpoints and guests.
const LATE_STEP_COUNT: usize = COMPUTE_JOB_COUNT - 1;

/// Per table page of a learner that does not read back as it was written. The page then counts as damaged.
const MAX_WRITE_ATTEMPT_COUNT: usize = 4;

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
}

pub(crate) struct TableMerger {
    options: Rc<StoreOptions>,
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
        let StoreContext { options, disk_id, runtime, space, map_budget, page_cache, replicas, io, .. } =
            context.clone();
        Rc::new(Self { options, disk_id, runtime, space, map_budget, page_cache, replicas, io, groups, reader })
    }

    pub fn start_table_merges(self: &Rc<Self>) {
        let get_cost = |replica: &DiskReplica| replica.read_state(ReplicaState::get_mergeable_delta_cost);
        let is_idle = |replica: &Rc<DiskReplica>| replica.read_state(ReplicaState::can_start_merge);
        // A slow merge must not hold up the merges of other replicas.
        let mut idle_replicas = self.replicas.list_all();
        idle_replicas.retain(is_idle);
        let has_excess =
            idle_replicas.iter().map(|replica| get_cost(replica)).sum::<usize>() > self.map_budget.get_delta_limit();
        let largest_id = idle_replicas.iter().max_by_key(|replica| get_cost(replica)).map(|replica| replica.id);
        let is_eligible = |replica_id| self.replicas.find_by_id(replica_id).as_ref().is_some_and(is_idle);
        let most_unmerged_id = self.space.get_budget().find_merge_candidate(is_eligible);
        // One at a time, because they share their I/O class with rebuilds.
        let mut can_merge_cold_deltas = !self.replicas.is_any_merging() && !self.space.is_disk_full();
        for replica in idle_replicas {
            let is_excessive =
                get_cost(&replica) > self.options.replica_delta_limit || has_excess && Some(replica.id) == largest_id;
            let is_complete = replica
                .read_state(|state| self.has_unmerged_space(replica.id, state, Some(replica.id) == most_unmerged_id));
            replica.modify_state(|state| state.map.queue_filled_regions(MIN_FILLED_REGION_COUNT));
            replica.modify_state(|state| state.queue_postponed_merges(self.runtime.get_time()));
            let scope = match is_complete {
                true => MergeScope::AllDeltas,
                false if is_excessive => MergeScope::ExcessDeltas,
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
        let has_cold_deltas = MergeScope::ColdDeltas.iter_delta_groups(state, 0).next().is_some();
        if has_cold_deltas { MergeScope::ColdDeltas } else { MergeScope::Garbage }
    }

    fn has_excess_deltas(&self, replica: &DiskReplica) -> bool {
        let is_excessive = |cost, limit| cost > limit - limit / EXCESS_HYSTERESIS_DIVISOR;
        is_excessive(replica.read_state(ReplicaState::get_mergeable_delta_cost), self.options.replica_delta_limit)
            || is_excessive(self.replicas.get_total_delta_cost(), self.map_budget.get_delta_limit())
    }

    async fn merge_table(self: Rc<Self>, replica: Rc<DiskReplica>, mut scope: MergeScope) {
        let (is_cycle, mut is_complete) =
            (scope == MergeScope::ExcessDeltas, matches!(scope, MergeScope::ExcessDeltas | MergeScope::AllDeltas));
        let MergeCycle { mut next_region, mut lost_delta_cost } =
            if is_cycle { replica.read_state(|state| state.merge_cycle) } else { MergeCycle::default() };
        let first_region = next_region;
        while !replica.is_deleted() {
            let is_late = self.replicas.get_total_delta_cost() > self.map_budget.get_late_delta_cost();
            scope = if is_late { MergeScope::AllDeltas } else { scope };
            // Units that a merge has freed cannot be punched before a checkpoint, which needs space.
            if scope == MergeScope::Garbage && self.space.is_disk_exhausted() {
                break;
            }
            let _pins = self.load_delta_groups(&replica, next_region, scope).await;
            let has_more = || replica.read_state(|state| scope.iter_delta_regions(state, next_region).next().is_some());
            if is_cycle && next_region > first_region && !self.has_excess_deltas(&replica) && has_more() {
                replica.modify_state(|state| state.merge_cycle = MergeCycle { next_region, lost_delta_cost });
                is_complete = false;
                break;
            }
            let step_count = if is_late { LATE_STEP_COUNT } else { 1 };
            let steps = replica.update_state(|state| scope.start_merge_steps(state, next_region, step_count));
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
            if is_complete {
                state.merge_cycle = MergeCycle::default();
            }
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
            scope.iter_delta_groups(state, first_region).map(|(index, _)| index).take(MAX_STEP_GROUP_COUNT).collect()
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
        let parameters = replica.read_state(|state| MergeParameters {
            retention: state.get_retention(),
            split_policy: self.reader.find_split_policy(state),
            min_fragment_count: self.options.min_fragment_count,
            converted_versions,
        });
        let contents = self.reader.load_own_regions(replica, &regions, class).await;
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
        let merge_region = move |content: StoredRegion| match postponed_regions.contains(&content.region) {
            true => (content.region, (None, false)),
            false => (content.region, MergedRegion::compute(content, &parameters)),
        };
        let results: Vec<_> = self.io.compute(|| contents.into_iter().map(merge_region).collect()).await;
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
        replica.modify_state(|state| merged_regions.iter_mut().for_each(|merged| merged.reserve_pages(state)));
        merged_regions.sort_by_key(|merged| merged.pages.start);
        let (disk_id, replica_id) = (self.disk_id, replica.id);
        let (runs, merged_regions) =
            self.io.compute(move || (build_page_runs(disk_id, replica_id, &merged_regions), merged_regions)).await;
        join_all(runs.into_iter().map(|(first_page, buffer)| self.write_pages(replica, first_page, buffer, class)))
            .await;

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
                if is_current { merged.install_page(state) } else { merged.abandon_page(state) }
            });
        }
        drop(pins);
        // The deltas of a step take long to free. Until the step ends, a checkpoint would log its regions as garbage.
        let io = self.io.clone();
        self.runtime.spawn_task(async move { io.compute(move || drop(merged_regions)).await });
        lost_delta_cost
    }

    async fn write_pages(&self, replica: &DiskReplica, first_page: u32, buffer: Bytes, class: IoClass) {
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
