//! Reconciles the volumes.
//!
//! Reconciliation is level-triggered: an input marks a volume dirty, and `reconcile_volume` derives at most one command
//! for it from the committed record and the leader's observations. Idle volumes cost nothing.

mod admission;
mod conditions;
mod image_copies;
mod image_sessions;
mod precedence;
mod targets;

use std::cell::RefCell;
use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tervol_protocol::{EvictionCause, NetworkOutput, NodeId, ServerId, Session, SessionEndReason, Timestamp, VolumeId};

use super::admission_queue::{AdmissionQueue, Candidate};
use super::claims::{VolumeClaims, list_claims};
use super::conditions::ConditionIndex;
use super::context::LeaderContext;
use super::election::Election;
use super::failover::FailoverPolicy;
use super::handover::{HandoverPlanner, HandoverSlots};
use super::repair::{Repair, RepairStep};
use super::servers::Reservation;
use super::slow_replicas::SlowReplicaPolicy;
use super::view::VolumeView;
use crate::{Command, VolumeChange};

/// Far fewer than a slow controller commits in a failure timeout. A command is presumed lost only after those ahead of
/// it have had that long, because repeating a backlog would take the time that applying it needs.
const MIN_COMMITS_PER_TIMEOUT: u32 = 2000;

#[derive(Default)]
pub(super) struct VolumeReconciler {
    /// Has every volume that this leader has reconciled.
    trackers: FxHashMap<VolumeId, Box<VolumeTracker>>,
    dirty_volumes: BTreeSet<VolumeId>,
    /// The trackers that have a pending command.
    pending_count: u32,
    timers: BTreeSet<(Timestamp, VolumeId)>,
    /// The volumes whose pending `PlaceLearner` is not in the outbox yet. Empty outside `reconcile_due_volumes`.
    unproposed_placements: Vec<VolumeId>,
    admission_queue: AdmissionQueue,
    image_sessions: image_sessions::ImageSessions,
    handover_slots: HandoverSlots,
    /// A status refreshes it through a shared reference.
    conditions: RefCell<ConditionIndex>,
}

/// What the leader has observed about one volume.
#[derive(Default)]
pub(super) struct VolumeTracker {
    wake_at: Option<Timestamp>,
    pending: Option<PendingCommand>,
    pub detector: FailoverPolicy,
    pub election: Election,
    pub elected_at: Option<Timestamp>,
    /// Since when the waiting learner has been expected to rejoin without a session.
    rejoin_expected_since: Option<Timestamp>,
    /// Since when a new volume has had no primary.
    first_election_since: Option<Timestamp>,
    pub handover: HandoverPlanner,
    slow_replicas: SlowReplicaPolicy,
    pub repair: Repair,
    claims: VolumeClaims,
    /// The servers whose `repair_count` includes this volume.
    repair_server_ids: Vec<ServerId>,
}

/// A proposed command. Until it is applied or presumed lost, its owner proposes no other.
pub(super) struct PendingCommand {
    pub command: Command,
    pub deadline: Timestamp,
    pub reservations: Vec<Reservation>,
}

impl PendingCommand {
    fn iter_servers(&self) -> impl Iterator<Item = ServerId> {
        self.reservations.iter().map(|(server_id, _)| *server_id)
    }
}

impl VolumeTracker {
    fn is_first_election_overdue(&self, view: &VolumeView) -> bool {
        self.first_election_since.is_some_and(|since| view.has_passed(since + view.timeouts.first_election))
    }

    /// Returns false while `candidate` may rejoin from the primary's log, which a session would rule out.
    fn poll_session_need(&mut self, view: &VolumeView, candidate: Option<Candidate>) -> bool {
        let learner = candidate.and_then(|candidate| view.config.find_learner(candidate.replica_id));
        let is_detached = |id| view.find_report().is_some_and(|report| report.detached_learners.contains(id));
        let can_rejoin =
            learner.is_some_and(|learner| learner.can_rejoin && !is_detached(&learner.location.replica_id));
        self.rejoin_expected_since = can_rejoin.then(|| self.rejoin_expected_since.unwrap_or(view.now));
        self.rejoin_expected_since.is_none_or(|since| view.has_passed(since + view.timeouts.rejoin))
    }
}

impl VolumeReconciler {
    pub fn find_tracker(&self, volume_id: VolumeId) -> Option<&VolumeTracker> {
        self.trackers.get(&volume_id).map(Box::as_ref)
    }

    /// Returns whether a command or a handover of the volume is in progress.
    pub fn is_busy(&self, volume_id: VolumeId) -> bool {
        self.find_tracker(volume_id)
            .is_some_and(|tracker| tracker.pending.is_some() || tracker.handover.request.is_some())
    }

    /// Returns the target of the volume's rebuild if that waits for a slot.
    pub fn find_queued_target(&self, volume_id: VolumeId) -> Option<ServerId> {
        self.admission_queue.find_target(volume_id)
    }

    pub fn has_dirty_volumes(&self) -> bool {
        !self.dirty_volumes.is_empty()
    }

    /// Returns when [`Self::reconcile_due_volumes`] next has work.
    pub fn get_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let deadlines = [self.timers.first().map(|(wake_at, _)| *wake_at), self.handover_slots.get_deadline()];
        if self.has_dirty_volumes() { Some(now) } else { deadlines.into_iter().flatten().min() }
    }

    pub fn mark_dirty(&mut self, volume_id: VolumeId) -> &mut VolumeTracker {
        self.mark_volumes_dirty([volume_id]);
        self.trackers.entry(volume_id).or_default()
    }

    pub fn mark_volumes_dirty(&mut self, volume_ids: impl IntoIterator<Item = VolumeId>) {
        for volume_id in volume_ids {
            self.dirty_volumes.insert(volume_id);
            self.conditions.get_mut().mark_stale(volume_id);
        }
    }

    /// Skips the volumes that this leader has never reconciled.
    pub fn mark_tracked_volumes_dirty(&mut self, volume_ids: impl Iterator<Item = VolumeId>) {
        self.dirty_volumes.extend(volume_ids.filter(|volume_id| self.trackers.contains_key(volume_id)));
    }

    pub fn record_change(&mut self, change: &VolumeChange) {
        if let Some(previous) = change
            .previous_config
            .as_ref()
            .filter(|config| config.learners.iter().any(|learner| learner.session_id.is_some()))
        {
            self.admission_queue.record_freed_slots(previous.iter_locations().map(|location| location.server_id));
        }
        self.mark_volumes_dirty([change.volume_id]);
    }

    /// The state already includes `command`, which has caused `changes`.
    pub fn record_command(&mut self, context: &mut LeaderContext, command: &Command, changes: &[VolumeChange]) {
        let cluster = context.observe_cluster();
        let build_view = |volume_id| cluster.build_view(&cluster.state.get_volumes()[volume_id]);
        if let Command::EndSession { volume_id, replica_id, session, reason, .. } = command
            && !changes.is_empty()
        {
            let repair = &mut self.trackers.entry(*volume_id).or_default().repair;
            repair.record_session_end(&build_view(volume_id), *replica_id, Some(*session), reason);
        }
        if let Command::ProposeMembers { proposal, .. } = command
            && !changes.is_empty()
        {
            for eviction in proposal.evictions.iter().filter(|eviction| eviction.cause == EvictionCause::DiskFull) {
                let repair = &mut self.trackers.entry(proposal.volume_id).or_default().repair;
                repair.record_full_disk_eviction(&build_view(&proposal.volume_id), eviction.replica_id);
            }
        }
        if let Command::StartMove { volume_id, replica_id, server_id, cause, .. } = command
            && !changes.is_empty()
        {
            let config = &context.state.get_volumes()[volume_id].config;
            self.trackers.entry(*volume_id).or_default().repair.record_move(config, *replica_id, *server_id, *cause);
        }
        if let Command::Elect { winner, .. } = command
            && !changes.is_empty()
        {
            self.trackers.entry(winner.volume_id).or_default().elected_at = Some(context.now);
            self.handover_slots.release_slot(winner.volume_id);
            if let Some(server_id) = context.state.get_volumes()[&winner.volume_id].find_primary_server() {
                context.servers.record_election(context.now, server_id, winner.volume_id);
            }
        }
        if let Some(volume_id) = find_reconciled_volume(command)
            && let Some(tracker) = self.trackers.get_mut(&volume_id)
            && let Some(pending) = tracker.pending.take_if(|pending| pending.command == *command)
        {
            self.pending_count -= 1;
            context.servers.release(&pending.reservations);
            // A command without effect frees its slots too.
            if changes.is_empty() {
                self.admission_queue.record_freed_slots(pending.iter_servers());
            }
            self.mark_volumes_dirty([volume_id]);
        }
        if let Command::SetRebuildLimits { .. } = command {
            self.admission_queue.record_freed_slots(context.state.get_servers().keys().copied());
        }
    }

    /// Stops early if the outbox has a full batch of commands.
    pub fn reconcile_due_volumes(&mut self, context: &mut LeaderContext) {
        while let Some(&(wake_at, volume_id)) = self.timers.first()
            && wake_at <= context.now
        {
            self.timers.pop_first();
            self.dirty_volumes.insert(volume_id);
        }
        while !context.outbox.has_full_batch()
            && self.unproposed_placements.len() < targets::MAX_BATCH_SIZE
            && let Some(volume_id) =
                self.dirty_volumes.pop_first().or_else(|| self.handover_slots.pop_waiting_volume(context.now))
        {
            self.conditions.get_mut().mark_stale(volume_id);
            self.update_claims(context, volume_id);
            let candidate = self.reconcile_volume(context, volume_id);
            self.admission_queue.set_candidate(volume_id, candidate);
            self.update_repair_counts(context, volume_id, candidate);
        }
        self.propose_placements(context);
    }

    /// Returns the volume's learner if it waits for a session.
    fn reconcile_volume(&mut self, context: &mut LeaderContext, volume_id: VolumeId) -> Option<Candidate> {
        let record = context.state.get_volumes().get(&volume_id);
        // A move must not wait for the repair that it continues.
        if record.is_none_or(|record| record.config.retiring_member.is_some()) {
            self.update_repair_counts(context, volume_id, None);
        }
        let tracker = self.trackers.entry(volume_id).or_default();
        if let Some(pending) = tracker.pending.take_if(|pending| pending.deadline <= context.now || record.is_none()) {
            self.pending_count -= 1;
            context.servers.release(&pending.reservations);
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

        let view = VolumeView::new(context.now, *context.timeouts, context.state, record, context.servers);
        if record.config.is_new {
            tracker.first_election_since.get_or_insert(view.now);
            // This sets the timer that refreshes the volume's condition.
            tracker.is_first_election_overdue(&view);
        }
        // This too sets a timer that refreshes the condition.
        view.has_serving_pair();
        let mut waiting_candidate = None;
        let proposal = if record.config.primary.is_none() {
            tracker.election.choose_command(&view, &tracker.detector)
        } else if let Some(cause) =
            tracker.detector.find_election_cause(&view).or_else(|| tracker.slow_replicas.find_election_cause(&view))
        {
            Some((Command::StartElection { volume_id, epoch: record.config.epoch, cause }, Vec::new()))
        } else {
            context.outbox.extend(tracker.detector.advance_path_test(&view).into_iter().map(NetworkOutput::build_ping));
            let handover = tracker.handover.choose_command(&view, &mut self.handover_slots);
            let commands = [handover, tracker.slow_replicas.choose_bypass(&view)];
            for (primary, command) in commands.into_iter().flatten() {
                context.outbox.send(NodeId::Server(primary), command);
            }
            match tracker.repair.choose_step(&view) {
                Some(RepairStep::Propose(command, reservations)) => Some((command, reservations)),
                Some(RepairStep::Admit(candidate)) => {
                    waiting_candidate = Some(candidate);
                    None
                }
                None => None,
            }
        };
        let needs_session = tracker.poll_session_need(&view, waiting_candidate);
        waiting_candidate = waiting_candidate.filter(|_| needs_session);
        if let Some(candidate) = waiting_candidate {
            let copies = self.list_image_copies(&view, &candidate);
            let is_waiting = self.trackers.entry(volume_id).or_default().repair.image_wait.poll_copies(&view, &copies);
            waiting_candidate = waiting_candidate.filter(|_| !is_waiting);
        }
        match proposal {
            Some((command @ Command::PlaceLearner { .. }, reservations)) => {
                self.set_pending(volume_id, self.build_pending(context, command, reservations));
                self.update_claims(context, volume_id);
                self.unproposed_placements.push(volume_id);
            }
            Some((command, reservations)) => {
                self.propose_for_volume(context, volume_id, command, reservations);
                self.update_claims(context, volume_id);
            }
            None => self.set_timer(volume_id, view.get_wake_time()),
        }
        waiting_candidate
    }

    pub fn update_claims(&mut self, context: &mut LeaderContext, volume_id: VolumeId) {
        let tracker = self.trackers.entry(volume_id).or_default();
        let claims = context.state.get_volumes().get(&volume_id).map_or_else(Vec::new, |record| {
            let view = context.observe_cluster().build_view(record);
            list_claims(&view, tracker.pending.as_ref().map(|pending| &pending.command))
        });
        tracker.claims.replace_claims(context.servers, volume_id, claims);
    }

    pub fn propose_for_volume(
        &mut self,
        context: &mut LeaderContext,
        volume_id: VolumeId,
        command: Command,
        reservations: Vec<Reservation>,
    ) {
        self.set_pending(volume_id, self.propose_pending(context, command, reservations));
    }

    fn set_pending(&mut self, volume_id: VolumeId, pending: PendingCommand) {
        self.set_timer(volume_id, Some(pending.deadline));
        self.pending_count += u32::from(self.trackers.entry(volume_id).or_default().pending.replace(pending).is_none());
    }

    pub fn propose_pending(
        &self,
        context: &mut LeaderContext,
        command: Command,
        reservations: Vec<Reservation>,
    ) -> PendingCommand {
        if let Command::CreateVolume { servers, pool, .. } = &command {
            context.servers.record_creation(pool, servers);
        }
        context.outbox.propose_after_witnesses(context.state, command.clone());
        self.build_pending(context, command, reservations)
    }

    fn build_pending(
        &self,
        context: &mut LeaderContext,
        command: Command,
        reservations: Vec<Reservation>,
    ) -> PendingCommand {
        context.servers.reserve(&reservations);
        let timeout = context.timeouts.failure * (1 + self.pending_count / MIN_COMMITS_PER_TIMEOUT);
        PendingCommand { command, deadline: context.now + timeout, reservations }
    }

    /// A session that the restart itself ended counts as failed, like one that the primary ended.
    pub fn record_learner_restarts(
        &mut self,
        context: &mut LeaderContext,
        server_id: ServerId,
        changes: &[VolumeChange],
    ) {
        let cluster = context.observe_cluster();
        for config in changes.iter().filter_map(|change| change.previous_config.as_ref()) {
            let learner = config.learners.iter().find(|learner| learner.location.server_id == server_id);
            let Some((replica_id, id)) =
                learner.and_then(|learner| Some((learner.location.replica_id, learner.session_id?)))
            else {
                continue;
            };
            let repair = &mut self.trackers.entry(config.volume_id).or_default().repair;
            let Some(record) = cluster.state.get_volumes().get(&config.volume_id) else { continue };
            let session = Some(Session { epoch: config.epoch, id });
            repair.record_session_end(&cluster.build_view(record), replica_id, session, &SessionEndReason::Interrupted);
        }
        for volume_id in &context.state.get_servers()[&server_id].load.volumes {
            let view = cluster.build_view(&cluster.state.get_volumes()[volume_id]);
            let replica_id = view.record.find_replica(server_id);
            if let Some((tracker, replica_id)) = self.trackers.get_mut(volume_id).zip(replica_id) {
                tracker.repair.record_restart(&view, replica_id);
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
}

/// Returns the volume whose reconciliation may have proposed `command`.
fn find_reconciled_volume(command: &Command) -> Option<VolumeId> {
    match command {
        Command::Elect { winner, .. } => Some(winner.volume_id),
        Command::StartElection { volume_id, .. }
        | Command::PlaceLearner { volume_id, .. }
        | Command::StartMove { volume_id, .. }
        | Command::RemoveLearner { volume_id, .. }
        | Command::RecordKeptMember { volume_id, .. }
        | Command::ReleaseRetainedReplicas { volume_id, .. }
        | Command::EndSession { volume_id, .. }
        | Command::StartSession { volume_id, .. } => Some(*volume_id),
        _ => None,
    }
}
