//! What the state holds about each server and volume.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{
    BootId, ConfigVersion, DiskId, Epoch, Primary, REPLICA_COUNT, Registration, ReplicaId, Revision, ServerId,
    VolumeConfig, VolumeId,
};

use super::attachment::AttachRequest;
use super::{ElectionCause, SnapshotRegistry};
use tervol_api::ServerMode;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ServerRecord {
    /// The current boot's registration. Heartbeats advance its `wal_positions`.
    #[n(0)]
    pub registration: Registration,
    #[n(1)]
    pub load: ServerLoad,
    #[n(2)]
    pub mode: ServerMode,
    /// When `mode` was set.
    #[n(3)]
    pub mode_revision: Revision,
    /// The operator has declared the registered boot lost, so another disk may take its name.
    #[n(11)]
    pub(crate) was_boot_removed: bool,
    /// The last registration of each replaced disk that is the `absent_disk` of a replica.
    #[n(4)]
    pub(crate) absent_disks: Vec<Registration>,
    /// The boot that was registered before the current one.
    #[n(5)]
    pub(crate) previous_boot_id: Option<BootId>,
    /// The current boot was displaced and has registered again, so two processes have the server's name.
    #[n(6)]
    pub(crate) is_name_contested: bool,
    /// That of the last event. No decision depends on it.
    #[n(7)]
    pub(crate) logged_space_level: tervol_api::SpaceLevel,
    /// The delay for which a leader has flagged the server as slow.
    #[n(8)]
    pub(crate) slow_flag: Option<super::SlowDelay>,
    /// The recorded WAL positions cover all that the server had acknowledged when it got its configs through this revision.
    #[n(30)]
    pub(crate) wal_revision: Option<Revision>,
    /// Later than `wal_revision`. Needs cluster version 7.
    #[n(40)]
    pub(crate) partial_wal_revision: Option<PartialWalRevision>,
    /// The last `Registration::kernel_boot_id` that differs from the current one. Needs cluster version 8.
    #[cbor(n(41), skip_if = "tervol_protocol::encoding::is_default")]
    pub(crate) previous_kernel_boot_id: Option<u64>,
}

/// Like [`ServerRecord::wal_revision`], for all volumes whose members on that server were confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct PartialWalRevision {
    #[n(0)]
    pub revision: Revision,
    /// Each of the other volumes keeps the revision that it had before.
    #[n(1)]
    pub exceptions: BTreeMap<VolumeId, Option<Revision>>,
}

impl ServerRecord {
    pub(super) fn new(registration: Registration) -> Self {
        Self {
            registration,
            load: ServerLoad::default(),
            mode: ServerMode::default(),
            mode_revision: Revision::default(),
            was_boot_removed: false,
            absent_disks: Vec::new(),
            previous_boot_id: None,
            previous_kernel_boot_id: None,
            is_name_contested: false,
            logged_space_level: Default::default(),
            slow_flag: None,
            wal_revision: None,
            partial_wal_revision: None,
        }
    }

    /// Returns [`Self::wal_revision`] for the records of one volume.
    pub(crate) fn find_wal_revision(&self, volume_id: VolumeId) -> Option<Revision> {
        let find_revision =
            |partial: &PartialWalRevision| *partial.exceptions.get(&volume_id).unwrap_or(&Some(partial.revision));
        self.wal_revision.max(self.partial_wal_revision.as_ref().and_then(find_revision))
    }

    /// Returns whether a report of `revision` without `unconfirmed_ids` changes the record.
    pub(crate) fn is_wal_revision_new(&self, revision: Revision, unconfirmed_ids: &BTreeSet<VolumeId>) -> bool {
        let is_outdated = |partial: &PartialWalRevision| {
            partial.revision < revision
                || partial.revision == revision && !partial.exceptions.keys().eq(unconfirmed_ids)
        };
        self.wal_revision < Some(revision) && self.partial_wal_revision.as_ref().is_none_or(is_outdated)
    }
}

/// An index over the configs that name a server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ServerLoad {
    #[n(0)]
    pub volumes: BTreeSet<VolumeId>,
    #[n(1)]
    pub config_fingerprint: u64,
    #[n(2)]
    pub provisioned_bytes: u64,
    #[n(3)]
    pub primary_count: u64,
    #[n(4)]
    pub learner_count: u64,
    /// Admitted rebuilds that the server sends.
    #[n(5)]
    pub source_count: u64,
    /// Admitted rebuilds that the server receives.
    #[n(6)]
    pub target_count: u64,
    #[n(7)]
    pub retained_replicas: BTreeMap<ReplicaId, VolumeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct VolumeRecord {
    #[n(0)]
    pub config: VolumeConfig,
    #[n(1)]
    pub registry: SnapshotRegistry,
    #[n(2)]
    pub(crate) creation_token: u64,
    /// The primary of the last epoch that had one.
    #[n(3)]
    pub(crate) last_elected: Option<Primary>,
    /// The cause of the current or last election. `None` for the first.
    #[n(4)]
    pub(crate) election_cause: Option<ElectionCause>,
    #[n(5)]
    pub(crate) replicas: BTreeMap<ReplicaId, ReplicaRecord>,
    /// The latest proposal that was accepted or refused, so that its retransmissions log no event.
    #[n(6)]
    pub(crate) last_proposal: Option<(Epoch, ConfigVersion)>,
    #[n(7)]
    pub(super) attach_requests: VecDeque<AttachRequest>,
    /// Stores a part of `AttachmentState`, like `handoff_gateway`.
    #[n(8)]
    pub(super) reserved_gateway: Option<String>,
    #[n(9)]
    pub(super) handoff_gateway: Option<String>,
    /// The token of the last `Command::UpdateVolume`.
    #[n(10)]
    pub(crate) update_token: u64,
    /// The latest stale sessions that have an event, each with the server that refused it.
    #[n(11)]
    pub(super) logged_refusals: VecDeque<(ServerId, tervol_protocol::Session)>,
    #[n(12)]
    pub(crate) fences: super::fence::Fences,
    /// Set while an import has left the content incomplete. Only a client with this lock token may attach.
    #[n(13)]
    pub(crate) import_token: Option<u64>,
    #[n(14)]
    pub(super) deletion: Option<super::retention::Deletion>,
    /// The volume refuses deletion and rollback.
    #[n(15)]
    pub(crate) is_protected: bool,
    /// The destination of the last handoff, if that ended without a takeover and the gateway has not attached since.
    #[n(16)]
    pub(super) cancelled_destination_id: Option<tervol_protocol::GatewayId>,
    /// The latest values of `update_token`, newest first.
    #[n(17)]
    pub(crate) recent_update_tokens: VecDeque<u64>,
    /// The gateway that held the volume when the last handoff started.
    #[n(18)]
    pub(super) handoff_source_id: Option<tervol_protocol::GatewayId>,
    /// The destination of the last handoff. `None` if that started before cluster version 7.
    #[n(19)]
    pub(super) handoff_destination_id: Option<tervol_protocol::GatewayId>,
    /// The epochs through this one may have had a primary in a history that a restore of the controllers has lost.
    #[n(30)]
    pub(super) max_used_epoch: Option<Epoch>,
    /// Since this revision, the members are the same, and only the current attachment's records were acknowledged.
    #[n(31)]
    pub(crate) activity_revision: Option<Revision>,
    /// The operator has allowed the election of this epoch to end without the absent members.
    #[n(32)]
    pub(crate) resumed_epoch: Option<Epoch>,
    /// No token from this revision on is from `VolumeUpdate::EnsureToken`. Set only for tokens that predate `IssuedToken::is_exclusive`.
    #[n(35)]
    pub(crate) first_exclusive_token: Option<Revision>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct ReplicaRecord {
    /// The revision at which the replica last became a member.
    #[n(0)]
    pub joined_revision: Option<Revision>,
    #[n(1)]
    pub is_disk_replaced: bool,
    #[n(2)]
    pub absent_disk: Option<AbsentDisk>,
    #[n(3)]
    pub mismatch_count: u32,
    #[n(4)]
    pub is_flattened: bool,
    /// The proof of the replica's last promotion. It outlives the event.
    #[n(5)]
    pub proof: Option<tervol_protocol::Proof>,
    /// The epoch in which a primary has saved writes without this member, until it has replayed them. Needs cluster version 8.
    #[n(6)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_epoch: Option<tervol_protocol::Epoch>,
}

impl ReplicaRecord {
    pub fn was_member(&self) -> bool {
        self.joined_revision.is_some() && !self.is_disk_replaced
    }
}

/// The disk that held a replica when its server started with another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct AbsentDisk {
    #[n(0)]
    pub disk_id: DiskId,
    #[n(1)]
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

    /// See [`ReplicaRecord::kept_epoch`].
    pub(crate) fn is_kept(&self, replica_id: ReplicaId) -> bool {
        self.replicas.get(&replica_id).is_some_and(|replica| replica.kept_epoch.is_some())
    }

    /// Returns whether the leader must end a state that no change of the config ends.
    pub(crate) fn awaits_leader(&self) -> bool {
        self.has_releasable_replica() || self.replicas.values().any(|replica| replica.kept_epoch.is_some())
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

    pub(super) fn increment_epoch(&mut self) {
        self.config.epoch.0 = self.config.epoch.max(self.max_used_epoch.take().unwrap_or_default()).0 + 1;
        self.increment_config_version();
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.config.learners.is_empty() && self.has_settled_members()
    }

    /// Returns the retiring member, unless its move is paused.
    pub(crate) fn find_moving_member(&self) -> Option<ReplicaId> {
        let config = &self.config;
        let has_session = config.learners.iter().any(|learner| learner.session_id.is_some());
        config.retiring_member.filter(|_| has_session || config.members.len() > REPLICA_COUNT)
    }

    pub(crate) fn has_settled_members(&self) -> bool {
        let config = &self.config;
        config.primary.is_some()
            && config.held_regions.is_empty()
            && config.members.len() == REPLICA_COUNT
            && config.members.iter().all(|member| member.has_vote)
    }
}
