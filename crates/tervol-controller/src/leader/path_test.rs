//! Distinguishes a cut path from a slow node, while the controller itself still reaches a suspected primary.
//!
//! A gateway or a primary repeats its provisional suspicion while it hears nothing. A pause or a full link delays the
//! controller's pings too. So if all nodes have answered them and the suspicion persists, only the path is at fault.

use std::time::Duration;

use tervol_protocol::{NodeId, PING_INTERVAL, Timestamp};

use super::view::VolumeView;

/// A suspicion that is not repeated within this time was withdrawn.
const SUSPICION_LIFETIME: Duration = PING_INTERVAL.saturating_mul(3);

#[derive(Clone, Copy)]
enum Stage {
    /// The `PeerMonitor` pings the primary. Most suspicions end here, at no further cost.
    AwaitingPrimary,
    AwaitingOthers,
    AllAnswered,
}

/// Lasts as long as one node's provisional suspicion.
pub(super) struct PathTest {
    reporter: NodeId,
    report_time: Timestamp,
    stage: Stage,
    stage_start_time: Timestamp,
}

impl PathTest {
    pub fn new(now: Timestamp, reporter: NodeId) -> Self {
        Self { reporter, report_time: now, stage: Stage::AwaitingPrimary, stage_start_time: now }
    }

    pub fn is_suspicion_current(&self, now: Timestamp) -> bool {
        now - self.report_time <= SUSPICION_LIFETIME
    }

    pub fn record_suspicion(&mut self, now: Timestamp, reporter: NodeId) {
        if !self.is_suspicion_current(now) {
            *self = Self::new(now, reporter);
        } else if reporter == self.reporter {
            self.report_time = now;
        }
    }

    /// Returns the nodes to ping.
    pub fn advance_stage(&mut self, view: &VolumeView, primary: NodeId) -> Vec<NodeId> {
        let has_answered = |node_id| view.servers.has_answered_since(node_id, self.stage_start_time);
        let iter_others = || {
            let voters = view.iter_voters().map(|voter| NodeId::Server(voter.server_id));
            voters.chain([self.reporter]).filter(|node_id| *node_id != primary)
        };
        let (stage, pinged_nodes) = match self.stage {
            _ if !self.is_suspicion_current(view.now) => return Vec::new(),
            // A server with a stalled disk answers only the controller.
            _ if !view.iter_voters().all(|voter| view.is_responsive(voter)) => (Stage::AwaitingPrimary, Vec::new()),
            Stage::AwaitingPrimary if has_answered(primary) => (Stage::AwaitingOthers, iter_others().collect()),
            Stage::AwaitingOthers if iter_others().all(has_answered) => (Stage::AllAnswered, Vec::new()),
            _ => return Vec::new(),
        };
        self.stage = stage;
        self.stage_start_time = view.now;
        pinged_nodes
    }

    /// Returns whether the suspicion has outlasted all answers by `late_timeout`.
    pub fn is_path_cut(&self, late_timeout: Duration) -> bool {
        matches!(self.stage, Stage::AllAnswered) && self.report_time - self.stage_start_time >= late_timeout
    }
}
