//! Limits how much of the disk's time reclamation takes.
//!
//! A file system that discards freed space can block the whole device during a punch, for a time that grows with the
//! hole's size. See `journal/disk-pacing.md`.

use std::time::Duration;

use tervol_protocol::Timestamp;

use super::Pressure;

pub(crate) const MAX_PUNCH_BYTES: u64 = 4 << 20;
/// The fixed cost dominates smaller calls.
const MIN_PUNCH_BYTES: u64 = 256 << 10;
/// While a guest is active, holes are split until one call takes about this long.
const TARGET_PUNCH_DURATION: Duration = Duration::from_millis(1);
/// Bounds the effect of one stalled operation.
const MAX_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct DutyCycle {
    resume_time: Timestamp,
}

impl DutyCycle {
    /// Work takes a tenth of the time within the budget, half of it beyond, and all of it beyond the limit.
    pub fn record_work(&mut self, start_time: Timestamp, now: Timestamp, pressure: Pressure) {
        let period_factor = match pressure {
            Pressure::None | Pressure::AboveTarget => 10,
            Pressure::OverBudget => 2,
            Pressure::OverLimit | Pressure::Urgent => 1,
        };
        self.resume_time = (self.resume_time.max(start_time) + period_factor * (now - start_time)).min(now + MAX_PAUSE);
    }

    pub fn get_resume_time(&self) -> Timestamp {
        self.resume_time
    }
}

/// The hole punching of one replica.
#[derive(Default)]
pub(crate) struct PunchState {
    pub is_running: bool,
    /// When the garbage regions were last queued for punching ahead of their merge.
    pub early_punch_time: Option<Timestamp>,
}

/// Adapts the size of one punch to the device.
pub(crate) struct PunchSizer {
    call_bytes: u64,
}

impl Default for PunchSizer {
    fn default() -> Self {
        Self { call_bytes: MAX_PUNCH_BYTES }
    }
}

impl PunchSizer {
    pub fn get_call_bytes(&self) -> u64 {
        self.call_bytes
    }

    pub fn record_call(&mut self, length: u64, duration: Duration) {
        if duration > 2 * TARGET_PUNCH_DURATION {
            self.call_bytes = MIN_PUNCH_BYTES.max(self.call_bytes / 2);
        } else if duration < TARGET_PUNCH_DURATION && length == self.call_bytes {
            self.call_bytes = MAX_PUNCH_BYTES.min(self.call_bytes * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adapt_the_call_size_and_the_pauses_to_the_device() {
        let mut sizer = PunchSizer::default();
        let mut duty_cycle = DutyCycle::default();
        for (microseconds_per_mib, expected_bytes) in [(3000, 512 << 10), (40_000, 256 << 10), (100, MAX_PUNCH_BYTES)] {
            let first_time = duty_cycle.get_resume_time();
            let mut busy_duration = Duration::ZERO;
            for _ in 0..100 {
                let length = sizer.get_call_bytes();
                let start_time = duty_cycle.get_resume_time();
                let duration = Duration::from_micros((microseconds_per_mib * length) >> 20);
                sizer.record_call(length, duration);
                duty_cycle.record_work(start_time, start_time + duration, Pressure::AboveTarget);
                busy_duration += duration;
            }
            assert_eq!(sizer.get_call_bytes(), expected_bytes);
            assert_eq!(duty_cycle.get_resume_time() - first_time, 10 * busy_duration);
        }
    }
}
