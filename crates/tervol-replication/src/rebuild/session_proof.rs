//! Decides what a learner must prove, and what follows from each digest. Nothing here depends on the pace of the copy.

use std::ops::Range;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    Digest, DigestAudience, END_REGION, Learner, Lsn, ReplicaId, SessionEndReason, SessionId, Watermark,
};

use super::mismatch::Mismatch;
use super::proof::{ComparisonResult, Prover};
use super::repair_wait::RepairWait;
use super::watermarks::{compute_copy_watermarks, find_watermark};
use crate::Context;
use crate::local_state::LocalState;

const MAX_PENDING_DIGESTS: usize = 6;

pub(super) enum ProofDecision {
    RegionsProved { end_region: u64 },
    Complete { target_lsn: Lsn, digest: Digest },
    Failed(SessionEndReason),
}

pub(crate) struct SessionProof {
    pub prover: Prover,
    learner_id: ReplicaId,
    was_member: bool,
    /// Every region is compared and read, and no earlier unproved copy counts: after a failed proof, and during a divergence.
    is_exhaustive: bool,
    /// Only the primary knows when it may send the learner all data.
    has_withheld_versions: bool,
    verified_watermarks: Vec<Watermark>,
    copied_watermarks: Vec<Watermark>,
    repair_wait: RepairWait,
    /// Once this is set, the session only looks for further divergent regions.
    first_divergent_regions: Option<Range<u64>>,
}

impl SessionProof {
    pub(super) fn new(local: &LocalState, context: &Context, learner: &Learner, session_id: SessionId) -> Self {
        let learner_id = learner.location.replica_id;
        let was_member = learner.was_member && !mutation::is_enabled(Mutation::RecopyDivergentReplica);
        let is_exhaustive = local.config.has_failed_proof || local.config.held_regions.has_divergence();
        let mut prover = Prover::new(context, DigestAudience::Learner(session_id), vec![local.replica_id, learner_id]);
        prover.locates_divergence = is_exhaustive && was_member;
        Self {
            prover,
            learner_id,
            was_member,
            is_exhaustive,
            has_withheld_versions: local.is_data_withheld_from(learner.location.replica_id),
            verified_watermarks: Vec::new(),
            copied_watermarks: Vec::new(),
            repair_wait: RepairWait::default(),
            first_divergent_regions: None,
        }
    }

    /// A copy of a backup that differs from the primary would fail every proof.
    pub(super) fn requires_primary_source(&self) -> bool {
        self.is_exhaustive || self.has_withheld_versions
    }

    pub(super) fn is_waiting_for_repair(&self) -> bool {
        self.repair_wait.is_waiting()
    }

    /// Returns the watermarks above which the base lane must copy.
    pub(super) fn accept_watermarks(
        &mut self,
        verified: Vec<Watermark>,
        copied: Vec<Watermark>,
        is_suspect: bool,
    ) -> Vec<Watermark> {
        (self.verified_watermarks, self.copied_watermarks) = (verified, copied);
        if self.is_exhaustive {
            return self.verified_watermarks.clone();
        }
        if !is_suspect {
            self.prover.watermarks.clone_from(&self.verified_watermarks);
        }
        compute_copy_watermarks(&self.verified_watermarks, &self.copied_watermarks)
    }

    /// Sequences the digests of the regions before `copied_region`, and the barrier once all regions have matched.
    pub(super) fn sequence_digests(&mut self, local: &mut LocalState, context: &mut Context, copied_region: u64) {
        self.repair_wait.poll_retry(context.server.now);
        if self.repair_wait.is_waiting() {
            return;
        }
        self.prover.sequence_digests(local, context, copied_region, MAX_PENDING_DIGESTS);
        if self.prover.is_barrier_due() && self.first_divergent_regions.is_none() {
            self.prover.sequence_barrier(local, context);
        }
    }

    pub(super) fn poll_decision(&mut self, local: &mut LocalState, context: &mut Context) -> Option<ProofDecision> {
        while let Some(result) = self.prover.poll_result() {
            match result {
                ComparisonResult::Differs(mismatch) => {
                    if let Some(reason) = self.handle_mismatch(local, context, &mismatch) {
                        return Some(ProofDecision::Failed(reason));
                    }
                }
                _ if self.first_divergent_regions.is_some() => {}
                ComparisonResult::RegionsMatch { end_region, .. } => {
                    return Some(ProofDecision::RegionsProved { end_region });
                }
                ComparisonResult::BarrierMatches { lsn, digest } => {
                    return Some(ProofDecision::Complete { target_lsn: lsn, digest });
                }
            }
        }
        // The controller must know of the divergence before it may replace the learner.
        let is_reported = self.prover.verified_region == END_REGION && local.header.unreported_regions.is_empty();
        let regions = self.first_divergent_regions.clone().filter(|_| is_reported)?;
        Some(ProofDecision::Failed(SessionEndReason::Diverged { regions }))
    }

    /// Returns `None` if the session continues.
    fn handle_mismatch(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        mismatch: &Mismatch,
    ) -> Option<SessionEndReason> {
        let regions = mismatch.get_regions();
        let is_primary_damaged = mismatch.is_replica_damaged(local.replica_id);
        let is_learner_damaged = mismatch.is_replica_damaged(self.learner_id);
        context.server.counters.digest_mismatches += u64::from(!is_primary_damaged);
        let watermark = find_watermark(&self.verified_watermarks, regions.start);
        let is_new_copy = watermark.lsn == Lsn(0) && regions.end <= watermark.end_region;
        // A learner that cannot read what it has just written fails its proof. Other damage has started a repair.
        let is_just_written = is_new_copy && find_watermark(&self.copied_watermarks, regions.start).lsn == Lsn(0);
        let is_repairable = is_primary_damaged || is_learner_damaged && (self.is_exhaustive || !is_just_written);
        if is_repairable && self.repair_wait.schedule_retry(context.server, self.prover.verified_region) {
            self.prover.rewind_to(mismatch);
            return None;
        }
        Some(match mismatch.find_divergent_range() {
            None if is_primary_damaged => SessionEndReason::SourceDamaged,
            None if is_learner_damaged && self.is_exhaustive => SessionEndReason::LearnerDamaged { regions },
            _ if is_new_copy || !self.was_member && !is_learner_damaged => SessionEndReason::DigestMismatch { regions },
            Some(range) if self.is_exhaustive => {
                local.hold_ranges(context, [range]);
                self.prover.verified_region = regions.end;
                self.first_divergent_regions.get_or_insert(regions);
                return None;
            }
            _ => SessionEndReason::UnconfirmedMismatch { regions },
        })
    }
}
