//! The volumes that each gateway may use.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use tervol_protocol::GatewayId;
use utoipa_axum::routes;

use super::{ApiResult, Context, Routes, SharedContext, check_volume_id, read_state};
use crate::api::{ApiError, GatewayGrants, VolumeIdQuery};
use crate::runtime::driver::commit_commands;
use crate::state::validate_grant;
use crate::{ClusterState, Command};

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
struct RemovalQuery {
    /// Whether to fence the gateway from the volumes that it holds through this grant. Otherwise those cause a refusal.
    #[serde(default)]
    is_forced: bool,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_grants)).routes(routes!(add_grant, remove_grant))
}

/// Returns the grants of every gateway.
#[utoipa::path(get, path = "/v1/grants", responses((status = OK, body = Vec<GatewayGrants>)))]
async fn list_grants(State(context): SharedContext) -> ApiResult {
    let describe = |(gateway, patterns): (&str, _)| GatewayGrants { gateway: gateway.into(), patterns };
    let mut grants: Vec<_> = read_state(&context, |state| state.iter_grants().map(describe).collect()).await?;
    grants.sort_by(|left, right| left.gateway.cmp(&right.gateway));
    Ok(Json(grants).into_response())
}

/// Lets a gateway use one volume, or all whose names start with the text before a final `*`.
#[utoipa::path(
    put, path = "/v1/grants/{gateway}/{pattern}", params(VolumeIdQuery), responses((status = OK, body = ()))
)]
async fn add_grant(
    State(context): SharedContext,
    Path((gateway, pattern)): Path<(String, String)>,
    Query(query): Query<VolumeIdQuery>,
) -> ApiResult {
    validate_grant(&gateway, &pattern)?;
    let has_volume = |state: &ClusterState| {
        state.find_volume(&pattern).is_some() && check_volume_id(state, &pattern, query.volume_id).is_ok()
    };
    if !read_state(&context, |state| pattern.ends_with('*') || has_volume(state)).await? {
        return Err(ApiError::UnknownVolume { name: pattern });
    }
    let gateway_id = GatewayId::from_name(&gateway);
    Ok(Json(commit_commands(&context, vec![Command::AddGrant { gateway_id, gateway, pattern }]).await?).into_response())
}

/// Removes a grant. Refused while the gateway holds a volume that no other grant covers, unless forced.
#[utoipa::path(
    delete, path = "/v1/grants/{gateway}/{pattern}", params(RemovalQuery), responses((status = OK, body = ()))
)]
async fn remove_grant(
    State(context): SharedContext,
    Path((gateway, pattern)): Path<(String, String)>,
    Query(query): Query<RemovalQuery>,
) -> ApiResult {
    validate_grant(&gateway, &pattern)?;
    let is_match = |(name, patterns): (&str, Vec<String>)| name == gateway && patterns.contains(&pattern);
    if !read_state(&context, |state| state.iter_grants().any(is_match)).await? {
        // An attempt whose response was lost may have removed the grant, and the client takes this error for success.
        if query.is_forced {
            wait_for_primaries(&context, read_state(&context, |state| list_fenced_volumes(state, &gateway)).await?)
                .await?;
        }
        return Err(ApiError::UnknownGrant { gateway, pattern });
    }
    let gateway_id = GatewayId::from_name(&gateway);
    let volumes = read_state(&context, |state| state.list_volumes_held_through(gateway_id, &pattern)).await?;
    if !query.is_forced {
        ApiError::check_affected_guests(volumes.clone())?;
    }
    commit_commands(&context, vec![Command::RemoveGrant { gateway_id, pattern }]).await?;
    Ok(Json(wait_for_primaries(&context, volumes).await?).into_response())
}

fn list_fenced_volumes(state: &ClusterState, gateway: &str) -> Vec<String> {
    let gateway_id = GatewayId::from_name(gateway);
    let records =
        state.get_volumes().values().filter(|record| record.fences.iter_gateways().any(|id| id == gateway_id));
    records.map(|record| record.config.name.clone()).collect()
}

async fn wait_for_primaries(context: &Context, mut volumes: Vec<String>) -> Result<(), ApiError> {
    let commit_time = context.shared.lock().1;
    loop {
        {
            let (locked, now) = context.shared.lock();
            if let Ok(reader) = locked.core.read_status(now) {
                volumes.retain(|name| !reader.is_config_delivered(name, commit_time));
            }
            let Some(name) = volumes.first() else { return Ok(()) };
            if now - commit_time >= context.timeouts.admin_operation / 2 {
                let condition = format!("the primary of volume={name} to enforce the removal, which is stored");
                return Err(ApiError::Timeout { condition });
            }
        }
        tokio::time::sleep(context.timeouts.report_poll_interval).await;
    }
}
