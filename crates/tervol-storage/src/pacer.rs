//! Limits the rate of bulk I/O, so that it does not delay the guests' own transfers: WAL writes, and reads.
//!
//! No disk speed is configured. All transfers of a direction enter a virtual queue, and a bulk transfer starts only while
//! that is empty. It drains at the lower of two rates. One follows the guests' latency, which rises gradually on a real
//! device. The other is just below the limit of a throttled disk. Reads and writes have separate queues, because cloud
//! disks limit them separately. See `journal/disk-pacing.md`.
//!
//! Writeback is spread over the time that the WAL leaves it, because a burst would delay WAL writes too.

mod latency;
#[cfg(test)]
mod tests;
mod throttle;

use std::time::Duration;

use tervol_protocol::Timestamp;

use self::latency::LatencyMonitor;
use self::throttle::ThrottleDetector;
use crate::disk::TransferCounts;

/// The lowest bulk rate of each direction in bytes per second. Latency at this rate counts as unloaded, so a disk
/// that is slow for another reason raises the baseline instead of starving a rebuild.
const MIN_RATE: f64 = 6e6;

/// Above the rate of the scrub, which always runs.
const MAX_UNLOADED_RATE: f64 = 12e6;
const INITIAL_RATE: f64 = 18e6;
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// Covers the event loop's late wake-ups and the gaps between a lane's transfers. The scheduler bounds the depth.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// Covers the resolution of the event loop's timer.
const WRITEBACK_BURST_DURATION: Duration = Duration::from_millis(2);
/// The virtual queue's length. A throttle does not remember more.
const MAX_BACKLOG: Duration = Duration::from_millis(100);
/// The fraction of a throttle's limit that all transfers together may use.
const LIMIT_UTILIZATION: f64 = 0.96;
/// Bulk I/O always gets this fraction of a limit, or `MIN_RATE` if that is less.
const MIN_LIMIT_SHARE: f64 = 0.08;
/// The average rate of other transfers follows them slowly, so that their bursts displace bulk I/O.
const OTHER_WEIGHT: f64 = 0.03;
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
    /// Returns the transfer's start time. Up to `burst_duration` of unused time is saved up.
    fn reserve_transfer(&mut self, now: Timestamp, byte_count: u64, rate: f64, burst_duration: Duration) -> Timestamp {
        let start_time = self.next_start_time.max(Timestamp(now.0.saturating_sub(burst_duration)));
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

/// The bulk rate of one direction.
#[derive(Default)]
struct BulkLimiter {
    /// The virtual queue.
    schedule: Schedule,
    /// Passes bulk transfers at the minimum rate, however long the virtual queue is.
    minimum_schedule: Schedule,
    /// The submitted bytes that have entered the virtual queue. Bulk transfers enter it just before their submission.
    queued_bytes: u64,
    throttle: ThrottleDetector,
    /// In this interval: a bulk transfer has waited, and the virtual queue drained at the throttle's limit.
    is_restricted: bool,
    /// The same in the last interval.
    was_restricted: bool,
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
    fn get_usable_limit(&self) -> f64 {
        self.throttle.get_limit().map_or(f64::INFINITY, |limit| (LIMIT_UTILIZATION * limit).max(MIN_RATE))
    }

    fn has_bulk_traffic(&self) -> bool {
        self.bulk.rate > MAX_UNLOADED_RATE
    }

    fn get_minimum_rate(&self) -> f64 {
        MIN_RATE.min(MIN_LIMIT_SHARE * self.get_usable_limit())
    }

    fn get_total_rate(&self) -> f64 {
        (self.rate.max(MIN_RATE) + self.other.rate).min(self.get_usable_limit())
    }

    fn enqueue_bytes(&mut self, now: Timestamp, byte_count: u64) {
        self.queued_bytes += byte_count;
        self.schedule.reserve_transfer(now, byte_count, self.get_total_rate(), BURST_DURATION);
        self.schedule.next_start_time = self.schedule.next_start_time.min(now + MAX_BACKLOG);
    }

    fn finish_interval(&mut self, elapsed: Duration, is_congested: bool) {
        self.was_restricted = std::mem::take(&mut self.is_restricted);
        self.throttle.finish_interval(
            elapsed.min(2 * MEASUREMENT_INTERVAL),
            self.was_restricted,
            self.has_bulk_traffic(),
        );
        self.bulk.finish_interval(elapsed, 0.5);
        self.other.finish_interval(elapsed, OTHER_WEIGHT);
        self.peak_rate = self.bulk.rate.max(PEAK_DECAY * self.peak_rate);
        let is_paced = !std::mem::take(&mut self.has_unpaced_transfer);
        // A direction that is far below its peak is not the cause.
        if is_congested && is_paced && self.bulk.rate > self.rate.min(self.peak_rate) / 2.0 {
            let previous_rate = std::mem::replace(&mut self.congested_rate, self.rate.min(self.peak_rate));
            // A limit shows twice at the same rate. Stalls with another cause would otherwise ratchet the rate down.
            let is_confirmed = (self.congested_rate / previous_rate - 1.0).abs() < 0.07;
            self.growth = Some(if is_confirmed { MIN_GROWTH } else { UNCONFIRMED_GROWTH });
            self.rate = (DECREASE_FACTOR * self.congested_rate).max(MIN_RATE);
            return;
        }
        // A rate that is not used is no evidence that the disk can take a higher one.
        if is_paced && self.bulk.rate >= MIN_GROWTH_UTILIZATION * self.rate {
            let growth = self.growth.unwrap_or(MAX_GROWTH);
            self.growth = Some(MAX_GROWTH.min(GROWTH_ACCELERATION * growth));
            self.rate *= (growth * MEASUREMENT_INTERVAL.as_secs_f64()).exp();
        }

        // A throttled disk is fast below its limit.
        let initial_rate = self.throttle.get_limit().map_or(INITIAL_RATE, |limit| INITIAL_RATE.max(limit));
        self.rate = self.rate.max(if self.congested_rate > 0.0 { MIN_RATE } else { initial_rate });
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
    /// Starts a bulk transfer, which the caller must submit at once, or returns when to try again.
    pub fn try_start_transfer(
        &mut self,
        now: Timestamp,
        direction: Direction,
        byte_count: usize,
        is_paced: bool,
    ) -> Result<(), Timestamp> {
        let (limiter, byte_count) = (&mut self.limiters[direction as usize], byte_count as u64);
        let start_time = limiter.schedule.next_start_time.min(limiter.minimum_schedule.next_start_time);
        if is_paced && start_time > now {
            limiter.is_restricted |= limiter.get_total_rate() == limiter.get_usable_limit();
            return Err(start_time);
        }
        limiter.bulk.interval_bytes += byte_count;
        limiter.has_unpaced_transfer |= !is_paced;
        limiter.minimum_schedule.next_start_time =
            now + Duration::from_secs_f64(byte_count as f64 / limiter.get_minimum_rate());
        limiter.enqueue_bytes(now, byte_count);
        Ok(())
    }

    /// Returns when a checkpoint's write may start.
    pub fn reserve_writeback(&mut self, now: Timestamp, byte_count: usize, is_paced: bool) -> Timestamp {
        if !is_paced {
            self.writeback_schedule.next_start_time = now;
            return now;
        }
        let limiter = &self.limiters[Direction::Write as usize];
        let spare_rate = (1.0 - 2.0 * MIN_LIMIT_SHARE) * limiter.get_usable_limit() - self.wal.rate;
        let rate = (WRITEBACK_RATE_FACTOR * self.wal.rate).max(spare_rate.clamp(MIN_RATE, MIN_WRITEBACK_RATE));
        self.writeback_schedule.reserve_transfer(now, byte_count as u64, rate, WRITEBACK_BURST_DURATION)
    }

    /// Returns whether bulk reads wait for a throttle's limit.
    pub fn is_read_throttled(&self) -> bool {
        self.limiters[Direction::Read as usize].was_restricted
    }

    /// `counts` are by `Direction`.
    fn record_counts(&mut self, now: Timestamp, counts: [TransferCounts; 2]) {
        let stalls = [0, 1].map(|index| {
            let limiter = &mut self.limiters[index];
            let other_bytes = counts[index].submitted_bytes.saturating_sub(limiter.queued_bytes);
            limiter.other.interval_bytes += other_bytes;
            limiter.enqueue_bytes(now, other_bytes);
            limiter.throttle.record_counts(now, counts[index])
        });
        for (index, stall) in stalls.into_iter().enumerate() {
            let Some(stall) = stall else { continue };
            let is_one_direction = self.limiters[1 - index].throttle.has_progressed_during(stall);
            let limiter = &mut self.limiters[index];

            if limiter.throttle.classify_stall(stall, is_one_direction, limiter.has_bulk_traffic()) {
                self.monitors[index].ignore_slow_time(now);
                // The allowance is used up, so without a pause the next refills would end in stalls too.
                limiter.schedule.next_start_time = now + MAX_BACKLOG;
                // The limits of the two directions are often equal.
                if let Some(limit) = limiter.throttle.get_limit() {
                    self.limiters[1 - index].throttle.suggest_limit(limit);
                }
            }
        }
    }

    /// Must be called after each batch of completions and of submissions.
    pub fn advance(&mut self, now: Timestamp, counts: [TransferCounts; 2]) {
        self.record_counts(now, counts);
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
        !self.limiters.iter().any(BulkLimiter::has_bulk_traffic)
    }
}
