//! The one rule for whether a report shows a slow server. It is the same for every [`DelayCause`].
//!
//! A delay is slow if it is several times both the peers' current delay and a delay at which the server or a peer has
//! carried the same load. The first excludes a cluster that is busy everywhere, the second a server that is only busier.
//! The excess must also outweigh the peers' own queues, for whatever resource: among busy servers, delays differ by chance.

use std::collections::BTreeMap;
use std::time::Duration;

use enum_map::EnumMap;
use tervol_protocol::{DelayCause, MeanDelay, PerformanceReport, TrafficLoad};

use crate::SlowDelay;

const SLOWNESS_FACTOR: u32 = 4;
/// Healthy servers differ by less than this, through idle states and interrupt placement.
const MIN_EXCESS_DELAY: Duration = Duration::from_micros(500);
/// A loss of 0.5%. A request needs two packets or more, so that reaches its p99 however long the mean latency is.
const MAX_TOLERATED_LOSS_DELAY: Duration = Duration::from_millis(1);
/// Over all samples of a report, so that a nearly idle server is not classified by a few small outliers.
const MIN_TOTAL_EXCESS_DELAY: Duration = Duration::from_millis(25);
/// A base lane can saturate a healthy server. So the delay beside it counts only if its rate is this far below a known one.
const BASE_LANE_WEIGHT: u64 = 8;
/// Loads that differ by less than this fraction count as equal.
const RATE_TOLERANCE_DIVISOR: u64 = 16;
/// A server that adds this multiple of its peers' whole delay is slow however busy they are.
const MAX_QUEUE_LENGTH: f64 = 16.0;
const LOAD_LEVELS_PER_DOUBLING: u8 = 4;

/// A server's last report, and the least delay that it has reported at each level of load.
#[derive(Default)]
pub(super) struct Measurements {
    report: PerformanceReport,
    min_delays: EnumMap<DelayCause, BTreeMap<u8, Duration>>,
}

pub(super) fn is_disk_cause(cause: DelayCause) -> bool {
    matches!(cause, DelayCause::DiskWrite | DelayCause::DiskRead)
}

fn compute_load_level(load: TrafficLoad, cause: DelayCause, base_lane_weight: u64) -> u8 {
    let guest_rate = if is_disk_cause(cause) { load.write_rate.saturating_add(load.read_rate) } else { load.link_rate };
    let rate = guest_rate.saturating_add(load.base_lane_rate.saturating_mul(base_lane_weight));
    ((rate as f64).log2() * f64::from(LOAD_LEVELS_PER_DOUBLING)) as u8
}

impl Measurements {
    pub fn get_report(&self) -> &PerformanceReport {
        &self.report
    }

    pub fn record_report(&mut self, report: PerformanceReport) {
        for (cause, delay) in report.delays {
            let Some(MeanDelay { mean: delay, .. }) = delay else { continue };
            let min_delay = self.min_delays[cause].entry(compute_load_level(report.load, cause, 1)).or_insert(delay);
            *min_delay = delay.min(*min_delay);
        }
        self.report = report;
    }

    pub fn sum_delays(&self) -> Duration {
        self.report.delays.values().flatten().map(|delay| delay.mean).sum()
    }

    /// Returns the time that a request waits, as a multiple of the time that it takes without any queue.
    fn estimate_queue_length(&self) -> f64 {
        let measured_delays = self.min_delays.iter().filter(|(cause, _)| self.report.delays[*cause].is_some());
        let service_time: Duration = measured_delays.filter_map(|(_, delays)| delays.values().min()).sum();
        (self.sum_delays() - service_time).div_duration_f64(service_time.max(MIN_EXCESS_DELAY))
    }

    /// Returns the slow delay that best explains the last report, if any is slow.
    pub fn find_slow_delay(&self, peers: &[&Self]) -> Option<SlowDelay> {
        let peer_delays = EnumMap::from_fn(|cause: DelayCause| {
            find_upper_median(peers.iter().filter_map(|peer| Some(peer.report.delays[cause]?.mean)))
        });
        let mut queue_lengths: Vec<_> = peers.iter().map(|peer| peer.estimate_queue_length()).collect();
        queue_lengths.sort_by(f64::total_cmp);
        let queue_length = queue_lengths.get(peers.len() / 2)?.clamp(1.0, MAX_QUEUE_LENGTH);
        // Less would not double the latency of a request.
        let min_excess = peer_delays.values().flatten().sum::<Duration>().max(MIN_EXCESS_DELAY).mul_f64(queue_length);
        let comparisons = self.report.delays.into_iter().filter_map(|(cause, delay)| {
            Some(SlowDelay { cause, delay: delay?.mean, peer_delay: peer_delays[cause]? })
        });
        let is_slow = |&slow: &SlowDelay| {
            let SlowDelay { cause, delay, peer_delay } = slow;
            let excess = delay.saturating_sub(peer_delay);
            let sample_count = self.report.delays[cause].map_or(0, |delay| delay.sample_count);
            (excess > min_excess || cause == DelayCause::PacketLoss && excess > MAX_TOLERATED_LOSS_DELAY)
                && excess.saturating_mul(sample_count) > MIN_TOTAL_EXCESS_DELAY
                && delay / SLOWNESS_FACTOR > peer_delay
                && self.is_far_above_attainable(peers, slow, self.report.load)
        };
        // A late process lengthens every other delay, and a loss lengthens the round trip.
        comparisons.filter(is_slow).max_by_key(|slow| {
            let is_root_cause = matches!(slow.cause, DelayCause::Processor | DelayCause::PacketLoss);
            slow.delay / if is_root_cause { 1 } else { SLOWNESS_FACTOR }
        })
    }

    /// Returns whether this server or a peer has ever carried twice the current load. Otherwise the guests may saturate
    /// all disks, and the whole queue then forms at one that is only slightly slower.
    pub fn has_known_headroom(&self, peers: &[&Self], cause: DelayCause) -> bool {
        let min_level = compute_load_level(self.report.load, cause, 1).saturating_add(LOAD_LEVELS_PER_DOUBLING);
        peers.iter().copied().chain([self]).any(|server| server.min_delays[cause].range(min_level..).next().is_some())
    }

    /// Returns whether `peer` now stores about as much as this server, at about the peers' typical delay.
    /// `shared_rate` is the part of
    /// this server's `link_rate` that belongs to volumes which `peer` holds too.
    pub fn is_outperformed_by(&self, peer: &Self, shared_rate: u64, slow: SlowDelay) -> bool {
        let is_near = |rate: u64, own_rate: u64| rate >= own_rate - own_rate / RATE_TOLERANCE_DIVISOR;
        let load = self.report.load;
        (is_near(shared_rate, load.link_rate) || is_near(peer.report.load.write_rate, load.write_rate))
            && peer.report.delays[slow.cause].is_some_and(|delay| delay.mean / 2 <= slow.peer_delay)
    }

    /// Returns whether `slow` is still slow if the server's proofs read `proof_read_rate` bytes per second.
    pub fn is_slow_beside_proofs(&self, peers: &[&Self], slow: SlowDelay, proof_read_rate: u64) -> bool {
        let base_lane_rate = self.report.load.base_lane_rate.max(proof_read_rate);
        !is_disk_cause(slow.cause)
            || self.is_far_above_attainable(peers, slow, TrafficLoad { base_lane_rate, ..self.report.load })
    }

    fn is_far_above_attainable(&self, peers: &[&Self], slow: SlowDelay, load: TrafficLoad) -> bool {
        self.find_attainable_delay(peers, slow.cause, load).is_some_and(|delay| slow.delay / SLOWNESS_FACTOR > delay)
    }

    /// Returns the least delay at which this server or a peer has carried about `load`, or more.
    fn find_attainable_delay(&self, peers: &[&Self], cause: DelayCause, load: TrafficLoad) -> Option<Duration> {
        let min_level = compute_load_level(load, cause, BASE_LANE_WEIGHT).saturating_sub(1);
        let servers = peers.iter().copied().chain([self]);
        let min_delay =
            servers.flat_map(|server| server.min_delays[cause].range(min_level..)).map(|(_, delay)| *delay).min()?;
        // A distant server never attains its peers' round trip.
        let propagation_delay = self.min_delays[cause].values().min().filter(|_| cause == DelayCause::Link);
        Some(min_delay.max(propagation_delay.copied().unwrap_or_default()))
    }
}

fn find_upper_median<Value: Copy + Ord>(values: impl Iterator<Item = Value>) -> Option<Value> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
