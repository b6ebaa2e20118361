//! Starts queued operations as far as the volume's limits and its shares of common resources allow.

use tervol_protocol::{GuestRequestBody, MAX_STREAM_BYTES, MAX_TRANSFER_BYTES, Timestamp};

use super::{AttachedVolume, Role, StreamState};
use crate::fair_share::compute_cost;
use crate::outputs::Outputs;

/// The streams to one server get equal shares of this many unanswered bytes, so that together they fit the queue of
/// their connection. Unlike a common pool, a share cannot be held by a stalled volume.
const MAX_SERVER_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Default)]
pub(crate) struct ServerLoad {
    /// The attached volumes that the server leads.
    pub volume_count: u64,
    /// When it last completed an operation.
    pub last_progress: Timestamp,
}

impl AttachedVolume {
    /// Applies the state that this volume shares with the others on its primary's server.
    pub fn update_server_load(&mut self, load: ServerLoad) {
        self.detector.record_server_progress(load.last_progress);
        self.queue.byte_limit = (MAX_SERVER_BYTES / load.volume_count).clamp(MAX_TRANSFER_BYTES, MAX_STREAM_BYTES);
    }

    /// Another volume uses this gateway or one of the volume's servers.
    pub fn record_contention(&mut self, now: Timestamp) {
        if !self.config.limits.is_sharing_disabled {
            self.fair_share.record_contention(now + self.timeouts.failure_timeout / 2);
        }
    }

    pub fn send_operations(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.fair_share.record_load(now, self.queue.get_load());
        self.start_operations(now, outputs);
        self.fair_share.record_load(now, self.queue.get_load());
    }

    fn start_operations(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.limit_deadline = None;
        while let StreamState::Open { request_count, .. } = &mut self.stream_state
            && self.role != Role::TakingOver
            && let Some((charged_count, charged_bytes)) = self.queue.find_next_cost()
        {
            let in_flight = self.queue.get_load().in_flight;
            if in_flight > 0
                && self.fair_share.find_window().is_some_and(|window| in_flight + compute_cost(charged_bytes) > window)
            {
                return;
            }
            if self.limiter.get_ready_time() > now {
                self.limit_deadline = Some(self.limiter.get_ready_time());
                return;
            }
            let Some(operation) = self.queue.start_operation(*request_count + 1) else { return };
            self.limiter.charge_operation(now, charged_count, charged_bytes);
            *request_count += 1;
            let body = GuestRequestBody::Operation { sequence: *request_count, operation };
            self.send_request(body, outputs);
        }
    }
}
