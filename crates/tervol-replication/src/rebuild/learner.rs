//! The learner's side of one rebuild session.

use std::collections::BTreeMap;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    ClusterVersion, Coverage, DigestScope, END_REGION, EpochHistory, FollowerMessage, Lsn, PrimaryMessage, QuotaDelay,
    RecordFate, Sharing, StartRebuild, Watermark,
};

use super::checkpoints::CheckpointSchedule;
use super::read_progress::{ReadId, SessionReads, can_resume_read};
use super::receiver::BaseReceiver;
use super::watermarks;
use crate::local_state::LocalState;
use crate::upstream::Upstream;
use crate::{Context, Counters, Job, JobOutput, JobTag, ServerState};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Waits until the reset is durable.
    Resetting,
    Copying,
    /// Has reached the barrier record.
    Proving,
    /// Waits until its completeness is durable.
    Completing,
    Complete,
}

pub(crate) struct Learner {
    upstream: Upstream,
    phase: Phase,
    pub receiver: BaseReceiver,
    pub reads: SessionReads,
    checkpoints: CheckpointSchedule,
    base_lsn: Lsn,
    delay_report_interval: Option<u64>,
}

impl Learner {
    /// Drops the unapplied log and fixes the watermarks. The controller must have admitted this session, so a
    /// member of the in-sync set is never reset.
    pub fn start_session(
        local: &mut LocalState,
        context: &mut Context,
        upstream: Upstream,
        start: StartRebuild,
    ) -> Option<Self> {
        let session = upstream.session;
        let admitted_id = local.config.find_learner(local.replica_id)?.session_id;
        if admitted_id != Some(session.id) || local.config.epoch != session.epoch {
            context.server.counters.stale_session_messages_at_follower += 1;
            return None;
        }
        if let Some(refusal) = find_reset_refusal(local, &start.history) {
            upstream.send(local, context, refusal);
            return None;
        }
        // Every stamp on disk must be at most the base LSN, because the log lane overwrites without a comparison.
        // A complete log may also have committed records after a base that is not current, which the reset must not drop.
        // After a restart, the data of a block may be that of a later committed record, which the log lane then writes again.
        let is_tail_irrelevant = start.is_base_current || !local.coverage.is_complete;
        let highest_stamp = if is_tail_irrelevant { local.log.get_applied_lsn() } else { local.log.get_last_lsn() };
        if highest_stamp > start.base.lsn {
            let is_commit_known =
                !start.is_base_current && is_tail_irrelevant && context.server.cluster_version >= ClusterVersion::V8;
            let refusal = match is_commit_known {
                true => FollowerMessage::BaseOutdated(local.log.get_position(highest_stamp)),
                false => FollowerMessage::RebuildRequired,
            };
            upstream.send(local, context, refusal);
            return None;
        }
        // This log may hold the only intact copy of a saved write, so the reset drops no record that is known to be committed.
        if let Some(lsn) =
            local.log.find_common_lsn(&start.history, start.base.lsn).filter(|_| local.coverage.is_complete)
        {
            local.log.commit_through(lsn);
            while local.log.apply_until_digest(context).is_some() {}
        }
        let recopy_regions = start.recopy_regions.unwrap_or_default();
        let is_copy_trusted = recopy_regions.is_empty() && !local.config.has_failed_proof;
        let watermarks = watermarks::freeze_watermarks(&local.coverage, local.log.get_applied_lsn(), recopy_regions);
        if would_overwrite_divergent_copy(local, &watermarks) {
            upstream.send(local, context, FollowerMessage::SessionUnknown);
            return None;
        }
        if local.is_quarantined && !mutation::is_enabled(Mutation::ResetUnconfirmedLog) {
            upstream.send(local, context, FollowerMessage::Quarantined);
            return None;
        }
        // The base would make those of its versions live again that a missed rollback has discarded.
        if local.log.get_applied_lsn() < start.state.catalog.get_gap_closure_lsn()
            && context.io.count_allocated_regions() > 0
        {
            upstream.send(local, context, FollowerMessage::GapClosureMissed);
            return None;
        }
        let copied_watermarks = if is_copy_trusted { local.coverage.copied_watermarks.clone() } else { Vec::new() };
        let is_resumed = !local.coverage.is_complete
            && watermarks.iter().chain(&copied_watermarks).any(|watermark| watermark.lsn.0 > 0);
        context.server.counters.rebuilds_resumed += u64::from(is_resumed);
        if !can_resume_read(local, context.server.now) {
            local.read_regions.clear();
        }
        local.coverage = Coverage {
            session,
            verified_region: 0,
            verified_watermarks: watermarks,
            copied_watermarks,
            is_complete: false,
            is_old_data_trusted: super::trust::can_trust_old_data(local, context),
        };
        local.pin = None;
        local.log.reset(start.base, start.state.clone());
        local.log.extend_history(&start.history);
        context.io.reset_replica(start.base, start.state, local.coverage.clone());
        inherit_local_snapshot(local, context);
        let mut learner = Self {
            upstream,
            phase: Phase::Resetting,
            receiver: BaseReceiver::new(session),
            reads: SessionReads::new(session),
            checkpoints: CheckpointSchedule::new(context.server.now),
            base_lsn: start.base.lsn,
            delay_report_interval: None,
        };
        learner.start_checkpoint(local, context);
        Some(learner)
    }

    pub fn is_started(&self) -> bool {
        self.phase != Phase::Resetting
    }

    pub fn count_failover(&self, local: &LocalState, counters: &mut Counters) {
        match self.phase {
            _ if local.config.find_learner(local.replica_id).is_none() => {}
            Phase::Resetting | Phase::Copying => counters.failovers_during_copy += 1,
            Phase::Proving => counters.failovers_during_proof += 1,
            Phase::Completing | Phase::Complete => counters.failovers_during_promotion += 1,
        }
    }

    pub fn handle_digest_start(&mut self, scope: &DigestScope) {
        if self.phase == Phase::Copying && matches!(scope, DigestScope::Barrier | DigestScope::TableScan) {
            self.phase = Phase::Proving;
        }
    }

    pub fn handle_message(&mut self, local: &mut LocalState, context: &mut Context, message: PrimaryMessage) {
        match (self.phase, message) {
            (Phase::Copying, PrimaryMessage::StartRebuild(_)) | (Phase::Complete, PrimaryMessage::CompleteRebuild) => {
                self.report_phase(local, context);
            }
            (Phase::Copying | Phase::Proving, PrimaryMessage::Verified { end_region }) => {
                local.coverage.verified_region = end_region.clamp(local.coverage.verified_region, END_REGION);
                self.reads.release_proved_regions(local.coverage.verified_region);
                self.store_coverage(local, context);
            }
            (Phase::Copying, PrimaryMessage::Copied { ranges, copied_count, total_count }) => {
                for regions in ranges {
                    if regions.start == 0 {
                        self.reads.copied_region = regions.end.clamp(self.reads.copied_region, END_REGION);
                    }
                    watermarks::record_copied_regions(&mut local.coverage, regions, self.base_lsn);
                }
                self.checkpoints.record_region_counts(copied_count, total_count);
                self.store_coverage(local, context);
            }
            (Phase::Proving, PrimaryMessage::CompleteRebuild) => {
                self.phase = Phase::Completing;
                local.log.release_through(local.log.get_applied_lsn());
                match local.coverage.is_old_data_trusted {
                    true => context.io.request_scrub(),
                    false => (local.has_found_damage, local.is_verified) = (false, true),
                }
                local.coverage = Coverage { session: local.coverage.session, ..Coverage::new_complete() };
                context.io.set_coverage(local.coverage.clone());
                if local.header.is_suspect {
                    local.header.is_suspect = false;
                    local.log.write_header(context, &local.header);
                }
                self.start_checkpoint(local, context);
            }
            _ => {}
        }
    }

    /// Chunks are accepted only until the barrier.
    pub fn find_receiver(&mut self) -> Option<&mut BaseReceiver> {
        (self.phase == Phase::Copying).then_some(&mut self.receiver)
    }

    fn store_coverage(&mut self, local: &LocalState, context: &mut Context) {
        context.io.set_coverage(local.coverage.clone());
        self.checkpoints.record_coverage_change();
    }

    pub fn is_copy_paused(&self, server: &ServerState) -> bool {
        self.checkpoints.is_copy_paused(server)
    }

    pub fn run_due_work(&mut self, local: &LocalState, context: &mut Context) {
        self.receiver.merge_overdue_batches(context);
        if self.phase == Phase::Copying && self.checkpoints.is_checkpoint_due(context.server) {
            self.start_checkpoint(local, context);
        }
        if context.server.poll_heartbeat(&mut self.delay_report_interval) && context.io.is_delayed_by_quota() {
            self.report_quota_delay(local, context);
        }
    }

    /// Keeps the lanes and the session from timing out. A reset waits for the merges of the previous session.
    fn report_quota_delay(&self, local: &LocalState, context: &mut Context) {
        let oldest_merges = self.receiver.collect_oldest_merges();
        let mut delays =
            BTreeMap::from_iter(oldest_merges.into_iter().map(|(sender, sequence)| (sender, Some(sequence))));
        if !delays.is_empty() || self.phase == Phase::Resetting {
            delays.entry(self.upstream.server_id).or_default();
        }
        for (server_id, oldest_sequence) in delays {
            let message = QuotaDelay { oldest_sequence }.create_message(context.server.cluster_version);
            Upstream { server_id, ..self.upstream }.send(local, context, message);
        }
    }

    fn start_checkpoint(&mut self, local: &LocalState, context: &mut Context) {
        self.checkpoints.record_start(context.server.now);
        let tag = JobTag::LearnerCheckpoint { session: self.upstream.session, is_complete: local.coverage.is_complete };
        context.io.start_job(tag, Job::Checkpoint);
    }

    fn report_phase(&self, local: &LocalState, context: &mut Context) {
        let message = if self.phase == Phase::Complete {
            FollowerMessage::RebuildCompleted
        } else {
            let Coverage { verified_watermarks, copied_watermarks, is_old_data_trusted, .. } = local.coverage.clone();
            let is_suspect = local.header.is_suspect;
            FollowerMessage::RebuildStarted { verified_watermarks, copied_watermarks, is_suspect, is_old_data_trusted }
        };
        self.upstream.send(local, context, message);
    }

    pub fn handle_job_result(&mut self, local: &mut LocalState, context: &mut Context, tag: JobTag, output: JobOutput) {
        match tag {
            JobTag::BaseWrite { session, sender, sequences } if session == self.upstream.session => {
                self.receiver.record_merge_end(sender, sequences.start);
                // After a failed merge, its region never counts as copied, and its lane times out.
                if matches!(output, JobOutput::Done) {
                    let is_cpu_saturated = context.server.is_cpu_limited();
                    let message = FollowerMessage::BaseChunkWritten { sequences, is_cpu_saturated };
                    Upstream { server_id: sender, ..self.upstream }.send(local, context, message);
                }
            }
            JobTag::ReadAhead { session } if session == self.upstream.session => {
                self.reads.finish_read(local, context.server.now, ReadId::ReadAhead, &output)
            }
            JobTag::LearnerCheckpoint { session, is_complete } if session == self.upstream.session => {
                self.checkpoints.record_completion();
                if is_complete || self.phase == Phase::Resetting {
                    self.phase = if is_complete { Phase::Complete } else { Phase::Copying };
                    self.report_phase(local, context);
                }
            }
            _ => {}
        }
    }
}

/// A reset drops the unapplied records, and the session overwrites the applied ones. Either may be the last copy of a saved
/// write, so a replica is reset only if the primary's `history` decides the fate of its whole log.
fn find_reset_refusal(local: &LocalState, history: &EpochHistory) -> Option<FollowerMessage> {
    let log = &local.log;
    let applied = log.get_position(log.get_applied_lsn());
    if local.can_vote() && history.classify_position(applied) == RecordFate::Excluded {
        Some(FollowerMessage::CommittedRecordMissing(applied))
    } else if log.is_confirmed_by(history) || mutation::is_enabled(Mutation::ResetUnconfirmedLog) {
        None
    } else {
        Some(FollowerMessage::LogUnconfirmed(log.get_position(log.get_last_lsn())))
    }
}

/// The replica would then equal the primary, which would release the held regions without an operator.
fn would_overwrite_divergent_copy(local: &LocalState, watermarks: &[Watermark]) -> bool {
    let is_copied_again = |region| watermarks::find_watermark(watermarks, region).lsn == Lsn(0);
    let mut own_ranges = local.config.held_regions.iter_ranges().filter(|range| range.has_replica(local.replica_id));
    local.config.resolution.is_none()
        && !mutation::is_enabled(Mutation::RecopyDivergentReplica)
        && own_ranges.any(|range| {
            let step_starts =
                watermarks.iter().map(|step| step.end_region).filter(|region| range.regions.contains(region));
            local.header.is_suspect || step_starts.chain([range.regions.start]).any(is_copied_again)
        })
}

/// Starts an empty learner from the volume's oldest content, if its server has that for another volume. That copy has
/// passed a proof, so its LSN is a watermark like any other, and the barrier compares its stamps and checksums again.
fn inherit_local_snapshot(local: &mut LocalState, context: &mut Context) {
    if local.config.has_failed_proof
        || !local.config.held_regions.is_empty()
        || local.config.sharing == Sharing::Flattened
    {
        return;
    }
    let root_id =
        local.log.get_applied_state().catalog.find_root_snapshot().map(|snapshot| snapshot.id.get_content_id());
    let origin_id = local.config.origin.map(|origin| origin.snapshot_id);
    // A forced recovery may have dropped blocks of an ancestor, and a former member's difference would count as a divergence.
    let was_member = local.config.find_learner(local.replica_id).is_some_and(|learner| learner.was_member);
    let ancestor_ids = local.config.ancestor_ids.iter().rev().copied().filter(|_| !was_member);
    let mut snapshot_ids = root_id.into_iter().chain(origin_id).chain(ancestor_ids);
    if let Some(lsn) = snapshot_ids.find_map(|snapshot_id| context.io.inherit_snapshot(snapshot_id)) {
        context.server.counters.cloned_replicas += 1;
        local.coverage.verified_watermarks = vec![Watermark { end_region: END_REGION, lsn }];
        local.coverage.copied_watermarks.clear();
        local.read_regions.clear();
        local.coverage.is_old_data_trusted = false;
        context.io.set_coverage(local.coverage.clone());
    }
}
