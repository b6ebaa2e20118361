//! The role of every replica but the primary: sealing, matching logs, appending and acknowledging.

use std::ops::Range;
use std::sync::Arc;

use tervol_protocol::mutation::Mutation;
use tervol_protocol::{
    Acknowledgment, Append, BootId, Confirmation, ControlRequest, DigestAudience, EpochHistory, FollowerMessage, Lsn,
    NodeId, PrimaryMessage, ReadBack, Record, RecordBody, RecordFate, SealReport, ServerId, Session, SessionId,
    Timestamp, mutation,
};

use crate::hedged_reads::HedgedReads;
use crate::local_state::LocalState;
use crate::primary::stream::redirect_gateways;
use crate::quiescence::Liveness;
use crate::rebuild::delegation::DelegatedLane;
use crate::rebuild::learner::Learner;
use crate::rebuild::read_progress::{ReadId, get_damaged_regions};
use crate::rebuild::trust;
use crate::upstream::Upstream;
use crate::{Context, Job, JobOutput, JobTag};

/// Lives for one sealed epoch.
pub(crate) struct Follower {
    upstream: Option<Upstream>,
    learner: Option<Learner>,
    pub delegated_lane: Option<DelegatedLane>,
    hedged_reads: HedgedReads,
    liveness: Liveness,
    is_primary_disconnected: bool,
    has_seen_primary: bool,
    /// See [`Append::is_replay`].
    pub is_replaying: bool,
    released_lsn: Lsn,
    probe_sequence: u64,
    acknowledged_lsn: Lsn,
    is_reply_requested: bool,
    is_copy_paused: bool,
    running_digest_count: usize,
    /// The last acknowledgment of this learner had a `digest_step_count`, for which the primary may keep an absent member.
    has_reported_reading: bool,
    /// No repair has started for some damage since the start of this session, so this session must not complete.
    has_unrepaired_damage: bool,
    /// The round of the last append, while the next record waits for a config. See [`LocalState::is_config_required`].
    postponed_round: Option<u64>,
    heartbeat_interval: Option<u64>,
    /// The last request to the controller, when it was first sent, and the earliest time of its next repetition.
    last_request: Option<(ControlRequest, Timestamp, Timestamp)>,
}

/// The only session whose appends extend this replica's log.
fn get_current_session(local: &LocalState) -> Session {
    local.coverage.session.max(Session { epoch: local.header.matched_epoch, id: SessionId(0) })
}

/// Returns whether a log that ends at `last_lsn` has every record that a boot before `boot_id` may have acknowledged.
fn confirms_log(confirmation: Option<Confirmation>, boot_id: BootId, last_lsn: Lsn) -> bool {
    confirmation.is_none_or(|confirmation| {
        (confirmation.boot_id == Some(boot_id) || mutation::is_enabled(Mutation::ConfirmLogOfAnyBoot))
            && (last_lsn >= confirmation.required_lsn || mutation::is_enabled(Mutation::ConfirmLogAtCommitLsn))
    })
}

impl Follower {
    pub fn new(now: Timestamp) -> Self {
        Self {
            upstream: None,
            learner: None,
            delegated_lane: None,
            hedged_reads: HedgedReads::default(),
            liveness: Liveness::new(now),
            is_primary_disconnected: false,
            has_seen_primary: false,
            is_replaying: false,
            released_lsn: Lsn(0),
            probe_sequence: 0,
            acknowledged_lsn: Lsn(0),
            is_reply_requested: false,
            is_copy_paused: false,
            running_digest_count: 0,
            has_reported_reading: false,
            has_unrepaired_damage: false,
            postponed_round: None,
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
        if local.config.primary.is_some() && !self.has_seen_primary {
            self.has_seen_primary = true;
            self.liveness = Liveness::new(context.server.now);
            if local.led_epoch.is_some() {
                redirect_gateways(context, &local.config);
            }
        }
        if local.config.find_learner(local.replica_id).is_none() {
            self.learner = None;
        }
        if let Some((round, upstream)) = self.postponed_round.take().zip(self.upstream) {
            upstream.send(local, context, FollowerMessage::Gap { round, last_lsn: local.log.get_last_lsn() });
        }
        self.heartbeat_interval = None;
        self.last_request = None;
    }

    pub fn is_quiescent(&self, server: &crate::ServerState) -> bool {
        self.learner.is_none()
            && self.delegated_lane.is_none()
            && self.last_request.is_none()
            && self.liveness.is_quiescent(server)
    }

    /// Returns whether this backup is pinned, or will be because the other one has not joined the epoch.
    pub fn may_be_only_backup(&self, local: &LocalState) -> bool {
        let epoch = local.header.sealed_epoch;
        let epoch_start = local.log.get_history().get_starts().last().filter(|start| start.epoch == epoch);
        local.find_pinned_epoch() == Some(epoch) || epoch_start.is_none_or(|start| self.released_lsn < start.lsn)
    }

    pub fn record_damage(&mut self, blocks: &Range<u64>, has_repair: bool) {
        if let Some(learner) = &mut self.learner {
            learner.reads.record_damage(get_damaged_regions(blocks));
            self.has_unrepaired_damage |= !has_repair && !mutation::is_enabled(Mutation::SkipLearnerRepair);
        }
    }

    pub fn handle_disconnect(&mut self, local: &LocalState, server_id: ServerId) {
        if let Some(lane) = &mut self.delegated_lane {
            lane.handle_disconnect(server_id);
        }
        if local.config.find_primary_location().is_some_and(|primary| primary.server_id == server_id)
            && !self.is_primary_disconnected
        {
            self.is_primary_disconnected = true;
            self.heartbeat_interval = None;
            self.last_request = None;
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
            PrimaryMessage::CommitLog { history, commit_lsn } => {
                return commit_former_member_log(local, context, &history, commit_lsn);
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
            PrimaryMessage::BaseChunk { sequence, versions, flow } if let Some(learner) = &mut self.learner => {
                if let Some(receiver) = learner.find_receiver() {
                    receiver.handle_chunk(local, context, server_id, sequence, versions, flow);
                }
                return;
            }
            PrimaryMessage::ServeBase(assignment) => {
                DelegatedLane::handle_assignment(&mut self.delegated_lane, local, context.server, *assignment)
            }
            PrimaryMessage::HoldRegions(held_regions) => {
                local.hold_ranges(context, held_regions.iter_divergent_ranges().cloned())
            }
            PrimaryMessage::StopBase { session, lane_id } => {
                self.delegated_lane.take_if(|lane| lane.get_key() == (session, lane_id));
            }
            PrimaryMessage::CompleteRebuild if self.has_unrepaired_damage => {
                return upstream.send(local, context, FollowerMessage::SessionUnknown);
            }
            PrimaryMessage::MatchLog { .. } => self.is_reply_requested = true,
            PrimaryMessage::Append(append) => self.handle_append(local, context, upstream, append),
            PrimaryMessage::HedgedRead(request) => self.hedged_reads.push_request(local, request),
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
        self.is_replaying = append.is_replay;
        if append.is_replay {
            context.server.record_replay_receipt();
        }
        // A primary never sends beyond the window, but copies of its old appends can arrive in any number.
        let is_window_full =
            local.log.count_bytes_after(local.log.get_durable_lsn()) >= context.server.limits.window_bytes;
        if append.previous_lsn > last_lsn {
            // A retransmission into a full window would be dropped, so a later append reveals the gap.
            if let Some(round) = &mut self.postponed_round {
                *round = append.round.max(*round);
            } else if !is_window_full {
                upstream.send(local, context, FollowerMessage::Gap { round: append.round, last_lsn });
            }
            return;
        }
        // The commit marker must precede these records in the WAL. Otherwise a restart could recover them together with
        // a full window of unapplied ones. Below that size, records are applied in batches.
        if local.log.count_bytes_after(local.log.get_applied_lsn()) >= context.server.limits.window_bytes {
            self.upstream = Some(upstream);
            local.log.commit_through(append.commit_lsn);
            self.apply_records(local, context);
        }
        let mut records = append.records;
        let is_postponed = |record: &Arc<Record>| record.position.lsn > last_lsn && local.is_config_required(record);
        if let Some(index) = records.iter().position(is_postponed) {
            records.truncate(index);
            self.postponed_round = Some(append.round);
        }
        let source = upstream.server_id;
        if !is_window_full && !records.into_iter().all(|record| self.append_record(local, context, source, record)) {
            context.server.counters.corrupt_payloads += 1;
            let last_lsn = local.log.get_last_lsn();
            upstream.send(local, context, FollowerMessage::Gap { round: append.round, last_lsn });
        }
        // The log is a prefix of the primary's, so every record in it up to `commit_lsn` is committed.
        local.log.commit_through(append.commit_lsn);
        let is_epoch_committed = local.log.get_position(local.log.get_commit_lsn()).epoch == upstream.session.epoch;
        if is_epoch_committed && local.log.get_last_lsn() >= append.commit_lsn {
            local.is_confirmed |= confirms_log(append.confirmation, context.server.boot_id, local.log.get_last_lsn());
            local.confirm_import_end(context);
        }
        self.released_lsn = self.released_lsn.max(append.released_lsn);
    }

    /// Ignores a `record` that the log already has. Returns false if it does not match its checksums.
    fn append_record(
        &self,
        local: &mut LocalState,
        context: &mut Context,
        source: ServerId,
        record: Arc<Record>,
    ) -> bool {
        if record.position.lsn != local.log.get_last_lsn().next() {
            return true;
        }
        if !record.has_valid_checksums(local.get_lineage_id())
            && !mutation::is_enabled(Mutation::SkipAppendVerification)
        {
            return false;
        }
        if self.learner.is_some() {
            context.server.counters.log_lane_bytes_received += record.get_size_bytes();
        } else if matches!(record.body, RecordBody::Write { .. }) {
            context.server.record_guest_traffic();
        }
        context.count_reserve_use(&record);
        local.follow_pin(&record, source, get_current_session(local).id, context.server.boot_id);
        local.log.append(context, record);
        true
    }

    pub fn handle_job_result(&mut self, local: &mut LocalState, context: &mut Context, tag: JobTag, output: JobOutput) {
        match (tag, self.upstream, &mut self.learner) {
            (JobTag::FollowerDigest { session, lsn }, Some(upstream), learner) if session == upstream.session => {
                if let Some(learner) = learner {
                    learner.reads.finish_read(local, context.server.now, ReadId::Digest(lsn), &output);
                }
                self.running_digest_count = self.running_digest_count.saturating_sub(1);
                let (digest, blocks) = output.into_digests();
                upstream.send(local, context, FollowerMessage::Digest { lsn, digest, blocks });
            }
            (tag @ JobTag::HedgedRead { .. }, Some(upstream), _) => {
                self.hedged_reads.handle_job_result(local, context, upstream, tag, output)
            }
            (JobTag::BaseRead { session, first_block }, ..) => {
                if let Some(delegated) =
                    self.delegated_lane.as_mut().filter(|delegated| delegated.lane.endpoint.session == session)
                {
                    delegated.lane.handle_read_result(first_block, output);
                }
            }
            (tag, _, Some(learner)) => learner.handle_job_result(local, context, tag, output),
            _ => {}
        }
    }

    /// Returns true if either end of a base lane waits for a pacer.
    pub fn run_due_work(&mut self, local: &mut LocalState, context: &mut Context, has_pending_repair: bool) -> bool {
        if trust::revoke_trust_after_damage(local, context) {
            self.learner = None;
        }
        if let Some(learner) = &mut self.learner {
            learner.run_due_work(local, context);
            let is_copy_paused = learner.is_copy_paused(context.server);
            self.is_reply_requested |= std::mem::replace(&mut self.is_copy_paused, is_copy_paused) != is_copy_paused;
        }
        self.acknowledge(local, context);
        self.apply_records(local, context);
        if let Some(learner) = self.learner.as_mut().filter(|learner| learner.is_started()) {
            learner.reads.read_ahead(local, context, has_pending_repair);
        }
        self.hedged_reads.start_reads(local, context);
        self.release_log(local, context);
        self.report_to_controller(local, context);
        if self.learner.is_some() {
            return false;
        }
        let Some((delegated, primary)) = self.delegated_lane.as_mut().zip(self.upstream) else { return false };
        delegated.serve_assignment(local, context, primary).unwrap_or_else(|| {
            self.delegated_lane = None;
            false
        })
    }

    /// Keeps what another member may lack, in case this one is elected. A pinned backup does so on its disk.
    fn release_log(&self, local: &mut LocalState, context: &mut Context) {
        // An incomplete learner's log may lack payloads, so it is never kept for another replica. A complete one may
        // already be a member.
        let may_be_member = local
            .config
            .find_learner(local.replica_id)
            .is_none_or(|learner| learner.can_rejoin || self.learner.is_some());
        let is_log_useful = local.can_vote() && may_be_member;
        let is_pinned = local.find_pinned_epoch() == Some(local.header.sealed_epoch);
        let log = &mut local.log;
        log.release_through(if is_log_useful { self.released_lsn } else { Lsn(u64::MAX) });
        if is_log_useful && (is_pinned || log.has_backlog()) {
            if log.extend_backlog(context, self.released_lsn, false) {
                log.release_stored_through(Lsn(u64::MAX));
            } else {
                // The primary may still lack this much.
                log.release_beyond(context.server.limits.window_bytes);
            }
        }
        if is_over_budget(log.get_retained_bytes(), context.server) {
            log.release_through(Lsn(u64::MAX));
        }
    }

    fn acknowledge(&mut self, local: &LocalState, context: &mut Context) {
        let Some(upstream) = self.upstream else { return };
        // The primary's heartbeats may queue behind a large record of the log lane, and the learner must not seem silent.
        if self.learner.is_some()
            && local
                .config
                .find_learner(local.replica_id)
                .is_some_and(|learner| learner.session_id == Some(upstream.session.id))
        {
            self.is_reply_requested |= context.server.poll_heartbeat(&mut self.heartbeat_interval);
        }
        let is_reading = self.running_digest_count > 0
            || self.learner.as_ref().is_some_and(|learner| learner.reads.has_unread_regions(local));
        self.is_reply_requested |= self.has_reported_reading && !is_reading;
        let durable_lsn = local.log.get_acknowledged_lsn();
        let is_eligible = self.learner.as_ref().map_or(local.can_vote(), Learner::is_started);
        if is_eligible
            && local.log.is_fence_durable()
            && (self.is_reply_requested || durable_lsn > self.acknowledged_lsn)
        {
            self.acknowledged_lsn = durable_lsn;
            self.is_reply_requested = false;
            let probe_sequence = self.probe_sequence;
            let is_disk_full = context.is_replica_full();
            let window_bytes = context.server.get_receive_window_bytes();
            self.has_reported_reading = is_reading && self.learner.is_some();
            let digest_step_count = if is_reading { context.io.count_digest_steps().max(1) } else { 0 };
            let is_converting = local.log.get_applied_state().checksum_phase.is_in_progress();
            let acknowledgment = Acknowledgment {
                durable_lsn,
                probe_sequence,
                is_disk_full,
                is_trim_reserve_exhausted: context.is_trim_reserve_exhausted(),
                is_wal_exhausted: context.server.is_wal_exhausted,
                is_purge_expected: context.server.is_purge_expected(),
                window_bytes,
                digest_step_count,
                is_copy_paused: self.is_copy_paused,
                base_lane_count: context.server.link_shaper.lanes.count_lanes(),
                unconverted_region_count: if is_converting { context.io.count_unconverted_regions() } else { 0 },
                boot_id: Some(context.server.boot_id),
                is_verified: Some(local.is_verified),
                config_revision: Some(local.config.revision),
            };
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
                let read_back = match local.can_vote() {
                    true => ReadBack::NewVersions,
                    false if mutation::is_enabled(Mutation::SkipReadBack) => ReadBack::None,
                    false if local.coverage.is_old_data_trusted => ReadBack::NewVersionsAndSample,
                    false if let Some(learner) = &mut self.learner => {
                        learner.reads.start_read(local, ReadId::Digest(record.position.lsn), scope)
                    }
                    false => ReadBack::ALL_VERSIONS,
                };
                let job = Job::ComputeDigest(scope.clone(), read_back);
                context.io.start_job(tag, job);
                self.running_digest_count += 1;
                if let Some(learner) = &mut self.learner {
                    learner.handle_digest_start(scope);
                }
            }
        }
    }

    /// Repeats, at most once per heartbeat interval, the `SurrenderVote`, `SealReport` or `SuspectPrimary` that is due.
    fn report_to_controller(&mut self, local: &LocalState, context: &mut Context) {
        let config = &local.config;
        let replica_id = local.replica_id;
        let volume_id = config.volume_id;
        let epoch = config.epoch;
        let is_voter = config.find_member(replica_id).is_some_and(|member| member.has_vote);
        if !is_voter || epoch != local.header.sealed_epoch {
            return;
        }
        if let Some(primary) = config.find_primary_location().filter(|primary| primary.replica_id != replica_id)
            && self.liveness.is_heartbeat_overdue(context.server)
        {
            context.server.peers.expect_reply(context.server.now, NodeId::Server(primary.server_id));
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
                is_pinned: local.is_pinned_before(epoch),
            }),
            Some(primary) if primary.replica_id == replica_id || context.server.is_peer_silent(primary.server_id) => {
                ControlRequest::SuspectPrimary { volume_id, epoch, is_provisional: false }
            }
            Some(_) if self.is_primary_disconnected => {
                ControlRequest::SuspectPrimary { volume_id, epoch, is_provisional: true }
            }
            _ => {
                self.last_request = None;
                return;
            }
        };
        let now = context.server.now;
        let (first_time, repeat_time) =
            self.last_request.as_ref().filter(|last| last.0 == request).map_or((now, now), |last| (last.1, last.2));
        if now < repeat_time {
            return;
        }
        let is_heartbeat = context.server.poll_heartbeat(&mut self.heartbeat_interval);
        if is_heartbeat {
            let repeat_time = now + request.get_repeat_delay(now - first_time, context.server.timeouts.request_period);
            self.last_request = Some((request.clone(), first_time, repeat_time));
            context.send_to_controller(request);
        }
    }
}

/// A log within the receive window is always kept: without it, an elected backup could not catch up a member that lags.
fn is_over_budget(retained_bytes: u64, server: &crate::ServerState) -> bool {
    retained_bytes > server.limits.volume_retention_bytes
        || server.memory.get_total().retained_bytes > server.limits.server_retention_bytes
            && retained_bytes > server.limits.compute_guaranteed_retention_bytes(server.get_receive_window_bytes())
}

/// Makes the log a prefix of the new primary's. Returns false if the primary no longer retains a common record.
fn match_log(
    local: &mut LocalState,
    context: &mut Context,
    session: Session,
    history: &EpochHistory,
    last_lsn: Lsn,
) -> bool {
    let is_retained = |lsn: &Lsn| history.get_starts().first().is_some_and(|floor| floor.lsn <= *lsn);
    let Some(common_lsn) =
        local.log.find_common_lsn(history, last_lsn).filter(|lsn| is_retained(lsn) && local.can_vote())
    else {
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

/// Applies the records that the primary has committed. Unlike the reset for a session, this leaves the replica complete.
fn commit_former_member_log(local: &mut LocalState, context: &mut Context, history: &EpochHistory, commit_lsn: Lsn) {
    let is_idle_learner =
        local.config.find_learner(local.replica_id).is_some_and(|learner| learner.session_id.is_none());
    let common_lsn = local.log.find_common_lsn(history, commit_lsn);
    let Some(common_lsn) = common_lsn.filter(|_| is_idle_learner && local.can_vote()) else { return };
    // Another record is committed at the next LSN.
    if common_lsn < local.log.get_last_lsn().min(commit_lsn)
        && history.classify_position(local.log.get_position(common_lsn.next())) == RecordFate::Excluded
    {
        context.server.counters.log_truncations += 1;
        local.log.truncate(context, common_lsn);
    }
    local.log.commit_through(common_lsn);
    while local.log.apply_until_digest(context).is_some() {}
}
