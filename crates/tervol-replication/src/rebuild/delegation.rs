//! A base lane that a backup sends for its primary.

use tervol_protocol::{BaseAssignment, BaseLimits, Fenced, FollowerMessage, ServerId, Session, Timestamp};

use super::base_lane::BaseLane;
use crate::link::FollowerEndpoint;
use crate::local_state::LocalState;
use crate::upstream::Upstream;
use crate::{Context, ServerState};

/// The lane runs for as long as the primary repeats its assignment.
pub(crate) struct DelegatedLane {
    pub lane: BaseLane,
    lane_id: u64,
    limits: BaseLimits,
    assignment_time: Timestamp,
    /// The read and the copied region of the last report; `None` if the last assignment is unanswered.
    reported_regions: Option<(u64, u64)>,
    /// A chunk may be lost. The later ones would not count as copied before the lane's timeout, and would all be sent again.
    is_disconnected: bool,
}

impl DelegatedLane {
    /// A later lane of the volume has a greater key.
    pub fn get_key(&self) -> (Session, u64) {
        (self.lane.endpoint.session, self.lane_id)
    }

    /// Starts or refreshes the lane in `slot`, if the controller has admitted the session.
    pub fn handle_assignment(
        slot: &mut Option<Self>,
        local: &LocalState,
        server: &ServerState,
        assignment: BaseAssignment,
    ) {
        let BaseAssignment { session, lane_id, image, ranges, limits } = assignment;
        let Some(learner) = local.config.learners.iter().find(|learner| learner.session_id == Some(session.id)) else {
            return;
        };
        let endpoint = FollowerEndpoint::new(local.header.volume_id, &learner.location, session);
        if slot.as_ref().is_some_and(|running| running.get_key() > (session, lane_id)) {
            return;
        }
        let running = slot.take().filter(|running| running.get_key() == (session, lane_id));
        let is_disconnected = running.as_ref().is_some_and(|running| running.is_disconnected);
        let mut lane = running.map_or_else(|| BaseLane::new(server, endpoint, image), |running| running.lane);
        ranges.into_iter().for_each(|range| lane.add_range(range));
        *slot =
            Some(Self { lane, lane_id, limits, assignment_time: server.now, reported_regions: None, is_disconnected });
    }

    pub fn handle_disconnect(&mut self, server_id: ServerId) {
        self.is_disconnected |= server_id == self.lane.endpoint.server_id;
    }

    pub fn handle_reply(&mut self, server: &mut ServerState, source: ServerId, message: Fenced<FollowerMessage>) {
        if (source, message.session) == (self.lane.endpoint.server_id, self.lane.endpoint.session) {
            self.lane.handle_reply(server, message.body);
        } else {
            server.counters.stale_session_messages_at_follower += 1;
        }
    }

    /// Returns whether the lane waits for the operator's limit, or `None` once it has ended.
    pub fn serve_assignment(&mut self, local: &LocalState, context: &mut Context, primary: Upstream) -> Option<bool> {
        let (session, lane_id) = self.get_key();
        let server = &*context.server;
        if server.now - self.assignment_time > server.timeouts.delegation
            || local.config.learners.iter().all(|learner| learner.session_id != Some(session.id))
        {
            return None;
        }
        if self.is_disconnected
            || !self.lane.failed_reads.is_empty()
            || self.lane.is_timed_out(server)
            || !local.can_vote()
            || local.log.is_recovering()
        {
            primary.send(local, context, FollowerMessage::BaseProgress { session, lane_id, progress: None });
            return None;
        }
        let is_waiting = self.lane.send_due_chunks(context, local.log.get_applied_lsn(), self.limits);
        let progress = self.lane.get_progress();
        let regions = (progress.read_region, progress.copied_region);
        if self.reported_regions.replace(regions) != Some(regions) {
            primary.send(local, context, FollowerMessage::BaseProgress { session, lane_id, progress: Some(progress) });
        }
        Some(is_waiting)
    }
}
