//! Lets base lanes use the capacity that a server's other traffic leaves.
//!
//! Each direction of the link has a virtual queue. All traffic enters it, it drains a little slower than the link, and
//! a base chunk may pass only while it is empty. The real queue is then empty too, so a guest request waits for at
//! most one chunk. See `journal/rebuild-pacing.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_protocol::{BLOCK_BYTES, Fenced, Message, PrimaryMessage, Timestamp, VolumeId};

use super::capacity::{CapacityEstimator, Congestion, MAX_UNLOADED_RATE};
use super::round_trips::{GuestRoundTrips, compute_burst_duration};
use super::window::get_standing_duration;

/// Framing, TLS and TCP headers of one message.
const MESSAGE_OVERHEAD_BYTES: u64 = 100;
/// Without a chunk for this long, traffic is not counted.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// However busy guests keep the link, base lanes get this many bytes per second and this share of the drain rate.
const MIN_BULK_RATE: f64 = 1e6;
const MIN_BULK_SHARE: f64 = 1.0 / 16.0;

/// An empty virtual queue saves this much drain time, which covers the resolution of the event loop's timer, or a normal
/// round trip, which covers the late wake-ups of a busy CPU.
const MAX_CREDIT: Duration = Duration::from_millis(1);
const MAX_BACKLOG: Duration = Duration::from_millis(30);
/// A waiting lane asks at every turn of the event loop, so one that has not asked for this long has ended.
const WAITER_TIMEOUT: Duration = Duration::from_millis(10);

/// Both directions of a server's link.
#[derive(Default)]
pub(crate) struct NetworkPacer {
    pub ingress: LinkPacer,
    pub egress: LinkPacer,
    round_trips: GuestRoundTrips,
}

impl NetworkPacer {
    /// Takes the time from an append to a backup until its acknowledgment.
    pub fn record_round_trip(&mut self, now: Timestamp, round_trip: Duration) {
        let is_unloaded = self.ingress.is_unloaded(now) && self.egress.is_unloaded(now);
        self.round_trips.record_round_trip(now, round_trip, is_unloaded);
        self.ingress.normal_round_trip = self.get_normal_round_trip();
        self.egress.normal_round_trip = self.get_normal_round_trip();
    }

    pub fn get_normal_round_trip(&self) -> Duration {
        self.round_trips.normal.value
    }

    /// A lane from this server saw a standing queue. `is_learner_paced` is false if the learner fills its own link.
    pub fn handle_sender_congestion(&mut self, now: Timestamp, congestion: Congestion, is_learner_paced: bool) {
        if !self.round_trips.has_undelayed_append(now, congestion.duration * 2 / 3) {
            self.egress.estimator.handle_congestion(now, congestion, is_learner_paced);
        }
    }

    /// A lane to this server saw a standing queue. What arrives has already left that queue.
    pub fn handle_receiver_congestion(&mut self, now: Timestamp) {
        let duration = get_standing_duration(self.get_normal_round_trip());
        if !self.round_trips.has_undelayed_append(now, duration * 2 / 3) {
            self.ingress.estimator.handle_congestion(now, Congestion { duration, delivered_fraction: 1.0 }, true);
        }
    }
}

/// One direction of a server's link.
#[derive(Default)]
pub(crate) struct LinkPacer {
    estimator: CapacityEstimator,
    normal_round_trip: Duration,
    /// When the virtual queue is empty.
    empty_time: Timestamp,
    /// When the minimum share allows the next chunk.
    guaranteed_time: Timestamp,
    request_time: Option<Timestamp>,
    /// The lanes that wait for their turn, and when each last asked.
    waiters: VecDeque<(VolumeId, Timestamp)>,
}

impl LinkPacer {
    fn is_active(&self, now: Timestamp) -> bool {
        self.request_time.is_some_and(|time| now - time < IDLE_TIMEOUT)
    }

    pub fn is_unloaded(&self, now: Timestamp) -> bool {
        !self.is_active(now) || self.estimator.compute_mean_rate(now).bulk < MAX_UNLOADED_RATE
    }

    /// Returns the link's bytes per second, if a queue has recently shown them.
    pub fn find_capacity(&self, now: Timestamp) -> Option<u64> {
        self.estimator.find_capacity(now)
    }

    /// Counts a message as it crosses the link.
    pub fn record_message(&mut self, now: Timestamp, message: &Message) {
        if self.is_active(now) {
            let is_chunk = matches!(message, Message::Primary(Fenced { body: PrimaryMessage::BaseChunk { .. }, .. }));
            let byte_count = postcard::experimental::serialized_size(message).unwrap_or_default();
            self.record_transfer(now, byte_count as u64, is_chunk);
        }
    }

    /// A chunk enters the virtual queue in `record_turn` instead.
    fn record_transfer(&mut self, now: Timestamp, byte_count: u64, is_chunk: bool) {
        self.estimator.record_bytes(now, (byte_count + MESSAGE_OVERHEAD_BYTES) as f64, is_chunk);
        if !is_chunk {
            self.enqueue_bytes(now, byte_count);
        }
    }

    /// Returns whether the lane of `volume_id` may transfer a chunk now, in which case it calls `record_turn`.
    /// Waiting lanes take turns. `is_paced` is false if no guest would notice a queue.
    pub fn poll_turn(&mut self, now: Timestamp, volume_id: VolumeId, is_paced: bool) -> bool {
        if !self.is_active(now) {
            self.estimator.restart(now);
        }
        self.request_time = Some(now);
        self.estimator.advance(now);
        match self.waiters.iter_mut().find(|waiter| waiter.0 == volume_id) {
            Some(waiter) => waiter.1 = now,
            None => self.waiters.push_back((volume_id, now)),
        }
        let is_free = self.is_queue_empty(now);
        self.estimator.has_delayed_chunk |= !is_free;
        self.waiters.retain(|waiter| now - waiter.1 < WAITER_TIMEOUT);
        if !is_paced {
            self.waiters.clear();
            self.estimator.has_unpaced_chunk = true;
            return true;
        }
        (is_free || self.guaranteed_time <= now) && self.waiters.pop_front_if(|waiter| waiter.0 == volume_id).is_some()
    }

    pub fn is_queue_empty(&self, now: Timestamp) -> bool {
        self.empty_time <= now + compute_burst_duration(self.normal_round_trip)
    }

    pub fn record_turn(&mut self, now: Timestamp, byte_count: u64) {
        self.enqueue_bytes(now, byte_count);
        let min_bulk_rate = MIN_BULK_RATE.max(MIN_BULK_SHARE * self.estimator.drain_rate);
        let spacing = Duration::from_secs_f64(byte_count as f64 / min_bulk_rate);
        // Base lanes that are ahead of their minimum share do not get it on top while guests are queued.
        self.guaranteed_time = (self.guaranteed_time.max(now) + spacing).min(now + spacing + MAX_BACKLOG);
    }

    fn enqueue_bytes(&mut self, now: Timestamp, byte_count: u64) {
        let start_time = self.empty_time.max(Timestamp(now.0.saturating_sub(MAX_CREDIT.max(self.normal_round_trip))));
        let seconds = (byte_count + MESSAGE_OVERHEAD_BYTES) as f64 / self.estimator.drain_rate;
        let max_backlog = MAX_BACKLOG + compute_burst_duration(self.normal_round_trip);
        self.empty_time = (start_time + Duration::from_secs_f64(seconds)).min(now + max_backlog);
    }
}

/// Enforces the operator's limit on all base lanes of a server. Each lane waits for the time that its last chunk
/// reserved, so the lanes take turns and none starves.
#[derive(Default)]
pub(crate) struct RateLimiter {
    next_send_time: Timestamp,
}

impl RateLimiter {
    /// Returns the time before which the lane that sends `byte_count` must not send again.
    pub fn reserve_time(&mut self, now: Timestamp, byte_count: u64, max_bytes_per_second: Option<u64>) -> Timestamp {
        self.next_send_time = max_bytes_per_second.map_or(now, |rate| {
            self.next_send_time.max(now) + Duration::from_secs_f64(byte_count as f64 / rate.max(BLOCK_BYTES) as f64)
        });
        self.next_send_time
    }
}

#[cfg(test)]
mod tests;
