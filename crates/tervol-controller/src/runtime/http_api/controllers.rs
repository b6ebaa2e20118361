//! The controllers' membership.

use axum::Json;
use axum::extract::{Path, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tervol_api::{
    AddControllerRequest, ApiError, CONTROLLER_NAMES_HEADER, CONTROLLERS_HEADER, GROWN_CLUSTER_HEADER,
    validate_node_name,
};
use utoipa_axum::routes;

use super::{ApiResult, Routes, SharedContext, confirm_leadership};
use crate::runtime::membership::{add_member, remove_member};
use crate::runtime::second_cluster::is_cluster_unused;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(add_controller, remove_controller))
}

/// Adds a running controller, and returns when it votes.
#[utoipa::path(put, path = "/v1/controllers/{name}", responses((status = OK, body = ())))]
async fn add_controller(
    State(context): SharedContext,
    Path(name): Path<String>,
    Json(request): Json<AddControllerRequest>,
) -> ApiResult {
    validate_node_name(&name)?;
    confirm_leadership(&context).await?;
    add_member(&context, &name, request).await.map(|()| Json(()).into_response())
}

/// Removes a controller, unless the others would have no quorum. The leader first hands over, and answers `not_leader`.
#[utoipa::path(delete, path = "/v1/controllers/{name}", responses((status = OK, body = ())))]
async fn remove_controller(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    confirm_leadership(&context).await?;
    remove_member(&context, &name).await.map(|()| Json(()).into_response())
}

pub(super) async fn add_controllers_header(State(context): SharedContext, request: Request, next: Next) -> Response {
    let mut response = next.run(request).await;
    let nodes = context.members.list_nodes();
    let names = Vec::from_iter(nodes.values().map(|node| format!("{}={}", node.name, node.api_address)));
    if let Ok(value) = names.join(",").parse() {
        response.headers_mut().insert(CONTROLLER_NAMES_HEADER, value);
    }
    // The list replaces the client's. It has the founders too, because those of a recovery may have been added once.
    let has_added_node = nodes.values().any(|node| node.node_address.is_some());
    let addresses = Vec::from_iter(nodes.into_values().map(|node| node.api_address)).join(",");
    if let (true, Ok(value)) = (has_added_node, addresses.parse()) {
        response.headers_mut().insert(CONTROLLERS_HEADER, value);
    }
    response
}

/// The clients of a possible second cluster must look for the first one's leader, unless they recover the controllers.
/// If servers refuse this controller, its errors say so. Only a client that knows added controllers has others to try then.
pub(super) async fn refuse_client_of_grown_cluster(
    State(context): SharedContext,
    request: Request,
    next: Next,
) -> ApiResult {
    let is_recovery_required = || {
        let (locked, now) = context.shared.lock();
        matches!(locked.core.validate_authority(now), Err(ApiError::ControllerRecoveryRequired { .. }))
    };
    let may_be_second_cluster = context.members.is_sole_configured_member()
        && context.members.list_nodes().len() == 1
        && !request.uri().path().starts_with("/v1/controller-recovery")
        && is_cluster_unused(&context)
        && (request.headers().contains_key(GROWN_CLUSTER_HEADER) || !is_recovery_required());
    if may_be_second_cluster { Err(ApiError::NotLeader) } else { Ok(next.run(request).await) }
}
