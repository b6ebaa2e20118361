//! Why a primary evicts a backup or delays its guest.

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::protocol::ReplicaId;

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EvictionCause {
    #[display("it lost its vote")]
    VoteLost,
    #[display("its server is silent")]
    Silent,
    #[display("it lacks records that the primary no longer retains")]
    BehindLog,
    #[display("it answers but makes nothing durable")]
    NoProgress,
    #[display("its disk is full")]
    DiskFull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Eviction {
    pub replica_id: ReplicaId,
    pub cause: EvictionCause,
}

/// What a volume's requests queue for.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ThrottleCause {
    #[display("the volume's limits")]
    VolumeLimit,
    #[display("the path between the gateway and the primary")]
    GatewayPath,
    #[display("the primary's disk")]
    PrimaryDisk,
    #[display("the primary's memory limit")]
    PrimaryMemory,
    #[display("the link or disk of a backup")]
    Backup,
    #[display("the link or disk of a rebuilding replica")]
    Learner,
    #[display("a full disk")]
    DiskSpace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Throttle {
    pub cause: ThrottleCause,
    /// The backup or the learner, or else the primary.
    pub replica_id: ReplicaId,
}
