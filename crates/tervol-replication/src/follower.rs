//! The role of every replica but the primary: sealing, matching logs, appending and acknowledging.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    Acknowledgment, Append, ControlRequest, DigestAudience, Fenced, FollowerMessage, Lane, Lsn, MAX_TRANSFER_BYTES,
    Message, NodeId, Position, PrimaryMessage, RecordBody, SealReport, ServerId, Session, SessionId, Timestamp,
};

use crate::quiescence::Liveness;
use crate::rebuild::delegation::DelegatedLane;
use crate::rebuild::learner::Learner;
use crate::replica::LocalState;
use crate::{Context, Job, JobOutput, JobTag};

/// The sender of accepted messages, and the session that replies to it carry.
#[derive(Clone, Copy)]
pub(crate) struct Upstream {
    pub server_id: ServerId,
    pub session: Session,
}

impl Upstream {
    pub fn send(&self, local: &LocalState, context: &mut Context, body: FollowerMessage) {
        let (volume_id, replica_id) = (local.header.volume_id, local.replica_id);
        let message = Message::Follower(Fenced { volume_id, replica_id, session: self.session, body });
        context.io.send_message(NodeId::Server(self.server_id), Lane::Foreground, message);
    }
}

/// Lives for one sealed epoch.
pub(crate) struct Follower {
    upstream: Option<Upstream>,
    learner: Option<Learner>,
    pub delegated_lane: Option<DelegatedLane>,
    liveness: Liveness,
    is_primary_disconnected: bool,
    has_seen_primary: bool,
    released_lsn: Lsn,
    probe_sequence: u64,
    acknowledged_lsn: Lsn,
    is_reply_requested: bool,
    heartbeat_interval: Option<u64>,
    /// The last request to the controller, when it was first sent, and the earliest time of its next repetition.
    last_request: Option<(ControlRequest, Timestamp, Timestamp)>,
}

/// The only session whose appends extend this replica's log.
fn get_current_session(local: &LocalState) -> Session {
    local.coverage.session.max(Session { epoch: local.header.matched_epoch, id: SessionId(0) })
}

impl Follower {
    pub fn new(now: Timestamp) -> Self {
        Self {
            upstream: None,
            learner: None,
            delegated_lane: None,
            liveness: Liveness::new(now),
            is_primary_disconnected: false,
            has_seen_primary: false,
            released_lsn: Lsn(0),
            probe_sequence: 0,
            acknowledged_lsn: Lsn(0),
            is_reply_requested: false,
            heartbeat_interval: None,
            last_request: None,
        }
    }

    pub fn close(self, local: &LocalState, context: &mut Context) {
        if let Some(learner) = self.learner {
            learner.count_failover(local, &mut context.server.counters);
        }
    }

    pub fn apply_config(&mut self, local: &LocalState, context: &mut Context) {
        if local.config.primary.is_some() && !std::mem::replace(&mut self.has_seen_primary, true) {
            self.liveness = Liveness::new(context.server.now);
        }
        if local.config.find_learner(local.replica_id).is_none() {
            self.learner = None;
        }
        (self.heartbeat_interval, self.last_request) = (None, None);
    }

    pub fn is_quiescent(&self, server: &crate::ServerState) -> bool {
        self.learner.is_none() && self.delegated_lane.is_none() && self.liveness.is_quiescent(server)
    }

    pub fn handle_disconnect(&mut self, local: &LocalState, server_id: ServerId) {
        if local.config.find_primary_location().is_some_and(|primary| primary.server_id == server_id)
            && !std::mem::replace(&mut self.is_primary_disconnected, true)
        {
            (self.heartbeat_interval, self.last_request) = (None, None);
        }
    }

    pub fn handle_message(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        server_id: ServerId,
        session: Session,
        body: PrimaryMessage,
    ) {
        let upstream = Upstream { server_id, session };
        let current_session = get_current_session(local);
        let is_current = session == current_session
            || mutation::is_enabled(Mutation::SkipLearnerSessionCheck) && self.learner.is_some();
        match body {
            PrimaryMessage::StartRebuild(start) if session > current_session => {
                if let Some(learner) = Learner::start_session(local, context, upstream, start) {
                    *self = Self { learner: Some(learner), has_seen_primary: true, ..Self::new(context.server.now) };
                    self.acknowledged_lsn = local.log.get_last_lsn();
                    self.upstream = Some(upstream);
                }
                return;
            }
            PrimaryMessage::MatchLog { history, last_lsn } if session.epoch > current_session.epoch => {
                if !match_log(local, context, session, &history, last_lsn) {
                    self.liveness = Liveness::new(context.server.now);
                    return upstream.send(local, context, FollowerMessage::RebuildRequired);
                }
                self.is_reply_requested = true;
            }
            _ if !is_current => {
                context.server.counters.stale_session_messages_at_follower += 1;
                return;
            }
            _ if !local.can_vote() && self.learner.is_none() => {
                return upstream.send(local, context, FollowerMessage::SessionUnknown);
            }
            // The sender may be a backup, so a chunk says nothing about the primary.
            PrimaryMessage::BaseChunk { sequence, versions } if let Some(learner) = &mut self.learner => {
                return learner.handle_base_chunk(context, server_id, sequence, versions);
            }
            PrimaryMessage::BaseLaneCongested => {
                return context.server.pacer.handle_receiver_congestion(context.server.now);
            }
            PrimaryMessage::ServeBase(assignment) => {
                DelegatedLane::handle_assignment(&mut self.delegated_lane, local, context.server.now, *assignment)
            }
            PrimaryMessage::MatchLog { .. } => self.is_reply_requested = true,
            PrimaryMessage::Append(append) => self.handle_append(local, context, upstream, append),
            body => match &mut self.learner {
                Some(learner) => learner.handle_message(local, context, body),
                None => return upstream.send(local, context, FollowerMessage::SessionUnknown),
            },
        }
        self.upstream = Some(upstream);
        self.liveness.record_receipt(context.server.now);
        self.is_primary_disconnected = false;
    }

    fn handle_append(&mut self, local: &mut LocalState, context: &mut Context, upstream: Upstream, append: Append) {
        let last_lsn = local.log.get_last_lsn();
        if append.acknowledged_lsn > last_lsn && !mutation::is_enabled(Mutation::SkipOldDiskCheck) {
            context.server.counters.rollbacks_detected += 1;
            self.learner = None;
            return local.mark_suspect(context);
        }
        if !append.records.is_empty() || append.probe_sequence > self.probe_sequence {
            self.liveness.record_activity(context.server.now);
        }
        self.is_reply_requested |= append.is_reply_requested || append.probe_sequence > self.probe_sequence;
        self.probe_sequence = self.probe_sequence.max(append.probe_sequence);
        if append.previous_lsn > last_lsn {
            return upstream.send(local, context, FollowerMessage::Gap { round: append.round, last_lsn });
        }
        for record in append.records {
            // The sender's other messages share a connection with such records, and may be seconds behind on a full link.
            if record.get_size_bytes() >= MAX_TRANSFER_BYTES / 2 {
                context.server.peer_backlog_times.insert(upstream.server_id, context.server.now);
            }
            if record.position.lsn == local.log.get_last_lsn().next() {
                if self.learner.is_some() {
                    context.server.counters.log_lane_bytes_received += record.get_size_bytes();
                } else if matches!(record.body, RecordBody::Write { .. }) {
                    context.server.record_guest_traffic(local.header.volume_id);
                }
                local.log.append(context, record);
            }
        }
        // The log is a prefix of the primary's, so every record in it up to `commit_lsn` is committed.
        local.log.commit_through(append.commit_lsn);
        let is_epoch_committed = local.log.get_position(local.log.get_commit_lsn()).epoch == upstream.session.epoch;
        local.is_confirmed |= is_epoch_committed && local.log.get_last_lsn() >= append.commit_lsn;
        self.released_lsn = self.released_lsn.max(append.released_lsn);
    }

    pub fn handle_job_result(&mut self, local: &LocalState, context: &mut Context, tag: JobTag, output: JobOutput) {
        match (tag, self.upstream, &mut self.learner) {
            (JobTag::FollowerDigest { session, lsn }, Some(upstream), _) if session == upstream.session => {
                let digest = if let JobOutput::Digest(digest) = output { Some(digest) } else { None };
                upstream.send(local, context, FollowerMessage::Digest { lsn, digest });
            }
            (JobTag::BaseRead { session, region }, ..) => {
                if let Some(delegated) =
                    self.delegated_lane.as_mut().filter(|delegated| delegated.lane.endpoint.session == session)
                {
                    delegated.lane.handle_read_result(region, output);
                }
            }
            (tag, _, Some(learner)) => learner.handle_job_result(local, context, tag),
            _ => {}
        }
    }

    /// Returns true if either end of a base lane waits for a pacer.
    pub fn advance(&mut self, local: &mut LocalState, context: &mut Context) -> bool {
        self.acknowledge(local, context);
        self.apply_records(local, context);
        // A learner's log may lack payloads, so it is never kept for another replica.
        let is_over_budget = context.server.retained_bytes > context.server.limits.server_retention_bytes
            || local.log.get_retained_bytes() > context.server.limits.volume_retention_bytes;
        let is_log_useful =
            local.can_vote() && !is_over_budget && local.config.find_learner(local.replica_id).is_none();
        local.log.release_through(if is_log_useful { self.released_lsn } else { Lsn(u64::MAX) });
        self.report_to_controller(local, context);
        if let Some(learner) = &mut self.learner {
            return learner.receiver.advance(local, context);
        }
        let Some((delegated, primary)) = self.delegated_lane.as_mut().zip(self.upstream) else { return false };
        delegated.advance(local, context, primary).unwrap_or_else(|| {
            self.delegated_lane = None;
            false
        })
    }

    fn acknowledge(&mut self, local: &LocalState, context: &mut Context) {
        let Some(upstream) = self.upstream else { return };
        let durable_lsn = local.log.get_acknowledged_lsn();
        let is_eligible = self.learner.as_ref().map_or(local.can_vote(), Learner::is_started);
        if is_eligible
            && local.log.is_fence_durable()
            && (self.is_reply_requested || durable_lsn > self.acknowledged_lsn)
        {
            (self.acknowledged_lsn, self.is_reply_requested) = (durable_lsn, false);
            let (probe_sequence, is_disk_full) = (self.probe_sequence, context.server.is_disk_full);
            let has_neighbor = context.server.has_neighbor(local.header.volume_id);
            let window_bytes = context.server.get_receive_window_bytes();
            let acknowledgment =
                Acknowledgment { durable_lsn, probe_sequence, is_disk_full, has_neighbor, window_bytes };
            upstream.send(local, context, FollowerMessage::Acknowledge(acknowledgment));
        }
    }

    fn apply_records(&mut self, local: &mut LocalState, context: &mut Context) {
        while let Some(record) = local.log.apply_until_digest(context) {
            let (RecordBody::Digest { audience, scope }, Some(upstream)) = (&record.body, self.upstream) else {
                continue;
            };
            let is_addressed = match audience {
                DigestAudience::Learner(session_id) => *session_id == upstream.session.id,
                DigestAudience::Members => local.can_vote(),
            };
            if is_addressed && record.position.epoch == upstream.session.epoch {
                let tag = JobTag::FollowerDigest { session: upstream.session, lsn: record.position.lsn };
                context.io.start_job(tag, Job::ComputeDigest(scope.clone()));
                if let Some(learner) = &mut self.learner {
                    learner.handle_digest_start(scope);
                }
            }
        }
    }

    /// Repeats, at most once per heartbeat interval, whatever a voting member owes the controller.
    fn report_to_controller(&mut self, local: &LocalState, context: &mut Context) {
        let (config, replica_id) = (&local.config, local.replica_id);
        let (volume_id, epoch) = (config.volume_id, config.epoch);
        let is_voter = config.find_member(replica_id).is_some_and(|member| member.has_vote);
        if !is_voter || epoch != local.header.sealed_epoch {
            return;
        }
        let request = match config.find_primary_location() {
            _ if !local.can_vote() => {
                ControlRequest::SurrenderVote { volume_id, replica_id, revision: config.revision }
            }
            None if local.log.is_flushed() => ControlRequest::SealReport(SealReport {
                volume_id,
                replica_id,
                boot_id: context.server.boot_id,
                epoch,
                position: local.log.get_position(local.log.get_last_lsn()),
                is_confirmed: local.is_confirmed,
            }),
            Some(primary)
                if primary.replica_id == replica_id
                    || self.is_primary_disconnected
                    || context
                        .server
                        .is_peer_silent(primary.server_id, self.liveness.get_primary_silence_start(context.server)) =>
            {
                ControlRequest::SuspectPrimary { volume_id, epoch }
            }
            _ => {
                self.last_request = None;
                return;
            }
        };
        let now = context.server.now;
        let (first_time, repeat_time) =
            self.last_request.as_ref().filter(|last| last.0 == request).map_or((now, now), |last| (last.1, last.2));
        if now >= repeat_time && context.server.poll_heartbeat(&mut self.heartbeat_interval) {
            let repeat_time = now + request.get_repeat_delay(now - first_time, context.server.failure_timeout);
            self.last_request = Some((request.clone(), first_time, repeat_time));
            context.send_to_controller(request);
        }
    }
}

/// Makes the log a prefix of the new primary's. Returns false if the primary no longer retains a common record.
fn match_log(
    local: &mut LocalState,
    context: &mut Context,
    session: Session,
    history: &[Position],
    last_lsn: Lsn,
) -> bool {
    let Some(common_lsn) = local.log.find_common_lsn(history, last_lsn).filter(|_| local.can_vote()) else {
        return false;
    };
    if common_lsn < local.log.get_last_lsn() && !mutation::is_enabled(Mutation::SkipTailTruncation) {
        context.server.counters.log_truncations += 1;
        local.log.truncate(context, common_lsn);
    }
    local.header.matched_epoch = session.epoch;
    local.log.write_header(context, &local.header);
    true
}
