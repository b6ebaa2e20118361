//! The primary's side of one rebuild session: start, copy, prove, complete.

use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use tervol_protocol::{
    BaseImage, BaseLimits, BaseProgress, BlockVersions, Bottleneck, ControlRequest, DigestAudience, DigestScope,
    END_REGION, FollowerMessage, Lane, Learner, Lsn, Member, PrimaryMessage, Proof, ProofTag, REGION_BYTES,
    RebuildPhase, RebuildReport, RebuildState, ReplicaId, Session, SessionEndReason, StartRebuild, Watermark,
};

use super::checkpoints::LearnerCheckpoints;
use super::delegation::{BackupSource, BaseCopy};
use super::disputes::{are_disputes_stored, record_dispute};
use super::log_lane::Coalescer;
use super::mismatch::Mismatch;
use super::proof::{Prover, Verdict};
use super::repair_wait::RepairWait;
use super::watchdog::Watchdog;
use super::watermarks::{compute_copy_watermarks, find_watermark};
use crate::link::{FollowerEndpoint, FollowerLink, LinkState};
use crate::local_state::LocalState;
use crate::log::contradicts_history;
use crate::{Context, JobOutput};

/// How far the copy may run ahead of the proof while records commit.
const MAX_UNVERIFIED_REGIONS: u64 = 256;
/// At least one digest's regions, or the proof could never start.
const MIN_UNVERIFIED_REGIONS: u64 = 4;

const MIN_BACKLOG_WINDOW_BYTES: u64 = 32 << 10;
const BACKLOG_STEP_BYTES: u64 = 8 << 10;

/// Under an operator's rate limit, a lane may wait for this much of the server's other lanes.
const RATE_LIMIT_QUEUE_BYTES: u64 = 16 * REGION_BYTES;

#[derive(PartialEq)]
struct SessionProgress {
    phase: Discriminant<Phase>,
    copied_region: u64,
    written_bytes: u64,
    proof_progress_count: u64,
    /// Counts only while the log lane is congested, because the base lane then yields to it.
    log_lane_bytes: Option<u64>,
}

enum Phase {
    /// No base LSN is known to be at least every stamp on the learner until a record of this epoch commits.
    AwaitingCommit,
    Starting(StartRebuild),
    /// Lasts until the barrier matches; the base lane is idle once the copy is done.
    Copying(Box<BaseCopy>),
    /// The learner makes its completeness durable.
    Completing(Proof),
    Proven(Proof),
    /// Has ended. It reports that once the controller has stored the disputes, so that no failover forgets a reported one.
    StoringDisputes {
        reason: SessionEndReason,
        wrong_member: Option<ReplicaId>,
    },
    Ended(SessionEndReason),
}

pub(crate) struct Rebuild {
    phase: Phase,
    recopy_regions: Option<std::ops::Range<u64>>,
    base_lsn: Lsn,
    pub prover: Prover,
    /// An earlier proof has failed. So the primary sends the base lane, and all members hash all data.
    is_witnessed: bool,
    learner_watermarks: Vec<Watermark>,
    copied_watermarks: Vec<Watermark>,
    /// A member whose content the proof has shown to be wrong.
    pub wrong_member: Option<ReplicaId>,
    /// Set while the session only looks for further differences between a former member and the members.
    deferred_end_reason: Option<SessionEndReason>,
    initial_members: Vec<Member>,
    checkpoints: LearnerCheckpoints,
    copy_wait: RepairWait,
    proof_wait: RepairWait,
    coalescer: Coalescer,
    /// The guest wrote faster than the lane could carry, and the lane has not caught up since.
    is_guest_limited: bool,
    base_progress: BaseProgress,
    peak_retained_bytes: u64,
    watchdog: Watchdog<SessionProgress>,
}

impl Rebuild {
    pub fn new(
        local: &LocalState,
        context: &mut Context,
        learner: &Learner,
        link: &mut FollowerLink,
        is_epoch_committed: bool,
    ) -> Self {
        context.server.counters.rebuilds_started += 1;
        let learner_id = learner.location.replica_id;
        let is_outvoted = (local.disputes.iter())
            .filter(|dispute| dispute.is_decided && dispute.excludes_replica(learner_id))
            .any(|dispute| dispute.minority_ids.is_empty() || dispute.minority_ids.contains(&learner_id));
        let is_witnessed = local.config.has_failed_proof || is_outvoted;
        let create_audience = if is_witnessed { DigestAudience::LearnerAndMembers } else { DigestAudience::Learner };
        let audience = create_audience(link.endpoint.session.id);
        let mut rebuild = Self {
            phase: Phase::AwaitingCommit,
            recopy_regions: learner.recopy_regions.clone(),
            base_lsn: Lsn(0),
            prover: Prover::new(context, audience, vec![local.replica_id, learner.location.replica_id]),
            is_witnessed,
            learner_watermarks: Vec::new(),
            copied_watermarks: Vec::new(),
            wrong_member: None,
            deferred_end_reason: None,
            initial_members: local.config.members.clone(),
            copy_wait: RepairWait::default(),
            proof_wait: RepairWait::default(),
            checkpoints: LearnerCheckpoints::default(),
            coalescer: Coalescer::default(),
            is_guest_limited: false,
            base_progress: BaseProgress::default(),
            peak_retained_bytes: 0,
            watchdog: Watchdog::new(),
        };
        link.detach();
        if is_epoch_committed || !local.log.is_recovering() {
            rebuild.set_base_lsn(local, context, link, is_epoch_committed);
        }
        rebuild
    }

    fn set_base_lsn(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        is_base_current: bool,
    ) {
        self.base_lsn = local.log.get_commit_lsn();
        link.restart(context.server, LinkState::Starting, self.base_lsn);
        self.phase = Phase::Starting(StartRebuild {
            base: local.log.get_position(self.base_lsn),
            state: local.log.compute_state(self.base_lsn),
            is_base_current,
            history: local.log.list_full_history(),
            recopy_regions: self.recopy_regions.clone(),
        });
        self.send_phase_request(context, link);
    }

    /// Sends the message whose effect the current phase waits for.
    pub fn send_phase_request(&self, context: &mut Context, link: &FollowerLink) {
        let endpoint = &link.endpoint;
        match &self.phase {
            Phase::Starting(start) => {
                endpoint.send(context, Lane::Foreground, PrimaryMessage::StartRebuild(start.clone()))
            }
            Phase::Copying(_) if let Some(end_region) = self.checkpoints.find_newest_region() => {
                endpoint.send(context, Lane::Foreground, PrimaryMessage::SaveProgress { end_region })
            }
            Phase::Completing(_) => endpoint.send(context, Lane::Foreground, PrimaryMessage::CompleteRebuild),
            Phase::Ended(reason) => context.send_to_controller(ControlRequest::SessionEnded {
                volume_id: endpoint.volume_id,
                replica_id: endpoint.replica_id,
                session: endpoint.session,
                reason: reason.clone(),
            }),
            _ => {}
        }
    }

    pub fn end_session(&mut self, context: &mut Context, link: &mut FollowerLink, reason: SessionEndReason) {
        if !self.has_ended() {
            context.server.counters.rebuilds_interrupted += 1;
            context.server.counters.rebuilds_stalled += u64::from(reason == SessionEndReason::NoProgress);
            self.phase = match self.deferred_end_reason.take() {
                Some(reason) => Phase::StoringDisputes { reason, wrong_member: None },
                None => Phase::Ended(reason),
            };
            self.coalescer = Coalescer::default();
            link.detach();
            self.send_phase_request(context, link);
        }
    }

    fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::StoringDisputes { .. } | Phase::Ended(_))
    }

    /// Returns `None` unless two of the current members have confirmed all that the learner has copied so far.
    fn find_proof_tag(&self, local: &LocalState) -> Option<ProofTag> {
        match self.prover.watermarks[..] {
            _ if self.prover.has_unwitnessed_match || self.initial_members != local.config.members => None,
            [] | [Watermark { lsn: Lsn(0), .. }] => Some(ProofTag::AllDataWitnessed),
            [_] => Some(ProofTag::ChangesWitnessed),
            // An earlier session has proved some regions.
            _ => None,
        }
    }

    pub fn get_proof(&self) -> Option<Proof> {
        if let Phase::Proven(proof) = self.phase { Some(proof) } else { None }
    }

    fn is_copying(&self) -> bool {
        matches!(&self.phase, Phase::Copying(copy) if copy.progress.copied_region < END_REGION)
    }

    /// Returns whether the session can make no more progress until records commit.
    pub fn is_commit_required(&self) -> bool {
        !matches!(self.phase, Phase::Starting(_)) && !self.has_ended() && !self.is_copying()
    }

    /// The lag beyond which the guest is paced. If the guest outruns the lane, it is small at the end, so that the
    /// learner catches up.
    pub fn get_lag_target(&self, retention_bytes: u64, window_bytes: u64) -> u64 {
        if self.is_copying() || !self.is_guest_limited {
            retention_bytes / 2
        } else {
            window_bytes.min(retention_bytes / 2)
        }
    }

    /// `backup` is the backup that the controller chose to serve the base lane, if it is healthy.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        link: &mut FollowerLink,
        backup: Option<FollowerEndpoint>,
        message: FollowerMessage,
    ) {
        match (&mut self.phase, message) {
            (
                Phase::Starting(_),
                FollowerMessage::RebuildStarted { verified_watermarks, copied_watermarks, is_suspect },
            ) => {
                if !is_suspect && !self.is_witnessed {
                    self.prover.watermarks = verified_watermarks.clone();
                }
                self.learner_watermarks = verified_watermarks;
                self.copied_watermarks = copied_watermarks;
                // The primary may have been the source of an unproved copy.
                if !self.copied_watermarks.is_empty() {
                    self.prover.include_witnesses();
                }
                let watermarks = match self.is_witnessed {
                    true => self.learner_watermarks.clone(),
                    false => compute_copy_watermarks(&self.learner_watermarks, &self.copied_watermarks),
                };
                let backup = backup.filter(|_| !self.is_witnessed);
                let image =
                    BaseImage { base_lsn: self.base_lsn, watermarks, region_count: self.prover.total_region_count };

                self.phase = Phase::Copying(Box::new(BaseCopy::new(context.server, link.endpoint, image, backup)));
                link.restart(context.server, LinkState::Streaming, self.base_lsn);
            }
            (Phase::Starting(start), FollowerMessage::RebuildRequired) if !start.is_base_current => {
                self.phase = Phase::AwaitingCommit;
                link.detach();
            }
            // A learner of an earlier build takes a gap in the history for another epoch.
            (Phase::Starting(start), FollowerMessage::CommittedRecordMissing(position))
                if !contradicts_history(position, &start.history) =>
            {
                self.end_session(context, link, SessionEndReason::Interrupted);
            }
            (Phase::Starting(_), FollowerMessage::CommittedRecordMissing(position)) => {
                context.server.counters.rollbacks_detected += 1;
                self.end_session(context, link, SessionEndReason::CommittedRecordLost { position });
            }
            (Phase::Completing(proof), FollowerMessage::RebuildCompleted) => self.phase = Phase::Proven(*proof),
            // Once proven, the learner may already be a backup, which answers a repeated request this way.
            (Phase::Starting(_) | Phase::Copying(_) | Phase::Completing(_), FollowerMessage::SessionUnknown) => {
                self.end_session(context, link, SessionEndReason::Interrupted);
            }
            (Phase::Copying(_), FollowerMessage::ProgressSaved { end_region }) => {
                self.checkpoints.record_saved_region(end_region)
            }
            (Phase::Copying(copy), reply) => {
                if let Some(lane) = copy.get_local_lane() {
                    lane.handle_reply(context.server, reply);
                }
            }
            _ => {}
        }
    }

    pub fn handle_read_result(&mut self, first_block: u64, output: JobOutput) {
        if let Phase::Copying(copy) = &mut self.phase
            && let Some(lane) = copy.get_local_lane()
        {
            lane.handle_read_result(first_block, output);
        }
    }

    /// Returns what the base lane read on the primary for the digest at `lsn`, if that is one of this session.
    pub fn take_known_versions(&mut self, lsn: Lsn, scope: &DigestScope) -> Option<Vec<BlockVersions>> {
        let (Phase::Copying(copy), DigestScope::Content { regions, .. }) = (&mut self.phase, scope) else {
            return None;
        };
        let known_versions = copy.get_local_lane()?.known_versions.as_mut()?;
        self.prover.is_waiting_for(lsn).then(|| known_versions.take_versions(regions.clone()))
    }

    pub fn handle_base_progress(&mut self, context: &mut Context, progress: Option<BaseProgress>) {
        if let Phase::Copying(copy) = &mut self.phase {
            copy.handle_progress(context.server, progress);
        }
    }

    /// Returns true if the base lane waits for the operator's rate limit, or the session for a repair.
    pub fn drive_session(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        progress: CommitProgress,
        backups: &[BackupSource],
    ) -> bool {
        match self.phase {
            Phase::AwaitingCommit if progress.is_epoch_committed => self.set_base_lsn(local, context, link, true),
            Phase::AwaitingCommit | Phase::StoringDisputes { .. } | Phase::Ended(_) => {}
            _ if link.is_disk_full && link.had_free_space => {
                self.end_session(context, link, SessionEndReason::LearnerDiskFull)
            }
            _ if link.has_failed(context.server) => self.end_session(context, link, SessionEndReason::LearnerStalled),
            _ => self.peak_retained_bytes = self.peak_retained_bytes.max(local.log.get_retained_bytes()),
        }
        self.handle_verdicts(local, context, link);
        if let Phase::StoringDisputes { reason, wrong_member } = &self.phase
            && are_disputes_stored(local)
        {
            self.wrong_member = self.wrong_member.or(*wrong_member);
            self.phase = Phase::Ended(reason.clone());
            self.send_phase_request(context, link);
        }
        let backups = if self.is_witnessed { &[] } else { backups };
        let is_waiting = self.advance_copy(local, context, link, progress, backups);
        self.advance_proof(local, context, link, progress);
        self.check_progress(context, link, progress.can_commit);
        let is_repair_pending = self.copy_wait.is_waiting() || self.proof_wait.is_waiting();
        is_waiting || is_repair_pending && matches!(self.phase, Phase::Copying(_))
    }

    /// Ends a session that is stuck for any reason. Without commits it must wait, and a restart would discard its copy.
    fn check_progress(&mut self, context: &mut Context, link: &mut FollowerLink, can_commit: bool) {
        let server = &*context.server;
        let progress = SessionProgress {
            phase: discriminant(&self.phase),
            copied_region: self.base_progress.copied_region,
            written_bytes: self.base_progress.written_bytes,
            proof_progress_count: self.prover.get_progress_count(),
            log_lane_bytes: link.is_congested(server).then_some(link.acknowledged_bytes),
        };
        self.watchdog.record_progress(server.now, can_commit.then_some(progress));
        let queue_seconds = server.settings.max_bytes_per_second.map_or(0, |rate| RATE_LIMIT_QUEUE_BYTES / rate.max(1));
        let timeout = server.timeouts.rebuild_progress + Duration::from_secs(queue_seconds);
        if self.watchdog.is_expired(server, timeout) {
            self.end_session(context, link, SessionEndReason::NoProgress);
        }
    }

    fn advance_copy(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        progress: CommitProgress,
        backups: &[BackupSource],
    ) -> bool {
        let Phase::Copying(copy) = &mut self.phase else { return false };
        // An interruption resends what is unverified, so that is 3% of the volume unless the log lane delays the proof.
        let is_proof_delayed = self.is_guest_limited || self.coalescer.is_delaying();
        let max_unverified_count = match (progress.can_commit, is_proof_delayed) {
            (false, _) => u64::MAX,
            (true, true) => MAX_UNVERIFIED_REGIONS,
            (true, false) => {
                (self.prover.total_region_count * 3 / 100).clamp(MIN_UNVERIFIED_REGIONS, MAX_UNVERIFIED_REGIONS)
            }
        };
        let limits = BaseLimits {
            log_lane_bytes: link.acknowledged_bytes,
            is_log_lane_congested: link.is_congested(context.server),
            is_urgent: local.config.has_rebuild_priority || !progress.can_commit || local.config.members.len() < 2,
            verified_region: self.checkpoints.find_oldest_region().unwrap_or(self.prover.verified_region),
            max_unverified_count,
        };
        // Without commits the proof waits for the whole copy, so keeping the first reads would only hold memory.
        if let Some(lane) = copy.get_local_lane().filter(|_| !progress.can_commit) {
            lane.known_versions = None;
        }
        let is_waiting = copy.drive_sender(local, context, limits, backups);
        self.base_progress = copy.progress;
        // A copy must agree with a member other than its source, or the two could later outvote an intact one.
        if copy.get_local_lane().is_some() {
            self.prover.include_witnesses();
        }
        let is_retry_due = self.copy_wait.poll_retry(context.server.now);
        match copy.get_local_lane() {
            Some(lane) if is_retry_due => lane.repeat_failed_reads(context),
            Some(lane)
                if lane
                    .failed_reads
                    .first()
                    .is_some_and(|block| !self.copy_wait.schedule_retry(context.server, *block)) =>
            {
                self.end_session(context, link, SessionEndReason::SourceDamaged)
            }
            Some(lane) if lane.is_timed_out(context.server) => {
                self.end_session(context, link, SessionEndReason::BaseLaneTimeout)
            }
            _ => {}
        }
        is_waiting
    }

    fn advance_proof(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        progress: CommitProgress,
    ) {
        let Phase::Copying(copy) = &self.phase else { return };
        let delivered_lsn = link.acknowledged_lsn.min(local.log.get_applied_lsn());
        let is_timed_out = self.prover.poll_timeout(context, delivered_lsn);
        if is_timed_out {
            return self.end_session(context, link, SessionEndReason::ProofTimeout);
        }
        self.proof_wait.poll_retry(context.server.now);
        if progress.can_sequence && !self.proof_wait.is_waiting() {
            // Digests queued behind a long log lane, or behind writes that wait for overwrites, need a deeper
            // pipeline to keep up with the copy.
            let lag_bytes = local.log.count_bytes_after(link.acknowledged_lsn);
            let is_delayed = lag_bytes > context.server.limits.window_bytes || self.coalescer.is_delaying();
            let max_pending = if is_delayed { MAX_UNVERIFIED_REGIONS as usize } else { 6 };
            self.prover.sequence_digests(local, context, copy.progress.copied_region, max_pending);
            if self.prover.is_barrier_due() {
                self.prover.sequence_barrier(local, context);
            }
        }
    }

    fn handle_verdicts(&mut self, local: &mut LocalState, context: &mut Context, link: &mut FollowerLink) {
        while matches!(self.phase, Phase::Copying(_))
            && let Some(verdict) = self.prover.poll_verdict()
        {
            let (replica_id, session): (_, Session) = (link.endpoint.replica_id, link.endpoint.session);
            match verdict {
                Verdict::RegionsMatch { end_region } if self.deferred_end_reason.is_some() => {
                    self.continue_scan(local, context, link, end_region)
                }
                Verdict::RegionsMatch { end_region } => {
                    // The learner keeps two watermarks, so the next session does not take this one for witnessed.
                    let end_region = end_region.min(END_REGION - u64::from(self.find_proof_tag(local).is_none()));
                    let Prover { verified_region_count, total_region_count, .. } = self.prover;
                    let is_checkpoint_due =
                        self.checkpoints.record_verified_region(end_region, verified_region_count, total_region_count);
                    if is_checkpoint_due {
                        self.send_phase_request(context, link);
                    } else {
                        link.endpoint.send(context, Lane::Foreground, PrimaryMessage::Verified { end_region });
                    }
                }
                Verdict::BarrierMatches { lsn: target_lsn, digest } => {
                    let proof = Proof { replica_id, session, base_lsn: self.base_lsn, target_lsn, digest };
                    self.phase = Phase::Completing(self.find_proof_tag(local).map_or(proof, |tag| proof.with_tag(tag)));
                    self.send_phase_request(context, link);
                }
                Verdict::Differs(mismatch) => self.handle_mismatch(local, context, link, &mismatch),
            }
        }
    }

    fn handle_mismatch(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        mismatch: &Mismatch,
    ) {
        let is_new_copy = find_watermark(&self.learner_watermarks, mismatch.get_regions().start).lsn == Lsn(0);
        // Any other digest omits old data and may span many regions. A witnessed session follows it.
        if is_new_copy {
            record_dispute(local, context, &mismatch.exclude_learner());
        } else if self.is_witnessed {
            record_dispute(local, context, mismatch);
        }
        let is_primary_damaged = mismatch.answers[0].1.is_none();
        context.server.counters.digest_mismatches += u64::from(!is_primary_damaged);
        // A learner that cannot read what it has just written fails its proof. Other damage has started a repair.
        let unproved_watermarks = &self.copied_watermarks;
        let is_earlier_copy =
            !is_new_copy || find_watermark(unproved_watermarks, mismatch.get_regions().start).lsn > Lsn(0);
        let is_repairable =
            is_primary_damaged || mismatch.answers[1].1.is_none() && (self.is_witnessed || is_earlier_copy);
        if is_repairable && self.proof_wait.schedule_retry(context.server, self.prover.verified_region) {
            return self.prover.rewind_to(mismatch);
        }
        let (reason, wrong_member) = match self.is_witnessed {
            true => mismatch.judge_witnessed_proof(is_new_copy),
            false => (mismatch.judge_first_proof(is_new_copy), None),
        };
        self.deferred_end_reason.get_or_insert(reason);
        if wrong_member.is_none() && self.is_witnessed && !is_new_copy {
            return self.continue_scan(local, context, link, mismatch.get_regions().end);
        }
        self.end_session(context, link, SessionEndReason::Interrupted);
        // A member that has lost writes must stop serving even if no controller answers.
        if mismatch.find_dispute().is_none_or(|dispute| dispute.is_decided) {
            self.wrong_member = wrong_member;
        } else if let Phase::StoringDisputes { wrong_member: pending_member, .. } = &mut self.phase {
            *pending_member = wrong_member;
        }
    }

    /// A learner in an undecided dispute may have the only right copy of further regions. So one of its sessions compares
    /// those after `end_region` too, without advancing its watermarks. Any other session ends with `deferred_end_reason`.
    fn continue_scan(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        end_region: u64,
    ) {
        let learner_id = link.endpoint.replica_id;
        let is_scan_due = !local.scanned_learner_ids.contains(&learner_id)
            && local.disputes.iter().any(|dispute| !dispute.is_decided && dispute.has_replica(learner_id));
        self.prover.verified_region = end_region;
        if is_scan_due && end_region == END_REGION {
            local.scanned_learner_ids.retain(|id| local.config.find_learner(*id).is_some());
            local.scanned_learner_ids.push(learner_id);
        }
        if !is_scan_due || end_region == END_REGION {
            self.end_session(context, link, SessionEndReason::Interrupted);
        }
    }

    /// Sends the log lane's records. Only overwrites found during the copy cause an omission, so every omitted
    /// record and its overwrite precede the barrier.
    pub fn send_log(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        retention_bytes: u64,
    ) {
        self.is_guest_limited |= link.get_lag_bytes(&local.log) > retention_bytes / 2;
        self.is_guest_limited &= link.acknowledged_lsn < local.log.get_commit_lsn();
        let mut sendable_lsn = local.log.get_last_lsn();
        if self.is_copying() && context.server.settings.is_coalescing_enabled {
            self.coalescer.scan_committed_records(&local.log, link.sent_lsn);
            let max_delay_bytes = (retention_bytes / 3).min(self.prover.total_region_count * REGION_BYTES / 16);
            sendable_lsn = self.coalescer.get_sendable_lsn(&local.log, context.server, link.sent_lsn, max_delay_bytes);
        }
        // A backlog, such as the writes that waited for overwrites, drains in small steps while the link is free.
        // It is not held back once it has grown so long that the guest is paced.
        let server = &*context.server;
        let step_limit_bytes = match server.is_link_paced() {
            false => u64::MAX,
            true if server.link_shaper.has_spare_egress(server.now) => {
                link.get_in_flight_bytes() + 2 * BACKLOG_STEP_BYTES
            }
            true => BACKLOG_STEP_BYTES,
        };
        let backlog_window_bytes = match &self.phase {
            Phase::Copying(copy) if !self.is_guest_limited => {
                (copy.progress.window_bytes / 2).max(MIN_BACKLOG_WINDOW_BYTES).min(step_limit_bytes)
            }
            _ => u64::MAX,
        };
        link.send_records(&local.log, context, sendable_lsn, backlog_window_bytes, |record| {
            self.coalescer.reduce_record(record)
        });
    }

    pub fn get_report(&self, local: &LocalState, link: &FollowerLink, is_guest_paced: bool) -> Option<RebuildReport> {
        let phase = match self.phase {
            Phase::AwaitingCommit | Phase::Starting(_) => RebuildPhase::Starting,
            Phase::Copying(_) if self.is_copying() => RebuildPhase::Copying,
            Phase::Copying(_) | Phase::Completing(_) => RebuildPhase::Proving,
            Phase::Proven(_) => RebuildPhase::Promoting,
            Phase::StoringDisputes { .. } | Phase::Ended(_) => return None,
        };
        Some(RebuildReport {
            replica_id: link.endpoint.replica_id,
            session: link.endpoint.session,
            state: RebuildState {
                phase,
                base_lsn: self.base_lsn,
                transferred_bytes: self.base_progress.written_bytes,
                log_lane_bytes: link.acknowledged_bytes,
                completed_bytes: self.base_progress.sent_region_count * REGION_BYTES,
                total_bytes: self.prover.total_region_count.max(self.base_progress.sent_region_count) * REGION_BYTES,
                retained_log_bytes: local.log.get_retained_bytes(),
                peak_retained_log_bytes: self.peak_retained_bytes,
                is_guest_paced,
                bottleneck: if self.is_copying() { self.base_progress.bottleneck } else { Bottleneck::Proof },
            },
        })
    }
}

/// What the primary's log can do at the moment.
#[derive(Clone, Copy)]
pub(crate) struct CommitProgress {
    pub is_epoch_committed: bool,
    /// Enough members are responsive to commit a new record.
    pub can_commit: bool,
    /// No handover waits for the log to drain.
    pub can_sequence: bool,
}
