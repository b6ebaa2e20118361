//! `volume verify`: a proof over all members, reading every block.

use std::collections::BTreeSet;

use tervol_protocol::{
    ControlRequest, DigestAudience, END_REGION, Lsn, REGION_BYTES, ReplicaDifference, ReplicaId, VerifyOutcome,
    VerifyReport,
};

use super::Peer;
use crate::Context;
use crate::local_state::LocalState;
use crate::rebuild::disputes::{are_disputes_stored, record_dispute};
use crate::rebuild::mismatch::Mismatch;
use crate::rebuild::proof::{Prover, Verdict};

const MAX_PENDING_DIGESTS: usize = 16;
/// Beyond this, the last range of each replica grows to cover its further differences.
const MAX_DIFFERENCE_COUNT: usize = 1024;

pub(super) struct Verification {
    pub verify_id: u64,
    pub prover: Prover,
    pub outcome: Option<VerifyOutcome>,
    /// Becomes `outcome` once the controller has stored the disputes, so that no failover forgets a reported difference.
    pending_outcome: Option<VerifyOutcome>,
    differences: Vec<ReplicaDifference>,
    first_difference_lsn: Option<Lsn>,
    outvoted_members: BTreeSet<ReplicaId>,
}

impl Verification {
    pub fn new(local: &LocalState, context: &Context, verify_id: u64) -> Self {
        let members = local.config.members.iter().map(|member| member.location.replica_id);
        let replicas = std::iter::once(local.replica_id).chain(members.filter(|&id| id != local.replica_id)).collect();
        Self {
            verify_id,
            prover: Prover::new(context, DigestAudience::Members, replicas),
            outcome: None,
            pending_outcome: None,
            differences: Vec::new(),
            first_difference_lsn: None,
            outvoted_members: BTreeSet::new(),
        }
    }

    /// At the end, returns the only outvoted member. If there are several, each is needed to outvote the others.
    pub fn continue_comparison(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        peers: &[Peer],
    ) -> Option<ReplicaId> {
        if self.outcome.is_some() {
            return None;
        }
        if self.pending_outcome.is_none() {
            self.pending_outcome = self.poll_outcome(local, context, peers);
        }
        if self.pending_outcome.is_some() {
            self.outcome = Some(self.pending_outcome.take_if(|_| are_disputes_stored(local))?);
            self.send_report(local, context);
            let is_complete = self.outcome != Some(VerifyOutcome::Interrupted);
            return self.outvoted_members.first().copied().filter(|_| is_complete && self.outvoted_members.len() == 1);
        }
        self.prover.sequence_digests(local, context, END_REGION, MAX_PENDING_DIGESTS);
        if self.prover.is_barrier_due() {
            self.prover.sequence_barrier(local, context);
        }
        None
    }

    fn poll_outcome(&mut self, local: &mut LocalState, context: &Context, peers: &[Peer]) -> Option<VerifyOutcome> {
        while let Some(verdict) = self.prover.poll_verdict() {
            let end_region = match verdict {
                Verdict::RegionsMatch { end_region } => end_region,
                Verdict::BarrierMatches { lsn, digest } => {
                    return Some(VerifyOutcome::Identical {
                        replicas: self.prover.get_replicas().to_vec(),
                        lsn,
                        digest,
                    });
                }
                // The comparison continues, because reading a damaged block is what starts its repair.
                Verdict::Differs(mismatch) => {
                    self.record_mismatch(&mismatch);
                    record_dispute(local, context, &mismatch);
                    mismatch.get_regions().end
                }
            };
            if let Some(lsn) = self.first_difference_lsn.filter(|_| end_region == END_REGION) {
                return Some(VerifyOutcome::Different { differences: std::mem::take(&mut self.differences), lsn });
            }
        }
        let mut delivered_lsn: Lsn = local.log.get_applied_lsn();
        for replica_id in &self.prover.get_replicas()[1..] {
            match peers.iter().find(|peer| peer.link.endpoint.replica_id == *replica_id) {
                Some(peer) if peer.is_healthy_backup(context.server) => {
                    delivered_lsn = delivered_lsn.min(peer.link.acknowledged_lsn)
                }
                _ => return Some(VerifyOutcome::Interrupted),
            }
        }
        self.prover.poll_timeout(context, delivered_lsn).then_some(VerifyOutcome::Interrupted)
    }

    fn record_mismatch(&mut self, mismatch: &Mismatch) {
        self.first_difference_lsn.get_or_insert(mismatch.lsn);
        self.outvoted_members.extend(mismatch.iter_outvoted_members());
        for replica_id in mismatch.iter_different_members() {
            self.record_difference(ReplicaDifference { replica_id, regions: mismatch.get_regions() });
        }
    }

    fn record_difference(&mut self, difference: ReplicaDifference) {
        let is_full = self.differences.len() >= MAX_DIFFERENCE_COUNT;
        match self.differences.iter_mut().rfind(|last| last.replica_id == difference.replica_id) {
            Some(last) if is_full || last.regions.end == difference.regions.start => {
                last.regions.end = difference.regions.end;
            }
            _ => self.differences.push(difference),
        }
    }

    pub fn send_report(&self, local: &LocalState, context: &mut Context) {
        let completed_count = self.prover.verified_region_count;
        let total_count = self.prover.total_region_count;
        context.send_to_controller(ControlRequest::VerifyReport(VerifyReport {
            volume_id: local.header.volume_id,
            verify_id: self.verify_id,
            completed_bytes: completed_count * REGION_BYTES,
            total_bytes: total_count.max(completed_count) * REGION_BYTES,
            outcome: self.outcome.clone(),
        }));
    }
}
