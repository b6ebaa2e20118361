//! Starts queued operations as far as the volume's limits and its window allow.
//!
//! Connections and disks serve volumes in turn. The window only keeps a volume's backlog in the gateway, where it takes
//! no memory of a server, delays no failover, and eventually blocks the guest's socket.

use std::time::Duration;

use tervol_flow::ThroughputWindow;
use tervol_protocol::{
    GuestRequestBody, MAX_STREAM_BYTES, MAX_TRANSFER_BYTES, OperationError, OperationOutput, Timestamp,
};

use super::{AttachedVolume, Role, StreamState};
use crate::ThrottledTime;
use crate::outputs::Outputs;
use crate::rate_limiter::RateLimiter;

/// Two large operations, so that one is transferred while the other is written.
const MIN_WINDOW_BYTES: u64 = 2 * MAX_TRANSFER_BYTES;
/// The window also holds what the volume completes in this time.
const WINDOW_DELAY: Duration = Duration::from_millis(50);
/// An older read probably waits for the repair or release of its region, and not in a queue. So it leaves the window.
const BLOCKED_READ_AGE: Duration = Duration::from_secs(1);
/// This many operations do not wait for `Timeouts::batch_interval`.
const FULL_BATCH_COUNT: usize = 16;

pub(super) struct FlowControl {
    limiter: RateLimiter,
    window: ThroughputWindow,
    /// The reads beyond [`BLOCKED_READ_AGE`] at the last tick.
    blocked_read_bytes: u64,
    /// When the limits allow the operation that waits for them.
    limit_deadline: Option<Timestamp>,
    /// Since when an operation has waited without interruption.
    backlog_start: Option<Timestamp>,
    last_send_time: Timestamp,
    /// When the operations that wait for a batch are due.
    batch_deadline: Option<Timestamp>,
    /// Covers the time until `last_update_time`.
    throttled_time: ThrottledTime,
    last_update_time: Timestamp,
}

impl FlowControl {
    pub fn new() -> Self {
        let window = ThroughputWindow::new(MIN_WINDOW_BYTES, WINDOW_DELAY);
        Self {
            limiter: RateLimiter::default(),
            window,
            blocked_read_bytes: 0,
            limit_deadline: None,
            backlog_start: None,
            last_send_time: Timestamp::default(),
            batch_deadline: None,
            throttled_time: ThrottledTime::default(),
            last_update_time: Timestamp::default(),
        }
    }

    /// Must precede each change of `limit_deadline` and `backlog_start`.
    fn update_throttled_time(&mut self, now: Timestamp) {
        let start_time = std::mem::replace(&mut self.last_update_time, now);
        if self.limit_deadline.is_some() {
            self.throttled_time.limit_duration += now - start_time;
        } else if self.backlog_start.is_some() {
            self.throttled_time.backlog_duration += now - start_time;
        }
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.limit_deadline.or(self.batch_deadline)
    }

    pub fn is_window_full(&self) -> bool {
        self.backlog_start.is_some() && self.limit_deadline.is_none()
    }
}

impl AttachedVolume {
    pub fn send_operations(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.queue.set_arrival_times(now);
        self.queue.drop_orphaned_reads(now, outputs);
        self.flow.limiter.set_limits(self.config.limits);
        self.flow.update_throttled_time(now);
        self.flow.limit_deadline = None;
        let is_batch_open = self.queue.get_in_flight_bytes() > 0
            && self.flow.backlog_start.is_none()
            && (1..FULL_BATCH_COUNT).contains(&self.queue.count_ready_parts());
        let batch_time = self.flow.last_send_time + self.timeouts.batch_interval;
        self.flow.batch_deadline = (is_batch_open && now < batch_time).then_some(batch_time);
        if self.flow.batch_deadline.is_some() {
            return;
        }
        self.flow.blocked_read_bytes = self.flow.blocked_read_bytes.min(self.queue.get_in_flight_bytes());
        self.queue.byte_limit = match self.config.limits.is_sharing_disabled {
            true => MAX_STREAM_BYTES,
            false => (self.flow.window.get_size(now) + self.flow.blocked_read_bytes).min(MAX_STREAM_BYTES),
        };
        while let StreamState::Open { request_count, .. } = &mut self.stream_state
            && self.role != Role::TakingOver
            && let Some((charged_count, charged_bytes)) = self.queue.find_next_cost()
        {
            if self.flow.limiter.get_ready_time() > now {
                self.flow.limit_deadline = Some(self.flow.limiter.get_ready_time());
                break;
            }
            let Some(operation) = self.queue.start_operation(now, *request_count + 1) else {
                if self.queue.promote_mutation() {
                    continue;
                }
                break;
            };
            self.flow.limiter.charge_operation(now, charged_count, charged_bytes);
            self.flow.last_send_time = now;
            *request_count += 1;
            let body = GuestRequestBody::Operation { sequence: *request_count, operation };
            self.send_request(body, outputs);
        }
        self.flow.backlog_start = self.queue.find_next_cost().map(|_| self.flow.backlog_start.unwrap_or(now));
    }

    pub fn take_throttled_time(&mut self) -> ThrottledTime {
        std::mem::take(&mut self.flow.throttled_time)
    }

    pub(super) fn finish_operation(
        &mut self,
        now: Timestamp,
        sequence: u64,
        result: Result<OperationOutput, OperationError>,
        outputs: &mut Outputs,
    ) {
        let in_flight_bytes = self.queue.get_in_flight_bytes();
        self.queue.finish_operation(now, sequence, result, outputs);
        self.flow.window.record_completion(now, in_flight_bytes - self.queue.get_in_flight_bytes());
    }

    pub(super) fn exclude_blocked_reads(&mut self, now: Timestamp) {
        self.queue.defer_overlapping_reads(now, BLOCKED_READ_AGE);
        self.flow.blocked_read_bytes = self.queue.sum_old_read_bytes(now, BLOCKED_READ_AGE);
    }

    /// Tells the primary of a backlog that outlasts a burst, so that it can report the cause.
    pub(super) fn report_backlog(&self, now: Timestamp, outputs: &mut Outputs) {
        let has_backlog = self.flow.backlog_start.is_some_and(|start| now - start >= self.timeouts.ping_interval);
        if has_backlog && matches!(self.stream_state, StreamState::Open { .. }) {
            self.send_request(GuestRequestBody::Backlog { is_at_limit: self.flow.limit_deadline.is_some() }, outputs);
        }
    }
}
