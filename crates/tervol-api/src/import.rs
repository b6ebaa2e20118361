//! Imports, and the identity that ties a transfer's NBD connections to a volume.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{AttachmentGeneration, VolumeId};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeIdentity {
    /// In decimal digits, because it can exceed 2^53.
    pub cluster_id: String,
    pub volume_id: VolumeId,
    pub attachment_generation: Option<AttachmentGeneration>,
    pub size_bytes: u64,
    /// The cluster's current revision, for the parameter `revision` of snapshot requests. `null` below cluster version 7.
    #[serde(default)]
    pub revision: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct IdentityQuery {
    /// Refuses the request unless this import holds the volume.
    pub import_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct StartImportRequest {
    #[n(0)]
    pub volume_id: VolumeId,
    /// The import's own attachment. `null` takes over a volume that is incomplete and has no attachment.
    #[n(1)]
    pub attachment_generation: Option<AttachmentGeneration>,
    /// The volume grows to this size.
    #[n(2)]
    pub size_bytes: u64,
    /// The snapshot that the import's writes apply to. Required if the volume has snapshots or is complete.
    #[n(3)]
    pub base_snapshot_id: Option<u64>,
    /// Whether to roll back to the base first.
    #[n(4)]
    pub should_roll_back: bool,
    /// The snapshot that the import will create.
    #[n(5)]
    pub snapshot_name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct FinishImportRequest {
    /// The attachment of all of the import's writes. It must still be the volume's.
    #[n(0)]
    pub attachment_generation: AttachmentGeneration,
    #[n(1)]
    pub snapshot: Option<ImportedSnapshot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishedImport {
    pub volume: String,
    pub import_token: u64,
    /// The attachment of all of the import's writes. It must still be the volume's.
    pub attachment_generation: AttachmentGeneration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct ImportedSnapshot {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub content_id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct AbortImportQuery {
    /// The snapshot to roll back to. Without it, the volume is deleted, unless it has snapshots.
    #[n(0)]
    pub base_snapshot_id: Option<u64>,
}
