//! Rebuild progress and limits.

use serde::{Deserialize, Serialize};

/// Rebuild limits. `None`, or `null` in JSON, means unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RebuildLimits {
    /// Concurrent rebuilds that one server may send.
    pub source_slots: Option<u32>,
    /// Concurrent rebuilds that one server may receive.
    pub target_slots: Option<u32>,
    pub max_bytes_per_second: Option<u64>,
    pub is_pacing_enabled: bool,
    pub is_coalescing_enabled: bool,
    pub base_source: BaseSource,
}

/// Which member sends the base lane of a rebuild.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display, derive_more::FromStr)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum BaseSource {
    /// The primary, unless it is busy with other rebuilds and a backup is not.
    Auto,
    /// Each byte is read twice instead of three times, but a storm waits for the server with the most primaries.
    Primary,
    /// Relieves the primary's link, which already sends each write twice. See `journal/rebuild-pacing.md`.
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
        }
    }
}
