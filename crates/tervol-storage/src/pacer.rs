//! Limits the rate of bulk I/O by the latency of WAL writes, which is the disk's part of a guest write.
//!
//! Writeback is spread over the time that the WAL leaves it, because a burst would delay WAL writes too.
//!
//! No disk speed is configured. The pacer learns the WAL's tail latency while bulk I/O is nearly absent, lowers the
//! rate whenever a WAL write takes much longer, and otherwise raises it. See `journal/rebuild-pacing.md`.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// The lowest rate in bytes per second. Latency at this rate counts as unloaded, so a disk that is slow for
/// another reason raises the baseline instead of starving a rebuild.
const MIN_RATE: f64 = 12e6;
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// Covers the resolution of the event loop's timer.
const BURST_DURATION: Duration = Duration::from_millis(2);
const BASELINE_QUANTILE: f64 = 0.99;
/// A WAL write is slow if it takes this many times the baseline. It is less than half of a guest write, whose
/// latency may double.
const SLOW_FACTOR: f64 = 3.0;
/// Growth of the rate's logarithm per second: fast when far from the rate of the last slow write.
const FAST_GROWTH: f64 = 2.0;
const SLOW_GROWTH: f64 = 0.05;
/// The rate falls by this much per slow write and rises by 1% of it per other write, so about 1% are slow.
const SLOW_WRITE_PENALTY: f64 = 0.03;
/// A long write delays every request behind it, so the rate also falls by this much per second of excess.
const STALL_PENALTY: f64 = 8.0;
const MAX_PENALTY: f64 = 0.25;

/// A checkpoint round must write at most what the WAL received, and has until the WAL has received as much again.
const WRITEBACK_RATE_FACTOR: f64 = 1.5;

/// Spaces transfers so that they average a given rate.
#[derive(Default)]
struct Schedule {
    next_start_time: Timestamp,
}

impl Schedule {
    fn reserve_transfer(&mut self, now: Timestamp, byte_count: usize, rate: Option<f64>) -> Timestamp {
        let Some(rate) = rate else {
            self.next_start_time = now;
            return now;
        };
        let start_time = self.next_start_time.max(Timestamp(now.0.saturating_sub(BURST_DURATION)));
        self.next_start_time = start_time + Duration::from_secs_f64(byte_count as f64 / rate);
        start_time
    }
}

pub(crate) struct DiskPacer {
    bulk_schedule: Schedule,
    writeback_schedule: Schedule,
    interval_wal_bytes: u64,
    wal_rate: f64,
    rate: f64,
    /// The measured rate at the last slow write.
    congested_rate: f64,
    interval_start_time: Timestamp,
    interval_bytes: u64,
    measured_rate: f64,
    baseline_seconds: f64,
    baseline_sample_count: u32,
}

impl Default for DiskPacer {
    fn default() -> Self {
        Self {
            rate: 2.0 * MIN_RATE,
            congested_rate: f64::INFINITY,
            bulk_schedule: Schedule::default(),
            writeback_schedule: Schedule::default(),
            interval_wal_bytes: 0,
            wal_rate: 0.0,
            interval_start_time: Timestamp::default(),
            interval_bytes: 0,
            measured_rate: 0.0,
            baseline_seconds: 0.0,
            baseline_sample_count: 0,
        }
    }
}

impl DiskPacer {
    /// Returns when a bulk transfer of `byte_count` may start.
    pub fn reserve_transfer(&mut self, now: Timestamp, byte_count: usize, is_paced: bool) -> Timestamp {
        self.interval_bytes += byte_count as u64;
        self.bulk_schedule.reserve_transfer(now, byte_count, is_paced.then_some(self.rate))
    }

    pub fn reserve_writeback(&mut self, now: Timestamp, byte_count: usize, is_paced: bool) -> Timestamp {
        let rate = (WRITEBACK_RATE_FACTOR * self.wal_rate).max(2.0 * MIN_RATE);
        self.writeback_schedule.reserve_transfer(now, byte_count, is_paced.then_some(rate))
    }

    pub fn advance(&mut self, now: Timestamp) {
        let elapsed = now - self.interval_start_time;
        if elapsed < MEASUREMENT_INTERVAL {
            return;
        }
        let interval_rate = std::mem::take(&mut self.interval_bytes) as f64 / elapsed.as_secs_f64();
        self.measured_rate = (self.measured_rate + interval_rate) / 2.0;
        let interval_wal_rate = std::mem::take(&mut self.interval_wal_bytes) as f64 / elapsed.as_secs_f64();
        self.wal_rate += (interval_wal_rate - self.wal_rate) / 4.0;
        self.interval_start_time = now;
        let is_near_congestion = (0.6..1.2).contains(&(self.rate / self.congested_rate));
        let growth = if is_near_congestion { SLOW_GROWTH } else { FAST_GROWTH };
        // A rate that was never used is no evidence that the disk can take it.
        let max_rate = 2.0 * self.measured_rate.max(MIN_RATE);
        self.rate = (self.rate * (growth * MEASUREMENT_INTERVAL.as_secs_f64()).exp()).min(max_rate);
    }

    pub fn record_wal_write(&mut self, byte_count: usize, latency: Duration) {
        self.interval_wal_bytes += byte_count as u64;
        let latency_seconds = latency.as_secs_f64().max(1e-6);
        if self.baseline_sample_count == 0 || self.measured_rate <= 1.1 * MIN_RATE {
            return self.update_baseline(latency_seconds);
        }
        let excess_seconds = latency_seconds - SLOW_FACTOR * self.baseline_seconds;
        if excess_seconds > 0.0 {
            let penalty = (SLOW_WRITE_PENALTY + STALL_PENALTY * excess_seconds).min(MAX_PENALTY);
            self.congested_rate = self.measured_rate;
            self.rate = (self.rate.min(1.1 * self.measured_rate) * (1.0 - penalty)).max(MIN_RATE);
        } else {
            self.rate *= 1.0 + SLOW_WRITE_PENALTY / 100.0;
        }
    }

    /// Estimates the quantile by stochastic approximation, with large steps for the first samples.
    fn update_baseline(&mut self, latency_seconds: f64) {
        if self.baseline_sample_count == 0 {
            self.baseline_seconds = latency_seconds;
        }
        self.baseline_sample_count = self.baseline_sample_count.saturating_add(1);
        let step = (20.0 / f64::from(self.baseline_sample_count)).clamp(0.03, 0.3);
        let is_above = f64::from(u8::from(latency_seconds > self.baseline_seconds));
        self.baseline_seconds *= (step * (is_above - (1.0 - BASELINE_QUANTILE))).exp();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 5 s without bulk I/O and 40 s with it, at one WAL write per millisecond. `get_latency` receives the
    /// bulk rate. Returns the mean bulk rate of the last 20 s.
    fn measure_bulk_rate(get_latency: impl Fn(f64) -> Duration) -> f64 {
        const TRANSFER_BYTES: usize = 64 << 10;
        let (mut pacer, mut start_time, mut byte_count) = (DiskPacer::default(), Timestamp::default(), 0);
        for millisecond in 0..45_000 {
            let now = Timestamp(Duration::from_millis(millisecond));
            pacer.advance(now);
            for _ in (0..32).filter(|_| millisecond >= 5_000) {
                if start_time <= now {
                    start_time = pacer.reserve_transfer(now, TRANSFER_BYTES, true);
                    byte_count += if millisecond >= 25_000 { TRANSFER_BYTES } else { 0 };
                }
            }
            pacer.record_wal_write(4096, get_latency(pacer.measured_rate));
        }
        byte_count as f64 / 20.0
    }

    #[test]
    fn settle_below_the_rate_that_delays_the_wal() {
        let rate = measure_bulk_rate(|rate| Duration::from_micros(if rate > 200e6 { 2000 } else { 200 }));
        assert!((100e6..200e6).contains(&rate), "rate={rate}");
    }

    #[test]
    fn use_the_whole_disk_if_the_wal_is_not_delayed() {
        let rate = measure_bulk_rate(|_| Duration::from_micros(200));
        assert!(rate > 2e9, "rate={rate}");
    }

    #[test]
    fn keep_the_minimum_rate_if_any_bulk_transfer_delays_the_wal() {
        let rate = measure_bulk_rate(|rate| Duration::from_micros(200 + rate as u64 / 1000));
        assert!(rate >= 0.99 * MIN_RATE, "rate={rate}");
    }
}
