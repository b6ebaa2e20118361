//! Pools: the classes of servers, each with its own volumes and space.

use serde::{Deserialize, Serialize};
use tervol_protocol::{PoolName, ZoneName};
use utoipa::ToSchema;

/// The sizes are sums over the pool's servers, so each volume counts once per replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolStatus {
    #[schema(value_type = String)]
    pub name: PoolName,
    /// Sorted.
    #[schema(value_type = Vec<String>)]
    pub zones: Vec<ZoneName>,
    pub server_count: usize,
    pub online_server_count: usize,
    pub replica_count: usize,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// Of the online servers.
    pub free_bytes: u64,
    /// The part of `free_bytes` that rebuilds and moves will take.
    pub reserved_bytes: u64,
    pub provisioned_bytes: u64,
    /// The pool's volumes that still have a replica in another pool.
    pub arriving_volume_count: usize,
    /// The pool's volumes that have two members in one zone. It is 0 unless the pool has three zones or more.
    pub shared_zone_volume_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetPoolRequest {
    #[schema(value_type = String)]
    pub pool: PoolName,
}
