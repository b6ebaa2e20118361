//! What servers report about snapshots and clones, and how a gateway reads a snapshot.

use serde::{Deserialize, Serialize};

use crate::protocol::{Epoch, Lsn, Revision, SnapshotId, VolumeId};

/// What a server has found out about its replica of a clone. It repeats a report until the config shows the effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloneReport {
    /// Keeping the image costs more space than sharing it saves.
    ImageOverwritten,
    Flattened {
        replica_id: crate::protocol::ReplicaId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedSnapshot {
    pub id: SnapshotId,
    pub lsn: Lsn,
    pub size_bytes: u64,
}

/// From a primary that has saved and applied the operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotReport {
    pub volume_id: VolumeId,
    pub epoch: Epoch,
    pub operation_id: Revision,
    /// All snapshots after the operation, oldest first.
    pub snapshots: Vec<SavedSnapshot>,
}
