//! Operator requests. Each one repeats its next step until the committed state shows the result.

use std::time::Duration;

use tervol_protocol::{ControlCommand, NodeId, REPLICA_COUNT, ServerId, Timestamp, VolumeId};

use super::placement::{PlacementRequest, choose_server};
use super::servers::{Reservation, Resource};
use super::snapshots::{CloneGoal, SnapshotGoal};
use super::view::VolumeView;
use super::{Leader, PendingCommand, StatusReader};
use crate::api::{
    ApiError, CloneRequest, CreateVolumeRequest, RebalanceStatus, RebuildLimits, RecoveryStatus, ServerMode,
    SnapshotRequest, SnapshotStatus, VerifyStatus, VolumeStatus,
};
use crate::state::{SnapshotCommand, SnapshotCommandKind, validate_name, validate_volume};
use crate::{ClusterState, Command, VolumeRecord, VolumeUpdate};

const OPERATION_CAPACITY: usize = 1024;
const OPERATION_TIMEOUTS: u32 = 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AdminRequest {
    /// Answered by `Volume` once a primary is elected.
    CreateVolume(CreateVolumeRequest),
    /// Answered by `Done`.
    DeleteVolume { name: String },
    /// Answered by `Snapshot` for a creation, and otherwise by `Done`, once the change is saved.
    ChangeSnapshots { name: String, kind: SnapshotCommandKind, request: SnapshotRequest },
    /// Answered by `Volume` once the clone has a primary.
    CloneVolume { source_name: String, request: CloneRequest },
    /// Answered by `Volume` once the replica on `server` is elected.
    SetPrimary { name: String, server: String },
    /// Answered by `Volume` once the update has taken effect.
    UpdateVolume { name: String, update: VolumeUpdate },
    /// Answered by `Recovery` at once; [`StatusReader::get_recovery_plan`] returns the progress.
    PlanRecovery { name: String, server: Option<String> },
    /// Answered like `UpdateVolume`.
    Recover { name: String, plan_id: u64 },
    /// Answered by `Verify` at once; [`StatusReader::get_verification`] returns the progress.
    StartVerify { name: String },
    /// Answered by `Done`.
    SetRebuildLimits(RebuildLimits),
    /// Answered by `Done` once the mode is committed. [`StatusReader::get_server`] returns the progress.
    SetServerMode { name: String, mode: ServerMode },
    /// Starts one round of moves or handovers, and is answered by `Rebalance` at once.
    Rebalance,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AdminReply {
    Done,
    Volume(Box<VolumeStatus>),
    Verify(VerifyStatus),
    Recovery(Box<RecoveryStatus>),
    Snapshot(SnapshotStatus),
    Rebalance(RebalanceStatus),
}

/// A request with its names resolved, so that it never affects a later volume or attachment of the same name.
enum Goal {
    Create { content: InitialContent, token: u64 },
    Snapshot(SnapshotGoal),
    Delete { volume_id: VolumeId },
    Handover { volume_id: VolumeId, server_id: ServerId, server_name: String },
    Update { volume_id: VolumeId, token: u64, update: VolumeUpdate, is_applied: bool },
    SetLimits(RebuildLimits),
    SetMode { server_id: ServerId, mode: ServerMode },
}

enum InitialContent {
    Empty { size_bytes: u64 },
    Clone(CloneGoal),
}

pub(super) struct Operation {
    goal: Goal,
    /// Of the volume or the server.
    name: String,
    deadline: Timestamp,
    next_attempt_at: Timestamp,
    pending: Option<PendingCommand>,
}

#[allow(clippy::large_enum_variant, reason = "a step is never stored")]
pub(super) enum Step {
    Finish(AdminReply),
    Propose(Command, Vec<Reservation>),
    Send(ServerId, ControlCommand),
    Wait,
}

impl Leader {
    pub fn submit_admin_request(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        request: AdminRequest,
    ) -> Result<u64, ApiError> {
        if self.operations.len() + self.admin_replies.len() >= OPERATION_CAPACITY {
            return Err(ApiError::Overloaded);
        }
        let request_id = self.allocate_unique_id();
        let find_volume =
            |name: &str| state.find_volume(name).ok_or_else(|| ApiError::UnknownVolume { name: name.into() });
        let (goal, name) = match request {
            AdminRequest::CreateVolume(CreateVolumeRequest { name, size_bytes, idempotency_token }) => {
                validate_volume(&name, size_bytes)?;
                (
                    Goal::Create {
                        content: InitialContent::Empty { size_bytes },
                        token: idempotency_token.unwrap_or(request_id),
                    },
                    name,
                )
            }
            AdminRequest::CloneVolume { source_name, request: CloneRequest { name, snapshot, idempotency_token } } => {
                validate_name(&name)?;
                let content = InitialContent::Clone(CloneGoal::new(state, source_name, snapshot));
                (Goal::Create { content, token: idempotency_token.unwrap_or(request_id) }, name)
            }
            AdminRequest::ChangeSnapshots { name, kind, request } => {
                let token = request.idempotency_token.unwrap_or(request_id);
                let command =
                    SnapshotCommand { kind, snapshot_name: request.name, content_id: request.content_id, token };
                let (volume_id, detach_deadline) =
                    (find_volume(&name)?.config.volume_id, now + self.options.failure_timeout / 2);
                (Goal::Snapshot(SnapshotGoal { volume_id, command, detach_deadline }), name)
            }
            AdminRequest::DeleteVolume { name } => {
                (Goal::Delete { volume_id: find_volume(&name)?.config.volume_id }, name)
            }
            AdminRequest::SetPrimary { name, server } => {
                let volume_id = find_volume(&name)?.config.volume_id;
                (Goal::Handover { volume_id, server_id: ServerId::from_name(&server), server_name: server }, name)
            }
            AdminRequest::UpdateVolume { name, update } => (
                Goal::Update {
                    volume_id: find_volume(&name)?.config.volume_id,
                    token: request_id,
                    update,
                    is_applied: false,
                },
                name,
            ),
            AdminRequest::PlanRecovery { name, server } => {
                let status = self.start_recovery_plan(now, state, find_volume(&name)?, server)?;
                self.admin_replies.push_back((request_id, Ok(AdminReply::Recovery(Box::new(status)))));
                return Ok(request_id);
            }
            AdminRequest::Recover { name, plan_id } => {
                let record = find_volume(&name)?;
                let update = VolumeUpdate::Recover(self.find_recovery_order(now, state, record, plan_id)?);
                (
                    Goal::Update { volume_id: record.config.volume_id, token: request_id, update, is_applied: false },
                    name,
                )
            }
            AdminRequest::SetRebuildLimits(limits) => {
                validate_limits(&limits)?;
                (Goal::SetLimits(limits), String::new())
            }
            AdminRequest::SetServerMode { name, mode } => {
                let server_id = ServerId::from_name(&name);
                let Some(server) = state.get_servers().get(&server_id) else {
                    return Err(ApiError::UnknownServer { name });
                };
                let (replica_count, observation) = (server.load.volumes.len(), self.servers.get_observation(server_id));
                if mode == ServerMode::Removed && server.mode != mode && replica_count > 0 && observation.is_online() {
                    return Err(ApiError::ServerInUse { name, replica_count });
                }
                (Goal::SetMode { server_id, mode }, name)
            }
            AdminRequest::Rebalance => {
                let status = self.run_rebalance_round(now, state);
                self.admin_replies.push_back((request_id, Ok(AdminReply::Rebalance(status))));
                return Ok(request_id);
            }
            AdminRequest::StartVerify { name } => {
                let status = self.start_verification(now, state, find_volume(&name)?)?;
                self.admin_replies.push_back((request_id, Ok(AdminReply::Verify(status))));
                return Ok(request_id);
            }
        };
        let deadline = now + self.options.failure_timeout * OPERATION_TIMEOUTS;
        self.operations.insert(request_id, Operation { goal, name, deadline, next_attempt_at: now, pending: None });
        Ok(request_id)
    }

    pub(super) fn is_handover_requested(&self, volume: VolumeId, target: ServerId) -> bool {
        self.trackers.get(&volume).is_some_and(|tracker| tracker.handover.target == Some(target)) || self.operations.values().any(|operation| {
            matches!(operation.goal, Goal::Handover { volume_id, server_id, .. } if (volume_id, server_id) == (volume, target))
        })
    }

    /// Keeps an update from being proposed again once another one has replaced its token.
    pub(super) fn record_update(&mut self, state: &ClusterState, command: &Command) {
        if let Command::UpdateVolume { volume_id, token, .. } = command
            && let Some(Operation { goal: Goal::Update { is_applied, .. }, .. }) = self.operations.get_mut(token)
        {
            *is_applied |= state.get_volumes().get(volume_id).is_some_and(|record| record.update_token == *token);
        }
    }

    /// Lets the operation that proposed `command` take its next step.
    pub(super) fn release_operation(&mut self, command: &Command) {
        let is_from_operation = matches!(
            command,
            Command::CreateVolume { .. }
                | Command::DeleteVolume { .. }
                | Command::CloneVolume(_)
                | Command::StartSnapshotOperation { .. }
                | Command::SetServerMode { .. }
                | Command::UpdateVolume { .. }
                | Command::SetRebuildLimits { .. }
        );
        if is_from_operation {
            for operation in self.operations.values_mut() {
                if let Some(pending) = operation.pending.take_if(|pending| pending.command == *command) {
                    self.servers.release(&pending.reservations);
                }
            }
        }
    }

    /// Returns the time of the next retry.
    pub(super) fn advance_operations(&mut self, now: Timestamp, state: &ClusterState) -> Option<Timestamp> {
        let retry_interval = self.options.failure_timeout / 4;
        let mut operations = std::mem::take(&mut self.operations);
        operations.retain(|request_id, operation| {
            let result = self.advance_operation(now, state, operation, retry_interval).transpose();
            result.map(|result| self.admin_replies.push_back((*request_id, result))).is_none()
        });
        self.operations = operations;
        (!self.operations.is_empty()).then_some(now + retry_interval)
    }

    fn advance_operation(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        operation: &mut Operation,
        retry_interval: Duration,
    ) -> Result<Option<AdminReply>, ApiError> {
        if let Some(pending) = operation.pending.take_if(|pending| pending.deadline <= now) {
            self.servers.release(&pending.reservations);
        }
        if operation.pending.is_some() {
            return Ok(None);
        }
        match self.choose_step(now, state, &operation.goal, &operation.name)? {
            Step::Finish(reply) => return Ok(Some(reply)),
            _ if now >= operation.deadline => return Err(ApiError::Timeout { condition: operation.describe_goal() }),
            Step::Propose(command, reservations) => {
                operation.pending = Some(self.propose_pending(now, command, reservations))
            }
            Step::Send(server_id, command) if now >= operation.next_attempt_at => {
                operation.next_attempt_at = now + retry_interval;
                self.outbox.send(NodeId::Server(server_id), command);
            }
            Step::Send(..) | Step::Wait => {}
        }
        Ok(None)
    }

    fn choose_step(&self, now: Timestamp, state: &ClusterState, goal: &Goal, name: &str) -> Result<Step, ApiError> {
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
            Goal::Delete { volume_id } => match volumes.get(&volume_id).map(VolumeRecord::is_attached) {
                None => Step::Finish(AdminReply::Done),
                Some(false) if state.has_pending_clone(volume_id, None) => Step::Wait,
                Some(false) => Step::Propose(Command::DeleteVolume { volume_id }, Vec::new()),
                Some(true) => return Err(ApiError::VolumeAttached { name: name.into() }),
            },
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

impl Operation {
    fn describe_goal(&self) -> String {
        let name = &self.name;
        match &self.goal {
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

fn validate_limits(limits: &RebuildLimits) -> Result<(), ApiError> {
    let parameters = [
        ("source_slots", limits.source_slots.map(u64::from)),
        ("target_slots", limits.target_slots.map(u64::from)),
        ("max_bytes_per_second", limits.max_bytes_per_second),
    ];
    match parameters.into_iter().find(|(_, value)| *value == Some(0)) {
        Some((parameter, _)) => Err(ApiError::InvalidLimit { parameter: parameter.into() }),
        None => Ok(()),
    }
}
