//! Simulated time: a queue of events, ordered by time and then by insertion.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

pub(crate) struct Scheduler<Event> {
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
}

impl<Event> Scheduler<Event> {
    pub fn new() -> Self {
        Self { events: BTreeMap::new(), event_count: 0 }
    }

    pub fn schedule_event(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.events.first_key_value().map(|(key, _)| key.0)
    }

    /// Removes the first event, unless it is later than `deadline`.
    pub fn pop_event(&mut self, deadline: Duration) -> Option<(Duration, Event)> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 <= deadline)?;
        Some((entry.key().0, entry.remove()))
    }
}

/// Samples a duration whose logarithm is uniform, so that every order of magnitude is equally likely.
pub(crate) fn sample_duration(random: &mut SmallRng, min: Duration, max: Duration) -> Duration {
    // Integer arithmetic gives the same result on every platform.
    let (min, max) = (min.as_nanos().max(1) as u64, max.as_nanos().max(1) as u64);
    let start = min << random.random_range(0..(max / min).max(2).ilog2());
    Duration::from_nanos(random.random_range(start..=2 * start))
}
