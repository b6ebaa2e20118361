//! The next step toward each kind of goal, given the committed state.

use tervol_protocol::{ControlCommand, REPLICA_COUNT, ServerId, Timestamp, VolumeId};

use super::{AdminReply, Step};
use crate::api::{ApiError, RebuildLimits, ServerMode};
use crate::leader::placement::{PlacementRequest, choose_server};
use crate::leader::servers::Resource;
use crate::leader::snapshots::{CloneGoal, SnapshotGoal};
use crate::leader::view::VolumeView;
use crate::leader::{Leader, StatusReader};
use crate::state::SnapshotCommand;
use crate::{ClusterState, Command, VolumeRecord, VolumeUpdate};

/// A request with its names resolved, so that it never affects a later volume or attachment of the same name.
pub(super) enum Goal {
    Create { content: InitialContent, token: u64 },
    Snapshot(SnapshotGoal),
    Delete { volume_id: VolumeId, with_snapshots: bool },
    Handover { volume_id: VolumeId, server_id: ServerId, server_name: String },
    Update { volume_id: VolumeId, token: u64, update: VolumeUpdate, is_applied: bool },
    SetLimits(RebuildLimits),
    SetMode { server_id: ServerId, mode: ServerMode },
}

pub(super) enum InitialContent {
    Empty { size_bytes: u64 },
    Clone(CloneGoal),
}

impl Goal {
    pub(super) fn describe_condition(&self, name: &str) -> String {
        match self {
            Goal::Create { .. } => format!("the first primary of volume {name:?}"),
            Goal::Snapshot(SnapshotGoal { command: SnapshotCommand { kind, snapshot_name, .. }, .. }) => format!(
                "the {kind} snapshot {snapshot_name:?}, which may still happen once volume {name:?} is available"
            ),
            Goal::Delete { .. } => format!("the deletion of volume {name:?}"),
            Goal::Handover { server_name, .. } => format!("the handover of volume {name:?} to server {server_name:?}"),
            Goal::Update { update: VolumeUpdate::Resize { .. }, .. } => {
                format!("two replicas of volume {name:?} to save its size; the resize stays pending")
            }
            Goal::Update { .. } => format!("the update of volume {name:?}"),
            Goal::SetMode { mode, .. } => format!("the commit of mode={mode} for server {name:?}"),
            Goal::SetLimits(_) => "the commit of the rebuild limits".into(),
        }
    }
}

impl Leader {
    pub(super) fn choose_step(
        &self,
        now: Timestamp,
        state: &ClusterState,
        goal: &Goal,
        name: &str,
    ) -> Result<Step, ApiError> {
        let volumes = state.get_volumes();
        let finish_with_volume = |record: &VolumeRecord| {
            Step::Finish(AdminReply::Volume(Box::new(StatusReader::new(now, state, self).describe_volume(record))))
        };
        Ok(match *goal {
            Goal::Snapshot(ref goal) => goal.choose_step(now, state, name)?,
            Goal::Create { ref content, token } => match state.find_volume(name) {
                None => match content {
                    InitialContent::Empty { size_bytes } => self.place_volume(state, name, *size_bytes, token)?,
                    InitialContent::Clone(goal) => self.place_clone(now, state, goal, name, token)?,
                },
                Some(record) if record.creation_token != token => {
                    return Err(ApiError::VolumeExists { name: name.into() });
                }
                Some(record) if record.config.primary.is_some() => finish_with_volume(record),
                Some(_) => Step::Wait,
            },
            Goal::Delete { volume_id, with_snapshots } => {
                let Some(record) = volumes.get(&volume_id) else { return Ok(Step::Finish(AdminReply::Done)) };
                record.validate_deletion(with_snapshots)?;
                if state.has_pending_clone(volume_id, None) {
                    return Ok(Step::Wait);
                }
                Step::Propose(Command::DeleteVolume { volume_id, with_snapshots }, Vec::new())
            }
            Goal::Handover { volume_id, server_id, ref server_name } => {
                let record = volumes.get(&volume_id).ok_or_else(|| ApiError::UnknownVolume { name: name.into() })?;
                let view = VolumeView::new(now, self.options, state, record, &self.servers);
                let target = (view.iter_voters())
                    .find(|voter| voter.server_id == server_id && view.get_server(voter).lost_since.is_none())
                    .ok_or_else(|| ApiError::NotInSync { name: name.into(), server: server_name.clone() })?;
                let (epoch, target) = (record.config.epoch, target.replica_id);
                match record.find_primary_server() {
                    Some(primary) if primary == server_id => finish_with_volume(record),
                    Some(primary) => Step::Send(primary, ControlCommand::PrepareHandover { volume_id, epoch, target }),
                    None => Step::Wait,
                }
            }
            Goal::Update { volume_id, token, ref update, is_applied } => {
                let record = volumes.get(&volume_id).ok_or_else(|| ApiError::UnknownVolume { name: name.into() })?;
                match *update {
                    _ if !is_applied => {
                        record.validate_update(update)?;
                        let (previous_token, update) = (record.update_token, update.clone());
                        Step::Propose(Command::UpdateVolume { volume_id, previous_token, token, update }, Vec::new())
                    }
                    VolumeUpdate::Resize { size_bytes } if record.config.size_bytes < size_bytes => Step::Wait,
                    _ => finish_with_volume(record),
                }
            }
            Goal::SetMode { server_id, mode } => match &state.get_servers()[&server_id] {
                server if server.mode == mode => Step::Finish(AdminReply::Done),
                server => Step::Propose(
                    Command::SetServerMode { server_id, previous_mode_revision: server.mode_revision, mode },
                    Vec::new(),
                ),
            },
            Goal::SetLimits(limits) if state.get_limits() == limits => Step::Finish(AdminReply::Done),
            Goal::SetLimits(limits) => Step::Propose(
                Command::SetRebuildLimits { previous_version: state.get_limits_version(), limits },
                Vec::new(),
            ),
        })
    }

    fn place_volume(&self, state: &ClusterState, name: &str, size_bytes: u64, token: u64) -> Result<Step, ApiError> {
        let mut servers = Vec::new();
        while servers.len() < REPLICA_COUNT {
            let request = PlacementRequest {
                size_bytes,
                occupied_servers: &servers,
                retained_servers: &servers,
                avoided_server: None,
                seed: token,
            };
            let result = choose_server(state, &self.servers, &request);
            servers.push(result.map_err(|reason| ApiError::PlacementImpossible { name: name.into(), reason })?);
        }
        let reservations = servers.iter().map(|server_id| (*server_id, Resource::Replica)).collect();
        let command =
            Command::CreateVolume { name: name.into(), size_bytes, token, servers, revision: state.get_revision() };
        Ok(Step::Propose(command, reservations))
    }
}
