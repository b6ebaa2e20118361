//! The execution of one command, and the indexes and events that follow from it.

use tervol_protocol::{AttachError, ConfigVersion, ReplicaId, Revision, ServerId, VolumeConfig, VolumeId};

use super::{ClusterState, Command, VolumeRecord};
use tervol_api::{Event, EventKind};

/// The effects of one command that the leader must publish.
#[derive(Debug, Default)]
pub struct Applied {
    pub changes: Vec<VolumeChange>,
    pub registered_server: Option<ServerId>,
    pub is_resumed: bool,
    pub attach_result: Option<Result<VolumeConfig, AttachError>>,
}

#[derive(Debug)]
pub struct VolumeChange {
    pub volume_id: VolumeId,
    pub previous_config: Option<VolumeConfig>,
}

/// Handlers edit a copy of a record and publish it, and return `None` when a
/// precondition fails.
pub(super) struct Transaction<'a> {
    pub state: &'a mut ClusterState,
    pub applied: Applied,
}

impl Transaction<'_> {
    pub(super) fn execute(&mut self, command: &Command) -> Option<()> {
        self.state.validate_quotas(command).ok()?;
        self.state.validate_mirrored_command(command).ok()?;
        match command {
            Command::ChangeMirror { name, request } => self.change_mirror(name, request),
            Command::SetTenant { name, quota } => self.set_tenant(name, quota.clone()),
            Command::Attributed { .. } => self.execute_with_actor(command),
            Command::ExecuteOnce { token, command } => self.execute_once(*token, command),
            Command::RecordToken { token } => self.record_token(*token),
            Command::LogRepair { server_id, report } => self.log_repair(*server_id, report),
            Command::Release { gateway_id, release } => self.release_attachment(*gateway_id, release),
            Command::InitializeCluster { cluster_id } => {
                self.state.cluster_id.get_or_insert(*cluster_id);
                Some(())
            }
            Command::FinalizeUpgrade { version } => self.finalize_upgrade(*version),
            Command::AdvanceRevision => {
                self.allocate_id();
                Some(())
            }
            Command::LogControllerChange { name, is_added } => {
                let kind = if *is_added { EventKind::ControllerAdded } else { EventKind::ControllerRemoved };
                self.log_event(kind, None, None, format!("controller={name}"));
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
            Command::Register { registration, previous_boot_id, previous_wal_positions } => {
                self.register_server(registration, *previous_boot_id, previous_wal_positions)
            }
            Command::RecordWalPositions(positions) => self.record_wal_positions(positions),
            Command::RecordPartialWalRevisions { positions, revisions } => {
                self.record_wal_positions(positions);
                self.record_partial_wal_revisions(revisions)
            }
            Command::CreateVolume { name, size_bytes, token, servers, revision, import_token, pool } => {
                servers.iter().all(|server_id| self.state.is_in_pool(*server_id, pool)).then_some(())?;
                self.create_volume(name, *size_bytes, *token, servers, *revision, *import_token)
            }
            Command::AddGrant { gateway_id, gateway, pattern } => self.add_grant(*gateway_id, gateway, pattern),
            Command::RemoveGrant { gateway_id, pattern } => {
                self.remove_retained_grants(*gateway_id, pattern).or(self.remove_grant(*gateway_id, pattern))
            }
            Command::ExecuteUnlessHeld { gateway_id, pattern, command } => {
                self.execute_unless_held(*gateway_id, pattern.as_deref(), command)
            }
            Command::RevokeGateway { gateway, min_serial } => self.revoke_gateway(gateway, *min_serial),
            Command::RevokeCredentials { holder, min_serial } => self.revoke_credentials(holder, *min_serial),
            Command::ReserveGeneration { holder, serial } => self.reserve_generation(holder, *serial),
            Command::StartSnapshotOperation { volume_id, previous_operation_id, command } => {
                self.start_snapshot_operation(*volume_id, *previous_operation_id, command)
            }
            Command::FinishSnapshotOperation(report) => self.finish_snapshot_operation(report),
            Command::AddReader { volume_id, gateway_id } => self.add_reader(*volume_id, *gateway_id),
            Command::CloneVolume(command) => self.clone_volume(command),
            Command::StartGroupOperation(members) => self.start_group_operation(members),
            Command::AbortSnapshotGroup { group_id } => self.abort_late_group(*group_id),
            Command::CloneGroup(commands) => self.clone_group(commands),
            Command::RecordCloneReport { volume_id, report } => self.record_clone_report(*volume_id, *report),
            Command::ReplaceClone { volume_id, clone } => self.replace_clone(*volume_id, clone),
            Command::FinishImports(completions) => self.finish_imports(completions),
            Command::AbandonClone { volume_id } => self.abandon_clone(*volume_id),
            Command::DeleteVolume { volume_id, with_snapshots } => self.delete_volume(*volume_id, *with_snapshots),
            Command::RetainVolume { volume_id, config_revision, with_snapshots } => {
                self.retain_volume(*volume_id, *config_revision, *with_snapshots)
            }
            Command::RestoreVolume { retention_id, name } => self.restore_volume(*retention_id, name),
            Command::Purge { retention_id, cause } => self.purge_item(*retention_id, *cause),
            Command::AdvanceRetentionClock { clock_seconds } => self.advance_retention_clock(*clock_seconds),
            Command::SetRetention { previous_version, settings } => {
                self.set_retention_settings(*previous_version, *settings)
            }
            Command::SetWitnesses { previous_revision, server_ids } => {
                self.set_witnesses(*previous_revision, server_ids)
            }
            Command::ReleasePreviousWitnesses { revision } => self.release_previous_witnesses(*revision),
            Command::ResumeWithoutServers { previous_revision, omitted_ids } => {
                self.resume_without_servers(*previous_revision, omitted_ids)
            }
            Command::ResumeVolumes(volumes) => {
                volumes.iter().for_each(|(volume_id, epoch)| _ = self.resume_volume(*volume_id, *epoch));
                Some(())
            }
            Command::LockVolumes => self.lock_volumes(),
            Command::UnlockVolumes { timeline_id, volumes } => (*timeline_id == self.state.find_newest_timeline_id())
                .then(|| volumes.iter().for_each(|(id, is_absent)| _ = self.unlock_volume(*id, *is_absent))),
            Command::Recover(command) => self.execute_recovery_command(command),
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
            Command::RecordKeptMember { volume_id, epoch, replica_id, is_kept } => {
                self.record_kept_member(*volume_id, *epoch, *replica_id, *is_kept)
            }
            Command::ReleaseRetainedReplicas { volume_id, config_version } => {
                self.release_retained_replicas(self.copy_at_version(*volume_id, *config_version)?)
            }
            Command::StartSession { volume_id, config_version, replica_id, source } => {
                self.start_session(self.copy_at_version(*volume_id, *config_version)?, *replica_id, *source)
            }
            Command::EndSession { volume_id, replica_id, session, reason, has_progressed } => {
                self.end_session(*volume_id, *replica_id, *session, reason, *has_progressed)
            }
            Command::HoldRegions { volume_id, held_regions } => self.hold_regions(*volume_id, held_regions),
            Command::ReleaseHeldRange { volume_id, epoch, range } => self.release_held_range(*volume_id, *epoch, range),
            Command::Attach(command) => self.attach_volume(command),
            Command::StartTimeline { timeline_id } => self.start_timeline(*timeline_id),
            Command::RecordSerial { holder, serial } => self.record_serial(holder, *serial),
            Command::RecordApiClient { holder } => self.record_api_client(holder),
            Command::TakeOver { volume_id, standby_generation } => {
                self.take_over_volume(*volume_id, *standby_generation)
            }
            Command::UpdateVolume { volume_id, previous_token, token, update } => {
                self.state.validate_gateway(&self.state.volumes.get(volume_id)?.config.name, update).ok()?;
                self.update_volume(*volume_id, [*previous_token, *token], update)
            }
            Command::FinishResize { volume_id, size_bytes } => self.finish_resize(*volume_id, *size_bytes, false),
            Command::CommitResize { volume_id, size_bytes } => self.finish_resize(*volume_id, *size_bytes, true),
            Command::ConfirmResize { volume_id, size_bytes } => self.confirm_resize(*volume_id, *size_bytes),
            Command::Detach { volume_id, generation } => {
                let record = self.end_attachment(*volume_id, *generation)?;
                self.publish_volume(record)
            }
            Command::UpdateWriter { volume_id, generation, update } => {
                self.update_writer(*volume_id, *generation, update)
            }
            Command::RecordOutages(outages) => {
                self.state.outages.clone_from(outages);
                Some(())
            }
            Command::RecordOfflineGateways(gateway_ids) => {
                self.state.offline_gateway_ids.clone_from(gateway_ids);
                Some(())
            }
            Command::SetPendingBalance(scope) => {
                self.state.pending_balance = *scope;
                Some(())
            }
            Command::SetSpaceLimits { previous_version, limits } => self.set_space_limits(*previous_version, *limits),
            Command::SetSlowFlag { server_id, delay } => self.set_slow_flag(*server_id, *delay),
            Command::LogThrottle { volume_id, throttle } => self.log_throttle(*volume_id, *throttle),
            Command::LogSpaceLevel { server_id, level, free_bytes } => {
                self.log_space_level(*server_id, *level, *free_bytes)
            }
            Command::SetRebuildLimits { previous_version, limits } => (*previous_version == self.state.limits_version)
                .then(|| {
                    self.state.limits = *limits;
                    self.state.limits_version += 1;
                }),
        }
    }

    pub(super) fn copy_volume(&self, volume_id: VolumeId) -> Option<VolumeRecord> {
        self.state.volumes.get(&volume_id).cloned()
    }

    pub(super) fn copy_at_version(&self, volume_id: VolumeId, config_version: ConfigVersion) -> Option<VolumeRecord> {
        self.copy_volume(volume_id).filter(|record| record.config.config_version == config_version)
    }

    /// Returns a value greater than every revision that was ever published.
    pub(super) fn allocate_id(&mut self) -> u64 {
        self.state.revision.0 += 1;
        self.state.revision.0
    }

    /// Stores `record` under a new revision.
    pub(super) fn publish_volume(&mut self, mut record: VolumeRecord) -> Option<()> {
        self.resolve_handoff(&mut record);
        self.finish_resolution(&mut record);
        self.renew_resolved_snapshots(&mut record);
        let volume_id = record.config.volume_id;
        let previous = self.remove_volume(volume_id);
        let had_fence = previous.as_ref().is_some_and(|previous| previous.fences.may_have_any_fence());
        let previous_config = previous.map(|previous| previous.config);
        record.config.revision = Revision(self.allocate_id());
        record.config.timeline_id = self.state.find_timeline_id(record.config.revision).unwrap_or_default();
        if let Some(previous) = previous_config.as_ref().filter(|_| self.state.has_corrected_transitions()) {
            record.track_writers(previous);
        }
        let has_same_activity = |previous: &VolumeConfig| {
            let config = &record.config;
            (previous.attachment, previous.snapshot_operation, previous.pending_size_bytes, &previous.members)
                == (config.attachment, config.snapshot_operation, config.pending_size_bytes, &config.members)
                && previous.standby == config.standby
        };
        if record.activity_revision.is_none() || !previous_config.as_ref().is_some_and(has_same_activity) {
            record.activity_revision = Some(record.config.revision);
        }
        record.config.has_unfinished_import = record.import_token.is_some();
        self.inherit_recovered_name(&mut record);
        record.config.has_had_fence |=
            (had_fence || record.fences.may_have_any_fence()) && self.state.has_corrected_transitions();
        record.update_retained_replicas(previous_config.as_ref(), self.state.cluster_version);
        let config = &record.config;
        record.replicas.retain(|id, _| config.iter_locations().any(|location| location.replica_id == *id));
        self.update_loads(&record, true);
        self.state.retention.index_volume(&record);
        self.state.snapshot_groups.index_volume(&record);
        self.state.clone_links.extend(record.find_clone_link());
        if record.is_settled() {
            self.state.event_log.repairing_volume_ids.remove(&volume_id);
        } else {
            self.state.unsettled_volumes.insert(volume_id);
        }
        self.state.volumes.insert(volume_id, record);
        self.applied.changes.push(VolumeChange { volume_id, previous_config });
        Some(())
    }

    pub(super) fn remove_volume(&mut self, volume_id: VolumeId) -> Option<VolumeRecord> {
        let record = self.state.volumes.remove(&volume_id)?;
        self.update_loads(&record, false);
        self.state.retention.unindex_volume(&record);
        self.state.snapshot_groups.unindex_volume(&record);
        if let Some(link) = record.find_clone_link() {
            self.state.clone_links.remove(&link);
        }
        self.state.unsettled_volumes.remove(&volume_id);
        Some(record)
    }

    fn update_loads(&mut self, record: &VolumeRecord, is_added: bool) {
        let config = &record.config;
        let fingerprint = config.compute_fingerprint();
        let active_learner = config.learners.iter().find(|learner| learner.session_id.is_some());
        let source = active_learner.and_then(|learner| config.find_source_location(learner));
        let adjust = |total: &mut u64, amount: u64| if is_added { *total += amount } else { *total -= amount };
        for replica in &config.retained_replicas {
            let load = &mut self.state.servers.get_mut(&replica.server_id).expect("a server keeps its record").load;
            match is_added {
                true => load.retained_replicas.insert(replica.replica_id, config.volume_id),
                false => load.retained_replicas.remove(&replica.replica_id),
            };
        }
        for location in config.iter_locations() {
            let load = &mut self.state.servers.get_mut(&location.server_id).expect("a server keeps its record").load;
            if is_added {
                load.volumes.insert(config.volume_id);
            } else {
                load.volumes.remove(&config.volume_id);
            }
            load.config_fingerprint ^= fingerprint;
            adjust(&mut load.provisioned_bytes, if record.is_deleted() { 0 } else { config.size_bytes });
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

    pub(super) fn log_event(
        &mut self,
        kind: EventKind,
        volume: Option<&str>,
        server: Option<ServerId>,
        detail: String,
    ) -> &mut Event {
        let state = &mut *self.state;
        *state.event_counts.entry(kind).or_default() += 1;
        let event = Event {
            is_fault: state.classify_event(kind, None),
            sequence: state.event_log.get_next_sequence(),
            revision: state.revision,
            unix_milliseconds: state.unix_milliseconds,
            volume: volume.map(str::to_owned),
            kind,
            server: server.map(|server_id| state.get_server_name(server_id).to_owned()),
            detail,
            proof: None,
            actor: None,
            is_administrative: false,
        };
        state.event_log.push_event(event)
    }

    pub(super) fn log_replica_event(
        &mut self,
        kind: EventKind,
        record: &VolumeRecord,
        replica_id: ReplicaId,
        detail: String,
    ) -> &mut Event {
        self.log_volume_event(kind, record, record.find_server(replica_id), detail)
    }

    pub(super) fn log_volume_event(
        &mut self,
        kind: EventKind,
        record: &VolumeRecord,
        server: Option<ServerId>,
        detail: String,
    ) -> &mut Event {
        let is_fault = self.state.classify_event(kind, Some(record));
        let event = self.log_event(kind, Some(&record.config.name), server, detail);
        event.is_fault = is_fault;
        event
    }
}
