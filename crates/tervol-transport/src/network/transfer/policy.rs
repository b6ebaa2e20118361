//! Decides when a connection moves to a transfer thread. See `journal/transfer-threads.md`.

use std::ops::Range;
use std::time::{Duration, Instant};

use tervol_protocol::{Fenced, Lane, Message, PrimaryMessage};

use crate::network::polling::EXIT_FRACTION;

const SAMPLE_DURATION: Duration = Duration::from_millis(50);
/// Requests queue up while a saturated shard waits for the sample.
const SATURATED_SAMPLE_DURATION: Duration = Duration::from_millis(5);
/// Below this, the hand-offs cost more than the foreground connection's own work.
const MIN_FOREGROUND_BYTES_PER_SECOND: f64 = 64e6;
/// A connection of a saturated shard moves if it carries this much per request of the shard's least saturating rate. By default,
/// that is `MIN_FOREGROUND_BYTES_PER_SECOND`.
const MIN_SATURATED_REQUEST_BYTES: f64 = 3200.0;
/// Without polling, each hand-off also takes two wake-ups, so the connection must be this busy with requests of this size.
const MIN_BUSY_FRACTION: f64 = 0.15;
const MIN_MEAN_REQUEST_BYTES: usize = 16 << 10;
/// Nobody waits for one chunk of the base lane, but guests wait while the node's thread encrypts it.
const MIN_BASE_BYTES_PER_SECOND: f64 = 1e6;
/// Limits the time that a connection loses to moves that do not help it.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum MoveReason {
    BaseLane,
    LargeRequests,
    /// The shard is saturated, and the connection took `busy_fraction` of its time.
    Saturation {
        busy_fraction: f64,
    },
}

pub(super) struct Move {
    pub reason: MoveReason,
    /// The connection returns below this rate.
    pub min_bytes_per_second: f64,
}

pub(super) struct OffloadPolicy {
    lane: Lane,
    sample_start: Instant,
    sample_bytes: usize,
    busy_duration: Duration,
    /// The messages in both directions, where each record of an append counts as one.
    request_count: usize,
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
            request_count: 0,
            has_serial_message: false,
            next_move_time: now,
        }
    }

    pub fn record_message(&mut self, message: &Message) {
        self.request_count += match message {
            Message::Primary(Fenced { body: PrimaryMessage::Append(append), .. }) => append.records.len().max(1),
            _ => 1,
        };
    }

    /// Returns `None` if the connection should stay on its shard. `saturation_rate` is that of `PollingState::find_saturation_rate`.
    pub fn record_transfer(
        &mut self,
        interval: Range<Instant>,
        byte_count: usize,
        saturation_rate: Option<f64>,
    ) -> Option<Move> {
        let now = interval.end;
        self.sample_bytes += byte_count;
        self.busy_duration += now - interval.start;
        let duration = now - self.sample_start;
        if duration < if saturation_rate.is_some() { SATURATED_SAMPLE_DURATION } else { SAMPLE_DURATION } {
            return None;
        }
        let sample = std::mem::replace(self, Self { next_move_time: self.next_move_time, ..Self::new(self.lane, now) });
        let bytes_per_second = sample.sample_bytes as f64 / duration.as_secs_f64();
        if self.lane == Lane::Base {
            let base_move =
                Move { reason: MoveReason::BaseLane, min_bytes_per_second: MIN_BASE_BYTES_PER_SECOND / 8.0 };
            return (bytes_per_second >= MIN_BASE_BYTES_PER_SECOND).then_some(base_move);
        }
        let busy_fraction = sample.busy_duration.div_duration_f64(duration);
        let has_large_requests = sample.sample_bytes >= sample.request_count * MIN_MEAN_REQUEST_BYTES;
        if let Some(rate) = saturation_rate.filter(|_| !has_large_requests) {
            let entry_bytes_per_second = rate * MIN_SATURATED_REQUEST_BYTES;
            // It also returns when the saturation ends.
            let min_bytes_per_second = entry_bytes_per_second / 2.0;
            let saturation_move = Move { reason: MoveReason::Saturation { busy_fraction }, min_bytes_per_second };
            return (bytes_per_second >= entry_bytes_per_second).then_some(saturation_move);
        }
        let should_move = has_large_requests
            && bytes_per_second >= MIN_FOREGROUND_BYTES_PER_SECOND
            && busy_fraction >= MIN_BUSY_FRACTION
            && !sample.has_serial_message
            && now >= self.next_move_time;
        should_move.then(|| {
            self.next_move_time = now + MIN_MOVE_INTERVAL;
            Move { reason: MoveReason::LargeRequests, min_bytes_per_second: bytes_per_second * EXIT_FRACTION }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replays one transfer of ten messages per millisecond for 1.5 s, and returns the milliseconds of the moves.
    fn list_moves(lane: Lane, byte_count: usize, busy_us: u64, is_serial: bool, is_saturated: bool) -> Vec<u64> {
        let start = Instant::now();
        let mut policy = OffloadPolicy::new(lane, start);
        let is_moved = |milliseconds: &u64| {
            let now = start + Duration::from_millis(*milliseconds);
            policy.request_count += 10;
            policy.has_serial_message = is_serial;
            let saturation_rate = is_saturated.then_some(20_000.0);
            policy.record_transfer(now - Duration::from_micros(busy_us)..now, byte_count, saturation_rate).is_some()
        };
        (1..1500).filter(is_moved).collect()
    }

    #[test]
    fn move_a_connection_of_an_unsaturated_shard_only_if_it_is_busy_with_large_concurrent_requests() {
        assert_eq!(list_moves(Lane::Foreground, 1 << 20, 400, false, false), [50, 1050]);
        for (byte_count, busy_us, is_serial) in [(1 << 20, 400, true), (1 << 20, 100, false), (100_000, 400, false)] {
            assert!(list_moves(Lane::Foreground, byte_count, busy_us, is_serial, false).is_empty());
        }
    }

    #[test]
    fn move_the_fast_connections_of_a_saturated_shard() {
        assert_eq!(list_moves(Lane::Foreground, 100_000, 100, false, true)[..2], [5, 10]);
        assert!(list_moves(Lane::Foreground, 50_000, 100, false, true).is_empty());
    }

    #[test]
    fn move_a_base_lane_at_a_low_rate() {
        assert_eq!(list_moves(Lane::Base, 2000, 1, false, false).first(), Some(&50));
        assert!(list_moves(Lane::Base, 100, 1, false, false).is_empty());
    }
}
