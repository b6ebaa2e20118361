//! Observations that nodes report. No promise depends on them.

use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{LatencyKind, ServerId, Session, VolumeId};

/// Inclusive upper bounds of the histogram buckets. One more bucket holds all longer latencies.
pub const LATENCY_BOUNDS_MICROSECONDS: [u64; 25] = [
    50, 100, 150, 200, 300, 500, 700, 1_000, 1_500, 2_000, 3_000, 5_000, 7_000, 10_000, 15_000, 20_000, 30_000, 50_000,
    100_000, 200_000, 500_000, 1_000_000, 2_000_000, 5_000_000, 30_000_000,
];
/// Limit on [`Telemetry::stale_sessions`].
pub const MAX_STALE_SESSION_REPORTS: usize = 64;
/// Limit on [`Telemetry::repairs`].
pub const MAX_REPAIR_REPORTS: usize = 64;

/// The part of a heartbeat that an idle server omits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Telemetry {
    /// The latency of the guest requests that the server's primaries answered since the previous heartbeat.
    #[n(0)]
    pub latency: GuestLatency,
    /// Repeated in several heartbeats, because any one may be lost.
    #[n(1)]
    pub stale_sessions: Vec<StaleSessionReport>,
    #[n(2)]
    pub performance: Option<crate::PerformanceReport>,
    /// Omits idle replicas.
    #[n(3)]
    pub replica_delays: Vec<(VolumeId, crate::ReplicaDelays)>,
    /// Repeated like `stale_sessions`.
    #[n(4)]
    pub repairs: Vec<RepairReport>,
}

/// A replica has replaced damaged blocks with a peer's copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RepairReport {
    #[n(0)]
    pub volume_id: VolumeId,
    /// Differs from that of the replica's previous report.
    #[n(1)]
    pub report_id: u64,
    /// Each repair covers at most one region.
    #[n(2)]
    pub repair_count: u64,
}

/// A replica refused a message of a session that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct StaleSessionReport {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub session: Session,
    #[n(2)]
    pub sender: ServerId,
    #[n(3)]
    pub receiver_role: ReplicaRole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display, Encode, Decode)]
#[display(rename_all = "snake_case")]
pub enum ReplicaRole {
    #[n(0)]
    Primary,
    #[n(1)]
    Backup,
    #[n(2)]
    Learner,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GuestLatency {
    #[n(0)]
    pub read_latency: LatencyHistogram,
    #[n(1)]
    pub write_latency: LatencyHistogram,
}

impl std::ops::AddAssign for GuestLatency {
    fn add_assign(&mut self, other: Self) {
        self.add_samples(&other);
    }
}

impl GuestLatency {
    pub fn record_latency(&mut self, kind: LatencyKind, latency: Duration) {
        match kind {
            LatencyKind::Read => self.read_latency.record_latency(latency),
            LatencyKind::Write => self.write_latency.record_latency(latency),
        }
    }

    pub fn count_samples(&self) -> u64 {
        self.read_latency.count_samples().saturating_add(self.write_latency.count_samples())
    }

    pub fn add_samples(&mut self, other: &Self) {
        self.read_latency.add_samples(&other.read_latency);
        self.write_latency.add_samples(&other.write_latency);
    }

    /// Returns the samples added since `previous` was last passed here, and updates `previous`.
    pub fn take_samples_since(&self, previous: &mut Self) -> Self {
        let previous = std::mem::replace(previous, *self);
        Self {
            read_latency: self.read_latency.combine_with(&previous.read_latency, u64::wrapping_sub),
            write_latency: self.write_latency.combine_with(&previous.write_latency, u64::wrapping_sub),
        }
    }
}

/// Plain counters without atomics or allocation, so that a deterministic core can own one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct LatencyHistogram {
    #[n(0)]
    pub bucket_counts: [u64; LATENCY_BOUNDS_MICROSECONDS.len() + 1],
    #[n(1)]
    pub sum_microseconds: u64,
}

impl LatencyHistogram {
    pub fn add_samples(&mut self, other: &Self) {
        *self = self.combine_with(other, u64::wrapping_add);
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let microseconds = latency.as_micros() as u64;
        self.bucket_counts[LATENCY_BOUNDS_MICROSECONDS.partition_point(|bound| *bound < microseconds)] += 1;
        self.sum_microseconds = self.sum_microseconds.wrapping_add(microseconds);
    }

    pub fn count_samples(&self) -> u64 {
        self.bucket_counts.iter().fold(0, |sum, count| sum.saturating_add(*count))
    }

    /// Interpolates within a bucket, as Prometheus does. Returns `None` without samples.
    pub fn estimate_quantile(&self, quantile: f64) -> Option<Duration> {
        let mut rank = quantile * self.count_samples() as f64;
        let mut lower_bound = 0.0;
        for (count, bound) in self.bucket_counts.iter().zip(LATENCY_BOUNDS_MICROSECONDS) {
            let count = *count as f64;
            let bound = bound as f64;
            if count > 0.0 && rank <= count {
                return Some(Duration::from_micros((lower_bound + (bound - lower_bound) * rank / count) as u64));
            }
            rank -= count;
            lower_bound = bound;
        }
        (self.count_samples() > 0).then(|| Duration::from_micros(lower_bound as u64))
    }

    fn combine_with(&self, other: &Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            bucket_counts: std::array::from_fn(|index| combine(self.bucket_counts[index], other.bucket_counts[index])),
            sum_microseconds: combine(self.sum_microseconds, other.sum_microseconds),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_quantiles_of_the_latest_samples() {
        let mut total = GuestLatency::default();
        let mut previous = GuestLatency::default();
        total.record_latency(LatencyKind::Write, Duration::from_secs(3600));
        let overflow = total.take_samples_since(&mut previous);
        assert_eq!(overflow.write_latency.estimate_quantile(0.5), Some(Duration::from_secs(30)));
        assert_eq!(overflow.read_latency.estimate_quantile(0.5), None);

        (1..=1000).for_each(|index| total.record_latency(LatencyKind::Write, Duration::from_micros(index * 10)));
        let latest = total.take_samples_since(&mut previous).write_latency;
        assert_eq!((latest.count_samples(), latest.sum_microseconds), (1000, 5_005_000));
        assert_eq!(latest.estimate_quantile(0.5), Some(Duration::from_micros(5000)));
        assert_eq!(latest.estimate_quantile(0.99), Some(Duration::from_micros(9900)));
    }
}
