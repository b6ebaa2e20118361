//! When to replace a primary.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::{Epoch, NodeId, PeerState, ReplicaId, ReplicaLocation, Timestamp};

use super::path_test::PathTest;
use super::view::VolumeView;
use crate::ElectionCause;
use crate::state::compute_seal_quorum;

#[derive(Default)]
pub(super) struct FailoverPolicy {
    /// The epoch that `suspicions` and `requested_cause` are about.
    epoch: Epoch,
    suspicions: BTreeMap<NodeId, Timestamp>,
    /// Of the last provisional suspicion.
    path_test: Option<PathTest>,
    /// A resignation or a prepared handover.
    requested_cause: Option<ElectionCause>,
    /// Whether the last session of this epoch's primary failed, and no later one has reached its learner.
    has_rebuild_failed: bool,
    backoff: Duration,
    backoff_deadline: Timestamp,
    /// When each member was last deposed. Elections rotate through the members, so a reachable one is found.
    deposed_at: BTreeMap<ReplicaId, Timestamp>,
}

impl FailoverPolicy {
    pub fn record_suspicion(&mut self, now: Timestamp, epoch: Epoch, source: NodeId) {
        self.enter_epoch(epoch);
        self.suspicions.insert(source, now);
    }

    pub fn record_provisional_suspicion(&mut self, now: Timestamp, epoch: Epoch, source: NodeId) {
        self.enter_epoch(epoch);
        self.path_test.get_or_insert(PathTest::new(now, source)).record_suspicion(now, source);
    }

    /// Returns the nodes to ping.
    pub fn advance_path_test(&mut self, view: &VolumeView) -> Vec<NodeId> {
        match (&mut self.path_test, view.config.find_primary_location()) {
            (Some(test), Some(primary)) => test.advance_stage(view, NodeId::Server(primary.server_id)),
            _ => Vec::new(),
        }
    }

    pub fn request_election(&mut self, epoch: Epoch, cause: ElectionCause) {
        self.enter_epoch(epoch);
        self.requested_cause = Some(cause);
    }

    pub fn record_rebuild_state(&mut self, epoch: Epoch, has_failed: bool) {
        self.enter_epoch(epoch);
        self.has_rebuild_failed = has_failed;
    }

    pub fn find_deposition_time(&self, replica_id: ReplicaId) -> Option<Timestamp> {
        self.deposed_at.get(&replica_id).copied()
    }

    fn enter_epoch(&mut self, epoch: Epoch) {
        if self.epoch != epoch {
            self.epoch = epoch;
            self.suspicions.clear();
            self.path_test = None;
            self.requested_cause = None;
            self.has_rebuild_failed = false;
        }
    }

    /// Returns the cause of an election that should start now.
    pub fn find_election_cause(&mut self, view: &VolumeView) -> Option<ElectionCause> {
        let timeouts = &view.timeouts;
        self.enter_epoch(view.config.epoch);
        self.suspicions.retain(|_, received_at| view.now - *received_at < timeouts.suspicion);
        if let Some(cause @ ElectionCause::Handover { .. }) = self.requested_cause {
            return Some(cause);
        }
        let primary = view.config.find_primary_location()?;
        let cause = self.find_cause(view, primary)?;
        // An unresponsive successor is found within a failure timeout, so after that the last election has helped.
        let reset_delay =
            if cause == ElectionCause::Unresponsive { timeouts.failure } else { timeouts.failover_backoff_reset };
        if view.now - self.backoff_deadline > reset_delay {
            self.backoff = Duration::ZERO;
            self.deposed_at.clear();
        }
        // If the primary is reachable, its successor may have the same fault, so the election waits for `backoff`.
        if !view.get_server(primary).is_unreachable {
            if !view.has_passed(self.backoff_deadline) {
                return None;
            }
            self.backoff = (self.backoff * 2).clamp(timeouts.min_failover_backoff, timeouts.max_failover_backoff);
            self.backoff_deadline = view.now + self.backoff;
        }
        self.deposed_at.retain(|replica_id, _| view.record.has_vote(*replica_id));
        self.deposed_at.insert(primary.replica_id, view.now);
        Some(cause)
    }

    fn find_cause(&self, view: &VolumeView, primary: &ReplicaLocation) -> Option<ElectionCause> {
        if self.requested_cause.is_some() {
            return self.requested_cause;
        }
        let lost_since = view.get_server(primary).lost_since;
        let iter_backups = || view.iter_voters().filter(|location| location.replica_id != primary.replica_id);
        if !self.suspicions.is_empty() {
            let mut gateways = view.config.iter_attachments().map(|attachment| NodeId::Gateway(attachment.gateway_id));
            if lost_since.is_some() {
                return Some(ElectionCause::SuspectedAndLost);
            }
            if gateways.any(|gateway| self.suspicions.contains_key(&gateway)) {
                return Some(ElectionCause::SuspectedByGateway);
            }
            let is_suspecting =
                |backup: &ReplicaLocation| self.suspicions.contains_key(&NodeId::Server(backup.server_id));
            // Of two members that cannot reach each other, neither can serve until a rebuild ends. An election
            // restarts that rebuild, so it helps only if this primary's rebuilds fail.
            // A member that is kept while its server is offline suspects nobody, and counts as if it had been evicted.
            let is_absent = |backup: &&ReplicaLocation| {
                !view.get_server(backup).is_online()
                    && view.find_report().is_some_and(|report| report.replaying_members.contains(&backup.replica_id))
            };
            let absent_count = iter_backups().filter(is_absent).count();
            let can_election_help = view.config.members.len() - absent_count > 2 || self.has_rebuild_failed;
            let mut present_backups = iter_backups().filter(|backup| !is_absent(backup)).peekable();
            if can_election_help && present_backups.peek().is_some() && present_backups.all(is_suspecting) {
                return Some(ElectionCause::SuspectedByBackups);
            }
        }
        let online_count = iter_backups().filter(|backup| view.get_server(backup).is_online()).count();
        let has_quorum = online_count >= compute_seal_quorum(view.config);
        let server = view.get_server(primary);
        // The elections of one server's volumes delay each other, so those without a guest come later.
        if view.config.attachment.is_none()
            && lost_since.is_some_and(|since| !view.has_passed(since + view.timeouts.detached_election_delay))
        {
            return None;
        }
        // In a mass outage, the volumes with guests come first: their own peers send `SuspectPrimary`.
        let is_mass_outage = view.servers.mass_outage_at >= lost_since;
        if server.is_unreachable && server.is_suspected && has_quorum && !is_mass_outage {
            return Some(ElectionCause::SuspectedAndLost);
        }
        // Without two other members, the successor would wait for this server too.
        if let Some(test) = self.path_test.as_ref().filter(|test| test.is_suspicion_current(view.now))
            && has_quorum
            && iter_backups().filter(|backup| view.is_responsive(backup)).count() >= 2
        {
            let monitor = &view.servers.monitor;
            let node_id = NodeId::Server(primary.server_id);
            // Where all members wait for a processor, a short silence is no sign of a fault.
            let is_contended = iter_backups()
                .all(|backup| view.servers.performance.has_processor_contention(view.now, backup.server_id));
            if !is_contended && monitor.get_state(node_id) >= PeerState::Late {
                return Some(ElectionCause::Unresponsive);
            }
            if !is_contended && test.is_path_cut(monitor.get_late_timeout(view.now, node_id)) {
                return Some(ElectionCause::PathCut);
            }
            // Backups that have just come back may have shared the stall, which then ends on the primary too.
            let is_stable =
                |backup| view.now - view.get_server(backup).online_since >= view.timeouts.min_online_duration;
            if server.is_disk_stalled && iter_backups().all(is_stable) {
                return Some(ElectionCause::DiskStalled);
            }
        }
        // When much of the fleet is silent and `suspicions` is empty, the controller is the one that is cut off.
        let silent_since = lost_since?.max(view.servers.mass_outage_at.unwrap_or_default());
        let is_silent = view.has_passed(silent_since + view.timeouts.unconfirmed_silence);
        (is_silent && has_quorum).then_some(ElectionCause::Silent)
    }
}
