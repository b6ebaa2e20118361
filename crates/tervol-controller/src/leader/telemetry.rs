//! The event log's queries, and what the servers report for operators.

use tervol_protocol::{GuestLatency, MAX_STALE_SESSION_REPORTS, ServerId, Session, Telemetry, Timestamp, VolumeReport};

use super::{Leader, StatusReader};
use crate::{ClusterState, Command};
use tervol_api::{ApiError, Event, EventQuery, ServerStatus};

impl Leader {
    pub(super) fn record_telemetry(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        server_id: ServerId,
        telemetry: &Telemetry,
    ) {
        self.guest_latency.add_samples(&telemetry.latency);
        self.activity.record_replica_delays(now, state, server_id, &telemetry.replica_delays);
        self.record_writes(now, state, server_id, telemetry);
        for report in telemetry.repairs.iter().take(tervol_protocol::MAX_REPAIR_REPORTS) {
            if state.is_repair_new(server_id, report) {
                self.outbox.propose(Command::LogRepair { server_id, report: *report });
            }
        }
        if let Some(report) = &telemetry.performance {
            let find_throttle = |volume_id| {
                let primary_id = state.get_volumes().get(&volume_id)?.find_primary_server()?;
                self.servers.get_observation(primary_id).reports.get(&volume_id)?.throttle
            };
            let is_throttled = report.busiest_volumes.iter().any(|volume| find_throttle(volume.volume_id).is_some());
            let proof_read_rate = self.sum_proof_read_rates(state, server_id);
            self.servers.performance.record_report(now, state, server_id, report, is_throttled, proof_read_rate);
        }
        for report in telemetry.stale_sessions.iter().take(MAX_STALE_SESSION_REPORTS) {
            if state.is_refusal_new(server_id, report) {
                self.outbox.propose(Command::LogRefusal { server_id, report: *report });
            }
        }
    }

    /// A member's writes show that it reaches the members which the controllers have lost.
    fn record_writes(&mut self, now: Timestamp, state: &ClusterState, server_id: ServerId, telemetry: &Telemetry) {
        let delays = telemetry.replica_delays.iter().take(tervol_protocol::MAX_ACTIVE_VOLUME_COUNT);
        for &(volume_id, _) in delays.filter(|(_, delays)| delays.disk_write.sample_count > 0) {
            let members = state.get_volumes().get(&volume_id).map_or(&[][..], |record| &record.config.members);
            let member_ids = members.iter().map(|member| member.location.server_id);
            for peer_id in member_ids.clone().filter(|_| member_ids.clone().any(|id| id == server_id)) {
                let is_new_evidence = self.servers.record_write(now, volume_id, server_id, peer_id);
                self.volumes.mark_volumes_dirty(is_new_evidence.then_some(volume_id));
            }
        }
    }

    fn sum_proof_read_rates(&self, state: &ClusterState, server_id: ServerId) -> u64 {
        let find_rate = |volume_id| {
            let config = &state.get_volumes().get(&volume_id)?.config;
            let learner = config.learners.iter().find(|learner| learner.location.server_id == server_id)?;
            let session = Session { epoch: config.epoch, id: learner.session_id? };
            Some(self.volumes.find_tracker(volume_id)?.repair.find_progress(session)?.estimate_proof_read_rate())
        };
        let volume_ids = self.servers.get_observation(server_id).space.iter_arriving_volumes();
        volume_ids.filter_map(find_rate).fold(0, u64::saturating_add)
    }

    pub(super) fn apply_slowness_changes(&mut self, state: &ClusterState) {
        for server_id in self.servers.performance.slow_servers.take_changed_servers() {
            self.mark_server_dirty(state, server_id);
        }
        for (server_id, command) in self.servers.performance.link_tests.take_commands() {
            self.outbox.send(tervol_protocol::NodeId::Server(server_id), command);
        }
    }

    /// Each heartbeat compares the flags, which repairs a lost or stale command.
    pub(super) fn store_slow_flag(&mut self, state: &ClusterState, server_id: ServerId) {
        let delay = self.servers.performance.slow_servers.find_flag(server_id);
        if delay != state.get_servers()[&server_id].slow_flag {
            self.outbox.propose(Command::SetSlowFlag { server_id, delay });
        }
    }

    pub(super) fn log_throttles(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        sender: ServerId,
        reports: &[VolumeReport],
    ) {
        for report in reports.iter().filter(|report| report.throttle.is_some()) {
            let record = state.get_volumes().get(&report.volume_id);
            if record.and_then(|record| record.find_primary_server()) != Some(sender) {
                continue;
            }
            let command = self.throttle_log.record_report(now, report);
            command.into_iter().for_each(|command| self.outbox.propose(command));
        }
    }
}

impl StatusReader<'_> {
    /// Returns the servers that are drained because they stay slow.
    pub fn list_flagged_servers(&self) -> Vec<ServerStatus> {
        let server_ids = self.leader.servers.performance.slow_servers.iter_flagged();
        server_ids.map(|server_id| self.describe_server(server_id, &self.state.get_servers()[&server_id])).collect()
    }

    /// Covers the requests of all guests since this controller became the leader.
    pub fn get_guest_latency(&self) -> GuestLatency {
        self.leader.guest_latency
    }

    /// Returns one page, oldest first.
    pub fn list_events(&self, query: &EventQuery) -> Result<Vec<Event>, ApiError> {
        self.state.get_event_log().list_events(query)
    }
}
