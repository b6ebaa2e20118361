//! What the state holds about each server and volume.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::protocol::{
    BootId, ConfigVersion, DiskId, Epoch, Primary, REPLICA_COUNT, Registration, ReplicaId, Revision, ServerId,
    VolumeConfig, VolumeId,
};
use serde::{Deserialize, Serialize};

use super::attachment::AttachRequest;
use super::{ElectionCause, SnapshotRegistry};
use crate::api::ServerMode;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerRecord {
    /// The current boot's registration. Heartbeats advance its `wal_positions`.
    pub registration: Registration,
    pub load: ServerLoad,
    pub mode: ServerMode,
    /// When `mode` was set.
    pub mode_revision: Revision,
    /// The last registration of each replaced disk that is the `absent_disk` of a replica.
    #[serde(default)]
    pub absent_disks: Vec<Registration>,
    /// The boot that was registered before the current one.
    #[serde(default)]
    pub previous_boot_id: Option<BootId>,
    /// The current boot was displaced and has registered again, so two processes have the server's name.
    #[serde(default)]
    pub is_name_contested: bool,
    /// That of the last event. No decision depends on it.
    #[serde(default)]
    pub logged_space_level: crate::api::SpaceLevel,
    /// The delay for which a leader has flagged the server as slow.
    #[serde(default)]
    pub slow_flag: Option<super::SlowDelay>,
    /// This state has placed no replica with a greater ID on the server. `None` only while format 2 is decoded.
    #[serde(default)]
    pub last_replica_id: Option<ReplicaId>,
    #[serde(default)]
    pub removed_replicas: crate::protocol::RemovedReplicas,
}

impl ServerRecord {
    pub(super) fn new(registration: Registration) -> Self {
        Self {
            registration,
            load: ServerLoad::default(),
            mode: ServerMode::default(),
            mode_revision: Revision::default(),
            absent_disks: Vec::new(),
            previous_boot_id: None,
            last_replica_id: Some(ReplicaId(0)),
            removed_replicas: Default::default(),
            is_name_contested: false,
            logged_space_level: Default::default(),
            slow_flag: None,
        }
    }
}

/// An index over the configs that name a server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerLoad {
    pub volumes: BTreeSet<VolumeId>,
    pub config_fingerprint: u64,
    pub provisioned_bytes: u64,
    pub primary_count: u64,
    pub learner_count: u64,
    /// Admitted rebuilds that the server sends.
    pub source_count: u64,
    /// Admitted rebuilds that the server receives.
    pub target_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRecord {
    pub config: VolumeConfig,
    pub registry: SnapshotRegistry,
    pub creation_token: u64,
    /// The primary of the last epoch that had one.
    pub last_elected: Option<Primary>,
    /// The cause of the current or last election. `None` for the first.
    pub election_cause: Option<ElectionCause>,
    pub replicas: BTreeMap<ReplicaId, ReplicaRecord>,
    /// The latest proposal that was accepted or refused, so that its retransmissions log no event.
    pub last_proposal: Option<(Epoch, ConfigVersion)>,
    pub attach_requests: VecDeque<AttachRequest>,
    /// The only gateway that may attach without force.
    pub reserved_gateway: Option<String>,
    /// The gateway whose attach makes it the standby.
    pub handoff_gateway: Option<String>,
    /// The token of the last `Command::UpdateVolume`.
    pub update_token: u64,
    /// The latest stale sessions that have an event, each with the server that refused it.
    pub logged_refusals: VecDeque<(ServerId, crate::protocol::Session)>,
    #[serde(default)]
    pub fences: super::fence::Fences,
    /// Set while an import has left the content incomplete. Only a client with this lock token may attach.
    #[serde(default)]
    pub import_token: Option<u64>,
    #[serde(default)]
    pub deletion: Option<super::retention::Deletion>,
    /// The volume refuses deletion and rollback.
    #[serde(default)]
    pub is_protected: bool,
    /// The destination of the last handoff, if that ended without a takeover and the gateway has not attached since.
    #[serde(default)]
    pub cancelled_destination_id: Option<crate::protocol::GatewayId>,
    /// The latest values of `update_token`, newest first.
    #[serde(default)]
    pub recent_update_tokens: VecDeque<u64>,
    /// The gateway that held the volume when the last handoff started.
    #[serde(default)]
    pub handoff_source_id: Option<crate::protocol::GatewayId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaRecord {
    /// The revision at which the replica last became a member.
    pub joined_revision: Option<Revision>,
    pub is_disk_replaced: bool,
    #[serde(default)]
    pub absent_disk: Option<AbsentDisk>,
    pub mismatch_count: u32,
    #[serde(default)]
    pub is_flattened: bool,
    /// The proof of the replica's last promotion. It outlives the event.
    pub proof: Option<crate::protocol::Proof>,
}

/// The disk that held a replica when its server started with another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbsentDisk {
    pub disk_id: DiskId,
    pub had_vote: bool,
}

impl VolumeRecord {
    pub(crate) fn find_server(&self, replica_id: ReplicaId) -> Option<ServerId> {
        self.config.iter_locations().find(|location| location.replica_id == replica_id).map(|found| found.server_id)
    }

    pub(crate) fn find_replica(&self, server_id: ServerId) -> Option<ReplicaId> {
        self.config.iter_locations().find(|location| location.server_id == server_id).map(|found| found.replica_id)
    }

    pub(crate) fn find_primary_server(&self) -> Option<ServerId> {
        self.config.find_primary_location().map(|location| location.server_id)
    }

    pub(crate) fn is_primary(&self, replica_id: ReplicaId) -> bool {
        self.config.primary.is_some_and(|primary| primary.replica_id == replica_id)
    }

    pub(crate) fn has_vote(&self, replica_id: ReplicaId) -> bool {
        self.config.find_member(replica_id).is_some_and(|member| member.has_vote)
    }

    pub(super) fn increment_config_version(&mut self) {
        self.config.config_version.0 += 1;
    }

    pub(crate) fn is_settled(&self) -> bool {
        let config = &self.config;
        config.primary.is_some()
            && config.learners.is_empty()
            && config.members.len() == REPLICA_COUNT
            && config.members.iter().all(|member| member.has_vote)
    }
}
