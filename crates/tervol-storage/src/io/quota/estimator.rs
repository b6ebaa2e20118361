//! Measures a throughput quota that is not known.
//!
//! The quota is used up at the end of each stall, so the throughput between two of them is the quota.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tervol_protocol::Timestamp;

use super::{DiskQuota, QuotaPacer, QuotaUnit};

/// A bulk transfer has stalled if it takes this long, and `STALL_FACTOR` times the median.
const MIN_STALL_DURATION: Duration = Duration::from_millis(6);
const STALL_FACTOR: u32 = 8;
const MEDIAN_STEP: f64 = 1.05;
/// Linux refills a quota every 100 ms.
const SAMPLE_DURATIONS: Range<Duration> = Duration::from_millis(80)..Duration::from_millis(450);
/// A stall ends up to one scheduler tick late, so a sample can exceed the quota.
const SAFETY_FACTOR: f64 = 0.93;
/// A quota is measured again after its lifetime, which takes two stalls. The lifetime doubles while the results agree.
const LIFETIMES: RangeInclusive<Duration> = Duration::from_secs(15)..=Duration::from_secs(240);
/// Stalls with another cause can also give an estimate, so it lasts only this long unless they resume when it expires.
const TRIAL_LIFETIME: Duration = Duration::from_secs(1);
/// This many samples with stalls despite the limit show another cause, such as a busy machine.
const MAX_REFUTATION_COUNT: u32 = 2;

/// The transfers since the end of a stall.
#[derive(Default)]
struct Sample {
    start_time: Timestamp,
    byte_count: usize,
    bulk_duration: Duration,
}

struct Estimate {
    pacer: QuotaPacer,
    lifetime: Duration,
    expiry_time: Timestamp,
    refutation_count: u32,
}

#[derive(Default)]
pub(super) struct QuotaEstimator {
    median_latency: Option<Duration>,
    sample: Option<Sample>,
    estimate: Option<Estimate>,
}

impl QuotaEstimator {
    /// Returns `None` without a current, unrefuted estimate.
    pub fn find_pacer(&mut self, now: Timestamp) -> Option<&mut QuotaPacer> {
        let estimate = self.estimate.as_mut()?;
        (now < estimate.expiry_time && estimate.refutation_count < MAX_REFUTATION_COUNT).then_some(&mut estimate.pacer)
    }

    /// Counts a transfer of any class.
    pub fn record_bytes(&mut self, byte_count: usize) {
        self.sample.iter_mut().for_each(|sample| sample.byte_count += byte_count);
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
        match &mut self.estimate {
            Some(estimate) if now < estimate.expiry_time => {
                estimate.refutation_count += 1;
                estimate.expiry_time = match estimate.refutation_count == MAX_REFUTATION_COUNT {
                    true => now + *LIFETIMES.start(),
                    false => estimate.expiry_time.min(now + *LIFETIMES.start()),
                };
            }
            // The throughput was the demand.
            _ if sample.bulk_duration < duration / 4 || sample.byte_count == 0 => {}
            _ => self.start_estimate(now, (SAFETY_FACTOR * sample.byte_count as f64 / duration.as_secs_f64()) as u64),
        }
    }

    fn start_estimate(&mut self, now: Timestamp, rate: u64) {
        let is_confirmed = |old: &Estimate| old.refutation_count == 0 && old.pacer.quota.rate.abs_diff(rate) < rate / 8;
        let lifetime = match self.estimate.take() {
            Some(old) if is_confirmed(&old) => (2 * old.lifetime).clamp(*LIFETIMES.start(), *LIFETIMES.end()),
            Some(old) if old.refutation_count < MAX_REFUTATION_COUNT && now < old.expiry_time + TRIAL_LIFETIME => {
                *LIFETIMES.start()
            }
            _ => TRIAL_LIFETIME,
        };
        let pacer = QuotaPacer::new(DiskQuota { direction: None, unit: QuotaUnit::Bytes, rate });
        self.estimate = Some(Estimate { pacer, lifetime, expiry_time: now + lifetime, refutation_count: 0 });
    }
}
