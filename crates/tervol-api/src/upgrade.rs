//! The versions of the cluster and of its nodes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpgradeStatus {
    /// No node uses a message or a format of a later version.
    pub cluster_version: u32,
    /// The highest version that an online node supports. A finalization raises `cluster_version` to it.
    pub target_version: u32,
    /// Why the finalization would be refused.
    pub blockers: Vec<String>,
    /// Controllers, servers, and the gateways that are online, refused or hold a volume.
    pub nodes: Vec<NodeVersionStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeVersionStatus {
    pub name: String,
    pub role: String,
    pub is_online: bool,
    /// This and the supported cluster versions are `None` if the node has not connected to the leader.
    pub release: Option<String>,
    pub min_version: Option<u32>,
    pub max_version: Option<u32>,
    /// Set if the node does not support the cluster version.
    pub refusal: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinalizeRequest {
    /// Whether to proceed without the offline nodes, which are then refused until they are upgraded.
    #[serde(default)]
    pub ignores_offline_nodes: bool,
}
