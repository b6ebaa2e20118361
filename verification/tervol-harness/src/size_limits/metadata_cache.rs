//! Random I/O must stay fast on a volume whose table is far larger than the memory for it.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;

use super::{TIMEOUT, count_disk_bytes};
use crate::figures::Figures;
use crate::load::{Load, LoadOptions};
use crate::volume::CheckedVolume;
use crate::{ClusterOptions, LocalCluster, Role};

const VOLUME: &str = "large";
/// A cached table page has 10 KiB, and describes 1 MiB.
const DATA_BYTES_PER_CACHE_BYTE: u64 = 100;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "2GiB")]
    pub volume_size: ByteSize,
    /// The small cache holds one in this many table pages. The deltas get twice its memory, as they do by default
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    pub cache_divisor: u64,
    /// Age the volume with this many snapshots, each followed by random writes for --duration
    #[arg(long, default_value_t = 0)]
    pub snapshot_count: u32,
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
}

pub fn measure_rates(arguments: &Arguments) -> Result<Figures> {
    let options = ClusterOptions { server_count: 3, replacement_delay: TIMEOUT, ..ClusterOptions::default() };
    let cluster = LocalCluster::start(options)?;
    let volume = cluster.create_volume(VOLUME, arguments.volume_size.0)?;
    volume.fill()?;
    for index in 0..arguments.snapshot_count {
        cluster.run_tervol(&["snapshot", "create", VOLUME, &format!("snapshot-{index}")])?;
        run_load(&volume, 0.0, arguments.duration)?;
    }
    let small_bytes = arguments.volume_size.0 / DATA_BYTES_PER_CACHE_BYTE / arguments.cache_divisor;
    let mut figures = Figures::default();
    for (operation, read_fraction) in [("read", 1.0), ("write", 0.0)] {
        let mut request_counts = Vec::new();
        for (cache, cache_bytes) in [("small_cache", small_bytes), ("default_cache", 64 << 20)] {
            restart_servers(&cluster, cache_bytes)?;
            run_load(&volume, read_fraction, arguments.duration / 2)?;
            let primary = cluster.find_server(VOLUME, Role::Primary)?;
            let initial_bytes = count_disk_bytes(&cluster, &primary)?;
            let request_count = run_load(&volume, read_fraction, arguments.duration)?;
            let read_kib = (count_disk_bytes(&cluster, &primary)? - initial_bytes) as f64 / 1024.0;
            figures.add_figure(
                &format!("{cache}_{operation}s_per_second"),
                request_count / arguments.duration.as_secs_f64(),
            );
            figures.add_figure(&format!("{cache}_read_kib_per_{operation}"), read_kib / request_count);
            request_counts.push(request_count);
        }
        figures.add_figure(&format!("{operation}_ratio"), request_counts[0] / request_counts[1]);
    }
    volume.read_back()?;
    cluster.close();
    Ok(figures)
}

fn restart_servers(cluster: &LocalCluster, cache_bytes: u64) -> Result<()> {
    let servers = cluster.list_node_names("server")?;
    for server in &servers {
        cluster.kill_node(server)?;
        cluster.set_config_value(server, "metadata_cache_size", format!("{cache_bytes}B"))?;
        cluster.set_config_value(server, "metadata_delta_size", format!("{}B", 2 * cache_bytes))?;
    }
    servers.iter().try_for_each(|server| cluster.start_node(server))?;
    cluster.wait_until_healthy(VOLUME, TIMEOUT).map(drop)
}

/// Keeps 128 uniformly random requests of 4 KiB in flight, and returns how many have succeeded within `duration`.
fn run_load(volume: &CheckedVolume, read_fraction: f64, duration: Duration) -> Result<f64> {
    let options = LoadOptions {
        requests_per_second: None,
        max_in_flight: 32,
        read_fraction,
        seed: rand::random(),
        ..LoadOptions::default()
    };
    let load = Load::start(&vec![volume.clone(); 4], options)?;
    load.wait_for_progress(1, TIMEOUT)?;
    let initial_count: u64 = load.get_success_counts().iter().sum();
    std::thread::sleep(duration);
    let request_count = load.get_success_counts().iter().sum::<u64>() - initial_count;
    load.stop().check_no_errors()?;
    Ok(request_count as f64)
}
