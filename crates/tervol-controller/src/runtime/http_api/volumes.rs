//! Volumes and their verification.

use axum::Json;
use axum::extract::{Path, Query, State};
use utoipa_axum::routes;

use super::enforcement::{AffectedVolumes, DeletedVolume};
use super::idempotency::bind_token;
use super::{ApiResult, Routes, SharedContext, check_volume_id, execute_checked_request, execute_request, read_status};
use crate::AdminRequest;
use tervol_api::{
    CreateVolumeRequest, DeleteVolumeQuery, SetPrimaryRequest, TokenQuery, VerifyStatus, VolumePage, VolumeQuery,
    VolumeStatus,
};

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_volumes))
        .routes(routes!(create_volume))
        .routes(routes!(get_volume))
        .routes(routes!(delete_volume))
        .routes(routes!(set_primary))
        .routes(routes!(start_verification))
        .routes(routes!(get_verification))
}

/// Returns one page of volumes.
#[utoipa::path(get, path = "/v1/volumes", params(VolumeQuery), responses((status = OK, body = VolumePage)))]
async fn list_volumes(State(context): SharedContext, Query(query): Query<VolumeQuery>) -> ApiResult {
    read_status(&context, |reader| Ok(reader.search_volumes(&query)?.0)).await
}

/// Creates a volume, and returns once it has a primary.
#[utoipa::path(post, path = "/v1/volumes", responses((status = OK, body = VolumeStatus)))]
async fn create_volume(State(context): SharedContext, Json(mut request): Json<CreateVolumeRequest>) -> ApiResult {
    request.idempotency_token = bind_token(request.idempotency_token, ("create", &request));
    execute_request(&context, AdminRequest::CreateVolume(request)).await
}

/// Returns one volume.
#[utoipa::path(get, path = "/v1/volumes/{name}", responses((status = OK, body = VolumeStatus)))]
async fn get_volume(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    read_status(&context, |reader| reader.get_volume(&name)).await
}

/// Deletes a volume, by default reversibly. Refused while it is attached or protected, and by default while it has snapshots.
#[utoipa::path(delete, path = "/v1/volumes/{name}", params(DeleteVolumeQuery), responses((status = OK, body = ())))]
async fn delete_volume(
    State(context): SharedContext,
    Path(name): Path<String>,
    Query(query): Query<DeleteVolumeQuery>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("delete", &name, query));
    let request = AdminRequest::DeleteVolume { name: name.clone(), query }.with_token(token);
    let mut volumes = AffectedVolumes::default();
    let target = query.get_target();
    let mut has_record = false;
    let describe_volume = |state: &crate::ClusterState| {
        if query.with_snapshots {
            volumes.deleted = DeletedVolume::describe_volume(state, &name, target);
            has_record = target != tervol_api::DeletionTarget::Current
                && volumes.deleted.as_ref().is_some_and(|volume| volume.has_record);
        }
        Ok(())
    };
    let result = execute_checked_request(&context, request, describe_volume).await;
    // A deleted volume is unknown by its name, which a client that states the ID takes for the success of an earlier attempt.
    if result.is_ok() || has_record && matches!(result, Err(tervol_api::ApiError::UnknownVolume { .. })) {
        volumes.wait_for_enforcement(&context, "deletion").await?;
    }
    result
}

/// Hands over to the replica on a server, and returns once it is the primary.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/primary", params(TokenQuery), responses((status = OK, body = VolumeStatus))
)]
async fn set_primary(
    State(context): SharedContext,
    Path(name): Path<String>,
    Query(query): Query<TokenQuery>,
    Json(request): Json<SetPrimaryRequest>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("primary", &name, query.volume_id, &request.server));
    let request = AdminRequest::SetPrimary { name: name.clone(), server: request.server }.with_token(token);
    execute_checked_request(&context, request, |state| check_volume_id(state, &name, query.volume_id)).await
}

/// Starts a comparison of the replicas. It waits for a running one, and all requests until then share it.
#[utoipa::path(post, path = "/v1/volumes/{name}/verifications", responses((status = OK, body = VerifyStatus)))]
async fn start_verification(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    execute_request(&context, AdminRequest::StartVerify { name }).await
}

/// Returns the progress or the outcome of a comparison.
#[utoipa::path(get, path = "/v1/verifications/{verify_id}", responses((status = OK, body = VerifyStatus)))]
async fn get_verification(State(context): SharedContext, Path(verify_id): Path<u64>) -> ApiResult {
    read_status(&context, |reader| reader.get_verification(verify_id)).await
}
