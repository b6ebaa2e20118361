//! The guests' stalls and the time to health when a server with many nearly empty replicas is away for a few seconds.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rustix::process::Signal;
use tervol_api::ClusterStatus;

use crate::cluster::check_exit;
use crate::{ClusterOptions, Load, LoadOptions, LocalCluster, wait_until};

const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Case {
    Planned,
    Crash,
    Silence,
    /// The leading controller is paused too
    SilenceWithLeader,
}

#[derive(clap::Args)]
pub struct RestartArguments {
    /// Each of the three servers has a replica of every volume
    #[arg(long, default_value_t = 1000)]
    volumes: usize,
    /// Volumes with a guest
    #[arg(long, default_value_t = 200)]
    attached: usize,
    /// Requests per second of each guest
    #[arg(long, default_value_t = 20.0)]
    guest_rate: f64,
    #[arg(long, value_delimiter = ',', default_value = "planned,crash,silence,silence-with-leader")]
    cases: Vec<Case>,
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    absence: Duration,
}

/// Calls `function` with each index below `count`, on `thread_count` threads. Returns the results in order.
pub(super) fn map_in_parallel<Output: Send>(
    count: usize,
    thread_count: usize,
    function: impl Fn(usize) -> Result<Output> + Sync,
) -> Result<Vec<Output>> {
    let indexes = Vec::from_iter(0..count);
    std::thread::scope(|scope| {
        let chunks = indexes.chunks(count.div_ceil(thread_count).max(1));
        let threads =
            Vec::from_iter(chunks.map(|chunk| scope.spawn(|| Vec::from_iter(chunk.iter().copied().map(&function)))));
        threads.into_iter().flat_map(|thread| thread.join().expect("the function does not panic")).collect()
    })
}

fn get_status(cluster: &LocalCluster) -> Result<ClusterStatus> {
    Ok(serde_json::from_str(&cluster.run_tervol(&["status", "--json"])?)?)
}

/// Covers the requests that have ended since the last call.
fn print_max_latency(load: &Load, step: &str) -> Result<()> {
    load.wait_for_progress(1, TIMEOUT)?;
    let report = load.take_report();
    let max_latency = report.iter_samples().map(|sample| sample.get_latency()).max().unwrap_or_default();
    println!("{step}_max_latency_ms: {}", max_latency.as_millis());
    report.check_no_errors()
}

fn run_case(cluster: &LocalCluster, load: &Load, case: Case, server: &str, absence: Duration) -> Result<()> {
    let name = case.to_possible_value().context("no case is hidden")?.get_name().replace('-', "_");
    let mut nodes = vec![server.to_owned()];
    match case {
        Case::Planned => {
            cluster.run_tervol(&["server", "maintenance", server])?;
            print_max_latency(load, "planned_handover")?;
            let pid = cluster.signal_node(server, Signal::TERM)?;
            wait_until(TIMEOUT, || check_exit(pid))?;
        }
        Case::Crash => cluster.kill_node(server)?,
        Case::Silence => cluster.pause_node(server)?,
        Case::SilenceWithLeader => {
            nodes.insert(0, get_status(cluster)?.leader);
            nodes.iter().try_for_each(|node| cluster.pause_node(node))?;
        }
    }
    std::thread::sleep(absence);
    print_max_latency(load, &name)?;
    let return_time = Instant::now();
    match case {
        Case::Planned | Case::Crash => cluster.start_node(server)?,
        _ => nodes.iter().try_for_each(|node| cluster.resume_node(node))?,
    }
    cluster.run_tervol(&["server", "activate", server])?;
    wait_until(TIMEOUT, || {
        let status = get_status(cluster)?;
        let count = status.degraded_volume_count + status.unavailable_volume_count + status.verifying_volume_count;
        ensure!(count == 0, "volume_count={count} are not healthy");
        Ok(())
    })?;
    println!("{name}_healthy_seconds: {:.2}", return_time.elapsed().as_secs_f64());
    println!("{name}_evictions: {}", cluster.sum_counter("evictions_proposed")?);
    print_max_latency(load, &format!("{name}_return"))
}

pub fn run_benchmark(arguments: &RestartArguments) -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: 3,
        replacement_delay: TIMEOUT,
        ..ClusterOptions::default()
    })?;
    let volumes = map_in_parallel(arguments.volumes, 16, |index| {
        let volume = cluster.create_volume(&format!("volume-{index}"), 64 << 10)?;
        volume.fill().map(|()| volume)
    })?;
    // The controller and the servers visit volumes in the order of their creation.
    let stride = (volumes.len() / arguments.attached.max(1)).max(1);
    let attached_volumes = Vec::from_iter(volumes.iter().step_by(stride).take(arguments.attached).cloned());
    let requests_per_second = Some(arguments.guest_rate * attached_volumes.len() as f64);
    let load = Load::start(&attached_volumes, LoadOptions { requests_per_second, ..LoadOptions::default() })?;
    load.wait_for_progress(1, TIMEOUT)?;
    load.take_report().check_no_errors()?;
    std::thread::sleep(arguments.absence);
    print_max_latency(&load, "baseline")?;
    for (index, case) in arguments.cases.iter().enumerate() {
        run_case(&cluster, &load, *case, &format!("server-{}", index % 3 + 1), arguments.absence)?;
    }
    load.wait_for_progress(1, TIMEOUT)?;
    load.stop().check_no_errors()?;
    map_in_parallel(volumes.len(), 16, |index| volumes[index].read_back())?;
    cluster.close();
    Ok(())
}
