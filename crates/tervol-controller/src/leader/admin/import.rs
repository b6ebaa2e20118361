//! The next step toward an import's start or end.

use tervol_protocol::VolumeId;

use super::goal::validate_growth;
use super::{AdminReply, Step};
use crate::leader::view::ClusterView;
use crate::state::ImportProgress;
use crate::{Command, ImportCommand, ImportStep, VolumeUpdate};
use tervol_api::{AbortImportQuery, ApiError, StartImportRequest};

pub(super) fn choose_import_step(
    cluster: ClusterView,
    name: &str,
    volume_id: VolumeId,
    token: u64,
    command: &ImportCommand,
) -> Result<Step, ApiError> {
    let state = cluster.state;
    let Some(record) = state.find_live_volume(volume_id) else {
        return match command.step {
            ImportStep::Abort(AbortImportQuery { base_snapshot_id: None }) => Ok(Step::Finish(AdminReply::Done)),
            _ => Err(ApiError::UnknownVolume { name: name.into() }),
        };
    };
    match state.check_import_command(record, command)? {
        ImportProgress::Ready => {
            // Without a base, a failure deletes the volume for good, and with it the hidden snapshots of its rollbacks.
            let snapshot_count = record.registry.snapshots.len();
            if let ImportStep::Start(StartImportRequest { base_snapshot_id: None, .. })
            | ImportStep::Abort(AbortImportQuery { base_snapshot_id: None }) = command.step
                && snapshot_count > 0
            {
                return Err(ApiError::VolumeHasSnapshots { name: name.into(), snapshot_count });
            }
            let reservations = match &command.step {
                ImportStep::Start(request) => validate_growth(cluster, record, request.size_bytes)?,
                _ => Vec::new(),
            };
            let update = VolumeUpdate::Import(command.clone());
            let previous_token = record.update_token;
            let command = Command::UpdateVolume { volume_id, previous_token, token, update };
            Ok(Step::Propose(command, reservations))
        }
        ImportProgress::Waiting => Ok(Step::Wait),
        ImportProgress::Done => Ok(Step::Finish(AdminReply::Done)),
    }
}
