//! Servers, their modes, and rebalancing.

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// Set by the operator. Only an active server gets new replicas.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerMode {
    #[default]
    #[display("active")]
    Active,
    #[display("cordoned")]
    Cordoned,
    /// Hands over its primaries, and may be offline for longer before its replicas are replaced.
    #[display("maintenance")]
    Maintenance,
    /// Moves all its replicas away.
    #[display("draining")]
    Draining,
    /// Gone for good: its replicas are replaced without delay.
    #[display("removed")]
    Removed,
}
