//! Keeps bulk I/O below a disk's throughput quota, such as that of a control group or a cloud volume.
//!
//! Such a disk is fast until its quota is used up, and then stalls every request, so the size of a transfer protects no guest.
//! The quota is used up at the end of each stall, so the throughput between two of them is the quota.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tervol_flow::Pacer;
use tervol_protocol::Timestamp;

use crate::disk::Direction;

/// A bulk transfer has stalled if it takes this long, and `STALL_FACTOR` times the median.
const MIN_STALL_DURATION: Duration = Duration::from_millis(3);
const STALL_FACTOR: u32 = 8;
const MEDIAN_STEP: f64 = 1.05;
/// Linux refills a quota every 100 ms.
const SAMPLE_DURATIONS: std::ops::Range<Duration> = Duration::from_millis(80)..Duration::from_millis(450);
/// The share of the quota that all transfers together use.
const QUOTA_SHARE: f64 = 0.85;
/// A quota is measured again after this long. That takes two stalls, and bounds the harm of a wrong one.
const QUOTA_LIFETIME: Duration = Duration::from_secs(15);
/// This many samples with stalls despite the limit show another cause, such as a busy machine.
const MAX_REFUTATION_COUNT: u32 = 2;
const BURST_DURATION: Duration = Duration::from_millis(10);
/// Guests that take the whole quota delay a bulk transfer by at most this.
const MAX_DELAY: Duration = Duration::from_millis(20);

/// The quotas of one disk, by `Direction`. All its stores share them.
#[derive(Clone, Default)]
pub struct DiskQuotas(Arc<[Mutex<Quota>; 2]>);

impl DiskQuotas {
    pub(super) fn lock_quota(&self, direction: Direction) -> MutexGuard<'_, Quota> {
        self.0[direction as usize].lock().expect("no thread panics while it updates a quota")
    }
}

/// The transfers since the end of a stall.
#[derive(Default)]
struct Sample {
    start_time: Timestamp,
    byte_count: usize,
    bulk_duration: Duration,
}

struct Limit {
    bytes_per_second: f64,
    expiry_time: Timestamp,
    refutation_count: u32,
    pacer: Pacer,
}

#[derive(Default)]
pub(super) struct Quota {
    median_latency: Option<Duration>,
    sample: Option<Sample>,
    limit: Option<Limit>,
}

impl Quota {
    /// Counts a transfer of any class. Returns when it may start if it is a bulk transfer.
    pub fn reserve_transfer(&mut self, now: Timestamp, byte_count: usize) -> Timestamp {
        self.sample.iter_mut().for_each(|sample| sample.byte_count += byte_count);
        self.limit.take_if(|limit| now >= limit.expiry_time);
        let Some(limit) = self.limit.as_mut().filter(|limit| limit.refutation_count < MAX_REFUTATION_COUNT) else {
            return now;
        };
        limit.pacer.limit_ready_time(now + MAX_DELAY);
        let start_time = limit.pacer.get_ready_time();
        limit.pacer.charge_cost(now, byte_count as u64, limit.bytes_per_second);
        start_time
    }

    /// The transfer has completed `now`.
    pub fn record_bulk_latency(&mut self, now: Timestamp, latency: Duration) {
        let median = self.median_latency.unwrap_or(latency).max(MIN_STALL_DURATION / STALL_FACTOR);
        self.median_latency = Some(median.mul_f64(if latency > median { MEDIAN_STEP } else { 1.0 / MEDIAN_STEP }));
        self.sample.iter_mut().for_each(|sample| sample.bulk_duration += latency);
        let is_sample_short =
            self.sample.as_ref().is_some_and(|sample| now - sample.start_time < SAMPLE_DURATIONS.start);
        if latency < STALL_FACTOR * median || is_sample_short {
            return;
        }
        let Some(sample) = self.sample.replace(Sample { start_time: now, ..Sample::default() }) else { return };
        let duration = now - sample.start_time;
        if duration >= SAMPLE_DURATIONS.end {
            return;
        }
        match &mut self.limit {
            Some(limit) => limit.refutation_count += 1,
            // The throughput was the demand.
            None if sample.bulk_duration < duration / 4 || sample.byte_count == 0 => {}
            None => {
                self.limit = Some(Limit {
                    bytes_per_second: QUOTA_SHARE * sample.byte_count as f64 / duration.as_secs_f64(),
                    expiry_time: now + QUOTA_LIFETIME,
                    refutation_count: 0,
                    pacer: Pacer::new(BURST_DURATION),
                })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSFER_BYTES: usize = 250_000;
    const SERVICE_TIME: Duration = Duration::from_micros(250);
    const PERIOD_MS: u64 = 100;

    /// Returns the MB/s of a minute of transfers, and the share of the time in stalls. `is_stalled` receives the bytes and the
    /// milliseconds of the current period, and a stall lasts until the next one.
    fn run_transfers(is_stalled: impl Fn(usize, u64) -> bool) -> (f64, f64) {
        let mut quota = Quota::default();
        let mut now = Timestamp::default();
        let mut period_bytes = [0; 602];
        let mut stall_duration = Duration::ZERO;
        while now.0.as_secs() < 60 {
            let start_time = quota.reserve_transfer(now, TRANSFER_BYTES).max(now);
            let milliseconds = start_time.0.as_millis() as u64;
            let mut period = milliseconds / PERIOD_MS;
            now = start_time;
            if is_stalled(period_bytes[period as usize], milliseconds % PERIOD_MS) {
                period += 1;
                now = Timestamp(Duration::from_millis(period * PERIOD_MS));
                stall_duration += now - start_time;
            }
            period_bytes[period as usize] += TRANSFER_BYTES;
            now = now + SERVICE_TIME;
            quota.record_bulk_latency(now, now - start_time);
        }
        (period_bytes.iter().sum::<usize>() as f64 / 60e6, stall_duration.div_duration_f64(now.0))
    }

    #[test]
    fn stay_below_a_quota() {
        for quota_mb in [30, 200, 800] {
            let (rate_mb, stall_share) = run_transfers(|period_bytes, _| period_bytes >= quota_mb * 100_000);
            assert!(rate_mb > 0.8 * quota_mb as f64, "quota_mb={quota_mb} rate_mb={rate_mb}");
            assert!(stall_share < 0.015, "quota_mb={quota_mb} stall_share={stall_share}");
        }
    }

    #[test]
    fn keep_the_rate_on_a_machine_that_pauses() {
        let (rate_mb, _) = run_transfers(|_, milliseconds| milliseconds >= 80);
        assert!(rate_mb > 780.0, "rate_mb={rate_mb}");
    }
}
