//! How much the mean round trip of a path exceeds the least one of the same interval, which excludes a standing queue.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// The first interval is short, so that a new path soon has a result. Each further one lasts twice as long.
const MIN_INTERVAL_DURATION: Duration = Duration::from_millis(25);
const MAX_INTERVAL_DURATION: Duration = Duration::from_millis(200);
/// An interval also lasts this many times its least round trip.
const MIN_INTERVAL_ROUND_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct Interval {
    start_time: Timestamp,
    sample_count: u32,
    round_trip_sum: Duration,
    min_round_trip: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct JitterEstimator {
    interval: Option<Interval>,
    last_interval_duration: Duration,
    /// Of the last intervals. Their median ignores the one in which a queue has formed.
    excesses: Option<[Duration; 3]>,
}

impl JitterEstimator {
    /// Returns `None` before the end of the first interval.
    pub fn find_duration(&self) -> Option<Duration> {
        Some(*self.excesses?.select_nth_unstable(1).1)
    }

    pub fn record_round_trip(&mut self, now: Timestamp, round_trip: Duration) {
        let new_interval =
            Interval { start_time: now, sample_count: 0, round_trip_sum: Duration::ZERO, min_round_trip: round_trip };
        let interval = self.interval.get_or_insert(new_interval);
        interval.sample_count += 1;
        interval.round_trip_sum += round_trip;
        interval.min_round_trip = interval.min_round_trip.min(round_trip);
        let duration = (2 * self.last_interval_duration).clamp(MIN_INTERVAL_DURATION, MAX_INTERVAL_DURATION);
        if now - interval.start_time >= duration.max(MIN_INTERVAL_ROUND_COUNT * interval.min_round_trip) {
            let excess = interval.round_trip_sum / interval.sample_count - interval.min_round_trip;
            self.excesses = Some(self.excesses.map_or([excess; 3], |[first, second, _]| [excess, first, second]));
            (self.interval, self.last_interval_duration) = (None, duration);
        }
    }
}
