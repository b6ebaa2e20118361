//! Request and response bodies of the HTTP JSON API.

use std::collections::BTreeMap;
use std::ops::Range;

use derive_more::Display;
use serde::{Deserialize, Serialize};
use tervol_protocol::{Epoch, Lsn, RebuildPhase, ReplicaId, Revision, VolumeId};

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Three voting members on reachable servers, and the primary reports no problem.
    #[display("healthy")]
    Healthy,
    #[display("degraded")]
    Degraded,
    /// Guest I/O waits.
    #[display("unavailable")]
    Unavailable,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    #[display("in_sync")]
    InSync,
    #[display("rebuilding")]
    Rebuilding,
    #[display("offline")]
    Offline,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeStatus {
    pub name: String,
    pub volume_id: VolumeId,
    pub size_bytes: u64,
    pub health: Health,
    pub epoch: Epoch,
    /// The primary's server. `None` during an election.
    pub primary: Option<String>,
    pub replicas: Vec<ReplicaStatus>,
    pub rebuilds: Vec<RebuildStatus>,
    pub attachment: Option<AttachmentStatus>,
    /// Why a missing replica has no target.
    pub placement_error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub server: String,
    pub state: ReplicaState,
    pub replica_id: ReplicaId,
}

/// An admitted rebuild. The counters cover the current session, and are zero until the primary reports them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildStatus {
    pub server: String,
    pub replica_id: ReplicaId,
    /// Hexadecimal.
    pub session_id: String,
    pub phase: RebuildPhase,
    pub base_lsn: Lsn,
    /// Bytes acknowledged on the base lane.
    pub transferred_bytes: u64,
    pub log_lane_bytes: u64,
    pub completed_bytes: u64,
    pub total_bytes: u64,
    pub retained_log_bytes: u64,
    pub peak_retained_log_bytes: u64,
    /// Moving average of the base lane's rate.
    pub bytes_per_second: u64,
    pub remaining_seconds: Option<u64>,
    pub is_guest_paced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentStatus {
    /// Hexadecimal hash of the gateway's name.
    pub gateway_id: String,
    pub generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumePage {
    /// Sorted by name.
    pub volumes: Vec<VolumeStatus>,
    /// The `after` parameter of the next page, if there is one.
    pub next_after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerStatus {
    pub name: String,
    pub address: String,
    pub is_leader: bool,
    pub is_reachable: bool,
    /// False from a restart or replacement until the member has everything that it may have forgotten.
    pub is_caught_up: bool,
}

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

impl ServerMode {
    pub(crate) fn allows_primaries(self) -> bool {
        matches!(self, Self::Active | Self::Cordoned)
    }

    pub(crate) fn allows_replicas(self) -> bool {
        !matches!(self, Self::Draining | Self::Removed)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetModeRequest {
    pub mode: ServerMode,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerPage {
    /// Sorted by name.
    pub servers: Vec<ServerStatus>,
    /// The `after` parameter of the next page, if there is one.
    pub next_after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerDetails {
    #[serde(flatten)]
    pub status: ServerStatus,
    /// Why stopping the server now could stall a guest. `None` if it is safe to stop.
    pub stop_blocker: Option<String>,
    /// Why a replica of one of its volumes has no target.
    pub placement_error: Option<String>,
}

/// The work in progress after one round of rebalancing. The cluster is balanced when there is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebalanceStatus {
    pub move_count: usize,
    pub handover_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub name: String,
    pub mode: ServerMode,
    pub address: String,
    pub host: String,
    pub rack: String,
    pub is_online: bool,
    pub is_disk_full: bool,
    pub is_disk_stalled: bool,
    /// Recently much slower than its peers, as a backup or as a rebuild target.
    pub is_slow: bool,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// Sum of the sizes of the volumes that have a replica here.
    pub provisioned_bytes: u64,
    pub replica_count: usize,
    pub primary_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateVolumeRequest {
    pub name: String,
    pub size_bytes: u64,
    /// Repeating a request with the same token returns the volume that it created.
    #[serde(default)]
    pub idempotency_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetPrimaryRequest {
    pub server: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifyStatus {
    pub verify_id: u64,
    pub completed_bytes: u64,
    pub total_bytes: u64,
    /// `None` while the comparison runs.
    pub outcome: Option<VerifyResult>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum VerifyResult {
    /// The replicas on `servers` were compared. A degraded volume lists fewer than three.
    Identical {
        servers: Vec<String>,
        lsn: Lsn,
        digest: String,
    },
    Different {
        server: String,
        byte_range: Range<u64>,
        lsn: Lsn,
    },
    /// A member failed or the in-sync set changed.
    Interrupted,
}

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
    pub is_backup_source_enabled: bool,
}

impl Default for RebuildLimits {
    fn default() -> Self {
        Self {
            source_slots: Some(2),
            target_slots: Some(2),
            max_bytes_per_second: None,
            is_pacing_enabled: true,
            is_coalescing_enabled: true,
            is_backup_source_enabled: true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Increases by one with each event.
    pub sequence: u64,
    pub revision: Revision,
    /// Wall-clock time of the proposing leader. Informational.
    pub unix_milliseconds: u64,
    pub volume: Option<String>,
    pub kind: EventKind,
    pub server: Option<String>,
    /// The cause and its values, for people.
    pub detail: String,
    /// Present in promotions.
    pub proof: Option<ProofRecord>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    ServerRegistered,
    VolumeCreated,
    VolumeDeleted,
    ElectionStarted,
    PrimaryElected,
    VoteLost,
    Eviction,
    Promotion,
    ProposalRefused,
    LearnerPlaced,
    LearnerRemoved,
    SessionStarted,
    SessionEnded,
    Attached,
    Detached,
    ServerModeChanged,
    MoveStarted,
    Retirement,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofRecord {
    pub replica_id: ReplicaId,
    pub epoch: Epoch,
    /// Hexadecimal.
    pub session_id: String,
    pub base_lsn: Lsn,
    pub target_lsn: Lsn,
    /// Hexadecimal.
    pub digest: String,
}

/// The body of every response with a status other than 200.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum ApiError {
    #[error("this controller is not the leader")]
    NotLeader,
    #[error("the controller's request queue is full")]
    Overloaded,
    #[error("the credential's role does not permit this request")]
    Forbidden,
    #[error("volume {name:?} does not exist")]
    UnknownVolume { name: String },
    #[error("server {name:?} is not registered")]
    UnknownServer { name: String },
    #[error("server {name:?} is online and has replica_count={replica_count}: drain it first")]
    ServerInUse { name: String, replica_count: usize },
    #[error("volume {name:?} already exists")]
    VolumeExists { name: String },
    #[error("volume name {name:?} is invalid: expected 1 to 64 of [A-Za-z0-9._-], starting with a letter or digit")]
    InvalidName { name: String },
    #[error("size_bytes={size_bytes} is invalid: expected a positive multiple of 4096, at most 16 TiB")]
    InvalidSize { size_bytes: u64 },
    #[error("{parameter}=0 is invalid: expected a positive value, or null for unlimited")]
    InvalidLimit { parameter: String },
    #[error("volume {name:?} is attached: disconnect its clients, or force a detach")]
    VolumeAttached { name: String },
    #[error("cannot place a replica of volume {name:?}: {reason}")]
    PlacementImpossible { name: String, reason: String },
    #[error("server {server:?} holds no reachable in-sync replica of volume {name:?}")]
    NotInSync { name: String, server: String },
    #[error("volume {name:?} is unavailable")]
    VolumeUnavailable { name: String },
    #[error("verify_id={verify_id} is unknown: the controller leader changed or the result expired")]
    UnknownVerification { verify_id: u64 },
    #[error("the request is malformed: {reason}")]
    MalformedRequest { reason: String },
    #[error("timeout while waiting for {condition}")]
    Timeout { condition: String },
}
