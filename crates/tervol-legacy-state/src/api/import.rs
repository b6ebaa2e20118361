//! Imports, and the identity that ties a transfer's NBD connections to a volume.

use crate::protocol::{AttachmentGeneration, VolumeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StartImportRequest {
    pub volume_id: VolumeId,
    /// The import's own attachment. `null` takes over a volume that is incomplete and has no attachment.
    pub attachment_generation: Option<AttachmentGeneration>,
    /// The volume grows to this size.
    pub size_bytes: u64,
    /// The snapshot that the import's writes apply to. Required if the volume has snapshots or is complete.
    pub base_snapshot_id: Option<u64>,
    /// Whether to roll back to the base first.
    pub should_roll_back: bool,
    /// The snapshot that the import will create.
    pub snapshot_name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinishImportRequest {
    /// The attachment of all of the import's writes. It must still be the volume's.
    pub attachment_generation: AttachmentGeneration,
    pub snapshot: Option<ImportedSnapshot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImportedSnapshot {
    pub name: String,
    pub content_id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AbortImportQuery {
    /// The snapshot to roll back to. Without it, the volume is deleted, unless it has snapshots.
    pub base_snapshot_id: Option<u64>,
}
