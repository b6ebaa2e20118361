//! Decides when to wake a client that waits for a single read, sans-I/O.
//!
//! In a virtual machine, waking the client's core takes as long as the disk read. So the first byte of the reply, which
//! is constant, leaves that much earlier than the data is expected. See `journal/read-path.md`.

use std::time::{Duration, Instant};

/// A slower read varies by more than a wake-up takes.
const MAX_READ_DURATION: Duration = Duration::from_micros(400);

/// Approximates the median of the recent samples.
#[derive(Default)]
struct MedianEstimate(Option<Duration>);

impl MedianEstimate {
    fn record_sample(&mut self, sample: Duration) {
        let estimate = self.0.get_or_insert(sample.min(2 * MAX_READ_DURATION));
        let step = *estimate / 64 + Duration::from_nanos(1);
        *estimate = sample.clamp(estimate.saturating_sub(step), *estimate + step);
    }
}

#[derive(Default)]
pub(crate) struct EarlyWakeup {
    read_duration: MedianEstimate,
    /// Of the write that wakes the client. It grows with the wake-up's latency, which cannot be observed.
    write_duration: MedianEstimate,
    /// Of the read, while it is the connection's only request.
    start_time: Option<Instant>,
    pub deadline: Option<Instant>,
}

impl EarlyWakeup {
    pub fn start_read(&mut self, now: Instant) {
        let lead = self.write_duration.0.unwrap_or_default() * 5 / 2;
        let read_duration = self.read_duration.0.filter(|duration| *duration <= MAX_READ_DURATION);
        self.start_time = Some(now);
        self.deadline = read_duration.map(|duration| now + duration - lead.min(duration / 2));
    }

    /// Another request has arrived, so the client is awake or waits for several.
    pub fn cancel_read(&mut self) {
        (self.start_time, self.deadline) = (None, None);
    }

    /// Is called for every completed command.
    pub fn finish_read(&mut self, get_time: impl FnOnce() -> Instant) {
        if let Some(start_time) = self.start_time {
            self.read_duration.record_sample(get_time() - start_time);
            self.cancel_read();
        }
    }

    pub fn record_wakeup(&mut self, write_duration: Duration) {
        self.write_duration.record_sample(write_duration);
        self.deadline = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay of the wake-up after reads of `durations_us`, whose wake-ups take 20 µs to write.
    fn predict_delay_us(durations_us: &[u64]) -> Option<u128> {
        let (mut wakeup, now) = (EarlyWakeup::default(), Instant::now());
        for duration_us in durations_us.repeat(400) {
            wakeup.start_read(now);
            wakeup.record_wakeup(Duration::from_micros(20));
            wakeup.finish_read(|| now + Duration::from_micros(duration_us));
        }
        wakeup.start_read(now);
        wakeup.deadline.map(|deadline| (deadline - now).as_micros())
    }

    #[test]
    fn wake_before_the_median_of_short_reads() {
        let delay_us = predict_delay_us(&[50_000, 120, 100, 120, 125]).unwrap();
        assert!((65..=75).contains(&delay_us), "delay_us={delay_us}");
        assert_eq!(predict_delay_us(&[40]), Some(20));
        assert_eq!(predict_delay_us(&[1000]), None);
    }
}
