//! Tells the controller that a guest waits for backups which are all late. The controller checks whether it reaches them.

use tervol_protocol::{ControlRequest, NodeId, PING_INTERVAL, PeerState, Timestamp};

use super::Primary;
use crate::Context;
use crate::local_state::LocalState;

/// The interval between two reports is this fraction of their age, so that a long outage causes few.
const REPEAT_DIVISOR: u32 = 8;

pub(super) struct IsolationReport {
    start_time: Timestamp,
    repeat_time: Timestamp,
}

impl Primary {
    /// Returns true while reports are repeated. Once the backups are silent, their own suspicions replace these.
    pub(super) fn report_isolation(&mut self, local: &LocalState, context: &mut Context) -> bool {
        let backups = self.peers.iter().filter(|peer| peer.rebuild.is_none());
        let states = backups.map(|peer| context.server.peers.get_state(NodeId::Server(peer.link.endpoint.server_id)));
        let has_requests = self.frontend.stream.as_ref().is_some_and(|stream| stream.has_unanswered_requests());
        if !has_requests || states.min() != Some(PeerState::Late) {
            self.isolation_report = None;
            return false;
        }
        let now = context.server.now;
        let report = self.isolation_report.get_or_insert(IsolationReport { start_time: now, repeat_time: now });
        if now >= report.repeat_time {
            report.repeat_time = now + ((now - report.start_time) / REPEAT_DIVISOR).max(PING_INTERVAL);
            let volume_id = local.header.volume_id;
            let epoch = local.header.sealed_epoch;
            context.send_to_controller(ControlRequest::SuspectPrimary { volume_id, epoch, is_provisional: true });
        }
        true
    }
}
