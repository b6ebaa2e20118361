//! Decides when replicas and primaries move to balance the servers.
//!
//! | Trigger | What moves |
//! |---|---|
//! | A server is filling, or has a room claim | Its replicas |
//! | A failover, or the return of a server | Primaries, until their counts are even |
//! | The replacement of a replica, or the return of a replaced server | Replicas until the loads are even, then primaries |
//! | `tervol rebalance` | The same, one round per request |
//! | A server has a degraded volume or sends a rebuild | Its busy primaries, to servers that send less |

mod primaries;
mod replicas;
mod traffic;

use std::time::Duration;

use tervol_protocol::{REPLICA_COUNT, ServerId, Timestamp, VolumeId};

use self::traffic::TrafficBalancer;
use super::activity::ActivityTable;
use super::servers::{ServerObservation, ServerTable};
use super::view::VolumeView;
use crate::{BalanceScope, ClusterState, Command, ElectionCause, ServerRecord, Timeouts};
use tervol_api::{RebalanceStatus, ServerMode};

/// Differences of less than this fraction of the mean are left alone.
const TOLERANCE_DIVISOR: u64 = 10;
/// A round holds the core, so it examines about this many replicas at most.
const MAX_EXAMINED_COUNT: usize = 5000;

/// What a round reads.
pub(super) struct Fleet<'a> {
    pub now: Timestamp,
    pub timeouts: Timeouts,
    pub state: &'a ClusterState,
    pub servers: &'a ServerTable,
    pub activity: &'a ActivityTable,
    /// Whether a volume has a proposed command, a requested handover or a running verification.
    pub is_volume_busy: &'a dyn Fn(VolumeId) -> bool,
}

impl Fleet<'_> {
    fn build_view(&self, volume_id: VolumeId) -> VolumeView<'_> {
        VolumeView::new(self.now, self.timeouts, self.state, &self.state.get_volumes()[&volume_id], self.servers)
    }

    fn find_movable_volume(&self, volume_id: VolumeId) -> Option<VolumeView<'_>> {
        let view = self.build_view(volume_id);
        let is_movable = view.record.is_settled()
            && view.count_verified() == REPLICA_COUNT
            && view.iter_voters().all(|voter| view.get_mode(voter).allows_primaries())
            && !(self.is_volume_busy)(volume_id);
        is_movable.then_some(view)
    }

    fn iter_servers(&self) -> impl Iterator<Item = (ServerId, &ServerRecord, &ServerObservation)> {
        let servers = self.state.get_servers().iter().zip(self.servers.iter_observations());
        servers.map(|((server_id, record), server)| (*server_id, record, server))
    }

    fn is_server_stable(&self, record: &ServerRecord, server: &ServerObservation, min_uptime: Duration) -> bool {
        record.mode == ServerMode::Active && server.is_online() && self.now - server.online_since >= min_uptime
    }
}

pub(super) struct Move {
    pub volume_id: VolumeId,
    pub target_id: ServerId,
    pub command: Command,
}

pub(super) struct Handover {
    pub volume_id: VolumeId,
    pub target_id: ServerId,
    pub deadline: Timestamp,
}

#[derive(Default)]
pub(super) struct Round {
    pub moves: Vec<Move>,
    pub handovers: Vec<Handover>,
    /// Stores the pending scope for the next leader.
    pub command: Option<Command>,
    /// Includes the work of earlier rounds.
    pub status: RebalanceStatus,
}

/// The faults since the cluster was last balanced.
#[derive(Clone, Copy)]
struct Imbalance {
    scope: BalanceScope,
    first_fault_at: Timestamp,
    last_fault_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Balancer {
    next_round_at: Timestamp,
    imbalance: Option<Imbalance>,
    handover_volumes: Vec<VolumeId>,
    traffic: TrafficBalancer,
}

impl Balancer {
    pub fn new(now: Timestamp, state: &ClusterState) -> Self {
        let imbalance =
            state.get_pending_balance().map(|scope| Imbalance { scope, first_fault_at: now, last_fault_at: now });
        Self { imbalance, ..Self::default() }
    }

    pub fn record_command(&mut self, now: Timestamp, command: &Command) {
        match command {
            Command::StartElection { cause: ElectionCause::Handover { .. }, .. } => {}
            Command::StartElection { .. } => self.record_fault(now, BalanceScope::Primaries),
            Command::PlaceLearner { .. } => self.record_fault(now, BalanceScope::Replicas),
            _ => {}
        }
    }

    pub fn record_server_return(&mut self, now: Timestamp, timeouts: Timeouts, outage: Duration) {
        self.record_fault(
            now,
            if outage >= timeouts.replacement_delay { BalanceScope::Replicas } else { BalanceScope::Primaries },
        );
    }

    fn record_fault(&mut self, now: Timestamp, scope: BalanceScope) {
        let imbalance = self.imbalance.get_or_insert(Imbalance { scope, first_fault_at: now, last_fault_at: now });
        imbalance.scope = imbalance.scope.max(scope);
        imbalance.last_fault_at = now;
    }

    pub fn plan_requested_round(&mut self, fleet: &Fleet) -> Round {
        self.plan_round(fleet, BalanceScope::Replicas, Duration::ZERO)
    }

    pub fn is_round_due(&self, now: Timestamp) -> bool {
        now >= self.next_round_at
    }

    pub fn plan_due_round(&mut self, fleet: &Fleet) -> Round {
        if !self.is_round_due(fleet.now) {
            return Round::default();
        }
        self.next_round_at = fleet.now + fleet.timeouts.balancing_interval;
        let settling_time = fleet.timeouts.settling_duration;
        let imbalance = self.imbalance.filter(|imbalance| fleet.now - imbalance.first_fault_at >= settling_time);
        let scope = imbalance.map_or(BalanceScope::FillingServers, |imbalance| imbalance.scope);
        let mut round = self.plan_round(fleet, scope, settling_time);
        // A round skips the servers that rebuild or have just returned, so it proves nothing about them.
        if round.status == RebalanceStatus::default()
            && imbalance.is_some_and(|imbalance| fleet.now - imbalance.last_fault_at >= settling_time)
            && fleet.state.get_servers().values().all(|server| server.load.target_count == 0)
        {
            self.imbalance = None;
        }
        if self.handover_volumes.is_empty() {
            round.handovers = self.traffic.plan_handovers(fleet);
            round.handovers.retain(|handover| round.moves.iter().all(|other| other.volume_id != handover.volume_id));
            self.handover_volumes.extend(round.handovers.iter().map(|handover| handover.volume_id));
        }
        let pending_scope = self.imbalance.map(|imbalance| imbalance.scope);
        if pending_scope != fleet.state.get_pending_balance() {
            round.command = Some(Command::SetPendingBalance(pending_scope));
        }
        round
    }

    /// Moves come first, because they change primaries too.
    fn plan_round(&mut self, fleet: &Fleet, scope: BalanceScope, min_uptime: Duration) -> Round {
        self.handover_volumes.retain(|volume_id| {
            let record = fleet.state.get_volumes().get(volume_id);
            record.is_some_and(|record| match record.config.primary {
                Some(_) => (fleet.is_volume_busy)(*volume_id),
                None => {
                    VolumeView::new(fleet.now, fleet.timeouts, fleet.state, record, fleet.servers).count_in_sync() > 1
                }
            })
        });
        let is_evening = scope == BalanceScope::Replicas && self.handover_volumes.is_empty();
        let moves = replicas::plan_moves(fleet, is_evening.then_some(min_uptime));
        let running_counts = fleet.servers.iter_observations().map(|server| server.space.get_leaving_volumes().len());
        let move_count = moves.len() + running_counts.sum::<usize>();
        let mut handovers = Vec::new();
        if scope >= BalanceScope::Primaries && move_count == 0 && self.handover_volumes.is_empty() {
            handovers = primaries::plan_handovers(fleet, min_uptime, |volume_id| self.traffic.is_pinned(volume_id));
            self.handover_volumes.extend(handovers.iter().map(|handover| handover.volume_id));
        }
        Round {
            moves,
            handovers,
            command: None,
            status: RebalanceStatus { move_count, handover_count: self.handover_volumes.len() },
        }
    }
}
