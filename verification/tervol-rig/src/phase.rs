//! Polls the cluster's status, and meters the nodes' resources over an interval.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tervol_harness::bench::matrix::client::{Client, ClusterSummary, RebuildSummary};

use crate::disk::Disk;
use crate::testbed::{Node, Testbed};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Means over a phase. Rates are in bytes per second.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Usage {
    pub sent_rate: f64,
    pub received_rate: f64,
    pub read_rate: f64,
    pub written_rate: f64,
    pub busy_core_count: f64,
    /// The busy fraction of the cores that process the node's packets.
    pub packet_core_load: f64,
    /// The fraction of the periods in which the node exhausted its CPU quota.
    pub throttled_fraction: f64,
}

/// A server's state at one poll. All numbers are cumulative.
#[derive(Clone, Copy, Debug, Default)]
pub struct ServerSample {
    pub sent_bytes: f64,
    pub received_bytes: f64,
    pub cpu_seconds: f64,
    pub shard_running_seconds: f64,
    pub shard_runnable_seconds: f64,
    pub is_disk_busy: bool,
}

#[derive(Debug)]
pub struct Poll {
    pub time: Instant,
    /// By server name.
    pub servers: BTreeMap<String, ServerSample>,
    /// By the name of each degraded volume: its admitted rebuild, if any.
    pub rebuilds: BTreeMap<String, Option<RebuildSummary>>,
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

fn read_counters(node: &Node) -> Result<[f64; 7]> {
    let [sent, received] = node.link.read_byte_counts()?;
    let [read, written] = node.disk.as_ref().map_or(Ok([0.0; 2]), |disk| disk.read_byte_counts())?;
    let (idle_seconds, throttled_seconds) = (node.link.cores.read_idle_seconds()?, node.read_throttled_seconds()?);
    Ok([sent, received, read, written, node.read_cpu_seconds()?, idle_seconds, throttled_seconds])
}

fn sample_server(server: &Node) -> Result<(String, ServerSample)> {
    let [sent_bytes, received_bytes] = server.link.read_byte_counts()?;
    let [shard_running_seconds, shard_runnable_seconds] = server.read_shard_seconds()?;
    let sample = ServerSample {
        sent_bytes,
        received_bytes,
        cpu_seconds: server.read_cpu_seconds()?,
        shard_running_seconds,
        shard_runnable_seconds,
        is_disk_busy: server.disk.as_ref().map_or(Ok(false), Disk::has_request_in_flight)?,
    };
    Ok((server.name.clone(), sample))
}

/// Ends after `timeout`, or when `is_finished` holds. All phases poll alike, so polling cannot bias a ratio.
pub fn record_phase(
    testbed: &Testbed,
    client: &Client,
    timeout: Duration,
    is_finished: impl Fn(&ClusterSummary) -> bool,
) -> Result<Phase> {
    let start_time = Instant::now();
    let start_counters = testbed.iter_nodes().map(read_counters).collect::<Result<Vec<_>>>()?;
    let start_steal_seconds = testbed.cores.all.read_steal_seconds()?;
    let mut peak_retained_log_bytes = 0;
    let mut bottleneck_counts = BTreeMap::new();
    let count_received_bytes =
        || testbed.servers.iter().map(|server| Ok(server.link.read_byte_counts()?[1])).sum::<Result<f64>>();
    let mut last_sample = (start_time, count_received_bytes()?);
    let mut received_mb_by_second = Vec::new();
    let mut polls = Vec::new();
    while let Some(remaining_time) = timeout.checked_sub(start_time.elapsed()) {
        thread::sleep(POLL_INTERVAL.min(remaining_time));
        let summary = client.get_summary()?;
        let rebuilds = summary.iter_degraded_volumes().map(|it| (it.name.clone(), it.rebuilds.first().cloned()));
        polls.push(Poll {
            time: Instant::now(),
            servers: testbed.servers.iter().map(sample_server).collect::<Result<_>>()?,
            rebuilds: rebuilds.collect(),
        });
        for rebuild in summary.iter_degraded_volumes().flat_map(|volume| &volume.rebuilds) {
            peak_retained_log_bytes = rebuild.peak_retained_log_bytes.max(peak_retained_log_bytes);
            *bottleneck_counts.entry(rebuild.bottleneck.clone()).or_default() += 1;
        }
        if start_time.elapsed().as_secs() > received_mb_by_second.len() as u64 {
            let (time, byte_count) = std::mem::replace(&mut last_sample, (Instant::now(), count_received_bytes()?));
            received_mb_by_second.push((last_sample.1 - byte_count) / 1e6 / (last_sample.0 - time).as_secs_f64());
        }
        if is_finished(&summary) {
            break;
        }
    }
    let end_time = Instant::now();
    let seconds = (end_time - start_time).as_secs_f64();
    let steal_fraction = (testbed.cores.all.read_steal_seconds()? - start_steal_seconds) / seconds;
    let mut usage = BTreeMap::new();
    for (node, start) in testbed.iter_nodes().zip(start_counters) {
        let end = read_counters(node)?;
        let [sent_rate, received_rate, read_rate, written_rate, busy_core_count, idle_fraction, throttled_fraction] =
            std::array::from_fn(|index| (end[index] - start[index]) / seconds);
        let packet_core_load = (1.0 - idle_fraction).max(0.0);
        usage.insert(
            node.name.clone(),
            Usage {
                sent_rate,
                received_rate,
                read_rate,
                written_rate,
                busy_core_count,
                packet_core_load,
                throttled_fraction,
            },
        );
    }
    Ok(Phase {
        interval: start_time..end_time,
        seconds,
        steal_fraction,
        usage,
        received_mb_by_second,
        peak_retained_log_bytes,
        bottleneck_counts,
        polls,
    })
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
