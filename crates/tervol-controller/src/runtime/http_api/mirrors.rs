//! The records of mirrors, and their steps.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use tervol_api::{ApiError, IdempotencyQuery, MirrorPage, MirrorRequest, MirrorStatus, MirrorStep};
use utoipa_axum::routes;

use super::enforcement::AffectedVolumes;
use super::idempotency::bind_token;
use super::{ApiResult, Context, PageQuery, Routes, SharedContext, execute_request, read_state};
use crate::runtime::actor::find_actor_tenant;
use crate::runtime::commit::read_wall_clock;
use crate::{AdminRequest, ClusterState};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_mirrors)).routes(routes!(get_mirror)).routes(routes!(change_mirror))
}

/// Lists this cluster's side of its mirrors. A tenant gets only its own.
#[utoipa::path(get, path = "/v1/mirrors", params(PageQuery), responses((status = OK, body = MirrorPage)))]
async fn list_mirrors(State(context): SharedContext, Query(PageQuery { after, limit }): Query<PageQuery>) -> ApiResult {
    let tenant = find_actor_tenant();
    let read_page = |state: &ClusterState| {
        state.require_mirrors().map(|()| state.list_mirrors(tenant.as_deref(), &after, limit, read_wall_clock()))
    };
    Ok(Json(read_state(&context, read_page).await??).into_response())
}

/// Returns this cluster's side of a mirror.
#[utoipa::path(get, path = "/v1/mirrors/{name}", responses((status = OK, body = MirrorStatus)))]
async fn get_mirror(State(context): SharedContext, Path(name): Path<String>) -> ApiResult {
    let read_mirror = |state: &ClusterState| {
        state.require_mirrors()?;
        state.describe_mirror(&name, read_wall_clock()).ok_or_else(|| ApiError::UnknownMirror { name: name.clone() })
    };
    Ok(Json(read_state(&context, read_mirror).await??).into_response())
}

/// Applies one transition to this cluster's side of a mirror, and waits for the rollbacks and resizes that it starts.
#[utoipa::path(post, path = "/v1/mirrors/{name}/steps", params(IdempotencyQuery), responses((status = OK, body = ())))]
async fn change_mirror(
    State(context): SharedContext,
    Path(name): Path<String>,
    Query(query): Query<IdempotencyQuery>,
    Json(request): Json<MirrorRequest>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("change mirror", &name, &request));
    let step = request.step.clone();
    let request = AdminRequest::ChangeMirror { name: name.clone(), request: Box::new(request) };
    let response = execute_request(&context, request.with_token(token)).await?;
    let (names, is_mark_unconfirmed) = {
        let (locked, _) = context.shared.lock();
        let state = locked.core.get_state();
        (
            state.list_mirror_volume_names(&name),
            state.find_mirror(&name).is_some_and(|mirror| mirror.is_mark_unconfirmed()),
        )
    };
    // A controller recovery without a directory learns only from the replicas whether a volume is complete.
    let volumes = match step {
        MirrorStep::StartRound { .. } | MirrorStep::StartPromotion { .. } => {
            wait_for_volume_changes(&context, &names).await?;
            let is_awaited = is_mark_unconfirmed && matches!(step, MirrorStep::StartRound { .. });
            AffectedVolumes { with_started_import: if is_awaited { names } else { Vec::new() }, ..Default::default() }
        }
        MirrorStep::ConfirmDemotion | MirrorStep::Resume { .. } | MirrorStep::FinishPromotion => {
            AffectedVolumes { attached: names.clone(), with_ended_import: names, ..Default::default() }
        }
        _ => return Ok(response),
    };
    volumes.wait_for_enforcement(&context, "step of the mirror").await.map(|()| response)
}

async fn wait_for_volume_changes(context: &Context, names: &[String]) -> Result<(), ApiError> {
    let deadline = context.shared.lock().1 + context.timeouts.admin_operation;
    loop {
        {
            let (locked, now) = context.shared.lock();
            let state = locked.core.get_state();
            let is_changing =
                |name: &&String| state.find_volume(name).is_some_and(|volume| state.is_volume_changing(volume));
            let Some(name) = names.iter().find(is_changing) else { return Ok(()) };
            if !locked.core.is_leading() {
                return Err(ApiError::NotLeader);
            }
            if now >= deadline {
                return Err(ApiError::Timeout { condition: format!("the rollback or the resize of volume {name:?}") });
            }
        }
        tokio::time::sleep(context.timeouts.report_poll_interval).await;
    }
}
