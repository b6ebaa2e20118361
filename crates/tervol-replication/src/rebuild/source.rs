//! The primary's side of one rebuild session: start, copy, prove, complete.

use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use tervol_protocol::{
    BaseImage, BaseProgress, Bottleneck, ControlRequest, END_REGION, FollowerMessage, Lane, Learner, Lsn, Position,
    PrimaryMessage, Proof, REGION_BYTES, RebuildPhase, RebuildReport, RebuildState, RecordFate, SessionEndReason,
    StartRebuild, Timestamp,
};

use super::base_copy::{BackupSource, BaseCopy};
use super::pacing::SessionPacer;
use super::repair_wait::RepairWait;
use super::session_proof::{ProofDecision, SessionProof};
use super::watchdog::Watchdog;
use crate::link::{FollowerEndpoint, FollowerLink, LinkState};
use crate::local_state::LocalState;
use crate::{Context, JobOutput, ServerState};

/// Under an operator's rate limit, a lane may wait for this much of the server's other lanes.
const RATE_LIMIT_QUEUE_BYTES: u64 = 16 * REGION_BYTES;

#[derive(PartialEq)]
struct SessionProgress {
    phase: Discriminant<Phase>,
    trimmed_region: Option<u64>,
    copied_region: u64,
    written_bytes: u64,
    proof_progress_count: u64,
    quota_delay_time: Timestamp,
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
    /// Until `commit_lsn`, the backups have kept no record for the learner, and the learner none for them.
    Proven {
        proof: Proof,
        commit_lsn: Lsn,
    },
    Ended(SessionEndReason),
}

pub(crate) struct Rebuild {
    phase: Phase,
    recopy_regions: Option<std::ops::Range<u64>>,
    /// The learner's disk was full at the end of its previous session.
    pub was_learner_full: bool,
    base_lsn: Lsn,
    pub proof: SessionProof,
    pacer: SessionPacer,
    copy_wait: RepairWait,
    /// The learner lacks data, and its copy waits while [`LocalState::is_data_withheld_from`].
    pub is_copy_withheld: bool,
    base_progress: BaseProgress,
    peak_retained_bytes: u64,
    /// When a disk quota last delayed the learner or the primary's lane.
    quota_delay_time: Timestamp,
    watchdog: Watchdog<SessionProgress>,
    /// Watches `FollowerLink::digest_step_count` while the copy is done and no record can commit.
    read_watchdog: Watchdog<Option<u64>>,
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
        let proof = SessionProof::new(local, context, learner, link.endpoint.session.id);
        let mut rebuild = Self {
            phase: Phase::AwaitingCommit,
            recopy_regions: learner.recopy_regions.clone(),
            was_learner_full: false,
            base_lsn: Lsn(0),
            pacer: SessionPacer::new(proof.prover.total_region_count),
            proof,
            copy_wait: RepairWait::default(),
            is_copy_withheld: false,
            base_progress: BaseProgress::default(),
            peak_retained_bytes: 0,
            quota_delay_time: Timestamp::default(),
            watchdog: Watchdog::new(),
            read_watchdog: Watchdog::new(),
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
            history: local.log.get_history().clone(),
            recopy_regions: self.recopy_regions.clone(),
        });
        self.send_phase_request(context, link);
    }

    /// The learner has heard of a later commit than this replica did as a backup. Waiting for the commit of this epoch instead
    /// would take the eviction of an absent member.
    pub fn advance_base(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        committed: Position,
        epoch_start_lsn: Lsn,
    ) {
        if !matches!(&self.phase, Phase::Starting(start) if !start.is_base_current && start.base.lsn < committed.lsn) {
            return;
        }
        if committed.lsn < epoch_start_lsn
            && local.log.get_history().classify_position(committed) == RecordFate::Contained
        {
            local.log.commit_through(committed.lsn);
            self.set_base_lsn(local, context, link, false);
        } else {
            self.phase = Phase::AwaitingCommit;
            link.detach();
        }
    }

    /// Sends the message whose effect the current phase waits for.
    pub fn send_phase_request(&self, context: &mut Context, link: &FollowerLink) {
        let endpoint = &link.endpoint;
        match &self.phase {
            Phase::Starting(start) => {
                endpoint.send(context, Lane::Foreground, PrimaryMessage::StartRebuild(start.clone()))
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
            self.phase = Phase::Ended(reason);
            self.pacer = SessionPacer::new(0);
            link.detach();
            self.send_phase_request(context, link);
        }
    }

    fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    pub fn get_proof(&self) -> Option<Proof> {
        if let Phase::Proven { proof, .. } = self.phase { Some(proof) } else { None }
    }

    /// Returns the LSN that all followers must hold before the promotion, so that each can serve the others after an election.
    pub fn get_promotion_lsn(&self) -> Option<Lsn> {
        if let Phase::Proven { commit_lsn, .. } = self.phase { Some(commit_lsn) } else { None }
    }

    fn is_copying(&self) -> bool {
        matches!(&self.phase, Phase::Copying(copy) if copy.progress.copied_region < END_REGION)
    }

    /// Returns whether the session can make no more progress until records commit.
    pub fn is_commit_required(&self, server: &ServerState, link: &FollowerLink) -> bool {
        match self.phase {
            Phase::Starting(_) | Phase::Ended(_) => false,
            Phase::Copying(_) if self.is_copying() => self.is_copy_withheld,
            // The learner reads its blocks ahead of the digests.
            Phase::Copying(_) => {
                link.digest_step_count == Some(0) || self.read_watchdog.is_expired(server, server.timeouts.digest)
            }
            Phase::AwaitingCommit | Phase::Completing(_) | Phase::Proven { .. } => true,
        }
    }

    /// The lag beyond which the guest is paced.
    pub fn get_lag_target(&self, retention_bytes: u64, window_bytes: u64) -> u64 {
        self.pacer.compute_lag_target(self.is_copying(), retention_bytes, window_bytes)
    }

    /// `backup` is the backup that the controller chose to serve the base lane, if it is healthy.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        link: &mut FollowerLink,
        backup: Option<FollowerEndpoint>,
        commit_lsn: Lsn,
        message: FollowerMessage,
    ) {
        if message.find_quota_delay().is_some() {
            self.quota_delay_time = context.server.now;
            if matches!(self.phase, Phase::Starting(_)) {
                link.restart(context.server, LinkState::Starting, self.base_lsn);
            }
        }
        match (&mut self.phase, message) {
            (
                Phase::Starting(_),
                FollowerMessage::RebuildStarted {
                    verified_watermarks,
                    copied_watermarks,
                    is_suspect,
                    is_old_data_trusted,
                },
            ) => {
                self.proof.prover.is_old_data_read = !is_old_data_trusted;
                let watermarks = self.proof.accept_watermarks(verified_watermarks, copied_watermarks, is_suspect);
                let backup = backup.filter(|_| !self.proof.requires_primary_source());
                let image = BaseImage { base_lsn: self.base_lsn, watermarks };
                let mut copy = BaseCopy::new(link.endpoint, image, backup);
                if self.was_learner_full {
                    copy.send_trims_first(context.server);
                }
                self.phase = Phase::Copying(Box::new(copy));
                link.restart(context.server, LinkState::Streaming, self.base_lsn);
            }
            (Phase::Starting(start), FollowerMessage::RebuildRequired) if !start.is_base_current => {
                self.phase = Phase::AwaitingCommit;
                link.detach();
            }
            (Phase::Starting(_), FollowerMessage::LogUnconfirmed(position)) => {
                self.end_session(context, link, SessionEndReason::LogUnconfirmed { position });
            }
            (Phase::Starting(_), FollowerMessage::Quarantined) => {
                self.end_session(context, link, SessionEndReason::LearnerQuarantined);
            }
            (Phase::Starting(_), FollowerMessage::GapClosureMissed) => {
                self.end_session(context, link, SessionEndReason::GapClosureMissed);
            }
            (Phase::Starting(_), FollowerMessage::CommittedRecordMissing(position)) => {
                context.server.counters.rollbacks_detected += 1;
                self.end_session(context, link, SessionEndReason::CommittedRecordLost { position });
            }
            (Phase::Completing(proof), FollowerMessage::RebuildCompleted) => {
                self.phase = Phase::Proven { proof: *proof, commit_lsn }
            }
            // Once proven, the learner may already be a backup, which answers a repeated request this way.
            (Phase::Starting(_) | Phase::Copying(_) | Phase::Completing(_), FollowerMessage::SessionUnknown) => {
                self.end_session(context, link, SessionEndReason::Interrupted);
            }
            (Phase::Copying(copy), reply) => {
                if let Some(lane) = copy.get_local_lane() {
                    lane.handle_reply(context.server, reply);
                }
            }
            _ => {}
        }
    }

    pub fn handle_read_result(&mut self, local: &LocalState, first_block: u64, mut output: JobOutput) {
        if let Phase::Copying(copy) = &mut self.phase
            && let Some(lane) = copy.get_local_lane()
        {
            if let JobOutput::Versions { versions, .. } = &output
                && !lane.sends_only_trims
                && local.is_data_withheld_from(lane.endpoint.replica_id)
                && versions.runs.iter().any(|run| run.has_data)
            {
                self.is_copy_withheld = true;
                output = JobOutput::Unrepairable;
            }
            lane.handle_read_result(first_block, output);
        }
    }

    pub fn handle_base_progress(&mut self, context: &mut Context, lane_id: u64, progress: Option<BaseProgress>) {
        if let Phase::Copying(copy) = &mut self.phase {
            copy.handle_progress(context, lane_id, progress);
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
            Phase::AwaitingCommit | Phase::Ended(_) => {}
            _ if link.is_disk_full && link.had_free_space => {
                self.end_session(context, link, SessionEndReason::LearnerDiskFull)
            }
            _ if link.has_failed(context.server) => self.end_session(context, link, SessionEndReason::LearnerStalled),
            _ => self.peak_retained_bytes = self.peak_retained_bytes.max(local.log.get_retained_bytes()),
        }
        self.apply_proof_decisions(local, context, link);
        let backups = if self.proof.requires_primary_source() { &[] } else { backups };
        let is_waiting = self.advance_copy(local, context, link, progress, backups);
        self.advance_proof(local, context, link, progress);
        let is_read_ahead_due = !progress.can_commit && matches!(self.phase, Phase::Copying(_)) && !self.is_copying();
        self.read_watchdog.record_progress(context.server.now, is_read_ahead_due.then_some(link.digest_step_count));
        let is_promotion_delayed = self.get_proof().is_some() && !progress.is_promotion_due;
        self.check_progress(context, link, progress.can_commit && !is_promotion_delayed && !self.is_copy_withheld);
        let is_repair_pending = self.copy_wait.is_waiting() || self.proof.is_waiting_for_repair();
        is_waiting || is_repair_pending && matches!(self.phase, Phase::Copying(_))
    }

    /// Ends a session that is stuck for any reason. While it must wait for other replicas, a restart would only discard its copy.
    fn check_progress(&mut self, context: &mut Context, link: &mut FollowerLink, can_progress: bool) {
        let server = &*context.server;
        let progress = SessionProgress {
            phase: discriminant(&self.phase),
            trimmed_region: if let Phase::Copying(copy) = &self.phase { copy.find_trimmed_region() } else { None },
            copied_region: self.base_progress.copied_region,
            written_bytes: self.base_progress.written_bytes,
            proof_progress_count: self.proof.prover.get_progress_count(),
            quota_delay_time: self.quota_delay_time,
            log_lane_bytes: link.is_congested(server).then_some(link.acknowledged_bytes),
        };
        self.watchdog.record_progress(server.now, can_progress.then_some(progress));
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
        let limits = self.pacer.compute_base_limits(local, context, link, progress.can_commit, &copy.progress);
        let is_waiting = copy.drive_senders(local, context, limits, backups);
        copy.announce_progress(context, self.proof.prover.total_region_count);
        self.base_progress = copy.progress;
        if copy.get_local_lane().is_some_and(|lane| lane.is_reading()) && context.io.is_delayed_by_quota() {
            self.quota_delay_time = context.server.now;
        }
        let was_withheld = self.is_copy_withheld;
        self.is_copy_withheld = was_withheld && local.is_data_withheld_from(link.endpoint.replica_id);
        let is_retry_due = self.copy_wait.poll_retry(context.server.now) || was_withheld;
        match copy.get_local_lane() {
            _ if self.is_copy_withheld => {}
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
        let is_timed_out = self.proof.prover.poll_timeout(context, delivered_lsn);
        if is_timed_out {
            return self.end_session(context, link, SessionEndReason::ProofTimeout);
        }
        if progress.can_sequence {
            self.proof.sequence_digests(local, context, copy.progress.copied_region);
        }
    }

    fn apply_proof_decisions(&mut self, local: &mut LocalState, context: &mut Context, link: &mut FollowerLink) {
        while matches!(self.phase, Phase::Copying(_))
            && let Some(decision) = self.proof.poll_decision(local, context)
        {
            match decision {
                ProofDecision::RegionsProved { end_region } => {
                    link.endpoint.send(context, Lane::Foreground, PrimaryMessage::Verified { end_region });
                }
                ProofDecision::Complete { target_lsn, digest } => {
                    let FollowerEndpoint { replica_id, session, .. } = link.endpoint;
                    self.phase =
                        Phase::Completing(Proof { replica_id, session, base_lsn: self.base_lsn, target_lsn, digest });
                    self.send_phase_request(context, link);
                }
                ProofDecision::Failed(reason) => self.end_session(context, link, reason),
            }
        }
    }

    pub fn send_log(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        retention_bytes: u64,
    ) {
        let copy = if let Phase::Copying(copy) = &self.phase { Some(&copy.progress) } else { None };
        self.pacer.send_log(local, context, link, copy, retention_bytes);
    }

    pub fn get_report(&self, local: &LocalState, link: &FollowerLink, is_guest_paced: bool) -> Option<RebuildReport> {
        let phase = match self.phase {
            Phase::AwaitingCommit | Phase::Starting(_) => RebuildPhase::Starting,
            Phase::Copying(_) if self.is_copying() => RebuildPhase::Copying,
            Phase::Copying(_) | Phase::Completing(_) => RebuildPhase::Proving,
            Phase::Proven { .. } => RebuildPhase::Promoting,
            Phase::Ended(_) => return None,
        };
        Some(RebuildReport {
            replica_id: link.endpoint.replica_id,
            session: link.endpoint.session,
            is_waiting_for_learner_digest: self.proof.prover.is_waiting_for_followers(),
            state: RebuildState {
                phase,
                base_lsn: self.base_lsn,
                transferred_bytes: self.base_progress.written_bytes,
                log_lane_bytes: link.acknowledged_bytes,
                completed_bytes: self.base_progress.sent_region_count * REGION_BYTES,
                total_bytes: self.proof.prover.total_region_count.max(self.base_progress.sent_region_count)
                    * REGION_BYTES,
                proved_bytes: self.proof.prover.verified_region_count * REGION_BYTES,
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
    /// A proven learner waits for no follower and for no comparison.
    pub is_promotion_due: bool,
}
