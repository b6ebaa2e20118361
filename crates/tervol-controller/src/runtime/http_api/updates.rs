//! Changes to one volume: size, limits, attachment, handoff and forced recovery.

use axum::Json;
use axum::extract::{Path, Query, State};
use serde::Deserialize;
use tervol_protocol::{ClusterVersion, IoLimits};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::enforcement::{AccessScope, AffectedVolumes};
use super::idempotency::bind_token;
use super::partial_update::PartialUpdate;
use super::{ApiResult, Routes, SharedContext, check_volume_id, execute_checked_request, execute_request, read_status};
use crate::state::tag_update_token;
use crate::{AdminRequest, VolumeUpdate};
use tervol_api::{
    ApiError, AttachRequest, HandoffRequest, PlanRecoveryRequest, ProtectionRequest, RebuildPriorityRequest,
    RecoverRequest, RecoveryStatus, ResizeRequest, ResolveRequest, TokenQuery, VolumeStatus, WritersRequest,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
struct DetachQuery {
    /// Whether to fence a gateway that has clients or is gone.
    #[serde(default)]
    is_forced: bool,
    /// Makes the request conditional: it has no effect if another gateway holds the volume, or if it has a token other than `token_id`.
    gateway: Option<String>,
    /// The last number of the token's export name. It needs `gateway`.
    token_id: Option<u64>,
    /// If the volume has another ID, it counts as unknown. A retry then cannot reach a later volume of that name.
    volume_id: Option<u64>,
    /// Repeating a request with the same token has no effect.
    idempotency_token: Option<u64>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(resize_volume))
        .routes(routes!(set_volume_limits))
        .routes(routes!(set_writers))
        .routes(routes!(set_protection))
        .routes(routes!(set_labels))
        .routes(routes!(set_pool))
        .routes(routes!(discard_retained_replicas))
        .routes(routes!(flatten_volume))
        .routes(routes!(resolve_divergence))
        .routes(routes!(set_rebuild_priority))
        .routes(routes!(attach_volume))
        .routes(routes!(detach_volume))
        .routes(routes!(unfence_gateway))
        .routes(routes!(start_handoff))
        .routes(routes!(complete_handoff))
        .routes(routes!(cancel_handoff))
        .routes(routes!(plan_recovery))
        .routes(routes!(get_recovery_plan))
        .routes(routes!(recover_volume))
}

fn build_update_request(name: &str, update: VolumeUpdate, token: Option<u64>) -> AdminRequest {
    match token {
        Some(idempotency_token) => AdminRequest::UpdateVolumeOnce { name: name.into(), update, idempotency_token },
        None => AdminRequest::UpdateVolume { name: name.into(), update },
    }
}

async fn update_volume(
    context: SharedContext,
    name: Path<String>,
    update: VolumeUpdate,
    query: TokenQuery,
) -> ApiResult {
    update_volume_after(context, name, update, query, None).await
}

async fn update_volume_after(
    State(context): SharedContext,
    Path(name): Path<String>,
    update: VolumeUpdate,
    query: TokenQuery,
    update_id: Option<u64>,
) -> ApiResult {
    let is_attach = matches!(update, VolumeUpdate::Attach { .. } | VolumeUpdate::AttachSingleConnection { .. });
    let kept_gateway = if let VolumeUpdate::EnsureToken { gateway } = &update { Some(gateway.clone()) } else { None };
    let issues_token = is_attach || kept_gateway.is_some() || matches!(update, VolumeUpdate::SetHandoff { .. });
    let token = bind_token(query.idempotency_token, &update).or(issues_token.then(rand::random));
    let lacks_issuers = context.shared.lock().0.core.get_state().get_cluster_version() < ClusterVersion::V8;
    let token = if kept_gateway.is_some() && lacks_issuers { token.map(tag_update_token) } else { token };
    let enforced_change = match update {
        VolumeUpdate::Attach { .. }
        | VolumeUpdate::AttachSingleConnection { .. }
        | VolumeUpdate::EnsureToken { .. }
        | VolumeUpdate::Detach { .. }
        | VolumeUpdate::DetachGateway { .. }
        | VolumeUpdate::CompleteHandoff => Some("fence"),
        VolumeUpdate::CancelHandoff => Some("cancellation"),
        _ => None,
    };
    let ends_multi_writer = update == VolumeUpdate::SetMultiWriter(false);
    let required_version = match update {
        VolumeUpdate::EnsureToken { .. } | VolumeUpdate::DetachGateway { .. } => {
            Some((ClusterVersion::CONDITIONAL_ATTACHMENTS, "conditional attach and detach requests"))
        }
        VolumeUpdate::AttachSingleConnection { .. } => Some((ClusterVersion::V8, "single-connection tokens")),
        VolumeUpdate::Unfence { .. } => {
            Some((ClusterVersion::V8, "unfence requests, unlike `tervol volume attach --allow-plain-name`,"))
        }
        VolumeUpdate::SetLabels(_) => Some((ClusterVersion::V8, "labels")),
        _ => None,
    };
    let check_state = |state: &crate::ClusterState| {
        if let Some((version, feature)) = required_version {
            state.require_version(version, feature)?;
        }
        check_volume_id(state, &name, query.volume_id)
    };
    let request = match (build_update_request(&name, update, token), query.idempotency_token) {
        (request, None) => AdminRequest::WithRecentToken(request.into()),
        (request, Some(_)) => request,
    };
    let request = match update_id {
        Some(update_id) => AdminRequest::ExecuteAfterUpdate { update_id, request: request.into() },
        None => request,
    };
    let response = execute_checked_request(&context, request, check_state).await?;
    if let Some(change) = enforced_change {
        let volume_id =
            context.shared.lock().0.core.get_state().find_volume(&name).map(|record| record.config.volume_id);
        let volumes = AffectedVolumes { scope: volume_id.map(AccessScope::Volume), ..AffectedVolumes::default() };
        volumes.wait_for_enforcement(&context, change).await?;
    }
    if ends_multi_writer {
        // A controller recovery takes the setting from the primary.
        let volumes = AffectedVolumes { attached: vec![name.clone()], ..AffectedVolumes::default() };
        volumes.wait_for_enforcement(&context, "setting").await?;
    }
    match (token.filter(|_| issues_token), kept_gateway) {
        (Some(token), Some(gateway)) => {
            read_status(&context, |reader| reader.get_volume_with_kept_token(&name, &gateway, token)).await
        }
        (Some(token), None) => read_status(&context, |reader| reader.get_volume_with_own_token(&name, token)).await,
        (None, _) => Ok(response),
    }
}

/// Grows a volume, and returns once the new size is saved. After a timeout, the resize stays pending.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/size", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn resize_volume(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<ResizeRequest>,
) -> ApiResult {
    update_volume(context, name, VolumeUpdate::Resize { size_bytes: request.size_bytes }, query).await
}

/// Changes a volume's IOPS and bandwidth limits. An omitted field keeps its value.
#[utoipa::path(
    put,
    path = "/v1/volumes/{name}/limits",
    params(TokenQuery),
    request_body = IoLimits,
    responses((status = OK, body = VolumeStatus))
)]
async fn set_volume_limits(
    State(context): SharedContext,
    Path(name): Path<String>,
    Query(query): Query<TokenQuery>,
    Json(update): Json<PartialUpdate>,
) -> ApiResult {
    let read_limits = |state: &crate::ClusterState| {
        check_volume_id(state, &name, query.volume_id)?;
        Ok(state.find_volume(&name).ok_or_else(|| ApiError::UnknownVolume { name: name.clone() })?.config.limits)
    };
    let token = bind_token(query.idempotency_token, ("limits", &update));
    let build_request = |limits| build_update_request(&name, VolumeUpdate::SetLimits(limits), token);
    update.execute_update(&context, read_limits, build_request).await
}

/// Sets whether several clients may write to a volume at once. Turning that off is refused while a gateway holds it.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/writers", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn set_writers(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<WritersRequest>,
) -> ApiResult {
    update_volume(context, name, VolumeUpdate::SetMultiWriter(request.is_multi_writer), query).await
}

/// Sets whether a volume's rebuilds start before others and do not yield to guests.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/rebuild-priority", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn set_rebuild_priority(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<RebuildPriorityRequest>,
) -> ApiResult {
    update_volume(context, name, VolumeUpdate::SetRebuildPriority(request.has_rebuild_priority), query).await
}

/// Deletes retained replicas of a volume, which may hold the last copy of data that a forced recovery has lost.
#[utoipa::path(
    post, path = "/v1/volumes/{name}/discards", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn discard_retained_replicas(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<tervol_api::DiscardRequest>,
) -> ApiResult {
    update_volume(context, name, VolumeUpdate::DiscardReplicas(request.replica_ids), query).await
}

/// Sets whether a volume refuses deletion and rollback.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/protection", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn set_protection(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<ProtectionRequest>,
) -> ApiResult {
    update_volume(context, name, VolumeUpdate::SetProtection(request.is_protected), query).await
}

/// Sets the given labels of a volume, and removes those whose value is null. An omitted label keeps its value.
#[utoipa::path(
    put,
    path = "/v1/volumes/{name}/labels",
    params(TokenQuery),
    request_body = std::collections::BTreeMap<String, Option<String>>,
    responses((status = OK, body = VolumeStatus))
)]
async fn set_labels(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(changes): Json<tervol_api::LabelChanges>,
) -> ApiResult {
    update_volume(context, name, VolumeUpdate::SetLabels(changes), query).await
}

/// Starts to move a volume to another pool, online. The move has ended when `servers_outside_pool` is empty.
#[utoipa::path(put, path = "/v1/volumes/{name}/pool", params(TokenQuery), responses((status = OK, body = VolumeStatus)))]
async fn set_pool(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<tervol_api::SetPoolRequest>,
) -> ApiResult {
    update_volume(context, name, VolumeUpdate::SetPool(request.pool), query).await
}

/// Keeps the content of one in-sync replica, and starts to replace the replicas that diverge from it.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/resolution", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn resolve_divergence(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<ResolveRequest>,
) -> ApiResult {
    update_volume(context, name, VolumeUpdate::ResolveDivergence { server: request.server }, query).await
}

/// Starts to copy the blocks that a clone shares into its own files. `parent` is null once that has finished.
#[utoipa::path(
    delete, path = "/v1/volumes/{name}/parent", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn flatten_volume(context: SharedContext, name: Path<String>, Query(query): Query<TokenQuery>) -> ApiResult {
    update_volume(context, name, VolumeUpdate::Flatten, query).await
}

/// Reserves a volume for one gateway until it is detached, and issues a token that ends all earlier ones. The response has no `token`
/// if a later request has already ended the new one.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/attachment", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn attach_volume(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<AttachRequest>,
) -> ApiResult {
    let AttachRequest { gateway, is_forced, is_token_only, keeps_token, is_single_connection, update_id } = request;
    let update = match keeps_token {
        false if is_single_connection && is_token_only => VolumeUpdate::AttachSingleConnection { gateway, is_forced },
        _ if is_single_connection => Err(ApiError::MalformedRequest {
            reason: "is_single_connection needs is_token_only, and excludes keeps_token".into(),
        })?,
        false => VolumeUpdate::Attach { gateway, is_forced, is_token_only },
        true if is_token_only && !is_forced => VolumeUpdate::EnsureToken { gateway },
        true => Err(ApiError::MalformedRequest {
            reason: "keeps_token needs is_token_only, and excludes is_forced".into(),
        })?,
    };
    update_volume_after(context, name, update, query, update_id).await
}

/// Ends a volume's reservation, token and handoff. Refused while a gateway holds the volume, unless forced.
#[utoipa::path(
    delete, path = "/v1/volumes/{name}/attachment", params(DetachQuery), responses((status = OK, body = VolumeStatus))
)]
async fn detach_volume(context: SharedContext, name: Path<String>, Query(query): Query<DetachQuery>) -> ApiResult {
    let DetachQuery { is_forced, gateway, token_id, volume_id, idempotency_token } = query;
    let update = match gateway {
        Some(gateway) => VolumeUpdate::DetachGateway { gateway, token_id, is_forced },
        None if token_id.is_none() => VolumeUpdate::Detach { is_forced },
        None => Err(ApiError::MalformedRequest { reason: "token_id needs gateway".into() })?,
    };
    update_volume(context, name, update, TokenQuery { volume_id, idempotency_token }).await
}

/// Lifts a gateway's fence, so that its local processes may use the volume's plain name again. Stop its old clients first.
#[utoipa::path(
    post, path = "/v1/volumes/{name}/unfence", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn unfence_gateway(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<tervol_api::UnfenceRequest>,
) -> ApiResult {
    update_volume(context, name, VolumeUpdate::Unfence { gateway: request.gateway }, query).await
}

/// Lets a second gateway read a volume, and take it over with its first write. Issues its `handoff_token`.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/handoff", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn start_handoff(
    context: SharedContext,
    name: Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<HandoffRequest>,
) -> ApiResult {
    let update = VolumeUpdate::SetHandoff { gateway: Some(request.gateway) };
    update_volume(context, name, update, query).await
}

/// Gives the volume to the second gateway and fences the first, as the first write of the second does.
#[utoipa::path(
    post, path = "/v1/volumes/{name}/handoff/completion", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn complete_handoff(context: SharedContext, name: Path<String>, Query(query): Query<TokenQuery>) -> ApiResult {
    update_volume(context, name, VolumeUpdate::CompleteHandoff, query).await
}

/// Fences the second gateway. Refused once it has taken over.
#[utoipa::path(
    delete, path = "/v1/volumes/{name}/handoff", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn cancel_handoff(context: SharedContext, name: Path<String>, Query(query): Query<TokenQuery>) -> ApiResult {
    let update = VolumeUpdate::CancelHandoff;
    update_volume(context, name, update, query).await
}

/// Starts to determine what a forced recovery would lose. Changes nothing.
#[utoipa::path(post, path = "/v1/volumes/{name}/recovery-plans", responses((status = OK, body = RecoveryStatus)))]
async fn plan_recovery(
    State(context): SharedContext,
    Path(name): Path<String>,
    Json(request): Json<PlanRecoveryRequest>,
) -> ApiResult {
    execute_request(&context, AdminRequest::PlanRecovery { name, server: request.server }).await
}

/// Returns the progress or the outcome of a recovery plan.
#[utoipa::path(get, path = "/v1/recovery-plans/{plan_id}", responses((status = OK, body = RecoveryStatus)))]
async fn get_recovery_plan(State(context): SharedContext, Path(plan_id): Path<u64>) -> ApiResult {
    read_status(&context, |reader| reader.get_recovery_plan(plan_id)).await
}

/// Executes a recovery plan, and accepts the losses that it states.
#[utoipa::path(
    post, path = "/v1/volumes/{name}/recovery", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn recover_volume(
    State(context): SharedContext,
    Path(name): Path<String>,
    Query(query): Query<TokenQuery>,
    Json(RecoverRequest { plan_id }): Json<RecoverRequest>,
) -> ApiResult {
    let request = match bind_token(query.idempotency_token, ("recover", plan_id)) {
        Some(idempotency_token) => AdminRequest::RecoverOnce { name: name.clone(), plan_id, idempotency_token },
        None => AdminRequest::Recover { name: name.clone(), plan_id },
    };
    execute_checked_request(&context, request, |state| check_volume_id(state, &name, query.volume_id)).await
}
