//! A volume's writers include the destination of its handoff, whether or not that is connected.

use tervol_api::ApiError;
use tervol_protocol::{GatewayId, IssuedToken, SnapshotAction, VolumeConfig, WriterRecord};

use super::{ClusterState, Command, SnapshotCommand, SnapshotCommandKind, VolumeRecord, VolumeUpdate};

impl VolumeRecord {
    /// Returns the tokens whose guests may be reconnecting: that of the holder, then that of the handoff's destination.
    pub(crate) fn iter_required_tokens(&self) -> impl Iterator<Item = IssuedToken> {
        [self.config.writer.token, self.config.standby_writer.token]
            .into_iter()
            .flatten()
            .filter(|issued| issued.is_required)
    }

    /// Returns the gateways that have an attachment or a required token, with duplicates.
    pub(crate) fn iter_client_gateways(&self) -> impl Iterator<Item = GatewayId> {
        let attached_ids = self.config.iter_attachments().map(|attachment| attachment.gateway_id);
        attached_ids.chain(self.iter_required_tokens().map(|issued| issued.gateway_id))
    }

    /// Whether `update` is conditional on a token that has ended. It must not affect a later guest with a plain name.
    pub(crate) fn is_update_obsolete(&self, update: &VolumeUpdate) -> bool {
        matches!(update, VolumeUpdate::DetachGateway { token_id: Some(_), .. }) && self.config.writer.token.is_none()
    }

    /// Whether the holder's token is for `gateway_id`, and is not from a later update than that with `update_token`.
    pub(crate) fn had_token_at_update(&self, gateway_id: GatewayId, update_token: u64) -> bool {
        let index = self.recent_update_tokens.iter().position(|token| *token == update_token);
        self.config.writer.token.zip(index).is_some_and(|(issued, index)| {
            issued.gateway_id == gateway_id
                && self.recent_update_tokens.range(..index).all(|token| *token != issued.update_token)
        })
    }

    /// Ends a lock client with its attachment, and sets `first_revision` if a writer or a rollback is not in `previous`. It is part of
    /// every publication since cluster version 7.
    pub(super) fn track_writers(&mut self, previous: &VolumeConfig) {
        let config = &mut self.config;
        config.writer.has_lock_writer &= config.attachment == previous.attachment;
        let is_rollback = config.snapshot_operation != previous.snapshot_operation
            && config
                .snapshot_operation
                .is_some_and(|operation| matches!(operation.action, SnapshotAction::Rollback(_)));
        for record in [&mut config.writer, &mut config.standby_writer] {
            let is_known =
                [&previous.writer, &previous.standby_writer].into_iter().any(|other| has_same_writer(record, other));
            if record.has_writer() && !is_known {
                record.first_revision = Some(config.revision);
            }
        }
        if is_rollback {
            config.writer.first_revision = Some(config.revision);
        } else if !config.writer.has_writer() {
            // A handoff may have promoted a record that has had no writer.
            config.writer.first_revision = config.writer.first_revision.or(previous.writer.first_revision);
        }
    }

    fn refuse_pending_handoff(&self) -> Result<(), ApiError> {
        let name = self.config.name.to_string();
        self.find_handoff_gateway()
            .map_or(Ok(()), |gateway| Err(ApiError::HandoffPending { name, gateway: gateway.into() }))
    }
}

impl ClusterState {
    /// Refuses an operator's `command` that would ignore a writer. Only the leader calls it: a log entry of an earlier release
    /// must keep its effect.
    pub(crate) fn validate_writers(&self, command: &Command) -> Result<(), ApiError> {
        match command {
            Command::UpdateVolume { volume_id, update, .. } => {
                self.validate_update_writers(&self.volumes[volume_id], update)
            }
            Command::StartSnapshotOperation { volume_id, command, .. } => {
                validate_rollback_writers(&self.volumes[volume_id], command)
            }
            Command::StartGroupOperation(members) => members
                .iter()
                .try_for_each(|member| validate_rollback_writers(&self.volumes[&member.volume_id], &member.command)),
            _ => Ok(()),
        }
    }

    fn validate_update_writers(&self, record: &VolumeRecord, update: &VolumeUpdate) -> Result<(), ApiError> {
        let config = &record.config;
        match update {
            // Cancelling the handoff instead would fence a running guest without force.
            VolumeUpdate::Attach { is_forced: false, .. }
            | VolumeUpdate::AttachSingleConnection { is_forced: false, .. } => record.refuse_pending_handoff(),
            VolumeUpdate::EnsureToken { .. } if !record.has_token_to_keep() => record.refuse_pending_handoff(),
            // Before cluster version 7, it would also end the destination's token.
            VolumeUpdate::DetachGateway { gateway, token_id, .. }
                if !self.has_corrected_transitions() && !record.has_other_writer(gateway, *token_id) =>
            {
                record.refuse_pending_handoff()
            }
            VolumeUpdate::SetMultiWriter(false)
                if config.is_multi_writer && record.iter_client_gateways().next().is_some() =>
            {
                Err(ApiError::VolumeAttached { name: config.name.to_string() })
            }
            _ => Ok(()),
        }
    }
}

/// A writer that a handoff promotes keeps its `first_revision`. That tells it from a process with an equal ID on another machine.
fn has_same_writer(record: &WriterRecord, previous: &WriterRecord) -> bool {
    let find_token =
        |record: &WriterRecord| record.token.filter(|issued| issued.is_required).map(|issued| issued.token);
    record.first_revision == previous.first_revision
        && (find_token(record).is_some_and(|token| Some(token) == find_token(previous))
            || record.processes.iter().any(|process| previous.has_process(*process))
            || record.has_lock_writer && previous.has_lock_writer)
}

fn validate_rollback_writers(record: &VolumeRecord, command: &SnapshotCommand) -> Result<(), ApiError> {
    let is_rollback = matches!(command.kind, SnapshotCommandKind::Rollback | SnapshotCommandKind::ReversibleRollback);
    if is_rollback && record.config.standby_writer.has_writer() { record.refuse_pending_handoff() } else { Ok(()) }
}
