//! Compares the latency of guest transfers with what it is while bulk I/O is nearly absent.

use std::time::Duration;

use tervol_protocol::Timestamp;

const BASELINE_QUANTILE: f64 = 0.99;
const MIN_BASELINE_SAMPLE_COUNT: u32 = 20;
/// A transfer is slow if it takes this many times the baseline. It is less than half of a guest request, whose
/// latency may double.
const SLOW_FACTOR: f64 = 3.0;
/// A request that arrives during a slow transfer is slow too. Such time may be this fraction of all time, with
/// this much saved up, so that the occasional slow transfer of any disk does not lower the rate.
const SLOW_TIME_FRACTION: f64 = 0.005;
const SLOW_TIME_BURST_SECONDS: f64 = 0.012;

/// Watches the latency of one kind of guest transfer.
#[derive(Default)]
pub(super) struct LatencyMonitor {
    baseline_seconds: f64,
    sample_count: u32,
    /// Slow time beyond `SLOW_TIME_FRACTION`.
    excess_seconds: f64,
    /// Concurrent transfers wait for the same stall, which counts once.
    slow_end_time: Timestamp,
}

impl LatencyMonitor {
    /// `is_unloaded` is true if bulk I/O is nearly absent.
    pub fn record_transfer(&mut self, start_time: Timestamp, now: Timestamp, is_unloaded: bool) {
        if is_unloaded || self.sample_count < MIN_BASELINE_SAMPLE_COUNT {
            return self.update_baseline((now - start_time).as_secs_f64().max(1e-6));
        }
        let slow_start_time = start_time + Duration::from_secs_f64(SLOW_FACTOR * self.baseline_seconds);
        if slow_start_time < now {
            self.excess_seconds += (now - slow_start_time.max(self.slow_end_time)).as_secs_f64();
            self.slow_end_time = now;
        }
    }

    /// Ignores the slow time before `now`, because its cause is known.
    pub fn ignore_slow_time(&mut self, now: Timestamp) {
        self.slow_end_time = now;
    }

    /// Estimates the quantile by stochastic approximation, with large steps for the first samples.
    fn update_baseline(&mut self, latency_seconds: f64) {
        if self.sample_count == 0 {
            self.baseline_seconds = latency_seconds;
        }
        self.sample_count = self.sample_count.saturating_add(1);
        let step = (20.0 / f64::from(self.sample_count)).clamp(0.03, 0.3);
        let is_above = f64::from(u8::from(latency_seconds > self.baseline_seconds));
        self.baseline_seconds *= (step * (is_above - (1.0 - BASELINE_QUANTILE))).exp();
    }

    /// Returns whether guests were slow for too long.
    pub fn finish_interval(&mut self, elapsed: Duration) -> bool {
        let is_congested = self.excess_seconds > SLOW_TIME_BURST_SECONDS;
        self.excess_seconds = (self.excess_seconds - SLOW_TIME_FRACTION * elapsed.as_secs_f64()).max(0.0);
        if is_congested {
            self.excess_seconds = SLOW_TIME_BURST_SECONDS / 2.0;
        }
        is_congested
    }
}
