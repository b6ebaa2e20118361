//! One round of rebalancing: replicas by provisioned share of capacity, and then primaries by count.
//!
//! A round keeps no state, so the operator's client repeats it until it finds no work, across leader changes too.
//! Each step lowers the larger of two loads, so the rounds end.

use std::collections::BTreeMap;

use tervol_protocol::{REPLICA_COUNT, ServerId, Timestamp};

use super::Leader;
use super::handover::iter_candidates;
use super::placement::mix_bits;
use super::servers::Resource;
use super::view::VolumeView;
use crate::api::{RebalanceStatus, ServerMode};
use crate::{ClusterState, Command, ElectionCause, MoveCause, VolumeRecord};

/// Concurrent moves from or to one server.
const MAX_MOVES_PER_SERVER: usize = 2;
const MAX_HANDOVERS_PER_SERVER: usize = 4;
/// The least loaded servers that are considered as targets of one replica.
const TARGET_COUNT: usize = 32;
/// No replica moves between servers whose shares differ by less than this fraction of the mean.
const TOLERANCE: f64 = 0.1;
/// A round holds the core, so it examines at most this many replicas.
const MAX_EXAMINED_COUNT: usize = 5000;
/// Failovers queue behind the elections of one round.
const MAX_HANDOVER_COUNT: usize = 500;
const HANDOVER_TIMEOUTS: u32 = 10;

/// A server's load once the running moves have ended.
struct ProjectedLoad {
    provisioned_bytes: u64,
    capacity_bytes: u64,
    move_count: usize,
}

impl ProjectedLoad {
    fn compute_share(&self, added_bytes: u64) -> f64 {
        (self.provisioned_bytes + added_bytes) as f64 / self.capacity_bytes as f64
    }
}

impl Leader {
    pub(super) fn run_rebalance_round(&mut self, now: Timestamp, state: &ClusterState) -> RebalanceStatus {
        let is_move = |command: &Command| matches!(command, Command::StartMove { .. });
        let pending = self.trackers.values().filter_map(|tracker| tracker.pending.as_ref());
        let pending_count = pending.filter(|pending| is_move(&pending.command)).count();
        let iter_unsettled = || state.get_unsettled_volumes().iter().map(|id| &state.get_volumes()[id]);
        let is_in_handover = |record: &&VolumeRecord| {
            record.config.primary.is_none() && matches!(record.election_cause, Some(ElectionCause::Handover { .. }))
        };
        let requests = self.trackers.values().filter(|tracker| tracker.handover.request.is_some());
        let mut status = RebalanceStatus {
            move_count: pending_count
                + iter_unsettled().filter(|record| record.config.retiring_member.is_some()).count(),
            handover_count: requests.count().max(iter_unsettled().filter(is_in_handover).count()),
        };
        // The committed loads do not show an uncommitted step yet.
        if pending_count == 0 && status.handover_count == 0 {
            status.move_count += self.start_moves(now, state);
        }
        if status == RebalanceStatus::default() {
            status.handover_count = self.request_handovers(now, state);
        }
        status
    }

    fn is_balanced_server(&self, state: &ClusterState, server_id: ServerId) -> bool {
        state.get_servers()[&server_id].mode == ServerMode::Active
            && self.servers.get_observation(server_id).is_online()
    }

    fn is_movable(&self, view: &VolumeView) -> bool {
        view.record.is_settled()
            && view.count_in_sync() == REPLICA_COUNT
            && view.iter_voters().all(|voter| view.get_mode(voter).allows_primaries())
            && self.trackers.get(&view.config.volume_id).is_none_or(|tracker| tracker.pending.is_none())
    }

    fn project_loads(&self, state: &ClusterState) -> BTreeMap<ServerId, ProjectedLoad> {
        let mut loads = BTreeMap::new();
        for (&server_id, server) in state.get_servers().iter().filter(|(id, _)| self.is_balanced_server(state, **id)) {
            let capacity_bytes = self.servers.get_observation(server_id).capacity_bytes.max(1);
            let (provisioned_bytes, move_count) = (server.load.provisioned_bytes, server.load.learner_count as usize);
            loads.insert(server_id, ProjectedLoad { provisioned_bytes, capacity_bytes, move_count });
        }
        for record in state.get_unsettled_volumes().iter().map(|id| &state.get_volumes()[id]) {
            if let Some(load) = record.config.retiring_member.and_then(|id| loads.get_mut(&record.find_server(id)?)) {
                load.provisioned_bytes -= record.config.size_bytes;
                load.move_count += 1;
            }
        }
        loads
    }

    /// A move must not weaken the volume's failure domains, and needs room for the whole volume.
    fn can_move(&self, state: &ClusterState, record: &VolumeRecord, source_id: ServerId, target_id: ServerId) -> bool {
        let get_labels = |server_id| &state.get_servers()[&server_id].registration;
        let locations = || record.config.iter_locations().filter(|location| location.server_id != source_id);
        let iter_peers = || locations().map(|location| get_labels(location.server_id));
        let count_rack_peers = |server_id| iter_peers().filter(|peer| peer.rack == get_labels(server_id).rack).count();
        let target = self.servers.get_observation(target_id);
        !target.is_disk_full
            && !target.is_slow()
            && target.free_bytes >= record.config.size_bytes
            && record.find_replica(target_id).is_none()
            && iter_peers().all(|peer| peer.host != get_labels(target_id).host)
            && count_rack_peers(target_id) <= count_rack_peers(source_id)
    }

    fn start_moves(&mut self, now: Timestamp, state: &ClusterState) -> usize {
        let mut loads = self.project_loads(state);
        let min_difference =
            TOLERANCE * loads.values().map(|load| load.compute_share(0)).sum::<f64>() / loads.len() as f64;
        let mut server_ids: Vec<_> = loads.keys().copied().collect();
        server_ids.sort_by(|left, right| loads[left].compute_share(0).total_cmp(&loads[right].compute_share(0)));
        let (mut started_count, mut examined_count) = (0, 0);
        let mut free_ids: Vec<_> =
            server_ids.iter().copied().filter(|id| loads[id].move_count < MAX_MOVES_PER_SERVER).collect();
        for &source_id in server_ids.iter().rev() {
            let max_target_share = loads[&source_id].compute_share(0) - min_difference;
            let is_lighter = |server_id: &ServerId| loads[server_id].compute_share(0) < max_target_share;
            let target_ids: Vec<_> = free_ids.iter().copied().take(TARGET_COUNT).filter(is_lighter).collect();
            // A round without a move ends the rebalancing, so only one with moves may stop early.
            if examined_count >= MAX_EXAMINED_COUNT && started_count > 0 {
                break;
            }
            if target_ids.is_empty() {
                continue;
            }
            // In ID order, all sources would move the same volumes, and new servers would only have each other as peers.
            let mut volume_ids: Vec<_> = state.get_servers()[&source_id].load.volumes.iter().collect();
            volume_ids.sort_by_key(|volume_id| mix_bits(mix_bits(volume_id.0) ^ source_id.0));
            for volume_id in volume_ids {
                let record = &state.get_volumes()[volume_id];
                let (size_bytes, source_share) = (record.config.size_bytes, loads[&source_id].compute_share(0));
                if loads[&source_id].move_count >= MAX_MOVES_PER_SERVER {
                    break;
                }
                examined_count += 1;
                let target_id = target_ids.iter().copied().find(|target_id| {
                    let target = &loads[target_id];
                    target.move_count < MAX_MOVES_PER_SERVER
                        && source_share - target.compute_share(0) > min_difference
                        && target.compute_share(size_bytes) < source_share
                        && self.can_move(state, record, source_id, *target_id)
                });
                let view = VolumeView::new(now, self.options, state, record, &self.servers);
                let Some((server_id, replica_id)) =
                    target_id.zip(record.find_replica(source_id)).filter(|_| self.is_movable(&view))
                else {
                    continue;
                };
                let (volume_id, config_version) = (*volume_id, record.config.config_version);
                let command = Command::StartMove {
                    volume_id,
                    config_version,
                    replica_id,
                    server_id,
                    cause: MoveCause::Rebalance,
                };
                self.propose_for_volume(now, volume_id, command, vec![(server_id, Resource::Replica)]);
                for (changed_id, added_bytes) in [(source_id, -(size_bytes as i64)), (server_id, size_bytes as i64)] {
                    let load = loads.get_mut(&changed_id).expect("both servers have a load");
                    load.provisioned_bytes = load.provisioned_bytes.saturating_add_signed(added_bytes);
                    load.move_count += 1;
                }
                if loads[&server_id].move_count >= MAX_MOVES_PER_SERVER {
                    free_ids.retain(|free_id| *free_id != server_id);
                }
                started_count += 1;
            }
        }
        started_count
    }

    fn request_handovers(&mut self, now: Timestamp, state: &ClusterState) -> usize {
        let mut primary_counts: BTreeMap<_, _> = (state.get_servers().iter())
            .filter(|(server_id, _)| self.is_balanced_server(state, **server_id))
            .map(|(server_id, server)| (*server_id, server.load.primary_count))
            .collect();
        let mut handover_counts = BTreeMap::<ServerId, usize>::new();
        let mut handover_count = 0;
        for (&volume_id, record) in state.get_volumes() {
            if handover_count == MAX_HANDOVER_COUNT {
                break;
            }
            let view = VolumeView::new(now, self.options, state, record, &self.servers);
            let Some(source_id) = record.find_primary_server().filter(|id| primary_counts.contains_key(id)) else {
                continue;
            };
            let target = iter_candidates(&view)
                .filter(|backup| !view.get_server(backup).is_slow())
                .filter_map(|backup| Some((*primary_counts.get(&backup.server_id)?, backup.server_id)))
                .min();
            if let Some((target_count, target_id)) = target
                && target_count + 1 < primary_counts[&source_id]
                && handover_counts.get(&source_id).is_none_or(|count| *count < MAX_HANDOVERS_PER_SERVER)
                && self.is_movable(&view)
            {
                *handover_counts.entry(source_id).or_default() += 1;
                handover_count += 1;
                primary_counts.extend([(source_id, primary_counts[&source_id] - 1), (target_id, target_count + 1)]);
                let deadline = now + self.options.failure_timeout * HANDOVER_TIMEOUTS;
                self.mark_dirty(volume_id).handover.request = Some((target_id, deadline));
            }
        }
        handover_count
    }
}
