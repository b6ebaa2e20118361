//! Large volumes and full servers: what time, memory and CPU follow, and what they must not follow.

pub mod catch_up;
pub mod full_server;
pub mod idle_replicas;
pub mod metadata_cache;
pub mod rebuild_size;
pub mod rebuild_snapshots;
mod scattered;
pub mod sparse_volume;

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::figures::Figures;
use crate::{LocalCluster, Role};

const TIMEOUT: Duration = Duration::from_secs(900);
const MIB: f64 = (1 << 20) as f64;

#[derive(Debug, clap::Subcommand)]
pub enum SizeExperiment {
    /// Create, write, verify, rebuild and trim a volume that holds little data
    SparseVolume(sparse_volume::Arguments),
    /// Write all over many large volumes, then measure the servers' memory and restart time
    FullServer(full_server::Arguments),
    /// Restart a server that has missed some writes, and measure its reads and its time to health
    CatchUp(catch_up::Arguments),
    /// Compare the rates of random I/O with the default metadata cache and with a far too small one
    MetadataCache(metadata_cache::Arguments),
    /// Measure the CPU time of a server whose replicas get no requests
    IdleReplicas(idle_replicas::Arguments),
    /// Rebuild one full volume, and measure the time per GiB and the servers' memory
    RebuildSize(rebuild_size::Arguments),
    /// Rebuild a small volume that was overwritten before each of many snapshots
    RebuildSnapshots(rebuild_snapshots::Arguments),
}

pub fn run_experiment(experiment: &SizeExperiment) -> Result<()> {
    let figures = match experiment {
        SizeExperiment::SparseVolume(arguments) => sparse_volume::measure_operations(arguments),
        SizeExperiment::FullServer(arguments) => full_server::measure_server(arguments),
        SizeExperiment::CatchUp(arguments) => catch_up::measure_catch_ups(arguments),
        SizeExperiment::MetadataCache(arguments) => metadata_cache::measure_rates(arguments),
        SizeExperiment::IdleReplicas(arguments) => idle_replicas::measure_idle_cost(arguments),
        SizeExperiment::RebuildSize(arguments) => rebuild_size::measure_rebuild(arguments),
        SizeExperiment::RebuildSnapshots(arguments) => rebuild_snapshots::measure_rebuild(arguments),
    };
    print!("{}", figures?);
    Ok(())
}

/// Adds the duration of `step` as the figure `<name>_seconds`.
fn time_step<T>(figures: &mut Figures, name: &str, step: impl FnOnce() -> Result<T>) -> Result<T> {
    let start_time = Instant::now();
    let value = step().with_context(|| format!("step={name} failed"))?;
    figures.add_figure(&format!("{name}_seconds"), start_time.elapsed().as_secs_f64());
    Ok(value)
}

fn get_process_path(cluster: &LocalCluster, node: &str, file_name: &str) -> Result<String> {
    let pid = cluster.find_running_pid(node)?.with_context(|| format!("node={node} is not running"))?;
    Ok(format!("/proc/{}/{file_name}", pid.as_raw_nonzero()))
}

/// Returns what the process of `node` has read from block devices, which is nothing on tmpfs.
fn count_disk_bytes(cluster: &LocalCluster, node: &str) -> Result<u64> {
    let counters = fs::read_to_string(get_process_path(cluster, node, "io")?)?;
    Ok(counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")).context("read_bytes is missing")?.parse()?)
}

/// `field` is `VmRSS` for the resident memory, or `VmHWM` for its peak.
pub fn read_memory_mib(cluster: &LocalCluster, node: &str, field: &str) -> Result<f64> {
    let status = fs::read_to_string(get_process_path(cluster, node, "status")?)?;
    let kib = status.lines().find(|line| line.starts_with(field)).and_then(|line| line.split_whitespace().nth(1));
    Ok(kib.with_context(|| format!("node={node} has no field={field}"))?.parse::<f64>()? / 1024.0)
}

/// Kills a backup and deletes its data. Returns the server of its replacement, and the time from its removal until that
/// is in sync.
fn replace_backup(cluster: &LocalCluster, volume_name: &str) -> Result<(String, Duration)> {
    let old_servers = cluster.wait_until_healthy(volume_name, TIMEOUT)?.list_in_sync_servers();
    let fault_target = cluster.find_server(volume_name, Role::Backup)?;
    cluster.kill_node(&fault_target)?;
    cluster.wipe_node(&fault_target)?;
    let start_time = Instant::now();
    // The removal is refused until the controller has seen the server go offline.
    crate::wait_until(TIMEOUT, || cluster.run_tervol(&["server", "remove", &fault_target]))?;
    let servers = cluster.wait_until_replaced(volume_name, &fault_target, TIMEOUT)?.list_in_sync_servers();
    let target = servers.into_iter().find(|server| !old_servers.contains(server));
    Ok((target.context("the volume has no new replica")?, start_time.elapsed()))
}
