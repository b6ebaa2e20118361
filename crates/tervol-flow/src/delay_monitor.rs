//! Decides whether a resource has a queue, from the delays of what crosses it.
//!
//! The reference is the median delay without bulk load. That is limited by the least delay of a long window, so
//! a burst of the guests raises it only slowly, and one interval without a queue corrects it.

use std::time::Duration;

/// The factor by which an interval without bulk load moves the median toward its delay.
const MEDIAN_STEP: f64 = 1.1;
/// The factor by which the least delay may rise per interval: it doubles in 14 s.
const MIN_DELAY_STEP: f64 = 1.005;
/// The same while bulk transfers are starved.
const STARVED_MIN_DELAY_STEP: f64 = 1.05;
/// The first interval may have a queue, so the reference starts at no more than this.
const MAX_FIRST_REFERENCE_SECONDS: f64 = 0.001;
/// Each interval lowers the tolerance for noise by this factor.
const NOISE_DECAY: f64 = 1.005;
/// Shorter delays are below the resolution of the event loop's clock.
const MIN_DELAY: Duration = Duration::from_micros(100);

/// How a resource shows that it is saturated.
#[derive(Clone, Copy)]
pub struct Saturation {
    /// An interval's delay is the power mean of its samples with this exponent.
    exponent: i32,
    /// How far that scatters without a queue. The reference is at most this multiple of the least delay, and an interval is
    /// delayed above `scatter_ratio * reference + offset_seconds`.
    scatter_ratio: f64,
    /// The delay that the bulk transfers in progress cause at any rate.
    offset_seconds: f64,
    /// A delay that ends after one interval, and so without a backoff, was noise. It raises the threshold by this factor.
    noise_step: f64,
}

impl Saturation {
    /// Every transfer waits, as behind a link. The harmonic mean ignores late wake-ups.
    pub const STANDING_QUEUE: Self = Self { exponent: -1, scatter_ratio: 1.5, offset_seconds: 0.0002, noise_step: 1.0 };
    /// A few transfers wait for long, as behind a throttle. The root mean square shows them.
    pub const STALLS: Self = Self { exponent: 2, scatter_ratio: 2.0, offset_seconds: 0.0015, noise_step: 1.3 };
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BulkLoad {
    Idle,
    /// Bulk transfers wait at their minimum share, so a delay that remains has another cause.
    Starved,
    Active,
}

#[derive(Clone, Copy)]
struct Reference {
    median_seconds: f64,
    min_seconds: f64,
}

impl Reference {
    fn get_seconds(self, saturation: Saturation) -> f64 {
        self.median_seconds.min(saturation.scatter_ratio * self.min_seconds)
    }

    fn get_threshold_seconds(self, saturation: Saturation) -> f64 {
        saturation.scatter_ratio * self.get_seconds(saturation) + saturation.offset_seconds
    }

    fn record_interval(&mut self, delay_seconds: f64, saturation: Saturation, load: BulkLoad) {
        let min_step = if load == BulkLoad::Starved { STARVED_MIN_DELAY_STEP } else { MIN_DELAY_STEP };
        self.min_seconds = delay_seconds.min(min_step * self.min_seconds);
        // Under bulk load the least delay rises too, so the median must not keep what a burst has added.
        if load != BulkLoad::Active {
            let seconds = self.get_seconds(saturation);
            self.median_seconds = delay_seconds.clamp(seconds / MEDIAN_STEP, seconds * MEDIAN_STEP);
        }
    }
}

pub(crate) struct DelayMonitor {
    saturation: Saturation,
    power_sum: f64,
    sample_count: u32,
    reference: Option<Reference>,
    /// Multiplies the threshold. It is at least 1.
    noise_ratio: f64,
}

impl DelayMonitor {
    pub fn new(saturation: Saturation) -> Self {
        Self { saturation, power_sum: 0.0, sample_count: 0, reference: None, noise_ratio: 1.0 }
    }

    pub fn record_delay(&mut self, delay: Duration) {
        self.power_sum += delay.max(MIN_DELAY).as_secs_f64().powi(self.saturation.exponent);
        self.sample_count += 1;
    }

    pub fn record_noise(&mut self) {
        self.noise_ratio *= self.saturation.noise_step;
    }

    /// Returns whether the resource had a queue.
    pub fn finish_interval(&mut self, load: BulkLoad) -> bool {
        if self.sample_count == 0 {
            return false;
        }
        let mean_power = std::mem::take(&mut self.power_sum) / f64::from(std::mem::take(&mut self.sample_count));
        let delay_seconds = mean_power.powf(f64::from(self.saturation.exponent).recip());
        let first_seconds = delay_seconds.min(MAX_FIRST_REFERENCE_SECONDS);
        let reference =
            self.reference.get_or_insert(Reference { median_seconds: first_seconds, min_seconds: first_seconds });
        let is_delayed = delay_seconds > self.noise_ratio * reference.get_threshold_seconds(self.saturation);
        self.noise_ratio = (self.noise_ratio / NOISE_DECAY).max(1.0);
        reference.record_interval(delay_seconds, self.saturation, load);
        is_delayed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_detecting_a_queue_that_follows_a_burst() {
        let mut monitor = DelayMonitor::new(Saturation::STANDING_QUEUE);
        let phases =
            [(100, 1, BulkLoad::Idle, false), (100, 40, BulkLoad::Idle, true), (3000, 6, BulkLoad::Active, true)];
        for (interval_count, delay_milliseconds, load, expected) in phases {
            for index in 0..interval_count {
                monitor.record_delay(Duration::from_millis(delay_milliseconds));
                assert_eq!(
                    monitor.finish_interval(load),
                    expected,
                    "delay_milliseconds={delay_milliseconds} index={index}"
                );
            }
        }
    }
}
