//! The cluster as a whole.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{EventKind, Health, VolumeStatus};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The worst health of any volume.
    pub health: Health,
    /// Name of the controller that answered. Set by the runtime.
    pub leader: String,
    /// Set by the runtime.
    pub controllers: Vec<ControllerStatus>,
    pub server_count: usize,
    pub online_server_count: usize,
    pub volume_count: usize,
    pub degraded_volume_count: usize,
    pub unavailable_volume_count: usize,
    pub rebuild_count: usize,
    /// Events of each kind since the cluster was created.
    pub event_counts: BTreeMap<EventKind, u64>,
    /// At most 200 volumes that are not healthy or are rebuilding, worst first.
    pub degraded_volumes: Vec<VolumeStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerStatus {
    pub name: String,
    pub address: String,
    pub is_leader: bool,
    pub is_reachable: bool,
    /// False from a restart or replacement until the member has everything that it may have forgotten.
    pub is_caught_up: bool,
}
