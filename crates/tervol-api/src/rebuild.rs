//! Rebuild progress and limits.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{RebuildState, ReplicaId};
use utoipa::ToSchema;

/// An admitted rebuild. The counters cover the current session, and are zero until the primary reports them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RebuildStatus {
    pub server: String,
    /// The server that was chosen to send the base lane. Another member may take over.
    pub source: String,
    pub replica_id: ReplicaId,
    /// Hexadecimal.
    pub session_id: String,
    #[serde(flatten)]
    pub state: RebuildState,
    /// Moving average of the base lane's rate.
    pub bytes_per_second: u64,
    pub remaining_seconds: Option<u64>,
}

/// Rebuild limits. `None`, or `null` in JSON, means unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct RebuildLimits {
    /// Concurrent rebuilds that one server may send.
    #[n(0)]
    pub source_slots: Option<u32>,
    /// Concurrent rebuilds that one server may receive.
    #[n(1)]
    pub target_slots: Option<u32>,
    #[n(2)]
    pub max_bytes_per_second: Option<u64>,
    #[n(3)]
    pub is_pacing_enabled: bool,
    #[n(4)]
    pub is_coalescing_enabled: bool,
    #[n(5)]
    pub base_source: BaseSource,
    /// Each server's link capacity per direction. `null` means its NIC's speed, divided by the servers on its host.
    #[n(6)]
    #[serde(default)]
    pub link_bytes_per_second: Option<u64>,
    /// Whether the network serves DSCP CS1 only after all other packets. Base lanes are then not paced on links.
    #[cbor(n(7), default, skip_if = "std::ops::Not::not")]
    #[serde(default)]
    pub has_priority_queues: bool,
}

/// Which member sends the base lane of a rebuild.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    derive_more::Display,
    derive_more::FromStr,
    Encode,
    Decode,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum BaseSource {
    /// All members, each as fast as it can. Under a rate limit, the least busy one.
    #[n(0)]
    Auto,
    /// Leaves the backups undisturbed, but a storm waits for the server with the most primaries.
    #[n(1)]
    Primary,
    /// Relieves the primary's link, which already sends each write twice. See `journal/rebuild-pacing.md`.
    #[n(2)]
    Backup,
}

impl Default for RebuildLimits {
    fn default() -> Self {
        Self {
            source_slots: Some(4),
            target_slots: Some(4),
            max_bytes_per_second: None,
            is_pacing_enabled: true,
            is_coalescing_enabled: true,
            base_source: BaseSource::Auto,
            link_bytes_per_second: None,
            has_priority_queues: false,
        }
    }
}
