//! Snapshots and clones.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotStatus {
    pub name: String,
    /// Never reused within a cluster, unlike the name.
    pub snapshot_id: u64,
    /// Random, and equal on the copies that streams create, so it identifies the content across clusters.
    pub content_id: u64,
    /// The snapshot holds exactly the writes before this LSN.
    pub lsn: u64,
    pub size_bytes: u64,
    /// When it was created, by the controller leader's clock.
    pub unix_milliseconds: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotRequest {
    /// The snapshot's name.
    pub name: String,
    /// Only for the creation of an exact copy of another snapshot: that one's `content_id`.
    #[serde(default)]
    pub content_id: Option<u64>,
    /// A request that repeats the token of one that succeeded has no effect, and succeeds too.
    #[serde(default)]
    pub idempotency_token: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct TokenQuery {
    /// A request that repeats the token of one that succeeded has no effect, and succeeds too.
    pub idempotency_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CloneRequest {
    /// The new volume's name.
    pub name: String,
    /// A snapshot of the source volume.
    pub snapshot: String,
    /// Repeating a request with the same token returns the volume that it created.
    #[serde(default)]
    pub idempotency_token: Option<u64>,
}
