//! Disk space: levels, totals and limits.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::SpaceUsage;
use utoipa::ToSchema;

/// Sums over all servers, so each volume counts once per replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SpaceSummary {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub provisioned_bytes: u64,
    /// The part of `free_bytes` that rebuilds and moves will take.
    pub reserved_bytes: u64,
    pub usage: SpaceUsage,
    /// The deleted volumes and the rollbacks that can be undone.
    #[serde(default)]
    pub retained_item_count: usize,
    /// The part of `usage` that purging them frees.
    #[serde(default)]
    pub retained_bytes: u64,
    /// Online servers whose level is `filling`, `low` or `critical`.
    pub filling_server_count: usize,
    pub full_server_count: usize,
    /// Volumes whose writes fail with ENOSPC.
    pub out_of_space_volume_count: usize,
    /// At most 200 online servers whose level is not `normal`, the fullest first.
    pub fullest_servers: Vec<super::ServerStatus>,
    /// The pools that have a server or an arriving volume: `default`, and then the others by name.
    #[serde(default)]
    pub pools: Vec<super::PoolStatus>,
}

/// `None`, or `null` in JSON, means unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct SpaceLimits {
    /// The most that the sizes of a server's volumes may add up to, in percent of its capacity.
    #[n(0)]
    pub max_provisioned_percent: Option<u32>,
}
