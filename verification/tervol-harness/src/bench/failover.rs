//! The stall that guests see when the server that leads their volumes fails, and the cost of false alarms.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::{Signal, kill_process};

use crate::cluster::STEP_TIMEOUT;
use crate::figures::Figures;
use crate::report::{Latencies, Sample};
use crate::{CheckedVolume, ClusterOptions, Load, LoadOptions, LoadReport, LocalCluster};

const VOLUME_BYTES: u64 = 16 << 20;
/// Before a fault, and after it. It exceeds the failure timeout, so each fault includes the pin of the other backup.
const PHASE_DURATION: Duration = Duration::from_millis(2500);
const MIN_PAUSE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Fault {
    Kill,
    Pause,
    /// The server's packets are dropped, which is also what its peers see of a power loss.
    Partition,
    /// Only the packets between the server and the gateway are dropped.
    GatewayCut,
    /// Only the packets between the server and the other servers are dropped.
    BackupCut,
    /// The server and the leading controller are cut off together, as on one machine.
    LeaderPartition,
    /// No fault: for `--noise-duration`, a random server pauses once per `--pause-interval`.
    Noise,
}

#[derive(Debug, clap::Args)]
pub struct FailoverArguments {
    #[arg(long, value_delimiter = ',', default_value = "kill,pause,partition,gateway-cut,backup-cut")]
    faults: Vec<Fault>,
    /// Number of runs per fault
    #[arg(long, default_value_t = 5)]
    runs: usize,
    /// The failing server leads them all
    #[arg(long, default_value_t = 17)]
    volumes: usize,
    /// 4 KiB requests per second over all volumes
    #[arg(long, default_value_t = 5000.0)]
    rate: f64,
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    noise_duration: Duration,
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    pause_interval: Duration,
    /// Pauses are log-uniform between 10 ms and this
    #[arg(long, default_value = "200ms", value_parser = humantime::parse_duration)]
    max_pause: Duration,
}

pub fn run_benchmark(arguments: &FailoverArguments) -> Result<()> {
    ensure!(arguments.runs > 0 && arguments.volumes > 0, "--runs and --volumes must be positive");
    let replacement_delay = Duration::from_secs(300);
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, replacement_delay, ..Default::default() })?;
    let servers = cluster.list_node_names("server")?;
    let create_volume = |index| cluster.create_volume(&format!("volume-{index}"), VOLUME_BYTES);
    let volumes = (0..arguments.volumes).map(create_volume).collect::<Result<Vec<_>>>()?;
    volumes.iter().try_for_each(CheckedVolume::fill)?;
    let mut figures = Figures::default();
    for &fault in &arguments.faults {
        let mut stalls = Vec::new();
        for (run, server) in servers.iter().cycle().take(arguments.runs).enumerate() {
            for volume in &volumes {
                cluster.wait_until_healthy(&volume.name, STEP_TIMEOUT)?;
                cluster.run_tervol(&["volume", "set-primary", &volume.name, server])?;
            }
            let initial_epochs = sum_epochs(&cluster)?;
            let report = measure_fault(&cluster, &volumes, arguments, fault, server, run as u64)?;
            let latencies: Latencies = report.iter_samples().map(Sample::get_latency).collect();
            let stall_ms = report.compute_longest_stall().as_secs_f64() * 1e3;
            let [p99, p999] = [0.99, 0.999].map(|quantile| latencies.get_quantile_ms(quantile));
            let elections = sum_epochs(&cluster)? - initial_epochs;
            println!("{fault:?}: stall_ms={stall_ms:.1} p99_ms={p99:.1} p999_ms={p999:.1} elections={elections}");
            stalls.push(stall_ms);
        }
        stalls.sort_by(f64::total_cmp);
        let name = format!("{fault:?}").to_lowercase();
        figures.add_figure(&format!("{name}_median_stall_ms"), stalls[stalls.len() / 2]);
        figures.add_figure(&format!("{name}_longest_stall_ms"), stalls[stalls.len() - 1]);
    }
    for volume in &volumes {
        cluster.wait_until_healthy(&volume.name, STEP_TIMEOUT)?;
        volume.read_back()?;
    }
    figures.add_figure("evictions", cluster.sum_counter("evictions_proposed")? as f64);
    print!("{figures}");
    cluster.close();
    Ok(())
}

fn find_leader(cluster: &LocalCluster) -> Result<String> {
    let is_leader = |name: &String| cluster.get_counter(name, "is_leader").is_ok_and(|value| value == 1);
    cluster.list_node_names("controller")?.into_iter().find(is_leader).context("no controller is the leader")
}

fn sum_epochs(cluster: &LocalCluster) -> Result<u64> {
    Ok(cluster.list_volume_statuses()?.iter().map(|status| status.epoch.0).sum())
}

/// The fault has ended when this returns.
fn measure_fault(
    cluster: &LocalCluster,
    volumes: &[CheckedVolume],
    arguments: &FailoverArguments,
    fault: Fault,
    server: &str,
    seed: u64,
) -> Result<LoadReport> {
    let options =
        LoadOptions { requests_per_second: Some(arguments.rate), block_skew: 0.9, seed, ..Default::default() };
    let load = Load::start(volumes, options)?;
    thread::sleep(PHASE_DURATION);
    match fault {
        Fault::Kill => cluster.kill_node(server)?,
        Fault::Pause => cluster.pause_node(server)?,
        Fault::Partition => cluster.isolate_node(server)?,
        Fault::GatewayCut => cluster.partition_nodes(&[server], &cluster.list_node_names("gateway")?)?,
        Fault::BackupCut => cluster.partition_nodes(&[server], &cluster.list_node_names("server")?)?,
        Fault::LeaderPartition => {
            let nodes: Vec<_> = cluster.list_nodes()?.into_iter().map(|node| node.name).collect();
            cluster.partition_nodes(&[server, &find_leader(cluster)?], &nodes)?
        }
        Fault::Noise => pause_randomly(cluster, arguments, seed)?,
    }
    thread::sleep(PHASE_DURATION);
    let report = load.stop();
    match fault {
        Fault::Kill => cluster.start_node(server)?,
        Fault::Pause => cluster.resume_node(server)?,
        Fault::Partition | Fault::GatewayCut | Fault::BackupCut | Fault::LeaderPartition => {
            cluster.heal_partitions()?
        }
        Fault::Noise => {}
    }
    report.check_no_errors().map(|()| report)
}

fn pause_randomly(cluster: &LocalCluster, arguments: &FailoverArguments, seed: u64) -> Result<()> {
    let servers = cluster.list_node_names("server")?;
    let mut random = SmallRng::seed_from_u64(seed);
    let end_time = Instant::now() + arguments.noise_duration;
    loop {
        thread::sleep(arguments.pause_interval.min(end_time - Instant::now()));
        if Instant::now() >= end_time {
            return Ok(());
        }
        let pause = MIN_PAUSE.mul_f64(arguments.max_pause.div_duration_f64(MIN_PAUSE).powf(random.random()));
        let pid = cluster.signal_node(servers.choose(&mut random).expect("the cluster has servers"), Signal::STOP)?;
        thread::sleep(pause);
        kill_process(pid, Signal::CONT)?;
    }
}
