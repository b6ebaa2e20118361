//! Tenants and their quotas.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use tervol_api::{ApiError, IdempotencyQuery, TenantQuota, TenantStatus, validate_tenant_name};
use tervol_protocol::{ClusterVersion, PoolName};
use utoipa_axum::routes;

use super::idempotency::{bind_token, commit_once};
use super::partial_update::{PartialUpdate, UPDATE_LOCK};
use super::{ApiResult, Routes, SharedContext, read_state};
use crate::runtime::actor::find_actor_tenant;
use crate::{ClusterState, Command};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_tenants)).routes(routes!(set_tenant, remove_tenant))
}

/// Returns the quota and the usage of each tenant. A tenant gets only its own.
#[utoipa::path(get, path = "/v1/tenants", responses((status = OK, body = Vec<TenantStatus>)))]
async fn list_tenants(State(context): SharedContext) -> ApiResult {
    Ok(Json(read_state(&context, |state| state.describe_tenants(find_actor_tenant().as_deref())).await?)
        .into_response())
}

/// Creates a tenant, or changes its quota. An omitted field keeps its value.
#[utoipa::path(
    put, path = "/v1/tenants/{tenant}", params(IdempotencyQuery), request_body = TenantQuota,
    responses((status = OK, body = ()))
)]
async fn set_tenant(
    State(context): SharedContext,
    Path(tenant): Path<String>,
    Query(query): Query<IdempotencyQuery>,
    Json(mut update): Json<PartialUpdate>,
) -> ApiResult {
    validate_tenant_name(&tenant)?;
    let token = bind_token(query.idempotency_token, ("set tenant", &tenant, &update));
    let pool_limits: BTreeMap<PoolName, Option<u64>> =
        update.take_field("max_provisioned_bytes_by_pool")?.unwrap_or_default();
    let _guard = UPDATE_LOCK.lock().await;
    let read_quota = |state: &ClusterState| {
        if !pool_limits.is_empty() {
            state.require_pools()?;
        }
        state.require_version(ClusterVersion::TENANTS, "tenants").map(|()| state.find_tenant_quota(&tenant))
    };
    let mut quota = update.apply_to(read_state(&context, read_quota).await??.unwrap_or_default())?;
    for (pool, max_bytes) in pool_limits {
        match max_bytes {
            Some(max_bytes) => quota.max_provisioned_bytes_by_pool.insert(pool, max_bytes),
            None => quota.max_provisioned_bytes_by_pool.remove(&pool),
        };
    }
    commit_once(&context, token, Some(Command::SetTenant { name: tenant, quota: Some(quota) })).await?;
    Ok(Json(()).into_response())
}

/// Ends a tenant's access to the API, and its quota. Its volumes and their attachments remain.
#[utoipa::path(delete, path = "/v1/tenants/{tenant}", params(IdempotencyQuery), responses((status = OK, body = ())))]
async fn remove_tenant(
    State(context): SharedContext,
    Path(tenant): Path<String>,
    Query(query): Query<IdempotencyQuery>,
) -> ApiResult {
    let token = bind_token(query.idempotency_token, ("remove tenant", &tenant));
    let is_known =
        |state: &ClusterState| state.find_tenant_quota(&tenant).is_some() || state.is_request_completed(token);
    if !read_state(&context, is_known).await? {
        return Err(ApiError::UnknownTenant { name: tenant });
    }
    commit_once(&context, token, Some(Command::SetTenant { name: tenant, quota: None })).await?;
    Ok(Json(()).into_response())
}
