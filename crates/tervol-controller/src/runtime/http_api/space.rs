//! Space limits.

use axum::Json;
use axum::extract::State;
use utoipa_axum::routes;

use super::partial_update::PartialUpdate;
use super::{ApiResult, Routes, SharedContext, read_status};
use crate::AdminRequest;
use crate::api::SpaceLimits;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_space_limits)).routes(routes!(set_space_limits))
}

/// Returns the limit on over-commit.
#[utoipa::path(get, path = "/v1/space-limits", responses((status = OK, body = SpaceLimits)))]
async fn get_space_limits(State(context): SharedContext) -> ApiResult {
    read_status(&context, |reader| Ok(reader.get_space_limits())).await
}

/// Changes the limit on over-commit. An omitted field keeps its value.
#[utoipa::path(put, path = "/v1/space-limits", request_body = SpaceLimits, responses((status = OK, body = ())))]
async fn set_space_limits(State(context): SharedContext, Json(update): Json<PartialUpdate>) -> ApiResult {
    update.execute_update(&context, |state| Ok(state.get_space_limits()), AdminRequest::SetSpaceLimits).await
}
