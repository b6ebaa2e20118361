//! Confines a tenant to its volumes. A request for another object gets the same answer whether or not that exists.

use std::collections::HashMap;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, MatchedPath, Path, Query, Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Json, RequestPartsExt};
use serde::de::DeserializeOwned;
use tervol_api::{
    ApiError, CloneGroupRequest, CloneRequest, CreateVolumeRequest, RestoreRequest, SnapshotGroupRequest, VolumePage,
    VolumeStatus, find_tenant_name,
};

use super::{ApiResult, SharedContext, read_state};
use crate::ClusterState;

fn describe_rejection(error: impl ToString) -> ApiError {
    ApiError::MalformedRequest { reason: error.to_string() }
}

fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    Ok(Json::from_bytes(body).map_err(describe_rejection)?.0)
}

/// Refuses a route that tenants cannot use, which includes every new one. Otherwise returns the volumes that `body` names.
fn list_body_volumes(method: &str, route: &str, body: &[u8]) -> Result<Vec<String>, ApiError> {
    let route = route.trim_start_matches("/v1/");
    Ok(match (method, route.strip_prefix("volumes/{name}").unwrap_or(route)) {
        ("POST", "volumes") => vec![parse_body::<CreateVolumeRequest>(body)?.name],
        ("POST", "/clones") => vec![parse_body::<CloneRequest>(body)?.name],
        ("POST", "retained-items/{retention_id}/restoration") => vec![parse_body::<RestoreRequest>(body)?.name],
        ("POST", "imports/completion") => {
            parse_body::<Vec<tervol_api::FinishedImport>>(body)?.into_iter().map(|import| import.volume).collect()
        }
        ("POST", "snapshot-groups") => parse_body::<SnapshotGroupRequest>(body)?.volumes,
        ("POST", "snapshot-groups/{group_id}/clones") => {
            parse_body::<CloneGroupRequest>(body)?.names.into_values().collect()
        }
        ("GET", "openapi.json" | "retained-items" | "retention" | "snapshot-groups" | "tenants" | "volumes")
        | ("GET", "revocations" | "mirrors" | "mirrors/{name}")
        // The volumes of a mirror belong to the tenant of its name.
        | ("POST", "mirrors/{name}/steps")
        | ("POST", "snapshot-groups/{group_id}/rollbacks")
        | ("DELETE", "retained-items/{retention_id}" | "snapshot-groups/{group_id}")
        | ("GET", "" | "/identity" | "/snapshots")
        | ("PUT", "/labels" | "/pool" | "/protection" | "/size" | "/writers")
        | ("PUT" | "DELETE", "/attachment" | "/handoff" | "/imports/{import_token}")
        | ("POST", "/handoff/completion" | "/imports/{import_token}/completion" | "/rollbacks" | "/snapshots")
        | ("POST", "/unfence")
        | ("DELETE", "" | "/parent" | "/snapshots/{snapshot}") => Vec::new(),
        _ => return Err(ApiError::Forbidden),
    })
}

/// Returns the answer for an unknown ID unless `tenant` owns the object that `parameters` identify.
fn answer_foreign_id(
    state: &ClusterState,
    tenant: &str,
    method: &str,
    parameters: &HashMap<String, String>,
) -> Option<ApiResult> {
    if state.find_tenant_quota(tenant).is_none() {
        return Some(Err(ApiError::UnknownTenant { name: tenant.into() }));
    }
    let (key, text) = parameters.iter().find(|(key, _)| ["retention_id", "group_id"].contains(&key.as_str()))?;
    Some(match (key.as_str(), text.parse()) {
        (_, Err(error)) => Err(describe_rejection(format_args!("{key}={text:?}: {error}"))),
        ("group_id", Ok(group_id)) if state.is_group_owned_by(group_id, tenant) => return None,
        ("group_id", Ok(_)) if method == "DELETE" => Ok(Json(()).into_response()),
        ("group_id", Ok(group_id)) => Err(ApiError::UnknownSnapshotGroup { group_id }),
        (_, Ok(id)) if state.find_retained_item(id).is_some_and(|item| item.record.is_owned_by(tenant)) => return None,
        (_, Ok(retention_id)) => Err(ApiError::UnknownRetainedItem { retention_id }),
    })
}

pub(super) async fn restrict_tenant(State(context): SharedContext, request: Request, next: Next) -> ApiResult {
    let Some(tenant) = crate::runtime::actor::find_actor_tenant() else { return Ok(next.run(request).await) };
    let (mut parts, body) = request.into_parts();
    let route: MatchedPath = parts.extract().await.map_err(|_| ApiError::Forbidden)?;
    let body = Bytes::from_request(Request::from_parts(parts.clone(), body), &()).await.map_err(describe_rejection)?;
    let mut names = list_body_volumes(parts.method.as_str(), route.as_str(), &body)?;
    let Path(parameters): Path<HashMap<String, String>> = parts.extract().await.map_err(describe_rejection)?;
    let Query(query): Query<Vec<(String, String)>> = parts.extract().await.map_err(describe_rejection)?;
    names.extend(parameters.get("name").cloned());
    names.extend(query.into_iter().filter(|(key, _)| key == "volume").map(|(_, name)| name));
    if names.iter().any(|name| find_tenant_name(name) != Some(&tenant)) {
        return Err(ApiError::OutsideTenant { tenant });
    }
    match read_state(&context, |state| answer_foreign_id(state, &tenant, parts.method.as_str(), &parameters)).await? {
        Some(answer) => answer,
        None => Ok(redact_response(&tenant, next.run(Request::from_parts(parts, body.into())).await).await),
    }
}

/// An admin can clone a volume into or out of a tenant, and free text for the operator can name any volume.
async fn redact_response(tenant: &str, response: Response) -> Response {
    let is_own = |name: &String| find_tenant_name(name) == Some(tenant);
    let redact_volume = |volume: &mut VolumeStatus| {
        volume.children.retain(is_own);
        if let Some(parent) = volume.parent.as_mut().filter(|parent| !parent.volume.as_ref().is_some_and(is_own)) {
            (parent.volume, parent.snapshot) = (None, None);
        }
    };
    let (mut parts, body) = response.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await.expect("every body is in memory");
    parts.headers.remove(header::CONTENT_LENGTH);
    if let Ok(mut volume) = serde_json::from_slice::<VolumeStatus>(&body) {
        redact_volume(&mut volume);
        (parts, Json(volume)).into_response()
    } else if let Ok(mut page) = serde_json::from_slice::<VolumePage>(&body) {
        page.volumes.iter_mut().for_each(redact_volume);
        (parts, Json(page)).into_response()
    } else if let Ok(ApiError::ControllerRecoveryRequired { .. } | ApiError::ControllerRecoveryRefused { .. }) =
        serde_json::from_slice(&body)
    {
        ApiError::ControllerRecoveryRequired { reason: "they wait for the operator".into() }.into_response()
    } else {
        Response::from_parts(parts, Body::from(body))
    }
}
