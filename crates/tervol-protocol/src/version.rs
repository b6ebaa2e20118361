//! The versions of the node protocol that a build supports.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// Names one set of messages, Raft commands and stored formats. The controllers' state holds the cluster's version, and
/// each connection uses the highest version that both of its ends support.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, derive_more::Display,
)]
#[cbor(transparent)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// The first version that the controllers store. A migrated state has it.
    pub const FIRST: Self = Self(5);
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

/// Both bounds are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, derive_more::Display)]
#[display("{min}..={max}")]
pub struct VersionRange {
    #[n(0)]
    pub min: ClusterVersion,
    #[n(1)]
    pub max: ClusterVersion,
}

impl VersionRange {
    pub const SUPPORTED: Self = Self { min: ClusterVersion::FIRST, max: ClusterVersion::FIRST };

    pub fn contains_version(self, version: ClusterVersion) -> bool {
        (self.min..=self.max).contains(&version)
    }

    /// Returns the highest version that both ranges contain.
    pub fn negotiate_version(self, other: Self) -> Option<ClusterVersion> {
        Some(self.max.min(other.max)).filter(|version| *version >= self.min.max(other.min))
    }
}
