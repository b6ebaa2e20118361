//! The cluster version, which only grows.

use tervol_api::{ApiError, EventKind};
use tervol_protocol::ClusterVersion;

use super::{ClusterState, Transaction};

impl ClusterState {
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.cluster_version
    }

    /// Whether the corrections of cluster version 7 apply. An earlier release must be able to replay the log until then.
    pub fn has_corrected_transitions(&self) -> bool {
        self.cluster_version >= ClusterVersion::CORRECTED_TRANSITIONS
    }

    /// Must precede every command, message or stored field that `version` has introduced. `feature` is a plural noun.
    pub fn require_version(&self, version: ClusterVersion, feature: &str) -> Result<(), ApiError> {
        (version <= self.cluster_version).then_some(()).ok_or_else(|| ApiError::ClusterVersionTooLow {
            feature: feature.into(),
            required_version: version.0,
            cluster_version: self.cluster_version.0,
        })
    }
}

impl Transaction<'_> {
    pub(super) fn finalize_upgrade(&mut self, version: ClusterVersion) -> Option<()> {
        let previous_version = Some(self.state.cluster_version).filter(|previous| *previous < version)?;
        self.state.cluster_version = version;
        if previous_version < ClusterVersion::CORRECTED_TRANSITIONS && self.state.has_corrected_transitions() {
            self.remove_revoked_readers();
            self.record_exclusive_tokens();
        }
        if previous_version < ClusterVersion::V8 && version >= ClusterVersion::V8 {
            self.record_orchestrator_tokens();
            self.add_token_bindings();
        }
        self.state.cluster_id?;
        let detail = format!("cluster_version={version} previous_version={previous_version}");
        self.log_event(EventKind::UpgradeFinalized, None, None, detail);
        Some(())
    }
}
