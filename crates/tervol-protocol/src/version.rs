//! The versions of the node protocol that a build supports.

use std::sync::OnceLock;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// Names one set of messages, Raft commands and stored formats. The controllers' state holds the cluster's version, and no
/// node uses anything of a later one. A feature adds a constant here, and calls `ClusterState::require_version`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, derive_more::Display,
)]
#[cbor(transparent)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// The first version that the controllers store. A state from before release 0.3.0 has it.
    pub const FIRST: Self = Self(5);
    pub const SNAPSHOT_GROUPS: Self = Self(6);
    pub const TENANTS: Self = Self(6);
    pub const CONDITIONAL_ATTACHMENTS: Self = Self(6);
    /// Enables the corrections of release 0.3.1 that change a Raft command, its effect, a message or a stored format.
    pub const CORRECTED_TRANSITIONS: Self = Self(7);
    /// Enables every Raft command, message and stored format that release 0.4.0 has added or changed.
    pub const V8: Self = Self(8);
    pub const LATEST: Self = Self::V8;
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

/// Both bounds are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, derive_more::Display)]
#[display("{min}..={max}")]
pub struct VersionRange {
    #[n(0)]
    pub min: ClusterVersion,
    #[n(1)]
    pub max: ClusterVersion,
}

static RESTRICTED_RANGE: OnceLock<VersionRange> = OnceLock::new();

impl From<ClusterVersion> for VersionRange {
    fn from(version: ClusterVersion) -> Self {
        Self { min: version, max: version }
    }
}

/// A node cannot run in its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
#[display(
    "cluster_version={cluster_version} is outside supported_versions={supported_versions}: {}",
    if supported_versions.max < *cluster_version { "install a newer release" } else { "upgrade to an earlier release first" }
)]
pub struct UnsupportedVersion {
    pub cluster_version: ClusterVersion,
    pub supported_versions: VersionRange,
}

impl std::error::Error for UnsupportedVersion {}

impl VersionRange {
    pub fn get_supported() -> Self {
        RESTRICTED_RANGE.get().copied().unwrap_or(Self { min: ClusterVersion::FIRST, max: ClusterVersion::LATEST })
    }

    /// Makes this process act as a release that supports only `version`, so that one build can test mixed versions.
    pub fn restrict_supported(version: ClusterVersion) -> Result<(), UnsupportedVersion> {
        Self::get_supported().validate_version(version).map(|()| _ = RESTRICTED_RANGE.set(version.into()))
    }

    pub fn validate_version(self, cluster_version: ClusterVersion) -> Result<(), UnsupportedVersion> {
        let error = UnsupportedVersion { cluster_version, supported_versions: self };
        self.contains_version(cluster_version).then_some(()).ok_or(error)
    }

    pub fn contains_version(self, version: ClusterVersion) -> bool {
        (self.min..=self.max).contains(&version)
    }

    /// Returns the highest version that both ranges contain.
    pub fn negotiate_version(self, other: Self) -> Option<ClusterVersion> {
        Some(self.max.min(other.max)).filter(|version| *version >= self.min.max(other.min))
    }
}

/// What a node's program supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersion {
    pub supported_versions: VersionRange,
    /// Major, minor and patch number. `None` if the peer's hello was not decoded.
    pub release: Option<[u16; 3]>,
}

impl NodeVersion {
    pub fn get_local() -> Self {
        let parts = [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        let release = Some(parts.map(|part| part.parse().expect("the package version has three small numbers")));
        Self { supported_versions: VersionRange::get_supported(), release }
    }
}

/// Several times the number of controllers that a cluster can have.
const MAX_MERGED_ADDRESS_COUNT: usize = 32;

/// What a process must know at its next start, before it reaches a controller.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ClusterInfo {
    #[n(0)]
    pub version: Option<ClusterVersion>,
    /// Of the controllers that `tervol controller add` has added, which a configuration may lack.
    #[n(1)]
    pub controller_addresses: Vec<String>,
    /// Set in an update that omits controllers which were added before a controller recovery, and have founded it.
    #[cbor(n(2), default, skip_if = "crate::encoding::is_default")]
    pub is_partial: bool,
    /// The servers that are not removed, or still run. A server reports it to a controller recovery, which otherwise could not
    /// tell whether one is absent. Controllers that may not know all servers send `None`.
    #[cbor(n(3), skip_if = "crate::encoding::is_default")]
    pub server_roster: Option<crate::ServerRoster>,
}

impl ClusterInfo {
    pub fn validate_version(&self) -> Result<(), UnsupportedVersion> {
        self.version.map_or(Ok(()), |version| VersionRange::get_supported().validate_version(version))
    }

    /// Returns whether `self` has changed. The addresses outlast a controller recovery, whose controllers report none.
    pub fn merge_update(&mut self, update: Self) -> bool {
        let previous = self.clone();
        self.version = update.version.or(self.version);
        self.server_roster = update.server_roster.or(self.server_roster);
        if update.is_partial {
            let addresses = &mut self.controller_addresses;
            addresses.extend(
                update.controller_addresses.into_iter().filter(|new| !previous.controller_addresses.contains(new)),
            );
            addresses.drain(..addresses.len().saturating_sub(MAX_MERGED_ADDRESS_COUNT));
        } else if !update.controller_addresses.is_empty() {
            self.controller_addresses = update.controller_addresses;
        }
        *self != previous
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_addresses_that_partial_update_omits() {
        let build_info = |addresses: &[&str], is_partial| ClusterInfo {
            server_roster: None,
            version: None,
            controller_addresses: addresses.iter().map(ToString::to_string).collect(),
            is_partial,
        };
        let mut info = build_info(&["a", "b"], false);
        assert!(info.merge_update(build_info(&["b", "c"], true)));
        assert_eq!(info, build_info(&["a", "b", "c"], false));
        assert!(info.merge_update(build_info(&["c"], false)));
        assert_eq!(info, build_info(&["c"], false));
    }
}
