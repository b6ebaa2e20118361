//! Finds what a base lane has recently waited for most.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::{Bottleneck, Timestamp};

/// All durations are halved when one exceeds this, so older waits count less.
const MAX_DURATION: Duration = Duration::from_secs(2);

pub(super) struct WaitTimes {
    durations: BTreeMap<Bottleneck, Duration>,
    current: Bottleneck,
    start_time: Timestamp,
}

impl WaitTimes {
    pub fn new(now: Timestamp) -> Self {
        Self { durations: BTreeMap::new(), current: Bottleneck::default(), start_time: now }
    }

    /// Ends the previous wait.
    pub fn start_wait(&mut self, now: Timestamp, bottleneck: Bottleneck) {
        let duration = self.durations.entry(self.current).or_default();
        *duration += now - self.start_time;
        if *duration > MAX_DURATION {
            self.durations.values_mut().for_each(|duration| *duration /= 2);
        }
        self.current = bottleneck;
        self.start_time = now;
    }

    pub fn get_bottleneck(&self) -> Bottleneck {
        self.durations.iter().max_by_key(|(_, duration)| **duration).map_or(self.current, |(bottleneck, _)| *bottleneck)
    }
}
