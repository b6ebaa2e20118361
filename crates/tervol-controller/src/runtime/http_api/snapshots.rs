//! Snapshots, rollback and clones.

use axum::Json;
use axum::extract::{Path, Query, State};
use utoipa_axum::routes;

use super::idempotency::bind_token;
use super::{ApiResult, Routes, SharedContext, execute_checked_request, execute_request, read_status};
use crate::{AdminRequest, ClusterState, SnapshotCommandKind};
use tervol_api::{CloneRequest, DeleteSnapshotQuery, RollbackQuery, SnapshotRequest, SnapshotStatus, VolumeStatus};

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_snapshots))
        .routes(routes!(create_snapshot))
        .routes(routes!(delete_snapshot))
        .routes(routes!(roll_back_volume))
        .routes(routes!(clone_volume))
}

async fn change_snapshots(
    State(context): SharedContext,
    name: String,
    kind: SnapshotCommandKind,
    mut request: SnapshotRequest,
    revision: Option<u64>,
) -> ApiResult {
    request.idempotency_token = bind_token(request.idempotency_token, (kind, &request));
    if kind == SnapshotCommandKind::Create {
        request.content_id.get_or_insert_with(|| rand::random_range(0..tervol_api::EXACT_INTEGER_LIMIT));
    }
    let validate_retry = |state: &ClusterState| match state.find_volume(&name) {
        Some(record) => record.validate_retry(kind, &request.name, request.idempotency_token, revision),
        None => Ok(()),
    };
    let change = AdminRequest::ChangeSnapshots { name: name.clone(), kind, request: request.clone() };
    execute_checked_request(&context, change, validate_retry).await
}

/// Returns all snapshots of a volume, oldest first.
#[utoipa::path(get, path = "/v1/volumes/{name}/snapshots", responses((status = OK, body = Vec<SnapshotStatus>)))]
async fn list_snapshots(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    let deadline = tokio::time::Instant::now() + context.timeouts.retry_interval * 2;
    let is_unknown =
        |state: &crate::ClusterState| state.find_volume(&name).is_some_and(|record| record.are_snapshots_unknown());
    // The primary of a volume that was just recovered reports them within moments.
    while super::read_state(&context, is_unknown).await? {
        if tokio::time::Instant::now() >= deadline {
            return Err(tervol_api::ApiError::VolumeUnavailable { name });
        }
        tokio::time::sleep(context.timeouts.report_poll_interval).await;
    }
    read_status(&context, |reader| reader.list_snapshots(&name)).await
}

/// Creates a snapshot, and returns once it is durable on two replicas.
#[utoipa::path(post, path = "/v1/volumes/{name}/snapshots", responses((status = OK, body = SnapshotStatus)))]
async fn create_snapshot(
    context: SharedContext,
    Path(name): Path<String>,
    Json(request): Json<SnapshotRequest>,
) -> ApiResult {
    change_snapshots(context, name, SnapshotCommandKind::Create, request, None).await
}

/// Deletes a snapshot. Its space is freed in the background.
#[utoipa::path(
    delete, path = "/v1/volumes/{name}/snapshots/{snapshot}", params(DeleteSnapshotQuery),
    responses((status = OK, body = ()))
)]
async fn delete_snapshot(
    context: SharedContext,
    Path((name, snapshot)): Path<(String, String)>,
    Query(query): Query<DeleteSnapshotQuery>,
) -> ApiResult {
    let request = SnapshotRequest {
        name: snapshot,
        content_id: None,
        volume_id: query.volume_id,
        idempotency_token: query.idempotency_token,
    };
    change_snapshots(context, name, SnapshotCommandKind::Delete, request, query.revision).await
}

/// Replaces a volume's content with a snapshot's, by default reversibly. Refused while it is attached or protected.
#[utoipa::path(post, path = "/v1/volumes/{name}/rollbacks", params(RollbackQuery), responses((status = OK, body = ())))]
async fn roll_back_volume(
    context: SharedContext,
    Path(name): Path<String>,
    Query(query): Query<RollbackQuery>,
    Json(request): Json<SnapshotRequest>,
) -> ApiResult {
    change_snapshots(context, name, SnapshotCommandKind::select_rollback(query.is_purged), request, query.revision)
        .await
}

/// Creates a writable volume from a snapshot of this one, and returns once it has a primary.
#[utoipa::path(post, path = "/v1/volumes/{name}/clones", responses((status = OK, body = VolumeStatus)))]
async fn clone_volume(
    State(context): SharedContext,
    Path(name): Path<String>,
    Json(mut request): Json<CloneRequest>,
) -> ApiResult {
    request.idempotency_token = bind_token(request.idempotency_token, ("clone", &name, &request));
    execute_request(&context, AdminRequest::CloneVolume { source_name: name, request }).await
}
