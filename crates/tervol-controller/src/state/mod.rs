//! The replicated state machine. Every safety rule of the control plane is checked here.

mod access;
mod attachment;
mod clone;
mod command;
mod election;
mod membership;
mod recovery;
mod refusal;
mod registration;
mod snapshot;
mod update;
mod volume;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use tervol_protocol::{
    AttachError, ClusterId, ConfigVersion, Epoch, Primary, REPLICA_COUNT, Registration, ReplicaId, Revision, ServerId,
    VolumeConfig, VolumeId,
};

pub(crate) use self::access::validate_grant;
use self::attachment::AttachRequest;
pub use self::clone::CloneCommand;
pub use self::command::{Command, ElectionCause, MoveCause};
pub(crate) use self::election::compute_seal_quorum;
pub(crate) use self::membership::is_proposal_resolved;
pub(crate) use self::recovery::RecoveryOrder;
pub(crate) use self::snapshot::validate_snapshot_name;
pub use self::snapshot::{SnapshotCommand, SnapshotCommandKind, SnapshotRecord, SnapshotRegistry};
pub use self::update::VolumeUpdate;
pub(crate) use self::volume::{validate_name, validate_volume};
use crate::api::{Event, EventKind, RebuildLimits, ServerMode};

const EVENT_CAPACITY: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterState {
    cluster_id: Option<ClusterId>,
    revision: Revision,
    /// A `CreateVolume` based on an earlier revision could be a duplicate that revives a deleted volume.
    last_deletion_revision: Revision,
    servers: BTreeMap<ServerId, ServerRecord>,
    volumes: BTreeMap<VolumeId, VolumeRecord>,
    volume_ids_by_name: BTreeMap<String, VolumeId>,
    /// Volumes in an election, with learners, or without exactly three voting members.
    unsettled_volumes: BTreeSet<VolumeId>,
    limits: RebuildLimits,
    limits_version: u64,
    access: access::AccessState,
    unix_milliseconds: u64,
    events: VecDeque<Event>,
    event_counts: BTreeMap<EventKind, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerRecord {
    /// The current boot's registration. Heartbeats advance its `wal_position`.
    pub registration: Registration,
    pub load: ServerLoad,
    pub mode: ServerMode,
    /// When `mode` was set.
    pub mode_revision: Revision,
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
    attach_requests: VecDeque<AttachRequest>,
    /// The only gateway that may attach without force.
    pub(crate) reserved_gateway: Option<String>,
    /// The gateway whose attach makes it the standby.
    pub(crate) handoff_gateway: Option<String>,
    /// Of the last `Command::UpdateVolume`.
    pub(crate) update_token: u64,
    /// The latest stale sessions that have an event, each with the server that refused it.
    logged_refusals: VecDeque<(ServerId, tervol_protocol::Session)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaRecord {
    /// The revision at which the replica last became a member.
    pub joined_revision: Option<Revision>,
    pub is_disk_replaced: bool,
    pub mismatch_count: u32,
    /// Of the replica's last promotion. It outlives the event.
    pub proof: Option<tervol_protocol::Proof>,
}

/// The effects of one command that the leader must publish.
#[derive(Debug, Default)]
pub struct Applied {
    pub changes: Vec<VolumeChange>,
    pub registered_server: Option<ServerId>,
    pub attach_result: Option<Result<VolumeConfig, AttachError>>,
}

#[derive(Debug)]
pub struct VolumeChange {
    pub volume_id: VolumeId,
    pub previous_config: Option<VolumeConfig>,
}

impl ClusterState {
    /// Applies `command` if its preconditions hold.
    pub fn apply(&mut self, command: &Command) -> Applied {
        let mut transaction = Transaction { state: self, applied: Applied::default() };
        transaction.execute(command);
        transaction.applied
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id.unwrap_or_default()
    }

    pub fn get_revision(&self) -> Revision {
        self.revision
    }

    pub fn get_limits(&self) -> RebuildLimits {
        self.limits
    }

    pub(crate) fn get_limits_version(&self) -> u64 {
        self.limits_version
    }

    pub fn get_servers(&self) -> &BTreeMap<ServerId, ServerRecord> {
        &self.servers
    }

    pub fn get_volumes(&self) -> &BTreeMap<VolumeId, VolumeRecord> {
        &self.volumes
    }

    pub(crate) fn get_unsettled_volumes(&self) -> &BTreeSet<VolumeId> {
        &self.unsettled_volumes
    }

    /// Returns the most recent events, oldest first.
    pub fn get_events(&self) -> &VecDeque<Event> {
        &self.events
    }

    pub fn get_event_counts(&self) -> &BTreeMap<EventKind, u64> {
        &self.event_counts
    }

    pub fn find_volume(&self, name: &str) -> Option<&VolumeRecord> {
        self.volume_ids_by_name.get(name).map(|volume_id| &self.volumes[volume_id])
    }

    /// Returns the volumes whose names are greater than `after`, in name order.
    pub fn iter_volumes_after(&self, after: &str) -> impl Iterator<Item = &VolumeRecord> {
        let range = self.volume_ids_by_name.range::<str, _>((Bound::Excluded(after), Bound::Unbounded));
        range.map(|(_, volume_id)| &self.volumes[volume_id])
    }

    pub(crate) fn get_server_name(&self, server_id: ServerId) -> &str {
        &self.servers[&server_id].registration.name
    }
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

    fn increment_config_version(&mut self) {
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

/// The execution of one command. Handlers edit a copy of a record and publish it, and return `None` when a
/// precondition fails.
struct Transaction<'a> {
    state: &'a mut ClusterState,
    applied: Applied,
}

impl Transaction<'_> {
    fn execute(&mut self, command: &Command) -> Option<()> {
        match command {
            Command::InitializeCluster { cluster_id } => {
                self.state.cluster_id.get_or_insert(*cluster_id);
                Some(())
            }
            Command::SetServerMode { server_id, previous_mode_revision, mode } => {
                self.set_server_mode(*server_id, *previous_mode_revision, *mode)
            }
            Command::StartMove { volume_id, config_version, replica_id, server_id, cause } => {
                self.start_move(self.copy_at_version(*volume_id, *config_version)?, *replica_id, *server_id, *cause)
            }
            Command::LogRefusal { server_id, report } => self.log_refusal(*server_id, report),
            Command::SetClock { unix_milliseconds } => {
                self.state.unix_milliseconds = *unix_milliseconds;
                Some(())
            }
            Command::Register { registration, previous_boot_id, previous_wal_position } => {
                self.register_server(registration, *previous_boot_id, *previous_wal_position)
            }
            Command::RecordWalPositions(positions) => self.record_wal_positions(positions),
            Command::CreateVolume { name, size_bytes, token, servers, revision } => {
                self.create_volume(name, *size_bytes, *token, servers, *revision)
            }
            Command::AddGrant { gateway_id, gateway, pattern } => self.add_grant(*gateway_id, gateway, pattern),
            Command::RemoveGrant { gateway_id, pattern } => self.remove_grant(*gateway_id, pattern),
            Command::RevokeCredentials { holder, min_serial } => self.revoke_credentials(holder, *min_serial),
            Command::StartSnapshotOperation { volume_id, previous_operation_id, command } => {
                self.start_snapshot_operation(*volume_id, *previous_operation_id, command)
            }
            Command::FinishSnapshotOperation(report) => self.finish_snapshot_operation(report),
            Command::AddReader { volume_id, gateway_id } => self.add_reader(*volume_id, *gateway_id),
            Command::CloneVolume(command) => self.clone_volume(command),
            Command::AbandonClone { volume_id } => self.abandon_clone(*volume_id),
            Command::DeleteVolume { volume_id } => self.delete_volume(*volume_id),
            Command::StartElection { volume_id, epoch, cause } => self.start_election(*volume_id, *epoch, *cause),
            Command::Elect { winner, reports } => self.elect_primary(winner, reports),
            Command::SurrenderVote { volume_id, replica_id, revision } => {
                self.surrender_vote(*volume_id, *replica_id, *revision)
            }
            Command::ProposeMembers { sender, proposal } => self.resolve_proposal(*sender, proposal),
            Command::PlaceLearner { volume_id, config_version, server_id } => {
                self.place_learner(self.copy_at_version(*volume_id, *config_version)?, *server_id)
            }
            Command::RemoveLearner { volume_id, config_version, replica_id } => {
                self.remove_learner(self.copy_at_version(*volume_id, *config_version)?, *replica_id, "not needed")
            }
            Command::StartSession { volume_id, config_version, replica_id, source } => {
                self.start_session(self.copy_at_version(*volume_id, *config_version)?, *replica_id, *source)
            }
            Command::EndSession { volume_id, replica_id, session, reason, has_progressed } => {
                self.end_session(*volume_id, *replica_id, *session, reason, *has_progressed)
            }
            Command::Attach { gateway_id, boot_id, request_id, name, is_forced } => {
                self.attach_volume(*gateway_id, *boot_id, *request_id, name, *is_forced)
            }
            Command::TakeOver { volume_id, standby_generation } => {
                self.take_over_volume(*volume_id, *standby_generation)
            }
            Command::UpdateVolume { volume_id, previous_token, token, update } => {
                self.update_volume(*volume_id, [*previous_token, *token], update)
            }
            Command::FinishResize { volume_id, size_bytes } => self.finish_resize(*volume_id, *size_bytes),
            Command::Detach { volume_id, generation } => self.detach_volume(*volume_id, *generation),
            Command::SetRebuildLimits { previous_version, limits } => (*previous_version == self.state.limits_version)
                .then(|| {
                    self.state.limits = *limits;
                    self.state.limits_version += 1;
                }),
        }
    }

    fn copy_volume(&self, volume_id: VolumeId) -> Option<VolumeRecord> {
        self.state.volumes.get(&volume_id).cloned()
    }

    fn copy_at_version(&self, volume_id: VolumeId, config_version: ConfigVersion) -> Option<VolumeRecord> {
        self.copy_volume(volume_id).filter(|record| record.config.config_version == config_version)
    }

    /// Returns a value greater than every revision that was ever published.
    fn allocate_id(&mut self) -> u64 {
        self.state.revision.0 += 1;
        self.state.revision.0
    }

    /// Stores `record` under a new revision.
    fn publish_volume(&mut self, mut record: VolumeRecord) -> Option<()> {
        let volume_id = record.config.volume_id;
        let previous_config = self.remove_volume(volume_id).map(|previous| previous.config);
        record.config.revision = Revision(self.allocate_id());
        let config = &record.config;
        record.replicas.retain(|id, _| config.iter_locations().any(|location| location.replica_id == *id));
        self.update_loads(&record, true);
        if !record.is_settled() {
            self.state.unsettled_volumes.insert(volume_id);
        }
        self.state.volumes.insert(volume_id, record);
        self.applied.changes.push(VolumeChange { volume_id, previous_config });
        Some(())
    }

    fn remove_volume(&mut self, volume_id: VolumeId) -> Option<VolumeRecord> {
        let record = self.state.volumes.remove(&volume_id)?;
        self.update_loads(&record, false);
        self.state.unsettled_volumes.remove(&volume_id);
        Some(record)
    }

    fn update_loads(&mut self, record: &VolumeRecord, is_added: bool) {
        let config = &record.config;
        let fingerprint = config.compute_fingerprint();
        let active_learner = config.learners.iter().find(|learner| learner.session_id.is_some());
        let source = active_learner.and_then(|learner| config.find_source_location(learner));
        let adjust = |total: &mut u64, amount: u64| if is_added { *total += amount } else { *total -= amount };
        for location in config.iter_locations() {
            let load = &mut self.state.servers.get_mut(&location.server_id).expect("a server keeps its record").load;
            if is_added {
                load.volumes.insert(config.volume_id);
            } else {
                load.volumes.remove(&config.volume_id);
            }
            load.config_fingerprint ^= fingerprint;
            adjust(&mut load.provisioned_bytes, config.size_bytes);
            if record.is_primary(location.replica_id) {
                adjust(&mut load.primary_count, 1);
            }
            adjust(&mut load.source_count, (source == Some(location)).into());
            if let Some(learner) = config.find_learner(location.replica_id) {
                adjust(&mut load.learner_count, 1);
                adjust(&mut load.target_count, learner.session_id.is_some().into());
            }
        }
    }

    fn log_event(
        &mut self,
        kind: EventKind,
        volume: Option<&str>,
        server: Option<ServerId>,
        detail: String,
    ) -> &mut Event {
        let state = &mut *self.state;
        *state.event_counts.entry(kind).or_default() += 1;
        let event = Event {
            sequence: state.events.back().map_or(1, |event| event.sequence + 1),
            revision: state.revision,
            unix_milliseconds: state.unix_milliseconds,
            volume: volume.map(str::to_owned),
            kind,
            server: server.map(|server_id| state.get_server_name(server_id).to_owned()),
            detail,
            proof: None,
        };
        if state.events.len() == EVENT_CAPACITY {
            state.events.pop_front();
        }
        state.events.push_back(event);
        state.events.back_mut().expect("an event was just pushed")
    }

    fn log_replica_event(
        &mut self,
        kind: EventKind,
        record: &VolumeRecord,
        replica_id: ReplicaId,
        detail: String,
    ) -> &mut Event {
        self.log_event(kind, Some(&record.config.name), record.find_server(replica_id), detail)
    }
}
