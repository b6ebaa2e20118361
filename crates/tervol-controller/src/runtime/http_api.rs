//! Routes of the public API. `docs/api.md` is their reference.

use std::sync::Arc;

use axum::extract::{Path, Query, Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use axum::{Extension, Json, Router};
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ReadPolicy};
use serde::{Deserialize, Serialize};
use tervol_transport::{Identity, Role};
use tokio::sync::oneshot;

use super::Context;
use crate::api::{ApiError, ControllerStatus, CreateVolumeRequest, RebuildLimits, SetModeRequest, SetPrimaryRequest};
use crate::{AdminReply, AdminRequest, StatusReader};

const DEFAULT_PAGE_SIZE: usize = 100;
const MAX_REJECTION_BYTES: usize = 4096;

type SharedContext = State<Arc<Context>>;
type ApiResult = Result<Response, ApiError>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PageQuery {
    #[serde(default)]
    after: String,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EventQuery {
    volume: Option<String>,
    #[serde(default)]
    after: u64,
    limit: Option<usize>,
}

pub(super) fn build_router() -> Router<Arc<Context>> {
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/servers", get(list_servers))
        .route("/v1/servers/{name}", get(get_server))
        .route("/v1/servers/{name}/mode", put(set_server_mode))
        .route("/v1/rebalance", post(run_rebalance_round))
        .route("/v1/volumes", get(list_volumes).post(create_volume))
        .route("/v1/volumes/{name}", get(get_volume).delete(delete_volume))
        .route("/v1/volumes/{name}/primary", put(set_primary))
        .route("/v1/volumes/{name}/attachment", delete(force_detach))
        .route("/v1/volumes/{name}/verifications", post(start_verification))
        .route("/v1/verifications/{verify_id}", get(get_verification))
        .route("/v1/events", get(list_events))
        .route("/v1/rebuild-limits", get(get_rebuild_limits).put(set_rebuild_limits))
        .layer(middleware::map_response(convert_rejection))
        .layer(middleware::from_fn(authorize_request))
}

async fn authorize_request(Extension(peer): Extension<Identity>, request: Request, next: Next) -> ApiResult {
    let is_authorized = peer.role == Role::Admin || (peer.role == Role::ReadOnly && request.method() == Method::GET);
    if is_authorized { Ok(next.run(request).await) } else { Err(ApiError::Forbidden) }
}

/// Gives the plain-text errors of axum's extractors the same JSON form as all others.
async fn convert_rejection(response: Response) -> Response {
    if response.headers().get(header::CONTENT_TYPE).is_some_and(|content_type| content_type == "application/json") {
        return response;
    }
    let status = response.status();
    let text = axum::body::to_bytes(response.into_body(), MAX_REJECTION_BYTES).await.unwrap_or_default();
    let reason = if text.is_empty() { status.to_string() } else { String::from_utf8_lossy(&text).into_owned() };
    (status, Json(ApiError::MalformedRequest { reason })).into_response()
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match self {
            Self::NotLeader | Self::Overloaded => StatusCode::SERVICE_UNAVAILABLE,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::UnknownVolume { .. } | Self::UnknownServer { .. } | Self::UnknownVerification { .. } => {
                StatusCode::NOT_FOUND
            }
            Self::InvalidName { .. }
            | Self::InvalidSize { .. }
            | Self::InvalidLimit { .. }
            | Self::MalformedRequest { .. } => StatusCode::BAD_REQUEST,
            Self::VolumeExists { .. }
            | Self::ServerInUse { .. }
            | Self::VolumeAttached { .. }
            | Self::PlacementImpossible { .. }
            | Self::NotInSync { .. }
            | Self::VolumeUnavailable { .. } => StatusCode::CONFLICT,
            Self::Timeout { .. } => StatusCode::GATEWAY_TIMEOUT,
        };
        (status, Json(self)).into_response()
    }
}

/// A deposed leader must not answer from its stale state.
async fn confirm_leadership(context: &Context) -> Result<(), ApiError> {
    let raft = context.raft.get().ok_or(ApiError::NotLeader)?;
    let confirmation = tokio::time::timeout(context.failure_timeout, raft.ensure_linearizable(ReadPolicy::ReadIndex));
    matches!(confirmation.await, Ok(Ok(_))).then_some(()).ok_or(ApiError::NotLeader)
}

async fn read_status<T: Serialize>(
    context: &Context,
    read: impl FnOnce(StatusReader) -> Result<T, ApiError>,
) -> ApiResult {
    confirm_leadership(context).await?;
    let body = {
        let (locked, now) = context.shared.lock();
        read(locked.core.read_status(now)?)?
    };
    Ok(Json(body).into_response())
}

async fn execute_request(context: &Context, request: AdminRequest) -> ApiResult {
    confirm_leadership(context).await?;
    let (sender, receiver) = oneshot::channel();
    {
        let (mut locked, now) = context.shared.lock();
        let request_id = locked.core.submit_admin_request(now, request)?;
        locked.admin_waiters.insert(request_id, sender);
    }
    context.shared.input_signal.notify_one();
    Ok(match receiver.await.map_err(|_| ApiError::NotLeader)?? {
        AdminReply::Done => Json(()).into_response(),
        AdminReply::Volume(volume) => Json(volume).into_response(),
        AdminReply::Rebalance(status) => Json(status).into_response(),
        AdminReply::Verify(status) => Json(status).into_response(),
    })
}

fn list_controllers(context: &Context) -> Vec<ControllerStatus> {
    let heartbeats =
        context.raft.get().and_then(|raft| raft.metrics().borrow_watched().heartbeat.clone()).unwrap_or_default();
    let mut controllers: Vec<_> = (context.peers.members.iter())
        .map(|(member_id, (name, address))| {
            let is_leader = *name == context.name;
            let acknowledged_at = heartbeats.get(member_id).copied().flatten();
            let is_reachable =
                is_leader || acknowledged_at.is_some_and(|time| time.elapsed() < context.failure_timeout);
            let is_caught_up = context.lock_recovery().is_member_caught_up(*member_id);
            ControllerStatus { name: name.clone(), address: address.clone(), is_leader, is_reachable, is_caught_up }
        })
        .collect();
    controllers.sort_by(|left, right| left.name.cmp(&right.name));
    controllers
}

async fn get_status(State(context): SharedContext) -> ApiResult {
    read_status(&context, |reader| {
        let mut status = reader.get_cluster_status();
        (status.leader, status.controllers) = (context.name.clone(), list_controllers(&context));
        Ok(status)
    })
    .await
}

async fn list_servers(State(context): SharedContext, Query(query): Query<PageQuery>) -> ApiResult {
    read_status(&context, |reader| Ok(reader.list_servers(&query.after, query.limit.unwrap_or(DEFAULT_PAGE_SIZE))))
        .await
}

async fn get_server(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    read_status(&context, |reader| reader.get_server(&name)).await
}

async fn set_server_mode(
    State(context): SharedContext,
    Path(name): Path<String>,
    Json(request): Json<SetModeRequest>,
) -> ApiResult {
    execute_request(&context, AdminRequest::SetServerMode { name, mode: request.mode }).await
}

async fn run_rebalance_round(State(context): SharedContext) -> ApiResult {
    execute_request(&context, AdminRequest::Rebalance).await
}

async fn list_volumes(State(context): SharedContext, Query(query): Query<PageQuery>) -> ApiResult {
    read_status(&context, |reader| Ok(reader.list_volumes(&query.after, query.limit.unwrap_or(DEFAULT_PAGE_SIZE))))
        .await
}

async fn get_volume(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    read_status(&context, |reader| reader.get_volume(&name)).await
}

async fn get_verification(State(context): SharedContext, Path(verify_id): Path<u64>) -> ApiResult {
    read_status(&context, |reader| reader.get_verification(verify_id)).await
}

async fn list_events(State(context): SharedContext, Query(query): Query<EventQuery>) -> ApiResult {
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_SIZE);
    read_status(&context, |reader| Ok(reader.list_events(query.volume.as_deref(), query.after, limit))).await
}

async fn get_rebuild_limits(State(context): SharedContext) -> ApiResult {
    read_status(&context, |reader| Ok(reader.get_rebuild_limits())).await
}

async fn create_volume(State(context): SharedContext, Json(request): Json<CreateVolumeRequest>) -> ApiResult {
    execute_request(&context, AdminRequest::CreateVolume(request)).await
}

async fn delete_volume(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    execute_request(&context, AdminRequest::DeleteVolume { name }).await
}

async fn set_primary(
    State(context): SharedContext,
    Path(name): Path<String>,
    Json(request): Json<SetPrimaryRequest>,
) -> ApiResult {
    execute_request(&context, AdminRequest::SetPrimary { name, server: request.server }).await
}

async fn force_detach(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    execute_request(&context, AdminRequest::ForceDetach { name }).await
}

async fn start_verification(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    execute_request(&context, AdminRequest::StartVerify { name }).await
}

async fn set_rebuild_limits(State(context): SharedContext, Json(limits): Json<RebuildLimits>) -> ApiResult {
    execute_request(&context, AdminRequest::SetRebuildLimits(limits)).await
}
