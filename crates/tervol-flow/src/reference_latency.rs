//! The round trip that guests have without a rebuild. The delay that a rebuild may add to each queue is a share of it.
//!
//! Round trips during a rebuild can only lower the result, so the queue that it permits never raises it.

use std::collections::VecDeque;
use std::time::Duration;

/// An epoch yields the 90th percentile of this many round trips.
const EPOCH_SAMPLE_COUNT: usize = 40;
/// The result is the lower quartile of this many epochs, which ignores a guest's burst of several seconds.
const MAX_EPOCH_COUNT: usize = 32;

#[derive(Default)]
struct Epochs {
    percentiles: VecDeque<Duration>,
    lower_quartile: Option<Duration>,
}

impl Epochs {
    fn push_epoch(&mut self, percentile: Duration) {
        if self.percentiles.len() == MAX_EPOCH_COUNT {
            self.percentiles.pop_front();
        }
        self.percentiles.push_back(percentile);
        let mut percentiles = Vec::from(self.percentiles.clone());
        self.lower_quartile = Some(*percentiles.select_nth_unstable(self.percentiles.len() / 4).1);
    }
}

#[derive(Default)]
pub struct ReferenceLatency {
    /// Of the current epoch.
    round_trips: Vec<Duration>,
    has_rebuild: bool,
    without_rebuild: Epochs,
    with_rebuild: Epochs,
}

impl ReferenceLatency {
    /// Returns `None` before the end of the first epoch.
    pub fn find_round_trip(&self) -> Option<Duration> {
        self.without_rebuild.lower_quartile.into_iter().chain(self.with_rebuild.lower_quartile).min()
    }

    pub fn record_round_trip(&mut self, round_trip: Duration, has_rebuild: bool) {
        self.has_rebuild |= has_rebuild;
        self.round_trips.push(round_trip);
        if self.round_trips.len() < EPOCH_SAMPLE_COUNT {
            return;
        }
        let percentile = *self.round_trips.select_nth_unstable(EPOCH_SAMPLE_COUNT * 9 / 10 - 1).1;
        self.round_trips.clear();
        // The first epoch has run with the least tolerated queue, so it can stand for one without a rebuild.
        if std::mem::take(&mut self.has_rebuild) && self.without_rebuild.lower_quartile.is_some() {
            self.with_rebuild.push_epoch(percentile);
        } else {
            self.without_rebuild.push_epoch(percentile);
            self.with_rebuild = Epochs::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each epoch has round trips from a tenth of `max_ms` up to it. Returns the result in microseconds.
    fn record_epochs(latency: &mut ReferenceLatency, epoch_count: usize, max_ms: u64, has_rebuild: bool) -> u128 {
        for index in 0..(epoch_count * EPOCH_SAMPLE_COUNT) as u64 {
            latency.record_round_trip(Duration::from_micros(100 * max_ms * (1 + index % 10)), has_rebuild);
        }
        latency.find_round_trip().unwrap().as_micros()
    }

    #[test]
    fn ignore_a_burst_but_follow_a_lasting_change() {
        let mut latency = ReferenceLatency::default();
        assert_eq!(latency.find_round_trip(), None);
        assert_eq!(record_epochs(&mut latency, 32, 1, false), 900);
        assert_eq!(record_epochs(&mut latency, 20, 40, false), 900);
        assert_eq!(record_epochs(&mut latency, 12, 40, false), 36_000);
    }

    #[test]
    fn let_a_rebuild_only_lower_the_result() {
        for has_first_rebuild in [false, true] {
            let mut latency = ReferenceLatency::default();
            assert_eq!(record_epochs(&mut latency, 1, 10, has_first_rebuild), 9000);
            assert_eq!(record_epochs(&mut latency, 100, 50, true), 9000);
            assert_eq!(record_epochs(&mut latency, 10, 1, true), 900);
        }
    }
}
