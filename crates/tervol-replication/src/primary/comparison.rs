//! One comparison of all members. It holds every region in which they diverge.

use std::ops::Range;

use tervol_protocol::{DigestAudience, END_REGION, Lsn, ReplicaDifference, VerifyOutcome};

use super::Peer;
use crate::Context;
use crate::local_state::LocalState;
use crate::rebuild::mismatch::Mismatch;
use crate::rebuild::proof::{ComparisonResult, Prover};

const MAX_PENDING_DIGESTS: usize = 16;
/// Beyond this, the last range of each replica grows to cover its further differences.
const MAX_DIFFERENCE_COUNT: usize = 1024;

#[derive(Clone, PartialEq)]
pub(super) enum ComparisonScope {
    /// The stamp and the checksum of every version. If they differ or are unreadable, the comparison continues with `AllData`.
    Metadata {
        is_table_scanned: bool,
    },
    Regions(Range<u64>),
    AllData,
}

pub(super) struct MemberComparison {
    pub prover: Prover,
    scope: ComparisonScope,
    differences: Vec<ReplicaDifference>,
    first_difference_lsn: Option<Lsn>,
    /// A member could not read some block, which therefore was not compared.
    pub has_found_damage: bool,
    damaged_scopes: Vec<ComparisonScope>,
}

impl MemberComparison {
    pub fn new(local: &LocalState, context: &Context, scope: ComparisonScope) -> Self {
        let members = local.config.members.iter().map(|member| member.location.replica_id);
        let replicas = std::iter::once(local.replica_id).chain(members.filter(|&id| id != local.replica_id)).collect();
        let mut prover = Prover::new(context, DigestAudience::Members, replicas);
        prover.locates_divergence = true;
        prover.is_table_scanned = !matches!(scope, ComparisonScope::Metadata { is_table_scanned: false });
        prover.skip_to_region(match &scope {
            ComparisonScope::Metadata { .. } => END_REGION,
            ComparisonScope::Regions(regions) => regions.start,
            ComparisonScope::AllData => 0,
        });
        Self {
            prover,
            scope,
            differences: Vec::new(),
            first_difference_lsn: None,
            has_found_damage: false,
            damaged_scopes: Vec::new(),
        }
    }

    pub fn has_difference(&self) -> bool {
        self.first_difference_lsn.is_some()
    }

    /// Returns what some member could not read since the last call.
    pub fn take_damaged_scopes(&mut self) -> Vec<ComparisonScope> {
        std::mem::take(&mut self.damaged_scopes)
    }

    /// Must not be called again once it has returned the outcome.
    pub fn advance_comparison(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        peers: &[Peer],
    ) -> Option<VerifyOutcome> {
        let (end_region, has_barrier) = match &self.scope {
            ComparisonScope::Regions(regions) => (regions.end.min(END_REGION), false),
            _ => (END_REGION, true),
        };
        while let Some(result) = self.prover.poll_result() {
            let (compared_region, last_match) = match result {
                ComparisonResult::RegionsMatch { end_region, lsn, digest } => {
                    (end_region, (!has_barrier).then_some((lsn, digest)))
                }
                ComparisonResult::BarrierMatches { lsn, digest } => (END_REGION, Some((lsn, digest))),
                ComparisonResult::Differs(_) if matches!(self.scope, ComparisonScope::Metadata { .. }) => {
                    *self = Self::new(local, context, ComparisonScope::AllData);
                    break;
                }
                // The comparison continues, because reading a damaged block is what starts its repair.
                ComparisonResult::Differs(mismatch) => {
                    self.record_mismatch(local, context, &mismatch);
                    (mismatch.get_regions().end, None)
                }
            };
            match (self.first_difference_lsn, last_match) {
                _ if compared_region < end_region => {}
                (Some(lsn), _) => {
                    return Some(VerifyOutcome::Different { differences: std::mem::take(&mut self.differences), lsn });
                }
                (None, Some((lsn, digest))) => {
                    return Some(VerifyOutcome::Identical {
                        replicas: self.prover.get_replicas().to_vec(),
                        lsn,
                        digest,
                    });
                }
                (None, None) => {}
            }
        }
        if self.find_delivered_lsn(local, context, peers).is_none_or(|lsn| self.prover.poll_timeout(context, lsn)) {
            return Some(VerifyOutcome::Interrupted);
        }
        self.prover.sequence_digests(local, context, end_region, MAX_PENDING_DIGESTS);
        if has_barrier && self.prover.is_barrier_due() {
            self.prover.sequence_barrier(local, context);
        }
        None
    }

    /// Returns the committed LSN that all compared replicas have, or `None` if one of them is no longer a healthy member.
    fn find_delivered_lsn(&self, local: &LocalState, context: &Context, peers: &[Peer]) -> Option<Lsn> {
        self.prover.get_replicas()[1..].iter().try_fold(local.log.get_applied_lsn(), |lsn, replica_id| {
            let peer = peers.iter().find(|peer| peer.link.endpoint.replica_id == *replica_id)?;
            peer.is_healthy_backup(context.server).then(|| lsn.min(peer.link.acknowledged_lsn))
        })
    }

    /// Names the damaged replicas. In a divergence it names all, because nothing shows which one is right.
    fn record_mismatch(&mut self, local: &mut LocalState, context: &mut Context, mismatch: &Mismatch) {
        let is_divergence = mismatch.is_divergence();
        context.server.counters.digest_mismatches += u64::from(is_divergence);
        let unconfirmed_range = mismatch.find_unconfirmed_range().filter(|_| local.is_uncompared());
        local.hold_ranges(context, mismatch.find_divergent_range().or(unconfirmed_range));
        self.first_difference_lsn.get_or_insert(mismatch.lsn);
        if mismatch.answers.iter().any(|(_, digest)| digest.is_none()) {
            self.has_found_damage = true;
            self.damaged_scopes.extend(mismatch.regions.clone().map(ComparisonScope::Regions));
        }
        for &(replica_id, _) in mismatch.answers.iter().filter(|(_, digest)| is_divergence || digest.is_none()) {
            let regions = mismatch.get_regions();
            let is_full = self.differences.len() >= MAX_DIFFERENCE_COUNT;
            match self.differences.iter_mut().rfind(|last| last.replica_id == replica_id) {
                Some(last) if is_full || last.regions.end == regions.start => last.regions.end = regions.end,
                _ => self.differences.push(ReplicaDifference { replica_id, regions }),
            }
        }
    }
}
