//! Repeats a step of a session that has found a damaged block, while its replica repairs that block.

use tervol_protocol::Timestamp;

use crate::ServerState;

#[derive(Default)]
pub(crate) struct RepairWait {
    /// The first block or region of the step that failed last, and the time of its first failure.
    failure: Option<(u64, Timestamp)>,
    retry_time: Option<Timestamp>,
}

impl RepairWait {
    /// Returns false if the step at `position` has been failing for `Timeouts::session_repair`.
    pub fn schedule_retry(&mut self, server: &ServerState, position: u64) -> bool {
        self.failure.take_if(|(previous_position, _)| *previous_position != position);
        let elapsed = server.get_elapsed(self.failure.get_or_insert((position, server.now)).1);
        let max_delay = server.timeouts.heartbeat_interval;
        self.retry_time.get_or_insert(server.now + elapsed.clamp(max_delay / 50, max_delay));
        elapsed < server.timeouts.session_repair
    }

    /// Returns true once per scheduled retry.
    pub fn poll_retry(&mut self, now: Timestamp) -> bool {
        self.retry_time.take_if(|time| now >= *time).is_some()
    }

    pub fn is_waiting(&self) -> bool {
        self.retry_time.is_some()
    }
}
