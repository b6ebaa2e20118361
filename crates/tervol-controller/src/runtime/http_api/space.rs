//! Space limits.

use axum::Json;
use axum::extract::{Query, State};
use utoipa_axum::routes;

use super::idempotency::bind_token;
use super::partial_update::PartialUpdate;
use super::{ApiResult, Routes, SharedContext, read_status};
use crate::AdminRequest;
use tervol_api::{IdempotencyQuery, SpaceLimits};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_space_limits)).routes(routes!(set_space_limits))
}

/// Returns the limit on over-commit.
#[utoipa::path(get, path = "/v1/space-limits", responses((status = OK, body = SpaceLimits)))]
async fn get_space_limits(State(context): SharedContext) -> ApiResult {
    read_status(&context, |reader| Ok(reader.get_space_limits())).await
}

/// Changes the limit on over-commit. An omitted field keeps its value.
#[utoipa::path(
    put,
    path = "/v1/space-limits",
    params(IdempotencyQuery),
    request_body = SpaceLimits,
    responses((status = OK, body = ()))
)]
async fn set_space_limits(
    State(context): SharedContext,
    Query(query): Query<IdempotencyQuery>,
    Json(update): Json<PartialUpdate>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("space-limits", &update));
    let build_request = |limits| AdminRequest::SetSpaceLimits(limits).with_token(token);
    update.execute_update(&context, |state| Ok(state.get_space_limits()), build_request).await
}
