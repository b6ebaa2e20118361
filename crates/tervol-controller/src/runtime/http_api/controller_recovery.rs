//! The recovery of controllers that have lost their state.

use axum::Json;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::response::IntoResponse;
use tervol_protocol::{ReplicaId, VolumeId};
use utoipa_axum::routes;

use super::{ApiResult, Context, Routes, SharedContext, confirm_leadership, read_state, read_status};
use crate::runtime::commit::commit_commands;
use crate::runtime::format::decode_states;
use crate::runtime::raft_rpc::MAX_BODY_BYTES;
use crate::state::validate_grant;
use crate::{Command, RecoveryCommand};
use tervol_api::{
    AcceptVolumeQuery, ApiError, ControllerRecoveryStatus, DiscardRequest, FinishRecoveryQuery, ResumeRequest,
    ResumptionPlan, StartRecoveryQuery, UnclaimedState,
};

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_controller_recovery, start_controller_recovery))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .routes(routes!(resume_controllers))
        .routes(routes!(get_resumption_plan, resume_volumes))
        .routes(routes!(finish_controller_recovery))
        .routes(routes!(accept_volume))
        .routes(routes!(discard_replicas))
        .routes(routes!(admit_gateway))
}

/// Gives each command a log entry of its own, because an import is large.
async fn commit_in_order(context: &Context, commands: impl IntoIterator<Item = RecoveryCommand>) -> ApiResult {
    for command in commands {
        commit_commands(context, vec![Command::Recover(command)]).await?;
    }
    Ok(Json(()).into_response())
}

/// Returns the progress of a controller recovery, and the replicas that it has left unclaimed.
#[utoipa::path(get, path = "/v1/controller-recovery", responses((status = OK, body = ControllerRecoveryStatus)))]
async fn get_controller_recovery(State(context): SharedContext) -> ApiResult {
    read_status(&context, |reader| Ok(reader.get_controller_recovery())).await
}

/// Makes empty controllers reconstruct the volumes from the servers' replicas.
#[utoipa::path(
    post,
    path = "/v1/controller-recovery",
    params(StartRecoveryQuery),
    request_body(
        content = Option<Vec<u8>>,
        content_type = "application/octet-stream",
        description = "Empty, or a surviving controller's state as `tervol recovery start --from-directory` reads it"
    ),
    responses((status = OK, body = ()))
)]
async fn start_controller_recovery(
    State(context): SharedContext,
    Query(query): Query<StartRecoveryQuery>,
    body: Bytes,
) -> ApiResult {
    confirm_leadership(&context).await?;
    let states = decode_states(&body).map_err(|error| ApiError::MalformedRequest { reason: error.to_string() })?;
    let (start_command, surviving_state) = {
        let (locked, now) = context.shared.lock();
        let reader = locked.core.read_status(now)?;
        let surviving_state = reader.select_surviving_state(&states);
        (reader.plan_controller_recovery(surviving_state, query.server_count)?, surviving_state)
    };
    commit_in_order(&context, start_command.prepend_imports(surviving_state)).await
}

/// Unlocks controllers without the proof that their state is current. If they were restored, that undoes all later changes.
#[utoipa::path(post, path = "/v1/controller-recovery/resumption", responses((status = OK, body = ())))]
async fn resume_controllers(State(context): SharedContext, Json(request): Json<ResumeRequest>) -> ApiResult {
    confirm_leadership(&context).await?;
    let command = {
        let (locked, now) = context.shared.lock();
        locked.core.read_status(now)?.plan_resumption(&request.omitted_servers)?
    };
    commit_commands(&context, Vec::from_iter(command)).await?;
    Ok(Json(()).into_response())
}

/// Returns the lock and the volumes that wait for absent servers.
#[utoipa::path(get, path = "/v1/volume-resumption", responses((status = OK, body = ResumptionPlan)))]
async fn get_resumption_plan(State(context): SharedContext) -> ApiResult {
    read_status(&context, |reader| Ok(reader.get_resumption_plan())).await
}

/// Lets the volumes that have a quorum continue without absent servers, which can still return.
#[utoipa::path(post, path = "/v1/volume-resumption", responses((status = OK, body = ())))]
async fn resume_volumes(State(context): SharedContext, Json(request): Json<ResumeRequest>) -> ApiResult {
    confirm_leadership(&context).await?;
    let command = {
        let (locked, now) = context.shared.lock();
        locked.core.read_status(now)?.plan_volume_resumption(&request.omitted_servers)
    };
    commit_commands(&context, vec![command]).await?;
    Ok(Json(()).into_response())
}

/// Ends a controller recovery, so that volumes can be created again. Every gateway with a grant must be admitted.
#[utoipa::path(post, path = "/v1/controller-recovery/completion", params(FinishRecoveryQuery), responses((status = OK, body = ())))]
async fn finish_controller_recovery(
    State(context): SharedContext,
    Query(query): Query<FinishRecoveryQuery>,
) -> ApiResult {
    read_state(&context, crate::ClusterState::validate_recovery_finish).await??;
    let response = commit_in_order(&context, [RecoveryCommand::Finish]).await?;
    // The count is nonzero only from cluster version 8 on.
    if query.omits_unreported_servers && read_state(&context, crate::ClusterState::count_unreported_servers).await? > 0
    {
        commit_in_order(&context, [RecoveryCommand::OmitUnreportedServers]).await?;
    }
    // A grant may have preceded the command.
    read_state(&context, crate::ClusterState::validate_recovery_finish).await?.map(|()| response)
}

/// Reconstructs an unconfirmed volume from its most current replica, although that may lack saved writes.
#[utoipa::path(post, path = "/v1/unclaimed-volumes/{volume_id}/acceptance", params(AcceptVolumeQuery), responses((status = OK, body = ())))]
async fn accept_volume(
    State(context): SharedContext,
    Path(volume_id): Path<u64>,
    Query(query): Query<AcceptVolumeQuery>,
) -> ApiResult {
    let volume_id = VolumeId(volume_id);
    let volume = read_state(&context, |state| state.describe_unclaimed_volume(volume_id)).await??;
    let (state, replica_id) = (volume.state, query.replica_id.map(ReplicaId));
    if state != UnclaimedState::Unconfirmed {
        let reason = format!("volume_id={volume_id} has state={state}, and only an unconfirmed volume can be accepted");
        return Err(ApiError::ControllerRecoveryRefused { reason });
    }
    if replica_id.map_or(volume.is_history_ambiguous, |replica_id| !volume.replica_ids.contains(&replica_id)) {
        let reason = format!(
            "choose the history of volume_id={volume_id}: pass --from with one of its replica IDs in `tervol recovery status`"
        );
        return Err(ApiError::ControllerRecoveryRefused { reason });
    }
    commit_in_order(&context, [RecoveryCommand::AcceptVolume { volume_id, replica_id }]).await
}

/// Makes the servers delete unclaimed replicas.
#[utoipa::path(post, path = "/v1/unclaimed-volumes/{volume_id}/discards", responses((status = OK, body = ())))]
async fn discard_replicas(
    State(context): SharedContext,
    Path(volume_id): Path<u64>,
    Json(request): Json<DiscardRequest>,
) -> ApiResult {
    let volume_id = VolumeId(volume_id);
    read_state(&context, |state| state.describe_unclaimed_volume(volume_id)).await??;
    commit_in_order(&context, [RecoveryCommand::DiscardReplicas { volume_id, replica_ids: request.replica_ids }]).await
}

/// Lets a gateway attach the volumes whose fences were lost with the controllers.
#[utoipa::path(put, path = "/v1/admitted-gateways/{gateway}", responses((status = OK, body = ())))]
async fn admit_gateway(State(context): SharedContext, Path(gateway): Path<String>) -> ApiResult {
    validate_grant(&gateway, "*")?;
    let is_known = |state: &crate::ClusterState| state.iter_grants().any(|(name, _)| name == gateway);
    if !read_state(&context, is_known).await? {
        let reason = format!("gateway={gateway} has no grant: check the name, or run `tervol grant add` first");
        return Err(ApiError::ControllerRecoveryRefused { reason });
    }
    commit_in_order(&context, [RecoveryCommand::AdmitGateway { gateway }]).await
}
