//! The steps of an import.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use utoipa_axum::routes;

use super::enforcement::AffectedVolumes;
use super::{ApiResult, Context, Routes, SharedContext, execute_request, read_state};
use crate::{AdminRequest, ClusterState, GroupRequest, ImportCommand, ImportStep, VolumeUpdate};
use tervol_api::{
    AbortImportQuery, ApiError, FinishImportRequest, FinishedImport, IdentityQuery, StartImportRequest, VolumeIdentity,
};

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_volume_identity))
        .routes(routes!(start_import, abort_import))
        .routes(routes!(finish_import))
        .routes(routes!(finish_imports))
}

async fn execute_step(State(context): SharedContext, name: String, import_token: u64, step: ImportStep) -> ApiResult {
    let is_finish = matches!(step, ImportStep::Finish(_));
    // Without a base, the volume has been incomplete since its creation.
    let is_first_mark = matches!(step, ImportStep::Start(StartImportRequest { base_snapshot_id: Some(_), .. }));
    let update = VolumeUpdate::Import(ImportCommand { import_token, step });
    let result = execute_request(&context, AdminRequest::UpdateVolume { name: name.clone(), update }).await;
    if is_finish && result.is_ok() || matches!(result, Err(ApiError::ImportFinished { .. })) {
        wait_for_completion(&context, vec![name]).await?;
    } else if is_first_mark && result.is_ok() {
        let volumes = AffectedVolumes { with_started_import: vec![name], ..AffectedVolumes::default() };
        volumes.wait_for_enforcement(&context, "start of the import").await?;
    }
    result
}

/// A controller recovery without a directory learns only from the replicas that a volume is complete.
async fn wait_for_completion(context: &Context, names: Vec<String>) -> Result<(), ApiError> {
    let volumes = AffectedVolumes { attached: names.clone(), with_ended_import: names, ..AffectedVolumes::default() };
    volumes.wait_for_enforcement(context, "end of the import").await
}

/// Returns the IDs that a transfer requires of its NBD connections.
#[utoipa::path(
    get, path = "/v1/volumes/{name}/identity", params(IdentityQuery), responses((status = OK, body = VolumeIdentity))
)]
async fn get_volume_identity(
    State(context): SharedContext,
    Path(name): Path<String>,
    Query(query): Query<IdentityQuery>,
) -> ApiResult {
    let read_identity = |state: &ClusterState| match state.find_volume(&name) {
        None => Err(ApiError::UnknownVolume { name }),
        Some(record) if query.import_token.is_some() && query.import_token != record.import_token => {
            Err(ApiError::ImportSuperseded { name })
        }
        Some(record) => Ok(VolumeIdentity {
            cluster_id: record.config.cluster_id.to_string(),
            volume_id: record.config.volume_id,
            attachment_generation: record.config.attachment.map(|attachment| attachment.generation),
            size_bytes: record.config.size_bytes,
            revision: state.has_corrected_transitions().then(|| state.get_revision().0),
        }),
    };
    Ok(Json(read_state(&context, read_identity).await??).into_response())
}

/// Marks a volume as incomplete, grows it and rolls it back, or else changes nothing. It then refuses snapshots, resizes, and attachments without the lock `import_token`.
#[utoipa::path(put, path = "/v1/volumes/{name}/imports/{import_token}", responses((status = OK, body = ())))]
async fn start_import(
    context: SharedContext,
    Path((name, import_token)): Path<(String, u64)>,
    Json(request): Json<StartImportRequest>,
) -> ApiResult {
    execute_step(context, name, import_token, ImportStep::Start(request)).await
}

/// Creates an import's snapshot and marks its volume as complete. Refused unless the import still holds the volume.
#[utoipa::path(
    post, path = "/v1/volumes/{name}/imports/{import_token}/completion", responses((status = OK, body = ()))
)]
async fn finish_import(
    context: SharedContext,
    Path((name, import_token)): Path<(String, u64)>,
    Json(request): Json<FinishImportRequest>,
) -> ApiResult {
    execute_step(context, name, import_token, ImportStep::Finish(request)).await
}

/// Marks 1 to 16 volumes as complete, or none unless each import still holds its volume.
#[utoipa::path(post, path = "/v1/imports/completion", responses((status = OK, body = ())))]
async fn finish_imports(State(context): SharedContext, Json(imports): Json<Vec<FinishedImport>>) -> ApiResult {
    let names = imports.iter().map(|import| import.volume.clone()).collect();
    let request = GroupRequest::FinishImports(imports);
    let response = execute_request(&context, AdminRequest::ChangeSnapshotGroup { request, token: None }).await?;
    wait_for_completion(&context, names).await.map(|()| response)
}

/// Ends an import's attachment and discards its writes. Refused unless the import still holds the volume.
#[utoipa::path(
    delete,
    path = "/v1/volumes/{name}/imports/{import_token}",
    params(AbortImportQuery),
    responses((status = OK, body = ()))
)]
async fn abort_import(
    context: SharedContext,
    Path((name, import_token)): Path<(String, u64)>,
    Query(query): Query<AbortImportQuery>,
) -> ApiResult {
    execute_step(context, name, import_token, ImportStep::Abort(query)).await
}
