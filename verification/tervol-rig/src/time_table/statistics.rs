//! The arithmetic of the time table.

use std::collections::BTreeMap;

use crate::meter::{NodeSample, Usage};

/// The nearest-rank times at which half, 90% and all of a population had finished.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FinishTimes {
    pub count: usize,
    pub p50: f64,
    pub p90: f64,
    pub last: f64,
}

impl FinishTimes {
    /// The times are NaN if `seconds` is empty.
    pub fn new(seconds: impl IntoIterator<Item = f64>) -> Self {
        let mut seconds = Vec::from_iter(seconds);
        seconds.sort_by(f64::total_cmp);
        let count = seconds.len();
        let [p50, p90, last] = [50, 90, 100].map(|percent| {
            let rank = (count * percent).div_ceil(100);
            rank.checked_sub(1).map_or(f64::NAN, |index| seconds[index])
        });
        Self { count, p50, p90, last }
    }

    /// A server has finished when the last of its replicas has.
    pub fn from_servers<'a>(replicas: impl IntoIterator<Item = (&'a str, f64)>) -> Self {
        let mut seconds_by_server = BTreeMap::new();
        for (server, seconds) in replicas {
            let last_seconds = seconds_by_server.entry(server).or_insert(seconds);
            *last_seconds = seconds.max(*last_seconds);
        }
        Self::new(seconds_by_server.into_values())
    }
}

/// The fractions of one server's time. They overlap.
#[derive(Debug, PartialEq)]
pub struct Utilization {
    pub cores: f64,
    pub shard_running: f64,
    pub shard_runnable: f64,
    pub packet_cores: f64,
    pub steal: f64,
    pub sending: f64,
    pub receiving: f64,
    pub disk: f64,
}

impl Utilization {
    /// `samples` is not empty and spans `seconds`. `link_rate` is in bytes per second and direction.
    pub fn new(samples: &[NodeSample], seconds: f64, link_rate: f64) -> Self {
        let (first, last) = (samples[0], samples[samples.len() - 1]);
        let usage = Usage::from_samples(&first, &last, seconds);
        Self {
            cores: usage.busy_core_count / last.core_count as f64,
            shard_running: (last.shard_running_seconds - first.shard_running_seconds) / seconds,
            shard_runnable: (last.shard_runnable_seconds - first.shard_runnable_seconds) / seconds,
            packet_cores: usage.packet_core_load,
            steal: usage.steal_fraction,
            sending: usage.sent_rate / link_rate,
            receiving: usage.received_rate / link_rate,
            disk: samples.iter().filter(|sample| sample.is_disk_busy).count() as f64 / samples.len() as f64,
        }
    }
}

/// Lists each label's share of the total weight, the largest first. Omits shares that round to 0%.
pub fn format_shares(weights: impl IntoIterator<Item = (String, f64)>) -> String {
    let mut totals = BTreeMap::new();
    for (label, weight) in weights {
        *totals.entry(label).or_insert(0.0) += weight;
    }
    let total_weight: f64 = totals.values().sum();
    let mut totals = Vec::from_iter(totals);
    totals.retain(|(_, weight)| *weight > 0.005 * total_weight);
    totals.sort_by(|left, right| right.1.total_cmp(&left.1));
    let shares = totals.iter().map(|(label, weight)| format!("{label} {:.0}%", 100.0 * weight / total_weight));
    Vec::from_iter(shares).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn select_nearest_ranks() {
        let times = FinishTimes::new((1..=50).rev().map(f64::from));
        assert_eq!(times, FinishTimes { count: 50, p50: 25.0, p90: 45.0, last: 50.0 });
        assert!(FinishTimes::new([]).last.is_nan());
    }

    #[test]
    fn finish_each_server_with_its_last_replica() {
        let times = FinishTimes::from_servers([("a", 9.0), ("b", 2.0), ("a", 1.0), ("c", 3.0), ("b", 4.0)]);
        assert_eq!(times, FinishTimes { count: 3, p50: 4.0, p90: 9.0, last: 9.0 });
    }

    #[test]
    fn divide_counter_differences_by_capacity() {
        let create_sample = |factor: f64, is_disk_busy| NodeSample {
            sent_bytes: 150.0 * factor,
            received_bytes: 200.0 * factor,
            cpu_seconds: 3.0 * factor,
            shard_running_seconds: factor,
            shard_runnable_seconds: 0.25 * factor,
            packet_idle_seconds: 0.5 * factor,
            steal_seconds: 0.125 * factor,
            core_count: 4,
            is_disk_busy,
            ..NodeSample::default()
        };
        let samples = [(5.0, false), (5.0, true), (5.5, false), (6.0, false)].map(|it| create_sample(it.0, it.1));
        let expected = Utilization {
            cores: 0.375,
            shard_running: 0.5,
            shard_runnable: 0.125,
            packet_cores: 0.75,
            steal: 0.0625,
            sending: 0.75,
            receiving: 1.0,
            disk: 0.25,
        };
        assert_eq!(Utilization::new(&samples, 2.0, 100.0), expected);
    }

    #[test]
    fn sum_weights_by_label() {
        let weights =
            [("disk", 1.0), ("proof", 0.01), ("network", 0.5), ("network", 2.5)].map(|it| (it.0.to_owned(), it.1));
        assert_eq!(format_shares(weights), "network 75%, disk 25%");
    }
}
