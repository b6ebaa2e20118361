//! Snapshots of several volumes that form one crash-consistent cut.

use axum::Json;
use axum::extract::{Path, Query, State};
use utoipa_axum::routes;

use super::idempotency::bind_token;
use super::{ApiResult, Routes, SharedContext, execute_request, read_status};
use crate::{AdminRequest, GroupRequest};
use tervol_api::{
    CloneGroupRequest, EXACT_INTEGER_LIMIT, GroupRollbackRequest, IdempotencyQuery, SnapshotGroupQuery,
    SnapshotGroupRequest, SnapshotGroupStatus,
};

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_snapshot_groups, create_snapshot_group))
        .routes(routes!(delete_snapshot_group))
        .routes(routes!(roll_back_snapshot_group))
        .routes(routes!(clone_snapshot_group))
}

/// Returns at most 250 snapshot groups, oldest first.
#[utoipa::path(
    get, path = "/v1/snapshot-groups", params(SnapshotGroupQuery),
    responses((status = OK, body = Vec<SnapshotGroupStatus>))
)]
async fn list_snapshot_groups(State(context): SharedContext, Query(query): Query<SnapshotGroupQuery>) -> ApiResult {
    read_status(&context, |reader| reader.list_snapshot_groups(&query)).await
}

/// Creates one crash-consistent cut of several volumes: a snapshot of each, or of none.
#[utoipa::path(
    post, path = "/v1/snapshot-groups", params(IdempotencyQuery), responses((status = OK, body = SnapshotGroupStatus))
)]
async fn create_snapshot_group(
    State(context): SharedContext,
    Query(query): Query<IdempotencyQuery>,
    Json(SnapshotGroupRequest { name, volumes }): Json<SnapshotGroupRequest>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("create group", &name, &volumes));
    let request = GroupRequest::Create { name, volumes, first_content_id: rand::random_range(0..EXACT_INTEGER_LIMIT) };
    execute_request(&context, AdminRequest::ChangeSnapshotGroup { request, token }).await
}

/// Deletes the remaining snapshots of a group. Succeeds also if there is none.
#[utoipa::path(delete, path = "/v1/snapshot-groups/{group_id}", responses((status = OK, body = ())))]
async fn delete_snapshot_group(State(context): SharedContext, Path(group_id): Path<u64>) -> ApiResult {
    let token = bind_token(Some(group_id), "delete group");
    let request = GroupRequest::Delete { group_id };
    execute_request(&context, AdminRequest::ChangeSnapshotGroup { request, token }).await
}

/// Rolls back all volumes of a complete group. Refused for all while one is attached or protected.
#[utoipa::path(
    post, path = "/v1/snapshot-groups/{group_id}/rollbacks", params(IdempotencyQuery), responses((status = OK, body = ()))
)]
async fn roll_back_snapshot_group(
    State(context): SharedContext,
    Path(group_id): Path<u64>,
    Query(query): Query<IdempotencyQuery>,
    Json(GroupRollbackRequest { is_purged }): Json<GroupRollbackRequest>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("roll back group", group_id, is_purged));
    let request = GroupRequest::Rollback { group_id, is_purged };
    execute_request(&context, AdminRequest::ChangeSnapshotGroup { request, token }).await
}

/// Creates a writable volume from each snapshot of a complete group, and returns once all have a primary.
#[utoipa::path(
    post, path = "/v1/snapshot-groups/{group_id}/clones", params(IdempotencyQuery), responses((status = OK, body = ()))
)]
async fn clone_snapshot_group(
    State(context): SharedContext,
    Path(group_id): Path<u64>,
    Query(query): Query<IdempotencyQuery>,
    Json(CloneGroupRequest { names }): Json<CloneGroupRequest>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("clone group", group_id, &names));
    let request = GroupRequest::Clone { group_id, names };
    execute_request(&context, AdminRequest::ChangeSnapshotGroup { request, token }).await
}
