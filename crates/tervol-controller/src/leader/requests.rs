//! Checks the sender of each request and turns it into an observation, a command or a reply.

use tervol_protocol::{
    Attachment, ControlCommand, ControlRequest, GatewayId, Heartbeat, NodeId, RebuildPhase, RebuildSettings, ServerId,
    SessionEndReason, Timestamp, VolumeId, VolumeReport, VolumeSummary,
};

use super::{Leader, VolumeTracker};
use crate::api::ServerMode;
use crate::state::is_proposal_resolved;
use crate::{ClusterState, Command, ElectionCause, VolumeRecord};

impl Leader {
    pub fn handle_request(&mut self, now: Timestamp, state: &ClusterState, source: NodeId, request: ControlRequest) {
        match (source, request) {
            (NodeId::Server(server_id), ControlRequest::Heartbeat(heartbeat)) => {
                self.handle_heartbeat(now, state, server_id, heartbeat);
            }
            (NodeId::Server(server_id), ControlRequest::Register(registration)) => {
                self.handle_registration(now, state, server_id, registration);
            }
            (NodeId::Server(server_id), request) => {
                if let Some(record) = find_volume_id(&request).and_then(|id| state.get_volumes().get(&id))
                    && self.handle_replica_request(now, state, server_id, record, request).is_none()
                    && record.find_replica(server_id).is_some()
                    && self.config_budget.take_configs(now, self.options.failure_timeout, 1)
                {
                    // The sender probably missed an update.
                    self.outbox.send_volume(state, source, record.config.volume_id);
                }
            }
            (NodeId::Gateway(gateway_id), request) => self.handle_gateway_request(now, state, gateway_id, request),
            (NodeId::Controller, _) => {}
        }
    }

    fn handle_heartbeat(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId, heartbeat: Heartbeat) {
        let server = state.get_servers().get(&server_id);
        let Some(server) = server.filter(|server| server.registration.boot_id == heartbeat.boot_id) else {
            return self.send_challenge(state, server_id, heartbeat.boot_id);
        };
        let fingerprints = (heartbeat.config_fingerprint, server.load.config_fingerprint);
        if self.servers.poll_missed_update(now, server_id, fingerprints) || !heartbeat.has_assignments {
            self.resend_assignments(now, state, server_id);
        }
        if let Some(telemetry) = &heartbeat.telemetry {
            self.record_telemetry(state, server_id, telemetry);
        }
        let observation = self.servers.get_observation(server_id);
        let (reports, is_first_contact) = (&observation.reports, observation.is_unheard());
        let is_withdrawn = |id: &VolumeId| heartbeat.volumes.iter().all(|report| report.volume_id != *id);
        let withdrawn_ids: Vec<_> = reports.keys().copied().filter(is_withdrawn).collect();
        // In a mass outage most volumes are reported twice per timeout. Only rates and slowness depend on repetitions.
        let is_news = |report: &&VolumeReport| {
            !report.rebuilds.is_empty()
                || !report.slow_members.is_empty()
                || reports.get(&report.volume_id) != Some(report)
        };
        let new_reports: Vec<_> = heartbeat.volumes.iter().filter(is_news).collect();
        self.mark_volumes_dirty(withdrawn_ids);
        for report in new_reports {
            let record = state.get_volumes().get(&report.volume_id);
            let Some(record) = record.filter(|record| record.find_primary_server() == Some(server_id)) else {
                continue;
            };
            self.mark_volumes_dirty([report.volume_id]);
            for rebuild in &report.rebuilds {
                if record.is_session_current(rebuild.replica_id, rebuild.session) {
                    let VolumeTracker { repair, detector, .. } = self.mark_dirty(report.volume_id);
                    let rate = repair.record_report(now, rebuild).transfer_rate;
                    if rebuild.state.phase != RebuildPhase::Starting {
                        detector.record_rebuild_state(rebuild.session.epoch, false);
                    }
                    let is_measured = rebuild.state.phase == RebuildPhase::Copying && rate >= 1.0;
                    if let Some(target_id) = record.find_server(rebuild.replica_id).filter(|_| is_measured) {
                        self.servers.record_rebuild_rate(target_id, rate as u64);
                    }
                }
            }
            for slow_id in report.slow_members.iter().filter_map(|replica_id| record.find_server(*replica_id)) {
                self.servers.mark_slow(now, slow_id);
            }
        }
        if self.servers.record_heartbeat(now, server_id, heartbeat) {
            if is_first_contact
                && server.mode == ServerMode::Active
                && self.servers.get_observation(server_id).is_online()
            {
                // A volume that a new leader had no reason to reconcile is settled, and an active server gives none.
                self.dirty_volumes.extend(server.load.volumes.iter().filter(|id| self.trackers.contains_key(id)));
            } else {
                self.mark_server_dirty(state, server_id);
            }
        }
        let limits = state.get_limits();
        let settings = RebuildSettings {
            max_bytes_per_second: limits.max_bytes_per_second,
            is_pacing_enabled: limits.is_pacing_enabled,
            is_coalescing_enabled: limits.is_coalescing_enabled,
        };
        if self.servers.poll_settings_update(now, server_id, settings) {
            self.outbox.send(NodeId::Server(server_id), ControlCommand::HeartbeatReply { settings });
        }
    }

    /// A server with a new connection has probably lost its updates, so the budget does not apply to it.
    pub(super) fn resend_assignments(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId) {
        let config_count = state.get_servers()[&server_id].load.volumes.len();
        if !self.servers.get_observation(server_id).is_connected
            || self.assignment_budget.take_configs(now, self.options.failure_timeout, config_count)
        {
            self.send_assignments(state, server_id);
        }
    }

    /// Idle volumes notice a silent primary late, so a suspicion of any volume counts against its primary's server.
    fn suspect_server(&mut self, state: &ClusterState, config: &tervol_protocol::VolumeConfig) {
        if let Some(primary) = config.find_primary_location()
            && self.servers.record_suspicion(primary.server_id)
        {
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
                let is_repeated =
                    self.trackers.get(&report.volume_id).is_some_and(|tracker| tracker.election.has_report(&report));
                if !is_repeated && report.replica_id == sender_replica && state.is_report_valid(record, &report) {
                    self.mark_dirty(report.volume_id).election.record_report(report);
                }
            }
            ControlRequest::SuspectPrimary { volume_id, epoch }
                if epoch == config.epoch && config.primary.is_some() =>
            {
                let detector = &mut self.mark_dirty(volume_id).detector;
                if is_primary {
                    detector.request_election(epoch, ElectionCause::Resigned);
                } else {
                    detector.record_suspicion(now, epoch, NodeId::Server(sender));
                    self.suspect_server(state, config);
                }
            }
            ControlRequest::SurrenderVote { volume_id, replica_id, revision }
                if replica_id == sender_replica && record.has_vote(replica_id) =>
            {
                self.outbox.propose(Command::SurrenderVote { volume_id, replica_id, revision });
            }
            // A stale proposal goes through the log too, so that its refusal is on record.
            ControlRequest::ProposeMembers(proposal) if !is_proposal_resolved(record, &proposal) => {
                let is_current = proposal.config_version == config.config_version;
                if is_primary || !is_current {
                    self.outbox.propose(Command::ProposeMembers { sender, proposal });
                }
                return is_current.then_some(());
            }
            ControlRequest::SessionEnded { volume_id, replica_id, session, reason }
                if is_primary && record.is_session_current(replica_id, session) =>
            {
                let progress = self.trackers.get(&volume_id).and_then(|tracker| tracker.repair.find_progress(session));
                let has_progressed = progress.is_some_and(|progress| progress.report.state.transferred_bytes > 0);
                self.mark_dirty(volume_id).detector.record_rebuild_state(session.epoch, !has_progressed);
                if matches!(reason, SessionEndReason::DigestMismatch { .. }) {
                    self.mark_dirty(volume_id).repair.record_mismatch(now, record.find_server(replica_id)?, session);
                }
                self.outbox.propose(Command::EndSession { volume_id, replica_id, session, reason, has_progressed });
            }
            ControlRequest::HandoverReady { volume_id, epoch, target } if is_primary && epoch == config.epoch => {
                if self.is_handover_requested(volume_id, record.find_server(target)?) {
                    self.mark_dirty(volume_id).detector.request_election(epoch, ElectionCause::Handover { target });
                }
            }
            ControlRequest::SnapshotReport(report) if is_primary && report.epoch == config.epoch => {
                config.snapshot_operation.filter(|operation| operation.id == report.operation_id)?;
                self.outbox.propose(Command::FinishSnapshotOperation(report));
            }
            ControlRequest::SizeSaved { volume_id, size_bytes }
                if is_primary && config.pending_size_bytes == Some(size_bytes) =>
            {
                self.outbox.propose(Command::FinishResize { volume_id, size_bytes });
            }
            ControlRequest::InspectionReport(report) if report.replica_id == sender_replica => {
                self.record_inspection_report(now, report)
            }
            ControlRequest::VerifyReport(report) if is_primary => self.record_verify_report(now, state, record, report),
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
            ControlRequest::SuspectPrimary { volume_id, epoch } => {
                if let Some(config) =
                    find_attached_config(volume_id).filter(|config| config.epoch == epoch && config.primary.is_some())
                {
                    self.suspect_server(state, config);
                    self.mark_dirty(volume_id).detector.record_suspicion(now, epoch, source);
                } else {
                    self.outbox.send_volume(state, source, volume_id);
                }
            }
            ControlRequest::ListSnapshots { request_id, name } => {
                self.send_snapshot_list(state, gateway_id, request_id, &name)
            }
            ControlRequest::ListVolumes { request_id, name } => {
                let summarize = |record: &VolumeRecord| VolumeSummary {
                    name: record.config.name.clone(),
                    size_bytes: record.config.size_bytes,
                };
                let is_granted = |record: &&VolumeRecord| state.is_granted(gateway_id, &record.config.name);
                let volumes = match name {
                    Some(name) => state.find_volume(&name).into_iter().filter(is_granted).map(summarize).collect(),
                    None => state.iter_volumes_after("").filter(is_granted).map(summarize).collect(),
                };
                self.outbox.send(source, ControlCommand::VolumeList { request_id, volumes });
            }
            ControlRequest::Attach { boot_id, request_id, name, is_forced } => {
                self.outbox.propose(Command::Attach { gateway_id, boot_id, request_id, name, is_forced });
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
            ControlRequest::TakeOver { volume_id, generation } => {
                if find_attached_config(volume_id).and_then(|config| config.standby)
                    == Some(Attachment { gateway_id, generation })
                {
                    self.outbox.propose(Command::TakeOver { volume_id, standby_generation: generation });
                } else {
                    self.outbox.send_volume(state, source, volume_id);
                }
            }
            ControlRequest::GetVolume { volume_id } => self.outbox.send_volume(state, source, volume_id),
            _ => {}
        }
    }

    pub(super) fn mark_dirty(&mut self, volume_id: VolumeId) -> &mut VolumeTracker {
        self.mark_volumes_dirty([volume_id]);
        self.trackers.entry(volume_id).or_default()
    }
}

/// Returns the volume that a replica's request is about.
fn find_volume_id(request: &ControlRequest) -> Option<VolumeId> {
    match request {
        ControlRequest::SealReport(report) => Some(report.volume_id),
        ControlRequest::ProposeMembers(proposal) => Some(proposal.volume_id),
        ControlRequest::VerifyReport(report) => Some(report.volume_id),
        ControlRequest::InspectionReport(report) => Some(report.volume_id),
        ControlRequest::SnapshotReport(report) => Some(report.volume_id),
        ControlRequest::SuspectPrimary { volume_id, .. }
        | ControlRequest::SurrenderVote { volume_id, .. }
        | ControlRequest::SizeSaved { volume_id, .. }
        | ControlRequest::SessionEnded { volume_id, .. }
        | ControlRequest::HandoverReady { volume_id, .. } => Some(*volume_id),
        _ => None,
    }
}
