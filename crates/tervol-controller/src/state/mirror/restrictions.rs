//! What a mirror forbids the other commands to do to its volumes.

use tervol_api::{ApiError, MirrorRole, VolumeMirrorStatus, format_lost_round_name, format_round_prefix};
use tervol_protocol::{AttachError, VolumeId};

use super::MirrorRecord;
use crate::state::{ClusterState, Command, SnapshotCommand, SnapshotCommandKind, VolumeRecord, VolumeUpdate};

impl MirrorRecord {
    fn build_refusal(&self, volume: &VolumeRecord, operation: &str) -> ApiError {
        let (name, mirror) = (volume.config.name.to_string(), self.name.clone());
        ApiError::VolumeMirrored { name, mirror, role: self.role.to_string(), operation: operation.into() }
    }
}

impl ClusterState {
    /// Snapshot operations and attachments have their own checks.
    pub(in crate::state) fn validate_mirrored_command(&self, command: &Command) -> Result<(), ApiError> {
        match command {
            Command::DeleteVolume { volume_id, .. } | Command::RetainVolume { volume_id, .. } => {
                self.validate_mirrored_deletion(*volume_id)
            }
            Command::UpdateVolume { volume_id, update, .. } => self.validate_mirrored_update(*volume_id, update),
            Command::FinishImports(completions) => completions.iter().try_for_each(|completion| {
                self.validate_mirrored_update(completion.volume_id, &VolumeUpdate::Import(completion.build_command()))
            }),
            _ => Ok(()),
        }
    }

    pub(crate) fn validate_mirrored_deletion(&self, volume_id: VolumeId) -> Result<(), ApiError> {
        let membership = self.find_volume_mirror(volume_id).zip(self.find_live_volume(volume_id));
        membership.map_or(Ok(()), |(mirror, volume)| Err(mirror.build_refusal(volume, "its deletion")))
    }

    pub(crate) fn validate_mirrored_update(&self, volume_id: VolumeId, update: &VolumeUpdate) -> Result<(), ApiError> {
        let mirror = self.find_volume_mirror(volume_id).filter(|mirror| !mirror.role.accepts_writers());
        let Some((mirror, volume)) = mirror.zip(self.find_live_volume(volume_id)) else { return Ok(()) };
        let operation = match update {
            VolumeUpdate::Attach { .. }
            | VolumeUpdate::AttachSingleConnection { .. }
            | VolumeUpdate::EnsureToken { .. }
            | VolumeUpdate::SetHandoff { gateway: Some(_) } => "writers",
            VolumeUpdate::Resize { .. } => "a resize",
            VolumeUpdate::Import(_) => "an import",
            _ => return Ok(()),
        };
        Err(mirror.build_refusal(volume, operation))
    }

    /// Returns whether the mirror admits `command` even if the volume is incomplete.
    pub(in crate::state) fn check_mirrored_snapshot(
        &self,
        volume: &VolumeRecord,
        command: &SnapshotCommand,
    ) -> Result<bool, ApiError> {
        let Some(mirror) = self.find_volume_mirror(volume.config.volume_id) else { return Ok(false) };
        let name = &command.snapshot_name;
        let operation = match command.kind {
            SnapshotCommandKind::Delete
                if mirror.find_round_snapshot(volume).is_some_and(|base| base.name == *name) =>
            {
                "the deletion of its last round"
            }
            SnapshotCommandKind::Delete => return Ok(false),
            _ if mirror.role.accepts_writers() => return Ok(false),
            SnapshotCommandKind::Create => match mirror.role {
                MirrorRole::Demoting | MirrorRole::Demoted => return Ok(true),
                _ if mirror.open_round.as_ref().is_some_and(|round| round.snapshot_name == *name) => return Ok(true),
                _ if mirror.open_round.is_some()
                    && mirror.round.iter().any(|round| format_lost_round_name(round) == *name) =>
                {
                    return Ok(true);
                }
                _ => "other snapshots than its own",
            },
            SnapshotCommandKind::Rollback | SnapshotCommandKind::ReversibleRollback => "a rollback",
        };
        Err(mirror.build_refusal(volume, operation))
    }

    pub(in crate::state) fn validate_mirrored_attach(
        &self,
        volume: &VolumeRecord,
        lock_token: Option<u64>,
    ) -> Result<(), AttachError> {
        match self.find_volume_mirror(volume.config.volume_id) {
            Some(mirror) if !mirror.role.accepts_writers() => {
                let is_round = lock_token == volume.import_token
                    && lock_token.is_some_and(|import_token| mirror.is_round_open(import_token));
                let (name, role) = (volume.config.name.to_string(), mirror.role.to_string());
                is_round.then_some(()).ok_or_else(|| AttachError::Mirrored { name, mirror: mirror.name.clone(), role })
            }
            _ => Ok(()),
        }
    }

    /// Returns whether only an import explains that the volume is incomplete.
    pub(crate) fn has_running_import(&self, volume: &VolumeRecord) -> bool {
        volume.import_token.is_some() && !self.is_closed_by_mirror(volume.config.volume_id)
    }

    /// The attachments of such a volume are those of rounds. They have no events, which would displace all others.
    pub(in crate::state) fn is_closed_by_mirror(&self, volume_id: VolumeId) -> bool {
        self.find_volume_mirror(volume_id).is_some_and(|mirror| !mirror.role.accepts_writers())
    }

    /// Like attachments, the operations of rounds have no events.
    pub(in crate::state) fn is_round_operation(&self, volume_id: VolumeId, command: &SnapshotCommand) -> bool {
        self.find_volume_mirror(volume_id).is_some_and(|mirror| {
            command.snapshot_name.starts_with(&format_round_prefix(mirror.mirror_id))
                && (matches!(command.kind, SnapshotCommandKind::Create | SnapshotCommandKind::Delete)
                    || mirror.role == MirrorRole::Standby)
        })
    }

    pub(crate) fn describe_volume_mirror(&self, volume_id: VolumeId) -> Option<VolumeMirrorStatus> {
        self.find_volume_mirror(volume_id)
            .map(|mirror| VolumeMirrorStatus { name: mirror.name.clone(), role: mirror.role })
    }
}
