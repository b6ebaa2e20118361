//! Runs the main job on a local cluster: fill, load, fail a server, wait for full redundancy, verify.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rustix::process::Signal;

use super::analysis::{Incident, summarize_interval, summarize_run};
use super::disk_limit::DiskLimit;
use super::link_limit::{VolumeTraffic, compute_link_limit, compute_uniform_optimum_seconds, measure_traffic};
use super::timeline::{Observation, Timeline};
use super::workload::WorkloadArguments;
use crate::figures::Figures;
use crate::process::map_in_parallel;

use crate::{CheckedVolume, ClusterOptions, Load, LoadReport, LocalCluster, Role};

/// Load continues this long after full redundancy, so that the plot shows the return to normal.
const COOLDOWN: Duration = Duration::from_secs(3);
/// The number of volumes that are filled or read back at once.
const BULK_VOLUME_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Fault {
    Kill,
    Pause,
    /// Drop all packets to and from the server
    Cut,
    /// Measure only the time without a fault
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum ThrottleScope {
    /// Every server
    All,
    /// The servers without a replica of the busiest volume
    Spares,
    None,
}

#[derive(Debug, clap::Args)]
#[command(args_override_self = true)]
pub struct MainJobArguments {
    #[arg(long, default_value_t = 6)]
    servers: usize,
    #[arg(long, default_value = "8")]
    volumes: std::num::NonZeroUsize,
    #[arg(long, default_value = "512MiB")]
    volume_size: ByteSize,
    /// Bytes per second in each direction of a throttled link
    #[arg(long, default_value = "62.5MB")]
    link_rate: ByteSize,
    /// The servers whose links are throttled
    #[arg(long, default_value = "all")]
    throttle: ThrottleScope,
    /// Limit on each server's disk reads, and on its writes, in bytes per second
    #[arg(long)]
    disk_rate: Option<ByteSize>,
    /// Apply the disk limit only after the volumes are filled, so that the servers have never met it
    #[arg(long, requires = "disk_rate")]
    late_disk_limit: bool,
    /// The failing server's role in the busiest volume
    #[arg(long, default_value = "primary")]
    fault_target: Role,
    #[arg(long, default_value = "kill")]
    fault: Fault,
    /// Time between the warmup and the fault
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    no_fault_duration: Duration,
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    replacement_delay: Duration,
    /// Fail if full redundancy takes longer
    #[arg(long, default_value = "15min", value_parser = humantime::parse_duration)]
    rebuild_timeout: Duration,
    /// Do not slow base lanes when guest latency rises
    #[arg(long)]
    no_pacing: bool,
    /// Start all rebuilds at once
    #[arg(long)]
    no_admission: bool,
    /// Send overwritten payloads on log lanes too
    #[arg(long)]
    no_coalescing: bool,
    /// Which member sends the base lanes: auto, primary or backup
    #[arg(long)]
    base_source: Option<String>,
    /// Concurrent rebuilds that one server may send, and that it may receive
    #[arg(long, conflicts_with = "no_admission")]
    slots: Option<String>,
    /// Fixed limit on the base-lane bytes that one server sends per second
    #[arg(long)]
    max_rebuild_rate: Option<ByteSize>,
    /// A further argument of `tervol cluster up`; repeatable
    #[arg(long, allow_hyphen_values = true)]
    cluster_argument: Vec<String>,
    #[command(flatten)]
    workload: WorkloadArguments,
}

pub fn run_benchmark(arguments: &MainJobArguments) -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: arguments.servers,
        replacement_delay: arguments.replacement_delay,
        extra_arguments: arguments.cluster_argument.clone(),
        ..ClusterOptions::default()
    })?;
    set_rebuild_limits(&cluster, arguments)?;
    let mut disk_limits = if arguments.late_disk_limit { Vec::new() } else { limit_disks(&cluster, arguments)? };
    eprintln!("Filling {} volumes of {}", arguments.volumes, arguments.volume_size);
    let names = (1..=arguments.volumes.get()).map(|number| format!("volume-{number}"));
    let volumes =
        names.map(|name| cluster.create_volume(&name, arguments.volume_size.0)).collect::<Result<Vec<_>>>()?;
    for group in volumes.chunks(BULK_VOLUME_COUNT) {
        map_in_parallel(group, CheckedVolume::fill)?;
    }
    for volume in &volumes {
        cluster.wait_until_healthy(&volume.name, arguments.rebuild_timeout)?;
    }
    let throttled_servers = match arguments.throttle {
        ThrottleScope::All => cluster.list_node_names("server")?,
        ThrottleScope::Spares => cluster.list_spare_servers(&volumes[0].name)?,
        ThrottleScope::None => Vec::new(),
    };
    throttled_servers.iter().try_for_each(|server| cluster.throttle_node(server, arguments.link_rate.0))?;

    if arguments.late_disk_limit {
        disk_limits = limit_disks(&cluster, arguments)?;
    }

    let (report, mut figures) = measure_load(&cluster, &volumes, &throttled_servers, disk_limits, arguments)?;

    eprintln!("Reading back all volumes and comparing their exported replicas");
    throttled_servers.iter().try_for_each(|server| cluster.unthrottle_node(server))?;
    let mut wrong_block_count = report.count_wrong_blocks();
    for group in volumes.chunks(BULK_VOLUME_COUNT) {
        wrong_block_count += map_in_parallel(group, CheckedVolume::find_wrong_blocks)?.concat().len();
    }
    report.check_no_errors().and_then(|()| cluster.compare_replicas(&volumes)).with_context(|| {
        format!("the run is invalid, with wrong_blocks={wrong_block_count}; its other figures:\n{figures}")
    })?;
    ensure!(wrong_block_count == 0, "reading back returned wrong_blocks={wrong_block_count}");
    cluster.close();
    figures.add_figure("wrong_blocks", wrong_block_count as f64);
    print!("{figures}");
    Ok(())
}

fn limit_disks(cluster: &LocalCluster, arguments: &MainJobArguments) -> Result<Vec<DiskLimit>> {
    let Some(rate) = arguments.disk_rate else { return Ok(Vec::new()) };
    cluster.list_node_names("server")?.iter().map(|server| DiskLimit::apply(cluster, server, rate.0)).collect()
}

fn set_rebuild_limits(cluster: &LocalCluster, arguments: &MainJobArguments) -> Result<()> {
    let max_rate = arguments.max_rebuild_rate.map(|rate| format!("{}B", rate.0));
    let slots = arguments.no_admission.then_some("unlimited").or(arguments.slots.as_deref());
    let settings = [
        ("--pacing", arguments.no_pacing.then_some("off")),
        ("--coalescing", arguments.no_coalescing.then_some("off")),
        ("--base-source", arguments.base_source.as_deref()),
        ("--source-slots", slots),
        ("--target-slots", slots),
        ("--max-rate", max_rate.as_deref()),
    ];
    for (flag, value) in settings {
        if let Some(value) = value {
            cluster.run_tervol(&["rebuild", "limits", flag, value])?;
        }
    }
    Ok(())
}

fn measure_load(
    cluster: &LocalCluster,
    volumes: &[CheckedVolume],
    throttled_servers: &[String],
    disk_limits: Vec<DiskLimit>,
    arguments: &MainJobArguments,
) -> Result<(LoadReport, Figures)> {
    let workload = &arguments.workload;
    let no_fault_interval = workload.warmup..workload.warmup + arguments.no_fault_duration;
    eprintln!("Running {} requests/s for {:?} without a fault", workload.rate, no_fault_interval.end);
    let get_written_bytes = || disk_limits.iter().map(DiskLimit::get_written_bytes).collect::<Result<Vec<_>>>();
    let initial_written_bytes = get_written_bytes()?;
    let load = Load::start(volumes, workload.to_load_options())?;
    let start_time = load.get_start_time();
    let mut timeline = Timeline::default();
    let mut record_until = |end_time, is_done: &dyn Fn(&Observation) -> bool| {
        timeline.record_statuses(start_time, end_time, || cluster.list_volume_statuses(), is_done)
    };
    record_until(no_fault_interval.end, &|_| false);
    if arguments.fault == Fault::None {
        let report = load.stop();
        workload.write_files(&report, &timeline, &[])?;
        let mut figures = Figures::default();
        figures.append_figures("no_fault_", summarize_interval(&report, &no_fault_interval));
        figures.append_figures("", summarize_run(&report, &timeline));
        return Ok((report, figures));
    }

    let initial_statuses = cluster.list_volume_statuses()?;
    let no_fault_written_bytes: Vec<_> =
        get_written_bytes()?.iter().zip(initial_written_bytes).map(|(end, start)| end - start).collect();
    let fault_target = cluster.find_server(&volumes[0].name, arguments.fault_target)?;
    match arguments.fault {
        Fault::Kill => cluster.signal_node(&fault_target, Signal::KILL).map(drop)?,
        Fault::Pause => cluster.pause_node(&fault_target)?,
        Fault::Cut => cluster.isolate_node(&fault_target)?,
        Fault::None => unreachable!("handled above"),
    }
    let fault_time = start_time.elapsed();
    eprintln!("Injected {:?} on {fault_target}; waiting for full redundancy", arguments.fault);
    let is_redundant =
        |observation: &Observation| observation.volumes.iter().all(|it| it.is_healthy_without(&fault_target));
    let redundancy_time = record_until(fault_time + arguments.rebuild_timeout, &is_redundant).with_context(|| {
        format!("no full redundancy within {:?}: {:?}", arguments.rebuild_timeout, cluster.list_volume_statuses())
    })?;
    record_until(redundancy_time + COOLDOWN, &|_| false);
    let report = load.stop();
    if arguments.fault != Fault::Kill {
        cluster.kill_node(&fault_target)?;
    }

    let affected_volumes = initial_statuses.iter().filter(|status| status.is_in_sync_on(&fault_target));
    let affected_volumes = affected_volumes.map(|status| status.name.clone()).collect();
    let incident = Incident { no_fault_interval, fault_time, redundancy_time, affected_volumes };
    workload.write_files(&report, &timeline, &[("fault", fault_time), ("full redundancy", redundancy_time)])?;
    let mut figures = incident.analyze_report(&report, &timeline);
    let redundant = timeline.observations.iter().find(|observation| observation.time == redundancy_time);
    let traffic = measure_traffic(&report, &initial_statuses, redundant.expect("the time was observed"))?;
    let rebuild_seconds = incident.compute_rebuild_duration(&timeline).as_secs_f64();
    let get_rebuilt_bytes = |server: &String| -> f64 {
        traffic.iter().filter(|volume| volume.rebuild_targets.contains(server)).map(|volume| volume.size_bytes).sum()
    };
    let total_bytes: f64 = cluster.list_node_names("server")?.iter().map(get_rebuilt_bytes).sum();
    figures.add_figure("rebuild_mb_per_second", total_bytes / 1e6 / rebuild_seconds);
    if let Some(rate) = arguments.disk_rate {
        // A disk's spare capacity is its limit less what it wrote without the fault.
        let limit_seconds = disk_limits.iter().zip(no_fault_written_bytes).map(|(limit, written_bytes)| {
            get_rebuilt_bytes(&limit.server) / (rate.0 as f64 - written_bytes as f64 / fault_time.as_secs_f64())
        });
        figures.add_figure("rebuild_time_over_disk_limit", rebuild_seconds / limit_seconds.fold(0.0, f64::max));
        // Each byte is read at its source, and read back at its target for the proof.
        let read_seconds = 2.0 * total_bytes / (rate.0 as f64 * (disk_limits.len() - 1) as f64);
        figures.add_figure("rebuild_time_over_disk_read_limit", rebuild_seconds / read_seconds);
    }
    if !throttled_servers.is_empty() {
        figures.append_figures("", compare_with_link_limit(rebuild_seconds, &traffic, throttled_servers, arguments));
    }
    figures.append_figures("", summarize_run(&report, &timeline));
    Ok((report, figures))
}

fn compare_with_link_limit(
    rebuild_seconds: f64,
    traffic: &[VolumeTraffic],
    throttled_servers: &[String],
    arguments: &MainJobArguments,
) -> Figures {
    let link_rate = arguments.link_rate.0 as f64;
    let limit = compute_link_limit(traffic, throttled_servers, link_rate);
    let mut figures = Figures::default();
    if let [volume] = traffic
        && arguments.workload.block_skew == 0.0
        && arguments.throttle == ThrottleScope::Spares
        && (1.0..link_rate).contains(&volume.write_bytes_per_second)
    {
        let optimum = compute_uniform_optimum_seconds(volume.size_bytes, volume.write_bytes_per_second, link_rate);
        figures.add_figure("rebuild_time_over_uniform_optimum", rebuild_seconds / optimum);
    }
    figures.add_figure("rebuild_time_over_idle_link", rebuild_seconds / limit.idle_seconds);
    if limit.loaded_seconds.is_finite() {
        figures.add_figure("rebuild_time_over_link_limit", rebuild_seconds / limit.loaded_seconds);
    }
    figures
}
