//! The operator's requests, and their validation and conversion to goals.

use tervol_protocol::{ServerId, Timestamp};

use super::Operation;
use super::goal::{Goal, InitialContent};
use crate::leader::balancer::Balancer;
use crate::leader::snapshot_groups::{GroupGoal, GroupRequest};
use crate::leader::snapshots::{CloneGoal, SnapshotGoal};
use crate::leader::view::ClusterView;
use crate::leader::{Leader, StatusReader};
use crate::state::{SnapshotCommand, SnapshotCommandKind, TokenAge, validate_name, validate_volume};
use crate::{ClusterState, VolumeUpdate};
use tervol_api::{
    ApiError, CloneRequest, CreateVolumeRequest, DeleteVolumeQuery, RebalanceStatus, RebuildLimits, RecoveryStatus,
    RetentionSettings, ServerMode, SnapshotRequest, SnapshotStatus, SpaceLimits, VerifyStatus, VolumeStatus,
};

const OPERATION_CAPACITY: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AdminRequest {
    /// Answered by `Volume` once a primary is elected.
    CreateVolume(CreateVolumeRequest),
    /// Answered by `Done`.
    DeleteVolume { name: String, query: DeleteVolumeQuery },
    /// Answered by `Volume`.
    RestoreVolume { retention_id: u64, name: String },
    /// Answered by `Done` once the item is gone.
    Purge { retention_id: u64 },
    /// Answered by `Done`.
    SetRetention(RetentionSettings),
    /// Answered by `Snapshot` for a creation, and otherwise by `Done`, once the change is saved.
    ChangeSnapshots { name: String, kind: SnapshotCommandKind, request: SnapshotRequest },
    /// Answered by `Done`, unless it is a creation. A repetition with the same `token` has no effect.
    ChangeSnapshotGroup { request: GroupRequest, token: Option<u64> },
    /// Answered by `Done` once the step is committed.
    ChangeMirror { name: String, request: Box<tervol_api::MirrorRequest> },
    /// Answered by `Volume` once the clone has a primary.
    CloneVolume { source_name: String, request: CloneRequest },
    /// Answered by `Volume` once the replica on `server` is elected.
    SetPrimary { name: String, server: String },
    /// Answered by `Volume` once the update has taken effect.
    UpdateVolume { name: String, update: VolumeUpdate },
    /// Like `UpdateVolume`, but a repetition has no effect.
    UpdateVolumeOnce { name: String, update: VolumeUpdate, idempotency_token: u64 },
    /// Answered by `Recovery` at once; [`StatusReader::get_recovery_plan`] returns the progress.
    PlanRecovery { name: String, server: Option<String> },
    /// Answered like `UpdateVolume`.
    Recover { name: String, plan_id: u64 },
    /// Like `Recover`, but a repetition has no effect and succeeds.
    RecoverOnce { name: String, plan_id: u64, idempotency_token: u64 },
    /// Answered by `Verify` at once; [`StatusReader::get_verification`] returns the progress.
    StartVerify { name: String },
    /// Answered by `Done`.
    SetRebuildLimits(RebuildLimits),
    /// Answered by `Done`.
    SetSpaceLimits(SpaceLimits),
    /// Answered by `Done` once the mode is committed. [`StatusReader::get_server`] returns the progress.
    SetServerMode { name: String, mode: ServerMode },
    /// Starts one round of moves or handovers, and is answered by `Rebalance` at once.
    Rebalance,
    /// Like `request`, an update, but it has no effect unless `update_id` is the volume's last update.
    ExecuteAfterUpdate { update_id: u64, request: Box<AdminRequest> },
    /// Like `request`, but a repetition has no effect and succeeds. `request` is `SetPrimary`, or is answered by `Done`.
    ExecuteOnce { idempotency_token: u64, request: Box<AdminRequest> },
    /// Like the inner request, whose client has promised that its token is recent.
    WithRecentToken(Box<AdminRequest>),
}

impl AdminRequest {
    pub fn with_token(self, token: Option<u64>) -> Self {
        match token {
            Some(idempotency_token) => Self::ExecuteOnce { idempotency_token, request: Box::new(self) },
            None => self,
        }
    }

    /// Returns `None` unless a client has chosen the request's token.
    pub(crate) fn find_token_age(&self) -> Option<TokenAge> {
        let has_token = match self {
            Self::WithRecentToken(request) => return request.find_token_age().map(|_| TokenAge::Recent),
            Self::ExecuteAfterUpdate { request, .. } => return request.find_token_age(),
            Self::CreateVolume(request) => request.idempotency_token.is_some(),
            Self::ChangeSnapshots { request, .. } => request.idempotency_token.is_some(),
            Self::CloneVolume { request, .. } => request.idempotency_token.is_some(),
            Self::ChangeSnapshotGroup { request, token } => {
                token.is_some() && !matches!(request, GroupRequest::Delete { .. })
            }
            _ => matches!(self, Self::UpdateVolumeOnce { .. } | Self::RecoverOnce { .. } | Self::ExecuteOnce { .. }),
        };
        has_token.then_some(TokenAge::Unknown)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AdminReply {
    Done,
    Volume(Box<VolumeStatus>),
    Verify(VerifyStatus),
    Recovery(Box<RecoveryStatus>),
    Snapshot(SnapshotStatus),
    SnapshotGroup(tervol_api::SnapshotGroupStatus),
    Rebalance(RebalanceStatus),
}

impl Leader {
    pub fn submit_admin_request(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        actor: Option<String>,
        request: AdminRequest,
    ) -> Result<u64, ApiError> {
        if self.operations.count_operations() + self.admin_replies.len() >= OPERATION_CAPACITY {
            return Err(ApiError::Overloaded);
        }
        self.validate_authority(now, state)?;
        if matches!(request, AdminRequest::CreateVolume(_) | AdminRequest::CloneVolume { .. }) {
            // A new leader may only have entries left to apply, so its client retries.
            let result = self.gate.validate_creation(state);
            result.map_err(|error| if self.is_ready(now) { error } else { ApiError::NotLeader })?;
        }
        let request_id = self.ids.allocate_id();
        let cluster = ClusterView { now, timeouts: &self.timeouts, state, servers: &self.servers };
        let find_volume =
            |name: &str| state.find_volume(name).ok_or_else(|| ApiError::UnknownVolume { name: name.into() });
        let build_update_goal = |name: &str, update, token| {
            let record = find_volume(name)?;
            if matches!(update, VolumeUpdate::ResolveDivergence { .. }) {
                state.validate_resolution(record)?;
            }
            let volume_id = record.config.volume_id;
            Ok::<_, ApiError>(Goal::Update {
                volume_id,
                token,
                update,
                is_applied: false,
                requires_flattening: false,
                update_id: None,
            })
        };
        let build_recovery_goal = |name: &str, plan_id, token| {
            let record = find_volume(name)?;
            let order = self.recoveries.find_recovery_order(cluster, record, plan_id)?;
            if record.config.held_regions.has_divergence() {
                state.validate_resolution(record)?;
            }
            let requires_flattening = self.recoveries.may_lack_origin_blocks(record, plan_id, &order);
            let (volume_id, update) = (record.config.volume_id, VolumeUpdate::Recover(order));
            Ok::<_, ApiError>(Goal::Update {
                volume_id,
                token,
                update,
                is_applied: false,
                requires_flattening,
                update_id: None,
            })
        };
        let token_age = request.find_token_age();
        let (goal, name) = match request {
            AdminRequest::WithRecentToken(request) => {
                let request_id = self.submit_admin_request(now, state, actor, *request)?;
                self.operations.operations.entry(request_id).and_modify(|operation| operation.token_age = token_age);
                return Ok(request_id);
            }
            AdminRequest::ExecuteAfterUpdate { update_id: expected_id, request } => {
                let request_id = self.submit_admin_request(now, state, actor, *request)?;
                if let Some(Operation { goal: Goal::Update { update_id, .. }, .. }) =
                    self.operations.operations.get_mut(&request_id)
                {
                    *update_id = Some(expected_id);
                }
                return Ok(request_id);
            }
            AdminRequest::ExecuteOnce { idempotency_token, request } => {
                let token = Some(idempotency_token);
                // The validation can fail after the first attempt, as that of a deletion does.
                if state.is_request_completed(token) && !matches!(*request, AdminRequest::SetPrimary { .. }) {
                    self.admin_replies.push_back((request_id, Ok(AdminReply::Done)));
                    return Ok(request_id);
                }
                let request_id = self.submit_admin_request(now, state, actor, *request)?;
                self.operations
                    .operations
                    .entry(request_id)
                    .and_modify(|operation| (operation.token, operation.token_age) = (token, token_age));
                return Ok(request_id);
            }
            AdminRequest::CreateVolume(CreateVolumeRequest {
                name,
                size_bytes,
                idempotency_token,
                import_token,
                pool,
            }) => {
                validate_volume(&name, size_bytes)?;
                if !pool.is_default() {
                    state.require_pools()?;
                }
                (
                    Goal::Create {
                        content: InitialContent::Empty { pool, size_bytes, import_token },
                        token: idempotency_token.unwrap_or(request_id),
                    },
                    name,
                )
            }
            AdminRequest::CloneVolume { source_name, request: CloneRequest { name, snapshot, idempotency_token } } => {
                validate_name(&name)?;
                let content = InitialContent::Clone(CloneGoal::new(cluster, source_name, snapshot));
                (Goal::Create { content, token: idempotency_token.unwrap_or(request_id) }, name)
            }
            AdminRequest::ChangeSnapshots { name, kind, request } => {
                let token = request.idempotency_token.unwrap_or(request_id);
                let command =
                    SnapshotCommand { kind, snapshot_name: request.name, content_id: request.content_id, token };
                let record = find_volume(&name)?;
                if request.volume_id.is_some_and(|expected| expected != record.config.volume_id.0) {
                    return Err(ApiError::UnknownVolume { name });
                }
                (Goal::Snapshot(SnapshotGoal::new(cluster, record, command)), name)
            }
            AdminRequest::ChangeSnapshotGroup { request, token } => {
                let (goal, name) = GroupGoal::resolve_request(cluster, request, token.unwrap_or(request_id))?;
                (Goal::Group(goal), name)
            }
            AdminRequest::DeleteVolume { name, query } => {
                // A client takes `UnknownVolume` for success, so a purge must find a volume that is only retained.
                let record = query.get_target().find_volume_id().and_then(|id| state.get_volumes().get(&id));
                let retained =
                    record.filter(|record| query.is_purged && record.config.name.find_former_name() == Some(&name));
                let volume_id = retained.map_or_else(|| find_volume(&name), Ok)?.config.volume_id;
                if !query.get_target().may_delete_volume(volume_id) {
                    return Err(ApiError::UnknownVolume { name });
                }
                (Goal::Delete { volume_id, with_snapshots: query.with_snapshots, is_purged: query.is_purged }, name)
            }
            AdminRequest::RestoreVolume { retention_id, name } => {
                let volume_id = state.validate_restoration(retention_id, &name)?.config.volume_id;
                (Goal::Restore { volume_id, retention_id }, name)
            }
            AdminRequest::Purge { retention_id } => {
                let item =
                    state.find_retained_item(retention_id).ok_or(ApiError::UnknownRetainedItem { retention_id })?;
                (Goal::Purge { retention_id }, item.record.config.name.to_string())
            }
            AdminRequest::ChangeMirror { name, request } => (Goal::Mirror(request), name),
            AdminRequest::SetRetention(settings) => (Goal::SetRetention(settings), String::new()),
            AdminRequest::SetPrimary { name, server } => {
                let volume_id = find_volume(&name)?.config.volume_id;
                (Goal::Handover { volume_id, server_id: ServerId::from_name(&server), server_name: server }, name)
            }
            AdminRequest::UpdateVolume { name, update } => (build_update_goal(&name, update, request_id)?, name),
            AdminRequest::UpdateVolumeOnce { name, update, idempotency_token } => {
                (build_update_goal(&name, update, idempotency_token)?, name)
            }
            AdminRequest::PlanRecovery { name, server } => {
                let status =
                    self.recoveries.start_recovery_plan(cluster, &mut self.ids, find_volume(&name)?, server)?;
                self.admin_replies.push_back((request_id, Ok(AdminReply::Recovery(Box::new(status)))));
                return Ok(request_id);
            }
            AdminRequest::Recover { name, plan_id } => (build_recovery_goal(&name, plan_id, request_id)?, name),
            AdminRequest::RecoverOnce { name, plan_id, idempotency_token } => {
                // An executed plan is outdated, and a new leader does not know it.
                if find_volume(&name)?.recent_update_tokens.contains(&idempotency_token) {
                    let status = StatusReader::new(now, state, self).get_volume(&name)?;
                    self.admin_replies.push_back((request_id, Ok(AdminReply::Volume(Box::new(status)))));
                    return Ok(request_id);
                }
                (build_recovery_goal(&name, plan_id, idempotency_token)?, name)
            }
            AdminRequest::SetRebuildLimits(limits) => {
                validate_limits(&limits)?;
                (Goal::SetLimits(limits), String::new())
            }
            AdminRequest::SetSpaceLimits(SpaceLimits { max_provisioned_percent: Some(0) }) => {
                return Err(ApiError::InvalidLimit { parameter: "max_provisioned_percent".into() });
            }
            AdminRequest::SetSpaceLimits(limits) => (Goal::SetSpaceLimits(limits), String::new()),
            AdminRequest::SetServerMode { name, mode } => {
                let server_id = ServerId::from_name(&name);
                let Some(server) = state.get_servers().get(&server_id) else {
                    return Err(ApiError::UnknownServer { name });
                };
                let replica_count = server.load.volumes.len();
                let observation = self.servers.get_observation(server_id);
                if mode == ServerMode::Removed && server.mode != mode && replica_count > 0 && observation.is_online() {
                    return Err(ApiError::ServerInUse { name, replica_count });
                }
                (Goal::SetMode { server_id, mode }, name)
            }
            AdminRequest::Rebalance => {
                let first_index = self.outbox.count_commands();
                let status = self.run_balancer(now, state, Balancer::plan_requested_round);
                self.outbox.attribute_commands(first_index, actor.as_deref(), None, |_| true);
                self.admin_replies.push_back((request_id, Ok(AdminReply::Rebalance(status))));
                return Ok(request_id);
            }
            AdminRequest::StartVerify { name } => {
                let status = self.verifications.start_verification(cluster, &mut self.ids, find_volume(&name)?)?;
                self.admin_replies.push_back((request_id, Ok(AdminReply::Verify(status))));
                return Ok(request_id);
            }
        };
        // Only its token shows that a step of a mirror was applied.
        let token = matches!(goal, Goal::Mirror(_)).then_some(request_id);
        let deadline = now + self.timeouts.admin_operation;
        self.operations.insert_operation(
            request_id,
            Operation {
                goal,
                name,
                actor,
                token,
                token_age,
                deadline,
                next_attempt_at: now,
                pending: None,
                blocked_creation: None,
            },
        );
        Ok(request_id)
    }
}

fn validate_limits(limits: &RebuildLimits) -> Result<(), ApiError> {
    let parameters = [
        ("source_slots", limits.source_slots.map(u64::from)),
        ("target_slots", limits.target_slots.map(u64::from)),
        ("max_bytes_per_second", limits.max_bytes_per_second),
        ("link_bytes_per_second", limits.link_bytes_per_second),
    ];
    match parameters.into_iter().find(|(_, value)| *value == Some(0)) {
        Some((parameter, _)) => Err(ApiError::InvalidLimit { parameter: parameter.into() }),
        None => Ok(()),
    }
}
