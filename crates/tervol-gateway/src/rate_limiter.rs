//! A volume's IOPS and bandwidth limits, as two virtual clocks.

use std::time::Duration;

use tervol_protocol::{IoLimits, Timestamp};

/// An idle volume may use this much of its rates at once. It also absorbs the lateness of timers.
const BURST_DURATION: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct RateLimiter {
    limits: IoLimits,
    /// When the requests and the bytes so far are paid for.
    paid_times: [Timestamp; 2],
}

impl RateLimiter {
    /// A change cancels the debt, which a lower limit may have made long.
    pub fn set_limits(&mut self, limits: IoLimits) {
        if limits != self.limits {
            *self = Self { limits, paid_times: Default::default() };
        }
    }

    /// Returns the earliest start of the next operation.
    pub fn get_ready_time(&self) -> Timestamp {
        Timestamp(self.paid_times[0].max(self.paid_times[1]).0.saturating_sub(BURST_DURATION))
    }

    /// An operation is charged after it starts, so one that exceeds the burst still starts.
    pub fn charge_operation(&mut self, now: Timestamp, request_count: u64, byte_count: u64) {
        let charges = [(request_count, self.limits.max_iops), (byte_count, self.limits.max_bytes_per_second)];
        for (paid_time, (amount, rate)) in self.paid_times.iter_mut().zip(charges) {
            if let Some(rate) = rate {
                *paid_time = now.max(*paid_time) + Duration::from_nanos((amount * 1_000_000_000).div_ceil(rate.max(1)));
            }
        }
    }
}
