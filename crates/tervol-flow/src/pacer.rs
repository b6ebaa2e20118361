//! Spaces transfers so that they average a given rate: a token bucket in the form of a virtual queue.

use std::time::Duration;

use tervol_protocol::Timestamp;

#[derive(Clone, Copy, Debug)]
pub struct Pacer {
    /// At most this much unused time is saved, which covers late wake-ups.
    burst_duration: Duration,
    ready_time: Timestamp,
}

impl Pacer {
    pub fn new(burst_duration: Duration) -> Self {
        Self { burst_duration, ready_time: Timestamp::default() }
    }

    /// Returns the time at which the virtual queue is empty.
    pub fn get_ready_time(&self) -> Timestamp {
        self.ready_time
    }

    /// Adds `cost / rate` seconds to the virtual queue. `rate` must be positive.
    pub fn charge_cost(&mut self, now: Timestamp, cost: u64, rate: f64) {
        let start_time = self.ready_time.max(Timestamp(now.0.saturating_sub(self.burst_duration)));
        self.ready_time = start_time + Duration::from_secs_f64(cost as f64 / rate);
    }

    pub fn limit_ready_time(&mut self, max_time: Timestamp) {
        self.ready_time = self.ready_time.min(max_time);
    }
}
