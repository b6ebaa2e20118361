//! A server's memory must stay within its limit, and its restart must not read its data.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use super::scattered::ScatteredVolume;
use super::{TIMEOUT, read_memory_mib, time_step};
use crate::figures::Figures;
use crate::process::map_in_parallel;
use crate::volume::BLOCK_SIZE;
use crate::{ClusterOptions, LocalCluster};

const RESTARTED_SERVER: &str = "server-1";
/// Per volume.
const MISSED_BLOCK_COUNT: u64 = 100;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Volumes, each with a replica on all three servers
    #[arg(long, default_value_t = 50)]
    pub replicas: usize,
    #[arg(long, default_value = "200GiB")]
    pub volume_size: ByteSize,
    /// One block is written per this much of each volume, in scattered order
    #[arg(long, default_value = "16MiB")]
    pub stride: ByteSize,
    #[arg(long, default_value = "256MiB")]
    pub wal_size: ByteSize,
    #[arg(long, default_value = "1GiB")]
    pub memory_limit: ByteSize,
    /// Time without requests before the outage, in which the servers merge the deltas of the writes
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub idle_duration: Duration,
}

pub fn measure_server(arguments: &Arguments) -> Result<Figures> {
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: 3,
        replacement_delay: Duration::from_secs(3600),
        extra_arguments: vec![
            format!("--wal-size={}", arguments.wal_size.0),
            format!("--memory-limit={}", arguments.memory_limit.0),
        ],
        ..ClusterOptions::default()
    })?;
    let size_bytes = arguments.volume_size.0;
    let mut figures = Figures::default();
    let extent_count = size_bytes / arguments.stride.0.max(1);
    let create_volume =
        |index| ScatteredVolume::create(&cluster, &format!("volume-{index}"), size_bytes, BLOCK_SIZE, extent_count);
    let volumes =
        (0..arguments.replicas).map(|index| create_volume(index).map(Mutex::new)).collect::<Result<Vec<_>>>()?;
    let wait_for_health = || {
        volumes
            .iter()
            .try_for_each(|volume| cluster.wait_until_healthy(&volume.lock().unwrap().name, TIMEOUT).map(drop))
    };
    let check_volumes = || map_in_parallel(&volumes, |volume| volume.lock().unwrap().check_extents());
    let read_peak_mib = || -> Result<f64> {
        let servers = cluster.list_node_names("server")?;
        servers
            .iter()
            .try_fold(0.0, |peak_mib: f64, server| Ok(peak_mib.max(read_memory_mib(&cluster, server, "VmHWM")?)))
    };
    figures.add_figure("written_blocks", (extent_count * volumes.len() as u64) as f64);
    time_step(&mut figures, "write", || map_in_parallel(&volumes, |volume| volume.lock().unwrap().write_extents()))?;
    figures.add_figure("write_peak_mib", read_peak_mib()?);

    // The kill finds the WAL as the writes left it.
    cluster.kill_node(RESTARTED_SERVER)?;
    time_step(&mut figures, "restart", || {
        cluster.start_node(RESTARTED_SERVER)?;
        // A server answers a scrape once it has recovered.
        crate::wait_until(TIMEOUT, || cluster.fetch_metrics(RESTARTED_SERVER))
    })?;
    figures.add_figure("restart_peak_mib", read_memory_mib(&cluster, RESTARTED_SERVER, "VmHWM")?);
    wait_for_health()?;

    std::thread::sleep(arguments.idle_duration);

    // The server misses a few writes to each volume.
    cluster.kill_node(RESTARTED_SERVER)?;
    map_in_parallel(&volumes, |volume| volume.lock().unwrap().rewrite_extents(MISSED_BLOCK_COUNT))?;
    crate::wait_until(TIMEOUT, || {
        let statuses = cluster.list_volume_statuses()?;
        ensure!(
            statuses.iter().all(|status| !status.is_in_sync_on(RESTARTED_SERVER)),
            "{RESTARTED_SERVER} is still in sync"
        );
        Ok(())
    })?;
    time_step(&mut figures, "restart_and_catch_up", || {
        cluster.start_node(RESTARTED_SERVER).and_then(|()| wait_for_health())
    })?;
    time_step(&mut figures, "read", check_volumes)?;
    figures.add_figure("peak_mib", read_peak_mib()?);
    cluster.close();
    Ok(figures)
}
