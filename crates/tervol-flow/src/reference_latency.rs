//! The round trips that guests have without a rebuild. The delay that background work may add to each queue is a share of their tail.
//!
//! Round trips during a rebuild can only lower the result, so the queue that it permits never raises it.

use std::collections::VecDeque;
use std::time::Duration;

/// An epoch yields the 90th percentile and the maximum of this many round trips.
const EPOCH_SAMPLE_COUNT: usize = 40;
/// The result is the lower quartile of the percentiles of this many epochs, and the lower median of their maxima. Both ignore a
/// guest's burst of several seconds.
const MAX_EPOCH_COUNT: usize = 32;
/// A request passes several queues, so each may add only the tail over this.
const TAIL_DIVISOR: u32 = 6;
/// A longer tail consists of pauses. A standing queue of that size would multiply the median.
const MAX_TOLERATED_DELAY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reference {
    /// About the 90th percentile.
    pub round_trip: Duration,
    /// What background work may add to one queue. It follows from about the 98th percentile.
    pub tolerated_delay: Duration,
}

impl Reference {
    /// Returns the reference that protects the guests of both.
    pub fn select_lower(self, other: Self) -> Self {
        Self {
            round_trip: self.round_trip.min(other.round_trip),
            tolerated_delay: self.tolerated_delay.min(other.tolerated_delay),
        }
    }
}

#[derive(Default)]
struct Epochs {
    references: VecDeque<Reference>,
    result: Option<Reference>,
}

impl Epochs {
    fn push_epoch(&mut self, reference: Reference) {
        if self.references.len() == MAX_EPOCH_COUNT {
            self.references.pop_front();
        }
        self.references.push_back(reference);
        let mut references = Vec::from(self.references.clone());
        let count = references.len();
        self.result = Some(Reference {
            round_trip: references.select_nth_unstable_by_key(count / 4, |it| it.round_trip).1.round_trip,
            ..*references.select_nth_unstable_by_key((count - 1) / 2, |it| it.tolerated_delay).1
        });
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
    pub fn find_reference(&self) -> Option<Reference> {
        self.without_rebuild.result.into_iter().chain(self.with_rebuild.result).reduce(Reference::select_lower)
    }

    pub fn record_round_trip(&mut self, round_trip: Duration, has_rebuild: bool) {
        self.has_rebuild |= has_rebuild;
        self.round_trips.push(round_trip);
        if self.round_trips.len() < EPOCH_SAMPLE_COUNT {
            return;
        }
        self.round_trips.sort_unstable();
        let reference = Reference {
            round_trip: self.round_trips[EPOCH_SAMPLE_COUNT * 9 / 10 - 1],
            tolerated_delay: MAX_TOLERATED_DELAY.min(self.round_trips[EPOCH_SAMPLE_COUNT - 1] / TAIL_DIVISOR),
        };
        self.round_trips.clear();
        // The first epoch has run with the least tolerated queue, so it can stand for one without a rebuild.
        if std::mem::take(&mut self.has_rebuild) && self.without_rebuild.result.is_some() {
            self.with_rebuild.push_epoch(reference);
        } else {
            self.without_rebuild.push_epoch(reference);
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
        latency.find_reference().unwrap().round_trip.as_micros()
    }

    #[test]
    fn ignore_a_burst_but_follow_a_lasting_change() {
        let mut latency = ReferenceLatency::default();
        assert_eq!(latency.find_reference(), None);
        assert_eq!(record_epochs(&mut latency, 32, 1, false), 900);
        assert_eq!(record_epochs(&mut latency, 20, 40, false), 900);
        assert_eq!(record_epochs(&mut latency, 12, 40, false), 36_000);
    }

    #[test]
    fn tolerate_a_share_of_the_tail_unless_one_epoch_has_it() {
        let mut latency = ReferenceLatency::default();
        let delays = [24, 6, 60, 60, 60].map(|max_ms| {
            for index in 0..EPOCH_SAMPLE_COUNT {
                latency.record_round_trip(Duration::from_millis(if index == 7 { max_ms } else { 1 }), false);
            }
            latency.find_reference().unwrap().tolerated_delay.as_millis()
        });
        assert_eq!(delays, [4, 1, 4, 4, 5]);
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
