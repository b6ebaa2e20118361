//! Rebuild limits.

use axum::Json;
use axum::extract::State;
use utoipa_axum::routes;

use super::partial_update::PartialUpdate;
use super::{ApiResult, Routes, SharedContext, read_status};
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

/// Changes the rebuild limits. An omitted field keeps its value.
#[utoipa::path(put, path = "/v1/rebuild-limits", request_body = RebuildLimits, responses((status = OK, body = ())))]
async fn set_rebuild_limits(State(context): SharedContext, Json(update): Json<PartialUpdate>) -> ApiResult {
    update.execute_update(&context, |state| Ok(state.get_limits()), AdminRequest::SetRebuildLimits).await
}
