//! The steps of the control-plane benchmark. It observes the cluster through the public API only.

mod operations;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use tervol_api::{ClusterStatus, EventKind, Health, VolumeStatus};
use tokio::time::sleep;

use crate::FleetSize;
use crate::processes::{CONTROLLER_NAMES, Processes};
use crate::server::{SERVERS_PER_HOST, SERVERS_PER_RACK, VOLUME_BYTES, format_server_name};
use crate::worker::Condition;

const STEP_TIMEOUT: Duration = Duration::from_secs(600);
/// Each takes one of the leader's descriptors.
const CREATION_CONCURRENCY: usize = 100;
const IDLE_DURATION: Duration = Duration::from_secs(10);
/// A partition lasts this many replacement delays, and the servers of a cold start come up over as many.
const OUTAGE_DELAYS: u32 = 2;
const START_GROUP_COUNT: u32 = 100;

#[derive(clap::Args)]
pub struct BenchmarkArguments {
    #[command(flatten)]
    size: FleetSize,
    /// The `tervol` program
    #[arg(long, env = "TERVOL_BINARY", default_value = "target/release/tervol")]
    binary: PathBuf,
    /// Short, so that the steps that outlast it end soon
    #[arg(long, default_value = "15s")]
    replacement_delay: humantime::Duration,
    /// Processes that run the simulated servers, with one thread each
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=200))]
    workers: u32,
    /// The steps to run after the idle measurement
    #[arg(long, value_delimiter = ',', default_value = "failures,outages,operations")]
    steps: Vec<StepGroup>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum StepGroup {
    /// Servers, hosts, racks and controller leaders die or fall silent
    Failures,
    /// A partition of a third, and a cold start
    Outages,
    /// Rebalance, drain, cordon, maintenance, removal and controller replacement
    Operations,
}

#[derive(Clone, Copy)]
struct Failure {
    servers: Condition,
    leader: Condition,
}

struct Benchmark {
    processes: Processes,
    size: FleetSize,
    online_count: u32,
    replacement_delay: Duration,
}

fn get_rack(rack: u32) -> Range<u32> {
    rack * SERVERS_PER_RACK..(rack + 1) * SERVERS_PER_RACK
}

fn get_first_host(rack: u32) -> Range<u32> {
    get_rack(rack).start..get_rack(rack).start + SERVERS_PER_HOST
}

fn print_figure(step: &str, name: &str, value: f64) {
    println!("{step}_{name}: {}", (value * 1000.0).round() / 1000.0);
}

fn count_events(status: &ClusterStatus, kind: EventKind) -> u64 {
    status.event_counts.get(&kind).copied().unwrap_or(0)
}

pub async fn run_benchmark(arguments: BenchmarkArguments) -> Result<()> {
    let size = arguments.size;
    let replacement_delay = arguments.replacement_delay.into();
    // One more rack is added later.
    let processes =
        Processes::start(arguments.binary, size.servers + SERVERS_PER_RACK, arguments.workers, replacement_delay)?;
    let mut benchmark = Benchmark { processes, size, online_count: size.servers, replacement_delay };
    benchmark.create_fleet().await?;
    benchmark.measure_idle_cost().await?;
    if arguments.steps.contains(&StepGroup::Failures) {
        use Condition::{Killed, Partitioned, Running};
        for (step, indexes, servers, leader) in [
            ("server", 0..1, Killed, Running),
            ("server_and_leader", 1..2, Killed, Killed),
            ("host", get_first_host(3), Killed, Running),
            ("silent_host", get_first_host(4), Partitioned, Running),
            ("silent_host_and_leader", get_first_host(0), Partitioned, Partitioned),
            ("rack", get_rack(1), Killed, Running),
            ("rack_and_leader", get_rack(2), Killed, Killed),
        ] {
            benchmark.fail_servers(step, indexes, Failure { servers, leader }).await?;
        }
    }
    if arguments.steps.contains(&StepGroup::Outages) {
        benchmark.partition_third().await?;
        benchmark.restart_fleet().await?;
    }
    if arguments.steps.contains(&StepGroup::Operations) {
        benchmark.run_operations().await?;
    }
    Ok(())
}

impl Benchmark {
    async fn wait_for_status(
        &self,
        interval: Duration,
        mut condition: impl FnMut(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus> {
        let started_at = Instant::now();
        loop {
            let mut status = self.processes.client.get_status().await?;
            if condition(&status) {
                return Ok(status);
            }
            status.degraded_volumes.truncate(3);
            ensure!(started_at.elapsed() < STEP_TIMEOUT, "no progress within timeout={STEP_TIMEOUT:?}: {status:?}");
            sleep(interval).await;
        }
    }

    async fn wait_for_health(&self) -> Result<ClusterStatus> {
        let is_ready = |status: &ClusterStatus| {
            status.health == Health::Healthy
                && status.online_server_count == self.online_count as usize
                && status.controllers.iter().all(|controller| controller.is_reachable && controller.is_caught_up)
        };
        self.wait_for_status(Duration::from_millis(250), is_ready).await
    }

    /// Starts the servers in groups that are spread over the racks.
    async fn start_servers(&mut self, duration: Duration) -> Result<()> {
        for group in 0..START_GROUP_COUNT {
            let indexes = (group..self.size.servers).step_by(START_GROUP_COUNT as usize);
            self.processes.set_condition(indexes, Condition::Running).await?;
            sleep(duration / START_GROUP_COUNT).await;
        }
        Ok(())
    }

    async fn create_fleet(&mut self) -> Result<()> {
        self.processes.client.get_status().await?;
        self.start_servers(Duration::from_millis(self.size.servers.into()) * 2).await?;
        self.wait_for_health().await?;
        let client = &self.processes.client;
        let started_at = Instant::now();
        let create_volume =
            async |index| client.create_volume(&format!("volume-{index}"), VOLUME_BYTES).await.map(drop);
        let creations = futures::stream::iter(0..self.size.volumes).map(create_volume);
        creations.buffer_unordered(CREATION_CONCURRENCY).try_collect::<()>().await?;
        print_figure("creation", "seconds", started_at.elapsed().as_secs_f64());
        Ok(())
    }

    async fn measure_idle_cost(&self) -> Result<()> {
        let processes = &self.processes;
        let leader = self.wait_for_health().await?.leader;
        let cpu_seconds = processes.read_cpu_seconds(&leader)?;
        let started_at = Instant::now();
        sleep(IDLE_DURATION).await;
        let cpu_seconds = processes.read_cpu_seconds(&leader)? - cpu_seconds;
        print_figure("idle", "leader_cores", cpu_seconds / started_at.elapsed().as_secs_f64());
        print_figure("idle", "leader_resident_mib", processes.read_memory_mib(&leader, "VmRSS")?);
        print_figure("idle", "leader_peak_mib", processes.read_memory_mib(&leader, "VmHWM")?);
        let started_at = Instant::now();
        ensure!(processes.client.get_status().await?.leader == leader, "the leader changed while idle");
        print_figure("idle", "status_seconds", started_at.elapsed().as_secs_f64());
        let started_at = Instant::now();
        processes.client.list_volume_page("", 1000).await?;
        print_figure("idle", "page_of_1000_volumes_seconds", started_at.elapsed().as_secs_f64());
        Ok(())
    }

    /// Fails `indexes`, waits until their replicas are replaced, and starts them again.
    async fn fail_servers(&mut self, step: &str, indexes: Range<u32>, failure: Failure) -> Result<()> {
        let names: BTreeSet<_> = indexes.clone().map(format_server_name).collect();
        let count_lost =
            |volume: &VolumeStatus| volume.replicas.iter().filter(|replica| names.contains(&replica.server)).count();
        self.wait_for_health().await?;
        let mut volumes = self.processes.client.list_volumes().await?;
        volumes.retain(|volume| count_lost(volume) > 0);
        ensure!(volumes.iter().all(|volume| count_lost(volume) == 1), "a volume has two replicas in one rack");
        let is_led = |volume: &&VolumeStatus| volume.primary.as_ref().is_some_and(|primary| names.contains(primary));
        let primary_count = volumes.iter().filter(is_led).count() as u64;

        let before = self.wait_for_health().await?;
        let count_new = |status: &ClusterStatus, kind| count_events(status, kind) - count_events(&before, kind);
        let cpu_seconds = self.processes.read_cpu_seconds(&before.leader)?;
        let started_at = Instant::now();
        self.processes.set_condition(indexes.clone(), failure.servers).await?;
        match failure.leader {
            Condition::Running => {}
            Condition::Killed => self.processes.kill_controller(&before.leader).await?,
            Condition::Partitioned => self.processes.pause_controller(&before.leader)?,
        }
        let is_failed_over = |status: &ClusterStatus| count_new(status, EventKind::PrimaryElected) >= primary_count;
        self.wait_for_status(Duration::from_millis(20), is_failed_over).await?;
        print_figure(step, "primaries", primary_count as f64);
        print_figure(step, "failover_seconds", started_at.elapsed().as_secs_f64());
        match failure.leader {
            Condition::Running => {
                print_figure(
                    step,
                    "failover_cpu_seconds",
                    self.processes.read_cpu_seconds(&before.leader)? - cpu_seconds,
                );
            }
            Condition::Killed => self.processes.start_controller(&before.leader)?,
            Condition::Partitioned => self.processes.resume_controller(&before.leader)?,
        }

        // A lost rack has a replacement delay of 30 minutes, which only a removal ends.
        let removed_names = Vec::from_iter(names.iter().filter(|_| indexes.len() > SERVERS_PER_HOST as usize));
        for name in &removed_names {
            self.processes.client.set_server_mode(name, tervol_api::ServerMode::Removed).await?;
        }

        // The status lists at most 200 volumes, which covers one server.
        let mut sources = BTreeSet::new();
        let mut targets = BTreeSet::new();
        let is_replaced = |status: &ClusterStatus| {
            for volume in status.degraded_volumes.iter().filter(|volume| !volume.rebuilds.is_empty()) {
                sources.extend(volume.rebuilds.iter().map(|rebuild| rebuild.source.clone()));
                targets.extend(volume.rebuilds.iter().map(|rebuild| rebuild.server.clone()));
            }
            count_new(status, EventKind::Promotion) >= volumes.len() as u64 && status.health == Health::Healthy
        };
        let status = self.wait_for_status(Duration::from_millis(500), is_replaced).await?;
        print_figure(step, "elections", count_new(&status, EventKind::PrimaryElected) as f64);
        print_figure(step, "lost_replicas", volumes.len() as f64);
        print_figure(step, "placed_replicas", count_new(&status, EventKind::LearnerPlaced) as f64);
        print_figure(step, "sessions", count_new(&status, EventKind::SessionStarted) as f64);
        if indexes.len() == 1 {
            print_figure(step, "distinct_sources", sources.len() as f64);
            print_figure(step, "distinct_targets", targets.len() as f64);
        }
        for name in removed_names {
            self.processes.client.set_server_mode(name, tervol_api::ServerMode::Active).await?;
        }
        self.processes.set_condition(indexes, Condition::Running).await
    }

    /// Waits for the end of an outage's effects, and prints them.
    async fn report_recovery(&self, step: &str, before: &ClusterStatus) -> Result<()> {
        let read_cpu_seconds = |name| self.processes.read_cpu_seconds(name).map(|seconds| (name, seconds));
        let cpu_seconds = CONTROLLER_NAMES.into_iter().map(read_cpu_seconds).collect::<Result<BTreeMap<_, _>>>()?;
        let started_at = Instant::now();
        let status = self.wait_for_health().await?;
        print_figure(step, "recovery_seconds", started_at.elapsed().as_secs_f64());
        let cpu_seconds = self.processes.read_cpu_seconds(&status.leader)? - cpu_seconds[status.leader.as_str()];
        print_figure(step, "recovery_cpu_seconds", cpu_seconds);
        for (name, kind) in [
            ("placed_replicas", EventKind::LearnerPlaced),
            ("elections", EventKind::PrimaryElected),
            ("sessions", EventKind::SessionStarted),
        ] {
            print_figure(step, name, (count_events(&status, kind) - count_events(before, kind)) as f64);
        }
        print_figure(step, "leader_peak_mib", self.processes.read_memory_mib(&status.leader, "VmHWM")?);
        Ok(())
    }

    async fn partition_third(&mut self) -> Result<()> {
        let before = self.wait_for_health().await?;
        let indexes = self.size.servers * 2 / 3..self.size.servers;
        self.processes.set_condition(indexes.clone(), Condition::Partitioned).await?;
        sleep(self.replacement_delay * OUTAGE_DELAYS).await;
        let started_at = Instant::now();
        self.processes.client.get_status().await?;
        print_figure("partition", "status_seconds", started_at.elapsed().as_secs_f64());
        self.processes.set_condition(indexes, Condition::Running).await?;
        self.report_recovery("partition", &before).await
    }

    async fn restart_fleet(&mut self) -> Result<()> {
        let before = self.wait_for_health().await?;
        for name in CONTROLLER_NAMES {
            self.processes.kill_controller(name).await?;
        }
        self.processes.set_condition(0..self.size.servers, Condition::Killed).await?;
        CONTROLLER_NAMES.into_iter().try_for_each(|name| self.processes.start_controller(name))?;
        self.processes.client.get_status().await?;
        self.start_servers(self.replacement_delay * OUTAGE_DELAYS).await?;
        self.report_recovery("cold_start", &before).await
    }
}
