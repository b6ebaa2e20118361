//! Deleted volumes and rollbacks that can still be undone.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use utoipa_axum::routes;

use super::idempotency::bind_token;
use super::{ApiResult, Routes, SharedContext, execute_request, read_state, read_status};
use crate::AdminRequest;
use tervol_api::{IdempotencyQuery, RestoreRequest, RetainedQuery, RetainedStatus, RetentionSettings, VolumeStatus};

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_retention_settings, set_retention_settings))
        .routes(routes!(list_retained_items))
        .routes(routes!(purge_item))
        .routes(routes!(restore_volume))
}

/// Returns the retention period.
#[utoipa::path(get, path = "/v1/retention", responses((status = OK, body = RetentionSettings)))]
async fn get_retention_settings(State(context): SharedContext) -> ApiResult {
    Ok(Json(read_state(&context, |state| state.get_retention_settings()).await?).into_response())
}

/// Changes the retention period.
#[utoipa::path(put, path = "/v1/retention", params(IdempotencyQuery), responses((status = OK, body = ())))]
async fn set_retention_settings(
    State(context): SharedContext,
    Query(query): Query<IdempotencyQuery>,
    Json(settings): Json<RetentionSettings>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("retention", settings));
    execute_request(&context, AdminRequest::SetRetention(settings).with_token(token)).await
}

/// Returns at most 1,000 deleted volumes and rollbacks that can be undone, oldest first.
#[utoipa::path(
    get, path = "/v1/retained-items", params(RetainedQuery), responses((status = OK, body = Vec<RetainedStatus>))
)]
async fn list_retained_items(State(context): SharedContext, Query(query): Query<RetainedQuery>) -> ApiResult {
    read_status(&context, |reader| Ok(reader.list_retained_items(&query))).await
}

/// Makes a deletion or a rollback final. Its space is freed in the background.
#[utoipa::path(delete, path = "/v1/retained-items/{retention_id}", responses((status = OK, body = ())))]
async fn purge_item(State(context): SharedContext, Path(retention_id): Path<u64>) -> ApiResult {
    execute_request(&context, AdminRequest::Purge { retention_id }).await
}

/// Restores a deleted volume with its snapshots and grants.
#[utoipa::path(
    post, path = "/v1/retained-items/{retention_id}/restoration", responses((status = OK, body = VolumeStatus))
)]
async fn restore_volume(
    State(context): SharedContext,
    Path(retention_id): Path<u64>,
    Json(request): Json<RestoreRequest>,
) -> ApiResult {
    execute_request(&context, AdminRequest::RestoreVolume { retention_id, name: request.name }).await
}
