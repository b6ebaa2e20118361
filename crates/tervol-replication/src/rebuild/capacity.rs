//! Finds the rate at which one direction of a server's link may be used. No link speed is configured.
//!
//! While a queue stands, the link carries exactly its capacity, so one short queue measures it. The rate then stays a
//! little below that. Each further probe delays guests, so probes are steep, and rarer each time that they confirm the
//! estimate. See `journal/link-capacity.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_protocol::Timestamp;

/// Bytes per second.
pub(super) const MIN_DRAIN_RATE: f64 = 1e6;
/// Delay at a bulk rate this low has another cause, such as a busy CPU, and counts as normal.
pub(super) const MAX_UNLOADED_RATE: f64 = 2.5e6;
const INITIAL_DRAIN_RATE: f64 = 4e6;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
const MAX_SAMPLE_COUNT: usize = 256;
/// The rate changes at most once per interval.
const INTERVAL: Duration = Duration::from_millis(50);
/// Long enough that a shaper's burst allowance and late wake-ups hardly raise a mean.
const MEAN_DURATION: Duration = Duration::from_millis(150);
/// The intervals during which a mean is a lower bound of the capacity.
const PEAK_INTERVAL_COUNT: usize = 60;
/// A server that carried less than this fraction of its peak was not the bottleneck of a congested lane.
const MIN_BOTTLENECK_UTILIZATION: f64 = 0.9;
/// The rate stays below the capacity by this part of what bulk traffic got, or of the capacity if that is more.
const BULK_MARGIN: f64 = 0.2;
const MIN_MARGIN: f64 = 0.04;
/// The fraction by which later queues may lower a probe's estimate while the link carries the rate.
const MAX_CORRECTION: f64 = 0.08;
const MIN_HOLD_DURATION: Duration = Duration::from_secs(2);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(60);
const HOLD_GROWTH: u32 = 5;
/// Estimates that differ by less than this fraction confirm each other.
const CONFIRMATION_TOLERANCE: f64 = 0.1;
/// Growth per interval as a fraction of the rate: that of a probe's first step, and the most.
const MIN_GROWTH: f64 = 0.06;
const MAX_GROWTH: f64 = 0.18;
const GROWTH_ACCELERATION: f64 = 1.2;
/// A rate that is used less than this is no evidence that the link can carry a higher one.
const MIN_GROWTH_UTILIZATION: f64 = 0.9;
/// A probe above a known capacity starts only after this much use for `SUSTAINED_DURATION`.
const MIN_PROBE_UTILIZATION: f64 = 0.92;
const SUSTAINED_DURATION: Duration = Duration::from_millis(500);
/// A probe that is used less than this ends.
const MAX_RETREAT_UTILIZATION: f64 = 0.82;

/// Bytes, or bytes per second.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub total: f64,
    pub bulk: f64,
}

/// What a base lane saw of a standing queue.
#[derive(Clone, Copy)]
pub(crate) struct Congestion {
    pub duration: Duration,
    /// The part of the traffic that left the queue as fast as it was counted.
    pub delivered_fraction: f64,
}

/// Bytes that the link carried recently.
#[derive(Default)]
struct TrafficMeter {
    bytes: Traffic,
    /// `bytes` as of recent times.
    samples: VecDeque<(Timestamp, Traffic)>,
}

impl TrafficMeter {
    fn record_bytes(&mut self, now: Timestamp, byte_count: f64, is_bulk: bool) {
        if self.samples.back().is_none_or(|sample| now - sample.0 >= SAMPLE_INTERVAL) {
            if self.samples.len() == MAX_SAMPLE_COUNT {
                self.samples.pop_front();
            }
            self.samples.push_back((now, self.bytes));
        }
        self.bytes.total += byte_count;
        self.bytes.bulk += if is_bulk { byte_count } else { 0.0 };
    }

    /// Returns the mean over at least the last `duration`.
    fn compute_rate(&self, now: Timestamp, duration: Duration) -> Traffic {
        let index = self.samples.partition_point(|sample| now - sample.0 >= duration).saturating_sub(1);
        let Some((time, bytes)) = self.samples.get(index) else { return Traffic::default() };
        let seconds = (now - *time).max(duration).as_secs_f64();
        Traffic { total: (self.bytes.total - bytes.total) / seconds, bulk: (self.bytes.bulk - bytes.bulk) / seconds }
    }
}

pub(super) struct CapacityEstimator {
    /// Bytes per second.
    pub drain_rate: f64,
    /// Zero before the first queue.
    capacity: f64,
    /// `capacity` before any correction.
    probed_capacity: f64,
    growth: f64,
    hold_duration: Duration,
    /// When the rate last fell, if it has not grown since.
    hold_start_time: Option<Timestamp>,
    /// Until when `capacity` is a measured limit instead of a guess.
    expiry_time: Timestamp,
    interval_start_time: Timestamp,
    /// In this interval, a chunk waited for the virtual queue, or one ignored it.
    pub has_delayed_chunk: bool,
    pub has_unpaced_chunk: bool,
    meter: TrafficMeter,
    /// The mean rate at the end of each recent interval.
    mean_rates: VecDeque<f64>,
}

impl Default for CapacityEstimator {
    fn default() -> Self {
        Self {
            drain_rate: INITIAL_DRAIN_RATE,
            capacity: 0.0,
            probed_capacity: 0.0,
            growth: MAX_GROWTH,
            hold_duration: MIN_HOLD_DURATION,
            hold_start_time: None,
            expiry_time: Timestamp::default(),
            interval_start_time: Timestamp::default(),
            has_delayed_chunk: false,
            has_unpaced_chunk: false,
            meter: TrafficMeter::default(),
            mean_rates: VecDeque::new(),
        }
    }
}

impl CapacityEstimator {
    /// Starts after a time without chunks. The last estimate is the best guess, and is soon probed again.
    pub fn restart(&mut self, now: Timestamp) {
        let previous = std::mem::take(self);
        self.interval_start_time = now;
        if previous.capacity > 0.0 {
            (self.capacity, self.probed_capacity) = (previous.capacity, previous.probed_capacity);
            self.drain_rate = previous.drain_rate.min((1.0 - MIN_MARGIN) * previous.capacity);
            self.start_hold(now);
        }
    }

    fn start_hold(&mut self, now: Timestamp) {
        (self.growth, self.hold_start_time) = (MIN_GROWTH, Some(now));
        self.expiry_time = now + self.hold_duration + 2 * SUSTAINED_DURATION;
    }

    pub fn find_capacity(&self, now: Timestamp) -> Option<u64> {
        (now < self.expiry_time).then_some(self.capacity as u64)
    }

    pub fn record_bytes(&mut self, now: Timestamp, byte_count: f64, is_bulk: bool) {
        self.advance(now);
        self.meter.record_bytes(now, byte_count, is_bulk);
    }

    pub fn compute_mean_rate(&self, now: Timestamp) -> Traffic {
        self.meter.compute_rate(now, MEAN_DURATION)
    }

    pub fn advance(&mut self, now: Timestamp) {
        if now - self.interval_start_time < INTERVAL {
            return;
        }
        self.interval_start_time = now;
        let mean = self.compute_mean_rate(now);
        if self.mean_rates.len() == PEAK_INTERVAL_COUNT {
            self.mean_rates.pop_front();
        }
        self.mean_rates.push_back(mean.total);
        let has_unpaced_chunk = std::mem::take(&mut self.has_unpaced_chunk);
        if !std::mem::take(&mut self.has_delayed_chunk) {
            return;
        }
        if has_unpaced_chunk {
            self.drain_rate = self.drain_rate.max(mean.total);
        } else if self.capacity == 0.0 {
            self.drain_rate = self.drain_rate.max(mean.total - mean.bulk);
        }
        if self.hold_start_time.is_some_and(|time| now - time < self.hold_duration) {
            return;
        }
        let utilization = self.meter.compute_rate(now, INTERVAL).total / self.drain_rate;
        // Guests' bursts fill any rate for a moment, so a probe above a known capacity needs sustained use.
        let is_limiting = self.capacity == 0.0
            || self.drain_rate > self.capacity
            || self.meter.compute_rate(now, SUSTAINED_DURATION).total >= MIN_PROBE_UTILIZATION * self.drain_rate;
        // A process that is often descheduled uses no rate in full, and must still leave the minimum.
        let is_starved = mean.bulk < MAX_UNLOADED_RATE;
        if is_limiting && utilization >= MIN_GROWTH_UTILIZATION
            || is_starved && self.drain_rate < 2.0 * self.get_peak_rate()
        {
            let base_rate = self.hold_start_time.take().map_or(self.drain_rate, |_| self.drain_rate.max(self.capacity));
            self.drain_rate = base_rate * (1.0 + self.growth);
            self.growth = (self.growth * GROWTH_ACCELERATION).min(MAX_GROWTH);
        } else if utilization < MAX_RETREAT_UTILIZATION && !is_starved {
            // An unused rate may exceed the capacity without a standing queue, and would still delay guests.
            let proven_rate = self.get_peak_rate().max((1.0 - MIN_MARGIN) * self.capacity).max(INITIAL_DRAIN_RATE);
            self.drain_rate = self.drain_rate.min(proven_rate);
            self.growth = (self.growth / GROWTH_ACCELERATION).max(MIN_GROWTH);
        }
    }

    fn get_peak_rate(&self) -> f64 {
        self.mean_rates.iter().copied().fold(0.0, f64::max)
    }

    /// The queue may be at the lane's other end. `is_shared` is false if only the lane's sender is paced.
    pub fn handle_congestion(&mut self, now: Timestamp, congestion: Congestion, is_shared: bool) {
        if self.hold_start_time.is_some_and(|time| now - time < INTERVAL + congestion.duration) {
            return;
        }
        let carried = self.meter.compute_rate(now, congestion.duration);
        let carried_rate = carried.total * congestion.delivered_fraction;
        let peak_rate = self.get_peak_rate();
        if carried_rate < MIN_BOTTLENECK_UTILIZATION * peak_rate.min(self.drain_rate) {
            return;
        }
        // Between probes, delay at a rate that the link still carries may be noise, which must not lower it step by step.
        let is_correction =
            self.hold_start_time.is_some() && carried_rate >= MIN_BOTTLENECK_UTILIZATION * self.drain_rate;
        let min_capacity = if is_correction { (1.0 - MAX_CORRECTION) * self.probed_capacity } else { 0.0 };
        let capacity = carried_rate.max(peak_rate).max(min_capacity);
        let margin = (BULK_MARGIN * carried.bulk).max(MIN_MARGIN * capacity);
        if capacity - margin >= self.drain_rate {
            return;
        }
        let previous_capacity = std::mem::replace(&mut self.capacity, capacity);
        self.drain_rate = (capacity - margin).max(MIN_DRAIN_RATE);
        if is_correction {
            return;
        }
        self.probed_capacity = capacity;
        let is_confirmed = (previous_capacity / capacity - 1.0).abs() < CONFIRMATION_TOLERANCE;
        self.hold_duration = match (is_shared, is_confirmed, self.hold_start_time) {
            (false, ..) => MIN_HOLD_DURATION / 8,
            (true, false, _) => MIN_HOLD_DURATION,
            (true, true, Some(_)) => self.hold_duration,
            (true, true, None) => (self.hold_duration * HOLD_GROWTH).clamp(MIN_HOLD_DURATION, MAX_HOLD_DURATION),
        };

        self.start_hold(now);
    }
}
