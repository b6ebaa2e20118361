//! What servers report about snapshots and clones, and how a gateway reads a snapshot.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{
    Epoch, Operation, OperationError, OperationOutput, Revision, SavedSnapshot, SnapshotId, VolumeConfig, VolumeId,
};

/// What a server has found out about its replica of a clone. It repeats a report until the config shows the effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum CloneReport {
    /// Keeping the image costs more space than sharing it saves.
    #[n(0)]
    ImageOverwritten,
    #[n(1)]
    Flattened {
        #[n(0)]
        replica_id: crate::ReplicaId,
    },
}

/// From a primary that has saved and applied the operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SnapshotReport {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub epoch: Epoch,
    #[n(2)]
    pub operation_id: Revision,
    /// All snapshots after the operation, oldest first.
    #[n(3)]
    pub snapshots: Vec<SavedSnapshot>,
    /// Whether this primary has created the snapshot of a group, and had logged no later write when it got this operation.
    #[cbor(n(4), skip_if = "crate::encoding::is_default")]
    pub is_barrier_intact: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SnapshotSummary {
    #[n(0)]
    pub id: SnapshotId,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub size_bytes: u64,
    /// The time of its creation. `None` from release 0.3.0.
    #[n(3)]
    pub unix_milliseconds: Option<u64>,
    /// Whether the gateway must refuse a name without IDs, because an earlier client may know another snapshot by it.
    #[cbor(n(4), default, skip_if = "crate::encoding::is_default")]
    pub requires_ids: bool,
}

/// What a gateway needs to read the snapshots of one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SnapshotListing {
    #[n(0)]
    pub config: VolumeConfig,
    /// Oldest first.
    #[n(1)]
    pub snapshots: Vec<SnapshotSummary>,
}

/// Reads a snapshot without an attachment. Snapshots never change, so any in-sync replica may answer, and a duplicate
/// or a stale epoch does no harm. Only the primary answers a [confirmation](ReaderTag::is_confirmation).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderRequest {
    pub volume_id: VolumeId,
    pub snapshot_id: SnapshotId,
    pub tag: ReaderTag,
    /// Neither a write nor a trim.
    pub operation: Operation,
}

impl ReaderRequest {
    /// Returns the operation of a confirmation. With `known_revision`, a backup whose config is newer answers with a
    /// [`crate::GuestReplyBody::Redirect`], because the reader may not know the primary.
    pub fn build_confirmation_operation(known_revision: Option<Revision>) -> Operation {
        Operation::Read { offset: known_revision.map_or(0, |revision| revision.0), length: 0 }
    }

    /// Returns the argument of [`Self::build_confirmation_operation`].
    pub fn find_known_revision(&self) -> Option<Revision> {
        Some(Revision(self.operation.get_range().0)).filter(|revision| revision.0 > 0)
    }
}

/// Unique among the requests of all boots of one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderTag {
    pub reader_id: u64,
    /// An operation keeps it when it is resent.
    pub sequence: u64,
    pub attempt: u64,
}

impl ReaderTag {
    pub const CONFIRMATION_SEQUENCE: u64 = 0;

    /// Whether the request only asks if the snapshot still exists. Its operation is not executed, and any [`ReaderReply`] means that it does.
    pub fn is_confirmation(self) -> bool {
        self.sequence == Self::CONFIRMATION_SEQUENCE
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderReply {
    pub volume_id: VolumeId,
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
