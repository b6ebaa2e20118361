//! One overloaded cluster: heavy volumes offer a multiple of what the bottleneck carries, beside one light volume.

use std::time::{Duration, Instant};
use std::{fmt, slice, thread};

use anyhow::{Context, Result, ensure};
use tervol_protocol::{MAX_TRANSFER_BYTES, REPLICA_COUNT, ThrottleCause};

use crate::faults::{Event, EventKind, FaultCluster, FaultOptions};
use crate::report::{Latencies, Sample};
use crate::size_limits::read_memory_mib;
use crate::status::Health;
use crate::volume::Operation;
use crate::{CheckedVolume, Load, LoadOptions, Role, wait_until};

/// One more than a volume needs, so that a killed server can be replaced.
const SERVER_COUNT: usize = 4;
const GATEWAY: &str = "gateway-1";
const LIGHT_VOLUME: &str = "light";
const LIGHT_VOLUME_BYTES: u64 = 8 << 20;
const LIGHT_REQUESTS_PER_SECOND: f64 = 100.0;
/// Throughput is counted at the servers, so its measurement starts once their queues have filled.
const WARMUP_DURATION: Duration = Duration::from_secs(3);
const REBUILD_TIMEOUT: Duration = Duration::from_secs(900);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bottleneck {
    ServerLinks,
    GatewayLink,
    Disks,
}

pub struct OverloadCase {
    pub bottleneck: Bottleneck,
    pub bytes_per_second: u64,
    pub request_bytes: u32,
    pub is_reading: bool,
    pub factor: f64,
    pub volume_count: usize,
    pub volume_bytes: u64,
    pub memory_bytes: u64,
    pub wal_bytes: u64,
    pub mtu: u32,
    pub duration: Duration,
    pub has_kill: bool,
}

pub struct OverloadResult {
    /// The guests' bytes, as a fraction of what the bottleneck would carry without any overhead.
    pub goodput: f64,
    /// For links it equals `goodput`. For disks it counts all transfers, because a small write is stored twice.
    pub utilization: f64,
    pub light_p50_ms: f64,
    pub light_p99_ms: f64,
    /// The p99 latency of reads and of writes, without the start of the overload.
    pub steady_p99_ms: [f64; 2],
    pub server_peak_mib: f64,
    pub gateway_peak_mib: f64,
    /// The distinct causes in the volumes' statuses at the end.
    pub throttle_causes: Vec<ThrottleCause>,
    /// The evictions of running servers, and the elections that replaced their primaries.
    pub false_failures: Vec<Event>,
    pub recovery: Option<Recovery>,
}

/// Times from the kill.
pub struct Recovery {
    /// Until the last status in which a volume was unavailable.
    pub unavailable_duration: Duration,
    pub rebuild_duration: Duration,
}

impl fmt::Display for OverloadResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { goodput, utilization, light_p50_ms, light_p99_ms, server_peak_mib, gateway_peak_mib, .. } = self;
        write!(
            formatter,
            "goodput={goodput:.2} utilization={utilization:.2} light_p50_ms={light_p50_ms:.0} \
             light_p99_ms={light_p99_ms:.0} server_mib={server_peak_mib:.0} gateway_mib={gateway_peak_mib:.0} \
             steady_p99_ms={:.0?} throttles={:?} false_failures={}",
            self.steady_p99_ms,
            self.throttle_causes,
            self.false_failures.len()
        )?;
        let Some(Recovery { unavailable_duration, rebuild_duration }) = self.recovery else { return Ok(()) };
        write!(formatter, " last_unavailable_at={unavailable_duration:.1?} rebuild={rebuild_duration:.0?}")
    }
}

/// Totals over all servers.
struct Progress {
    time: Instant,
    operation_count: i64,
    disk_bytes: u64,
}

impl OverloadCase {
    /// Fails on a wrong block, an I/O error, or a rebuild that does not finish.
    pub fn run_case(&self) -> Result<OverloadResult> {
        let cluster = self.start_cluster()?;
        let mut volumes = (0..self.volume_count)
            .map(|index| cluster.create_volume(&format!("heavy-{index}"), self.volume_bytes))
            .collect::<Result<Vec<_>>>()?;
        let limited_nodes = self.list_limited_nodes(&cluster)?;
        let light_volume = cluster.create_volume(LIGHT_VOLUME, LIGHT_VOLUME_BYTES)?;
        volumes.push(light_volume.clone());
        for volume in &volumes {
            volume.fill()?;
            cluster.wait_until_healthy(&volume.name, REBUILD_TIMEOUT)?;
        }
        let event_mark = cluster.list_events(0)?.last().context("the cluster has no event")?.sequence;
        self.limit_nodes(&cluster, &limited_nodes, Some(self.bytes_per_second))?;

        let light_options = LoadOptions {
            requests_per_second: Some(LIGHT_REQUESTS_PER_SECOND),
            read_fraction: 0.5,
            ..LoadOptions::default()
        };
        let light_load = Load::start(slice::from_ref(&light_volume), light_options)?;
        let capacity = self.compute_capacity();
        let heavy_load = Load::start(&volumes[..self.volume_count], self.build_heavy_options(capacity))?;
        thread::sleep(WARMUP_DURATION);
        let start = self.measure_progress(&cluster, &limited_nodes)?;
        thread::sleep(self.duration);
        let end = self.measure_progress(&cluster, &limited_nodes)?;
        let light_report = light_load.take_report();
        let throttle_causes = list_throttle_causes(&cluster)?;

        let killed_server = self.has_kill.then(|| cluster.find_server(LIGHT_VOLUME, Role::Primary)).transpose()?;
        let recovery = killed_server.as_ref().map(|server| measure_recovery(&cluster, server)).transpose()?;
        let seconds = (end.time - start.time).as_secs_f64();
        let heavy_rate =
            (end.operation_count - start.operation_count) as f64 / seconds - LIGHT_REQUESTS_PER_SECOND / 2.0;
        let goodput = heavy_rate * MAX_TRANSFER_BYTES.min(self.request_bytes.into()) as f64 / capacity;
        let disk_rate = (end.disk_bytes - start.disk_bytes) as f64 / seconds / limited_nodes.len() as f64;
        let latencies: Latencies = light_report.iter_samples().map(Sample::get_latency).collect();
        let result = OverloadResult {
            goodput,
            utilization: if self.has_slow_disks() { disk_rate / self.bytes_per_second as f64 } else { goodput },
            light_p50_ms: latencies.get_quantile_ms(0.5),
            light_p99_ms: latencies.get_quantile_ms(0.99),
            steady_p99_ms: [Operation::Read, Operation::Write].map(|operation| {
                light_report.volumes[0]
                    .collect_latencies(operation, &(WARMUP_DURATION..Duration::MAX))
                    .get_quantile_ms(0.99)
            }),
            server_peak_mib: measure_server_peak_mib(&cluster, &killed_server)?,
            gateway_peak_mib: read_memory_mib(&cluster, GATEWAY, "VmHWM")?,
            throttle_causes,
            false_failures: list_false_failures(&cluster, event_mark, &killed_server)?,
            recovery,
        };

        self.limit_nodes(&cluster, &limited_nodes, None)?;
        light_report.check_no_wrong_blocks()?;
        heavy_load.stop().check_no_errors()?;
        light_load.stop().check_no_errors()?;
        volumes.iter().try_for_each(CheckedVolume::read_back)?;
        cluster.close()?;
        Ok(result)
    }

    fn has_slow_disks(&self) -> bool {
        self.bottleneck == Bottleneck::Disks
    }

    fn start_cluster(&self) -> Result<FaultCluster> {
        let variables = ["TERVOL_SERVER_MEMORY_LIMIT", "TERVOL_GATEWAY_MEMORY_LIMIT"];
        FaultCluster::start(&FaultOptions {
            server_count: SERVER_COUNT,
            wal_bytes: self.wal_bytes,
            mtu: Some(self.mtu),
            has_faulty_disks: self.has_slow_disks(),
            environment: variables.map(|name| (name.into(), format!("{}B", self.memory_bytes))).into(),
            ..FaultOptions::default()
        })
    }

    fn list_limited_nodes(&self, cluster: &FaultCluster) -> Result<Vec<String>> {
        match self.bottleneck {
            Bottleneck::GatewayLink => Ok(vec![GATEWAY.into()]),
            Bottleneck::ServerLinks | Bottleneck::Disks => cluster.list_node_names("server"),
        }
    }

    fn limit_nodes(&self, cluster: &FaultCluster, nodes: &[String], bytes_per_second: Option<u64>) -> Result<()> {
        for node in nodes {
            match bytes_per_second {
                _ if self.has_slow_disks() => cluster.get_disk(node).limit_rate(bytes_per_second),
                Some(bytes_per_second) => cluster.throttle_node(node, bytes_per_second)?,
                None => cluster.unthrottle_node(node)?,
            }
        }
        Ok(())
    }

    /// Returns the guests' bytes per second that fill the bottleneck.
    fn compute_capacity(&self) -> f64 {
        let copy_count = if self.is_reading { 1 } else { REPLICA_COUNT };
        match self.bottleneck {
            Bottleneck::ServerLinks | Bottleneck::Disks => {
                self.bytes_per_second as f64 * SERVER_COUNT as f64 / copy_count as f64
            }
            Bottleneck::GatewayLink => self.bytes_per_second as f64,
        }
    }

    fn build_heavy_options(&self, capacity: f64) -> LoadOptions {
        LoadOptions {
            requests_per_second: Some(self.factor * capacity / f64::from(self.request_bytes)),
            read_fraction: self.is_reading.into(),
            request_sizes: vec![(self.request_bytes, 1.0)],
            alignment: self.request_bytes.into(),
            ..LoadOptions::default()
        }
    }

    /// A guest sees a large request complete only as a whole, and a covered write completes without being sent. So
    /// this counts the operations that the primaries complete, less those that were sent again.
    fn measure_progress(&self, cluster: &FaultCluster, limited_nodes: &[String]) -> Result<Progress> {
        let disks = limited_nodes.iter().filter(|_| self.has_slow_disks());
        let counter = if self.is_reading { "read_latency_seconds_count" } else { "write_latency_seconds_count" };
        Ok(Progress {
            time: Instant::now(),
            disk_bytes: disks.map(|node| cluster.get_disk(node).get_transferred_bytes()).sum(),
            operation_count: cluster.sum_counter(counter)? as i64
                - cluster.get_counter(GATEWAY, "resent_operations")? as i64,
        })
    }
}

fn list_throttle_causes(cluster: &FaultCluster) -> Result<Vec<ThrottleCause>> {
    let statuses = cluster.list_volume_statuses()?;
    let mut causes: Vec<_> = statuses.into_iter().filter_map(|status| Some(status.throttle?.cause)).collect();
    causes.sort_by_key(|cause| *cause as usize);
    causes.dedup();
    Ok(causes)
}

fn measure_recovery(cluster: &FaultCluster, server: &str) -> Result<Recovery> {
    cluster.kill_node(server)?;
    let kill_time = Instant::now();
    let mut unavailable_duration = Duration::ZERO;
    wait_until(REBUILD_TIMEOUT, || {
        let mut statuses = cluster.list_volume_statuses()?;
        if statuses.iter().any(|status| status.health == Health::Unavailable) {
            unavailable_duration = kill_time.elapsed();
        }
        statuses.retain(|status| !status.is_healthy_without(server));
        ensure!(statuses.is_empty(), "these volumes are not rebuilt: {statuses:?}");
        Ok(())
    })?;
    Ok(Recovery { unavailable_duration, rebuild_duration: kill_time.elapsed() })
}

fn measure_server_peak_mib(cluster: &FaultCluster, killed_server: &Option<String>) -> Result<f64> {
    let servers = cluster.list_node_names("server")?;
    let mut running_servers = servers.iter().filter(|server| Some(*server) != killed_server.as_ref());
    running_servers.try_fold(0.0, |peak_mib, server| Ok(read_memory_mib(cluster, server, "VmHWM")?.max(peak_mib)))
}

fn list_false_failures(cluster: &FaultCluster, after: u64, killed_server: &Option<String>) -> Result<Vec<Event>> {
    let kinds = format!("--kind={},{}", EventKind::Eviction, EventKind::ElectionStarted);
    let text = cluster.run_tervol(&["events", "--json", "--limit=1000", &kinds, &format!("--after={after}")])?;
    let events: Vec<Event> = serde_json::from_str(&text)?;
    // After a kill, the balancer plans handovers that even out the survivors' traffic.
    let is_due_to_kill = |event: &Event| event.server == *killed_server || event.detail.contains("handover");
    Ok(events.into_iter().filter(|event| killed_server.is_none() || !is_due_to_kill(event)).collect())
}
