//! Limits the rate of bulk I/O by the latency of the guests' own transfers: WAL writes, and reads.
//!
//! No disk speed is configured. The pacer learns the guests' tail latency while bulk I/O is nearly absent, lowers the
//! rate whenever one of their transfers takes much longer, and otherwise raises it. Reads and writes have separate
//! rates, because cloud disks limit them separately. Each rate covers all transfers, so bulk I/O yields at once to a
//! burst of other work. See `journal/rebuild-pacing.md`.
//!
//! Writeback is spread over the time that the WAL leaves it, because a burst would delay WAL writes too.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// The lowest bulk rate of each direction in bytes per second. Latency at this rate counts as unloaded, so a disk
/// that is slow for another reason raises the baseline instead of starving a rebuild.
const MIN_RATE: f64 = 6e6;
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// Covers the resolution of the event loop's timer.
const BURST_DURATION: Duration = Duration::from_millis(2);
/// Other transfers delay bulk I/O by at most this long.
const MAX_BACKLOG: Duration = Duration::from_millis(40);
/// The average rate of other transfers follows them slowly, so that their bursts displace bulk I/O.
const OTHER_WEIGHT: f64 = 0.03;
const BASELINE_QUANTILE: f64 = 0.99;
const MIN_BASELINE_SAMPLE_COUNT: u32 = 20;
/// A transfer is slow if it takes this many times the baseline. It is less than half of a guest request, whose
/// latency may double.
const SLOW_FACTOR: f64 = 3.0;
/// Growth of the rate's logarithm per second: fast when far from the rate of the last slow transfer.
const FAST_GROWTH: f64 = 2.0;
const SLOW_GROWTH: f64 = 0.05;
/// The rate falls by this much per slow transfer and rises by `SLOW_FRACTION` of it per other one.
const SLOW_PENALTY: f64 = 0.03;
const SLOW_FRACTION: f64 = 0.01;
/// A long transfer delays every request behind it, so the rate also falls by this much per second of excess.
const STALL_PENALTY: f64 = 8.0;
const MAX_PENALTY: f64 = 0.25;

/// A checkpoint round must write at most what the WAL received, and has until the WAL has received as much again.
const WRITEBACK_RATE_FACTOR: f64 = 1.5;
const MIN_WRITEBACK_RATE: f64 = 24e6;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Read,
    Write,
}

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

/// A moving average in bytes per second.
#[derive(Default)]
struct RateMeter {
    interval_bytes: u64,
    rate: f64,
}

impl RateMeter {
    fn finish_interval(&mut self, elapsed: Duration, weight: f64) {
        self.rate += weight * (std::mem::take(&mut self.interval_bytes) as f64 / elapsed.as_secs_f64() - self.rate);
    }
}

/// The usual tail latency of one kind of guest transfer.
#[derive(Default)]
struct Baseline {
    seconds: f64,
    sample_count: u32,
}

impl Baseline {
    /// Estimates the quantile by stochastic approximation, with large steps for the first samples.
    fn record_latency(&mut self, latency_seconds: f64) {
        if self.sample_count == 0 {
            self.seconds = latency_seconds;
        }
        self.sample_count = self.sample_count.saturating_add(1);
        let step = (20.0 / f64::from(self.sample_count)).clamp(0.03, 0.3);
        let is_above = f64::from(u8::from(latency_seconds > self.seconds));
        self.seconds *= (step * (is_above - (1.0 - BASELINE_QUANTILE))).exp();
    }
}

/// The bulk rate of one direction.
#[derive(Default)]
struct BulkLimiter {
    schedule: Schedule,
    /// What bulk I/O may add to the average rate of the other transfers.
    rate: f64,
    /// The measured bulk rate at the last slow transfer.
    congested_rate: f64,
    bulk: RateMeter,
    other: RateMeter,
    baseline: Baseline,
}

impl BulkLimiter {
    fn get_total_rate(&self) -> f64 {
        self.rate.max(MIN_RATE) + self.other.rate
    }

    fn finish_interval(&mut self, elapsed: Duration) {
        self.bulk.finish_interval(elapsed, 0.5);
        self.other.finish_interval(elapsed, OTHER_WEIGHT);
        let is_near_congestion = (0.6..1.2).contains(&(self.rate / self.congested_rate));
        let growth = if is_near_congestion { SLOW_GROWTH } else { FAST_GROWTH };
        // A rate that was never used is no evidence that the disk can take it.
        let max_rate = 2.0 * self.bulk.rate.max(MIN_RATE);
        self.rate = (self.rate * (growth * MEASUREMENT_INTERVAL.as_secs_f64()).exp()).clamp(MIN_RATE, max_rate);
    }

    fn is_at_min_rate(&self) -> bool {
        self.bulk.rate <= 1.1 * MIN_RATE
    }

    fn adjust_rate(&mut self, excess_seconds: f64) {
        if excess_seconds <= 0.0 {
            self.rate *= 1.0 + SLOW_PENALTY * SLOW_FRACTION;
        } else if !self.is_at_min_rate() {
            let penalty = (SLOW_PENALTY + STALL_PENALTY * excess_seconds).min(MAX_PENALTY);
            self.congested_rate = self.bulk.rate;
            // The transfers of one stall must not compound their penalties before the measured rate has followed.
            let min_rate = self.rate.min((1.0 - MAX_PENALTY) * self.bulk.rate).max(MIN_RATE);
            self.rate = (self.rate.min(1.1 * self.bulk.rate) * (1.0 - penalty)).max(min_rate);
        }
    }
}

#[derive(Default)]
pub(crate) struct DiskPacer {
    /// By `Direction`.
    limiters: [BulkLimiter; 2],
    writeback_schedule: Schedule,
    wal: RateMeter,
    interval_start_time: Timestamp,
    read_penalty_time: Timestamp,
}

impl DiskPacer {
    /// Returns when a bulk transfer of `byte_count` may start.
    pub fn reserve_transfer(
        &mut self,
        now: Timestamp,
        direction: Direction,
        byte_count: usize,
        is_paced: bool,
    ) -> Timestamp {
        let limiter = &mut self.limiters[direction as usize];
        limiter.bulk.interval_bytes += byte_count as u64;
        let rate = is_paced.then_some(limiter.get_total_rate());
        limiter.schedule.reserve_transfer(now, byte_count, rate)
    }

    pub fn reserve_writeback(&mut self, now: Timestamp, byte_count: usize, is_paced: bool) -> Timestamp {
        let rate = (WRITEBACK_RATE_FACTOR * self.wal.rate).max(MIN_WRITEBACK_RATE);
        self.writeback_schedule.reserve_transfer(now, byte_count, is_paced.then_some(rate))
    }

    /// Counts a transfer that is not bulk I/O.
    pub fn record_transfer(&mut self, now: Timestamp, direction: Direction, byte_count: usize) {
        let limiter = &mut self.limiters[direction as usize];
        limiter.other.interval_bytes += byte_count as u64;
        let max_start_time = limiter.schedule.next_start_time.max(now + MAX_BACKLOG);
        let rate = limiter.get_total_rate();
        limiter.schedule.reserve_transfer(now, byte_count, Some(rate));
        limiter.schedule.next_start_time = limiter.schedule.next_start_time.min(max_start_time);
    }

    pub fn advance(&mut self, now: Timestamp) {
        let elapsed = now - self.interval_start_time;
        if elapsed >= MEASUREMENT_INTERVAL {
            self.interval_start_time = now;
            self.wal.finish_interval(elapsed, 0.25);
            self.limiters.iter_mut().for_each(|limiter| limiter.finish_interval(elapsed));
        }
    }

    /// Bulk reads delay writes too, on a disk that serves both from one queue.
    pub fn record_wal_write(&mut self, byte_count: usize, latency: Duration) {
        self.wal.interval_bytes += byte_count as u64;
        if let Some(excess_seconds) = self.compare_latency(Direction::Write, latency) {
            self.limiters.iter_mut().for_each(|limiter| limiter.adjust_rate(excess_seconds));
        }
    }

    pub fn record_guest_read(&mut self, start_time: Timestamp, now: Timestamp) {
        let Some(excess_seconds) = self.compare_latency(Direction::Read, now - start_time) else { return };
        // Reads run concurrently, so one stall delays many. It counts once.
        if excess_seconds > 0.0 && start_time < self.read_penalty_time {
            return;
        }
        if excess_seconds > 0.0 {
            self.read_penalty_time = now;
        }
        self.limiters[Direction::Read as usize].adjust_rate(excess_seconds);
    }

    /// Returns by how many seconds the transfer was slow, or `None` if it trained the baseline.
    fn compare_latency(&mut self, direction: Direction, latency: Duration) -> Option<f64> {
        let is_unloaded = self.limiters.iter().all(BulkLimiter::is_at_min_rate);
        let (baseline, latency_seconds) =
            (&mut self.limiters[direction as usize].baseline, latency.as_secs_f64().max(1e-6));
        if is_unloaded || baseline.sample_count < MIN_BASELINE_SAMPLE_COUNT {
            baseline.record_latency(latency_seconds);
            return None;
        }
        Some(latency_seconds - SLOW_FACTOR * baseline.seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 5 s without bulk I/O and 40 s with it in `direction`, at one WAL write and one guest read per millisecond.
    /// `get_latencies` receives the bulk rate and returns theirs in microseconds. Returns the mean bulk rate of the
    /// last 20 s.
    fn measure_bulk_rate(direction: Direction, get_latencies: impl Fn(f64) -> [u64; 2]) -> f64 {
        const TRANSFER_BYTES: usize = 64 << 10;
        let (mut pacer, mut start_time, mut byte_count) = (DiskPacer::default(), Timestamp::default(), 0);
        for millisecond in 0..45_000 {
            let now = Timestamp(Duration::from_millis(millisecond));
            pacer.advance(now);
            for _ in (0..32).filter(|_| millisecond >= 5_000) {
                if start_time <= now {
                    start_time = pacer.reserve_transfer(now, direction, TRANSFER_BYTES, true);
                    byte_count += if millisecond >= 25_000 { TRANSFER_BYTES } else { 0 };
                }
            }
            let [wal_latency, read_latency] =
                get_latencies(pacer.limiters[direction as usize].bulk.rate).map(Duration::from_micros);
            pacer.record_transfer(now, Direction::Write, 4096);
            pacer.record_wal_write(4096, wal_latency);
            pacer.record_guest_read(now, now + read_latency);
        }
        byte_count as f64 / 20.0
    }

    #[test]
    fn settle_below_the_rate_that_delays_the_wal() {
        for direction in [Direction::Read, Direction::Write] {
            let rate = measure_bulk_rate(direction, |rate| [if rate > 200e6 { 2000 } else { 200 }, 200]);
            assert!((100e6..200e6).contains(&rate), "rate={rate}");
        }
    }

    #[test]
    fn settle_below_the_rate_that_delays_guest_reads() {
        let rate = measure_bulk_rate(Direction::Read, |rate| [200, if rate > 200e6 { 2000 } else { 200 }]);
        assert!((100e6..200e6).contains(&rate), "rate={rate}");
    }

    #[test]
    fn use_the_whole_disk_if_the_wal_is_not_delayed() {
        let rate = measure_bulk_rate(Direction::Write, |_| [200, 200]);
        assert!(rate > 2e9, "rate={rate}");
    }

    #[test]
    fn keep_the_minimum_rate_if_any_bulk_transfer_delays_the_wal() {
        let rate = measure_bulk_rate(Direction::Write, |rate| [200 + rate as u64 / 1000, 200]);
        assert!(rate >= 0.99 * MIN_RATE, "rate={rate}");
    }
}
