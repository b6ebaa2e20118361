//! Snapshots of several volumes that form one crash-consistent cut.

use axum::Json;
use axum::extract::{Path, Query, State};
use utoipa_axum::routes;

use super::idempotency::bind_token;
use super::{ApiResult, Routes, SharedContext, execute_checked_request, execute_request, read_status};
use crate::{AdminRequest, ClusterState, GroupRequest, SnapshotCommandKind};
use tervol_api::{
    CloneGroupRequest, EXACT_INTEGER_LIMIT, GroupRetryQuery, GroupRollbackRequest, IdempotencyQuery,
    SnapshotGroupQuery, SnapshotGroupRequest, SnapshotGroupStatus,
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
    post, path = "/v1/snapshot-groups", params(GroupRetryQuery), responses((status = OK, body = SnapshotGroupStatus))
)]
async fn create_snapshot_group(
    State(context): SharedContext,
    Query(query): Query<GroupRetryQuery>,
    Json(SnapshotGroupRequest { name, volumes }): Json<SnapshotGroupRequest>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("create group", &name, &volumes));
    let validate_retry = |state: &ClusterState| {
        let mut records = volumes.iter().filter_map(|volume| state.find_volume(volume));
        records.try_for_each(|record| record.validate_retry(SnapshotCommandKind::Create, &name, token, query.revision))
    };
    let first_content_id = rand::random_range(0..EXACT_INTEGER_LIMIT);
    let request = GroupRequest::Create { name: name.clone(), volumes: volumes.clone(), first_content_id };
    execute_checked_request(&context, AdminRequest::ChangeSnapshotGroup { request, token }, validate_retry).await
}

/// Deletes the remaining snapshots of a group. Succeeds also if there is none.
#[utoipa::path(delete, path = "/v1/snapshot-groups/{group_id}", responses((status = OK, body = ())))]
async fn delete_snapshot_group(State(context): SharedContext, Path(group_id): Path<u64>) -> ApiResult {
    let token = bind_token(Some(group_id), "delete group");
    let request = AdminRequest::ChangeSnapshotGroup { request: GroupRequest::Delete { group_id }, token };
    execute_checked_request(&context, request, |state| state.validate_group_resolved(group_id)).await
}

/// Rolls back all volumes of a complete group. Refused for all while one is attached or protected.
#[utoipa::path(
    post, path = "/v1/snapshot-groups/{group_id}/rollbacks", params(GroupRetryQuery), responses((status = OK, body = ()))
)]
async fn roll_back_snapshot_group(
    State(context): SharedContext,
    Path(group_id): Path<u64>,
    Query(query): Query<GroupRetryQuery>,
    Json(GroupRollbackRequest { is_purged }): Json<GroupRollbackRequest>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("roll back group", group_id, is_purged));
    let validate_retry = |state: &ClusterState| {
        state.list_group_members(group_id).into_iter().try_for_each(|(record, snapshot)| {
            record.validate_retry(
                SnapshotCommandKind::select_rollback(is_purged),
                &snapshot.name,
                token,
                query.revision,
            )
        })
    };
    let request = GroupRequest::Rollback { group_id, is_purged };
    execute_checked_request(&context, AdminRequest::ChangeSnapshotGroup { request, token }, validate_retry).await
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
