//! Gateways, and the busiest volumes and servers.

use axum::extract::{Query, State};
use utoipa_axum::routes;

use super::{ApiResult, Routes, SharedContext, read_status};
use tervol_api::{GatewayStatus, TopQuery, TopStatus};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_top)).routes(routes!(list_gateways))
}

/// Returns the volumes and servers with the most I/O or the highest latency.
#[utoipa::path(get, path = "/v1/top", params(TopQuery), responses((status = OK, body = TopStatus)))]
async fn get_top(State(context): SharedContext, Query(query): Query<TopQuery>) -> ApiResult {
    read_status(&context, |reader| reader.get_top(&query)).await
}

/// Returns the gateways that have a grant or are online, with the volumes that they hold.
#[utoipa::path(get, path = "/v1/gateways", responses((status = OK, body = Vec<GatewayStatus>)))]
async fn list_gateways(State(context): SharedContext) -> ApiResult {
    read_status(&context, |reader| Ok(reader.list_gateways())).await
}
