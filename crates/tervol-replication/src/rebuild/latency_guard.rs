//! Limits base lanes by what guests experience, where no queue shows a link's limit.
//!
//! A tunnel or a busy CPU gets slower gradually as its traffic grows. So the bulk rate of each direction also falls while
//! guests' appends take much longer than normal, whatever the cause. See `journal/link-capacity.md`.

use std::time::Duration;

use tervol_protocol::Timestamp;

use super::capacity::MAX_UNLOADED_RATE;

const INTERVAL: Duration = Duration::from_millis(200);
const MIN_SAMPLE_COUNT: u32 = 10;
/// Appends are slow if their mean exceeds this multiple of the normal round trip by `MIN_EXCESS`.
const SLOW_FACTOR: f64 = 1.35;
const MIN_EXCESS: Duration = Duration::from_micros(1200);
const DECREASE_FACTOR: f64 = 0.85;
const INCREASE_FACTOR: f64 = 1.06;
/// Round trips at this rate count as normal, so a slowdown with another cause ends the limit.
const MIN_RATE: f64 = 0.9 * MAX_UNLOADED_RATE;
/// Covers the resolution of the event loop's timer.
const MAX_CREDIT: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct SlowdownDetector {
    interval_start_time: Timestamp,
    total_round_trip: Duration,
    sample_count: u32,
}

impl SlowdownDetector {
    /// At the end of an interval, returns whether its appends were slow.
    pub fn record_round_trip(&mut self, now: Timestamp, round_trip: Duration, normal: Duration) -> Option<bool> {
        let threshold = normal.mul_f64(SLOW_FACTOR) + MIN_EXCESS;
        // One stall does not make an interval slow.
        self.total_round_trip += round_trip.min(3 * threshold);
        self.sample_count += 1;
        if now - self.interval_start_time < INTERVAL || self.sample_count < MIN_SAMPLE_COUNT {
            return None;
        }
        let interval = std::mem::replace(self, Self { interval_start_time: now, ..Self::default() });
        Some(interval.total_round_trip > threshold * interval.sample_count)
    }
}

/// The bulk rate of one direction.
#[derive(Default)]
pub(super) struct BulkLimit {
    /// Bytes per second, and when they expire unless appends still arrive.
    rate: Option<(f64, Timestamp)>,
    next_time: Timestamp,
}

impl BulkLimit {
    fn find_rate(&self, now: Timestamp) -> Option<f64> {
        self.rate.filter(|(_, expiry_time)| now < *expiry_time).map(|(rate, _)| rate)
    }

    pub fn finish_interval(&mut self, now: Timestamp, is_slow: bool, bulk_rate: f64) {
        let rate = match self.find_rate(now) {
            rate if is_slow => Some((DECREASE_FACTOR * rate.unwrap_or(bulk_rate)).max(MIN_RATE)),
            rate => rate.filter(|rate| *rate < 2.0 * bulk_rate).map(|rate| INCREASE_FACTOR * rate),
        };
        self.rate = rate.map(|rate| (rate, now + 5 * INTERVAL));
    }

    pub fn allows_chunk(&self, now: Timestamp) -> bool {
        self.next_time <= now
    }

    pub fn record_chunk(&mut self, now: Timestamp, byte_count: u64) {
        let start_time = self.next_time.max(Timestamp(now.0.saturating_sub(MAX_CREDIT)));
        self.next_time =
            self.find_rate(now).map_or(now, |rate| start_time + Duration::from_secs_f64(byte_count as f64 / rate));
    }
}
