//! Keeps the process below its control group's CPU quota, by delaying background work.
//!
//! The kernel stops all threads of a group that has used its quota until the period ends, whatever their priority. So the
//! process's CPU time enters a virtual queue, and background steps, chunks and receipts start only while that is short.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tervol_protocol::Timestamp;

/// The queue drains at this share of the quota. The rest covers the work that a step starts on other threads.
const QUOTA_SHARE: f64 = 0.88;
/// Steps start while the queue is shorter than this. It covers the resolution of the event loop's timer.
const BURST_DURATION: Duration = Duration::from_millis(2);
/// Guests alone may fill the queue. After this wait, background work gets `MIN_SHARE` of the quota for it.
const MAX_WAIT_DURATION: Duration = Duration::from_millis(20);
const MIN_SHARE: f64 = 0.1;

pub(super) fn read_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Each shard has one. They agree because they read the same clock.
#[derive(Default)]
pub(super) struct CpuPacer {
    sample_time: Timestamp,
    cpu_time: Duration,
    /// The time that the queue needs to drain, as of `sample_time`. It is negative while the minimum share is unused.
    backlog_seconds: f64,
    wait_start_time: Option<Timestamp>,
}

impl CpuPacer {
    /// Succeeds if a turn may start now, and otherwise returns when to retry. `cpu_time` is the total of the process.
    pub fn request_turn(&mut self, now: Timestamp, cpu_time: Duration, quota_cores: f64) -> Result<(), Timestamp> {
        let elapsed = now - std::mem::replace(&mut self.sample_time, now);
        let used = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let change_seconds = used.as_secs_f64() / (QUOTA_SHARE * quota_cores) - elapsed.as_secs_f64();
        self.backlog_seconds = (self.backlog_seconds + change_seconds).max(self.backlog_seconds.min(0.0));
        let Ok(delay) = Duration::try_from_secs_f64(self.backlog_seconds - BURST_DURATION.as_secs_f64()) else {
            self.wait_start_time = None;
            return Ok(());
        };
        let wait_start_time = *self.wait_start_time.get_or_insert(now);
        if now - wait_start_time < MAX_WAIT_DURATION {
            return Err((now + delay).min(wait_start_time + MAX_WAIT_DURATION));
        }
        self.wait_start_time = None;
        self.backlog_seconds =
            BURST_DURATION.as_secs_f64() - MIN_SHARE / QUOTA_SHARE * (now - wait_start_time).as_secs_f64();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(100);
    const STEPS_PER_PERIOD: u32 = 1000;

    /// Background work could use one core. Returns its share of the quota, and the highest share that a period has used.
    fn measure_shares(quota_cores: f64, guest_share: f64) -> (f64, f64) {
        let (mut pacer, mut now) = (CpuPacer::default(), Timestamp::default());
        let (mut cpu_time, mut background_time, mut max_period_time) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
        let mut retry_time = now;
        for _ in 0..50 {
            let start_cpu_time = cpu_time;
            for _ in 0..STEPS_PER_PERIOD {
                now = now + STEP;
                cpu_time += STEP.mul_f64(guest_share * quota_cores);
                match (now >= retry_time).then(|| pacer.request_turn(now, cpu_time, quota_cores)) {
                    Some(Ok(())) => (cpu_time, background_time) = (cpu_time + STEP, background_time + STEP),
                    // The timer wakes the thread up to 1 ms late.
                    Some(Err(time)) => retry_time = time + 10 * STEP,
                    None => {}
                }
            }
            max_period_time = max_period_time.max(cpu_time - start_cpu_time);
        }
        let shares =
            [background_time.div_duration_f64(now.0), max_period_time.div_duration_f64(STEP * STEPS_PER_PERIOD)];
        shares.map(|cores| cores / quota_cores).into()
    }

    #[test]
    fn use_what_guests_leave_without_exhausting_a_period() {
        for quota_cores in [0.3, 0.5, 1.0] {
            for guest_share in [0.0, 0.3, 0.6] {
                let (share, max_period_share) = measure_shares(quota_cores, guest_share);
                assert!(
                    share + guest_share > 0.75 && max_period_share < 0.9,
                    "quota_cores={quota_cores} guest_share={guest_share} share={share} max_period_share={max_period_share}"
                );
            }
        }
    }

    #[test]
    fn keep_a_minimum_share_beside_guests_that_use_the_quota() {
        for quota_cores in [0.3, 1.0, 4.0] {
            let (share, _) = measure_shares(quota_cores, 0.95);
            assert!((0.05..0.15).contains(&share), "quota_cores={quota_cores} share={share}");
        }
    }
}
