//! Routes of the public API, one module per topic. A route is registered only through its `#[utoipa::path]`, so the
//! OpenAPI description covers all of them.

mod acknowledgment;
mod activity;
mod authorization;
mod cluster;
mod controller_recovery;
mod controllers;
mod enforcement;
mod events;
mod grants;
mod idempotency;
mod imports;
mod mirrors;
mod openapi;
mod page;
mod partial_update;
mod rebuilds;
mod release;
mod retention;
mod revocations;
mod servers;
mod snapshot_groups;
mod snapshots;
mod space;
mod tenant_access;
mod tenants;
mod updates;
mod upgrade;
mod volumes;

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, middleware};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;

pub(super) use self::cluster::add_runtime_status;
pub use self::openapi::build_openapi;
use super::context::Context;
use crate::state::TokenAge;
use crate::{AdminReply, AdminRequest, StatusReader};
use tervol_api::ApiError;

const MAX_REJECTION_BYTES: usize = 4096;

type Routes = OpenApiRouter<Arc<Context>>;
type SharedContext = State<Arc<Context>>;
type ApiResult = Result<Response, ApiError>;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
struct PageQuery {
    /// Lists the names that are greater than this one.
    #[serde(default)]
    after: String,
    /// At most 1,000.
    #[serde(default = "get_default_page_size")]
    limit: usize,
}

fn get_default_page_size() -> usize {
    100
}

fn collect_routes() -> Routes {
    Routes::new()
        .merge(activity::build_routes())
        .merge(cluster::build_routes())
        .merge(controller_recovery::build_routes())
        .merge(controllers::build_routes())
        .merge(events::build_routes())
        .merge(grants::build_routes())
        .merge(imports::build_routes())
        .merge(mirrors::build_routes())
        .merge(openapi::build_routes())
        .merge(page::build_routes())
        .merge(rebuilds::build_routes())
        .merge(space::build_routes())
        .merge(retention::build_routes())
        .merge(revocations::build_routes())
        .merge(servers::build_routes())
        .merge(snapshots::build_routes())
        .merge(snapshot_groups::build_routes())
        .merge(tenants::build_routes())
        .merge(updates::build_routes())
        .merge(upgrade::build_routes())
        .merge(volumes::build_routes())
}

pub(super) fn build_router(context: Arc<Context>) -> Router<Arc<Context>> {
    Router::from(collect_routes())
        .fallback((axum::http::StatusCode::NOT_FOUND, "no such route in API version v1, which is the only one"))
        .layer(middleware::from_fn_with_state(context.clone(), tenant_access::restrict_tenant))
        .layer(middleware::map_response(convert_rejection))
        .layer(middleware::from_fn_with_state(context.clone(), acknowledgment::delay_response))
        .layer(middleware::from_fn(idempotency::read_token_header))
        .layer(middleware::from_fn_with_state(context.clone(), revocations::add_version_header))
        .layer(middleware::from_fn_with_state(context.clone(), controllers::add_controllers_header))
        .layer(middleware::from_fn_with_state(context.clone(), revocations::record_client))
        .layer(middleware::from_fn_with_state(context, controllers::refuse_client_of_grown_cluster))
        .layer(middleware::from_fn(authorization::authorize_request))
}

/// Gives the plain-text errors of axum's extractors the same JSON form as all others.
async fn convert_rejection(response: Response) -> Response {
    if response.status().is_success()
        || response.headers().get(header::CONTENT_TYPE).is_some_and(|content_type| content_type == "application/json")
    {
        return response;
    }
    let status = response.status();
    let text = axum::body::to_bytes(response.into_body(), MAX_REJECTION_BYTES).await.unwrap_or_default();
    let reason = if text.is_empty() { status.to_string() } else { String::from_utf8_lossy(&text).into_owned() };
    (status, Json(ApiError::MalformedRequest { reason })).into_response()
}

/// A deposed leader must not answer from its stale state.
async fn confirm_leadership(context: &Context) -> Result<(), ApiError> {
    let raft = context.raft.get().ok_or(ApiError::NotLeader)?;
    let is_confirmed = super::query_gate::is_leadership_confirmed(raft, context.timeouts.failure).await;
    is_confirmed.then_some(()).ok_or(ApiError::NotLeader)?;
    idempotency::set_response_generation(context.shared.lock().0.core.get_state());
    // The client's handshake may precede the entry that revokes it. The handshake of its retry then names the cause.
    super::revocation::publish_revocations(&context.credentials, context.shared.lock().0.core.get_state());
    if super::actor::is_actor_refused(&context.credentials) {
        return Err(ApiError::NotLeader);
    }
    // The request may have arrived before this controller led.
    revocations::commit_client(context).await
}

async fn read_state<T>(context: &Context, read: impl FnOnce(&crate::ClusterState) -> T) -> Result<T, ApiError> {
    confirm_leadership(context).await?;
    Ok(read(context.shared.lock().0.core.get_state()))
}

async fn read_status<T: Serialize>(
    context: &Context,
    read: impl FnOnce(StatusReader) -> Result<T, ApiError>,
) -> ApiResult {
    confirm_leadership(context).await?;
    let tenant = super::actor::find_actor_tenant();
    let body = {
        let (locked, now) = context.shared.lock();
        let mut reader = locked.core.read_status(now)?;
        reader.tenant = tenant.as_deref();
        read(reader)?
    };
    Ok(Json(body).into_response())
}

/// Keeps a retry from reaching a later volume of the same name.
fn check_volume_id(state: &crate::ClusterState, name: &str, volume_id: Option<u64>) -> Result<(), ApiError> {
    let current_id = state.find_volume(name).map(|record| record.config.volume_id.0);
    let is_replaced = current_id.zip(volume_id).is_some_and(|(current, expected)| current != expected);
    if is_replaced { Err(ApiError::UnknownVolume { name: name.into() }) } else { Ok(()) }
}

async fn execute_request(context: &Context, request: AdminRequest) -> ApiResult {
    execute_checked_request(context, request, |_| Ok(())).await
}

/// `check_state` sees the same state in which the request's names are resolved.
async fn execute_checked_request(
    context: &Context,
    request: AdminRequest,
    check_state: impl FnOnce(&crate::ClusterState) -> Result<(), ApiError>,
) -> ApiResult {
    confirm_leadership(context).await?;
    release::wait_for_release(context, |state| release::list_blocking_volumes(state, &request)).await;
    // Only a token that the leader has chosen is recent at this point.
    let has_client_token = request.find_token_age() == Some(TokenAge::Unknown);
    let request = match idempotency::get_token_age() {
        TokenAge::Recent => AdminRequest::WithRecentToken(request.into()),
        TokenAge::Unknown => request,
    };
    let (sender, receiver) = oneshot::channel();
    {
        let (mut locked, now) = context.shared.lock();
        if has_client_token {
            idempotency::validate_generation(locked.core.get_state())?;
        }
        check_state(locked.core.get_state())?;
        let request_id = locked.core.submit_request_as(now, super::actor::find_actor(), request)?;
        locked.admin_waiters.insert(request_id, sender);
    }
    context.shared.input_signal.notify_one();
    Ok(match receiver.await.map_err(|_| ApiError::NotLeader)?? {
        AdminReply::Done => Json(()).into_response(),
        AdminReply::Volume(volume) => Json(volume).into_response(),
        AdminReply::Rebalance(status) => Json(status).into_response(),
        AdminReply::Recovery(status) => Json(status).into_response(),
        AdminReply::Verify(status) => Json(status).into_response(),
        AdminReply::SnapshotGroup(status) => Json(status).into_response(),
        AdminReply::Snapshot(status) => Json(status).into_response(),
    })
}
