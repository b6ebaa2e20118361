//! Finds out whether a thread has so many requests that sleeping between its batches costs more than it saves.

use std::time::{Duration, Instant};

use tervol_protocol::{Fenced, Message, PrimaryMessage};

/// One burst of a guest's queue does not reach the rate within this time.
const SAMPLE_DURATION: Duration = Duration::from_millis(20);
/// At this rate, a shard that sleeps is still busy for over half of the time.
const MIN_REQUESTS_PER_SECOND: f64 = 20_000.0;

/// Returns the number of guest requests that `message` starts or replicates.
pub(super) fn count_requests(message: &Message) -> usize {
    match message {
        Message::GuestRequest(_) => 1,
        Message::Primary(Fenced { body: PrimaryMessage::Append(append), .. }) => append.records.len(),
        _ => 0,
    }
}

pub(super) struct RequestRate {
    sample_start: Instant,
    request_count: usize,
    was_high: bool,
}

impl RequestRate {
    pub fn new(now: Instant) -> Self {
        Self { sample_start: now, request_count: 0, was_high: false }
    }

    pub fn add_requests(&mut self, request_count: usize) {
        self.request_count += request_count;
    }

    /// Judges by the last complete sample.
    pub fn is_high(&mut self, now: Instant) -> bool {
        let duration = now - self.sample_start;
        if duration >= SAMPLE_DURATION {
            let was_high = self.request_count as f64 >= MIN_REQUESTS_PER_SECOND * duration.as_secs_f64();
            *self = Self { was_high, ..Self::new(now) };
        }
        self.was_high
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_only_a_sustained_rate() {
        let mut now = Instant::now();
        let mut rate = RequestRate::new(now);
        for (batch_size, interval_ms, expected) in [(5, 1, 0), (32, 1, 81), (256, 100, 0), (15, 1, 0)] {
            let is_high = |_: &u32| {
                now += Duration::from_millis(interval_ms);
                rate.add_requests(batch_size);
                rate.is_high(now)
            };
            assert_eq!((0..100).filter(is_high).count(), expected, "batch_size={batch_size}");
        }
    }
}
