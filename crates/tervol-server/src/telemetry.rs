//! What a server reports for operators: telemetry in its heartbeats, and gauges for its metrics.

use serde::Serialize;
use tervol_protocol::{
    GuestLatency, MAX_STALE_SESSION_REPORTS, ReplicaRole, ServerId, Session, SessionId, StaleSessionReport, Telemetry,
    Timestamp, VolumeConfig,
};
use tervol_replication::{Replica, ServerState};

use crate::replicas::ReplicaSet;

/// How long a report is repeated. It outlasts a change of the controller leader.
const REPORT_TIMEOUTS: u32 = 10;

#[derive(Default)]
pub(crate) struct TelemetryCollector {
    reported_latency: GuestLatency,
    /// Each with its expiry time.
    stale_sessions: Vec<(StaleSessionReport, Timestamp)>,
}

impl TelemetryCollector {
    /// Records that `replica` refused a message. A message may also be refused because it overtook the start of its
    /// session, which is not reported.
    pub fn record_refusal(&mut self, server: &ServerState, replica: &Replica, sender: ServerId, session: Session) {
        let (config, replica_id) = (replica.get_config(), replica.get_id());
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
            self.stale_sessions.push((report, server.now + server.failure_timeout * REPORT_TIMEOUTS));
        }
    }

    pub fn take_telemetry(&mut self, server: &ServerState) -> Option<Box<Telemetry>> {
        self.stale_sessions.retain(|(_, expiry_time)| *expiry_time > server.now);
        let telemetry = Telemetry {
            latency: server.counters.guest_latency.take_samples_since(&mut self.reported_latency),
            stale_sessions: self.stale_sessions.iter().map(|(report, _)| *report).collect(),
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

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Gauges {
    replicas: usize,
    primaries: usize,
    capacity_bytes: u64,
    free_bytes: u64,
    is_disk_full: bool,
    disk_stall_seconds: f64,
    wal_backlog_bytes: u64,
    retained_log_bytes: u64,
}

pub(crate) fn collect_gauges(set: &ReplicaSet) -> Gauges {
    let status = set.effects.store.get_status();
    Gauges {
        replicas: set.replicas.len(),
        primaries: set.replicas.values().filter_map(|replica| replica.get_primary_report(&set.server)).count(),
        capacity_bytes: status.capacity_bytes,
        free_bytes: status.free_bytes,
        is_disk_full: status.is_disk_full,
        disk_stall_seconds: status.stall_duration.as_secs_f64(),
        wal_backlog_bytes: status.backlog_bytes,
        retained_log_bytes: set.server.get_retained_bytes(),
    }
}
