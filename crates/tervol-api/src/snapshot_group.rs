//! Snapshots of several volumes that form one crash-consistent cut.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tervol_protocol::VolumeId;
use utoipa::{IntoParams, ToSchema};

use crate::SnapshotStatus;

pub const MAX_GROUP_VOLUME_COUNT: usize = 16;
pub const MAX_GROUP_PAGE_SIZE: usize = 250;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotGroupStatus {
    /// Never reused within a cluster.
    pub group_id: u64,
    /// That of each snapshot. Groups of different volumes can have the same name.
    pub name: String,
    /// When it was created, by the controller leader's clock.
    pub unix_milliseconds: u64,
    /// False if one of its snapshots or volumes is deleted. It can then be neither cloned nor rolled back as a unit.
    pub is_complete: bool,
    /// Sorted by volume name.
    pub members: Vec<GroupMemberStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupMemberStatus {
    pub volume: String,
    pub volume_id: VolumeId,
    pub snapshot: SnapshotStatus,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct SnapshotGroupQuery {
    /// Lists only the groups with a snapshot of this volume.
    pub volume: Option<String>,
    /// Lists only the groups with a greater `group_id`.
    pub after: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotGroupRequest {
    /// The name of the group, and of each volume's snapshot.
    pub name: String,
    /// 1 to 16 names.
    pub volumes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GroupRollbackRequest {
    /// Whether to discard the current content at once, so that the rollback cannot be undone.
    #[serde(default)]
    pub is_purged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CloneGroupRequest {
    /// Maps each volume of the group to the name of its clone.
    pub names: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct GroupRetryQuery {
    /// A request that repeats the token of one that succeeded has no effect, and succeeds too.
    pub idempotency_token: Option<u64>,
    /// That of a volume's `/identity` before the first attempt. A retry then affects no later volume or snapshot, and repeats no rollback.
    pub revision: Option<u64>,
}
