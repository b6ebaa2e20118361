//! Simulated time: a queue of events, ordered by time and then by insertion.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

struct Entry<Event> {
    /// The time in nanoseconds in the upper half, and the insertion count in the lower one.
    key: u128,
    event: Event,
}

impl<Event> Entry<Event> {
    fn get_time(&self) -> Duration {
        Duration::from_nanos((self.key >> u64::BITS) as u64)
    }
}

impl<Event> Ord for Entry<Event> {
    /// Reversed, because `BinaryHeap` is a max-heap.
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<Event> PartialOrd for Entry<Event> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<Event> PartialEq for Entry<Event> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<Event> Eq for Entry<Event> {}

pub(crate) struct Scheduler<Event> {
    events: BinaryHeap<Entry<Event>>,
    event_count: u64,
}

impl<Event> Scheduler<Event> {
    pub fn new() -> Self {
        Self { events: BinaryHeap::new(), event_count: 0 }
    }

    pub fn schedule_event(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        let nanoseconds = time.as_nanos().min(u64::MAX.into());
        self.events.push(Entry { key: nanoseconds << u64::BITS | u128::from(self.event_count), event });
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.events.peek().map(Entry::get_time)
    }

    /// Removes the first event, unless it is later than `deadline`.
    pub fn pop_event(&mut self, deadline: Duration) -> Option<(Duration, Event)> {
        let entry = self.events.peek_mut().filter(|entry| entry.get_time() <= deadline)?;
        Some((entry.get_time(), PeekMut::pop(entry).event))
    }
}

pub(crate) fn compute_transfer_time(count: u64, count_per_second: u64) -> Duration {
    Duration::from_nanos(count * 1_000_000_000 / count_per_second)
}

/// Samples a duration whose logarithm is uniform, so that every order of magnitude is equally likely.
pub(crate) fn sample_duration(random: &mut SmallRng, min: Duration, max: Duration) -> Duration {
    // Integer arithmetic gives the same result on every platform.
    let min = min.as_nanos().max(1) as u64;
    let max = max.as_nanos().max(1) as u64;
    let start = min << random.random_range(0..(max / min).max(2).ilog2());
    Duration::from_nanos(random.random_range(start..=2 * start))
}
