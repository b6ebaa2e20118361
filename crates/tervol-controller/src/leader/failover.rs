//! When to replace a primary.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::{Epoch, NodeId, ReplicaId, ReplicaLocation, Timestamp};

use super::view::VolumeView;
use crate::ElectionCause;
use crate::state::compute_seal_quorum;

/// Senders repeat a suspicion while it holds, so an older one was withdrawn.
const SUSPICION_TIMEOUTS: u32 = 2;
/// Without a peer's suspicion, the fault may be only between the primary and the controller.
const UNCONFIRMED_SILENCE_TIMEOUTS: u32 = 5;
const MAX_BACKOFF_TIMEOUTS: u32 = 32;
/// The backoff resets after it has expired for this long without another failover.
const BACKOFF_RESET_TIMEOUTS: u32 = 10;

#[derive(Default)]
pub(super) struct FailureDetector {
    /// The epoch that `suspicions` and `requested_cause` are about.
    epoch: Epoch,
    suspicions: BTreeMap<NodeId, Timestamp>,
    /// A resignation or a prepared handover.
    requested_cause: Option<ElectionCause>,
    /// Whether the last session of this epoch's primary failed, and no later one has reached its learner.
    has_rebuild_failed: bool,
    backoff: Duration,
    backoff_deadline: Timestamp,
    /// When each member was last deposed. Elections rotate through the members, so a reachable one is found.
    deposed_at: BTreeMap<ReplicaId, Timestamp>,
}

impl FailureDetector {
    pub fn record_suspicion(&mut self, now: Timestamp, epoch: Epoch, source: NodeId) {
        self.enter_epoch(epoch);
        self.suspicions.insert(source, now);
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
            self.requested_cause = None;
            self.has_rebuild_failed = false;
        }
    }

    /// Returns the cause of an election that should start now.
    pub fn find_election_cause(&mut self, view: &VolumeView) -> Option<ElectionCause> {
        let failure_timeout = view.options.failure_timeout;
        self.enter_epoch(view.config.epoch);
        self.suspicions.retain(|_, received_at| view.now - *received_at < failure_timeout * SUSPICION_TIMEOUTS);
        if let Some(cause @ ElectionCause::Handover { .. }) = self.requested_cause {
            return Some(cause);
        }
        let primary = view.config.find_primary_location()?;
        let cause = self.find_cause(view, primary)?;
        if view.now - self.backoff_deadline > failure_timeout * BACKOFF_RESET_TIMEOUTS {
            self.backoff = Duration::ZERO;
            self.deposed_at.clear();
        }
        // A primary that still talks to the controller may be blamed for a fault that its successor shares.
        if !view.get_server(primary).is_unreachable {
            if !view.has_passed(self.backoff_deadline) {
                return None;
            }
            self.backoff = (self.backoff * 2).clamp(failure_timeout / 4, failure_timeout * MAX_BACKOFF_TIMEOUTS);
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
            let can_election_help = view.config.members.len() > 2 || self.has_rebuild_failed;
            if can_election_help && iter_backups().next().is_some() && iter_backups().all(is_suspecting) {
                return Some(ElectionCause::SuspectedByBackups);
            }
        }
        let online_count = iter_backups().filter(|backup| view.get_server(backup).is_online()).count();
        let has_quorum = online_count >= compute_seal_quorum(view.config);
        let server = view.get_server(primary);
        // In a mass outage, the volumes with guests come first: their own peers complain.
        let is_mass_outage = view.servers.mass_outage_at >= lost_since;
        if server.is_unreachable && server.is_suspected && has_quorum && !is_mass_outage {
            return Some(ElectionCause::SuspectedAndLost);
        }
        // When much of the fleet is silent and no peer complains, the controller is the one that is cut off.
        let silent_since = lost_since?.max(view.servers.mass_outage_at.unwrap_or_default());
        let is_silent = view.has_passed(silent_since + view.options.failure_timeout * UNCONFIRMED_SILENCE_TIMEOUTS);
        (is_silent && has_quorum).then_some(ElectionCause::Silent)
    }
}
