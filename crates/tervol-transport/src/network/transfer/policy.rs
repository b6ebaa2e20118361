//! Decides when a connection moves to a transfer thread. See `journal/transfer-threads.md`.

use std::ops::Range;
use std::time::{Duration, Instant};

use tervol_protocol::Lane;

const SAMPLE_DURATION: Duration = Duration::from_millis(50);
/// Below either, the two wake-ups of a hand-off cost more than the foreground connection's own work.
const MIN_FOREGROUND_BYTES_PER_SECOND: f64 = 64e6;
const MIN_FOREGROUND_BUSY_FRACTION: f64 = 0.15;
/// Smaller messages cost as many cache misses on their way to another core as their encryption takes.
const MIN_MEAN_MESSAGE_BYTES: usize = 16 << 10;
/// Nobody waits for one chunk of the base lane, but guests wait while the node's thread encrypts it.
const MIN_BASE_BYTES_PER_SECOND: f64 = 1e6;
/// A foreground connection returns below this fraction of the rate that the node's thread has carried by itself.
const RETURN_FRACTION: f64 = 0.75;
/// Limits the time that a connection loses to moves that do not help it.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct OffloadPolicy {
    lane: Lane,
    sample_start: Instant,
    sample_bytes: usize,
    busy_duration: Duration,
    /// In both directions.
    pub message_count: usize,
    pub has_serial_message: bool,
    next_move_time: Instant,
}

impl OffloadPolicy {
    pub fn new(lane: Lane, now: Instant) -> Self {
        Self {
            lane,
            sample_start: now,
            sample_bytes: 0,
            busy_duration: Duration::ZERO,
            message_count: 0,
            has_serial_message: false,
            next_move_time: now,
        }
    }

    /// If the connection should move, returns the bytes per second below which it should return.
    pub fn record_transfer(&mut self, interval: Range<Instant>, byte_count: usize) -> Option<f64> {
        let now = interval.end;
        self.sample_bytes += byte_count;
        self.busy_duration += now - interval.start;
        let duration = now - self.sample_start;
        if duration < SAMPLE_DURATION {
            return None;
        }
        let sample = std::mem::replace(self, Self { next_move_time: self.next_move_time, ..Self::new(self.lane, now) });
        let bytes_per_second = sample.sample_bytes as f64 / duration.as_secs_f64();
        if self.lane == Lane::Base {
            return (bytes_per_second >= MIN_BASE_BYTES_PER_SECOND).then_some(MIN_BASE_BYTES_PER_SECOND / 8.0);
        }
        let should_move = bytes_per_second >= MIN_FOREGROUND_BYTES_PER_SECOND
            && sample.busy_duration.div_duration_f64(duration) >= MIN_FOREGROUND_BUSY_FRACTION
            && sample.sample_bytes >= sample.message_count * MIN_MEAN_MESSAGE_BYTES
            && !sample.has_serial_message
            && now >= self.next_move_time;
        should_move.then(|| {
            self.next_move_time = now + MIN_MOVE_INTERVAL;
            bytes_per_second * RETURN_FRACTION
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replays one transfer of ten messages per millisecond for 1.5 s, and returns the milliseconds of the moves.
    fn list_moves(lane: Lane, byte_count: usize, busy_us: u64, is_serial: bool) -> Vec<u64> {
        let start = Instant::now();
        let mut policy = OffloadPolicy::new(lane, start);
        let is_moved = |milliseconds: &u64| {
            let now = start + Duration::from_millis(*milliseconds);
            policy.message_count += 10;
            policy.has_serial_message = is_serial;
            policy.record_transfer(now - Duration::from_micros(busy_us)..now, byte_count).is_some()
        };
        (1..1500).filter(is_moved).collect()
    }

    #[test]
    fn move_a_foreground_connection_only_if_it_is_busy_with_large_concurrent_requests() {
        assert_eq!(list_moves(Lane::Foreground, 1 << 20, 400, false), [50, 1050]);
        for (byte_count, busy_us, is_serial) in [(1 << 20, 400, true), (1 << 20, 100, false), (100_000, 400, false)] {
            assert!(list_moves(Lane::Foreground, byte_count, busy_us, is_serial).is_empty());
        }
    }

    #[test]
    fn move_a_base_lane_at_a_low_rate() {
        assert_eq!(list_moves(Lane::Base, 2000, 1, false).first(), Some(&50));
        assert!(list_moves(Lane::Base, 100, 1, false).is_empty());
    }
}
