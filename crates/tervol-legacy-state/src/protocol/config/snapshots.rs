//! The parts of a config that order snapshot operations and describe a clone.

use serde::{Deserialize, Serialize};

use crate::protocol::{Revision, SnapshotId, VolumeId};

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

/// How a volume shares the content of its origin. It only ever changes to a later variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sharing {
    /// The origin exists, and the clone keeps its [image](SnapshotId::to_image_id).
    Image,
    /// The origin is deleted. The clone keeps the image for its siblings until it has overwritten half of it.
    OrphanedImage,
    /// The volume keeps no image. Its replicas still share what their servers have.
    #[default]
    NoImage,
    /// Each replica copies what it inherits into its own files.
    Flattened,
}

impl Sharing {
    pub(crate) fn keeps_image(self) -> bool {
        self < Self::NoImage
    }
}
