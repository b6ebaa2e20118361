//! Separates the round trips of a path into their minimum, their jitter and a standing queue.
//!
//! A standing queue lengthens all round trips of an interval alike, so it does not count as jitter.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// The least round trip is kept for one to two periods, so that it follows a path that has become longer.
const PERIOD_DURATION: Duration = Duration::from_secs(5);
/// The first interval is short, so that a new path soon has a result. Each further one lasts twice as long.
const MIN_INTERVAL_DURATION: Duration = Duration::from_millis(25);
const MAX_INTERVAL_DURATION: Duration = Duration::from_millis(200);
/// An interval also lasts this many of its least round trip.
const MIN_INTERVAL_ROUND_COUNT: u32 = 4;

/// The round trips since `start_time`.
#[derive(Clone, Copy, Debug)]
struct Samples {
    start_time: Timestamp,
    count: u32,
    sum: Duration,
    min: Duration,
}

impl Samples {
    fn add_sample(samples: &mut Option<Self>, now: Timestamp, round_trip: Duration) -> Self {
        let old = samples.unwrap_or(Self { start_time: now, count: 0, sum: Duration::ZERO, min: round_trip });
        *samples.insert(Self { count: old.count + 1, sum: old.sum + round_trip, min: old.min.min(round_trip), ..old })
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RoundTrips {
    period: Option<Samples>,
    previous_period: Option<Samples>,
    interval: Option<Samples>,
    interval_duration: Duration,
    /// How much the mean of each recent interval exceeded its minimum. The median ignores one in which a queue formed.
    excesses: Option<[Duration; 3]>,
}

impl RoundTrips {
    pub fn get_min(&self) -> Duration {
        [self.period, self.previous_period].into_iter().flatten().map(|period| period.min).min().unwrap_or_default()
    }

    /// Returns the mean that the round trips would have without a standing queue.
    pub fn get_unqueued_mean(&self) -> Duration {
        self.get_min() + *self.excesses.unwrap_or_default().select_nth_unstable(1).1
    }

    /// `is_probe` tells that the chunk may have waited behind its own burst.
    pub fn record_round_trip(&mut self, now: Timestamp, round_trip: Duration, is_probe: bool) {
        if now - Samples::add_sample(&mut self.period, now, round_trip).start_time >= PERIOD_DURATION {
            self.previous_period = self.period.take();
        }
        if is_probe {
            return;
        }
        let Samples { start_time, count, sum, min } = Samples::add_sample(&mut self.interval, now, round_trip);
        let duration = (2 * self.interval_duration).clamp(MIN_INTERVAL_DURATION, MAX_INTERVAL_DURATION);
        if now - start_time >= duration.max(MIN_INTERVAL_ROUND_COUNT * min) {
            let excess = sum / count - min;
            self.excesses = Some(self.excesses.map_or([excess; 3], |[first, second, _]| [excess, first, second]));
            (self.interval, self.interval_duration) = (None, duration);
        }
    }
}
