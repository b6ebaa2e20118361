//! Rebuild progress and limits.

use serde::{Deserialize, Serialize};
use tervol_protocol::{Lsn, RebuildPhase, ReplicaId};
use utoipa::ToSchema;

/// An admitted rebuild. The counters cover the current session, and are zero until the primary reports them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RebuildStatus {
    pub server: String,
    pub replica_id: ReplicaId,
    /// Hexadecimal.
    pub session_id: String,
    pub phase: RebuildPhase,
    pub base_lsn: Lsn,
    /// Bytes acknowledged on the base lane.
    pub transferred_bytes: u64,
    pub log_lane_bytes: u64,
    pub completed_bytes: u64,
    pub total_bytes: u64,
    pub retained_log_bytes: u64,
    pub peak_retained_log_bytes: u64,
    /// Moving average of the base lane's rate.
    pub bytes_per_second: u64,
    pub remaining_seconds: Option<u64>,
    pub is_guest_paced: bool,
}

/// Rebuild limits. `None`, or `null` in JSON, means unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RebuildLimits {
    /// Concurrent rebuilds that one server may send.
    pub source_slots: Option<u32>,
    /// Concurrent rebuilds that one server may receive.
    pub target_slots: Option<u32>,
    pub max_bytes_per_second: Option<u64>,
    pub is_pacing_enabled: bool,
    pub is_coalescing_enabled: bool,
    pub is_backup_source_enabled: bool,
}

impl Default for RebuildLimits {
    fn default() -> Self {
        Self {
            source_slots: Some(2),
            target_slots: Some(2),
            max_bytes_per_second: None,
            is_pacing_enabled: true,
            is_coalescing_enabled: true,
            is_backup_source_enabled: true,
        }
    }
}
