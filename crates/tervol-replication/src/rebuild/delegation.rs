//! Runs a session's base lane on the primary, or on the backup that the controller chose for as long as that can.
//!
//! A backup's link sends almost nothing for the volume, while the primary's sends every write twice. The proof
//! then also compares the copy with a replica other than its source.

use tervol_protocol::{
    BaseAssignment, BaseImage, BaseLimits, BaseProgress, END_REGION, Fenced, FollowerMessage, Lane, PrimaryMessage,
    ServerId, Timestamp,
};

use super::base_lane::BaseLane;
use super::known_versions::KnownVersions;
use crate::follower::Upstream;
use crate::primary::link::Endpoint;
use crate::replica::LocalState;
use crate::{Context, ServerState};

/// Either side gives up on the other after this many failure timeouts of silence.
const SILENCE_TIMEOUTS: u32 = 2;

enum Sender {
    Primary(Box<BaseLane>),
    Backup { endpoint: Endpoint, receive_time: Timestamp, sent_limits: Option<(Timestamp, BaseLimits)> },
}

impl Sender {
    fn new_primary(now: Timestamp, learner: Endpoint, image: &BaseImage, progress: BaseProgress) -> Self {
        let mut lane = BaseLane::new(now, learner, image.clone(), progress);
        lane.known_versions = Some(KnownVersions::default());
        Self::Primary(Box::new(lane))
    }
}

/// The primary's view of the base lane.
pub(crate) struct BaseCopy {
    learner: Endpoint,
    image: BaseImage,
    sender: Sender,
    pub progress: BaseProgress,
}

impl BaseCopy {
    pub fn new(now: Timestamp, learner: Endpoint, image: BaseImage, backup: Option<Endpoint>) -> Self {
        let progress = BaseProgress::default();
        let sender = match backup {
            Some(endpoint) => Sender::Backup { endpoint, receive_time: now, sent_limits: None },
            None => Sender::new_primary(now, learner, &image, progress),
        };
        Self { learner, image, sender, progress }
    }

    pub fn get_local_lane(&mut self) -> Option<&mut BaseLane> {
        if let Sender::Primary(lane) = &mut self.sender { Some(lane) } else { None }
    }

    fn take_over(&mut self, server: &mut ServerState) {
        server.counters.base_lane_takeovers += 1;
        self.sender = Sender::new_primary(server.now, self.learner, &self.image, self.progress);
    }

    /// `progress` is `None` if the backup cannot continue.
    pub fn handle_progress(&mut self, server: &mut ServerState, progress: Option<BaseProgress>) {
        let Sender::Backup { receive_time, .. } = &mut self.sender else { return };
        *receive_time = server.now;
        match progress {
            Some(progress) if progress.copied_region >= self.progress.copied_region => self.progress = progress,
            Some(_) => {}
            None => self.take_over(server),
        }
    }

    /// Returns true if the lane waits for a pause to end.
    pub fn advance(&mut self, local: &LocalState, context: &mut Context, limits: BaseLimits) -> bool {
        let (now, timeout) = (context.server.now, context.server.failure_timeout);
        match &mut self.sender {
            Sender::Primary(lane) => {
                let is_waiting = lane.advance(context, local.log.get_applied_lsn(), limits);
                self.progress = lane.get_progress(context.server);
                return is_waiting;
            }
            Sender::Backup { .. } if self.progress.copied_region >= END_REGION => {}
            Sender::Backup { receive_time, .. }
                if context.server.get_elapsed(*receive_time) > SILENCE_TIMEOUTS * timeout =>
            {
                self.take_over(context.server);
                return true;
            }
            Sender::Backup { endpoint, sent_limits, .. } => {
                let is_due = |(time, sent): (Timestamp, BaseLimits)| {
                    sent.verified_region != limits.verified_region
                        || now - time >= timeout / if sent == limits { 5 } else { 100 }
                };
                if sent_limits.is_none_or(is_due) {
                    *sent_limits = Some((now, limits));
                    let (session, image, progress) = (self.learner.session, self.image.clone(), self.progress);
                    let assignment = BaseAssignment { session, image, progress, limits };
                    endpoint.send(context, Lane::Foreground, PrimaryMessage::ServeBase(Box::new(assignment)));
                }
            }
        }
        false
    }
}

/// A backup's side: the lane runs for as long as the primary repeats its assignment.
pub(crate) struct DelegatedLane {
    pub lane: BaseLane,
    limits: BaseLimits,
    assignment_time: Timestamp,
    /// The copied region of the last report; `None` if the primary is owed a reply.
    reported_region: Option<u64>,
}

impl DelegatedLane {
    /// Starts or refreshes the lane in `slot`, if the controller has admitted the session.
    pub fn handle_assignment(slot: &mut Option<Self>, local: &LocalState, now: Timestamp, assignment: BaseAssignment) {
        let BaseAssignment { session, image, progress, limits } = assignment;
        let Some(learner) = local.config.learners.iter().find(|learner| learner.session_id == Some(session.id)) else {
            return;
        };
        let endpoint = Endpoint::new(local.header.volume_id, &learner.location, session);
        let running_lane = slot.take().map(|running| running.lane).filter(|lane| lane.endpoint == endpoint);
        let lane = running_lane.unwrap_or_else(|| BaseLane::new(now, endpoint, image, progress));
        *slot = Some(Self { lane, limits, assignment_time: now, reported_region: None });
    }

    pub fn handle_reply(&mut self, server: &mut ServerState, source: ServerId, message: Fenced<FollowerMessage>) {
        if (source, message.session) == (self.lane.endpoint.server_id, self.lane.endpoint.session) {
            self.lane.handle_reply(server, message.body);
        } else {
            server.counters.stale_session_messages_at_follower += 1;
        }
    }

    /// Returns whether the lane waits for a pause to end, or `None` once it has ended.
    pub fn advance(&mut self, local: &LocalState, context: &mut Context, primary: Upstream) -> Option<bool> {
        let (session, server) = (self.lane.endpoint.session, &*context.server);
        if server.now - self.assignment_time > SILENCE_TIMEOUTS * server.failure_timeout
            || local.config.learners.iter().all(|learner| learner.session_id != Some(session.id))
        {
            return None;
        }
        // The primary reads every block for the proof anyway, so this lane spares only its link.
        let is_wasteful = server.is_disk_read_throttled;
        if is_wasteful
            || self.lane.is_damaged
            || self.lane.is_timed_out(server)
            || !local.can_vote()
            || local.log.is_recovering()
        {
            primary.send(local, context, FollowerMessage::BaseProgress { session, progress: None });
            return None;
        }
        let is_waiting = self.lane.advance(context, local.log.get_applied_lsn(), self.limits);
        let progress = self.lane.get_progress(context.server);
        if self.reported_region.replace(progress.copied_region) != Some(progress.copied_region) {
            primary.send(local, context, FollowerMessage::BaseProgress { session, progress: Some(progress) });
        }
        Some(is_waiting)
    }
}
