//! What a server reports for operators: telemetry in its heartbeats, and gauges for its metrics.

use std::collections::BTreeMap;

use tervol_protocol::{
    GuestLatency, MAX_REPAIR_REPORTS, MAX_STALE_SESSION_REPORTS, PerformanceReport, RepairReport, ReplicaDelays,
    ReplicaRole, ServerId, Session, SessionId, StaleSessionReport, Telemetry, Timestamp, VolumeConfig, VolumeId,
    truncate_replica_delays,
};
use tervol_replication::{Replica, ServerState};

#[derive(Default)]
pub(crate) struct TelemetryCollector {
    reported_latency: GuestLatency,
    /// Each report with its expiry time.
    stale_sessions: Vec<(StaleSessionReport, Timestamp)>,
    /// Each report with its expiry time. A volume has at most one, which limits the rate of its events.
    repair_reports: Vec<(RepairReport, Timestamp)>,
    unreported_repair_counts: BTreeMap<VolumeId, u64>,
}

impl TelemetryCollector {
    /// Records that `replica` refused a message. A message may also be refused because it overtook the start of its
    /// session, which is not reported.
    pub fn record_refusal(&mut self, server: &ServerState, replica: &Replica, sender: ServerId, session: Session) {
        let config = replica.get_config();
        let replica_id = replica.get_id();
        let receiver_role = match config.primary {
            Some(primary) if primary.replica_id == replica_id => ReplicaRole::Primary,
            _ if config.find_member(replica_id).is_some() => ReplicaRole::Backup,
            _ => ReplicaRole::Learner,
        };
        let report = StaleSessionReport { volume_id: config.volume_id, session, sender, receiver_role };
        if has_session_ended(config, session)
            && self.stale_sessions.len() < MAX_STALE_SESSION_REPORTS
            && self.stale_sessions.iter().all(|(pending, _)| *pending != report)
        {
            self.stale_sessions.push((report, server.now + server.timeouts.stale_session_report));
        }
    }

    pub fn record_repair(&mut self, volume_id: VolumeId) {
        *self.unreported_repair_counts.entry(volume_id).or_default() += 1;
    }

    fn update_repair_reports(&mut self, server: &ServerState) {
        self.repair_reports.retain(|(_, expiry_time)| *expiry_time > server.now);
        for (volume_id, repair_count) in std::mem::take(&mut self.unreported_repair_counts) {
            let has_report = self.repair_reports.iter().any(|(report, _)| report.volume_id == volume_id);
            if has_report || self.repair_reports.len() == MAX_REPAIR_REPORTS {
                self.unreported_repair_counts.insert(volume_id, repair_count);
                continue;
            }
            let report_id = server.boot_id.0.wrapping_add(server.now.0.as_micros() as u64);
            let expiry_time = server.now + server.timeouts.stale_session_report;
            self.repair_reports.push((RepairReport { volume_id, report_id, repair_count }, expiry_time));
        }
    }

    pub fn take_telemetry(
        &mut self,
        server: &ServerState,
        performance: Option<PerformanceReport>,
        mut replica_delays: Vec<(VolumeId, ReplicaDelays)>,
    ) -> Option<Box<Telemetry>> {
        truncate_replica_delays(&mut replica_delays);
        self.update_repair_reports(server);
        self.stale_sessions.retain(|(_, expiry_time)| *expiry_time > server.now);
        let telemetry = Telemetry {
            latency: server.counters.guest_latency.take_samples_since(&mut self.reported_latency),
            stale_sessions: self.stale_sessions.iter().map(|(report, _)| *report).collect(),
            performance,
            replica_delays,
            repairs: self.repair_reports.iter().map(|(report, _)| *report).collect(),
        };
        (telemetry != Telemetry::default()).then(|| Box::new(telemetry))
    }
}

/// Session IDs are drawn from the revision counter, so `config` is newer than the start of any lower session ID.
fn has_session_ended(config: &VolumeConfig, session: Session) -> bool {
    let is_past_rebuild = session.id != SessionId(0)
        && session.id.0 < config.revision.0
        && config.learners.iter().all(|learner| learner.session_id != Some(session.id));
    session.epoch < config.epoch || session.epoch == config.epoch && is_past_rebuild
}
