//! What the state holds about each server and volume.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tervol_protocol::{
    BootId, ConfigVersion, DiskId, Epoch, Primary, REPLICA_COUNT, Registration, ReplicaId, Revision, ServerId,
    VolumeConfig, VolumeId,
};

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
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) absent_disks: Vec<Registration>,
    /// The boot that was registered before the current one.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) previous_boot_id: Option<BootId>,
    /// The current boot was displaced and has registered again, so two processes have the server's name.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) is_name_contested: bool,
    /// That of the last event. No decision depends on it.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) logged_space_level: crate::api::SpaceLevel,
    /// The delay for which a leader has flagged the server as slow.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) slow_flag: Option<super::SlowDelay>,
    /// This state has placed no replica with a greater ID on the server. `None` only while format 2 is decoded.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(super) last_replica_id: Option<ReplicaId>,
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) removed_replicas: tervol_protocol::RemovedReplicas,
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
    pub(crate) creation_token: u64,
    /// The primary of the last epoch that had one.
    pub(crate) last_elected: Option<Primary>,
    /// The cause of the current or last election. `None` for the first.
    pub(crate) election_cause: Option<ElectionCause>,
    pub(crate) replicas: BTreeMap<ReplicaId, ReplicaRecord>,
    /// The latest proposal that was accepted or refused, so that its retransmissions log no event.
    pub(crate) last_proposal: Option<(Epoch, ConfigVersion)>,
    pub(super) attach_requests: VecDeque<AttachRequest>,
    /// The only gateway that may attach without force.
    pub(crate) reserved_gateway: Option<String>,
    /// The gateway whose attach makes it the standby.
    pub(crate) handoff_gateway: Option<String>,
    /// The token of the last `Command::UpdateVolume`.
    pub(crate) update_token: u64,
    /// The latest stale sessions that have an event, each with the server that refused it.
    pub(super) logged_refusals: VecDeque<(ServerId, tervol_protocol::Session)>,
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) fences: super::fence::Fences,
    /// Set while an import has left the content incomplete. Only a client with this lock token may attach.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) import_token: Option<u64>,
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(super) deletion: Option<super::retention::Deletion>,
    /// The volume refuses deletion and rollback.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) is_protected: bool,
    /// The destination of the last handoff, if that ended without a takeover and the gateway has not attached since.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(super) cancelled_destination_id: Option<tervol_protocol::GatewayId>,
    /// The latest values of `update_token`, newest first.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub(crate) recent_update_tokens: VecDeque<u64>,
    /// The gateway that held the volume when the last handoff started.
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_5")]
    pub(super) handoff_source_id: Option<tervol_protocol::GatewayId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaRecord {
    /// The revision at which the replica last became a member.
    pub joined_revision: Option<Revision>,
    pub is_disk_replaced: bool,
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub absent_disk: Option<AbsentDisk>,
    pub mismatch_count: u32,
    #[serde(default, deserialize_with = "tervol_protocol::decode_since_version_3")]
    pub is_flattened: bool,
    /// The proof of the replica's last promotion. It outlives the event.
    pub proof: Option<tervol_protocol::Proof>,
}

/// The disk that held a replica when its server started with another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AbsentDisk {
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

    /// Returns whether the replica would regain its vote if its server returned with its previous disk.
    pub fn is_voting_disk_absent(&self, replica_id: ReplicaId) -> bool {
        self.replicas[&replica_id].absent_disk.is_some_and(|disk| disk.had_vote)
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
