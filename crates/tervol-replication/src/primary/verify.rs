//! `volume verify`: a proof over all members, reading every block.

use tervol_protocol::{ControlRequest, DigestAudience, END_REGION, Lsn, REGION_BYTES, VerifyOutcome, VerifyReport};

use super::Peer;
use crate::Context;
use crate::rebuild::proof::{Prover, Verdict};
use crate::replica::LocalState;

const MAX_PENDING_DIGESTS: usize = 4;

pub(super) struct Verification {
    pub verify_id: u64,
    pub prover: Prover,
    pub outcome: Option<VerifyOutcome>,
}

impl Verification {
    pub fn new(local: &LocalState, context: &Context, verify_id: u64) -> Self {
        let members = local.config.members.iter().map(|member| member.location.replica_id);
        let replicas = std::iter::once(local.replica_id).chain(members.filter(|&id| id != local.replica_id)).collect();
        Self { verify_id, prover: Prover::new(context, DigestAudience::Members, replicas), outcome: None }
    }

    pub fn advance(&mut self, local: &mut LocalState, context: &mut Context, peers: &[Peer]) {
        if self.outcome.is_some() {
            return;
        }
        self.outcome = self.poll_outcome(local, context, peers);
        if self.outcome.is_some() {
            return self.send_report(local, context);
        }
        self.prover.sequence_digests(local, context, END_REGION, MAX_PENDING_DIGESTS);
        if self.prover.is_barrier_due() {
            self.prover.sequence_barrier(local, context);
        }
    }

    fn poll_outcome(&mut self, local: &LocalState, context: &Context, peers: &[Peer]) -> Option<VerifyOutcome> {
        while let Some(verdict) = self.prover.poll_verdict(context.server.now) {
            match verdict {
                Verdict::RegionsMatch { .. } => {}
                Verdict::BarrierMatches { lsn, digest } => {
                    return Some(VerifyOutcome::Identical {
                        replicas: self.prover.get_replicas().to_vec(),
                        lsn,
                        digest,
                    });
                }
                Verdict::Differs { replica_id, regions, lsn } => {
                    return Some(VerifyOutcome::Different { replica_id, regions, lsn });
                }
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
        self.prover.poll_timeout(context.server, delivered_lsn).then_some(VerifyOutcome::Interrupted)
    }

    pub fn send_report(&self, local: &LocalState, context: &mut Context) {
        let (completed_count, total_count) = (self.prover.verified_region_count, self.prover.total_region_count);
        context.send_to_controller(ControlRequest::VerifyReport(VerifyReport {
            volume_id: local.header.volume_id,
            verify_id: self.verify_id,
            completed_bytes: completed_count * REGION_BYTES,
            total_bytes: total_count.max(completed_count) * REGION_BYTES,
            outcome: self.outcome.clone(),
        }));
    }
}
