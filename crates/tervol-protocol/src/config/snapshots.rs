//! The parts of a config that order snapshot operations and describe a clone.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Revision, SnapshotId, VolumeId};

/// A change of a volume's snapshots. It stays in the config until the current primary reports it as saved, so each
/// new primary repeats it. Repeating any action is harmless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct SnapshotOperation {
    /// Greater than every attachment generation that was granted before the operation.
    #[n(0)]
    pub id: Revision,
    #[n(1)]
    pub action: SnapshotAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum SnapshotAction {
    #[n(0)]
    Create(#[n(0)] SnapshotId),
    #[n(1)]
    Delete(#[n(0)] SnapshotId),
    /// No attachment is granted while this action is in the config.
    #[n(2)]
    Rollback(#[n(0)] SnapshotId),
    /// Changes nothing. The report tells the controller which snapshots have survived a forced recovery.
    #[n(3)]
    Synchronize,
    /// Creates one snapshot of a group, and holds back the guest's writes until the next operation or a timeout.
    #[n(4)]
    CreateWithBarrier(#[n(0)] SnapshotId),
    /// Follows when all snapshots of the group are saved. Changes nothing.
    #[n(5)]
    ReleaseBarrier(#[n(0)] SnapshotId),
}

/// The snapshot that a clone starts from. Its LSN is the first of the clone's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct CloneOrigin {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub snapshot_id: SnapshotId,
}

/// How a volume shares the content of its origin. It only ever changes to a later variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum Sharing {
    /// The origin exists, and the clone keeps its [image](crate::SnapshotRef::CloneImage).
    #[n(0)]
    Image,
    /// The origin is deleted. The clone keeps the image for its siblings until it has overwritten half of it.
    #[n(1)]
    OrphanedImage,
    /// The volume keeps no image. Its replicas still share what their servers have.
    #[default]
    #[n(2)]
    NoImage,
    /// Each replica copies what it inherits into its own files.
    #[n(3)]
    Flattened,
}

impl Sharing {
    pub fn keeps_image(self) -> bool {
        self < Self::NoImage
    }
}
