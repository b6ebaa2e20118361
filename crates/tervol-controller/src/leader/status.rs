//! Read-only answers of the API.

use tervol_protocol::{Learner, ReplicaLocation, ServerId, Session, Timestamp};

use super::Leader;
use super::conditions::RepairStage;
use super::maintenance::find_stop_blocker;
use super::view::VolumeView;
use crate::api::{
    ApiError, AttachmentStatus, ClusterStatus, Health, RebuildLimits, RebuildStatus, ReplicaState, ReplicaStatus,
    ServerDetails, ServerMode, ServerPage, ServerStatus, VerifyStatus, VolumePage, VolumeStatus,
};
use crate::{ClusterState, ServerRecord, VolumeRecord};

const MAX_DEGRADED_VOLUME_COUNT: usize = 200;
const MAX_PAGE_SIZE: usize = 1000;

pub struct StatusReader<'a> {
    pub(super) now: Timestamp,
    pub(super) state: &'a ClusterState,
    pub(super) leader: &'a Leader,
}

impl<'a> StatusReader<'a> {
    pub(crate) fn new(now: Timestamp, state: &'a ClusterState, leader: &'a Leader) -> Self {
        Self { now, state, leader }
    }

    /// Visits the servers, the running rebuilds, and the volumes that have changed since they were last reconciled.
    pub fn get_cluster_status(&self) -> ClusterStatus {
        self.leader.refresh_conditions(self.now, self.state);
        let conditions = self.leader.conditions.borrow();
        let servers = self.state.get_servers().values().zip(self.leader.servers.iter_observations());
        let online_server_count = servers.filter(|(record, server)| is_listed(record) && server.is_online()).count();
        let count_volumes = |expected| conditions.count_volumes(|condition| condition.health.0 == expected);
        ClusterStatus {
            health: conditions.groups.keys().next().map_or(Health::Healthy, |condition| condition.health.0),
            leader: String::new(),
            controllers: Vec::new(),
            server_count: self.state.get_servers().values().filter(|record| is_listed(record)).count(),
            online_server_count,
            volume_count: self.state.get_volumes().len(),
            degraded_volume_count: count_volumes(Health::Degraded),
            unavailable_volume_count: count_volumes(Health::Unavailable),
            rebuild_count: conditions.count_volumes(|condition| condition.stage == RepairStage::Rebuilding),
            repair: self.summarize_repair(&conditions),
            offline_servers: self.list_offline_servers(),
            event_counts: self.state.get_event_counts().clone(),
            degraded_volumes: (conditions.groups.values().flat_map(|group| &group.volume_ids))
                .take(MAX_DEGRADED_VOLUME_COUNT)
                .map(|volume_id| self.describe_volume(&self.state.get_volumes()[volume_id]))
                .collect(),
        }
    }

    pub fn list_servers(&self, after: &str, limit: usize) -> ServerPage {
        let mut records: Vec<_> = (self.state.get_servers().iter())
            .filter(|(_, record)| is_listed(record) && record.registration.name.as_str() > after)
            .collect();
        records.sort_unstable_by_key(|(_, record)| &record.registration.name);
        let page = records.iter().take(limit.clamp(1, MAX_PAGE_SIZE));
        let servers: Vec<_> = page.map(|(server_id, record)| self.describe_server(**server_id, record)).collect();
        let next_after = records.get(servers.len()).and(servers.last()).map(|server| server.name.clone());
        ServerPage { servers, next_after }
    }

    pub fn get_server(&self, name: &str) -> Result<ServerDetails, ApiError> {
        let server_id = ServerId::from_name(name);
        let record =
            self.state.get_servers().get(&server_id).ok_or_else(|| ApiError::UnknownServer { name: name.into() })?;
        let volume_ids = &record.load.volumes;
        let stop_blocker = if record.mode == ServerMode::Maintenance || volume_ids.is_empty() {
            volume_ids
                .iter()
                .find_map(|id| find_stop_blocker(&self.build_view(&self.state.get_volumes()[id]), server_id))
        } else {
            Some(format!("the server has replica_count={} and is not in maintenance", volume_ids.len()))
        };
        let placement_error = volume_ids.iter().find_map(|volume_id| {
            let reason = self.leader.trackers.get(volume_id)?.repair.placement_error.clone()?;
            let name = self.state.get_volumes()[volume_id].config.name.clone();
            Some(ApiError::PlacementImpossible { name, reason }.to_string())
        });
        Ok(ServerDetails { status: self.describe_server(server_id, record), stop_blocker, placement_error })
    }

    pub(super) fn describe_server(&self, server_id: ServerId, record: &ServerRecord) -> ServerStatus {
        let server = self.leader.servers.get_observation(server_id);
        ServerStatus {
            name: record.registration.name.clone(),
            mode: record.mode,
            address: record.registration.address.clone(),
            host: record.registration.host.clone(),
            rack: record.registration.rack.clone(),
            is_online: server.is_online(),
            is_disk_full: server.is_disk_full,
            is_disk_stalled: server.is_disk_stalled,
            is_slow: server.is_slow(),
            capacity_bytes: server.capacity_bytes,
            free_bytes: server.free_bytes,
            provisioned_bytes: record.load.provisioned_bytes,
            replica_count: record.load.volumes.len(),
            primary_count: record.load.primary_count as usize,
        }
    }

    pub fn get_volume(&self, name: &str) -> Result<VolumeStatus, ApiError> {
        let record = self.state.find_volume(name).ok_or_else(|| ApiError::UnknownVolume { name: name.to_owned() })?;
        Ok(self.describe_volume(record))
    }

    pub fn list_snapshots(&self, name: &str) -> Result<Vec<crate::api::SnapshotStatus>, ApiError> {
        let record = self.state.find_volume(name).ok_or_else(|| ApiError::UnknownVolume { name: name.to_owned() })?;
        Ok(record.registry.snapshots.iter().map(super::snapshots::describe_snapshot).collect())
    }

    pub fn list_volumes(&self, after: &str, limit: usize) -> VolumePage {
        let mut records = self.state.iter_volumes_after(after);
        let page = records.by_ref().take(limit.clamp(1, MAX_PAGE_SIZE));
        let volumes: Vec<_> = page.map(|record| self.describe_volume(record)).collect();
        let next_after = records.next().and(volumes.last()).map(|volume| volume.name.clone());
        VolumePage { volumes, next_after }
    }

    pub fn get_rebuild_limits(&self) -> RebuildLimits {
        self.state.get_limits()
    }

    pub fn get_recovery_plan(&self, plan_id: u64) -> Result<crate::api::RecoveryStatus, ApiError> {
        Ok(self.leader.recoveries.get(&plan_id).ok_or(ApiError::UnknownRecoveryPlan { plan_id })?.status.clone())
    }

    pub fn get_verification(&self, verify_id: u64) -> Result<VerifyStatus, ApiError> {
        let verification =
            self.leader.verifications.get(&verify_id).ok_or(ApiError::UnknownVerification { verify_id })?;
        Ok(verification.status.clone())
    }

    pub(super) fn build_view(&self, record: &'a VolumeRecord) -> VolumeView<'a> {
        VolumeView::new(self.now, self.leader.options, self.state, record, &self.leader.servers)
    }

    pub(super) fn describe_volume(&self, record: &'a VolumeRecord) -> VolumeStatus {
        let (config, view) = (&record.config, self.build_view(record));
        let describe_replica = |location: &ReplicaLocation, is_available: bool, state| ReplicaStatus {
            server: self.state.get_server_name(location.server_id).to_owned(),
            state: if is_available { state } else { ReplicaState::Offline },
            replica_id: location.replica_id,
            proof: record.replicas.get(&location.replica_id).and_then(|replica| replica.proof).map(Into::into),
        };
        let members = (config.members.iter())
            .map(|member| describe_replica(&member.location, view.is_in_sync(member), ReplicaState::InSync));
        let learners = config.learners.iter().map(|Learner { location, .. }| {
            describe_replica(location, view.get_server(location).is_online(), ReplicaState::Rebuilding)
        });
        let tracker = self.leader.trackers.get(&config.volume_id);
        VolumeStatus {
            name: config.name.clone(),
            volume_id: config.volume_id,
            size_bytes: config.size_bytes,
            pending_size_bytes: config.pending_size_bytes,
            used_bytes: view.find_used_bytes(),
            limits: config.limits,
            reserved_gateway: record.reserved_gateway.clone(),
            handoff_gateway: record.handoff_gateway.clone(),
            health: view.compute_health(),
            epoch: config.epoch,
            primary: record.find_primary_server().map(|server_id| self.state.get_server_name(server_id).to_owned()),
            replicas: members.chain(learners).collect(),
            rebuilds: config.learners.iter().filter_map(|learner| self.describe_rebuild(record, learner)).collect(),
            attachment: config.attachment.map(|attachment| AttachmentStatus {
                gateway_id: format!("{:x}", attachment.gateway_id.0),
                generation: attachment.generation.0,
            }),
            placement_error: tracker.and_then(|tracker| tracker.repair.placement_error.clone()),
        }
    }

    fn describe_rebuild(&self, record: &VolumeRecord, learner: &Learner) -> Option<RebuildStatus> {
        let session = Session { epoch: record.config.epoch, id: learner.session_id? };
        let tracker = self.leader.trackers.get(&record.config.volume_id);
        let progress = tracker.and_then(|tracker| tracker.repair.find_progress(session));
        Some(RebuildStatus {
            server: self.state.get_server_name(learner.location.server_id).to_owned(),
            source: self.state.get_server_name(record.config.find_source_location(learner)?.server_id).to_owned(),
            replica_id: learner.location.replica_id,
            session_id: format!("{:x}", session.id.0),
            state: progress.map(|progress| progress.report.state).unwrap_or_default(),
            bytes_per_second: progress.map_or(0, |progress| progress.transfer_rate as u64),
            remaining_seconds: progress.and_then(|progress| progress.estimate_remaining_seconds()),
        })
    }
}

/// A removed server keeps its record, so that its name stays unusable until the operator activates it again.
pub(super) fn is_listed(record: &ServerRecord) -> bool {
    record.mode != ServerMode::Removed || !record.load.volumes.is_empty()
}
