//! The volumes that each gateway may use.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use tervol_protocol::{GatewayId, matches_volume_pattern};
use utoipa_axum::routes;

use super::enforcement::{AccessScope, AffectedVolumes, list_volume_names};
use super::idempotency::{bind_token, commit_once, refuse_expired_token};
use super::release::wait_for_release;
use super::{ApiResult, Context, Routes, SharedContext, check_volume_id, confirm_leadership, read_state};
use crate::runtime::commit::commit_commands;
use crate::state::validate_grant;
use crate::{ClusterState, Command, VolumeRecord};
use tervol_api::{ApiError, GatewayGrants, RETAINED_GRANT_HEADER, TokenQuery};

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
struct RemovalQuery {
    /// Whether to fence the gateway from the volumes that it holds through this grant. Otherwise those cause a refusal.
    #[serde(default)]
    is_forced: bool,
    /// A request that repeats the token of an earlier one removes nothing, and only waits for the servers.
    idempotency_token: Option<u64>,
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
    put, path = "/v1/grants/{gateway}/{pattern}", params(TokenQuery), responses((status = OK, body = ()))
)]
async fn add_grant(
    State(context): SharedContext,
    Path((gateway, pattern)): Path<(String, String)>,
    Query(query): Query<TokenQuery>,
) -> ApiResult {
    validate_grant(&gateway, &pattern)?;
    let has_volume = |state: &ClusterState| {
        state.find_volume(&pattern).is_some() && check_volume_id(state, &pattern, query.volume_id).is_ok()
    };
    if !read_state(&context, |state| pattern.ends_with('*') || has_volume(state)).await? {
        return Err(ApiError::UnknownVolume { name: pattern });
    }
    let gateway_id = GatewayId::from_name(&gateway);
    let token = bind_token(query.idempotency_token, ("add_grant", &gateway, &pattern, query.volume_id));
    commit_once(&context, token, Some(Command::AddGrant { gateway_id, gateway, pattern })).await?;
    Ok(Json(()).into_response())
}

/// Fails if the gateway holds a volume through the grant when the removal commits. `token` is completed only by a success.
async fn remove_unused_grant(
    context: &Context,
    gateway_id: GatewayId,
    pattern: &str,
    token: u64,
) -> Result<(), ApiError> {
    let removal = Command::RemoveGrant { gateway_id, pattern: pattern.into() }.with_token(Some(token));
    loop {
        // The second command completes the token if a concurrent request has removed the grant.
        let build_commands = |state: &ClusterState| {
            [removal.clone(), Command::RecordToken { token }]
                .map(|command| state.guard_guests(gateway_id, Some(pattern), command))
        };
        commit_commands(context, read_state(context, build_commands).await?.into()).await?;
        let find_held_volumes = |state: &ClusterState| {
            (!state.is_request_completed(Some(token))).then(|| state.list_volumes_held_through(gateway_id, pattern))
        };
        match read_state(context, find_held_volumes).await? {
            Some(volumes) => ApiError::check_affected_guests(volumes)?,
            None => return Ok(()),
        }
    }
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
    let gateway_id = GatewayId::from_name(&gateway);
    let is_reader = |record: &VolumeRecord| record.config.readers.contains(&gateway_id);
    let token = bind_token(query.idempotency_token, ("remove_grant", &gateway, &pattern));
    if !query.is_forced {
        // A follower's state may be outdated.
        confirm_leadership(&context).await?;
        wait_for_release(&context, |state| state.list_volumes_held_through(gateway_id, &pattern)).await;
    }
    let inspect_state = |state: &ClusterState| {
        let is_repeated = state.is_request_completed(token);
        (is_repeated, !is_repeated && state.iter_grants().any(is_match), list_volume_names(state, is_reader))
    };
    let (is_repeated, has_grant, read_volumes) = read_state(&context, inspect_state).await?;
    refuse_expired_token(&context, token)?;
    if has_grant && !query.is_forced {
        let volumes = read_state(&context, |state| state.list_volumes_held_through(gateway_id, &pattern)).await?;
        ApiError::check_affected_guests(volumes)?;
    }
    let is_retained =
        |state: &ClusterState| !is_repeated && !state.list_retained_grants(gateway_id, &pattern).is_empty();
    let has_retained_grant = read_state(&context, is_retained).await?;
    // A second token lets a repetition give the same answer.
    let retained_token = bind_token(token, "retained grant");
    commit_once(&context, retained_token.filter(|_| has_retained_grant), None).await?;
    let was_retained = read_state(&context, |state| state.is_request_completed(retained_token)).await?;
    if has_grant && !query.is_forced {
        remove_unused_grant(&context, gateway_id, &pattern, token.unwrap_or_else(rand::random)).await?;
    } else {
        let command = Command::RemoveGrant { gateway_id, pattern: pattern.clone() };
        commit_once(&context, token, (has_grant || has_retained_grant).then_some(command)).await?;
    }
    // Without the grant, an attempt whose response was lost may have removed it, and with it the record of the reader.
    // The client then takes `UnknownGrant` for success.
    let may_be_reader = |record: &VolumeRecord| match has_grant {
        true => read_volumes.binary_search_by_key(&record.config.name.as_str(), String::as_str).is_ok(),
        // A partitioned replica may still have a deleted snapshot.
        false => record.has_had_snapshot(),
    };
    let list_affected_volumes = |state: &ClusterState| {
        let has_lost_grant = |record: &VolumeRecord| {
            matches_volume_pattern(&pattern, &record.config.name) && !state.is_granted(gateway_id, &record.config.name)
        };
        AffectedVolumes {
            scope: Some(AccessScope::Grant { gateway_id, pattern: pattern.clone() }),
            with_snapshot_reader: list_volume_names(state, |record| has_lost_grant(record) && may_be_reader(record)),
            is_change_unknown: !has_grant,
            is_incomplete: state.may_lack_volumes(),
            ..AffectedVolumes::default()
        }
    };
    read_state(&context, list_affected_volumes).await?.wait_for_enforcement(&context, "removal").await?;
    if has_retained_grant || was_retained {
        Ok(([(RETAINED_GRANT_HEADER, "removed")], Json(())).into_response())
    } else if has_grant || is_repeated {
        Ok(Json(()).into_response())
    } else {
        Err(ApiError::UnknownGrant { gateway, pattern })
    }
}
