//! One limited quantity of a resource, such as a link's outgoing bytes or a disk's write requests.
//!
//! All transfers enter a virtual queue that drains at the estimated capacity, and a bulk transfer starts only while the
//! queue is empty. Bulk transfers thus yield to a burst of the guests at once, before any delay is measured.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::Pacer;
use crate::delay_monitor::BulkLoad;

/// Bulk transfers use this share of the capacity that the others leave.
const SPARE_SHARE: f64 = 0.8;
/// They always get this share of the capacity, and at least `min_rate`.
const MIN_SHARE: f64 = 0.1;
/// The first estimate of the capacity, over `min_rate`.
const INITIAL_CAPACITY_RATIO: f64 = 32.0;
/// The virtual queue's length.
const MAX_BACKLOG: Duration = Duration::from_millis(100);

/// The capacity estimate grows by `growth` in each interval in which it delays a bulk transfer. `growth` is
/// `MAX_GROWTH` until the first congestion, `UNCONFIRMED_GROWTH` after one, and `CONFIRMATION_FACTOR` times as much
/// after each further one at the same rate. It then rises with time, because the resource may have changed.
const MAX_GROWTH: f64 = 0.2;
const UNCONFIRMED_GROWTH: f64 = 0.06;
const CONFIRMATION_FACTOR: f64 = 0.06;
const GROWTH_ACCELERATION: f64 = 1.05;
/// Two rates are the same if they differ by at most this share of the bulk rate.
const CONFIRMATION_TOLERANCE: f64 = 0.15;
const MAX_CONFIDENCE: u32 = 2;
/// The weight of an interval in the moving averages.
const AVERAGE_WEIGHT: f64 = 0.2;

#[derive(Clone, Copy, Default)]
struct IntervalCosts {
    bulk_cost: u64,
    other_cost: u64,
    has_waited: bool,
}

/// Rates are in units of cost per second.
pub struct RateLimit {
    min_rate: f64,
    capacity: f64,
    growth: f64,
    /// What the resource delivers when it is congested.
    congested_rate: f64,
    /// Congestions that confirmed `congested_rate`, less those at lower rates, which another resource may have caused.
    confidence: u32,
    queue: Pacer,
    min_share: Pacer,
    interval: IntervalCosts,
    /// The rate of bulk transfers in the last interval.
    bulk_rate: f64,
    total_rate: f64,
    has_waited: bool,
    average_other_rate: f64,
    average_total_rate: f64,
}

impl RateLimit {
    /// Up to `burst_duration` of unused capacity is saved.
    pub fn new(min_rate: f64, burst_duration: Duration) -> Self {
        Self {
            min_rate,
            capacity: INITIAL_CAPACITY_RATIO * min_rate,
            growth: MAX_GROWTH,
            congested_rate: 0.0,
            confidence: 0,
            queue: Pacer::new(burst_duration),
            min_share: Pacer::new(burst_duration),
            interval: IntervalCosts::default(),
            bulk_rate: 0.0,
            total_rate: 0.0,
            has_waited: false,
            average_other_rate: 0.0,
            average_total_rate: 0.0,
        }
    }

    /// Returns when the next bulk transfer may start.
    pub fn get_ready_time(&self) -> Timestamp {
        self.queue.get_ready_time().min(self.min_share.get_ready_time())
    }

    /// Like `get_ready_time`, for a transfer that is due at `now`. Only a limit that delays transfers grows.
    pub fn request_start(&mut self, now: Timestamp) -> Timestamp {
        self.interval.has_waited |= self.get_ready_time() > now;
        self.get_ready_time()
    }

    /// Returns whether the limit delayed a transfer in the last interval.
    pub fn is_limiting(&self) -> bool {
        self.has_waited
    }

    pub fn record_bulk_transfer(&mut self, now: Timestamp, cost: u64) {
        // Transfers ahead of the minimum share do not delay it later.
        self.min_share.limit_ready_time(now + MAX_BACKLOG);
        self.min_share.charge_cost(now, cost, self.get_guaranteed_rate());
        self.record_urgent_transfer(now, cost);
    }

    /// Records a bulk transfer that never waits. It leaves the minimum share to those that do.
    pub fn record_urgent_transfer(&mut self, now: Timestamp, cost: u64) {
        self.interval.bulk_cost += cost;
        self.enqueue_cost(now, cost, SPARE_SHARE * self.capacity);
    }

    pub fn record_other_transfer(&mut self, now: Timestamp, cost: u64) {
        self.interval.other_cost += cost;
        self.enqueue_cost(now, cost, self.capacity);
    }

    fn enqueue_cost(&mut self, now: Timestamp, cost: u64, rate: f64) {
        self.queue.charge_cost(now, cost, rate);
        self.queue.limit_ready_time(now + MAX_BACKLOG);
    }

    fn get_guaranteed_rate(&self) -> f64 {
        self.min_rate.max(MIN_SHARE * self.capacity)
    }

    /// Returns whether a lower capacity would hardly have reduced the last interval's bulk rate.
    pub(crate) fn is_unloaded(&self) -> bool {
        SPARE_SHARE * self.bulk_rate <= self.min_rate.max(MIN_SHARE * self.total_rate)
    }

    pub(crate) fn finish_interval(&mut self, duration: Duration) {
        let costs = std::mem::take(&mut self.interval);
        let other_rate = costs.other_cost as f64 / duration.as_secs_f64();
        self.bulk_rate = costs.bulk_cost as f64 / duration.as_secs_f64();
        self.total_rate = self.bulk_rate + other_rate;
        self.has_waited = costs.has_waited;
        self.average_other_rate += AVERAGE_WEIGHT * (other_rate - self.average_other_rate);
        self.average_total_rate += AVERAGE_WEIGHT * (self.total_rate - self.average_total_rate);
    }

    pub(crate) fn is_far_below_congestion(&self) -> bool {
        self.confidence > 0 && self.total_rate < self.congested_rate / 2.0
    }

    /// The last interval had no queue. `has_mix_changed` is true if another limit, which may have caused the last
    /// congestion, is now far from it.
    pub(crate) fn raise_capacity(&mut self, has_mix_changed: bool) {
        let is_refuted =
            self.total_rate.min(self.average_total_rate) > (1.0 + CONFIRMATION_TOLERANCE) * self.congested_rate;
        if is_refuted || has_mix_changed && self.has_waited {
            self.growth = self.growth.max(UNCONFIRMED_GROWTH);
        }
        if SPARE_SHARE * self.average_total_rate > self.capacity.max(self.congested_rate) {
            self.capacity = self.average_total_rate;
            self.growth = MAX_GROWTH;
        }
        if self.has_waited {
            // A capacity that delays only short bursts says little about the resource.
            let weight = (self.total_rate / (SPARE_SHARE * self.capacity)).min(1.0).powi(4);
            let recovered_capacity = self.congested_rate.min((1.0 + MAX_GROWTH) * self.capacity);
            self.capacity = recovered_capacity.max((1.0 + weight * self.growth) * self.capacity);
        }
        self.growth = MAX_GROWTH.min(GROWTH_ACCELERATION * self.growth);
    }

    /// The resource is congested, so it delivers its capacity, unless the delay has another cause. A true limit shows
    /// again at the same rate.
    pub(crate) fn measure_capacity(&mut self, load: BulkLoad) {
        let is_idle = load == BulkLoad::Idle;
        if !is_idle && self.is_unloaded() && self.total_rate < self.capacity / 2.0 {
            return;
        }
        // Guests submit in large batches, so one interval's rate is not the delivered one.
        let delivered_rate = if is_idle { self.average_other_rate } else { self.total_rate };
        self.capacity = delivered_rate.max(self.min_rate);
        // At the minimum share the total follows the guests, and so would confirm itself.
        if !is_idle && self.is_unloaded() {
            return;
        }
        let tolerance = CONFIRMATION_TOLERANCE * if is_idle { delivered_rate } else { self.bulk_rate };
        if !is_idle && self.confidence > 0 && delivered_rate < self.congested_rate - tolerance {
            self.confidence -= 1;
        } else {
            let is_confirmed = (delivered_rate - self.congested_rate).abs() <= tolerance;
            self.confidence = if is_confirmed { MAX_CONFIDENCE.min(self.confidence + 1) } else { 0 };
            self.congested_rate = delivered_rate;
        }
        self.growth = UNCONFIRMED_GROWTH * CONFIRMATION_FACTOR.powf(self.confidence.into());
    }
}
