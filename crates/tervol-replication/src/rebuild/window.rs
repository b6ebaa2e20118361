//! What a base lane measures about its path: the bytes that it may have in flight, and whether a queue is standing.
//!
//! The pacers of both servers set the rate. The window bounds what may reach the learner's link after that has filled,
//! and the queue while the pacers are too high or unused.

use std::ops::Range;
use std::time::Duration;

use tervol_protocol::{ChunkReceipt, Timestamp};

use super::capacity::{Congestion, MAX_UNLOADED_RATE};
use super::pacing::NetworkPacer;
use super::round_trips::{MIN_QUEUE_DELAY, MeanRoundTrip, compute_burst_duration};

pub(crate) const MAX_WINDOW_BYTES: u64 = 8 << 20;
const MIN_WINDOW_BYTES: u64 = MIN_CHUNK_BYTES;
/// The window holds what the lane delivers in two typical round trips and this time.
const IDLE_QUEUE_TIME: Duration = Duration::from_millis(20);
/// With guests that time is in this range. It is longer only if the link carries the window in `GUEST_DELAY`.
const GUEST_QUEUE_TIME: Range<Duration> = Duration::from_micros(500)..Duration::from_millis(4);
const GUEST_DELAY: Duration = Duration::from_micros(400);
const MAX_ROUND_TRIP_RATIO: u32 = 3;
/// A guest request may wait for one chunk, so a chunk is what the lane delivers in this time, within the limits.
const GUEST_CHUNK_TIME: Duration = Duration::from_micros(500);
const MIN_CHUNK_BYTES: u64 = 8 << 10;
const MAX_GUEST_CHUNK_BYTES: u64 = 128 << 10;
const MAX_CHUNK_BYTES: u64 = 1 << 20;
const RATE_INTERVAL: Duration = Duration::from_millis(20);
/// A queue is standing if it delays this many consecutive chunks, over at least this duration.
/// Late thread wake-ups and the guests' own bursts delay only some.
const STANDING_CHUNK_COUNT: u32 = 12;
const MIN_STANDING_DURATION: Duration = Duration::from_millis(20);
/// Chunks whose delay falls faster than this arrive almost together: they waited for a process, not for a link.
const MAX_SHRINK_FRACTION: f64 = 0.3;
/// A queue's delay is at least this multiple of the least round trip, because longer paths scatter more.
const QUEUE_DELAY_RATIO: u32 = 2;
/// It is also at least this fraction of the normal round trip.
const NORMAL_DELAY_FRACTION: f64 = 0.75;
/// Per `RATE_INTERVAL`, of the round trip that the lane saw while it was nearly idle.
const NOISE_DECAY: f64 = 0.999;
/// The largest expected difference between the speeds of two servers' clocks.
const MAX_CLOCK_DRIFT: f64 = 1e-4;

/// Returns how long a delay must last to count as a standing queue.
pub(super) fn get_standing_duration(normal_round_trip: Duration) -> Duration {
    MIN_STANDING_DURATION.max(5 * normal_round_trip)
}

/// Consecutive chunks that were delayed.
struct DelayedChunks {
    first_send_time: Timestamp,
    first_transit_seconds: f64,
    count: u32,
}

pub(crate) struct NetworkWindow {
    /// Bytes per second: a decaying maximum.
    delivery_rate: f64,
    interval_start_time: Timestamp,
    interval_bytes: u64,
    min_round_trip: Duration,
    mean_round_trip: Duration,
    /// The least difference between a chunk's arrival and send times, which are on different clocks.
    min_transit_seconds: f64,
    receipt_time: Timestamp,
    delayed_chunks: Option<DelayedChunks>,
    /// The lane's round trip while this server sent almost no chunks. It shows a learner that is slow by itself.
    unloaded_round_trip: MeanRoundTrip,
    /// The round trip that the lane or the guests have without a rebuild's load, whichever is longer.
    normal_round_trip: Duration,
    /// Bytes per second of the slower end, if either knows its limit.
    link_capacity: Option<u64>,
    has_guest: bool,
}

impl NetworkWindow {
    pub fn new(now: Timestamp) -> Self {
        Self {
            delivery_rate: 0.0,
            interval_start_time: now,
            interval_bytes: 0,
            min_round_trip: Duration::from_millis(100),
            mean_round_trip: Duration::ZERO,
            min_transit_seconds: f64::INFINITY,
            receipt_time: now,
            delayed_chunks: None,
            unloaded_round_trip: MeanRoundTrip::default(),
            normal_round_trip: Duration::ZERO,
            link_capacity: None,
            has_guest: true,
        }
    }

    /// Round trips scatter widely on some networks. The limit keeps the lane's own queue from raising its window.
    fn get_typical_round_trip(&self) -> Duration {
        self.mean_round_trip.min((2 * self.normal_round_trip).max(MAX_ROUND_TRIP_RATIO * self.min_round_trip))
    }

    pub fn get_window_bytes(&self, is_pacing_enabled: bool) -> u64 {
        let path_time = 2 * (self.get_typical_round_trip() + compute_burst_duration(self.normal_round_trip));
        let compute_bytes =
            |queue_time: Duration| self.delivery_rate.max(MAX_UNLOADED_RATE) * (path_time + queue_time).as_secs_f64();
        let harmless_bytes = self.link_capacity.map_or(f64::INFINITY, |rate| rate as f64 * GUEST_DELAY.as_secs_f64());
        let window_bytes = match self.has_guest {
            true => harmless_bytes.clamp(compute_bytes(GUEST_QUEUE_TIME.start), compute_bytes(GUEST_QUEUE_TIME.end)),
            false => compute_bytes(IDLE_QUEUE_TIME),
        };
        match is_pacing_enabled {
            true => (window_bytes as u64).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES),
            false => MAX_WINDOW_BYTES,
        }
    }

    pub fn get_chunk_bytes(&self, is_pacing_enabled: bool) -> u64 {
        let chunk_time = GUEST_CHUNK_TIME + compute_burst_duration(self.normal_round_trip) / 2;
        let chunk_bytes = match is_pacing_enabled && self.has_guest {
            true => MAX_GUEST_CHUNK_BYTES.min((self.delivery_rate * chunk_time.as_secs_f64()) as u64),
            false => self.get_window_bytes(is_pacing_enabled) / 6,
        };
        1 << chunk_bytes.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES).ilog2()
    }

    /// `byte_count` covers the chunk that was sent at `send_time` and any earlier ones whose receipts were lost.
    /// Returns the standing queue that the lane has seen, if any.
    pub fn handle_receipt(
        &mut self,
        now: Timestamp,
        pacer: &NetworkPacer,
        send_time: Timestamp,
        byte_count: u64,
        receipt: ChunkReceipt,
    ) -> Option<Congestion> {
        self.has_guest = receipt.has_guest_traffic;
        self.link_capacity = receipt.link_capacity.into_iter().chain(pacer.egress.find_capacity(now)).min();
        let hold_time = Duration::from_micros(receipt.hold_microseconds);
        let round_trip = (now - send_time).saturating_sub(hold_time);
        self.min_round_trip = self.min_round_trip.min(round_trip);
        self.mean_round_trip = (15 * self.mean_round_trip + round_trip) / 16;
        if pacer.egress.is_unloaded(now) {
            self.unloaded_round_trip.record_sample(now, round_trip);
        }
        self.normal_round_trip = self.unloaded_round_trip.value.max(pacer.get_normal_round_trip());
        self.interval_bytes += byte_count;
        let elapsed = now - self.interval_start_time;
        if elapsed >= RATE_INTERVAL {
            let rate = std::mem::take(&mut self.interval_bytes) as f64 / elapsed.as_secs_f64();
            (self.delivery_rate, self.interval_start_time) = (rate.max(0.9 * self.delivery_rate), now);
            self.unloaded_round_trip.value = self.unloaded_round_trip.value.mul_f64(NOISE_DECAY);
        }

        // The one-way delay excludes the queues that receipts cross, which this lane does not fill.
        let transit_seconds = receipt.arrival_microseconds as f64 / 1e6 - send_time.0.as_secs_f64();
        let drift_seconds = MAX_CLOCK_DRIFT * (now - std::mem::replace(&mut self.receipt_time, now)).as_secs_f64();
        self.min_transit_seconds = transit_seconds.min(self.min_transit_seconds + drift_seconds);
        let min_delay = MIN_QUEUE_DELAY
            .max(QUEUE_DELAY_RATIO * self.min_round_trip)
            .max(self.normal_round_trip.mul_f64(NORMAL_DELAY_FRACTION));
        if transit_seconds - self.min_transit_seconds < min_delay.as_secs_f64() {
            self.delayed_chunks = None;
            return None;
        }
        let first = DelayedChunks { first_send_time: send_time, first_transit_seconds: transit_seconds, count: 0 };
        let delayed = self.delayed_chunks.get_or_insert(first);
        delayed.count += 1;
        let duration = send_time - delayed.first_send_time;
        if delayed.count < STANDING_CHUNK_COUNT || duration < get_standing_duration(self.normal_round_trip) {
            return None;
        }
        let growth_fraction = (transit_seconds - delayed.first_transit_seconds) / duration.as_secs_f64();
        self.delayed_chunks = None;
        let congestion = Congestion { duration, delivered_fraction: 1.0 / (1.0 + growth_fraction.max(0.0)) };
        (growth_fraction > -MAX_SHRINK_FRACTION).then_some(congestion)
    }
}
