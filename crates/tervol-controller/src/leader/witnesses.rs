//! Chooses the witnesses, and makes them store the newest revision. No failover waits for that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{ControlCommand, NodeId, REPLICA_COUNT, Revision, ServerId, Timestamp, ZoneName};

use super::context::LeaderContext;
use super::view::ClusterView;
use crate::state::compute_write_quorum;
use crate::{ClusterState, Command};
use tervol_api::ServerMode;

/// With 2% of the servers down at random, 6 of 15 witnesses are absent with a probability of 3 * 10^-7.
const MAX_WITNESS_COUNT: usize = 15;
/// The largest set with a write quorum of two. A lost witness stays in it, because a smaller one would have the same quorum.
const MIN_WITNESS_COUNT: usize = 5;

#[derive(Default)]
pub(super) struct WitnessTracker {
    progress: BTreeMap<ServerId, WitnessProgress>,
    /// A client waits for this revision, so it is sent without delay.
    awaited_revision: Revision,
    next_choice_at: Timestamp,
    /// A proposal is repeated at this time, unless it has been applied.
    next_proposal_at: Timestamp,
}

#[derive(Default)]
struct WitnessProgress {
    stored_revision: Revision,
    sent_revision: Revision,
    sent_at: Option<Timestamp>,
}

/// Returns whether a write quorum of `witness_ids` satisfies `condition`. If the operator has removed so many that no
/// quorum remains, all the others suffice: a removed server never returns to form a read quorum.
fn has_write_quorum(
    state: &ClusterState,
    witness_ids: &BTreeSet<ServerId>,
    condition: impl Fn(ServerId) -> bool,
) -> bool {
    let remaining_count = witness_ids.iter().filter(|id| state.get_servers()[id].mode != ServerMode::Removed).count();
    let quorum = compute_write_quorum(witness_ids.len()).min(remaining_count);
    witness_ids.iter().filter(|id| condition(**id)).count() >= quorum
}

/// Returns the witnesses that are not online, if the others are no write quorum. Otherwise the result is empty.
pub(super) fn collect_blocking_witnesses(cluster: ClusterView) -> BTreeSet<ServerId> {
    let is_online = |server_id| cluster.servers.get_observation(server_id).is_online();
    let sets = [&cluster.state.collect_witness_ids(), &cluster.state.get_witnesses().previous_ids];
    let blocked_sets = sets.into_iter().filter(|witness_ids| !has_write_quorum(cluster.state, witness_ids, is_online));
    blocked_sets.flatten().copied().filter(|server_id| !is_online(*server_id)).collect()
}

/// Returns why no change could be acknowledged once `server_id` and the servers that entered maintenance before it have stopped.
pub(super) fn find_witness_blocker(cluster: ClusterView, server_id: ServerId) -> Option<String> {
    let state = cluster.state;
    let own = state.get_servers().get(&server_id).filter(|server| server.mode == ServerMode::Maintenance)?;
    let is_remaining = |id: ServerId| {
        let other = &state.get_servers()[&id];
        cluster.servers.get_observation(id).is_online()
            && (other.mode != ServerMode::Maintenance || other.mode_revision > own.mode_revision)
    };
    let mut sets = [state.collect_witness_ids(), state.get_witnesses().previous_ids.clone()].into_iter();
    sets.any(|witness_ids| witness_ids.contains(&server_id) && !has_write_quorum(state, &witness_ids, is_remaining))
        .then(|| "too few witnesses would remain to store the controllers' changes".into())
}

/// Lost witnesses stay in the set below this size. Otherwise the last servers of a gradual shutdown would be the only
/// witnesses, and the next start would depend on nearly all of them.
fn compute_min_set_size(state: &ClusterState) -> usize {
    match state.get_servers().values().filter(|server| server.mode.allows_replicas()).count() {
        ..=MIN_WITNESS_COUNT => REPLICA_COUNT,
        server_count => (server_count - server_count / 3).clamp(MIN_WITNESS_COUNT + 1, MAX_WITNESS_COUNT),
    }
}

/// A server's rank on its host, its rank among those of that rank in its rack or zone, its ID and its zone.
type Candidate<'a> = (usize, usize, ServerId, &'a ZoneName);

/// With three zones or more, removes candidates until those outside any one zone are a write quorum.
fn trim_largest_zone(candidates: &mut Vec<Candidate>) {
    let mut zone_counts = BTreeMap::<_, usize>::new();
    candidates.iter().for_each(|(.., zone)| *zone_counts.entry(*zone).or_default() += 1);
    let has_enough_zones = zone_counts.len() >= REPLICA_COUNT;
    let largest = zone_counts.into_iter().max_by_key(|(_, count)| *count).filter(|_| has_enough_zones);
    let Some((largest_zone, largest_count)) = largest else { return };
    let outside_count = candidates.len() - largest_count;
    candidates.sort_unstable();
    while compute_write_quorum(candidates.len()) > outside_count
        && let Some(index) = candidates.iter().rposition(|(.., zone)| *zone == largest_zone)
    {
        candidates.remove(index);
    }
}

/// Spreads the witnesses over hosts, zones and racks. Ties go to the lowest ID, which is a hash, so the choice rarely changes.
fn choose_witnesses(cluster: ClusterView, current_ids: &BTreeSet<ServerId>) -> BTreeSet<ServerId> {
    let (mut host_counts, mut rack_counts) = (FxHashMap::default(), FxHashMap::default());
    let mut candidates = Vec::new();
    let (mut lost_ids, mut draining_ids) = (Vec::new(), Vec::new());
    for ((server_id, record), server) in cluster.state.get_servers().iter().zip(cluster.servers.iter_observations()) {
        let is_usable = server.is_online() && cluster.state.can_assign_replicas(*server_id);
        if record.mode == ServerMode::Removed || !is_usable && !current_ids.contains(server_id) {
            continue;
        }
        // The operator may stop any number of these servers together.
        if record.mode == ServerMode::Draining {
            draining_ids.push(*server_id);
            continue;
        }
        if record.mode == ServerMode::Maintenance
            || server.lost_since.is_some_and(|since| cluster.now - since >= cluster.timeouts.min_absence)
        {
            lost_ids.push(*server_id);
            continue;
        }
        let host_index = *host_counts
            .entry(super::hosts::get_host_name(record, server))
            .and_modify(|count| *count += 1)
            .or_insert(0);
        let tervol_protocol::Registration { zone, rack, .. } = &record.registration;
        let rack_index = *rack_counts.entry((zone, rack, host_index)).and_modify(|count| *count += 1).or_insert(0);
        candidates.push((host_index, rack_index, *server_id, zone));
    }
    if candidates.len() > MAX_WITNESS_COUNT {
        // The zones take turns, each with its servers in the order of their racks.
        candidates.sort_unstable();
        let mut zone_counts = FxHashMap::default();
        for (host_index, index, _, zone) in &mut candidates {
            *index = *zone_counts.entry((*zone, *host_index)).and_modify(|count| *count += 1).or_insert(0);
        }
        candidates.select_nth_unstable(MAX_WITNESS_COUNT);
        candidates.truncate(MAX_WITNESS_COUNT);
    }
    trim_largest_zone(&mut candidates);
    // The server that has entered maintenance last is the last one to be safe to stop.
    let is_in_maintenance = |id: &ServerId| cluster.state.get_servers()[id].mode == ServerMode::Maintenance;
    lost_ids.sort_by_key(|id| Reverse(is_in_maintenance(id).then(|| cluster.state.get_servers()[id].mode_revision)));
    // With two lost witnesses, the online ones would be no read quorum.
    let lost_count = usize::from(candidates.len() < MIN_WITNESS_COUNT);
    lost_ids.truncate(lost_count.max(compute_min_set_size(cluster.state).saturating_sub(candidates.len())));
    // Servers in maintenance are expected to stop, which must leave a write quorum without the lost ones.
    while let Some(index) = lost_ids.iter().rposition(is_in_maintenance)
        && let set_size = candidates.len() + lost_ids.len()
        && set_size > REPLICA_COUNT
        && candidates.len() < compute_write_quorum(set_size)
    {
        lost_ids.remove(index);
    }
    draining_ids.truncate(REPLICA_COUNT.saturating_sub(candidates.len() + lost_ids.len()));
    candidates.into_iter().map(|(_, _, server_id, _)| server_id).chain(lost_ids).chain(draining_ids).collect()
}

impl WitnessTracker {
    pub fn record_stored_revision(&mut self, server_id: ServerId, revision: Revision) {
        if let Some(progress) = self.progress.get_mut(&server_id) {
            progress.stored_revision = progress.stored_revision.max(revision);
        }
    }

    /// The server may have another disk now.
    pub fn record_registration(&mut self, server_id: ServerId) {
        if self.progress.len() < MAX_WITNESS_COUNT {
            self.next_choice_at = Timestamp::default();
        }
        self.progress.remove(&server_id);
    }

    pub fn record_command(&mut self, command: &Command) {
        if matches!(command, Command::SetWitnesses { .. } | Command::ReleasePreviousWitnesses { .. }) {
            self.next_proposal_at = Timestamp::default();
        } else if matches!(command, Command::SetServerMode { server_id, .. } if self.progress.contains_key(server_id)) {
            self.next_choice_at = Timestamp::default();
        }
    }

    /// Returns whether every read quorum of every earlier state contains a witness that has stored `revision`.
    pub fn poll_revision(&mut self, state: &ClusterState, revision: Revision) -> bool {
        self.awaited_revision = self.awaited_revision.max(revision);
        let witnesses = state.get_witnesses();
        mutation::is_enabled(Mutation::AcknowledgeBeforeWitnesses)
            || self.is_stored_by_quorum(state, &state.collect_witness_ids(), revision)
                && self.is_stored_by_quorum(state, &witnesses.previous_ids, revision.min(witnesses.revision))
    }

    fn is_stored_by_quorum(&self, state: &ClusterState, witness_ids: &BTreeSet<ServerId>, revision: Revision) -> bool {
        let has_stored = |id| self.progress.get(&id).is_some_and(|progress| progress.stored_revision >= revision);
        has_write_quorum(state, witness_ids, has_stored)
    }

    /// Returns when a request is next due.
    pub fn run_due_work(&mut self, context: &mut LeaderContext) -> Option<Timestamp> {
        if context.state.is_collecting_inventories() {
            return None;
        }
        context.outbox.propose_witnessed_commands(|revision| self.poll_revision(context.state, revision));
        let current_ids = context.state.collect_witness_ids();
        if let Some(command) = self.plan_change(context.observe_cluster(), &current_ids) {
            self.next_proposal_at = context.now + context.timeouts.retry_interval;
            context.outbox.propose(command);
        }
        let witness_ids = &current_ids | &context.state.get_witnesses().previous_ids;
        self.progress.retain(|server_id, _| witness_ids.contains(server_id));
        witness_ids.into_iter().filter_map(|server_id| self.send_due_request(context, server_id)).min()
    }

    fn plan_change(&mut self, cluster: ClusterView, current_ids: &BTreeSet<ServerId>) -> Option<Command> {
        let witnesses = cluster.state.get_witnesses();
        let revision = witnesses.revision;
        if cluster.now < self.next_proposal_at {
            return None;
        }
        if !witnesses.previous_ids.is_empty() {
            let is_stored = self.is_stored_by_quorum(cluster.state, &witnesses.previous_ids, revision);
            return is_stored.then_some(Command::ReleasePreviousWitnesses { revision });
        }
        if cluster.now < self.next_choice_at {
            return None;
        }
        self.next_choice_at = cluster.now + cluster.timeouts.balancing_interval;
        let server_ids = choose_witnesses(cluster, current_ids);
        (!server_ids.is_empty() && witnesses.server_ids.as_ref() != Some(&server_ids))
            .then_some(Command::SetWitnesses { previous_revision: revision, server_ids })
    }

    /// A witness has at most one request in flight. Returns when its next one is due.
    fn send_due_request(&mut self, context: &mut LeaderContext, server_id: ServerId) -> Option<Timestamp> {
        let LeaderContext { now, timeouts, state, .. } = *context;
        let progress = self.progress.entry(server_id).or_default();
        if progress.stored_revision >= state.get_revision()
            || !context.servers.get_observation(server_id).is_online()
            || !state.can_assign_replicas(server_id)
        {
            return None;
        }
        let is_awaited = progress.stored_revision < self.awaited_revision.max(state.get_witnesses().revision);
        let due_time = match progress.sent_at {
            Some(sent_at) if progress.stored_revision < progress.sent_revision => {
                sent_at + timeouts.admin_retry_interval
            }
            Some(sent_at) if !is_awaited => sent_at + timeouts.witness_interval,
            _ => now,
        };
        if now < due_time {
            return Some(due_time);
        }
        (progress.sent_revision, progress.sent_at) = (state.get_revision(), Some(now));
        let command = ControlCommand::StorePosition {
            cluster_id: state.get_cluster_id(),
            boot_id: state.get_servers()[&server_id].registration.boot_id,
            position: state.get_position(),
        };
        context.outbox.send(NodeId::Server(server_id), command);
        Some(now + timeouts.admin_retry_interval)
    }
}
