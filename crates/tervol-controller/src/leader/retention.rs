//! Decides when retained items are purged, and describes them for the API.
//!
//! An item ends early only if a write, a rebuild or a creation would otherwise fail. No further item of a server is purged until
//! its report shows what the previous purge frees.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tervol_protocol::{PoolName, REPLICA_COUNT, ReplicaSpace, ServerId, Sharing, SnapshotAction, Timestamp};

use super::StatusReader;
use super::admin::Step;
use super::claims::compute_demand;
use super::hosts::get_host_name;
use super::ledger::{Demand, SpaceAccount};
use super::placement::{PlacementRequest, check_server, is_overcommitted};
use super::servers::ServerTable;
use super::view::{ClusterView, VolumeView};
use crate::state::RetainedItem;
use crate::{ClusterState, Command, PurgeCause, ServerRecord, VolumeRecord};
use tervol_api::{ApiError, MAX_RETAINED_PAGE_SIZE, RetainedQuery, RetainedStatus, ServerMode, SpaceLevel};

/// Each tick of the retention clock is a log entry, and an item outlives its period by up to two ticks.
const TICKS_PER_PERIOD: u64 = 100;
const MAX_TICK_SECONDS: u64 = 60;
/// Each blocked volume costs a pass over all servers.
const MAX_BLOCKED_VOLUME_COUNT: usize = 8;
/// An exhausted server whose backlog is unchanged for this many rounds may need a purge to reclaim anything.
const MAX_STALLED_ROUND_COUNT: u32 = 60;

/// The space that an exhausted server is about to free.
#[derive(Clone, Copy)]
struct Backlog {
    /// Before and after the table merges.
    sizes_bytes: [u64; 2],
    /// See [`count_unreported_deletions`].
    unreported_count: usize,
    stalled_round_count: u32,
}

impl Backlog {
    fn requires_purge(&self) -> bool {
        self.sizes_bytes == [0; 2] && self.unreported_count == 0 || self.is_stalled()
    }

    fn is_stalled(&self) -> bool {
        self.stalled_round_count == MAX_STALLED_ROUND_COUNT
    }
}

/// A new volume for which too few servers qualify.
pub(super) struct BlockedCreation {
    pub pool: PoolName,
    pub size_bytes: u64,
    /// For a clone, the only servers that qualify. Two of them suffice.
    pub image_holder_ids: Option<Vec<ServerId>>,
}

impl BlockedCreation {
    /// Fails with `reason` unless purges can give the volume its servers.
    pub fn choose_step(
        self,
        cluster: ClusterView,
        command: Command,
        name: &str,
        reason: String,
    ) -> Result<Step, ApiError> {
        match find_creation_items(cluster, &self) {
            Some(_) => Ok(Step::WaitForPurge(command, self)),
            None => Err(ApiError::PlacementImpossible { name: name.into(), reason }),
        }
    }
}

pub(super) struct Purger {
    next_round_at: Timestamp,
    last_tick_at: Timestamp,
    /// The servers that had an expiring item in the last round.
    pub retaining_servers: BTreeSet<ServerId>,
    backlogs: BTreeMap<ServerId, Backlog>,
}

impl Purger {
    pub fn new(now: Timestamp) -> Self {
        Self { next_round_at: now, last_tick_at: now, retaining_servers: BTreeSet::new(), backlogs: BTreeMap::new() }
    }

    /// Returns the commands of a round, if one is due. No server can take a replica of `blocked_volumes`.
    pub fn plan_due_round<'a>(
        &mut self,
        cluster: ClusterView<'a>,
        blocked_volumes: impl Iterator<Item = &'a VolumeRecord>,
        blocked_creations: impl Iterator<Item = &'a BlockedCreation>,
    ) -> Vec<Command> {
        let ClusterView { now, timeouts, state, servers } = cluster;
        if now < self.next_round_at {
            return Vec::new();
        }
        self.next_round_at = now + timeouts.purge_interval;
        let records = state.iter_retained_items(0).filter(is_expiring).map(|item| item.record);
        self.retaining_servers =
            records.flat_map(|record| record.config.iter_locations()).map(|location| location.server_id).collect();
        let mut expiring_items = state.iter_retained_items(0).filter(is_expiring).peekable();
        if expiring_items.peek().is_none() {
            self.last_tick_at = now;
            return Vec::new();
        }

        let server_ids = state.get_servers().keys().copied();
        self.backlogs = server_ids.clone().filter_map(|id| Some((id, self.measure_backlog(cluster, id)?))).collect();
        let filling_items = server_ids
            .map(|server_id| (server_id, list_filling_items(state, servers, server_id, self.backlogs.get(&server_id))));
        let blocking_items = blocked_volumes
            .filter(|record| !record.is_deleted())
            .take(MAX_BLOCKED_VOLUME_COUNT)
            .find_map(|record| find_blocking_items(&cluster.build_view(record)));
        let creation_items = blocked_creations
            .take(MAX_BLOCKED_VOLUME_COUNT)
            .find_map(|creation| find_creation_items(cluster, creation));
        let mut causes = BTreeMap::new();
        for (server_id, mut items) in filling_items.chain(blocking_items).chain(creation_items) {
            let is_stalled = self.backlogs.get(&server_id).is_some_and(Backlog::is_stalled);
            if items.is_empty() || count_unreported_deletions(cluster, server_id) > 0 && !is_stalled {
                continue;
            }
            let space = &servers.get_observation(server_id).space;
            // Only a later report shows what the purge of such an item has freed.
            let has_unknown_size = |item: &RetainedItem| {
                may_free_shared_blocks(state, item, space) || is_unmeasured_snapshot(state, item, space)
            };
            items.truncate(items.iter().position(has_unknown_size).map_or(items.len(), |index| index + 1));
            let items = items.iter().filter(|item| is_purgeable(state, item));
            causes.extend(items.map(|item| (item.retention.id, PurgeCause::LowSpace)));
        }

        let period_seconds = state.get_retention_settings().period_seconds;
        let tick_seconds = (period_seconds / TICKS_PER_PERIOD).clamp(1, MAX_TICK_SECONDS);
        let clock_seconds = state.get_retention_clock();
        // An item's first tick may come right after its start.
        let is_expired =
            |item: &RetainedItem| state.compute_age_seconds(item) >= Some(period_seconds.saturating_add(tick_seconds));
        let expired_items = expiring_items.take_while(is_expired).filter(|item| is_purgeable(state, item));
        causes.extend(expired_items.map(|item| (item.retention.id, PurgeCause::Expired)));

        let mut commands: Vec<_> =
            causes.into_iter().map(|(retention_id, cause)| Command::Purge { retention_id, cause }).collect();
        let elapsed_seconds = (now - self.last_tick_at).as_secs();
        if elapsed_seconds >= tick_seconds {
            // Of a pause of this process, or a jump of its clock, only one round counts.
            let counted_seconds = elapsed_seconds.min(tick_seconds + timeouts.purge_interval.as_secs());
            self.last_tick_at = self.last_tick_at + Duration::from_secs(elapsed_seconds);
            commands.push(Command::AdvanceRetentionClock { clock_seconds: clock_seconds + counted_seconds });
        }
        commands
    }

    /// Returns `None` unless the server is exhausted.
    fn measure_backlog(&self, cluster: ClusterView, server_id: ServerId) -> Option<Backlog> {
        let ClusterView { state, servers, .. } = cluster;
        let space = &servers.get_observation(server_id).space;
        let report = space.get_report();
        let sizes_bytes = if report.has_shortage() && report.free_bytes < report.min_free_bytes {
            [count_pending_bytes(state, space), report.usage.reclaimable_bytes]
        } else if report.has_shortage() || report.is_out_of_resources {
            // Only the removal of a replica returns descriptors, inodes and memory.
            [iter_purged_replicas(state, space).map(|replica| replica.usage.get_total_bytes()).sum(), 0]
        } else {
            return None;
        };
        let unreported_count = count_unreported_deletions(cluster, server_id);
        let previous = (self.backlogs.get(&server_id))
            .filter(|previous| (previous.sizes_bytes, previous.unreported_count) == (sizes_bytes, unreported_count));
        let stalled_round_count =
            previous.map_or(0, |previous| previous.stalled_round_count % MAX_STALLED_ROUND_COUNT + 1);
        Some(Backlog { sizes_bytes, unreported_count, stalled_round_count })
    }
}

fn is_expiring(item: &RetainedItem) -> bool {
    item.retention.start_seconds.is_some()
}

/// A volume runs one snapshot operation at a time, and a pending clone needs its origin.
fn is_purgeable(state: &ClusterState, item: &RetainedItem) -> bool {
    let config = &item.record.config;
    item.snapshot.is_none_or(|snapshot| {
        config.snapshot_operation.is_none() && !state.has_pending_clone(config.volume_id, Some(snapshot.id))
    })
}

pub(super) fn choose_purge_step(state: &ClusterState, item: &RetainedItem, cause: PurgeCause) -> Step {
    if !is_purgeable(state, item) {
        return Step::Wait;
    }
    Step::Propose(Command::Purge { retention_id: item.retention.id, cause }, Vec::new())
}

/// Returns whether a server of `pool` refuses new replicas for lack of space that a purge is about to free.
pub(super) fn is_purge_pending(state: &ClusterState, servers: &ServerTable, pool: &PoolName) -> bool {
    let is_freeing = |&server_id: &ServerId| {
        let server = servers.get_observation(server_id);
        let space = &server.space;
        let is_refusing = !space.has_free_space(Demand::default()) || space.get_report().is_out_of_resources;
        let is_purge_due = space.is_nearly_full(0) || space.is_full() || space.get_report().is_out_of_resources;
        server.is_online()
            && is_refusing
            && (iter_purged_replicas(state, space).next().is_some()
                || is_purge_due && !list_server_items(state, server_id).is_empty())
    };
    state.get_servers().keys().filter(|server_id| state.is_in_pool(**server_id, pool)).any(is_freeing)
}

/// Counts the server's replicas that are about to drop a snapshot or an image, whose space its report does not show yet. This
/// follows from the state and the reports, so a new leader finds the same.
fn count_unreported_deletions(cluster: ClusterView, server_id: ServerId) -> usize {
    let is_unreported = |replica: &&ReplicaSpace| {
        let Some(record) = cluster.state.get_volumes().get(&replica.volume_id) else { return false };
        let (view, config) = (cluster.build_view(record), &record.config);
        let is_deleting =
            config.snapshot_operation.is_some_and(|next| matches!(next.action, SnapshotAction::Delete(_)));
        let expected_count = record.registry.snapshots.len() + usize::from(record.find_image_origin().is_some());
        let is_sampling =
            config.sharing == Sharing::OrphanedImage && !view.find_space().is_some_and(|space| space.is_image_kept);
        // Any other replica would delay the purges until its repair, which may need them.
        let is_following_log = view.is_primary_online()
            && view.find_report().is_none_or(|report| report.is_serving)
            && config.members.iter().any(|member| member.location.server_id == server_id && view.is_in_sync(member));
        (is_deleting || replica.snapshot_count > expected_count || is_sampling) && is_following_log
    };
    cluster.servers.get_observation(server_id).space.get_report().replicas.iter().filter(is_unreported).count()
}

/// Iterates over the replicas of purged volumes that the server still reports.
fn iter_purged_replicas<'a>(state: &ClusterState, space: &'a SpaceAccount) -> impl Iterator<Item = &'a ReplicaSpace> {
    space.get_report().replicas.iter().filter(|replica| {
        !state.get_volumes().contains_key(&replica.volume_id) && !state.is_volume_unresolved(replica.volume_id)
    })
}

/// Returns an upper bound of the reported data that becomes reclaimable without another purge.
fn count_pending_bytes(state: &ClusterState, space: &SpaceAccount) -> u64 {
    let count_deleted_snapshot_bytes = |replica: &ReplicaSpace| {
        let snapshots = &state.get_volumes().get(&replica.volume_id)?.registry.snapshots;
        let entries = replica.snapshot_bytes.iter().filter(|(id, _)| snapshots.iter().all(|known| known.id != *id));
        Some(entries.map(|(_, size_bytes)| size_bytes).sum::<u64>())
    };
    let report = space.get_report();
    let snapshot_bytes: u64 = report.replicas.iter().filter_map(count_deleted_snapshot_bytes).sum();
    let replica_bytes: u64 = iter_purged_replicas(state, space).map(ReplicaSpace::get_copy_bytes).sum();
    replica_bytes + snapshot_bytes + report.garbage_bytes
}

/// Returns what the purge of `item` frees on one server. A hidden snapshot counts for itself, not for its volume.
fn count_item_bytes(item: &RetainedItem, space: &SpaceAccount) -> u64 {
    let Some(replica) = space.find_replica(item.record.config.volume_id) else { return 0 };
    let get_snapshot_bytes = |item: RetainedItem| item.snapshot.map_or(0, |found| replica.get_snapshot_bytes(found.id));
    if item.snapshot.is_some() {
        return get_snapshot_bytes(*item);
    }
    replica.get_exclusive_bytes().saturating_sub(item.record.iter_retained_items().map(get_snapshot_bytes).sum())
}

/// Whether `item` is the origin of a clone on the server.
fn has_clones(state: &ClusterState, item: &RetainedItem, space: &SpaceAccount) -> bool {
    state.iter_clones(item.record.config.volume_id).any(|clone| {
        let origin_id = clone.config.origin.map(|origin| origin.snapshot_id);
        item.snapshot.is_none_or(|snapshot| Some(snapshot.id) == origin_id)
            && space.find_replica(clone.config.volume_id).is_some()
    })
}

/// Returns what the deleted clone `item` reads from other files, unless a replica on the server still has its origin.
fn count_orphaned_bytes(state: &ClusterState, item: &RetainedItem, space: &SpaceAccount) -> u64 {
    let config = &item.record.config;
    let has_origin = config.origin.is_some_and(|origin| {
        state.get_volumes().get(&origin.volume_id).is_some_and(|source| source.has_content(origin.snapshot_id))
            && space.find_replica(origin.volume_id).is_some()
    });
    let replica = space.find_replica(config.volume_id).filter(|_| item.snapshot.is_none() && !has_origin);
    replica.map_or(0, |replica| replica.inherited_bytes)
}

fn count_own_shared_bytes(item: &RetainedItem, space: &SpaceAccount) -> u64 {
    let replica = space.find_replica(item.record.config.volume_id).filter(|_| item.snapshot.is_none());
    replica.map_or(0, |replica| replica.usage.shared_bytes)
}

/// Whether the purge of `item` may free more than [`count_item_bytes`], because it shares blocks with other volumes.
fn may_free_shared_blocks(state: &ClusterState, item: &RetainedItem, space: &SpaceAccount) -> bool {
    count_own_shared_bytes(item, space) + count_orphaned_bytes(state, item, space) > 0 || has_clones(state, item, space)
}

/// Returns the shared blocks that the purge of each of `items` frees, counted at the oldest item that has them. A lineage
/// counts only if all its volumes on the server are among `items`: any other may still read them all.
fn list_freed_shared_bytes(state: &ClusterState, space: &SpaceAccount, items: &[RetainedItem]) -> Vec<u64> {
    let deleted_volumes = items.iter().filter(|item| item.snapshot.is_none());
    let deleted_ids = BTreeSet::from_iter(deleted_volumes.map(|item| item.record.config.volume_id));
    let kept_replicas = space.get_report().replicas.iter().filter(|replica| {
        !deleted_ids.contains(&replica.volume_id) && replica.usage.shared_bytes + replica.inherited_bytes > 0
    });
    let kept_records = kept_replicas.filter_map(|replica| state.get_volumes().get(&replica.volume_id));
    let kept_lineages = BTreeSet::from_iter(kept_records.map(|record| record.config.lineage_id));
    let mut counted_origins = BTreeSet::new();
    let count_shared_bytes = |item: &RetainedItem| {
        let config = &item.record.config;
        if kept_lineages.contains(&config.lineage_id) {
            return 0;
        }
        let is_first_clone =
            item.snapshot.is_none() && counted_origins.insert(config.origin.map(|origin| origin.snapshot_id));
        count_own_shared_bytes(item, space) + if is_first_clone { count_orphaned_bytes(state, item, space) } else { 0 }
    };
    items.iter().map(count_shared_bytes).collect()
}

/// A server reports no size for a snapshot until its next census.
fn is_unmeasured_snapshot(state: &ClusterState, item: &RetainedItem, space: &SpaceAccount) -> bool {
    let lacks_census =
        space.find_replica(item.record.config.volume_id).is_none_or(|replica| !replica.has_current_census);
    item.snapshot.is_some() && lacks_census && count_item_bytes(item, space) == 0 && is_purgeable(state, item)
}

/// Returns the expiring items with a replica on the server, oldest first.
fn list_server_items(state: &ClusterState, server_id: ServerId) -> Vec<RetainedItem<'_>> {
    let records = state.get_servers()[&server_id].load.volumes.iter().map(|id| &state.get_volumes()[id]);
    let mut items: Vec<_> = records.flat_map(VolumeRecord::iter_retained_items).filter(is_expiring).collect();
    items.sort_unstable_by_key(|item| item.retention.id);
    items
}

/// Returns how many of the first `items` must be purged until `is_sufficient` accepts the freed bytes.
fn count_required_items(
    state: &ClusterState,
    space: &SpaceAccount,
    items: &[RetainedItem],
    is_sufficient: impl Fn(u64) -> bool,
) -> Option<usize> {
    let mut freed_bytes = count_pending_bytes(state, space);
    for (index, (item, shared_bytes)) in items.iter().zip(list_freed_shared_bytes(state, space, items)).enumerate() {
        if is_sufficient(freed_bytes) {
            return Some(index);
        }
        freed_bytes += count_item_bytes(item, space) + shared_bytes;
    }
    is_sufficient(freed_bytes).then_some(items.len())
}

/// Returns the oldest items whose purge keeps the server's writes from failing, or all if that is not enough.
fn list_filling_items<'a>(
    state: &'a ClusterState,
    servers: &ServerTable,
    server_id: ServerId,
    backlog: Option<&Backlog>,
) -> Vec<RetainedItem<'a>> {
    let server = servers.get_observation(server_id);
    let space = &server.space;
    let is_sufficient = |freed_bytes| !space.is_nearly_full(freed_bytes);
    let is_stuck = backlog.is_some_and(Backlog::requires_purge);
    if !server.is_online() || !space.is_measured() || is_sufficient(0) && !is_stuck {
        return Vec::new();
    }
    let mut items = list_server_items(state, server_id);
    let item_count = count_required_items(state, space, &items, is_sufficient).unwrap_or(items.len());
    items.truncate(item_count.max(is_stuck.into()));
    items
}

/// Returns one server, and the oldest items whose purge lets it take the volume's missing replica, or complete its learner.
fn find_blocking_items<'a>(view: &VolumeView<'a>) -> Option<(ServerId, Vec<RetainedItem<'a>>)> {
    let occupied_ids: Vec<_> = view.config.iter_locations().map(|location| location.server_id).collect();
    let request = PlacementRequest::for_new_volume(&view.config.pool, 0, &occupied_ids, 0);
    let list_items = |&server_id: &ServerId| {
        let server = view.servers.get_observation(server_id);
        let (space, volume_id) = (&server.space, view.config.volume_id);
        space.is_measured().then_some(())?;
        let is_learner = view.config.learners.iter().any(|learner| learner.location.server_id == server_id);
        let (held_bytes, refused_level) = if is_learner {
            (space.find_replica(volume_id).map_or(0, ReplicaSpace::get_copy_bytes), SpaceLevel::Critical)
        } else {
            check_server(view.state, view.servers, &request, server_id).ok()?;
            (0, SpaceLevel::Low)
        };
        let copy_bytes = compute_demand(view, server_id).copy_bytes.saturating_sub(held_bytes);
        let is_sufficient = |freed_bytes| space.project_level(copy_bytes, freed_bytes) < refused_level;
        if is_learner && (!server.is_online() || space.has_reservation(volume_id) || is_sufficient(0)) {
            return None;
        }
        let mut items = list_server_items(view.state, server_id);
        items.truncate(count_required_items(view.state, space, &items, is_sufficient)?);
        Some((server_id, items))
    };
    let candidates = view.state.get_servers().keys().filter_map(list_items);
    candidates.min_by_key(|(_, items)| items.last().map(|item| item.retention.id))
}

/// Returns one server, and the oldest items whose purge lets it take a new volume, if purges can give that volume its hosts.
fn find_creation_items<'a>(
    cluster: ClusterView<'a>,
    creation: &BlockedCreation,
) -> Option<(ServerId, Vec<RetainedItem<'a>>)> {
    let ClusterView { state, servers, .. } = cluster;
    let holder_ids = creation.image_holder_ids.as_ref();
    let host_count = if holder_ids.is_some() { REPLICA_COUNT - 1 } else { REPLICA_COUNT };
    let is_eligible = |&(server_id, record): &(&ServerId, &ServerRecord)| {
        let server = servers.get_observation(*server_id);
        record.mode == ServerMode::Active
            && record.registration.pool == creation.pool
            && server.is_online()
            && holder_ids.is_none_or(|ids| ids.contains(server_id))
            && !server.space.get_report().is_out_of_resources
            && !is_overcommitted(state, servers, *server_id, creation.size_bytes)
    };
    let mut available_hosts = BTreeSet::new();
    let mut candidates = Vec::new();
    for (&server_id, record) in state.get_servers().iter().filter(is_eligible) {
        let server = servers.get_observation(server_id);
        let (space, host) = (&server.space, get_host_name(record, server));
        if space.has_free_space(Demand::default()) {
            available_hosts.insert(host);
        } else if space.is_measured() {
            let mut items = list_server_items(state, server_id);
            let is_sufficient = |freed_bytes| space.project_level(0, freed_bytes) < SpaceLevel::Low;
            if let Some(item_count) = count_required_items(state, space, &items, is_sufficient) {
                items.truncate(item_count);
                candidates.push((host, server_id, items));
            }
        }
    }
    candidates.retain(|(host, ..)| !available_hosts.contains(host));
    let candidate_host_count = BTreeSet::from_iter(candidates.iter().map(|(host, ..)| *host)).len();
    (available_hosts.len() < host_count && available_hosts.len() + candidate_host_count >= host_count).then_some(())?;
    let candidates = candidates.into_iter().map(|(_, server_id, items)| (server_id, items));
    candidates.min_by_key(|(_, items)| items.last().map(|item| item.retention.id))
}

impl StatusReader<'_> {
    pub fn list_retained_items(&self, query: &RetainedQuery) -> Vec<RetainedStatus> {
        let items = self.state.iter_retained_items(query.after.saturating_add(1));
        let items = items.filter(|item| self.tenant.is_none_or(|tenant| item.record.is_owned_by(tenant)));
        let matches = items.filter(|item| query.volume.as_deref().is_none_or(|name| name == get_volume_name(item)));
        matches.take(MAX_RETAINED_PAGE_SIZE).map(|item| self.describe_retained_item(&item)).collect()
    }

    pub(super) fn count_retained_bytes(&self, item: &RetainedItem) -> u64 {
        let view = self.build_view(item.record);
        view.config.iter_locations().map(|location| count_item_bytes(item, &view.get_server(location).space)).sum()
    }

    fn describe_retained_item(&self, item: &RetainedItem) -> RetainedStatus {
        let period_seconds = self.state.get_retention_settings().period_seconds;
        let age_seconds = self.state.compute_age_seconds(item);
        RetainedStatus {
            retention_id: item.retention.id,
            volume: get_volume_name(item).to_owned(),
            volume_id: item.record.config.volume_id,
            snapshot: item.snapshot.map(|snapshot| snapshot.name.clone()),
            is_last_rollback: (item.snapshot.filter(|_| !item.record.has_pending_rollback()))
                .is_some_and(|snapshot| Some(snapshot.id) == item.record.registry.undo_snapshot_id),
            retained_bytes: self.count_retained_bytes(item),
            unix_milliseconds: item.retention.unix_milliseconds,
            remaining_seconds: age_seconds.map(|age_seconds| period_seconds.saturating_sub(age_seconds)),
        }
    }
}

fn get_volume_name<'a>(item: &RetainedItem<'a>) -> &'a str {
    item.record.config.name.get_base_name()
}
