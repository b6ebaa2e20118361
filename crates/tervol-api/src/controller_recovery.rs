//! The recovery of controllers that have lost their state.

use derive_more::Display;
use serde::{Deserialize, Serialize};
use tervol_protocol::{ReplicaId, VolumeId};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct StartRecoveryQuery {
    /// How many servers must report. No saved write is lost if this omits at most one of the cluster's servers.
    pub server_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerRecoveryStatus {
    pub is_started: bool,
    pub connected_server_count: usize,
    /// The connected servers that belong to another cluster, or know decisions that these controllers lack.
    pub refused_server_count: usize,
    pub reported_server_count: usize,
    /// Set while the recovery waits for reports. Guest I/O waits too.
    pub required_server_count: Option<usize>,
    /// The servers that the surviving controller knew, and that have not reported.
    pub missing_servers: Vec<String>,
    pub unclaimed_volumes: Vec<UnclaimedVolume>,
}

/// A volume that is not reconstructed, or has replicas outside its config. Their servers keep them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnclaimedVolume {
    pub volume_id: VolumeId,
    pub name: String,
    pub state: UnclaimedState,
    /// The server of each of `replica_ids`, the most current first.
    pub servers: Vec<String>,
    pub replica_ids: Vec<ReplicaId>,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum UnclaimedState {
    /// The replicas may lack saved writes. The volume is reconstructed when more of them report, or when it is accepted.
    Unconfirmed,
    /// The surviving controller knew the volume, but no server has reported it. It may have been deleted since.
    Missing,
    /// The volume was reconstructed from a log that is at least as long.
    Obsolete,
    /// The volume was reconstructed without the last records of a replica that reported later.
    Diverged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DiscardRequest {
    pub replica_ids: Vec<ReplicaId>,
}
