//! Tenants and their quotas. The tenant `NAME` owns the volumes `NAME.*`.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::PoolName;
use utoipa::ToSchema;

use crate::ApiError;

const MAX_TENANT_NAME_LENGTH: usize = 32;

/// `None` is unlimited. Deleted volumes and the hidden snapshots of rollbacks count until they are purged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct TenantQuota {
    #[n(0)]
    pub max_provisioned_bytes: Option<u64>,
    #[n(1)]
    pub max_volume_count: Option<u64>,
    #[n(2)]
    pub max_snapshot_count: Option<u64>,
    /// Like `max_provisioned_bytes`, for the volumes in each of these pools. In a request, an omitted pool keeps its limit,
    /// and `null` removes it. Needs cluster version 8.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Option<u64>>)]
    #[cbor(n(3), default, skip_if = "BTreeMap::is_empty")]
    pub max_provisioned_bytes_by_pool: BTreeMap<PoolName, u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, derive_more::AddAssign)]
pub struct TenantUsage {
    /// The sum of the volumes' sizes.
    pub provisioned_bytes: u64,
    pub volume_count: u64,
    pub snapshot_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantStatus {
    pub name: String,
    pub quota: TenantQuota,
    pub usage: TenantUsage,
    /// A volume that moves counts in both pools.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub provisioned_bytes_by_pool: BTreeMap<PoolName, u64>,
}

/// Returns the name of the tenant that owns the volume, if such a tenant exists.
pub fn find_tenant_name(volume_name: &str) -> Option<&str> {
    volume_name.split_once('.').map(|(tenant, _)| tenant)
}

pub fn validate_tenant_name(name: &str) -> Result<(), ApiError> {
    let is_valid = crate::validate_name(name).is_ok() && name.len() <= MAX_TENANT_NAME_LENGTH && !name.contains('.');
    is_valid.then_some(()).ok_or_else(|| ApiError::MalformedRequest {
        reason: format!(
            "tenant={name:?} is not 1 to {MAX_TENANT_NAME_LENGTH} of [A-Za-z0-9_-], starting with a letter or digit"
        ),
    })
}
