//! The reconciler that runs on the Raft leader. Its state is volatile, and it publishes only committed state.
//!
//! Reconciliation is level-triggered: an input marks a volume dirty, and `advance` derives at most one command
//! for it from the committed record and the leader's observations. Idle volumes cost nothing.

mod admin;
mod admission;
mod admission_queue;
mod conditions;
mod election;
mod failover;
mod handover;
mod maintenance;
mod outbox;
mod placement;
mod progress;
mod rebalance;
mod recovery;
mod registration;
mod repair;
mod requests;
mod resend_budget;
mod servers;
mod snapshots;
mod status;
mod summary;
mod telemetry;
mod verify;
mod view;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use tervol_protocol::{
    ControlCommand, NetworkOutput, NodeId, ServerId, Session, SessionEndReason, Timestamp, VolumeConfig, VolumeId,
};

use self::admin::Operation;
pub use self::admin::{AdminReply, AdminRequest};
use self::admission_queue::{AdmissionQueue, Candidate};
use self::conditions::ConditionIndex;
use self::election::Election;
use self::failover::FailureDetector;
use self::handover::HandoverPlanner;
use self::outbox::Outbox;
use self::repair::{Repair, RepairStep};
use self::resend_budget::ResendBudget;
use self::servers::{Reservation, ServerTable};
pub use self::status::StatusReader;
use self::verify::Verification;
use self::view::VolumeView;
use crate::api::ApiError;
use crate::{Applied, ClusterState, Command, ControllerOptions, VolumeChange};

/// Far fewer than a slow controller commits in a failure timeout. A command is presumed lost only after those ahead of
/// it have had that long, because repeating a backlog would take the time that applying it needs.
const MIN_COMMITS_PER_TIMEOUT: u32 = 2000;

pub(crate) struct Leader {
    options: ControllerOptions,
    /// Source of nonces, verify IDs and request IDs. The upper half is the term, so no two leaders share a value.
    last_unique_id: u64,
    servers: ServerTable,
    /// Has every volume that this leader has reconciled.
    trackers: FxHashMap<VolumeId, Box<VolumeTracker>>,
    dirty_volumes: BTreeSet<VolumeId>,
    /// The trackers that have a pending command.
    pending_count: u32,
    timers: BTreeSet<(Timestamp, VolumeId)>,
    admission_queue: AdmissionQueue,
    /// A status refreshes it through a shared reference.
    conditions: RefCell<ConditionIndex>,
    operations: BTreeMap<u64, Operation>,
    admin_replies: VecDeque<(u64, Result<AdminReply, ApiError>)>,
    verifications: BTreeMap<u64, Verification>,
    recoveries: BTreeMap<u64, recovery::PlannedRecovery>,
    outbox: Outbox,
    /// For single configs and for whole assignments, so that neither starves the other.
    config_budget: ResendBudget,
    assignment_budget: ResendBudget,
    /// The sum of what the servers have reported to this leader.
    guest_latency: tervol_protocol::GuestLatency,
}

/// What the leader has observed about one volume.
#[derive(Default)]
struct VolumeTracker {
    wake_at: Option<Timestamp>,
    pending: Option<PendingCommand>,
    detector: FailureDetector,
    election: Election,
    handover: HandoverPlanner,
    repair: Repair,
}

/// A proposed command. Until it is applied or presumed lost, its owner proposes no other.
struct PendingCommand {
    command: Command,
    deadline: Timestamp,
    reservations: Vec<Reservation>,
}

impl PendingCommand {
    fn iter_servers(&self) -> impl Iterator<Item = ServerId> {
        self.reservations.iter().map(|(server_id, _)| *server_id)
    }
}

impl Leader {
    pub fn new(now: Timestamp, options: ControllerOptions, term: u64, state: &ClusterState) -> Self {
        let mut leader = Self {
            options,
            last_unique_id: term << 32,
            servers: ServerTable::new(now, options.failure_timeout, state),
            trackers: FxHashMap::default(),
            dirty_volumes: BTreeSet::new(),
            pending_count: 0,
            timers: BTreeSet::new(),
            admission_queue: AdmissionQueue::default(),
            conditions: RefCell::default(),
            operations: BTreeMap::new(),
            admin_replies: VecDeque::new(),
            verifications: BTreeMap::new(),
            recoveries: BTreeMap::new(),
            outbox: Outbox::default(),
            config_budget: ResendBudget::default(),
            assignment_budget: ResendBudget::default(),
            guest_latency: Default::default(),
        };
        leader.mark_volumes_dirty(state.get_unsettled_volumes().iter().copied());
        leader
    }

    pub fn is_ready(&self, now: Timestamp) -> bool {
        self.servers.is_ready(now)
    }

    pub fn take_commands(&mut self) -> Vec<Command> {
        self.outbox.take_commands()
    }

    pub fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        self.outbox.poll_network_output()
    }

    pub fn poll_admin_reply(&mut self) -> Option<(u64, Result<AdminReply, ApiError>)> {
        self.admin_replies.pop_front()
    }

    pub fn handle_disconnect(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId) {
        if self.servers.record_disconnect(now, server_id) {
            self.mark_server_dirty(state, server_id);
        }
    }

    /// `state` already includes `command`.
    pub fn handle_applied(&mut self, now: Timestamp, state: &ClusterState, command: &Command, applied: Applied) {
        if let Some(server_id) = applied.registered_server {
            self.servers.record_registration(now, server_id, &state.get_servers()[&server_id].registration);
            self.record_learner_restarts(now, state, server_id, &applied.changes);
            self.send_assignments(state, server_id);
            self.mark_server_dirty(state, server_id);
        }
        if let (Command::Attach { gateway_id, boot_id, request_id, .. }, Some(result)) =
            (command, applied.attach_result)
        {
            let reply = ControlCommand::AttachResult { boot_id: *boot_id, request_id: *request_id, result };
            self.outbox.send(NodeId::Gateway(*gateway_id), reply);
        }
        if let Command::EndSession { volume_id, replica_id, reason, has_progressed, .. } = command
            && !applied.changes.is_empty()
        {
            let repair = &mut self.trackers.entry(*volume_id).or_default().repair;
            repair.record_session_end(now, self.options.failure_timeout, *replica_id, reason, *has_progressed);
        }
        if let Some(volume_id) = find_reconciled_volume(command)
            && let Some(tracker) = self.trackers.get_mut(&volume_id)
            && let Some(pending) = tracker.pending.take_if(|pending| pending.command == *command)
        {
            self.pending_count -= 1;
            self.servers.release(&pending.reservations);
            // A command without effect frees its slots too.
            if applied.changes.is_empty() {
                self.admission_queue.record_freed_slots(pending.iter_servers());
            }
            self.mark_volumes_dirty([volume_id]);
        }
        if let Command::SetServerMode { server_id, .. } = command {
            self.mark_server_dirty(state, *server_id);
        }
        self.record_update(state, command);
        self.release_operation(command);
        if let Command::SetRebuildLimits { .. } = command {
            self.admission_queue.record_freed_slots(state.get_servers().keys().copied());
        }
        for change in &applied.changes {
            self.publish_change(state, change);
        }
    }

    pub fn advance(&mut self, now: Timestamp, state: &ClusterState) -> Timestamp {
        for server_id in self.servers.expire_silent_servers(now, state) {
            self.mark_server_dirty(state, server_id);
        }
        if let Some(command) = self.servers.collect_wal_positions(now, state) {
            self.outbox.propose(command);
        }
        while let Some(&(wake_at, volume_id)) = self.timers.first()
            && wake_at <= now
        {
            self.timers.pop_first();
            self.dirty_volumes.insert(volume_id);
        }
        while !self.outbox.has_full_batch()
            && let Some(volume_id) = self.dirty_volumes.pop_first()
        {
            self.conditions.get_mut().mark_stale(volume_id);
            let candidate = self.reconcile_volume(now, state, volume_id);
            self.admission_queue.set_candidate(volume_id, candidate);
        }
        // The candidate of a dirty volume may be outdated.
        if self.dirty_volumes.is_empty() {
            self.admit_rebuilds(now, state);
        }
        let deadlines = [
            (!self.dirty_volumes.is_empty()).then_some(now),
            self.advance_operations(now, state),
            self.advance_verifications(now, state),
            self.advance_recoveries(now, state),
            self.timers.first().map(|(wake_at, _)| *wake_at),
        ];
        deadlines.into_iter().flatten().fold(self.servers.get_next_sweep_time(), Timestamp::min)
    }

    /// Returns the volume's learner if it waits for a session.
    fn reconcile_volume(&mut self, now: Timestamp, state: &ClusterState, volume_id: VolumeId) -> Option<Candidate> {
        let record = state.get_volumes().get(&volume_id);
        let tracker = self.trackers.entry(volume_id).or_default();
        if let Some(pending) = tracker.pending.take_if(|pending| pending.deadline <= now || record.is_none()) {
            self.pending_count -= 1;
            self.servers.release(&pending.reservations);
            self.admission_queue.record_freed_slots(pending.iter_servers());
        }
        let Some(record) = record else {
            self.set_timer(volume_id, None);
            self.trackers.remove(&volume_id);
            self.conditions.get_mut().remove_volume(volume_id);
            return None;
        };
        if tracker.pending.is_some() {
            return None;
        }

        let view = VolumeView::new(now, self.options, state, record, &self.servers);
        let (mut slow_server, mut waiting_candidate) = (None, None);
        let proposal = if record.config.primary.is_none() {
            tracker.election.choose_command(&view, &tracker.detector)
        } else if let Some(cause) = tracker.detector.find_election_cause(&view) {
            Some((Command::StartElection { volume_id, epoch: record.config.epoch, cause }, Vec::new()))
        } else {
            if let Some((primary, command)) = tracker.handover.choose_command(&view) {
                self.outbox.send(NodeId::Server(primary), command);
            }
            match tracker.repair.choose_step(&view) {
                Some(RepairStep::RemoveSlowLearner(command, server_id)) => {
                    slow_server = Some(server_id);
                    Some((command, Vec::new()))
                }
                Some(RepairStep::Propose(command, reservations)) => Some((command, reservations)),
                Some(RepairStep::Admit(candidate)) => {
                    waiting_candidate =
                        Some(candidate).filter(|_| !tracker.handover.is_preparing(candidate.replica_id));
                    None
                }
                None => None,
            }
        };
        match proposal {
            Some((command, reservations)) => self.propose_for_volume(now, volume_id, command, reservations),
            None => self.set_timer(volume_id, view.get_wake_time()),
        }
        if let Some(server_id) = slow_server {
            self.servers.mark_slow(now, server_id);
        }
        waiting_candidate
    }

    fn propose_for_volume(
        &mut self,
        now: Timestamp,
        volume_id: VolumeId,
        command: Command,
        reservations: Vec<Reservation>,
    ) {
        let pending = self.propose_pending(now, command, reservations);
        self.set_timer(volume_id, Some(pending.deadline));
        self.pending_count += u32::from(self.trackers.entry(volume_id).or_default().pending.replace(pending).is_none());
    }

    fn propose_pending(&mut self, now: Timestamp, command: Command, reservations: Vec<Reservation>) -> PendingCommand {
        self.servers.reserve(&reservations);
        self.outbox.propose(command.clone());
        let timeout = self.options.failure_timeout * (1 + self.pending_count / MIN_COMMITS_PER_TIMEOUT);
        PendingCommand { command, deadline: now + timeout, reservations }
    }

    /// A session that the restart itself ended counts as failed, like one that the primary ended.
    fn record_learner_restarts(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        server_id: ServerId,
        changes: &[VolumeChange],
    ) {
        for config in changes.iter().filter_map(|change| change.previous_config.as_ref()) {
            let learner = config.learners.iter().find(|learner| learner.location.server_id == server_id);
            let Some((replica_id, id)) =
                learner.and_then(|learner| Some((learner.location.replica_id, learner.session_id?)))
            else {
                continue;
            };
            let repair = &mut self.trackers.entry(config.volume_id).or_default().repair;
            let progress = repair.find_progress(Session { epoch: config.epoch, id });
            let has_progressed = progress.is_some_and(|progress| progress.report.state.transferred_bytes > 0);
            let reason = SessionEndReason::Interrupted;
            repair.record_session_end(now, self.options.failure_timeout, replica_id, &reason, has_progressed);
        }
        for volume_id in &state.get_servers()[&server_id].load.volumes {
            let replica_id = state.get_volumes()[volume_id].find_replica(server_id);
            if let Some((tracker, replica_id)) = self.trackers.get_mut(volume_id).zip(replica_id) {
                tracker.repair.record_restart(now, replica_id);
            }
        }
    }

    fn set_timer(&mut self, volume_id: VolumeId, wake_at: Option<Timestamp>) {
        let tracker = self.trackers.entry(volume_id).or_default();
        if let Some(previous) = std::mem::replace(&mut tracker.wake_at, wake_at) {
            self.timers.remove(&(previous, volume_id));
        }
        self.timers.extend(wake_at.map(|wake_at| (wake_at, volume_id)));
    }

    fn mark_volumes_dirty(&mut self, volume_ids: impl IntoIterator<Item = VolumeId>) {
        for volume_id in volume_ids {
            self.dirty_volumes.insert(volume_id);
            self.conditions.get_mut().mark_stale(volume_id);
        }
    }

    fn mark_server_dirty(&mut self, state: &ClusterState, server_id: ServerId) {
        if let Some(server) = state.get_servers().get(&server_id) {
            self.mark_volumes_dirty(server.load.volumes.iter().copied());
        }
    }

    fn publish_change(&mut self, state: &ClusterState, change: &VolumeChange) {
        let volume_id = change.volume_id;
        let config = state.get_volumes().get(&volume_id).map(|record| &record.config);
        let recipients: BTreeSet<_> = config.into_iter().chain(&change.previous_config).flat_map(iter_nodes).collect();
        for recipient in recipients {
            self.outbox.send_volume(state, recipient, volume_id);
        }
        if let Some(previous) = change
            .previous_config
            .as_ref()
            .filter(|config| config.learners.iter().any(|learner| learner.session_id.is_some()))
        {
            self.admission_queue.record_freed_slots(previous.iter_locations().map(|location| location.server_id));
        }
        self.mark_volumes_dirty([volume_id]);
    }

    fn send_assignments(&mut self, state: &ClusterState, server_id: ServerId) {
        let server = &state.get_servers()[&server_id];
        let configs = server.load.volumes.iter().map(|id| state.get_volumes()[id].config.clone()).collect();
        let (boot_id, revision) = (server.registration.boot_id, state.get_revision());
        let assignments =
            ControlCommand::Assignments { cluster_id: state.get_cluster_id(), boot_id, revision, configs };
        self.outbox.send(NodeId::Server(server_id), assignments);
    }

    fn allocate_unique_id(&mut self) -> u64 {
        self.last_unique_id += 1;
        self.last_unique_id
    }
}

fn iter_nodes(config: &VolumeConfig) -> impl Iterator<Item = NodeId> {
    let servers = config.iter_locations().map(|location| NodeId::Server(location.server_id));
    servers.chain(config.iter_attachments().map(|attachment| NodeId::Gateway(attachment.gateway_id)))
}

/// Returns the volume whose reconciliation may have proposed `command`.
fn find_reconciled_volume(command: &Command) -> Option<VolumeId> {
    match command {
        Command::Elect { winner, .. } => Some(winner.volume_id),
        Command::StartElection { volume_id, .. }
        | Command::PlaceLearner { volume_id, .. }
        | Command::StartMove { volume_id, .. }
        | Command::RemoveLearner { volume_id, .. }
        | Command::StartSession { volume_id, .. } => Some(*volume_id),
        _ => None,
    }
}
