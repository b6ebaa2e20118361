//! Why a primary evicts a backup or delays its guest.

use derive_more::Display;
use enum_map::Enum;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::ReplicaId;

#[derive(Clone, Copy, Debug, Display, Enum, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
pub enum EvictionCause {
    #[display("it lost its vote")]
    #[n(0)]
    VoteLost,
    #[display("its server is silent")]
    #[n(1)]
    Silent,
    #[display("it lacks records that the primary no longer retains")]
    #[n(2)]
    BehindLog,
    #[display("it answers but makes nothing durable")]
    #[n(3)]
    NoProgress,
    #[display("its disk is full")]
    #[n(4)]
    DiskFull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Eviction {
    #[n(0)]
    pub replica_id: ReplicaId,
    #[n(1)]
    pub cause: EvictionCause,
    /// The primary keeps the log that the replica lacks.
    #[n(2)]
    #[cbor(default)]
    pub can_rejoin: bool,
}

/// What a volume's requests queue for.
#[derive(
    Clone, Copy, Debug, Display, Enum, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema, Encode, Decode,
)]
#[serde(rename_all = "snake_case")]
pub enum ThrottleCause {
    #[display("the volume's limits")]
    #[n(0)]
    VolumeLimit,
    #[display("the path between the gateway and the primary")]
    #[n(1)]
    GatewayPath,
    #[display("the primary's disk")]
    #[n(2)]
    PrimaryDisk,
    #[display("the primary's memory limit")]
    #[n(3)]
    PrimaryMemory,
    #[display("the link or disk of a backup")]
    #[n(4)]
    Backup,
    #[display("the link or disk of a rebuilding replica")]
    #[n(5)]
    Learner,
    #[display("a full disk")]
    #[n(6)]
    DiskSpace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Throttle {
    #[n(0)]
    pub cause: ThrottleCause,
    /// The backup or the learner, or else the primary.
    #[n(1)]
    pub replica_id: ReplicaId,
}
