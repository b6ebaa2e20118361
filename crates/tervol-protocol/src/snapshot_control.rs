//! How the controller orders snapshot operations and clones, and how a gateway reads a snapshot.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Lsn, Operation, OperationError, OperationOutput, Revision, SnapshotId, VolumeConfig, VolumeId};

/// A change of a volume's snapshots. It stays in the config until the current primary reports it as saved, so each
/// new primary repeats it. Repeating any action is harmless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotOperation {
    /// Greater than every attachment generation that was granted before the operation.
    pub id: Revision,
    pub action: SnapshotAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SnapshotAction {
    Create(SnapshotId),
    Delete(SnapshotId),
    /// No attachment is granted while this action is in the config.
    Rollback(SnapshotId),
    /// Changes nothing. The report tells the controller which snapshots have survived a forced recovery.
    Synchronize,
}

/// The snapshot that a clone starts from. Its LSN is the first of the clone's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CloneOrigin {
    pub volume_id: VolumeId,
    pub snapshot_id: SnapshotId,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotSummary {
    pub id: SnapshotId,
    pub name: String,
    pub size_bytes: u64,
}

/// What a gateway needs to read the snapshots of one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotListing {
    pub config: VolumeConfig,
    /// Oldest first.
    pub snapshots: Vec<SnapshotSummary>,
}

/// Reads a snapshot without an attachment. Snapshots never change, so any in-sync replica may answer, and a duplicate
/// or a stale epoch does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderRequest {
    pub volume_id: VolumeId,
    pub snapshot_id: SnapshotId,
    pub tag: ReaderTag,
    /// Neither a write nor a trim.
    pub operation: Operation,
}

/// Unique among the requests of all boots of one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderTag {
    pub reader_id: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderReply {
    pub tag: ReaderTag,
    /// `None` if the replica is not in sync, lacks the snapshot, has too many reads in progress, or does not know the
    /// gateway as a reader.
    pub result: Option<Result<OperationOutput, OperationError>>,
}

/// Separates the volume from the snapshot in an export name. No volume name contains it.
pub const SNAPSHOT_SEPARATOR: char = '@';

pub fn format_snapshot_name(volume_name: &str, snapshot_name: &str) -> String {
    format!("{volume_name}{SNAPSHOT_SEPARATOR}{snapshot_name}")
}
