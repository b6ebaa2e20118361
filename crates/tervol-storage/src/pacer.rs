//! Limits the rate of bulk I/O by the latency of the guests' own transfers: WAL writes, and reads.
//!
//! No disk speed is configured. The pacer learns the guests' tail latency while bulk I/O is nearly absent, lowers the
//! rate when too many of their transfers take much longer, and otherwise raises it. Reads and writes have separate
//! rates, because cloud disks limit them separately. Each rate covers all transfers, so bulk I/O yields at once to a
//! burst of other work. See `journal/rebuild-pacing.md`.
//!
//! Writeback is spread over the time that the WAL leaves it, because a burst would delay WAL writes too.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// The lowest bulk rate of each direction in bytes per second. Latency at this rate counts as unloaded, so a disk
/// that is slow for another reason raises the baseline instead of starving a rebuild.
const MIN_RATE: f64 = 6e6;

/// Above the rate of the scrub, which always runs.
const MAX_UNLOADED_RATE: f64 = 12e6;
const INITIAL_RATE: f64 = 18e6;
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
/// A request that arrives during a slow transfer is slow too. Such time may be this fraction of all time, with
/// this much saved up, so that the occasional slow transfer of any disk does not lower the rate.
const SLOW_TIME_FRACTION: f64 = 0.005;
const SLOW_TIME_BURST_SECONDS: f64 = 0.012;
const DECREASE_FACTOR: f64 = 0.8;
/// Growth of the rate's logarithm per second. It is least after a decrease, and accelerates with each interval.
const MAX_GROWTH: f64 = 1.5;
const MIN_GROWTH: f64 = 0.03;
const UNCONFIRMED_GROWTH: f64 = 0.2;
const GROWTH_ACCELERATION: f64 = 1.04;
const MIN_GROWTH_UTILIZATION: f64 = 0.7;
/// The peak rate falls by this factor per interval. It bridges the gaps between sessions.
const PEAK_DECAY: f64 = 0.98;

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

/// Watches the latency of one kind of guest transfer.
#[derive(Default)]
struct LatencyMonitor {
    baseline_seconds: f64,
    sample_count: u32,
    /// Slow time beyond `SLOW_TIME_FRACTION`.
    excess_seconds: f64,
    /// Concurrent transfers wait for the same stall, which counts once.
    slow_end_time: Timestamp,
}

impl LatencyMonitor {
    /// `is_unloaded` is true if bulk I/O is nearly absent.
    fn record_transfer(&mut self, start_time: Timestamp, now: Timestamp, is_unloaded: bool) {
        if is_unloaded || self.sample_count < MIN_BASELINE_SAMPLE_COUNT {
            return self.update_baseline((now - start_time).as_secs_f64().max(1e-6));
        }
        let slow_start_time = start_time + Duration::from_secs_f64(SLOW_FACTOR * self.baseline_seconds);
        if slow_start_time < now {
            self.excess_seconds += (now - slow_start_time.max(self.slow_end_time)).as_secs_f64();
            self.slow_end_time = now;
        }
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
    fn finish_interval(&mut self, elapsed: Duration) -> bool {
        let is_congested = self.excess_seconds > SLOW_TIME_BURST_SECONDS;
        self.excess_seconds = (self.excess_seconds - SLOW_TIME_FRACTION * elapsed.as_secs_f64()).max(0.0);
        if is_congested {
            self.excess_seconds = SLOW_TIME_BURST_SECONDS / 2.0;
        }
        is_congested
    }
}

/// The bulk rate of one direction.
#[derive(Default)]
struct BulkLimiter {
    schedule: Schedule,
    /// What bulk I/O may add to the average rate of the other transfers.
    rate: f64,
    peak_rate: f64,
    /// In this interval. Such transfers say nothing about what guests tolerate.
    has_unpaced_transfer: bool,
    /// The rate before the last decrease.
    congested_rate: f64,
    /// `None` before the first interval with bulk I/O.
    growth: Option<f64>,
    bulk: RateMeter,
    other: RateMeter,
}

impl BulkLimiter {
    fn get_total_rate(&self) -> f64 {
        self.rate.max(MIN_RATE) + self.other.rate
    }

    fn finish_interval(&mut self, elapsed: Duration, is_congested: bool) {
        self.bulk.finish_interval(elapsed, 0.5);
        self.other.finish_interval(elapsed, OTHER_WEIGHT);
        self.peak_rate = self.bulk.rate.max(PEAK_DECAY * self.peak_rate);
        // A direction that is far below its peak is not the cause.
        if is_congested && self.bulk.rate > self.rate.min(self.peak_rate) / 2.0 {
            let previous_rate = std::mem::replace(&mut self.congested_rate, self.rate.min(self.peak_rate));
            // A limit shows twice at the same rate. Stalls with another cause would otherwise ratchet the rate down.
            let is_confirmed = (self.congested_rate / previous_rate - 1.0).abs() < 0.07;
            self.growth = Some(if is_confirmed { MIN_GROWTH } else { UNCONFIRMED_GROWTH });
            self.rate = (DECREASE_FACTOR * self.congested_rate).max(MIN_RATE);
            return;
        }
        // A rate that is not used is no evidence that the disk can take a higher one.
        if !std::mem::take(&mut self.has_unpaced_transfer) && self.bulk.rate >= MIN_GROWTH_UTILIZATION * self.rate {
            let growth = self.growth.unwrap_or(MAX_GROWTH);
            self.growth = Some(MAX_GROWTH.min(GROWTH_ACCELERATION * growth));
            self.rate *= (growth * MEASUREMENT_INTERVAL.as_secs_f64()).exp();
        }

        self.rate = self.rate.max(if self.congested_rate > 0.0 { MIN_RATE } else { INITIAL_RATE });
    }
}

#[derive(Default)]
pub(crate) struct DiskPacer {
    /// By `Direction`.
    limiters: [BulkLimiter; 2],
    monitors: [LatencyMonitor; 2],
    writeback_schedule: Schedule,
    wal: RateMeter,
    interval_start_time: Timestamp,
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
        limiter.has_unpaced_transfer |= !is_paced;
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
            let [is_read_slow, is_write_slow] =
                self.monitors.each_mut().map(|monitor| monitor.finish_interval(elapsed));
            // Bulk reads delay writes too, on a disk that serves both from one queue.
            self.limiters[Direction::Read as usize].finish_interval(elapsed, is_read_slow || is_write_slow);
            self.limiters[Direction::Write as usize].finish_interval(elapsed, is_write_slow);
        }
    }

    pub fn record_wal_write(&mut self, byte_count: usize, start_time: Timestamp, now: Timestamp) {
        self.wal.interval_bytes += byte_count as u64;
        let is_unloaded = self.is_unloaded();
        self.monitors[Direction::Write as usize].record_transfer(start_time, now, is_unloaded);
    }

    pub fn record_guest_read(&mut self, start_time: Timestamp, now: Timestamp) {
        let is_unloaded = self.is_unloaded();
        self.monitors[Direction::Read as usize].record_transfer(start_time, now, is_unloaded);
    }

    fn is_unloaded(&self) -> bool {
        self.limiters.iter().all(|limiter| limiter.bulk.rate <= MAX_UNLOADED_RATE)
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
            pacer.record_wal_write(4096, now, now + wal_latency);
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
    fn keep_the_rate_despite_stalls_that_bulk_transfers_do_not_cause() {
        let call_count = std::cell::Cell::new(0);
        let rate = measure_bulk_rate(Direction::Write, |_| {
            call_count.set(call_count.get() + 1);
            [if call_count.get() % 2000 == 0 { 20_000 } else { 200 }, 200]
        });
        assert!(rate > 100e6, "rate={rate}");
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
