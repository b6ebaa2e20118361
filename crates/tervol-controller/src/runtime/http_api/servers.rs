//! Servers and rebalancing.

use axum::Json;
use axum::extract::{Path, Query, State};
use utoipa_axum::routes;

use super::idempotency::bind_token;
use super::{ApiResult, PageQuery, Routes, SharedContext, execute_request, read_status};
use crate::AdminRequest;
use tervol_api::{IdempotencyQuery, RebalanceStatus, ServerDetails, ServerPage, SetModeRequest};

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_servers))
        .routes(routes!(get_server))
        .routes(routes!(set_server_mode))
        .routes(routes!(run_rebalance_round))
}

/// Returns one page of servers.
#[utoipa::path(get, path = "/v1/servers", params(PageQuery), responses((status = OK, body = ServerPage)))]
async fn list_servers(State(context): SharedContext, Query(query): Query<PageQuery>) -> ApiResult {
    read_status(&context, |reader| Ok(reader.list_servers(&query.after, query.limit))).await
}

/// Returns one server, and whether it is safe to stop.
#[utoipa::path(get, path = "/v1/servers/{name}", responses((status = OK, body = ServerDetails)))]
async fn get_server(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    read_status(&context, |reader| reader.get_server(&name)).await
}

/// Sets the mode of a server, and returns once it is committed.
#[utoipa::path(put, path = "/v1/servers/{name}/mode", params(IdempotencyQuery), responses((status = OK, body = ())))]
async fn set_server_mode(
    State(context): SharedContext,
    Path(name): Path<String>,
    Query(query): Query<IdempotencyQuery>,
    Json(request): Json<SetModeRequest>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("mode", &name, request.mode));
    execute_request(&context, AdminRequest::SetServerMode { name, mode: request.mode }.with_token(token)).await
}

/// Starts more moves or handovers. Repeat it until both counts are zero.
#[utoipa::path(post, path = "/v1/rebalance", responses((status = OK, body = RebalanceStatus)))]
async fn run_rebalance_round(State(context): SharedContext) -> ApiResult {
    execute_request(&context, AdminRequest::Rebalance).await
}
