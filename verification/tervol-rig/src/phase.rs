//! Polls the cluster's status, and meters the nodes' resources over an interval.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tervol_harness::bench::matrix::client::{Client, ClusterSummary, RebuildSummary};

use crate::meter::{NodeSample, Usage};
use crate::testbed::{Node, Testbed};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// By node name.
pub type NodeSamples = BTreeMap<String, NodeSample>;
/// By the name of each degraded volume: its admitted rebuild, if any.
pub type Rebuilds = BTreeMap<String, Option<RebuildSummary>>;

#[derive(Debug)]
pub struct Poll {
    pub time: Instant,
    pub servers: NodeSamples,
    pub rebuilds: Rebuilds,
}

pub fn list_rebuilds(summary: &ClusterSummary) -> Rebuilds {
    summary.iter_degraded_volumes().map(|it| (it.name.clone(), it.rebuilds.first().cloned())).collect()
}

#[derive(Debug, Serialize)]
pub struct Phase {
    #[serde(skip)]
    pub interval: Range<Instant>,
    pub seconds: f64,
    /// Over all cores.
    pub steal_fraction: f64,
    /// By node name.
    pub usage: BTreeMap<String, Usage>,
    /// What all servers received in each second, in MB. It shows a slow start or a long tail.
    pub received_mb_by_second: Vec<f64>,
    /// Of any one rebuild.
    pub peak_retained_log_bytes: u64,
    /// How often `tervol status` named each bottleneck.
    pub bottleneck_counts: BTreeMap<String, usize>,
    #[serde(skip)]
    pub polls: Vec<Poll>,
}

impl Phase {
    /// `samples` are those at both ends of `interval`. The steal is the mean of their nodes.
    pub fn new(interval: Range<Instant>, samples: [NodeSamples; 2], polls: Vec<Poll>) -> Self {
        let seconds = (interval.end - interval.start).as_secs_f64();
        let compute_usage =
            |(name, first): (&String, _)| (name.clone(), Usage::from_samples(first, &samples[1][name], seconds));
        let usage = BTreeMap::from_iter(samples[0].iter().map(compute_usage));
        let rebuilds = polls.iter().flat_map(|poll| poll.rebuilds.values().flatten());
        let mut bottleneck_counts = BTreeMap::new();
        rebuilds.clone().for_each(|rebuild| *bottleneck_counts.entry(rebuild.bottleneck.clone()).or_default() += 1);
        let mut second_polls = Vec::from_iter(&polls);
        second_polls.dedup_by_key(|poll| (poll.time - interval.start).as_secs());
        let sum_megabytes = |poll: &Poll| poll.servers.values().map(|sample| sample.received_bytes / 1e6).sum::<f64>();
        let received_rates = second_polls
            .array_windows()
            .map(|[first, last]| (sum_megabytes(last) - sum_megabytes(first)) / (last.time - first.time).as_secs_f64());
        Self {
            interval,
            seconds,
            steal_fraction: usage.values().map(|usage| usage.steal_fraction).sum::<f64>() / usage.len() as f64,
            usage,
            received_mb_by_second: received_rates.collect(),
            peak_retained_log_bytes: rebuilds.map(|rebuild| rebuild.peak_retained_log_bytes).max().unwrap_or(0),
            bottleneck_counts,
            polls,
        }
    }
}

fn sample_nodes<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Result<NodeSamples> {
    nodes.into_iter().map(|node| Ok((node.name.clone(), node.read_sample()?))).collect()
}

/// Ends after `timeout`, or when `is_finished` holds. All phases poll alike, so polling cannot bias a ratio.
pub fn record_phase(
    testbed: &Testbed,
    client: &Client,
    timeout: Duration,
    is_finished: impl Fn(&ClusterSummary) -> bool,
) -> Result<Phase> {
    let start_time = Instant::now();
    let start_samples = sample_nodes(testbed.iter_nodes())?;
    let start_steal_seconds = testbed.cores.all.read_steal_seconds()?;
    let mut polls = Vec::new();
    while let Some(remaining_time) = timeout.checked_sub(start_time.elapsed()) {
        thread::sleep(POLL_INTERVAL.min(remaining_time));
        let summary = client.get_summary()?;
        polls.push(Poll {
            time: Instant::now(),
            servers: sample_nodes(&testbed.servers)?,
            rebuilds: list_rebuilds(&summary),
        });
        if is_finished(&summary) {
            break;
        }
    }
    let phase = Phase::new(start_time..Instant::now(), [start_samples, sample_nodes(testbed.iter_nodes())?], polls);
    // The cores of the load and of the packets belong to no node, but their steal also delays requests.
    let steal_fraction = (testbed.cores.all.read_steal_seconds()? - start_steal_seconds) / phase.seconds;
    Ok(Phase { steal_fraction, ..phase })
}

/// One value for each measured phase.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Phases<T> {
    /// Two consecutive phases, which give the A/A ratio.
    pub no_fault: [T; 2],
    /// Degraded, without a rebuild.
    pub floor: T,
    pub rebuild: T,
}

impl<T> Phases<T> {
    pub fn map_phases<U>(&self, function: impl Fn(&T) -> U) -> Phases<U> {
        Phases {
            no_fault: self.no_fault.each_ref().map(&function),
            floor: function(&self.floor),
            rebuild: function(&self.rebuild),
        }
    }

    pub fn iter_phases(&self) -> impl Iterator<Item = &T> {
        self.no_fault.iter().chain([&self.floor, &self.rebuild])
    }

    pub fn iter_phases_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.no_fault.iter_mut().chain([&mut self.floor, &mut self.rebuild])
    }
}
