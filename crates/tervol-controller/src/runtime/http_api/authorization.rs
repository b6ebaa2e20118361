//! Which roles may call which routes.

use axum::Extension;
use axum::extract::Request;
use axum::http::Method;
use axum::middleware::Next;
use tervol_transport::{Identity, Role};

use super::ApiResult;
use crate::api::ApiError;
use crate::runtime::actor::run_as_actor;

pub(super) async fn authorize_request(Extension(peer): Extension<Identity>, request: Request, next: Next) -> ApiResult {
    let is_authorized = peer.role == Role::Admin || (peer.role == Role::ReadOnly && request.method() == Method::GET);
    if is_authorized { Ok(run_as_actor(peer.name, next.run(request)).await) } else { Err(ApiError::Forbidden) }
}
