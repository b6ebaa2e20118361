//! The minimum rate of a shard's verification: all its regions in `MAX_DURATION`, and at least one per second.

use std::time::Duration;

use tervol_protocol::Timestamp;
use tervol_replication::ServerState;

const MAX_DURATION: Duration = Duration::from_hours(24);
const MAX_REGION_DURATION: Duration = Duration::from_secs(1);

pub(super) struct Schedule {
    /// The greatest number of regions that have awaited their verification at one time.
    region_count: u64,
    /// When a verification at the minimum rate would have come as far.
    due_time: Timestamp,
}

impl Schedule {
    pub fn new(server: &ServerState) -> Self {
        Self { region_count: 1, due_time: server.now + server.timeouts.verification_lead }
    }

    pub fn raise_region_count(&mut self, region_count: u64) {
        self.region_count = self.region_count.max(region_count);
    }

    /// The lead is bounded, so that a fast start excuses no later stall.
    pub fn record_progress(&mut self, server: &ServerState, region_count: u64) {
        let region_duration = MAX_DURATION.div_f64(self.region_count as f64).min(MAX_REGION_DURATION);
        let due_time = self.due_time + region_duration.mul_f64(region_count as f64);
        self.due_time = due_time.min(server.now + server.timeouts.verification_lead);
    }

    pub fn is_behind(&self, now: Timestamp) -> bool {
        now > self.due_time
    }

    pub fn is_overdue(&self, server: &ServerState) -> bool {
        server.now > self.due_time + server.timeouts.overdue_verification
    }
}
