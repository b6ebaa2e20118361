//! Rebuild limits.

use axum::Json;
use axum::extract::{Query, State};
use utoipa_axum::routes;

use super::idempotency::bind_token;
use super::partial_update::PartialUpdate;
use super::{ApiResult, Routes, SharedContext, read_status};
use crate::AdminRequest;
use tervol_api::{IdempotencyQuery, RebuildLimits};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_rebuild_limits)).routes(routes!(set_rebuild_limits))
}

/// Returns the rebuild limits.
#[utoipa::path(get, path = "/v1/rebuild-limits", responses((status = OK, body = RebuildLimits)))]
async fn get_rebuild_limits(State(context): SharedContext) -> ApiResult {
    read_status(&context, |reader| Ok(reader.get_rebuild_limits())).await
}

/// Changes the rebuild limits. An omitted field keeps its value.
#[utoipa::path(
    put,
    path = "/v1/rebuild-limits",
    params(IdempotencyQuery),
    request_body = RebuildLimits,
    responses((status = OK, body = ()))
)]
async fn set_rebuild_limits(
    State(context): SharedContext,
    Query(query): Query<IdempotencyQuery>,
    Json(update): Json<PartialUpdate>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("rebuild-limits", &update));
    let build_request = |limits| AdminRequest::SetRebuildLimits(limits).with_token(token);
    update.execute_update(&context, |state| Ok(state.get_limits()), build_request).await
}
