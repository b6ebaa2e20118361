//! Runs a session's base lane on the primary, or on a backup.
//!
//! The controller chooses the first source. As other lanes end, the lane moves to the member whose server sends the fewest.
//! A backup's link sends almost nothing for the volume, while the primary's sends every write twice. The proof
//! then also compares the copy with a replica other than its source.

use tervol_protocol::{
    BaseAssignment, BaseImage, BaseLimits, BaseProgress, Bottleneck, END_REGION, Fenced, FollowerMessage, Lane,
    PrimaryMessage, ServerId, Timestamp,
};

use super::base_lane::BaseLane;
use super::known_versions::KnownVersions;
use crate::link::FollowerEndpoint;
use crate::local_state::LocalState;
use crate::upstream::Upstream;
use crate::{Context, ServerState};

/// A backup that keeps up with the log, and so may send a base lane.
#[derive(Clone, Copy)]
pub(crate) struct BackupSource {
    pub endpoint: FollowerEndpoint,
    /// Of its whole server.
    pub lane_count: u64,
}

enum Sender {
    Primary(Box<BaseLane>),
    Backup { endpoint: FollowerEndpoint, receive_time: Timestamp, sent_limits: Option<(Timestamp, BaseLimits)> },
}

impl Sender {
    fn new_backup(server: &ServerState, endpoint: FollowerEndpoint) -> Self {
        Self::Backup { endpoint, receive_time: server.now, sent_limits: None }
    }

    fn new_primary(server: &ServerState, learner: FollowerEndpoint, image: &BaseImage, progress: BaseProgress) -> Self {
        let mut lane = BaseLane::new(server, learner, image.clone(), progress);
        lane.known_versions = Some(KnownVersions::default());
        Self::Primary(Box::new(lane))
    }
}

/// The primary's view of the base lane.
pub(crate) struct BaseCopy {
    learner: FollowerEndpoint,
    image: BaseImage,
    sender: Sender,
    /// `copied_region` when the sources were last compared.
    compared_region: u64,
    /// A backup could not continue the lane, so it stays on the primary.
    has_backup_failed: bool,
    pub progress: BaseProgress,
}

impl BaseCopy {
    pub fn new(
        server: &ServerState,
        learner: FollowerEndpoint,
        image: BaseImage,
        backup: Option<FollowerEndpoint>,
    ) -> Self {
        let progress = BaseProgress::default();
        let sender = match backup {
            Some(endpoint) => Sender::new_backup(server, endpoint),
            None => Sender::new_primary(server, learner, &image, progress),
        };
        Self { learner, image, sender, compared_region: 0, has_backup_failed: false, progress }
    }

    pub fn get_local_lane(&mut self) -> Option<&mut BaseLane> {
        if let Sender::Primary(lane) = &mut self.sender { Some(lane) } else { None }
    }

    fn take_over(&mut self, server: &mut ServerState) {
        server.counters.base_lane_takeovers += 1;
        self.has_backup_failed = true;
        self.sender = Sender::new_primary(server, self.learner, &self.image, self.progress);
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

    /// Runs right after a region is written, when a move repeats the least. A move must lower the larger lane count.
    fn balance_sources(&mut self, context: &mut Context, backups: &[BackupSource]) {
        let local_count = context.server.link_shaper.lanes.count_lanes();
        match self.sender {
            // The primary reads every block for the proof anyway, so a backup relieves only its link.
            Sender::Primary(_) if self.has_backup_failed || self.progress.bottleneck != Bottleneck::Network => return,
            Sender::Primary(_) => {
                let idle_backups = backups.iter().filter(|backup| backup.lane_count < local_count - 1);
                let Some(backup) = idle_backups.min_by_key(|backup| backup.lane_count) else { return };
                self.sender = Sender::new_backup(context.server, backup.endpoint);
            }
            Sender::Backup { endpoint, .. } => {
                if backups.iter().any(|backup| backup.endpoint == endpoint && backup.lane_count <= local_count + 1) {
                    return;
                }
                endpoint.send(context, Lane::Foreground, PrimaryMessage::StopBase);
                self.sender = Sender::new_primary(context.server, self.learner, &self.image, self.progress);
            }
        }
        context.server.counters.base_lane_moves += 1;
    }

    /// Returns true if the lane waits for the operator's limit, or has just moved to the primary.
    pub fn drive_sender(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        limits: BaseLimits,
        backups: &[BackupSource],
    ) -> bool {
        if context.server.settings.is_source_balancing_enabled
            && (self.compared_region + 1..END_REGION).contains(&self.progress.copied_region)
        {
            self.compared_region = self.progress.copied_region;
            self.balance_sources(context, backups);
        }
        let now = context.server.now;
        let timeouts = context.server.timeouts;
        match &mut self.sender {
            Sender::Primary(lane) => {
                let is_waiting = lane.send_due_chunks(context, local.log.get_applied_lsn(), limits);
                self.progress = lane.get_progress();
                return is_waiting;
            }
            Sender::Backup { .. } if self.progress.copied_region >= END_REGION => {}
            Sender::Backup { receive_time, .. } if context.server.get_elapsed(*receive_time) > timeouts.delegation => {
                self.take_over(context.server);
                return true;
            }
            Sender::Backup { endpoint, sent_limits, .. } => {
                let is_due = |(time, sent): (Timestamp, BaseLimits)| {
                    sent.verified_region != limits.verified_region
                        || now - time >= timeouts.heartbeat_interval / if sent == limits { 1 } else { 20 }
                };
                if sent_limits.is_none_or(is_due) {
                    *sent_limits = Some((now, limits));
                    let session = self.learner.session;
                    let image = self.image.clone();
                    let progress = self.progress;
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
    /// The copied region of the last report; `None` if the last assignment is unanswered.
    reported_region: Option<u64>,
}

impl DelegatedLane {
    /// Starts or refreshes the lane in `slot`, if the controller has admitted the session.
    pub fn handle_assignment(
        slot: &mut Option<Self>,
        local: &LocalState,
        server: &ServerState,
        assignment: BaseAssignment,
    ) {
        let BaseAssignment { session, image, progress, limits } = assignment;
        let Some(learner) = local.config.learners.iter().find(|learner| learner.session_id == Some(session.id)) else {
            return;
        };
        let endpoint = FollowerEndpoint::new(local.header.volume_id, &learner.location, session);
        let running_lane = slot.take().map(|running| running.lane).filter(|lane| lane.endpoint == endpoint);
        let lane = running_lane.unwrap_or_else(|| BaseLane::new(server, endpoint, image, progress));
        *slot = Some(Self { lane, limits, assignment_time: server.now, reported_region: None });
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
        let session = self.lane.endpoint.session;
        let server = &*context.server;
        if server.now - self.assignment_time > server.timeouts.delegation
            || local.config.learners.iter().all(|learner| learner.session_id != Some(session.id))
        {
            return None;
        }
        // The primary reads every block for the proof anyway, so this lane offloads only its link.
        if self.lane.is_limited_by_source_disk()
            || !self.lane.failed_reads.is_empty()
            || self.lane.is_timed_out(server)
            || !local.can_vote()
            || local.log.is_recovering()
        {
            primary.send(local, context, FollowerMessage::BaseProgress { session, progress: None });
            return None;
        }
        let is_waiting = self.lane.send_due_chunks(context, local.log.get_applied_lsn(), self.limits);
        let progress = self.lane.get_progress();
        if self.reported_region != Some(progress.copied_region) {
            self.reported_region = Some(progress.copied_region);
            primary.send(local, context, FollowerMessage::BaseProgress { session, progress: Some(progress) });
        }
        Some(is_waiting)
    }
}
