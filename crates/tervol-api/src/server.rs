//! Servers, their modes, and rebalancing.

use derive_more::Display;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Set by the operator. Only an active server gets new replicas.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(rename_all = "snake_case")]
pub enum ServerMode {
    #[default]
    #[display("active")]
    #[n(0)]
    Active,
    #[display("cordoned")]
    #[n(1)]
    Cordoned,
    /// Hands over its primaries, and may be offline for longer before its replicas are replaced.
    #[display("maintenance")]
    #[n(2)]
    Maintenance,
    /// Moves all its replicas away.
    #[display("draining")]
    #[n(3)]
    Draining,
    /// Gone for good: its replicas are replaced without delay.
    #[display("removed")]
    #[n(4)]
    Removed,
}

impl ServerMode {
    pub fn allows_primaries(self) -> bool {
        matches!(self, Self::Active | Self::Cordoned)
    }

    pub fn allows_replicas(self) -> bool {
        !matches!(self, Self::Draining | Self::Removed)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetModeRequest {
    pub mode: ServerMode,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerPage {
    /// Sorted by name.
    pub servers: Vec<ServerStatus>,
    /// The `after` parameter of the next page, if there is one.
    pub next_after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerDetails {
    #[serde(flatten)]
    pub status: ServerStatus,
    /// Why stopping the server now could stall a guest. `None` if it is safe to stop.
    pub stop_blocker: Option<String>,
    /// Why a replica of one of its volumes has no target.
    pub placement_error: Option<String>,
    /// The volumes that have a replica here.
    pub volumes: Vec<String>,
    /// The volumes whose elections wait for this server or its previous disk.
    #[serde(default)]
    pub waiting_volumes: Vec<String>,
    /// The volumes whose replica here counts in no commit, or has not been confirmed by its primary since a restart.
    #[serde(default)]
    pub lagging_volumes: Vec<String>,
    /// The volumes whose member here has not read all its blocks since the server's start.
    #[serde(default)]
    pub unverified_volumes: Vec<String>,
    /// The volumes in whose replica here the verification since that start has found damage, even if it is repaired.
    #[serde(default)]
    pub damaged_volumes: Vec<String>,
}

/// The work in progress after one round of rebalancing. The cluster is balanced when there is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RebalanceStatus {
    pub move_count: usize,
    pub handover_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerStatus {
    pub name: String,
    pub mode: ServerMode,
    pub address: String,
    /// Equal for all servers that run on one kernel without a configured `host`.
    pub host: String,
    /// The server's own host name, as that of its container, if it differs from `host`.
    #[serde(default)]
    pub own_host: Option<String>,
    pub rack: String,
    #[serde(default)]
    #[schema(value_type = String)]
    pub zone: tervol_protocol::ZoneName,
    #[serde(default)]
    #[schema(value_type = String)]
    pub pool: tervol_protocol::PoolName,
    pub is_online: bool,
    /// Counts the starts of the server on its disk.
    #[serde(default)]
    pub boot_generation: u64,
    pub is_disk_full: bool,
    pub is_disk_stalled: bool,
    /// Much slower than its peers. It gets no primaries or replicas, and is drained if it stays slow.
    pub is_slow: bool,
    pub slow_cause: Option<tervol_protocol::DelayCause>,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// The part of `free_bytes` that rebuilds and moves will take.
    pub reserved_bytes: u64,
    pub space_level: SpaceLevel,
    pub usage: tervol_protocol::SpaceUsage,
    /// Sum of the sizes of the volumes that have a replica here.
    pub provisioned_bytes: u64,
    pub replica_count: usize,
    pub primary_count: usize,
}

impl ServerStatus {
    /// Returns the host name at which the server's process can be managed.
    pub fn get_own_host(&self) -> &str {
        self.own_host.as_ref().unwrap_or(&self.host)
    }

    pub fn describe_state(&self) -> String {
        let state = match self {
            Self { is_disk_stalled: true, .. } => "disk stalled",
            Self { is_online: false, .. } => "offline",
            Self { is_disk_full: true, .. } => "disk full",
            Self { slow_cause: Some(cause), .. } => return format!("slow ({cause})"),
            Self { space_level, .. } if *space_level > SpaceLevel::Normal => "disk filling",
            _ => "online",
        };
        state.into()
    }
}

/// How much of a server's space is used. A small disk reaches each level earlier.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    Encode,
    Decode,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum SpaceLevel {
    #[default]
    #[n(0)]
    Normal,
    /// Above 85%: replicas move to other servers.
    #[n(1)]
    Filling,
    /// Above 90%: the server gets no new replica.
    #[n(2)]
    Low,
    /// Above 95%: rebuilds onto the server stop.
    #[n(3)]
    Critical,
    /// The server refuses writes.
    #[n(4)]
    Full,
}
