//! Volumes and their replicas.

use derive_more::Display;
use serde::{Deserialize, Serialize};
use tervol_protocol::{Epoch, ReplicaId, VolumeId};
use utoipa::{IntoParams, ToSchema};

use super::RebuildStatus;

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Three voting members on reachable servers, and the primary reports no problem.
    #[display("healthy")]
    Healthy,
    #[display("degraded")]
    Degraded,
    /// Guest I/O waits.
    #[display("unavailable")]
    Unavailable,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    #[display("in_sync")]
    InSync,
    #[display("rebuilding")]
    Rebuilding,
    #[display("offline")]
    Offline,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeStatus {
    pub name: String,
    pub volume_id: VolumeId,
    /// The provisioned size.
    pub size_bytes: u64,
    /// The target of a resize that has not finished.
    pub pending_size_bytes: Option<u64>,
    /// The data of one replica, snapshots included. `None` until a member has reported it.
    pub used_bytes: Option<u64>,
    pub limits: tervol_protocol::IoLimits,
    pub health: Health,
    pub epoch: Epoch,
    /// The primary's server. `None` during an election.
    pub primary: Option<String>,
    pub replicas: Vec<ReplicaStatus>,
    pub rebuilds: Vec<RebuildStatus>,
    pub attachment: Option<AttachmentStatus>,
    /// The only gateway that may attach the volume without force.
    pub reserved_gateway: Option<String>,
    /// The gateway that may read the volume and take it over.
    pub handoff_gateway: Option<String>,
    /// Why a missing replica has no target.
    pub placement_error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    pub server: String,
    pub state: ReplicaState,
    pub replica_id: ReplicaId,
    /// Of the replica's last promotion. `None` if it has been a member since the volume was created.
    pub proof: Option<super::ProofRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentStatus {
    /// Hexadecimal hash of the gateway's name.
    pub gateway_id: String,
    pub generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumePage {
    /// Sorted by name.
    pub volumes: Vec<VolumeStatus>,
    /// The `after` parameter of the next page, if there is one.
    pub next_after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateVolumeRequest {
    pub name: String,
    pub size_bytes: u64,
    /// Repeating a request with the same token returns the volume that it created.
    #[serde(default)]
    pub idempotency_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetPrimaryRequest {
    pub server: String,
}

impl VolumeStatus {
    pub fn list_in_sync_servers(&self) -> Vec<String> {
        let replicas = self.replicas.iter().filter(|replica| replica.state == ReplicaState::InSync);
        replicas.map(|replica| replica.server.clone()).collect()
    }

    pub fn is_in_sync_on(&self, server: &str) -> bool {
        self.replicas.iter().any(|replica| replica.server == server && replica.state == ReplicaState::InSync)
    }

    /// Whether the volume has three in-sync replicas on servers other than `failed_server`.
    pub fn is_healthy_without(&self, failed_server: &str) -> bool {
        let servers = self.list_in_sync_servers();
        self.health == Health::Healthy && servers.iter().filter(|server| *server != failed_server).count() >= 3
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct DeleteVolumeQuery {
    /// Whether to delete the volume's snapshots too. Otherwise a volume that has any is refused.
    #[serde(default)]
    pub with_snapshots: bool,
    /// Treats a volume with another ID as unknown, so that a retry cannot delete a later volume of the same name.
    pub volume_id: Option<u64>,
}
