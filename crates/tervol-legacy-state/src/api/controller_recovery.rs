//! The recovery of controllers that have lost their state.

use crate::protocol::{ReplicaId, VolumeId};
use derive_more::Display;
use serde::{Deserialize, Serialize};

/// A volume that is not reconstructed, or has replicas outside its config. Their servers keep them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnclaimedVolume {
    pub volume_id: VolumeId,
    pub name: String,
    pub state: UnclaimedState,
    /// The server of each of `replica_ids`, the most current first.
    pub servers: Vec<String>,
    pub replica_ids: Vec<ReplicaId>,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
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
