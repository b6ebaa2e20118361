//! The CPU time, wake-ups and latency of busy volumes, whose requests mostly arrive one at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::compare::usage::read_cpu_time;
use crate::figures::Figures;
use crate::report::Latencies;
use crate::{CheckedVolume, ClusterOptions, Load, LoadOptions, LocalCluster};

const SERVER_COUNT: usize = 3;

#[derive(Debug, clap::Args)]
pub struct CpuCostArguments {
    /// The numbers of busy volumes, one measurement each. Every server has a replica of every volume
    #[arg(long, value_delimiter = ',', default_value = "1,4", value_parser = clap::value_parser!(u16).range(1..))]
    volumes: Vec<u16>,
    /// Random 4 KiB requests per second and volume, with Poisson arrivals
    #[arg(long, default_value_t = 5000.0)]
    rate: f64,
    #[arg(long, default_value_t = 0.0)]
    read_fraction: f64,
    /// Zipf exponent over blocks; 0 is uniform
    #[arg(long, default_value_t = 0.9)]
    block_skew: f64,
    #[arg(long, default_value = "128MiB")]
    volume_size: ByteSize,
    /// Duration of each measurement. At the default rate, the WAL of one volume turns about every 7 s
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Load before each measurement
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    warmup: Duration,
    /// Confine each server, with all its threads, to one core of its own
    #[arg(long)]
    pin_servers: bool,
}

/// The totals of the processes of one role.
struct RoleUsage {
    cpu_time: Duration,
    /// Voluntary context switches of the threads that still exist.
    wakeup_count: u64,
}

pub fn run_benchmark(arguments: &CpuCostArguments) -> Result<()> {
    let server_cores = if arguments.pin_servers { reserve_cores()? } else { Vec::new() };
    let cluster = LocalCluster::start(ClusterOptions { server_count: SERVER_COUNT, ..ClusterOptions::default() })?;
    for (server, core) in cluster.list_node_names("server")?.iter().zip(server_cores) {
        restart_on_core(&cluster, server, core)?;
    }
    let mut volumes = Vec::new();
    for index in 0..arguments.volumes.iter().copied().max().unwrap_or(0) {
        let volume = cluster.create_volume(&format!("volume-{index}"), arguments.volume_size.0)?;
        volume.fill()?;
        volumes.push(volume);
    }
    let mut figures = Figures::default();
    for &volume_count in &arguments.volumes {
        let measured_figures = measure_load(&cluster, &volumes[..volume_count.into()], arguments)?;
        figures.append_figures(&format!("volumes_{volume_count}_"), measured_figures);
    }
    volumes.iter().try_for_each(CheckedVolume::read_back)?;
    print!("{figures}");
    cluster.close();
    Ok(())
}

/// Removes one core per server from the affinity of this thread and of the processes that it starts, and returns them.
fn reserve_cores() -> Result<Vec<usize>> {
    let mut affinity = sched_getaffinity(None)?;
    let core_count = affinity.count() as usize;
    ensure!(core_count > SERVER_COUNT, "--pin-servers needs more than {SERVER_COUNT} cores: core_count={core_count}");
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).rev().filter(|core| affinity.is_set(*core)).take(SERVER_COUNT).collect();
    cores.iter().for_each(|core| affinity.unset(*core));
    sched_setaffinity(None, &affinity)?;
    Ok(cores)
}

/// A server sizes its threads by the cores that it has when it starts.
fn restart_on_core(cluster: &LocalCluster, server: &str, core: usize) -> Result<()> {
    let restart_server = || {
        let mut affinity = CpuSet::new();
        affinity.set(core);
        sched_setaffinity(None, &affinity)?;
        cluster.restart_node(server)
    };
    std::thread::scope(|scope| scope.spawn(restart_server).join()).expect("the restart panicked")?;
    cluster.start_all_nodes()
}

fn measure_load(cluster: &LocalCluster, volumes: &[CheckedVolume], arguments: &CpuCostArguments) -> Result<Figures> {
    let options = LoadOptions {
        requests_per_second: Some(arguments.rate * volumes.len() as f64),
        read_fraction: arguments.read_fraction,
        block_skew: arguments.block_skew,
        ..LoadOptions::default()
    };
    let load = Load::start(volumes, options)?;
    std::thread::sleep(arguments.warmup);
    let initial_usage = read_usage(cluster)?;
    let start_time = load.get_start_time().elapsed();
    std::thread::sleep(arguments.duration);
    let final_usage = read_usage(cluster)?;
    let interval = start_time..load.get_start_time().elapsed();
    let report = load.stop();
    report.check_no_errors()?;

    let samples = report.iter_samples().filter(|sample| interval.contains(&sample.intended_time));
    let latencies: Latencies = samples.map(|sample| sample.get_latency()).collect();
    let request_count = latencies.get_count() as f64;
    let mut figures = Figures::default();
    let mut total_cpu_us = 0.0;
    for ((role, usage), initial) in final_usage.iter().zip(initial_usage.values()) {
        let cpu_us = (usage.cpu_time - initial.cpu_time).as_secs_f64() * 1e6 / request_count;
        let wakeup_count = usage.wakeup_count.saturating_sub(initial.wakeup_count);
        figures.add_figure(&format!("{role}_cpu_us"), cpu_us);
        figures.add_figure(&format!("{role}_wakeups"), wakeup_count as f64 / request_count);
        total_cpu_us += cpu_us;
    }
    figures.add_figure("cpu_us", total_cpu_us);
    figures.add_figure("p50_ms", latencies.get_quantile_ms(0.5));
    figures.add_figure("p99_ms", latencies.get_quantile_ms(0.99));
    Ok(figures)
}

fn read_usage(cluster: &LocalCluster) -> Result<BTreeMap<String, RoleUsage>> {
    let mut pids_by_role = BTreeMap::<String, Vec<i32>>::new();
    for node in cluster.list_nodes()? {
        let pid = node.pid.with_context(|| format!("node={} is not running", node.name))?;
        pids_by_role.entry(node.role).or_default().push(pid);
    }
    let read_role_usage = |(role, pids): (String, Vec<i32>)| {
        let wakeup_count = pids.iter().map(|pid| count_wakeups(*pid)).sum::<Result<u64>>()?;
        Ok((role, RoleUsage { cpu_time: read_cpu_time(&pids)?, wakeup_count }))
    };
    pids_by_role.into_iter().map(read_role_usage).collect()
}

fn count_wakeups(pid: i32) -> Result<u64> {
    let mut wakeup_count = 0;
    for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        // The thread may have exited since the listing.
        let status = std::fs::read_to_string(thread?.path().join("status")).unwrap_or_default();
        if let Some(count) = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:")) {
            wakeup_count += count.trim().parse::<u64>()?;
        }
    }
    Ok(wakeup_count)
}
