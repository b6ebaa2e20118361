//! Which roles may call which routes.

use axum::Extension;
use axum::extract::Request;
use axum::http::Method;
use axum::middleware::Next;
use tervol_transport::{CertificateInfo, Role};

use super::ApiResult;
use crate::runtime::actor::run_as_actor;
use tervol_api::ApiError;

pub(super) async fn authorize_request(
    Extension(peer): Extension<CertificateInfo>,
    request: Request,
    next: Next,
) -> ApiResult {
    let role = peer.identity.role;
    // `tenant_access` restricts the requests of a tenant.
    let is_authorized =
        matches!(role, Role::Admin | Role::Tenant) || (role == Role::ReadOnly && request.method() == Method::GET);
    if is_authorized { Ok(run_as_actor(peer, next.run(request)).await) } else { Err(ApiError::Forbidden) }
}
