//! Read-only answers of the API.

use std::cell::OnceCell;

use tervol_protocol::{Learner, NodeId, ReplicaLocation, ServerId, Session, Timestamp};

use super::Leader;
use super::conditions::RepairStage;
use super::maintenance::{
    describe_move_wait, find_move_blocker, find_retained_blocker, find_stop_blocker, find_unclaimed_blocker,
};
use super::snapshots::describe_snapshot;
use super::view::VolumeView;
use crate::{ClusterState, ServerRecord, VolumeRecord};
use tervol_api::{
    ApiError, AttachmentStatus, ClusterStatus, Health, RebuildLimits, RebuildStatus, RepairSummary, ReplicaState,
    ReplicaStatus, ServerDetails, ServerMode, ServerPage, ServerStatus, VerifyStatus, VolumePage, VolumeStatus,
};

const MAX_DEGRADED_VOLUME_COUNT: usize = 200;
const MAX_MAINTENANCE_SERVER_COUNT: usize = 200;
const MAX_PAGE_SIZE: usize = 1000;

pub struct StatusReader<'a> {
    pub(super) now: Timestamp,
    pub(super) state: &'a ClusterState,
    pub(super) leader: &'a Leader,
    /// The lists of volumes, snapshot groups and retained items omit what this tenant does not own.
    pub(crate) tenant: Option<&'a str>,
    repair_summary: OnceCell<RepairSummary>,
}

impl<'a> StatusReader<'a> {
    pub(crate) fn new(now: Timestamp, state: &'a ClusterState, leader: &'a Leader) -> Self {
        Self { now, state, leader, tenant: None, repair_summary: OnceCell::new() }
    }

    fn get_repair_summary(&self) -> &RepairSummary {
        self.repair_summary.get_or_init(|| {
            self.leader.volumes.refresh_conditions(self.leader.observe_cluster(self.now, self.state));
            self.summarize_repair(&self.leader.volumes.get_conditions())
        })
    }

    /// Visits the servers, the running rebuilds, and the volumes that have changed since they were last reconciled.
    pub fn get_cluster_status(&self) -> ClusterStatus {
        let repair = self.get_repair_summary().clone();
        let conditions = self.leader.volumes.get_conditions();
        let servers = self.state.get_servers().values().zip(self.leader.servers.iter_observations());
        let online_server_count = servers.filter(|(record, server)| is_listed(record) && server.is_online()).count();
        let count_volumes = |expected| conditions.count_volumes(|condition| condition.health.0 == expected);
        let health = conditions.groups.keys().next().map_or(Health::Healthy, |condition| condition.health.0);
        let maintenance_servers: std::collections::BTreeSet<_> = (self.state.get_servers().values())
            .filter(|record| record.mode == ServerMode::Maintenance)
            .map(|record| &record.registration.name)
            .collect();
        ClusterStatus {
            health: if self.are_volumes_missing() { Health::Unavailable } else { health },
            state_problem: self.leader.gate.describe_problem(self.state),
            witness_problem: self.describe_witness_problem().filter(|_| self.leader.has_authority()),
            leader: String::new(),
            controllers: Vec::new(),
            cluster_version: self.state.get_cluster_version().0,
            refused_nodes: Vec::new(),
            expiring_credentials_count: 0,
            expiring_credentials: Vec::new(),
            server_count: self.state.get_servers().values().filter(|record| is_listed(record)).count(),
            online_server_count,
            volume_count: self.state.count_live_volumes(),
            degraded_volume_count: count_volumes(Health::Degraded),
            unavailable_volume_count: count_volumes(Health::Unavailable),
            verifying_volume_count: count_volumes(Health::Verifying),
            verification: self.summarize_verification(&conditions),
            incomplete_volume_count: conditions
                .count_volumes(|condition| condition.is_incomplete && condition.health.0 == Health::Healthy),
            converting_volume_count: (self.leader.servers.iter_observations().filter(|server| server.is_online()))
                .flat_map(|server| server.reports.values())
                .filter(|report| report.checksum_conversion.is_some())
                .count(),
            rebuild_count: conditions.count_volumes(|condition| condition.stage == RepairStage::Rebuilding),
            repair,
            space: self.summarize_space(&conditions),
            offline_servers: self.list_offline_servers(),
            maintenance_server_count: maintenance_servers.len(),
            maintenance_servers: maintenance_servers.into_iter().take(MAX_MAINTENANCE_SERVER_COUNT).cloned().collect(),
            offline_gateways: self.count_volumes_of_offline_gateways(),
            mirrors: Default::default(),
            event_counts: self.state.get_event_counts().clone(),
            degraded_volumes: (conditions.groups.values().flat_map(|group| &group.volume_ids))
                .take(MAX_DEGRADED_VOLUME_COUNT)
                .map(|volume_id| self.describe_volume(&self.state.get_volumes()[volume_id]))
                .collect(),
        }
    }

    pub(crate) fn get_leadership_duration(&self) -> std::time::Duration {
        self.now - self.leader.servers.get_start_time()
    }

    pub(crate) fn list_connected_nodes(&self) -> Vec<NodeId> {
        let server_ids = self.leader.gate.iter_connected_servers().map(NodeId::Server);
        server_ids.chain(self.leader.gateways.iter_online_ids(self.now).map(NodeId::Gateway)).collect()
    }

    pub fn get_controller_recovery(&self) -> tervol_api::ControllerRecoveryStatus {
        self.leader.gate.describe_recovery(self.state)
    }

    pub(crate) fn are_volumes_missing(&self) -> bool {
        self.leader.gate.are_volumes_missing(self.state)
    }

    /// Returns why no change can be acknowledged, if too many witnesses are offline.
    pub(crate) fn describe_witness_problem(&self) -> Option<String> {
        let server_ids =
            super::witnesses::collect_blocking_witnesses(self.leader.observe_cluster(self.now, self.state));
        (!server_ids.is_empty()).then(|| {
            format!(
                "changes and promotions wait for the offline witnesses {}: start them, or run `tervol server remove` for \
                 each that is lost for good",
                tervol_api::format_server_names(&self.state.list_server_names(server_ids))
            )
        })
    }

    /// Returns the command that unlocks the leader without a proof, or `None` if it is not locked.
    pub fn plan_resumption(&self, omitted_servers: &[String]) -> Result<Option<crate::Command>, ApiError> {
        self.leader.gate.build_resume_command(self.state, omitted_servers)
    }

    /// Returns the command that starts a controller recovery.
    pub fn plan_controller_recovery(
        &self,
        surviving_state: Option<&ClusterState>,
        server_count: usize,
    ) -> Result<crate::RecoveryCommand, ApiError> {
        self.leader.gate.build_start_command(self.state, surviving_state, server_count)
    }

    pub(crate) fn select_surviving_state<'s>(&self, states: &'s [ClusterState]) -> Option<&'s ClusterState> {
        self.leader.gate.select_surviving_state(states)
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
            volume_ids.iter().find_map(|id| {
                let elected_at = self.leader.volumes.find_tracker(*id).and_then(|tracker| tracker.elected_at);
                find_stop_blocker(&self.build_view(&self.state.get_volumes()[id]), elected_at, server_id)
            })
        } else {
            let mut views = volume_ids.iter().map(|id| self.build_view(&self.state.get_volumes()[id]));
            let move_wait = (!record.mode.allows_replicas()).then(|| views.find_map(|view| describe_move_wait(&view)));
            let replica_count = volume_ids.len();
            move_wait
                .flatten()
                .or(Some(format!("the server has replica_count={replica_count} and is not in maintenance")))
        };
        let placement_error = volume_ids.iter().find_map(|volume_id| {
            let reason = self.leader.volumes.find_tracker(*volume_id)?.repair.placement_error.clone()?;
            let name = self.state.get_volumes()[volume_id].config.name.to_string();
            Some(ApiError::PlacementImpossible { name, reason }.to_string())
        });
        let unclaimed_blocker =
            find_unclaimed_blocker(self.state, server_id).or_else(|| find_retained_blocker(self.state, server_id));
        let stop_blocker = stop_blocker.or(unclaimed_blocker.clone()).or_else(|| {
            super::witnesses::find_witness_blocker(self.leader.observe_cluster(self.now, self.state), server_id)
        });
        let placement_error = placement_error.or(unclaimed_blocker).or_else(|| {
            let mut views = volume_ids.iter().map(|id| self.build_view(&self.state.get_volumes()[id]));
            views.find_map(|view| find_move_blocker(&view, record.mode))
        });
        let volumes = volume_ids.iter().map(|id| self.state.get_volumes()[id].config.name.to_string()).collect();
        let waiting_volumes = (volume_ids.iter().map(|id| self.build_view(&self.state.get_volumes()[id])))
            .filter(|view| !view.record.is_deleted())
            .filter(|view| view.find_awaited_voter().is_some_and(|voter| voter.server_id == server_id))
            .map(|view| view.config.name.to_string())
            .collect();
        let list_volumes = |is_listed: &dyn Fn(&VolumeView) -> bool| {
            let views = volume_ids.iter().map(|id| self.build_view(&self.state.get_volumes()[id]));
            views.filter(|view| is_listed(view)).map(|view| view.config.name.to_string()).collect()
        };
        let verification = &self.leader.servers.get_observation(server_id).verification;
        let is_unverified =
            |voter: &ReplicaLocation, view: &VolumeView| voter.server_id == server_id && !view.is_verified(voter);
        Ok(ServerDetails {
            status: self.describe_server(server_id, record),
            stop_blocker,
            placement_error,
            volumes,
            waiting_volumes,
            lagging_volumes: list_volumes(&|view| !super::maintenance::has_caught_up(view, server_id)),
            unverified_volumes: list_volumes(&|view| view.iter_voters().any(|voter| is_unverified(voter, view))),
            damaged_volumes: list_volumes(&|view| verification.damaged_volumes.contains(&view.config.volume_id)),
        })
    }

    /// Returns the names of the attached volumes whose I/O stops if they lose the server.
    pub fn list_dependent_volumes(&self, server_id: ServerId) -> Vec<String> {
        let volume_ids = self.state.get_servers().get(&server_id).into_iter().flat_map(|server| &server.load.volumes);
        let is_dependent = |view: &VolumeView| {
            let members = view.config.members.iter().filter(|member| view.is_in_sync(member));
            // A revoked server counts as online until its connection is closed.
            let server_ids = Vec::from_iter(
                members.map(|member| member.location.server_id).filter(|id| !self.state.is_server_revoked(*id)),
            );
            view.record.iter_client_gateways().next().is_some()
                && server_ids.len() <= 2
                && server_ids.contains(&server_id)
        };
        let views = volume_ids.map(|volume_id| self.build_view(&self.state.get_volumes()[volume_id]));
        views.filter(is_dependent).map(|view| view.config.name.to_string()).collect()
    }

    pub(super) fn describe_server(&self, server_id: ServerId, record: &ServerRecord) -> ServerStatus {
        let server = self.leader.servers.get_observation(server_id);
        ServerStatus {
            name: record.registration.name.clone(),
            mode: record.mode,
            address: record.registration.address.clone(),
            host: super::hosts::get_host_name(record, server).to_owned(),
            own_host: server.host_alias.is_some().then(|| record.registration.host.clone()),
            rack: record.registration.rack.clone(),
            zone: record.registration.zone.clone(),
            pool: record.registration.pool.clone(),
            is_online: server.is_online(),
            boot_generation: record.registration.boot_generation,
            is_disk_full: server.space.is_full(),
            is_disk_stalled: server.is_disk_stalled,
            is_slow: self.leader.servers.performance.is_slow(server_id),
            slow_cause: self.leader.servers.performance.slow_servers.find_cause(server_id),
            capacity_bytes: server.space.get_report().capacity_bytes,
            free_bytes: server.space.get_report().free_bytes,
            reserved_bytes: server.space.get_reserved_bytes(),
            space_level: server.space.get_level(),
            usage: server.space.get_report().usage,
            provisioned_bytes: record.load.provisioned_bytes,
            replica_count: record.load.volumes.len(),
            primary_count: record.load.primary_count as usize,
        }
    }

    pub fn get_volume(&self, name: &str) -> Result<VolumeStatus, ApiError> {
        let record = self.state.find_volume(name).ok_or_else(|| ApiError::UnknownVolume { name: name.to_owned() })?;
        Ok(self.describe_volume(record))
    }

    /// Omits each token that a command other than the one with `update_token` has issued.
    pub fn get_volume_with_own_token(&self, name: &str, update_token: u64) -> Result<VolumeStatus, ApiError> {
        let record = self.state.find_volume(name).ok_or_else(|| ApiError::UnknownVolume { name: name.to_owned() })?;
        let mut volume = self.describe_volume(record);
        for (status, is_standby) in [(&mut volume.token, false), (&mut volume.handoff_token, true)] {
            let issued = record.config.get_writer_record(is_standby).token;
            status.take_if(|_| issued.is_none_or(|issued| issued.update_token != update_token));
        }
        Ok(volume)
    }

    /// Omits each token but the one that `VolumeUpdate::EnsureToken` with `update_token` has issued or found for `gateway`.
    pub fn get_volume_with_kept_token(
        &self,
        name: &str,
        gateway: &str,
        update_token: u64,
    ) -> Result<VolumeStatus, ApiError> {
        let record = self.state.find_volume(name).ok_or_else(|| ApiError::UnknownVolume { name: name.to_owned() })?;
        let is_kept = record.had_token_at_update(tervol_protocol::GatewayId::from_name(gateway), update_token);
        let volume = self.describe_volume(record);
        Ok(VolumeStatus { token: volume.token.filter(|_| is_kept), handoff_token: None, ..volume })
    }

    fn describe_token(&self, record: &VolumeRecord, is_standby: bool) -> Option<tervol_api::TokenStatus> {
        let config = &record.config;
        let issued = config.get_writer_record(is_standby).token?;
        Some(tervol_api::TokenStatus {
            export_name: tervol_protocol::ExportName::from_token(&config.name, issued.token).to_string(),
            gateway: self.state.find_gateway_name(issued.gateway_id).map(str::to_owned),
            is_required: issued.is_required,
            is_exclusive: self.state.is_token_exclusive(record, issued),
            origin: Some(crate::state::get_token_origin(issued)),
            is_issuer_unknown: self.state.is_issuer_unknown(record, issued),
            is_bound: issued.binding.is_some_and(|binding| binding.client.is_some()),
            is_single_connection: issued.binding.is_some_and(|binding| binding.is_single_connection),
            is_spent: issued.binding.is_some_and(|binding| binding.is_spent),
        })
    }

    pub fn list_snapshots(&self, name: &str) -> Result<Vec<tervol_api::SnapshotStatus>, ApiError> {
        let record = self.state.find_volume(name).ok_or_else(|| ApiError::UnknownVolume { name: name.to_owned() })?;
        let space = self.build_view(record).find_space();
        Ok(record.registry.iter_visible_snapshots().map(|snapshot| describe_snapshot(snapshot, space)).collect())
    }

    pub fn list_volumes(&self, after: &str, limit: usize) -> VolumePage {
        self.build_volume_page(self.state.iter_volumes_after(after), limit)
    }

    pub(super) fn build_volume_page(
        &self,
        mut records: impl Iterator<Item = &'a VolumeRecord>,
        limit: usize,
    ) -> VolumePage {
        let page = records.by_ref().take(limit.clamp(1, MAX_PAGE_SIZE));
        let volumes: Vec<_> = page.map(|record| self.describe_volume(record)).collect();
        let next_after = records.next().and(volumes.last()).map(|volume| volume.name.clone());
        VolumePage { volumes, next_after }
    }

    pub fn get_rebuild_limits(&self) -> RebuildLimits {
        self.state.get_limits()
    }

    pub fn get_recovery_plan(&self, plan_id: u64) -> Result<tervol_api::RecoveryStatus, ApiError> {
        self.leader.recoveries.get_status(plan_id)
    }

    pub fn get_verification(&self, verify_id: u64) -> Result<VerifyStatus, ApiError> {
        self.leader.verifications.get_status(verify_id)
    }

    pub(super) fn build_view(&self, record: &'a VolumeRecord) -> VolumeView<'a> {
        VolumeView::new(self.now, self.leader.timeouts, self.state, record, &self.leader.servers)
    }

    pub(super) fn describe_volume(&self, record: &'a VolumeRecord) -> VolumeStatus {
        let config = &record.config;
        let view = self.build_view(record);
        let describe_replica = |location: &ReplicaLocation, state| ReplicaStatus {
            server: self.state.get_server_name(location.server_id).to_owned(),
            state,
            replica_id: location.replica_id,
            proof: record.replicas.get(&location.replica_id).and_then(|replica| replica.proof).map(Into::into),
        };
        let members =
            (config.members.iter()).map(|member| describe_replica(&member.location, view.get_member_state(member)));
        let learners = config.learners.iter().map(|Learner { location, .. }| {
            let is_online = view.get_server(location).is_online();
            describe_replica(location, if is_online { ReplicaState::Rebuilding } else { ReplicaState::Offline })
        });
        let tracker = self.leader.volumes.find_tracker(config.volume_id);
        VolumeStatus {
            name: config.name.to_string(),
            volume_id: config.volume_id,
            size_bytes: self.state.get_confirmed_size_bytes(config),
            pending_size_bytes: Some(config.get_target_size_bytes())
                .filter(|size_bytes| *size_bytes > self.state.get_confirmed_size_bytes(config)),
            creation_unix_milliseconds: config.creation_unix_milliseconds,
            labels: config.labels.clone(),
            pool: config.pool.clone(),
            servers_outside_pool: self.state.list_server_names(self.state.iter_servers_outside_pool(config)),
            used_bytes: self.find_used_bytes(record),
            usage: view.find_space().map(|space| space.usage),
            full_servers: (config.iter_locations())
                .filter(|location| view.get_server(location).space.is_replica_full(config.volume_id))
                .map(|location| self.state.get_server_name(location.server_id).to_owned())
                .collect(),
            is_out_of_space: view.is_out_of_space(),
            limits: config.limits,
            update_id: Some(record.get_update_id()),
            reserved_gateway: record.find_reserved_gateway().map(str::to_owned),
            handoff_gateway: record.find_handoff_gateway().map(str::to_owned),
            token: self.describe_token(record, false),
            handoff_token: self.describe_token(record, true),
            fenced_gateways: (record.fences.iter_gateways())
                .filter_map(|gateway_id| self.state.find_gateway_name(gateway_id).map(str::to_owned))
                .collect(),
            parent: super::snapshots::describe_parent(self.state, record),
            children: (self.state.iter_clones(config.volume_id).filter(|clone| !clone.is_deleted()))
                .map(|clone| clone.config.name.to_string())
                .collect(),
            held_ranges: config
                .held_regions
                .iter_ranges()
                .map(|range| self.state.describe_held_range(record, range))
                .collect(),
            is_resolving: config.resolution.is_some(),
            is_multi_writer: config.is_multi_writer,
            has_rebuild_priority: config.has_rebuild_priority,
            is_protected: record.is_protected,
            is_incomplete: self.state.has_running_import(record),
            mirror: self.state.describe_volume_mirror(record.config.volume_id),
            health: if self.state.has_running_import(record) {
                tervol_api::Health::Unavailable
            } else {
                view.compute_health()
            },
            epoch: config.epoch,
            primary: record.find_primary_server().map(|server_id| self.state.get_server_name(server_id).to_owned()),
            election_wait: tracker
                .filter(|tracker| tracker.election.has_unconfirmed_report(config.epoch))
                .and_then(|_| view.describe_election_wait())
                .or_else(|| view.describe_lock()),
            replicas: members.chain(learners).collect(),
            retained_replicas: (config.retained_replicas.iter())
                .map(|replica| tervol_api::RetainedReplicaStatus {
                    server: self.state.get_server_name(replica.server_id).to_owned(),
                    replica_id: replica.replica_id,
                    requires_discard: replica.requires_discard,
                })
                .collect(),
            needs_recovery: view.needs_recovery(),
            rebuilds: config.learners.iter().filter_map(|learner| self.describe_rebuild(record, learner)).collect(),
            attachment: config.attachment.map(|attachment| AttachmentStatus {
                writer: match config.writer.processes.as_slice() {
                    [] => config.writer.is_token_required().then(|| "the client with the token".into()),
                    processes => Some(Vec::from_iter(processes.iter().map(ToString::to_string)).join(", ")),
                },
                gateway: self.state.find_gateway_name(attachment.gateway_id).map(str::to_owned),
                gateway_id: format!("{:x}", attachment.gateway_id.0),
                generation: attachment.generation.0,
            }),
            checksum_conversion: view.find_report().and_then(|report| report.checksum_conversion),
            throttle: view.find_report().and_then(|report| report.throttle).and_then(|throttle| {
                let server = self.state.get_server_name(record.find_server(throttle.replica_id)?).to_owned();
                Some(tervol_api::ThrottleStatus { cause: throttle.cause, server })
            }),
            io: self.leader.activity.find_io(self.now, config.volume_id),
            placement_error: tracker.and_then(|tracker| tracker.repair.placement_error.clone()),
        }
    }

    fn describe_rebuild(&self, record: &VolumeRecord, learner: &Learner) -> Option<RebuildStatus> {
        let session = Session { epoch: record.config.epoch, id: learner.session_id? };
        let tracker = self.leader.volumes.find_tracker(record.config.volume_id);
        let progress = tracker.and_then(|tracker| tracker.repair.find_progress(session));
        Some(RebuildStatus {
            server: self.state.get_server_name(learner.location.server_id).to_owned(),
            source: self.state.get_server_name(record.config.find_source_location(learner)?.server_id).to_owned(),
            replica_id: learner.location.replica_id,
            session_id: format!("{:x}", session.id.0),
            state: progress.map(|progress| progress.report.state).unwrap_or_default(),
            bytes_per_second: progress.map_or(0, |progress| progress.transfer_rate as u64),
            remaining_seconds: progress.and_then(|progress| {
                // A session speeds up as the others of its target end, which only the total accounts for.
                let total_seconds = self.get_repair_summary().remaining_seconds.unwrap_or(u64::MAX);
                Some(progress.estimate_remaining_seconds(None)?.min(total_seconds))
            }),
        })
    }
}

/// A removed server keeps its record, so that its name stays unusable until the operator activates it again.
pub(super) fn is_listed(record: &ServerRecord) -> bool {
    record.mode != ServerMode::Removed || !record.load.volumes.is_empty()
}
