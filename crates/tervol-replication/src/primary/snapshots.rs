//! Turns the config's snapshot operation into log records, and reports it once they are saved.

use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    AttachmentGeneration, ClusterVersion, ControlRequest, Lsn, REPLICA_COUNT, RecordBody, Revision, SnapshotAction,
    SnapshotOperation, SnapshotReport, Timestamp,
};

use super::Primary;
use crate::Context;
use crate::local_state::LocalState;

/// The last operation that this primary sequenced.
pub(super) struct SequencedOperation {
    id: Revision,
    last_lsn: Lsn,
    is_reported: bool,
    /// The LSN of this primary's snapshot record, if no write has followed it before this operation.
    barrier_lsn: Option<Lsn>,
    /// Set while writes are held back. The timeout protects only the guest: the controller learns that it has passed.
    barrier_deadline: Option<Timestamp>,
    barrier_backoff: BarrierBackoff,
}

/// Doubles the timeout after each barrier that was not released. Under load, every attempt would otherwise meet the same
/// backlog of the slowest member's writes, and fail.
#[derive(Clone, Copy, Default)]
struct BarrierBackoff {
    doubling_count: u32,
    last_failure_time: Timestamp,
}

impl BarrierBackoff {
    const MAX_DOUBLING_COUNT: u32 = 3;
    /// In first timeouts. A later barrier belongs to another request.
    const RESET_FACTOR: u32 = 40;

    fn record_failure(&mut self, now: Timestamp) {
        *self = Self { doubling_count: Self::MAX_DOUBLING_COUNT.min(self.doubling_count + 1), last_failure_time: now };
    }

    fn compute_deadline(&mut self, now: Timestamp, first_timeout: Duration) -> Timestamp {
        if now >= self.last_failure_time + first_timeout * Self::RESET_FACTOR {
            self.doubling_count = 0;
        }
        now + first_timeout * (1 << self.doubling_count)
    }
}

/// Deletes the image of a clone whose config no longer keeps one.
pub(super) fn release_image(local: &mut LocalState, context: &mut Context) {
    let image = local.log.get_applied_state().catalog.find_image();
    let Some(image) = image.filter(|_| !local.config.sharing.keeps_image()) else { return };
    let deletion = RecordBody::DeleteSnapshot { id: image.id };
    if local.log.iter_unapplied().all(|record| record.body != deletion) {
        local.log.sequence_record(context, local.header.sealed_epoch, deletion);
    }
}

/// Lets all replicas free what only a deleted rollback target has read. A forced recovery may delete one too, so any branch point suffices.
fn free_shadowed_versions(local: &mut LocalState, context: &mut Context) {
    let catalog = &local.log.get_applied_state().catalog;
    if context.server.cluster_version >= ClusterVersion::CORRECTED_TRANSITIONS
        && !catalog.frees_shadowed_versions()
        && catalog.has_branch_point()
        && local.log.iter_unapplied().all(|record| record.body != RecordBody::FreeShadowedVersions)
    {
        local.log.sequence_record(context, local.header.sealed_epoch, RecordBody::FreeShadowedVersions);
    }
}

impl Primary {
    pub(super) fn has_barrier(&self) -> bool {
        self.snapshot_operation.as_ref().is_some_and(|sequenced| sequenced.barrier_deadline.is_some())
            && !mutation::is_enabled(Mutation::SkipGroupBarrier)
    }

    pub(super) fn advance_snapshot_operation(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        is_heartbeat: bool,
    ) {
        if let Some(sequenced) = &mut self.snapshot_operation
            && sequenced.barrier_deadline.take_if(|deadline| *deadline <= context.server.now).is_some()
        {
            sequenced.barrier_lsn = None;
            sequenced.barrier_backoff.record_failure(context.server.now);
        }
        if is_heartbeat && self.handover.is_none() {
            free_shadowed_versions(local, context);
        }
        let Some(operation) = local.config.snapshot_operation else { return };
        let Some(sequenced) = self.snapshot_operation.as_mut().filter(|sequenced| sequenced.id == operation.id) else {
            if self.handover.is_none() {
                self.sequence_snapshot_operation(local, context, operation);
            }
            return;
        };
        let is_saved = self.saved_lsn.min(local.log.get_applied_lsn()) >= sequenced.last_lsn
            || mutation::is_enabled(Mutation::ReportSnapshotBeforeSave);
        if is_saved && (!sequenced.is_reported || is_heartbeat) {
            sequenced.is_reported = true;
            let catalog = &local.log.get_applied_state().catalog;
            context.send_to_controller(ControlRequest::SnapshotReport(SnapshotReport {
                volume_id: local.header.volume_id,
                epoch: local.header.sealed_epoch,
                operation_id: operation.id,
                snapshots: catalog.list_saved_snapshots(),
                // The record has no effect if an earlier primary has created the snapshot, and writes may lie in between.
                is_barrier_intact: catalog.iter_snapshots().any(|snapshot| Some(snapshot.lsn) == sequenced.barrier_lsn),
            }));
        }
    }

    /// Makes room in the catalog. Unless it is full, this waits until no replica would need a full copy as a result.
    fn close_catalog_gaps(&self, local: &mut LocalState, context: &mut Context) {
        let catalog = &local.log.get_applied_state().catalog;
        let known_lsn = self.snapshot_operation.as_ref().map_or(local.log.get_last_lsn(), |previous| previous.last_lsn);
        let is_known_to_all = local.config.members.len() >= REPLICA_COUNT
            && local.config.learners.is_empty()
            && self.peers.iter().all(|peer| peer.has_vote && peer.link.acknowledged_lsn >= known_lsn);
        let gap_count = catalog.count_closable_gaps();
        let is_due = is_known_to_all && gap_count >= context.server.limits.catalog_gap_count
            || gap_count > 0 && catalog.is_at_interval_limit();
        if is_due && context.server.cluster_version >= ClusterVersion::CORRECTED_TRANSITIONS {
            local.log.sequence_record(context, local.header.sealed_epoch, RecordBody::CloseGaps { known_lsn });
        }
    }

    fn sequence_snapshot_operation(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        operation: SnapshotOperation,
    ) {
        let body = match operation.action {
            SnapshotAction::Create(id) | SnapshotAction::CreateWithBarrier(id) => {
                self.close_catalog_gaps(local, context);
                Some(RecordBody::CreateSnapshot { id })
            }
            SnapshotAction::Delete(id) => Some(RecordBody::DeleteSnapshot { id: id.into() }),
            SnapshotAction::Rollback(id) => {
                // A gateway that was detached by force may still be writing.
                if !mutation::is_enabled(Mutation::SkipRollbackFencing) {
                    self.frontend.fence_gateways(local, context, AttachmentGeneration(operation.id.0));
                }
                Some(RecordBody::Rollback { id })
            }
            SnapshotAction::Synchronize | SnapshotAction::ReleaseBarrier(_) => None,
        };
        if let Some(body) = body {
            local.log.sequence_record(context, local.header.sealed_epoch, body);
        }
        let last_lsn = local.log.get_last_lsn();
        let now = context.server.now;
        let mut barrier_backoff =
            self.snapshot_operation.as_ref().map(|previous| previous.barrier_backoff).unwrap_or_default();
        let (barrier_lsn, barrier_deadline) = match (operation.action, &self.snapshot_operation) {
            (SnapshotAction::CreateWithBarrier(_), _) => {
                (Some(last_lsn), Some(barrier_backoff.compute_deadline(now, context.server.timeouts.snapshot_barrier)))
            }
            // A snapshot has the ID of the operation that creates it.
            (SnapshotAction::ReleaseBarrier(id), Some(creation)) if creation.id.0 == id.0 => {
                (creation.barrier_lsn, None)
            }
            (_, previous) => {
                // The barrier of another member has failed first.
                if previous.as_ref().is_some_and(|previous| previous.barrier_deadline.is_some()) {
                    barrier_backoff.record_failure(now);
                }
                (None, None)
            }
        };
        self.snapshot_operation = Some(SequencedOperation {
            id: operation.id,
            last_lsn,
            is_reported: false,
            barrier_lsn,
            barrier_deadline,
            barrier_backoff,
        });
    }
}
