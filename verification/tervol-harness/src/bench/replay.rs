//! A planned restart of a server with filled volumes under load: its absence, its replay and its verification.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rustix::process::Signal;
use tervol_api::ReplicaState;

use super::restart::map_in_parallel;
use crate::cluster::check_exit;
use crate::figures::Figures;
use crate::report::Latencies;
use crate::{ClusterOptions, Load, LoadOptions, LocalCluster, wait_until};

const SERVER: &str = "server-3";
const PEERS: [&str; 2] = ["server-1", "server-2"];
const TIMEOUT: Duration = Duration::from_secs(900);

#[derive(clap::Args)]
pub struct ReplayArguments {
    /// The data of all volumes. Each of the three servers has a replica of every volume
    #[arg(long, default_value = "4GiB")]
    stored_size: ByteSize,
    #[arg(long, default_value_t = 4)]
    volumes: u64,
    /// Of all guests together, per second
    #[arg(long, default_value = "60MB")]
    write_rate: ByteSize,
    #[arg(long, default_value = "64KiB")]
    request_size: ByteSize,
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    absence: Duration,
    /// From the server's start on, the guests send only this many requests of 4 KiB per second, half of them reads
    #[arg(long)]
    light_rate: Option<f64>,
}

/// Covers the requests that have ended since the last call.
fn add_latencies(figures: &mut Figures, load: &Load, phase: &str) -> Result<()> {
    load.wait_for_progress(1, TIMEOUT)?;
    let report = load.take_report();
    let latencies = Latencies::from_iter(report.iter_samples().map(|sample| sample.get_latency()));
    figures.add_figure(&format!("{phase}_p99_ms"), latencies.get_quantile_ms(0.99));
    figures.add_figure(&format!("{phase}_max_ms"), latencies.get_quantile_ms(1.0));
    report.check_no_errors()
}

/// Returns the seconds until all replicas on `SERVER` have one of `states`.
fn wait_for_states(cluster: &LocalCluster, states: &[ReplicaState]) -> Result<f64> {
    let start_time = Instant::now();
    loop {
        let mut replicas = cluster.list_volume_statuses()?.into_iter().flat_map(|status| status.replicas);
        if replicas.all(|replica| replica.server != SERVER || states.contains(&replica.state)) {
            return Ok(start_time.elapsed().as_secs_f64());
        }
        ensure!(start_time.elapsed() < TIMEOUT, "not all replicas of {SERVER} have one of states={states:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn sum_peer_counter(cluster: &LocalCluster, counter: &str) -> Result<u64> {
    PEERS.iter().map(|peer| cluster.get_counter(peer, counter)).sum()
}

/// Returns the seconds from the first read of a backlog until `volume_count` replays have ended, as the primaries count them.
fn measure_replay(cluster: &LocalCluster, volume_count: u64) -> Result<f64> {
    let (poll_start_time, mut first_read_time) = (Instant::now(), None);
    while sum_peer_counter(cluster, "replays_completed")? < volume_count {
        ensure!(cluster.get_counter(PEERS[0], "backlogs_lost")? == 0, "the absence has exceeded a backlog's limit");
        ensure!(poll_start_time.elapsed() < TIMEOUT, "the replays have not ended");
        if first_read_time.is_none() && sum_peer_counter(cluster, "backlog_bytes_read")? > 0 {
            first_read_time = Some(Instant::now());
        }
    }
    Ok(first_read_time.unwrap_or(poll_start_time).elapsed().as_secs_f64())
}

fn read_peak_memory_mib(cluster: &LocalCluster, server: &str) -> Result<f64> {
    let pid = cluster.find_running_pid(server)?.context("the server runs")?;
    let status = std::fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()))?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("the status has no VmHWM")?;
    Ok(field.trim_end_matches("kB").trim().parse::<f64>()? / 1024.0)
}

/// Returns the MB/s of the verification that is running. It covers the regions that are left.
fn measure_verification(cluster: &LocalCluster) -> Result<f64> {
    let first_count = cluster.get_counter(SERVER, "verified_regions")?;
    let seconds = wait_for_states(cluster, &[ReplicaState::InSync])?;
    let region_count = cluster.get_counter(SERVER, "verified_regions")? - first_count;
    Ok((region_count * tervol_protocol::REGION_BYTES) as f64 / 1e6 / seconds)
}

/// A report without any request counts as a failure.
fn stop_load(load: Load) -> Result<()> {
    load.wait_for_progress(1, TIMEOUT)?;
    load.stop().check_no_errors()
}

fn stop_server(cluster: &LocalCluster) -> Result<()> {
    cluster.run_tervol(&["server", "maintenance", SERVER])?;
    let pid = cluster.signal_node(SERVER, Signal::TERM)?;
    wait_until(TIMEOUT, || check_exit(pid))
}

pub fn run_benchmark(arguments: &ReplayArguments) -> Result<()> {
    ensure!(arguments.volumes > 0 && arguments.request_size.0 > 0, "volumes and request_size must be positive");
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: 3,
        replacement_delay: TIMEOUT,
        ..ClusterOptions::default()
    })?;
    let volumes = map_in_parallel(arguments.volumes as usize, 16, |index| {
        let volume = cluster.create_volume(&format!("volume-{index}"), arguments.stored_size.0 / arguments.volumes)?;
        volume.fill().map(|()| volume)
    })?;
    let options = LoadOptions {
        requests_per_second: Some(arguments.write_rate.0 as f64 / arguments.request_size.0 as f64),
        read_fraction: 0.0,
        request_sizes: vec![(arguments.request_size.0.try_into()?, 1.0)],
        ..LoadOptions::default()
    };
    let mut load = Load::start(&volumes, options)?;
    let mut figures = Figures::default();
    std::thread::sleep(Duration::from_secs(3));
    load.take_report().check_no_errors()?;
    std::thread::sleep(Duration::from_secs(5));
    add_latencies(&mut figures, &load, "usual")?;
    figures.add_figure("usual_memory_mib", read_peak_memory_mib(&cluster, PEERS[0])?);

    stop_server(&cluster)?;
    std::thread::sleep(arguments.absence);
    add_latencies(&mut figures, &load, "absence")?;
    figures.add_figure("absence_memory_mib", read_peak_memory_mib(&cluster, PEERS[0])?);
    if let Some(rate) = arguments.light_rate {
        stop_load(load)?;
        let options = LoadOptions { requests_per_second: Some(rate), read_fraction: 0.5, ..LoadOptions::default() };
        load = Load::start(&volumes, options)?;
        std::thread::sleep(Duration::from_secs(3));
        add_latencies(&mut figures, &load, "light")?;
    }

    let start_time = Instant::now();
    cluster.start_node(SERVER)?;
    let replay_seconds = measure_replay(&cluster, arguments.volumes)?;
    figures.add_figure("start_to_count_seconds", start_time.elapsed().as_secs_f64());
    add_latencies(&mut figures, &load, "replay")?;
    let replayed_mb = sum_peer_counter(&cluster, "backlog_bytes_read")? as f64 / 1e6;
    figures.add_figure("replayed_mb", replayed_mb);
    figures.add_figure("replay_mb_per_second", replayed_mb / replay_seconds);
    figures.add_figure("verification_mb_per_second", measure_verification(&cluster)?);
    add_latencies(&mut figures, &load, "verification")?;
    stop_load(load)?;
    figures.add_figure("evictions", cluster.sum_counter("evictions_proposed")? as f64);

    stop_server(&cluster)?;
    cluster.start_node(SERVER)?;
    wait_until(TIMEOUT, || {
        ensure!(cluster.get_counter(SERVER, "verified_regions")? > 0, "the verification has not started");
        Ok(())
    })?;
    figures.add_figure("idle_verification_mb_per_second", measure_verification(&cluster)?);
    // The replayed replicas serve these reads.
    cluster.run_tervol(&["server", "activate", SERVER])?;
    for volume in &volumes {
        cluster.run_tervol(&["volume", "set-primary", &volume.name, SERVER])?;
    }
    map_in_parallel(volumes.len(), 16, |index| volumes[index].read_back())?;
    cluster.close();
    print!("{figures}");
    Ok(())
}
