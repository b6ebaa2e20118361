//! What a base lane measures about its path: the bytes that it may have in flight, and whether a queue is standing.
//!
//! The pacers of both servers set the rate. The window only bounds the queue while they are too high or unused.

use std::time::Duration;

use tervol_protocol::{ChunkReceipt, Timestamp};

pub(crate) const MAX_WINDOW_BYTES: u64 = 8 << 20;
const MIN_WINDOW_BYTES: u64 = 32 << 10;
/// The window holds twice the bytes that the lane delivers in a typical round trip, or in the least one plus this time.
const GUEST_QUEUE_TIME: Duration = Duration::from_millis(2);
const IDLE_QUEUE_TIME: Duration = Duration::from_millis(10);
const MAX_ROUND_TRIP_RATIO: u32 = 3;
/// A guest request may wait for one chunk, so a chunk is what the lane delivers in this time, within the limits.
const GUEST_CHUNK_TIME: Duration = Duration::from_micros(500);
const MIN_CHUNK_BYTES: u64 = 8 << 10;
const MAX_GUEST_CHUNK_BYTES: u64 = 128 << 10;
const MAX_CHUNK_BYTES: u64 = 1 << 20;
const RATE_INTERVAL: Duration = Duration::from_millis(20);
/// A queue is standing if it delays this many consecutive chunks, over this duration, each by `MIN_QUEUE_DELAY`.
/// Late thread wake-ups and the guests' own bursts delay only some.
const STANDING_CHUNK_COUNT: u32 = 24;
pub(super) const MIN_QUEUE_DELAY: Duration = Duration::from_micros(800);
/// The delay must also be this multiple of the least round trip, because longer paths scatter more.
const QUEUE_DELAY_RATIO: f64 = 2.0;
pub(super) const STANDING_DURATION: Duration = Duration::from_millis(30);
/// Delay at a rate this low has another cause, such as a busy CPU. The lane then tolerates more, instead of starving.
const MAX_NOISE_RATE: f64 = 2.5e6;
const MAX_NOISE_FACTOR: f64 = 32.0;
/// Per `RATE_INTERVAL`.
const NOISE_DECAY: f64 = 0.9995;
/// The largest expected difference between the speeds of two servers' clocks.
const MAX_CLOCK_DRIFT: f64 = 1e-4;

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
    /// The send time of the first of the consecutive chunks that were delayed, and their count.
    delayed_chunks: Option<(Timestamp, u32)>,
    /// Scales the delay that counts as a queue.
    noise_factor: f64,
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
            noise_factor: 1.0,
            has_guest: true,
        }
    }

    /// Round trips scatter widely on some networks. The limit keeps the lane's own queue from raising its window.
    fn get_typical_round_trip(&self) -> Duration {
        self.mean_round_trip.min(MAX_ROUND_TRIP_RATIO * self.min_round_trip)
    }

    pub fn get_window_bytes(&self, is_pacing_enabled: bool) -> u64 {
        let queue_time = if self.has_guest { GUEST_QUEUE_TIME } else { IDLE_QUEUE_TIME };
        let window_bytes = 2.0
            * self.delivery_rate
            * self.get_typical_round_trip().max(self.min_round_trip + queue_time).as_secs_f64();
        match is_pacing_enabled {
            true => (window_bytes as u64).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES),
            false => MAX_WINDOW_BYTES,
        }
    }

    pub fn get_chunk_bytes(&self, is_pacing_enabled: bool) -> u64 {
        let chunk_bytes = match is_pacing_enabled && self.has_guest {
            true => MAX_GUEST_CHUNK_BYTES.min((self.delivery_rate * GUEST_CHUNK_TIME.as_secs_f64()) as u64),
            false => self.get_window_bytes(is_pacing_enabled) / 6,
        };
        1 << chunk_bytes.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES).ilog2()
    }

    /// `byte_count` covers the chunk that was sent at `send_time` and any earlier ones whose receipts were lost.
    /// Returns true if the lane has seen a standing queue.
    pub fn handle_receipt(
        &mut self,
        now: Timestamp,
        send_time: Timestamp,
        byte_count: u64,
        receipt: ChunkReceipt,
    ) -> bool {
        self.has_guest = receipt.has_guest_traffic;
        let hold_time = Duration::from_micros(receipt.hold_microseconds);
        let round_trip = (now - send_time).saturating_sub(hold_time);
        self.min_round_trip = self.min_round_trip.min(round_trip);
        self.mean_round_trip = (15 * self.mean_round_trip + round_trip) / 16;
        self.interval_bytes += byte_count;
        let elapsed = now - self.interval_start_time;
        if elapsed >= RATE_INTERVAL {
            let rate = std::mem::take(&mut self.interval_bytes) as f64 / elapsed.as_secs_f64();
            (self.delivery_rate, self.interval_start_time) = (rate.max(0.9 * self.delivery_rate), now);
            self.noise_factor = (NOISE_DECAY * self.noise_factor).max(1.0);
        }

        // The one-way delay excludes the queues that receipts cross, which this lane does not fill.
        let transit_seconds = receipt.arrival_microseconds as f64 / 1e6 - send_time.0.as_secs_f64();
        let drift_seconds = MAX_CLOCK_DRIFT * (now - std::mem::replace(&mut self.receipt_time, now)).as_secs_f64();
        self.min_transit_seconds = transit_seconds.min(self.min_transit_seconds + drift_seconds);
        let min_delay = MIN_QUEUE_DELAY.max(self.min_round_trip.mul_f64(QUEUE_DELAY_RATIO));
        if transit_seconds - self.min_transit_seconds < self.noise_factor * min_delay.as_secs_f64() {
            self.delayed_chunks = None;
            return false;
        }
        let (start_time, chunk_count) = self.delayed_chunks.get_or_insert((send_time, 0));
        *chunk_count += 1;
        let is_standing = *chunk_count >= STANDING_CHUNK_COUNT && send_time - *start_time >= STANDING_DURATION;
        if is_standing && self.delivery_rate < MAX_NOISE_RATE {
            self.noise_factor = (2.0 * self.noise_factor).min(MAX_NOISE_FACTOR);
        }
        self.delayed_chunks.take_if(|_| is_standing).is_some()
    }
}
