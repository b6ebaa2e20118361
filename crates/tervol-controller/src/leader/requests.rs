//! Checks the sender of each request and turns it into an observation, a command or a reply.

use tervol_protocol::{
    Attachment, ControlCommand, ControlRequest, GatewayId, Heartbeat, NodeId, RebuildPhase, RebuildSettings, ServerId,
    SessionEndReason, Timestamp, VolumeId, VolumeReport, VolumeSummary,
};

use super::Leader;
use super::claims::compute_demand;
use super::snapshots::send_snapshot_list;
use super::view::VolumeView;
use super::volumes::VolumeTracker;
use crate::state::{AttachCommand, is_proposal_resolved};
use crate::{ClusterState, Command, ElectionCause, VolumeRecord};
use tervol_api::ServerMode;

impl Leader {
    /// The answer lets the server propose evictions, so a leader that would ignore them sends none.
    pub fn answer_ping(&mut self, state: &ClusterState, server_id: ServerId) {
        if self.gate.is_server_accepted(server_id) && !state.is_collecting_inventories() {
            self.outbox.extend([tervol_protocol::NetworkOutput::build_pong(NodeId::Server(server_id))]);
        }
    }

    pub fn handle_request(&mut self, now: Timestamp, state: &ClusterState, source: NodeId, request: ControlRequest) {
        self.servers.monitor.record_receipt(now, source);
        let Some(request) = self.gate.filter_request(now, state, &mut self.outbox, source, request) else { return };
        match (source, request) {
            (NodeId::Server(server_id), ControlRequest::Heartbeat(heartbeat)) => {
                self.handle_heartbeat(now, state, server_id, heartbeat);
            }
            (NodeId::Server(server_id), ControlRequest::Register(registration)) => {
                self.handle_registration(now, state, server_id, registration);
            }
            (NodeId::Server(server_id), ControlRequest::PositionStored { boot_id, position }) => {
                let server = state.get_servers().get(&server_id);
                if server.is_some_and(|server| server.registration.boot_id == boot_id)
                    && state.contains_position(position)
                {
                    self.witnesses.record_stored_revision(server_id, position.revision);
                }
            }
            (NodeId::Server(server_id), request) => {
                let Some(record) = find_volume_id(&request).and_then(|id| state.get_volumes().get(&id)) else { return };
                let is_accepted = self.handle_replica_request(now, state, server_id, record, request).is_some();
                if is_accepted || record.find_replica(server_id).is_none() {
                    return;
                }
                // The sender probably missed an update.
                let is_within_budget = self.config_budget.take_configs(now, self.timeouts.retry_interval, 1);
                if is_within_budget {
                    self.outbox.send_volume(state, source, record.config.volume_id);
                }
            }
            (NodeId::Gateway(gateway_id), request) => self.handle_gateway_request(now, state, gateway_id, request),
            (NodeId::Controller | NodeId::GatewayShard(_), _) => {}
        }
    }

    fn handle_heartbeat(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        server_id: ServerId,
        mut heartbeat: Heartbeat,
    ) {
        let server = state.get_servers().get(&server_id);
        let Some(server) = server.filter(|server| server.registration.boot_id == heartbeat.boot_id) else {
            return self.send_challenge(state, server_id, heartbeat.boot_id);
        };
        let fingerprints = (heartbeat.config_fingerprint, server.load.config_fingerprint);
        let has_missed_update = self.servers.poll_missed_update(now, server_id, fingerprints);
        let has_all_configs = fingerprints.0 == fingerprints.1;
        self.volumes.mark_volumes_dirty(self.servers.take_reported_elections(server_id, has_all_configs));
        if has_missed_update || !heartbeat.has_assignments {
            self.resend_assignments(now, state, server_id);
        }
        if let Some(telemetry) = &heartbeat.telemetry {
            self.record_telemetry(now, state, server_id, telemetry);
        }
        self.store_slow_flag(state, server_id);
        self.log_throttles(now, state, server_id, &heartbeat.volumes);
        let observation = self.servers.get_observation(server_id);
        let reports = &observation.reports;
        let is_first_contact = observation.is_unheard();
        let is_withdrawn = |id: &VolumeId| heartbeat.volumes.iter().all(|report| report.volume_id != *id);
        let withdrawn_ids: Vec<_> = reports.keys().copied().filter(is_withdrawn).collect();
        // In a mass outage most volumes are reported twice per timeout. Only rates depend on repetitions.
        let is_new_report =
            |report: &&VolumeReport| !report.rebuilds.is_empty() || reports.get(&report.volume_id) != Some(report);
        let new_reports: Vec<_> = heartbeat.volumes.iter().filter(is_new_report).collect();
        self.volumes.mark_volumes_dirty(withdrawn_ids);
        for report in new_reports {
            let record = state.get_volumes().get(&report.volume_id);
            let Some(record) = record.filter(|record| record.find_primary_server() == Some(server_id)) else {
                continue;
            };
            self.volumes.mark_volumes_dirty([report.volume_id]);
            for rebuild in &report.rebuilds {
                if record.is_session_current(rebuild.replica_id, rebuild.session) {
                    let VolumeTracker { repair, detector, .. } = self.volumes.mark_dirty(report.volume_id);
                    repair.record_report(now, rebuild);
                    if rebuild.state.phase != RebuildPhase::Starting {
                        detector.record_rebuild_state(rebuild.session.epoch, false);
                    }
                }
            }
        }
        if heartbeat.has_assignments {
            let volume_ids = heartbeat.unconfirmed_volumes.iter().copied().collect();
            self.volumes.mark_volumes_dirty(self.servers.set_unconfirmed_volumes(server_id, volume_ids));
        }
        self.record_verification(state, server_id, &mut heartbeat, has_all_configs);
        self.record_space(now, state, server_id, &mut heartbeat);
        self.record_server_return(now, server_id);
        let has_changed = self.servers.record_heartbeat(now, state, server_id, heartbeat, has_all_configs);
        if has_changed {
            if is_first_contact
                && server.mode == ServerMode::Active
                && self.servers.get_observation(server_id).is_online()
            {
                // A volume that a new leader had no reason to reconcile is settled, and an active server gives none.
                self.volumes.mark_tracked_volumes_dirty(server.load.volumes.iter().copied());
            } else {
                self.mark_server_dirty(state, server_id);
            }
        }
        self.send_verification_priorities(now, state, server_id);
        let limits = state.get_limits();
        let settings = RebuildSettings {
            max_bytes_per_second: limits.max_bytes_per_second,
            is_pacing_enabled: limits.is_pacing_enabled,
            is_coalescing_enabled: limits.is_coalescing_enabled,
            is_source_balancing_enabled: limits.base_source == tervol_api::BaseSource::Auto,
            has_retained_items: self.purger.retaining_servers.contains(&server_id),
            link_bytes_per_second: limits.link_bytes_per_second,
            host_server_count: self.servers.get_observation(server_id).host_server_count,
            has_priority_queues: limits.has_priority_queues,
            is_version_7_enabled: state.has_corrected_transitions(),
        };
        let cluster_version = state.get_cluster_version();
        if self.servers.poll_settings_update(now, server_id, (settings, cluster_version)) {
            let reply = ControlCommand::HeartbeatReply { settings, cluster_version: Some(cluster_version) };
            self.outbox.send(NodeId::Server(server_id), reply);
        }
    }

    fn record_space(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId, heartbeat: &mut Heartbeat) {
        let report = std::mem::take(&mut heartbeat.space);
        if report.is_full != self.servers.get_observation(server_id).space.is_full() {
            self.mark_server_dirty(state, server_id);
        }
        let find_demand = |volume_id| {
            let view = VolumeView::new(now, self.timeouts, state, state.get_volumes().get(&volume_id)?, &self.servers);
            Some((volume_id, compute_demand(&view, server_id)))
        };
        let volume_ids = self.servers.get_observation(server_id).space.iter_arriving_volumes();
        let demands: Vec<_> = volume_ids.filter_map(find_demand).collect();
        let changed_volumes =
            self.servers.get_account_mut(server_id).record_report(report, heartbeat.has_assignments, &demands);
        self.volumes.mark_volumes_dirty(changed_volumes);
        if let Some(command) = self.servers.poll_space_event(now, state, server_id) {
            self.outbox.propose(command);
        }
    }

    /// Must precede the record of the contact, which ends the outage.
    pub(super) fn record_server_return(&mut self, now: Timestamp, server_id: ServerId) {
        if let Some(lost_since) = self.servers.find_observation(server_id).and_then(|server| server.lost_since) {
            self.balancer.record_server_return(now, self.timeouts, now - lost_since);
        }
    }

    /// A server with a new connection has probably lost its updates, so the budget does not apply to it.
    pub(super) fn resend_assignments(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId) {
        let config_count = state.get_servers()[&server_id].load.volumes.len();
        if !self.servers.get_observation(server_id).is_connected {
            return self.outbox.send_assignments(state, server_id);
        }
        let is_within_budget = self.assignment_budget.take_configs(now, self.timeouts.retry_interval, config_count);
        if is_within_budget {
            self.outbox.send_assignments(state, server_id);
        }
    }

    /// Idle volumes notice a silent primary late, so a suspicion of any volume counts against its primary's server.
    fn record_suspicion(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        config: &tervol_protocol::VolumeConfig,
        source: NodeId,
        is_provisional: bool,
    ) {
        let Some(primary) = config.find_primary_location() else { return };
        let detector = &mut self.volumes.mark_dirty(config.volume_id).detector;
        if is_provisional {
            detector.record_provisional_suspicion(now, config.epoch, source);
        } else {
            detector.record_suspicion(now, config.epoch, source);
        }
        let is_newly_confirmed = self.servers.record_suspicion(now, primary.server_id);
        if is_newly_confirmed {
            self.mark_server_dirty(state, primary.server_id);
        }
    }

    /// Returns `None` if the request is stale or its sender may not make it.
    fn handle_replica_request(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        sender: ServerId,
        record: &VolumeRecord,
        request: ControlRequest,
    ) -> Option<()> {
        let config = &record.config;
        let sender_replica = record.find_replica(sender)?;
        let is_primary = record.is_primary(sender_replica);
        match request {
            // Answering an invalid report with the config that caused it could start a message loop.
            ControlRequest::SealReport(report) if report.epoch == config.epoch && config.primary.is_none() => {
                let is_repeated = self
                    .volumes
                    .find_tracker(report.volume_id)
                    .is_some_and(|tracker| tracker.election.has_report(&report));
                if !is_repeated && report.replica_id == sender_replica && state.is_report_valid(record, &report) {
                    self.volumes.mark_dirty(report.volume_id).election.record_report(report);
                }
            }
            ControlRequest::SuspectPrimary { volume_id, epoch, is_provisional }
                if epoch == config.epoch && config.primary.is_some() =>
            {
                if is_primary && !is_provisional {
                    self.volumes.mark_dirty(volume_id).detector.request_election(epoch, ElectionCause::Resigned);
                } else {
                    self.record_suspicion(now, state, config, NodeId::Server(sender), is_provisional);
                }
            }
            ControlRequest::SurrenderVote { volume_id, replica_id, revision }
                if replica_id == sender_replica && record.has_vote(replica_id) =>
            {
                self.outbox.propose(Command::SurrenderVote { volume_id, replica_id, revision });
            }
            ControlRequest::ProposeMembers(_) if state.find_volume_lock(config.volume_id).is_some() => {}
            // A stale proposal goes through the log too, so that its refusal is on record.
            ControlRequest::ProposeMembers(mut proposal) if !is_proposal_resolved(record, &proposal) => {
                // Before that version, a restart does not end the right to rejoin without a session. An ended process cannot
                // use that right, which would make the volume's lock require its primary.
                for eviction in &mut proposal.evictions {
                    let server = record.find_server(eviction.replica_id).map(|id| self.servers.get_observation(id));
                    eviction.can_rejoin &=
                        state.has_corrected_transitions() && server.is_some_and(|server| !server.has_exited);
                }
                let is_current = proposal.config_version == config.config_version;
                if is_primary || !is_current {
                    self.outbox.propose_after_witnesses(state, Command::ProposeMembers { sender, proposal });
                }
                return is_current.then_some(());
            }
            ControlRequest::SessionEnded { volume_id, replica_id, session, reason }
                if is_primary && record.is_session_current(replica_id, session) =>
            {
                let progress =
                    self.volumes.find_tracker(volume_id).and_then(|tracker| tracker.repair.find_progress(session));
                let has_progressed = progress.is_some_and(|progress| progress.report.state.transferred_bytes > 0);
                self.volumes.mark_dirty(volume_id).detector.record_rebuild_state(session.epoch, !has_progressed);
                if reason.is_failed_proof() {
                    self.volumes.mark_dirty(volume_id).repair.record_mismatch(
                        now,
                        record.find_server(replica_id)?,
                        session,
                    );
                }
                if reason == SessionEndReason::LearnerStalled {
                    let slow_servers = &mut self.servers.performance.slow_servers;
                    slow_servers.record_stalled_session(
                        now,
                        record.find_server(replica_id)?,
                        state.get_servers().len(),
                    );
                }
                self.outbox.propose(Command::EndSession { volume_id, replica_id, session, reason, has_progressed });
            }
            ControlRequest::ReportDivergence { volume_id, held_regions }
                if held_regions.iter_divergent_ranges().any(|range| !config.held_regions.covers_range(range)) =>
            {
                self.outbox.propose(Command::HoldRegions { volume_id, held_regions });
            }
            ControlRequest::ReleaseHeldRange { volume_id, epoch, range } if is_primary && epoch == config.epoch => {
                self.outbox.propose(Command::ReleaseHeldRange { volume_id, epoch, range });
            }
            ControlRequest::HandoverReady { volume_id, epoch, target } if is_primary && epoch == config.epoch => {
                let target_server = record.find_server(target)?;
                let planned_target = self.volumes.find_tracker(volume_id).and_then(|tracker| tracker.handover.target);
                if planned_target == Some(target_server)
                    || self.operations.is_handover_requested(volume_id, target_server)
                {
                    self.volumes
                        .mark_dirty(volume_id)
                        .detector
                        .request_election(epoch, ElectionCause::Handover { target });
                }
            }
            ControlRequest::SnapshotReport(report) if is_primary && report.epoch == config.epoch => {
                config.snapshot_operation.filter(|operation| operation.id == report.operation_id)?;
                if !state.is_waiting_for_group(report.volume_id) {
                    self.outbox.propose(Command::FinishSnapshotOperation(report));
                }
            }
            ControlRequest::SizeSaved { volume_id, size_bytes }
                if is_primary && config.pending_size_bytes == Some(size_bytes) =>
            {
                self.outbox.propose(match state.has_corrected_transitions() {
                    true => Command::CommitResize { volume_id, size_bytes },
                    false => Command::FinishResize { volume_id, size_bytes },
                });
            }
            ControlRequest::CloneReport { volume_id, report } => {
                if record.is_changed_by(report) {
                    self.outbox.propose(Command::RecordCloneReport { volume_id, report });
                }
            }
            ControlRequest::InspectionReport(report) if report.replica_id == sender_replica => {
                self.recoveries.record_inspection_report(now, report)
            }
            ControlRequest::VerifyReport(report) if is_primary => {
                self.verifications.record_verify_report(now, state, record, report)
            }
            _ => return None,
        }
        Some(())
    }

    fn handle_gateway_request(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        gateway_id: GatewayId,
        request: ControlRequest,
    ) {
        let source = NodeId::Gateway(gateway_id);
        let find_attached_config = |volume_id| {
            let config = &state.get_volumes().get(&volume_id)?.config;
            config.iter_attachments().any(|attachment| attachment.gateway_id == gateway_id).then_some(config)
        };
        match request {
            ControlRequest::SuspectPrimary { volume_id, epoch, is_provisional } => {
                if let Some(config) =
                    find_attached_config(volume_id).filter(|config| config.epoch == epoch && config.primary.is_some())
                {
                    self.record_suspicion(now, state, config, source, is_provisional);
                } else {
                    self.outbox.send_volume(state, source, volume_id);
                }
            }
            ControlRequest::SavedPosition { volume_id, epoch, generation, position } => {
                let holder = Some(Attachment { gateway_id, generation });
                if find_attached_config(volume_id)
                    .is_some_and(|config| (config.epoch, config.attachment) == (epoch, holder))
                {
                    self.volumes.mark_dirty(volume_id).election.saved_position = Some((epoch, generation, position));
                }
            }
            ControlRequest::ListSnapshots { request_id, name } => {
                send_snapshot_list(&mut self.outbox, state, gateway_id, request_id, &name)
            }
            ControlRequest::ListVolumes { request_id, name } => {
                let summarize = |record: &VolumeRecord| VolumeSummary::from(&record.config);
                let is_granted = |record: &&VolumeRecord| state.is_granted(gateway_id, &record.config.name);
                let volumes = match name {
                    Some(name) => state.find_volume(&name).into_iter().filter(is_granted).map(summarize).collect(),
                    None => state.iter_volumes_after("").filter(is_granted).map(summarize).collect(),
                };
                self.outbox.send(source, ControlCommand::VolumeList { request_id, volumes });
            }
            ControlRequest::Attach {
                boot_id,
                request_id,
                name,
                is_forced,
                instance,
                lock_token,
                token,
                released_generation,
            } => {
                if state.is_granted(gateway_id, &name)
                    && state.find_volume(&name).is_some_and(VolumeRecord::is_attachment_delayed)
                {
                    // Tells the gateway that its request is delayed rather than lost, so that its clients keep waiting.
                    self.outbox.send(source, ControlCommand::VolumeList { request_id, volumes: Vec::new() });
                }
                // Only the operator ends a required token. Before cluster version 7, the command itself does not check that.
                let has_required_token = |record: &VolumeRecord| record.iter_required_tokens().next().is_some();
                let is_forced = is_forced && !state.find_volume(&name).is_some_and(has_required_token);
                let command = AttachCommand {
                    gateway_id,
                    boot_id,
                    request_id,
                    name,
                    is_forced,
                    instance,
                    lock_token,
                    token,
                    released_generation,
                };
                self.outbox.propose(Command::Attach(command));
            }
            ControlRequest::Detach { volume_id, generation } => {
                if find_attached_config(volume_id)
                    .is_some_and(|config| config.has_attachment(Attachment { gateway_id, generation }))
                {
                    self.outbox.propose(Command::Detach { volume_id, generation });
                } else {
                    self.outbox.send_volume(state, source, volume_id);
                }
            }
            ControlRequest::UpdateWriter { volume_id, generation, mut update } => {
                let attachment = Attachment { gateway_id, generation };
                if find_attached_config(volume_id).is_some_and(|config| {
                    config.has_attachment(attachment)
                        && config.accepts_writer_update(config.standby == Some(attachment), &update)
                }) {
                    update.has_lock_writer &= state.has_corrected_transitions();
                    update.source_revision.take_if(|_| !state.has_corrected_transitions());
                    self.outbox.propose(Command::UpdateWriter { volume_id, generation, update });
                } else {
                    self.outbox.send_volume(state, source, volume_id);
                }
            }
            ControlRequest::TakeOver { volume_id, generation } => {
                if find_attached_config(volume_id).and_then(|config| config.standby)
                    == Some(Attachment { gateway_id, generation })
                {
                    self.outbox.propose(Command::TakeOver { volume_id, standby_generation: generation });
                } else {
                    self.outbox.send_volume(state, source, volume_id);
                }
            }
            ControlRequest::GatewayReport(report) if GatewayId::from_name(&report.name) == gateway_id => {
                let parts = self.activity.record_gateway_report(now, state, gateway_id, &report);
                let reply = self.gateways.handle_report(now, state, gateway_id, report);
                reply.into_iter().chain(parts).for_each(|reply| self.outbox.send(source, reply));
            }
            ControlRequest::Release(release) if find_attached_config(release.volume_id).is_some() => {
                self.outbox.propose(Command::Release { gateway_id, release });
            }
            ControlRequest::GetVolume { volume_id } => self.outbox.send_volume(state, source, volume_id),
            _ => {}
        }
    }
}

/// Returns the volume that a replica's request is about.
fn find_volume_id(request: &ControlRequest) -> Option<VolumeId> {
    match request {
        ControlRequest::SealReport(report) => Some(report.volume_id),
        ControlRequest::ProposeMembers(proposal) => Some(proposal.volume_id),
        ControlRequest::VerifyReport(report) => Some(report.volume_id),
        ControlRequest::InspectionReport(report) => Some(report.volume_id),
        ControlRequest::CloneReport { volume_id, .. } => Some(*volume_id),
        ControlRequest::SnapshotReport(report) => Some(report.volume_id),
        ControlRequest::SuspectPrimary { volume_id, .. }
        | ControlRequest::SurrenderVote { volume_id, .. }
        | ControlRequest::SizeSaved { volume_id, .. }
        | ControlRequest::ReportDivergence { volume_id, .. }
        | ControlRequest::ReleaseHeldRange { volume_id, .. }
        | ControlRequest::SessionEnded { volume_id, .. }
        | ControlRequest::HandoverReady { volume_id, .. } => Some(*volume_id),
        _ => None,
    }
}
