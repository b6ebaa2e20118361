//! Volumes and their replicas.

use derive_more::Display;
use serde::{Deserialize, Serialize};
use tervol_protocol::{Epoch, ReplicaId, VolumeId};
use utoipa::{IntoParams, ToSchema};

use super::RebuildStatus;

#[derive(
    Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, derive_more::FromStr,
)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Three voting members on reachable servers, and the primary reports no problem.
    #[display("healthy")]
    Healthy,
    /// Like `healthy`, but a member has not read all its blocks since its server started.
    #[display("verifying")]
    Verifying,
    #[display("degraded")]
    Degraded,
    /// Guest I/O waits.
    #[display("unavailable")]
    Unavailable,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    #[display("in_sync")]
    InSync,
    /// It has the whole log and counts in commits, but has not read all its blocks since its server started.
    #[display("verifying")]
    Verifying,
    /// A member that receives the writes which it has missed. It counts in no commit.
    #[display("replaying")]
    Replaying,
    #[display("rebuilding")]
    Rebuilding,
    #[display("offline")]
    Offline,
}

impl ReplicaState {
    /// Returns whether the replica has every saved write, and counts in commits.
    pub fn is_current(self) -> bool {
        matches!(self, Self::InSync | Self::Verifying)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeStatus {
    pub name: String,
    pub volume_id: VolumeId,
    /// `None` if the volume was created before cluster version 8, or a controller recovery has lost its settings.
    #[serde(default)]
    pub creation_unix_milliseconds: Option<u64>,
    #[serde(default)]
    pub labels: std::collections::BTreeMap<String, String>,
    #[serde(default)]
    #[schema(value_type = String)]
    pub pool: tervol_protocol::PoolName,
    /// The servers of the replicas that have yet to move to `pool`.
    #[serde(default)]
    pub servers_outside_pool: Vec<String>,
    /// The provisioned size.
    pub size_bytes: u64,
    /// The target of a resize that has not finished.
    pub pending_size_bytes: Option<u64>,
    /// The data of one replica, snapshots included. `None` until a member has reported it.
    pub used_bytes: Option<u64>,
    /// The files of that replica.
    pub usage: Option<tervol_protocol::SpaceUsage>,
    /// The servers of its replicas that refuse writes.
    pub full_servers: Vec<String>,
    /// Writes fail with ENOSPC. `health` is then not `healthy`.
    pub is_out_of_space: bool,
    pub limits: tervol_protocol::IoLimits,
    pub health: Health,
    pub epoch: Epoch,
    /// The primary's server. `None` during an election.
    pub primary: Option<String>,
    /// The absent member that the election waits for, and how to end the wait.
    #[serde(default)]
    pub election_wait: Option<String>,
    pub replicas: Vec<ReplicaStatus>,
    /// Former replicas that may hold the last copy of some data.
    #[serde(default)]
    pub retained_replicas: Vec<super::RetainedReplicaStatus>,
    /// The members that have a vote and are not on lost, removed servers cannot elect a primary.
    #[serde(default)]
    pub needs_recovery: bool,
    pub rebuilds: Vec<RebuildStatus>,
    pub attachment: Option<AttachmentStatus>,
    /// Identifies the last request that changed the volume's size, settings or attachment, or that was conditional. It is 0 before the first.
    #[serde(default)]
    pub update_id: Option<u64>,
    /// The only gateway that may attach the volume without force.
    pub reserved_gateway: Option<String>,
    /// The gateway that may read the volume and take it over.
    pub handoff_gateway: Option<String>,
    /// The token of the last `volume attach` or completed handoff.
    #[serde(default)]
    pub token: Option<TokenStatus>,
    /// The token for `handoff_gateway`. It replaces `token` when the handoff completes.
    #[serde(default)]
    pub handoff_token: Option<TokenStatus>,
    /// The gateways with a grant that are refused until the volume is attached or handed off to them.
    pub fenced_gateways: Vec<String>,
    /// Whether several clients of the holding gateway may write at once.
    pub is_multi_writer: bool,
    /// Whether the volume's rebuilds start first and do not yield to guests.
    pub has_rebuild_priority: bool,
    /// Whether the volume refuses deletion and rollback.
    #[serde(default)]
    pub is_protected: bool,
    /// An import is running or was killed. `health` is then `unavailable`.
    pub is_incomplete: bool,
    #[serde(default)]
    pub mirror: Option<super::VolumeMirrorStatus>,
    /// The snapshot that the volume was cloned from. `None` once it is flattened.
    pub parent: Option<ParentStatus>,
    /// The clones of the volume's snapshots, oldest first.
    pub children: Vec<String>,
    /// Reads and partial writes of these ranges fail, also in snapshots. `health` is then not `healthy`.
    #[serde(default)]
    pub held_ranges: Vec<HeldRangeStatus>,
    /// The operator has chosen between the divergent replicas, and the others are being replaced.
    #[serde(default)]
    pub is_resolving: bool,
    /// Why a missing replica has no target.
    pub placement_error: Option<String>,
    /// Present while the guest's requests queue.
    pub throttle: Option<ThrottleStatus>,
    /// Present until the blocks of an earlier release have 128-bit checksums, if the volume has a primary.
    #[serde(default)]
    pub checksum_conversion: Option<tervol_protocol::ChecksumConversion>,
    /// `None` while the volume is idle, or its gateway does not report.
    #[serde(default)]
    pub io: Option<super::VolumeIo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeldRangeStatus {
    #[schema(value_type = BTreeMap<String, u64>, example = json!({"start": 0, "end": 1048576}))]
    pub byte_range: std::ops::Range<u64>,
    /// The servers of one group have equal content, and no two groups have. A replica that the volume has lost appears as its ID.
    /// `None` while the volume compares a range in which a clone or its origin has diverged.
    pub server_groups: Option<Vec<Vec<String>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ThrottleStatus {
    pub cause: tervol_protocol::ThrottleCause,
    /// The server of the backup or the rebuilding replica, or else of the primary.
    pub server: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    pub server: String,
    pub state: ReplicaState,
    pub replica_id: ReplicaId,
    /// The proof of the replica's last promotion. `None` if it has been a member since the volume was created.
    pub proof: Option<super::ProofRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentStatus {
    /// Describes the client of the gateway that may write, whether or not it is connected.
    pub writer: Option<String>,
    /// The gateway's name. `None` only if the controllers have lost its grants.
    #[serde(default)]
    pub gateway: Option<String>,
    /// Hexadecimal hash of the gateway's name.
    pub gateway_id: String,
    pub generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenStatus {
    /// The NBD export name that contains the token.
    pub export_name: String,
    /// The only gateway that accepts it. `None` only if the controllers have lost its grants.
    pub gateway: Option<String>,
    /// Whether all other export names of the volume are read-only. Without `is_token_only`, its first connection sets it.
    pub is_required: bool,
    /// Whether a request without `keeps_token` has issued it. False also if a token precedes cluster version 7, and its event had
    /// expired at the finalization.
    #[serde(default)]
    pub is_exclusive: bool,
    /// `None` if the leader has release 0.3.0.
    #[serde(default)]
    pub origin: Option<TokenOrigin>,
    /// Whether no record tells which kind of request has issued it. That is possible only for a token of release 0.3.0 or earlier.
    #[serde(default)]
    pub is_issuer_unknown: bool,
    /// Whether it has had a client, so that it refuses every other credentials name. The gateway's socket counts as one name.
    #[serde(default)]
    pub is_bound: bool,
    /// Whether it admits one connection and no reconnection.
    #[serde(default)]
    pub is_single_connection: bool,
    /// Whether it admits no connection after a restart of its gateway: its single connection has opened, or a superseded one is open.
    #[serde(default)]
    pub is_spent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TokenOrigin {
    /// A request with `keeps_token` has issued it.
    Kept,
    /// A controller recovery has substituted it for a lost token. No client has it.
    Recovery,
    /// Another request or release 0.3.0 has issued it.
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumePage {
    /// Sorted by name.
    pub volumes: Vec<VolumeStatus>,
    /// The `after` parameter of the next page, if there is one.
    pub next_after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateVolumeRequest {
    pub name: String,
    pub size_bytes: u64,
    /// Repeating a request with the same token returns the volume that it created.
    #[serde(default)]
    pub idempotency_token: Option<u64>,
    /// Creates the volume incomplete, as `PUT /v1/volumes/{name}/imports/{import_token}` makes it.
    #[serde(default)]
    pub import_token: Option<u64>,
    /// Any pool but `default` needs cluster version 8.
    #[serde(default, skip_serializing_if = "tervol_protocol::PoolName::is_default")]
    #[schema(value_type = String)]
    pub pool: tervol_protocol::PoolName,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetPrimaryRequest {
    pub server: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ParentStatus {
    /// `None` if it was deleted.
    pub volume: Option<String>,
    /// `None` if it was deleted.
    pub snapshot: Option<String>,
    pub is_flattening: bool,
}

impl AttachmentStatus {
    pub fn describe_gateway(&self) -> &str {
        self.gateway.as_deref().unwrap_or(&self.gateway_id)
    }
}

impl std::fmt::Display for HeldRangeStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let cause = match &self.server_groups {
            Some(groups) => Vec::from_iter(groups.iter().map(|group| group.join(" = "))).join(" != "),
            None => "a related volume has diverged, and the replicas are being compared".into(),
        };
        write!(formatter, "byte_range={:?} ({cause})", self.byte_range)
    }
}

impl VolumeStatus {
    /// Returns `None` unless the operator must choose between divergent replicas.
    pub fn describe_divergence_advice(&self) -> Option<String> {
        let range = self.held_ranges.iter().find(|range| range.server_groups.is_some() && !self.is_resolving)?;
        let name = &self.name;
        Some(format!(
            "The replicas of volume {name:?} differ, first in {range}. Choose one with \
             `tervol volume resolve {name} --keep SERVER`; see TervolProofFailed in docs/runbook.md."
        ))
    }

    /// Lists the servers whose replica counts in commits, verified or not.
    pub fn list_in_sync_servers(&self) -> Vec<String> {
        let replicas = self.replicas.iter().filter(|replica| replica.state.is_current());
        replicas.map(|replica| replica.server.clone()).collect()
    }

    /// Returns whether the server's replica counts in commits, verified or not.
    pub fn is_in_sync_on(&self, server: &str) -> bool {
        self.replicas.iter().any(|replica| replica.server == server && replica.state.is_current())
    }

    pub fn is_verified_on(&self, server: &str) -> bool {
        self.replicas.iter().any(|replica| replica.server == server && replica.state == ReplicaState::InSync)
    }

    /// Whether the volume has three in-sync replicas on servers other than `failed_server`.
    pub fn is_healthy_without(&self, failed_server: &str) -> bool {
        let servers = self.list_in_sync_servers();
        self.health == Health::Healthy && servers.iter().filter(|server| *server != failed_server).count() >= 3
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct DeleteVolumeQuery {
    /// Whether to delete the volume's snapshots too. Otherwise a volume that has any is refused.
    #[serde(default)]
    pub with_snapshots: bool,
    /// Whether to discard the data at once, so that the deletion cannot be undone.
    #[serde(default)]
    pub is_purged: bool,
    /// Treats a volume with another ID as unknown, so that a retry cannot delete a later volume of the same name. With 0, the
    /// request deletes nothing, and only waits for the last deletion of that name.
    pub volume_id: Option<u64>,
    /// A request that repeats the token of one that succeeded has no effect, even if the volume was restored since.
    pub idempotency_token: Option<u64>,
}

/// Which volume of its name a deletion means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeletionTarget {
    Current,
    Id(VolumeId),
    /// The request deletes nothing, and only waits until the replicas enforce the last deletion.
    LastDeleted,
}

impl DeletionTarget {
    pub fn may_delete_volume(self, volume_id: VolumeId) -> bool {
        self == Self::Current || self == Self::Id(volume_id)
    }

    pub fn find_volume_id(self) -> Option<VolumeId> {
        if let Self::Id(volume_id) = self { Some(volume_id) } else { None }
    }
}

impl DeleteVolumeQuery {
    /// The `volume_id` that encodes `DeletionTarget::LastDeleted`, also for earlier releases. No volume has it.
    const LAST_DELETED_ID: u64 = 0;

    pub fn get_target(&self) -> DeletionTarget {
        match self.volume_id {
            None => DeletionTarget::Current,
            Some(Self::LAST_DELETED_ID) => DeletionTarget::LastDeleted,
            Some(volume_id) => DeletionTarget::Id(VolumeId(volume_id)),
        }
    }

    pub fn with_target(self, target: DeletionTarget) -> Self {
        let volume_id = match target {
            DeletionTarget::Current => None,
            DeletionTarget::Id(volume_id) => Some(volume_id.0),
            DeletionTarget::LastDeleted => Some(Self::LAST_DELETED_ID),
        };
        Self { volume_id, ..self }
    }
}

/// Selects the first `limit` volumes, by name, that meet all given conditions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct VolumeQuery {
    /// The volumes with a replica on this server.
    pub server: Option<String>,
    pub health: Option<Health>,
    /// The volumes whose names contain this text, ignoring case.
    pub search: Option<String>,
    /// The volumes that have a snapshot of this name.
    pub snapshot: Option<String>,
    /// The volumes that have the label `KEY`, or `KEY=VALUE`.
    pub label: Option<String>,
    /// The volumes of this pool.
    #[param(value_type = Option<String>)]
    pub pool: Option<tervol_protocol::PoolName>,
    /// The volumes whose names are greater than this one.
    pub after: String,
    /// 100 by default, and at most 1,000.
    pub limit: usize,
}

impl Default for VolumeQuery {
    fn default() -> Self {
        Self {
            server: None,
            health: None,
            search: None,
            snapshot: None,
            label: None,
            after: String::new(),
            limit: 100,
            pool: Default::default(),
        }
    }
}
