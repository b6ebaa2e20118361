//! The cluster as a whole.

mod description;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::description::{describe_usage, format_seconds};
use super::{EventKind, Health, VolumeStatus};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The worst health of any volume.
    pub health: Health,
    /// Why servers or volumes are missing from the controllers' state, if any are.
    #[serde(default)]
    pub state_problem: Option<String>,
    /// Set while too few witnesses are online to acknowledge a change.
    #[serde(default)]
    pub witness_problem: Option<String>,
    /// Name of the controller that answered. Set by the runtime.
    pub leader: String,
    /// Set by the runtime.
    pub controllers: Vec<ControllerStatus>,
    #[serde(default)]
    pub cluster_version: u32,
    /// At most 200 nodes that have connected within 10 minutes without supporting `cluster_version`. Set by the runtime.
    #[serde(default)]
    pub refused_nodes: Vec<super::NodeVersionStatus>,
    /// The credentials that expire within 30 days or have expired. Set by the runtime.
    #[serde(default)]
    pub expiring_credentials_count: usize,
    /// The 200 of those that expire first.
    #[serde(default)]
    pub expiring_credentials: Vec<ExpiringCredentials>,
    pub server_count: usize,
    pub online_server_count: usize,
    pub volume_count: usize,
    pub degraded_volume_count: usize,
    pub unavailable_volume_count: usize,
    #[serde(default)]
    pub verifying_volume_count: usize,
    #[serde(default)]
    pub verification: VerificationSummary,
    /// Otherwise healthy volumes whose import is running or was killed. They do not affect `health`.
    #[serde(default)]
    pub incomplete_volume_count: usize,
    /// Volumes, also retained ones, whose primary reports a `checksum_conversion`. They do not affect `health`.
    #[serde(default)]
    pub converting_volume_count: usize,
    pub rebuild_count: usize,
    pub repair: RepairSummary,
    pub space: super::SpaceSummary,
    /// The 200 offline servers with the most replicas.
    pub offline_servers: Vec<OfflineServer>,
    /// The servers in maintenance, online or not. They get no primaries and no new replicas.
    #[serde(default)]
    pub maintenance_server_count: usize,
    /// The first 200 of their names.
    #[serde(default)]
    pub maintenance_servers: Vec<String>,
    /// The gateways that hold volumes and do not report to the leader, with the number of those volumes. At most 200.
    #[serde(default)]
    pub offline_gateways: BTreeMap<String, usize>,
    /// Set by the runtime.
    #[serde(default)]
    pub mirrors: super::MirrorSummary,
    /// Events of each kind since the cluster was created.
    pub event_counts: BTreeMap<EventKind, u64>,
    /// At most 200 volumes that are not healthy or are rebuilding, worst first.
    pub degraded_volumes: Vec<VolumeStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerStatus {
    pub name: String,
    pub address: String,
    pub is_leader: bool,
    pub is_reachable: bool,
    /// False from a restart or replacement until the member has everything that it may have forgotten.
    pub is_caught_up: bool,
    /// The member was added, and votes once it has caught up.
    #[serde(default)]
    pub is_learner: bool,
}

/// Each response lists the API addresses of the added controllers in this header, separated by commas.
pub const CONTROLLERS_HEADER: &str = "tervol-added-controllers";
/// A request has this header if its client has ever received [`CONTROLLERS_HEADER`].
pub const GROWN_CLUSTER_HEADER: &str = "tervol-grown-cluster";
/// Each response lists `NAME=API_ADDRESS` of all controllers in this header, separated by commas.
pub const CONTROLLER_NAMES_HEADER: &str = "tervol-controller-names";

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddControllerRequest {
    /// The `host:port` at which clients and controllers reach its `api_listen_address`.
    pub api_address: String,
    /// The `host:port` at which servers and gateways reach its `listen_address`. By default, the controller reports it.
    #[serde(default)]
    pub node_address: Option<String>,
}

/// The read of all blocks that follows each start of a server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerificationSummary {
    /// Volumes of any health with a member in the state `verifying`.
    pub volume_count: usize,
    /// What the online servers have yet to read, in whole regions of 1 MiB.
    pub remaining_bytes: u64,
    /// The servers whose verification is behind its minimum rate, or waits for a block that no peer can repair.
    pub overdue_server_count: usize,
    /// The first 200 of their names.
    pub overdue_servers: Vec<String>,
    /// The first 200 servers whose verification has found damage since their start, each with the number of its damaged replicas.
    pub damaged_servers: BTreeMap<String, usize>,
}

/// Redundancy, and the work that remains to restore it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RepairSummary {
    /// Volumes with two reachable in-sync replicas.
    pub two_replica_volume_count: usize,
    /// Volumes with a member that replays the writes which it has missed.
    #[serde(default)]
    pub replaying_volume_count: usize,
    pub one_replica_volume_count: usize,
    pub no_replica_volume_count: usize,
    /// Volumes with two members on one host.
    #[serde(default)]
    pub shared_host_volume_count: usize,
    /// Volumes with `held_ranges`.
    #[serde(default, rename = "disputed_volume_count")]
    pub divergent_volume_count: usize,
    /// Volumes whose rebuild has a target and waits for a slot.
    pub queued_volume_count: usize,
    /// Volumes that wait for an offline server to return, or for its replacement delay to pass.
    pub waiting_volume_count: usize,
    /// The part of `waiting_volume_count` that serves no I/O. The replacement delay does not end its wait.
    #[serde(default)]
    pub unavailable_waiting_volume_count: usize,
    /// Volumes whose missing replica no server can take.
    pub blocked_volume_count: usize,
    pub replacement_delay_seconds: u64,
    /// The longer limit that applies while an offline server is in maintenance, or many servers have failed together.
    #[serde(default)]
    pub extended_delay_seconds: Option<u64>,
    /// The bytes that the running and queued rebuilds have yet to copy. A queued volume is assumed to be as full as the running ones.
    pub remaining_bytes: u64,
    /// The sum over all base lanes.
    pub bytes_per_second: u64,
    /// Until the running and queued rebuilds end, at the current rate. `None` while there is no rate.
    pub remaining_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OfflineServer {
    pub name: String,
    pub mode: super::ServerMode,
    /// A lower bound, because a new leader knows only what its predecessor has recorded.
    pub offline_seconds: u64,
    pub replica_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExpiringCredentials {
    pub name: String,
    pub role: String,
    /// 0 once they have expired.
    pub remaining_seconds: u64,
}
