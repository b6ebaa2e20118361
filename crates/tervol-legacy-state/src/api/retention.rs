//! Deleted volumes and rollbacks that can still be undone.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetentionSettings {
    /// How long a deletion or a rollback can be undone. It applies to existing items too, and 0 retains nothing.
    pub period_seconds: u64,
}

impl Default for RetentionSettings {
    fn default() -> Self {
        Self { period_seconds: 24 * 3600 }
    }
}
