//! Turns the config's snapshot operation into log records, and reports it once they are saved.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    AttachmentGeneration, ControlRequest, Lsn, RecordBody, Revision, SavedSnapshot, Snapshot, SnapshotAction,
    SnapshotOperation, SnapshotReport,
};

use super::Primary;
use crate::Context;
use crate::local_state::LocalState;

/// The last operation that this primary sequenced.
pub(super) struct SequencedOperation {
    id: Revision,
    last_lsn: Lsn,
    is_reported: bool,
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

impl Primary {
    pub(super) fn advance_snapshot_operation(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        is_heartbeat: bool,
    ) {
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
            let describe =
                |Snapshot { id, lsn, size_bytes }| SavedSnapshot { id: id.get_content_id(), lsn, size_bytes };
            context.send_to_controller(ControlRequest::SnapshotReport(SnapshotReport {
                volume_id: local.header.volume_id,
                epoch: local.header.sealed_epoch,
                operation_id: operation.id,
                snapshots: catalog.iter_named_snapshots().map(describe).collect(),
            }));
        }
    }

    fn sequence_snapshot_operation(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        operation: SnapshotOperation,
    ) {
        let body = match operation.action {
            SnapshotAction::Create(id) => Some(RecordBody::CreateSnapshot { id }),
            SnapshotAction::Delete(id) => Some(RecordBody::DeleteSnapshot { id: id.into() }),
            SnapshotAction::Rollback(id) => {
                // A gateway that was detached by force may still be writing.
                if !mutation::is_enabled(Mutation::SkipRollbackFencing) {
                    self.frontend.fence_gateways(local, context, AttachmentGeneration(operation.id.0));
                }
                Some(RecordBody::Rollback { id })
            }
            SnapshotAction::Synchronize => None,
        };
        if let Some(body) = body {
            local.log.sequence_record(context, local.header.sealed_epoch, body);
        }
        let last_lsn = local.log.get_last_lsn();
        self.snapshot_operation = Some(SequencedOperation { id: operation.id, last_lsn, is_reported: false });
    }
}
