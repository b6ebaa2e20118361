//! Rebuild limits.

use axum::Json;
use axum::extract::State;
use utoipa_axum::routes;

use super::{ApiResult, Routes, SharedContext, execute_request, read_status};
use crate::AdminRequest;
use crate::api::RebuildLimits;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_rebuild_limits)).routes(routes!(set_rebuild_limits))
}

/// Returns the rebuild limits.
#[utoipa::path(get, path = "/v1/rebuild-limits", responses((status = OK, body = RebuildLimits)))]
async fn get_rebuild_limits(State(context): SharedContext) -> ApiResult {
    read_status(&context, |reader| Ok(reader.get_rebuild_limits())).await
}

/// Replaces all rebuild limits.
#[utoipa::path(put, path = "/v1/rebuild-limits", responses((status = OK, body = ())))]
async fn set_rebuild_limits(State(context): SharedContext, Json(limits): Json<RebuildLimits>) -> ApiResult {
    execute_request(&context, AdminRequest::SetRebuildLimits(limits)).await
}
