//! Has the controller store the disputes, and compares their regions again until the replicas agree.

use std::ops::Range;

use tervol_protocol::{ControlRequest, DigestAudience, Dispute, END_REGION, Lsn, ReplicaId, Revision, Timestamp};

use super::Primary;
use crate::Context;
use crate::local_state::LocalState;
use crate::rebuild::disputes::{
    adopt_dispute_decisions, awaits_other_replica, can_extend_majority, can_resolve_dispute, extend_majorities,
    record_agreement, record_dispute,
};
use crate::rebuild::mismatch::Mismatch;
use crate::rebuild::proof::{Prover, Verdict};

const MAX_PENDING_DIGESTS: usize = 2;

#[derive(Default)]
pub(super) struct DisputeMonitor {
    /// The running comparison, and the regions that it has yet to answer.
    comparison: Option<(Box<Prover>, Range<u64>)>,
    /// The first region since which the running comparison has found no difference.
    first_matching_region: u64,
    queued_regions: Vec<Range<u64>>,
    next_comparison_time: Timestamp,
    /// The config revision in the last `SetDisputes`.
    reported_revision: Revision,
    /// The healthy members when `queued_regions` was last filled.
    compared_ids: Vec<ReplicaId>,
    /// Compares all regions of members that differ in one, because a session stops at its first difference.
    scan: Option<Box<Prover>>,
    /// The replicas of the running or complete scan.
    scanned_ids: Vec<ReplicaId>,
}

impl DisputeMonitor {
    pub fn iter_provers(&mut self) -> impl Iterator<Item = &mut Prover> {
        self.comparison.iter_mut().map(|(prover, _)| &mut **prover).chain(self.scan.as_deref_mut())
    }

    fn advance_scan(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        replica_ids: &[ReplicaId],
        delivered_lsn: Lsn,
    ) {
        let Some(prover) = &mut self.scan else { return };
        while let Some(verdict) = prover.poll_verdict() {
            if let Verdict::Differs(mismatch) = verdict {
                record_dispute(local, context, &mismatch);
            }
        }
        if prover.is_barrier_due() {
            self.scan = None;
        } else if prover.poll_timeout(context, delivered_lsn) || prover.get_replicas() != replica_ids {
            self.scan = None;
            self.scanned_ids.clear();
        } else {
            prover.sequence_digests(local, context, END_REGION, MAX_PENDING_DIGESTS);
        }
    }
}

/// Returns the member that `mismatch` outvotes, if the other members may serve every disputed region.
fn find_replaceable_member(local: &LocalState, mismatch: &Mismatch) -> Option<ReplicaId> {
    let wrong_id = mismatch.iter_outvoted_members().next()?;
    let is_only_excluded = |disputes: &[Dispute]| {
        (mismatch.answers.iter())
            .all(|(id, _)| disputes.iter().any(|dispute| dispute.excludes_replica(*id)) == (*id == wrong_id))
    };
    // The next primary must know the disputes too.
    (is_only_excluded(&local.disputes) && is_only_excluded(&local.config.disputes)).then_some(wrong_id)
}

impl Primary {
    pub(super) fn advance_disputes(&mut self, local: &mut LocalState, context: &mut Context, is_heartbeat: bool) {
        if local.disputes.is_empty() && self.dispute_monitor.scan.is_none() {
            self.dispute_monitor.scanned_ids.clear();
            local.scanned_learner_ids.clear();
            self.dispute_monitor.comparison = None;
            self.dispute_monitor.queued_regions.clear();
        } else if self.handover.is_none() && self.is_epoch_committed(local) && self.can_commit(local, context.server) {
            self.compare_disputed_regions(local, context);
        }
        adopt_dispute_decisions(local);
        let revision = local.config.revision;
        if local.disputes != local.config.disputes
            && (is_heartbeat || self.dispute_monitor.reported_revision != revision)
        {
            self.dispute_monitor.reported_revision = revision;
            let (volume_id, disputes) = (local.header.volume_id, local.disputes.clone());
            context.send_to_controller(ControlRequest::SetDisputes { volume_id, revision, disputes });
        }
    }

    fn compare_disputed_regions(&mut self, local: &mut LocalState, context: &mut Context) {
        let backups = self.peers.iter().filter(|peer| peer.is_healthy_backup(context.server));
        let backup_ids = backups.clone().map(|peer| peer.link.endpoint.replica_id);
        let replica_ids: Vec<ReplicaId> = std::iter::once(local.replica_id).chain(backup_ids).collect();
        let delivered_lsn = backups.map(|peer| peer.link.acknowledged_lsn).fold(local.log.get_applied_lsn(), Lsn::min);
        let mut wrong_member = None;
        let is_verifying = self.verification.as_ref().is_some_and(|verification| verification.outcome.is_none());
        let monitor = &mut self.dispute_monitor;
        monitor.advance_scan(local, context, &replica_ids, delivered_lsn);
        if let Some((prover, regions)) = &mut monitor.comparison {
            while let Some(verdict) = prover.poll_verdict() {
                regions.start = match verdict {
                    Verdict::RegionsMatch { end_region } => {
                        record_agreement(local, &(regions.start..end_region), prover.get_replicas());
                        extend_majorities(local, &(monitor.first_matching_region..end_region), prover.get_replicas());
                        end_region
                    }
                    Verdict::Differs(mismatch) => {
                        record_dispute(local, context, &mismatch);
                        if !is_verifying && monitor.scanned_ids != replica_ids && mismatch.find_dispute().is_some() {
                            monitor.scanned_ids.clone_from(&replica_ids);
                            monitor.scan =
                                Some(Box::new(Prover::new(context, DigestAudience::Members, replica_ids.clone())));
                        }
                        wrong_member =
                            find_replaceable_member(local, &mismatch).filter(|_| prover.get_replicas() == replica_ids);
                        monitor.first_matching_region = mismatch.get_regions().end;
                        mismatch.get_regions().end
                    }
                    Verdict::BarrierMatches { .. } => unreachable!("this prover sequences no barrier"),
                };
            }
            let is_timed_out = prover.poll_timeout(context, delivered_lsn);
            if regions.is_empty() || is_timed_out || prover.get_replicas() != replica_ids {
                monitor.comparison = None;
                monitor.next_comparison_time = context.server.now + context.server.timeouts.dispute_comparison_interval;
            }
        } else if context.server.now >= monitor.next_comparison_time || monitor.compared_ids != replica_ids {
            monitor.compared_ids.clone_from(&replica_ids);
            let disputes = local.disputes.iter().filter(|dispute| {
                can_resolve_dispute(local, dispute, &replica_ids) && !awaits_other_replica(local, dispute, &replica_ids)
                    || can_extend_majority(dispute, &replica_ids)
            });
            monitor.queued_regions = disputes.map(|dispute| dispute.regions.clone()).collect();
        }
        if monitor.comparison.is_none()
            && let Some(regions) = monitor.queued_regions.pop()
        {
            let mut prover = Box::new(Prover::new(context, DigestAudience::Members, replica_ids));
            prover.skip_to_region(regions.start);
            monitor.first_matching_region = regions.start;
            monitor.comparison = Some((prover, regions));
        }
        if let Some((prover, regions)) = &mut monitor.comparison {
            prover.sequence_digests(local, context, regions.end, MAX_PENDING_DIGESTS);
        }
        // A running verification may yet need that member to outvote another.
        if !is_verifying {
            self.mark_member_suspect(local, context, wrong_member);
        }
    }
}
