//! Deleted volumes and rollbacks that can still be undone.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::VolumeId;
use utoipa::{IntoParams, ToSchema};

/// The most items that one response holds.
pub const MAX_RETAINED_PAGE_SIZE: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct RetentionSettings {
    /// How long a deletion or a rollback can be undone. It applies to existing items too, and 0 retains nothing.
    #[n(0)]
    pub period_seconds: u64,
}

impl Default for RetentionSettings {
    fn default() -> Self {
        Self { period_seconds: 24 * 3600 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetainedStatus {
    /// A later item has a greater ID.
    pub retention_id: u64,
    /// For a deleted volume, the name that it had.
    pub volume: String,
    pub volume_id: VolumeId,
    /// The hidden snapshot with the content before a rollback. `None` for a deleted volume.
    pub snapshot: Option<String>,
    /// Whether `snapshot` is known to be that of the volume's last rollback.
    pub is_last_rollback: bool,
    /// The data of all replicas that a purge frees.
    pub retained_bytes: u64,
    /// The time of the deletion or rollback.
    pub unix_milliseconds: u64,
    /// Until the purge, unless a server needs the space earlier. `None` for a deletion from before a controller recovery,
    /// which is never purged automatically.
    pub remaining_seconds: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct RetainedQuery {
    /// Lists only the items of volumes with this name.
    pub volume: Option<String>,
    /// Lists the items with a greater `retention_id`.
    pub after: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    /// The name that the volume gets.
    pub name: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct RollbackQuery {
    /// Whether to discard the current content at once, so that the rollback cannot be undone.
    #[serde(default)]
    pub is_purged: bool,
    /// That of a volume's `/identity` before the first attempt. A retry then affects no later volume or snapshot, and repeats no rollback.
    pub revision: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProtectionRequest {
    /// Whether the volume refuses deletion and rollback.
    pub is_protected: bool,
}
