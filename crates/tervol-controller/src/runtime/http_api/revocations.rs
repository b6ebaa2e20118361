//! Revoked credentials.

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use tervol_transport::{Identity, get_current_serial};
use utoipa_axum::routes;

use super::{ApiResult, Routes, SharedContext, read_state};
use crate::Command;
use crate::api::{ApiError, RevocationEntry};
use crate::runtime::driver::commit_commands;
use crate::runtime::revocation::publish_revocations;

/// A revocation is permanent, so one far in the future would block its name.
const MAX_SERIAL_LEAD: std::time::Duration = std::time::Duration::from_secs(3600);

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_revocations, revoke_credentials))
}

/// Returns the revocations, sorted by name.
#[utoipa::path(get, path = "/v1/revocations", responses((status = OK, body = Vec<RevocationEntry>)))]
async fn list_revocations(State(context): SharedContext) -> ApiResult {
    let describe = |revocation: &tervol_protocol::Revocation| {
        let (name, role) = revocation.holder.rsplit_once('.')?;
        Some(RevocationEntry { name: name.into(), role: role.into(), min_serial: revocation.min_serial })
    };
    let entries: Vec<_> = read_state(&context, |state| state.iter_revocations().filter_map(describe).collect()).await?;
    Ok(Json(entries).into_response())
}

/// Permanently revokes the credentials of a name and role that were issued before a time.
#[utoipa::path(post, path = "/v1/revocations", responses((status = OK, body = ())))]
async fn revoke_credentials(State(context): SharedContext, Json(entry): Json<RevocationEntry>) -> ApiResult {
    let refuse = |reason| ApiError::MalformedRequest { reason };
    let RevocationEntry { name, role, min_serial } = entry;
    let identity = Identity::new(name, role.parse().map_err(|error| refuse(format!("role={role:?}: {error}")))?);
    identity.validate_name().map_err(|error| refuse(error.to_string()))?;
    if min_serial > get_current_serial() + MAX_SERIAL_LEAD.as_micros() as u64 {
        return Err(refuse(format!("min_serial={min_serial} is over {MAX_SERIAL_LEAD:?} ahead of the leader's clock")));
    }
    let command = Command::RevokeCredentials { holder: identity.get_holder(), min_serial };
    commit_commands(&context, vec![command]).await?;
    // The driver does the same, but possibly after the response.
    publish_revocations(&context.credentials, context.shared.lock().0.core.get_state());
    Ok(Json(()).into_response())
}
