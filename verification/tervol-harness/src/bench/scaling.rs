//! The most 4 KiB requests per second that three servers serve to many volumes, with every read checked.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::analysis::summarize_interval;
use crate::compare::usage::read_cpu_time;
use crate::figures::Figures;
use crate::process::map_in_parallel;
use crate::{CheckedVolume, ClusterOptions, Load, LoadOptions, LoadReport, LocalCluster};

const WARMUP: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct ScalingArguments {
    #[arg(long, default_value = "16")]
    volumes: std::num::NonZeroUsize,
    #[arg(long, default_value = "128MiB")]
    volume_size: ByteSize,
    /// The volumes take turns. With enough gateways, the servers are the limit
    #[arg(long, default_value = "1")]
    gateways: std::num::NonZeroUsize,
    /// Requests in flight over all volumes
    #[arg(long, default_value_t = 1024)]
    queue_depth: usize,
    /// Zipf exponent of the volumes' shares of the queue depth; 0 is uniform
    #[arg(long, default_value_t = 1.0)]
    volume_skew: f64,
    /// Zipf exponent over blocks; 0 is uniform
    #[arg(long, default_value_t = 0.9)]
    block_skew: f64,
    /// Duration of the reads, and then of the writes
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Seed of the offsets, and of the order of the volumes by load
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A further argument of `tervol cluster up`, such as --server-shards=1; repeatable
    #[arg(long, allow_hyphen_values = true)]
    cluster_argument: Vec<String>,
}

pub fn run_benchmark(arguments: &ScalingArguments) -> Result<()> {
    let mut extra_arguments = arguments.cluster_argument.clone();
    extra_arguments.push(format!("--gateways={}", arguments.gateways));
    let cluster =
        LocalCluster::start(ClusterOptions { server_count: 3, extra_arguments, ..ClusterOptions::default() })?;
    let gateways = cluster.list_node_names("gateway")?;
    let mut volumes = Vec::new();
    for index in 0..arguments.volumes.get() {
        let mut volume = cluster.create_volume(&format!("volume-{index}"), arguments.volume_size.0)?;
        let gateway = &gateways[index % gateways.len()];
        volume.uri = cluster.run_tervol(&["volume", "uri", &volume.name, "--gateway", gateway])?.trim().to_owned();
        volume.fill()?;
        volumes.push(volume);
    }
    // Placement cannot know which volumes will be busy.
    volumes.shuffle(&mut SmallRng::seed_from_u64(arguments.seed));
    let mut figures = Figures::default();
    // After small writes, the hot blocks would be read from memory.
    figures.append_figures("reading_", measure_throughput(&cluster, &volumes, arguments, 1.0)?);
    figures.append_figures("writing_", measure_throughput(&cluster, &volumes, arguments, 0.0)?);
    map_in_parallel(&volumes, CheckedVolume::read_back)?;
    cluster.close();
    print!("{figures}");
    Ok(())
}

fn measure_throughput(
    cluster: &LocalCluster,
    volumes: &[CheckedVolume],
    arguments: &ScalingArguments,
    read_fraction: f64,
) -> Result<Figures> {
    let &ScalingArguments { volume_skew, block_skew, queue_depth, duration, seed, .. } = arguments;
    let options =
        LoadOptions { requests_per_second: None, read_fraction, volume_skew, block_skew, ..LoadOptions::default() };
    let mut loads = Vec::new();
    for (index, share) in options.compute_volume_shares(volumes.len()).into_iter().enumerate() {
        let max_in_flight = ((queue_depth as f64 * share).round() as usize).max(1);
        let options = LoadOptions { max_in_flight, seed: seed.wrapping_add(index as u64), ..options.clone() };
        loads.push(Load::start(&volumes[index..=index], options)?);
    }
    std::thread::sleep(WARMUP);
    let roles = ["server", "gateway"];
    let read_cpu_times = || roles.iter().map(|role| read_role_cpu_time(cluster, role)).collect::<Result<Vec<_>>>();
    let initial_cpu_times = read_cpu_times()?;
    std::thread::sleep(duration);
    let cpu_times = read_cpu_times()?;
    let volumes = loads.into_iter().flat_map(|load| load.stop().volumes).collect();
    let report = LoadReport { volumes, duration: WARMUP + duration };
    report.check_no_errors()?;
    let mut figures = summarize_interval(&report, &(WARMUP..report.duration));
    for (index, role) in roles.iter().enumerate() {
        let core_count = (cpu_times[index] - initial_cpu_times[index]).div_duration_f64(duration);
        figures.add_figure(&format!("{role}_cores"), core_count);
    }
    Ok(figures)
}

fn read_role_cpu_time(cluster: &LocalCluster, role: &str) -> Result<Duration> {
    let nodes = cluster.list_nodes()?.into_iter().filter(|node| node.role == role);
    read_cpu_time(&nodes.filter_map(|node| node.pid).collect::<Vec<_>>())
}
