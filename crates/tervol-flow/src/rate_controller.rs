//! Gives bulk transfers the capacity of a link or a disk that guests leave, without a configured speed.
//!
//! The capacity is what the resource delivers while its delay shows a queue. See `journal/rate-controller.md`.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::RateLimit;
use crate::delay_monitor::{BulkLoad, DelayMonitor, Saturation};

/// Equals the refill period of Linux's I/O throttle, so each interval of a saturated one has a stall.
const INTERVAL: Duration = Duration::from_millis(100);

/// This many consecutive delayed intervals are a congestion. A single one is usually a late wake-up or a slow flush.
const CONGESTION_INTERVAL_COUNT: u32 = 2;
/// Without bulk transfers nothing needs to back off, so only a lasting saturation counts.
const IDLE_CONGESTION_INTERVAL_COUNT: u32 = 8;

/// The resource is congested when any of its `limits` is exceeded.
pub struct RateController<const LIMIT_COUNT: usize> {
    pub limits: [RateLimit; LIMIT_COUNT],
    monitor: DelayMonitor,
    interval_start_time: Timestamp,
    delayed_interval_count: u32,
}

impl<const LIMIT_COUNT: usize> RateController<LIMIT_COUNT> {
    pub fn new(limits: [RateLimit; LIMIT_COUNT], saturation: Saturation) -> Self {
        Self {
            limits,
            monitor: DelayMonitor::new(saturation),
            interval_start_time: Timestamp::default(),
            delayed_interval_count: 0,
        }
    }

    pub fn record_delay(&mut self, delay: Duration) {
        self.monitor.record_delay(delay);
    }

    /// Does nothing until an interval has ended.
    pub fn update_limits(&mut self, now: Timestamp) {
        let duration = now - self.interval_start_time;
        if duration < INTERVAL {
            return;
        }
        self.interval_start_time = now;
        self.limits.iter_mut().for_each(|limit| limit.finish_interval(duration));
        let load = if !self.limits.iter().all(RateLimit::is_unloaded) {
            BulkLoad::Active
        } else if self.limits.iter().any(RateLimit::is_limiting) {
            BulkLoad::Starved
        } else {
            BulkLoad::Idle
        };
        let is_delayed = self.monitor.finish_interval(load);
        if !is_delayed {
            if self.delayed_interval_count == 1 {
                self.monitor.record_noise();
            }
            self.delayed_interval_count = 0;
            let has_mix_changed = self.limits.iter().any(RateLimit::is_far_below_congestion);
            self.limits.iter_mut().for_each(|limit| limit.raise_capacity(has_mix_changed));
            return;
        }
        self.delayed_interval_count += 1;
        let required_count =
            if load == BulkLoad::Idle { IDLE_CONGESTION_INTERVAL_COUNT } else { CONGESTION_INTERVAL_COUNT };
        if self.delayed_interval_count.is_multiple_of(required_count) {
            self.limits.iter_mut().for_each(|limit| limit.measure_capacity(load));
        }
    }
}
