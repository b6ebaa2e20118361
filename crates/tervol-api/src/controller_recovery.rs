//! The recovery of controllers that have lost their state.

use derive_more::Display;
use serde::{Deserialize, Serialize};
use tervol_protocol::{ReplicaId, VolumeId};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct StartRecoveryQuery {
    /// How many servers must report. No saved write is lost if this omits at most one of the cluster's servers.
    pub server_count: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct AcceptVolumeQuery {
    /// A replica of the history to continue. Required if `is_history_ambiguous`, and otherwise without effect.
    pub replica_id: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct FinishRecoveryQuery {
    /// States that every server which has not reported is stopped, so that revocations no longer wait for those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub omits_unreported_servers: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerRecoveryStatus {
    /// Set while the controllers lack the proof that their state is current.
    #[serde(default)]
    pub lock: Option<ControllerLock>,
    pub is_started: bool,
    /// No volume can be created until the operator finishes the recovery.
    #[serde(default)]
    pub is_open: bool,
    /// The grants of the surviving controller that were not added again. They may have been removed since its copy.
    #[serde(default)]
    pub suggested_grants: Vec<super::GatewayGrants>,
    pub connected_server_count: usize,
    /// The connected servers that belong to another cluster, or know decisions that these controllers lack.
    pub refused_server_count: usize,
    pub reported_server_count: usize,
    /// Set while the recovery waits for reports. Guest I/O waits too.
    pub required_server_count: Option<usize>,
    /// The servers that the surviving controller knew, and that have not reported.
    pub missing_servers: Vec<String>,
    /// Without a current directory, how many servers of the lost controllers have not reported with their disks. Until they do or
    /// are omitted, no revocation and no removal of a grant is confirmed.
    #[serde(default)]
    pub unreported_server_count: usize,
    pub unclaimed_volumes: Vec<UnclaimedVolume>,
}

/// Why controllers that have started cold send no config and accept no change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerLock {
    /// The witnesses that have not reported.
    pub absent_servers: Vec<String>,
    /// The witnesses whose disk was replaced or rolled back, so that their reports prove nothing.
    pub changed_disk_servers: Vec<String>,
    /// The servers that have stored a change which these controllers lack.
    pub contradicting_servers: Vec<String>,
}

impl std::fmt::Display for ControllerLock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if !self.contradicting_servers.is_empty() {
            return write!(
                formatter,
                "the controllers are locked, and a newer state of this cluster is known to {}: stop all controllers and \
                 copy their directories, then start them on current ones, or on empty ones and run `tervol recovery start`",
                format_server_names(&self.contradicting_servers)
            );
        }
        write!(formatter, "the controllers are locked until enough servers prove that their state is current")?;
        for (label, names) in [("absent", &self.absent_servers), ("disk changed", &self.changed_disk_servers)] {
            if !names.is_empty() {
                write!(formatter, " ({label}: {})", format_server_names(names))?;
            }
        }
        write!(formatter, ": start these with their disks, or run `tervol recovery resume`")
    }
}

/// Joins the first 15 of `names`.
pub fn format_server_names(names: &[String]) -> String {
    match names.split_at_checked(15) {
        Some((first_names, others @ [_, ..])) => format!("{} and {} others", first_names.join(", "), others.len()),
        _ => names.join(", "),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResumeRequest {
    /// The servers to continue without. To unlock the controllers, it must include every server that the lock lists.
    pub omitted_servers: Vec<String>,
}

/// What waits for absent servers. While `lock` is set, it includes volumes that may turn out to need no operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ResumptionPlan {
    pub lock: Option<ControllerLock>,
    /// The servers that the volumes wait for. They are offline, or run without their disks.
    pub absent_servers: Vec<String>,
    /// They lose no acknowledged write if the disks of their other replicas are intact.
    pub waiting_volumes: Vec<String>,
    /// They need a forced recovery.
    pub volumes_without_quorum: Vec<String>,
    /// The restarts of these servers are not committed yet, and can add volumes.
    pub registering_server_count: usize,
    /// These servers may still be dialing a new leader. The plan is provisional until there are none.
    #[serde(default)]
    pub unheard_server_count: usize,
    /// They have one in-sync replica, and no server can take a second one, so they stay unavailable. The other lists may name them too.
    #[serde(default)]
    pub volumes_without_target: Vec<String>,
}

/// A volume that is not reconstructed, or has replicas outside its config. Their servers keep them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnclaimedVolume {
    pub volume_id: VolumeId,
    pub name: String,
    pub state: UnclaimedState,
    /// Some replicas may have continued under restored controllers, so an acceptance must name a replica.
    #[serde(default)]
    pub is_history_ambiguous: bool,
    /// The server of each of `replica_ids`, the most current first.
    pub servers: Vec<String>,
    pub replica_ids: Vec<ReplicaId>,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum UnclaimedState {
    /// The replicas may lack saved writes. The volume is reconstructed when more of them report, or when it is accepted.
    Unconfirmed,
    /// The surviving controller knew the volume, but no server has reported it. It may have been deleted since.
    Missing,
    /// The volume was reconstructed from a log that is at least as long.
    Obsolete,
    /// The volume was reconstructed without the last records of a replica, or that may be of another history.
    Diverged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DiscardRequest {
    pub replica_ids: Vec<ReplicaId>,
}
