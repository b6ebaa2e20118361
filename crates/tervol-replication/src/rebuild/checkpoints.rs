//! Decides when a learner makes its progress durable. Checkpoints run behind the copy.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::ServerState;

/// A checkpoint is due after both. Each one flushes the disk several times, which delays the guests' writes.
const INTERVAL_PERCENT: u64 = 2;
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// Without a rate limit, it also waits for this many regions or this long. Small volumes would otherwise need 50 checkpoints.
const MIN_REGION_COUNT: u64 = 8;
const SHORT_COPY_INTERVAL: Duration = Duration::from_millis(500);
/// A copy under the operator's rate limit pauses when a crash would lose more than both.
const MAX_UNSAVED_PERCENT: u64 = 3;
const MAX_UNSAVED_DURATION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
struct CheckpointStart {
    time: Timestamp,
    copied_count: u64,
}

pub(super) struct CheckpointSchedule {
    /// Of allocated regions.
    copied_count: u64,
    total_count: u64,
    is_coverage_changed: bool,
    running_count: usize,
    last_started: CheckpointStart,
    last_durable: CheckpointStart,
}

impl CheckpointSchedule {
    pub fn new(now: Timestamp) -> Self {
        let start = CheckpointStart { time: now, copied_count: 0 };
        Self {
            copied_count: 0,
            total_count: 0,
            is_coverage_changed: false,
            running_count: 0,
            last_started: start,
            last_durable: start,
        }
    }

    pub fn record_region_counts(&mut self, copied_count: u64, total_count: u64) {
        self.copied_count = self.copied_count.max(copied_count);
        self.total_count = total_count;
    }

    pub fn record_coverage_change(&mut self) {
        self.is_coverage_changed = true;
    }

    pub fn record_start(&mut self, now: Timestamp) {
        self.is_coverage_changed = false;
        self.running_count += 1;
        self.last_started = CheckpointStart { time: now, copied_count: self.copied_count };
    }

    pub fn record_completion(&mut self) {
        self.running_count -= 1;
        self.last_durable = self.last_started;
    }

    fn has_copied_since(&self, start: CheckpointStart, percent: u64) -> bool {
        self.copied_count - start.copied_count >= (self.total_count.saturating_mul(percent) / 100).max(1)
    }

    pub fn is_checkpoint_due(&self, server: &ServerState) -> bool {
        let is_copy_short = self.copied_count - self.last_started.copied_count < MIN_REGION_COUNT;
        let interval = match self.has_copied_since(self.last_started, INTERVAL_PERCENT) {
            true if is_copy_short && server.settings.max_bytes_per_second.is_none() => {
                SHORT_COPY_INTERVAL.min(server.timeouts.learner_checkpoint_interval)
            }
            true => MIN_INTERVAL,
            false => server.timeouts.learner_checkpoint_interval,
        };
        self.is_coverage_changed && self.running_count == 0 && server.now - self.last_started.time >= interval
    }

    /// Without a rate limit, repeating the unsaved part after a crash takes no longer than this pause would.
    pub fn is_copy_paused(&self, server: &ServerState) -> bool {
        server.settings.max_bytes_per_second.is_some()
            && self.running_count > 0
            && self.has_copied_since(self.last_durable, MAX_UNSAVED_PERCENT)
            && server.now - self.last_durable.time >= MAX_UNSAVED_DURATION
    }
}
