//! Spreads a scheduled round over a part of its interval, so that the source's guests see no burst of reads.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// A round as large as the previous one takes this part of the interval.
const EXPECTED_FRACTION: f64 = 0.5;
/// No read is delayed beyond this part, so pacing alone keeps the lag below two intervals.
const MAX_FRACTION: f64 = 0.6;
/// A small round need not take long.
const MIN_BYTES_PER_SECOND: f64 = 256e3;
/// A long interval gains nothing from a longer round.
const MAX_PACED_INTERVAL: Duration = Duration::from_secs(600);

pub struct RoundPacer {
    start_time: Instant,
    bytes_per_second: f64,
    max_delay: Duration,
    started_bytes: AtomicU64,
}

impl RoundPacer {
    /// An `interval` of zero disables pacing.
    pub fn new(interval: Duration, previous_bytes: u64) -> Self {
        let interval = interval.min(MAX_PACED_INTERVAL);
        Self {
            start_time: Instant::now(),
            bytes_per_second: (previous_bytes as f64 / (interval.as_secs_f64() * EXPECTED_FRACTION))
                .max(MIN_BYTES_PER_SECOND),
            max_delay: interval.mul_f64(MAX_FRACTION),
            started_bytes: AtomicU64::new(0),
        }
    }

    /// Returns when the next `byte_count` bytes may be read, relative to the round's start.
    fn reserve_bytes(&self, byte_count: u64) -> Duration {
        let started_bytes = self.started_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Duration::from_secs_f64(started_bytes as f64 / self.bytes_per_second).min(self.max_delay)
    }

    pub fn wait_for_budget(&self, byte_count: u64) {
        std::thread::sleep(self.reserve_bytes(byte_count).saturating_sub(self.start_time.elapsed()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spread_round_like_its_predecessor_but_not_beyond_the_limit() {
        let list_delays = |interval_seconds, previous_bytes| {
            let pacer = RoundPacer::new(Duration::from_secs(interval_seconds), previous_bytes);
            [0; 4].map(|_| pacer.reserve_bytes(50_000_000).as_secs())
        };
        assert_eq!(list_delays(40, 100_000_000), [0, 10, 20, 24]);
        assert_eq!(list_delays(40, 0), [0, 24, 24, 24]);
        assert_eq!([list_delays(0, 0), list_delays(0, 1)], [[0; 4]; 2]);
    }
}
