//! The bytes that a base lane may have in flight.
//!
//! The link shapers of both servers set the rate. The window bounds the queue in the network if their capacity is unknown or too high.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::ServerState;
use crate::server::link_shaper::MIN_CHUNK_BYTES;

pub(super) const MAX_WINDOW_BYTES: u64 = 8 << 20;
const MAX_CHUNK_BYTES: u64 = 1 << 20;
const CHUNKS_PER_WINDOW: u64 = 4;
/// Bytes per second. It keeps the minimum share on a path with long round trips.
const MIN_DELIVERY_RATE: f64 = 1e6;
const RATE_INTERVAL: Duration = Duration::from_millis(20);
/// Per `RATE_INTERVAL`. It bridges the lane's waits for the disks.
const RATE_DECAY: f64 = 0.9;

/// The queue that a lane may cause if it does not yield to guests, or if the network makes it yield.
const UNPACED_QUEUE_DURATION: Duration = Duration::from_millis(20);
const PACED_QUEUE_DURATION: Duration = Duration::from_micros(800);
/// The time of the smallest chunk on a link with a configured capacity. Smaller ones gain little and cost CPU time.
const MIN_CHUNK_DURATION: Duration = Duration::from_micros(350);
/// From this size on, the CPU time per byte hardly falls.
const EFFICIENT_CHUNK_BYTES: u64 = 64 << 10;

/// Ignores the NIC's speed, because the path may be much slower.
fn compute_min_chunk_bytes(server: &ServerState) -> u64 {
    let capacity = server.settings.link_bytes_per_second.unwrap_or(0);
    let byte_count = (capacity as f64 * MIN_CHUNK_DURATION.as_secs_f64()) as u64;
    1 << byte_count.clamp(MIN_CHUNK_BYTES, EFFICIENT_CHUNK_BYTES).ilog2()
}

/// A guest request may wait for one chunk.
pub(super) fn compute_chunk_bytes(server: &ServerState, window_bytes: u64) -> u64 {
    1 << (window_bytes / CHUNKS_PER_WINDOW).clamp(compute_min_chunk_bytes(server), MAX_CHUNK_BYTES).ilog2()
}

pub(super) struct NetworkWindow {
    /// Bytes per second: a decaying maximum.
    delivery_rate: f64,
    interval_start_time: Timestamp,
    interval_bytes: u64,
    min_round_trip: Option<Duration>,
    /// Of the current interval. The sum is weighted by bytes.
    interval_min_round_trip: Duration,
    interval_round_trip_sum: f64,
    /// A moving average of an interval's mean round trip minus its least one.
    scatter_seconds: f64,
}

impl NetworkWindow {
    pub fn new(now: Timestamp) -> Self {
        Self {
            delivery_rate: 0.0,
            interval_start_time: now,
            interval_bytes: 0,
            min_round_trip: None,
            interval_min_round_trip: Duration::MAX,
            interval_round_trip_sum: 0.0,
            scatter_seconds: 0.0,
        }
    }

    /// Returns the window at which the tolerated queue stands in the network.
    ///
    /// Such a queue delays every chunk. Late wake-ups and guests' bursts delay only some, and the window also covers those.
    pub fn compute_window_bytes(&self, server: &ServerState, is_urgent: bool, has_learner_guest: bool) -> u64 {
        let is_paced = server.settings.is_pacing_enabled
            && !server.settings.has_priority_queues
            && !is_urgent
            && (has_learner_guest || server.has_guest_traffic());
        let queue_duration = if is_paced { PACED_QUEUE_DURATION } else { UNPACED_QUEUE_DURATION };
        let min_round_trip = self.min_round_trip.unwrap_or_default();
        let duration =
            min_round_trip + queue_duration.max(min_round_trip) + Duration::from_secs_f64(self.scatter_seconds);
        ((self.delivery_rate.max(MIN_DELIVERY_RATE) * duration.as_secs_f64()) as u64)
            .clamp(compute_min_chunk_bytes(server), MAX_WINDOW_BYTES)
    }

    pub fn record_receipt(&mut self, now: Timestamp, byte_count: u64, round_trip: Duration) {
        self.min_round_trip = Some(self.min_round_trip.unwrap_or(round_trip).min(round_trip));
        self.interval_bytes += byte_count;
        self.interval_min_round_trip = self.interval_min_round_trip.min(round_trip);
        self.interval_round_trip_sum += byte_count as f64 * round_trip.as_secs_f64();
        let elapsed = now - self.interval_start_time;
        if elapsed >= RATE_INTERVAL {
            let mean_seconds = std::mem::take(&mut self.interval_round_trip_sum) / self.interval_bytes.max(1) as f64;
            let min_seconds = std::mem::replace(&mut self.interval_min_round_trip, Duration::MAX).as_secs_f64();
            self.scatter_seconds += (1.0 - RATE_DECAY) * ((mean_seconds - min_seconds).max(0.0) - self.scatter_seconds);
            let rate = std::mem::take(&mut self.interval_bytes) as f64 / elapsed.as_secs_f64();
            self.delivery_rate = rate.max(RATE_DECAY * self.delivery_rate);
            self.interval_start_time = now;
        }
    }
}
