//! Slows the heartbeats of an idle volume. In a large fleet two servers share about one volume, so every heartbeat is
//! a system call of its own, and heartbeats per pair of servers would save nothing.
//!
//! Both ends infer the state from the messages between them. It affects only failure detection: a silent peer of an
//! idle volume is noticed up to one period later, and after the next request as soon as on a busy volume.

use tervol_protocol::Timestamp;

use crate::ServerState;

/// When one end of a link last heard the other, and when the link last had work.
#[derive(Clone, Copy)]
pub(crate) struct Liveness {
    receive_time: Timestamp,
    activity_time: Timestamp,
}

impl Liveness {
    pub fn new(now: Timestamp) -> Self {
        Self { receive_time: now, activity_time: now }
    }

    pub fn record_receipt(&mut self, now: Timestamp) {
        self.receive_time = now;
    }

    /// On a backup: the primary has sent more than a heartbeat.
    pub fn record_activity(&mut self, now: Timestamp) {
        self.activity_time = now;
    }

    /// On a primary: returns to the normal period. The time without heartbeats does not count as silence.
    pub fn end_quiescence(&mut self, server: &ServerState) {
        self.receive_time = self.get_backup_silence_start(server);
        self.activity_time = server.now;
    }

    /// On a primary: returns whether the backup has answered in the current slow period.
    pub fn is_heartbeat_skipped(&self, server: &ServerState) -> bool {
        self.find_next_period(server).is_some_and(|start_time| server.now < start_time)
    }

    pub fn get_backup_silence_start(&self, server: &ServerState) -> Timestamp {
        self.find_next_period(server).map_or(self.receive_time, |start_time| start_time.min(server.now))
    }

    /// Returns whether both ends use the slow period, and this one has heard the other within it.
    pub fn is_quiescent(&self, server: &ServerState) -> bool {
        self.find_next_period(server).is_some()
            && server.now - self.receive_time < server.timeouts.quiescent_heartbeat_interval
    }

    /// On a backup. A wrong guess of the primary's period costs only pings.
    pub fn is_heartbeat_overdue(&self, server: &ServerState) -> bool {
        let is_idle = self.receive_time - self.activity_time > server.timeouts.backup_idle;
        let idle_period = server.timeouts.quiescent_heartbeat_interval * u32::from(is_idle);
        server.now - self.receive_time > idle_period + server.timeouts.heartbeat
    }

    /// Periods are aligned, so that volumes share wake-ups.
    fn find_next_period(&self, server: &ServerState) -> Option<Timestamp> {
        let is_quiescent = self.receive_time - self.activity_time > server.timeouts.primary_idle;
        let period = server.timeouts.quiescent_heartbeat_interval;
        is_quiescent.then(|| Timestamp(period.mul_f64(self.receive_time.0.div_duration_f64(period).floor() + 1.0)))
    }
}
