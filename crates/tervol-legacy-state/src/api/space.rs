//! Disk space: levels, totals and limits.

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// How much of a server's space is used. A small disk reaches each level earlier.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum SpaceLevel {
    #[default]
    Normal,
    /// Above 85%: replicas move to other servers.
    Filling,
    /// Above 90%: the server gets no new replica.
    Low,
    /// Above 95%: rebuilds onto the server stop.
    Critical,
    /// The server refuses writes.
    Full,
}

/// `None`, or `null` in JSON, means unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpaceLimits {
    /// The most that the sizes of a server's volumes may add up to, in percent of its capacity.
    pub max_provisioned_percent: Option<u32>,
}
