//! The cost of replicas without requests. It grows with the number of peers, since volumes share a peer's system calls.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_nbd::client::NbdClient;

use super::{TIMEOUT, get_process_path, read_memory_mib};
use crate::figures::Figures;
use crate::status::Health;
use crate::{ClusterOptions, LocalCluster, wait_until};

const SERVER: &str = "server-1";

/// Lets the last writes be applied and checkpointed.
const SETTLING_DURATION: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 500)]
    pub replicas: usize,
    /// Servers that hold the other replicas
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..))]
    pub peers: u16,
    /// Keep an NBD connection to every volume, so that a gateway watches each primary
    #[arg(long)]
    pub attached: bool,
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
}

pub fn measure_idle_cost(arguments: &Arguments) -> Result<Figures> {
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: 1 + usize::from(arguments.peers),
        replacement_delay: Duration::from_secs(3600),
        extra_arguments: vec!["--wal-size".into(), "8MiB".into()],
        ..ClusterOptions::default()
    })?;
    assign_racks(&cluster)?;
    let mut clients = Vec::new();
    for index in 0..arguments.replicas {
        let volume = cluster.create_volume(&format!("volume-{index}"), 1 << 20)?;
        volume.fill()?;
        clients.extend(arguments.attached.then(|| NbdClient::connect(&volume.uri)).transpose()?);
    }
    let list_healthy_volumes = || {
        let statuses = cluster.list_volume_statuses()?;
        let count =
            statuses.iter().filter(|status| status.health == Health::Healthy && status.is_in_sync_on(SERVER)).count();
        ensure!(
            count == arguments.replicas,
            "{SERVER} has healthy_count={count} replicas, expected {}",
            arguments.replicas
        );
        Ok(statuses)
    };
    // Placement balances primaries by count, which gives this server too few.
    for status in wait_until(TIMEOUT, list_healthy_volumes)?.iter().step_by(3).filter(|_| arguments.peers > 2) {
        cluster.run_tervol(&["volume", "set-primary", &status.name, SERVER])?;
    }
    std::thread::sleep(SETTLING_DURATION);

    let initial_time = read_cpu_time(&cluster)?;
    let start_time = Instant::now();
    std::thread::sleep(arguments.duration);
    let cpu_share = (read_cpu_time(&cluster)? - initial_time).div_duration_f64(start_time.elapsed());
    let statuses = list_healthy_volumes()?;
    let peers: BTreeSet<_> = statuses.iter().flat_map(|status| status.list_in_sync_servers()).collect();
    let mut figures = Figures::default();
    figures.add_figure("peers", (peers.len() - 1) as f64);
    figures.add_figure(
        "primaries",
        statuses.iter().filter(|status| status.primary.as_deref() == Some(SERVER)).count() as f64,
    );
    figures.add_figure("resident_mib", read_memory_mib(&cluster, SERVER, "VmRSS")?);
    figures.add_figure("cpu_percent", 100.0 * cpu_share);
    cluster.close();
    Ok(figures)
}

/// Makes `SERVER` a rack of its own, and divides the others into two racks. Every volume then has a replica on it.
fn assign_racks(cluster: &LocalCluster) -> Result<()> {
    cluster.stop_all_nodes()?;
    for (index, server) in cluster.list_node_names("server")?.iter().enumerate() {
        cluster.set_config_value(server, "rack", if server == SERVER { "own" } else { ["even", "odd"][index % 2] })?;
    }
    cluster.start_all_nodes()
}

/// User and system time of all threads, including those that have exited.
fn read_cpu_time(cluster: &LocalCluster) -> Result<Duration> {
    let stat = fs::read_to_string(get_process_path(cluster, SERVER, "stat")?)?;
    let fields = stat.rsplit_once(')').context("the stat file has no command")?.1.split_whitespace();
    let tick_count = fields.skip(11).take(2).map(str::parse::<u32>).sum::<Result<u32, _>>()?;
    Ok(Duration::from_secs(tick_count.into()) / rustix::param::clock_ticks_per_second() as u32)
}
