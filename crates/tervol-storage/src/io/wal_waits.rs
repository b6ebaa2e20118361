//! Measures for how long writes wait for a checkpoint to free space in the WAL.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// A saturating guest waits briefly at each step of a checkpoint round. That must not stop rebuilds.
const MIN_STALL_DURATION: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Default)]
pub(super) struct WalWaits {
    /// `None` unless the WAL is full.
    start_time: Option<Timestamp>,
    ended_duration: Duration,
}

impl WalWaits {
    pub fn record_state(mut self, now: Timestamp, is_full: bool) -> Self {
        if is_full {
            self.start_time.get_or_insert(now);
        } else {
            self = Self { start_time: None, ended_duration: self.get_total_duration(now) };
        }
        self
    }

    pub fn is_stalled(self, now: Timestamp) -> bool {
        self.start_time.is_some_and(|time| now - time >= MIN_STALL_DURATION)
    }

    pub fn get_total_duration(self, now: Timestamp) -> Duration {
        self.ended_duration + self.start_time.map_or(Duration::ZERO, |time| now - time)
    }
}
