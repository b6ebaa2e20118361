//! Rebuild experiments about what is sent and what is retained: catch-up, a busy neighbor and a stalled learner.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use super::analysis::summarize_interval;
use super::scheduling::{measure_last_replica, measure_slow_learner};
use crate::figures::Figures;
use crate::status::Health;
use crate::volume::{Operation, Request};
use crate::{CheckedVolume, ClusterOptions, Load, LoadOptions, LocalCluster, Role};

pub(super) const TIMEOUT: Duration = Duration::from_secs(900);
const BLOCK_BYTES: u64 = 4096;
const MIB: f64 = (1 << 20) as f64;
const LINK_BYTES_PER_SECOND: u64 = 25_000_000;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Experiment {
    /// A backup returns after 1% of the blocks changed
    CatchUp,
    /// A rebuild at 400% of the link rate, while another volume writes as fast as it can
    BusyNeighbor,
    /// The learner is paused in mid-rebuild
    StalledLearner,
    /// The target of a rebuild is 50 times slower than that of an earlier one
    SlowLearner,
    /// A second server dies in a storm of 32 volumes, which together have the given size
    LastReplica,
}

#[derive(Debug, clap::Args)]
pub struct RetentionArguments {
    experiment: Experiment,
    #[arg(long, default_value = "1GiB")]
    volume_size: ByteSize,
}

pub fn run_experiment(arguments: &RetentionArguments) -> Result<()> {
    let measure = match arguments.experiment {
        Experiment::CatchUp => measure_catch_up,
        Experiment::BusyNeighbor => measure_busy_neighbor,
        Experiment::StalledLearner => measure_stalled_learner,
        Experiment::SlowLearner => measure_slow_learner,
        Experiment::LastReplica => measure_last_replica,
    };
    print!("{}", measure(arguments.volume_size.0)?);
    Ok(())
}

fn start_filled_cluster(size_bytes: u64, replacement_delay: Duration) -> Result<(LocalCluster, CheckedVolume)> {
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: 5,
        replacement_delay,
        max_backlog_bytes: Some(0),
        ..ClusterOptions::default()
    })?;
    let volume = cluster.create_volume("rebuilt", size_bytes)?;
    volume.fill()?;
    cluster.wait_until_healthy(&volume.name, TIMEOUT)?;
    Ok((cluster, volume))
}

/// Kills a backup. Returns the throttled target and the killed server once the copy runs.
pub(super) fn start_throttled_rebuild(cluster: &LocalCluster, volume: &CheckedVolume) -> Result<(String, String)> {
    let spares = cluster.list_spare_servers(&volume.name)?;
    spares.iter().try_for_each(|spare| cluster.throttle_node(spare, LINK_BYTES_PER_SECOND))?;
    let fault_target = cluster.find_server(&volume.name, Role::Backup)?;
    cluster.kill_node(&fault_target)?;
    let status = cluster.wait_for_status(&volume.name, TIMEOUT, |status| {
        status.rebuilds.iter().any(|it| it.state.transferred_bytes > 0)
    })?;
    let target = status.rebuilds[0].server.clone();
    spares.iter().filter(|spare| **spare != target).try_for_each(|spare| cluster.unthrottle_node(spare))?;
    Ok((target, fault_target))
}

fn create_write_options(request_bytes: u32, requests_per_second: Option<f64>) -> LoadOptions {
    let request_sizes = vec![(request_bytes, 1.0)];
    LoadOptions { requests_per_second, read_fraction: 0.0, request_sizes, ..LoadOptions::default() }
}

/// Adds the greatest log that any running server held, verifies all replicas and removes the cluster.
pub(super) fn finish_experiment(
    cluster: LocalCluster,
    volumes: &[CheckedVolume],
    mut figures: Figures,
) -> Result<Figures> {
    let mut peak_bytes = 0;
    for server in cluster.list_node_names("server")? {
        if cluster.find_running_pid(&server)?.is_some() {
            peak_bytes = peak_bytes.max(cluster.get_counter(&server, "peak_retained_log_bytes")?);
        }
    }
    figures.add_figure("peak_server_retained_log_mib", peak_bytes as f64 / MIB);
    for volume in volumes {
        cluster.wait_until_healthy(&volume.name, TIMEOUT)?;
        volume.read_back()?;
    }
    cluster.compare_replicas(volumes)?;
    cluster.close();
    Ok(figures)
}

pub fn measure_catch_up(size_bytes: u64) -> Result<Figures> {
    let (cluster, volume) = start_filled_cluster(size_bytes, TIMEOUT)?;
    // The backup has applied the whole fill once it has taken part in a comparison.
    cluster.run_tervol(&["volume", "verify", &volume.name])?;
    let server = cluster.find_server(&volume.name, Role::Backup)?;
    cluster.kill_node(&server)?;
    let offsets = (0..size_bytes).step_by(100 * BLOCK_BYTES as usize);
    volume.execute_requests(offsets.map(|offset| Request {
        operation: Operation::Write,
        offset,
        length: BLOCK_BYTES as u32,
    }))?;
    cluster.wait_for_status(&volume.name, TIMEOUT, |status| {
        status.health == Health::Degraded && status.list_in_sync_servers().len() == 2
    })?;
    crate::wait_until(TIMEOUT, || {
        ensure!(cluster.sum_counter("evictions_proposed")? > 0, "server={server} is not evicted");
        Ok(())
    })?;
    cluster.start_node(&server)?;
    cluster.wait_for_status(&volume.name, TIMEOUT, |status| status.health == Health::Healthy)?;
    let received_bytes = cluster.get_counter(&server, "base_lane_bytes_received")?
        + cluster.get_counter(&server, "log_lane_bytes_received")?;
    let mut figures = Figures::default();
    figures.add_figure("received_percent_of_volume", 100.0 * received_bytes as f64 / size_bytes as f64);
    finish_experiment(cluster, &[volume], figures)
}

pub fn measure_busy_neighbor(size_bytes: u64) -> Result<Figures> {
    let (cluster, volume) = start_filled_cluster(size_bytes, Duration::from_secs(1))?;
    let (spare, fault_target) = start_throttled_rebuild(&cluster, &volume)?;
    // Placement avoids the target, so the neighbor shares the WALs of both survivors.
    let volumes = [volume, cluster.create_volume("neighbor", size_bytes / 4)?];
    let is_throttled = cluster.get_volume_status("neighbor")?.is_in_sync_on(&spare);
    ensure!(!is_throttled, "the neighbor was placed on the throttled server={spare}");
    let rate = 4.0 * LINK_BYTES_PER_SECOND as f64 / f64::from(16 << 10);
    let load = Load::start(&volumes[..1], create_write_options(16 << 10, Some(rate)))?;
    let neighbor_load =
        Load::start(&volumes[1..], LoadOptions { max_in_flight: 8, ..create_write_options(1 << 20, None) })?;
    let mut peak_bytes = 0;
    cluster.wait_for_status("rebuilt", TIMEOUT, |status| {
        peak_bytes =
            status.rebuilds.iter().map(|rebuild| rebuild.state.peak_retained_log_bytes).fold(peak_bytes, u64::max);
        status.is_healthy_without(&fault_target)
    })?;
    let rebuild_seconds = load.get_start_time().elapsed().as_secs_f64();
    cluster.unthrottle_node(&spare)?;
    let report = load.stop();
    let neighbor_report = neighbor_load.stop();
    report.check_no_errors().and(neighbor_report.check_no_errors())?;
    let mut figures = Figures::default();
    figures.add_figure("rebuild_seconds", rebuild_seconds);
    figures.add_figure("neighbor_written_mib", neighbor_report.iter_samples().count() as f64);
    figures.add_figure("longest_stall_ms", report.compute_longest_stall().as_secs_f64() * 1e3);
    figures.add_figure("peak_retained_log_mib", peak_bytes as f64 / MIB);
    finish_experiment(cluster, &volumes, figures)
}

pub fn measure_stalled_learner(size_bytes: u64) -> Result<Figures> {
    const PHASE: Duration = Duration::from_secs(5);
    let (cluster, volume) = start_filled_cluster(size_bytes, Duration::from_secs(1))?;
    let (spare, _) = start_throttled_rebuild(&cluster, &volume)?;
    let volumes = [volume];
    let load = Load::start(&volumes, create_write_options(BLOCK_BYTES as u32, Some(5000.0)))?;
    std::thread::sleep(PHASE);
    cluster.pause_node(&spare)?;
    std::thread::sleep(PHASE);
    let report = load.stop();
    report.check_no_errors()?;
    cluster.resume_node(&spare)?;
    cluster.unthrottle_node(&spare)?;
    let mut figures = Figures::default();
    figures.append_figures("running_", summarize_interval(&report, &(Duration::ZERO..PHASE)));
    figures.append_figures("stalled_", summarize_interval(&report, &(PHASE..2 * PHASE)));
    figures.add_figure("longest_stall_ms", report.compute_longest_stall().as_secs_f64() * 1e3);
    finish_experiment(cluster, &volumes, figures)
}
