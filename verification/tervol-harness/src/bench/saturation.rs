//! Closed-loop load without a fault, for long enough to show whether overload alone causes failovers or rebuilds.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use super::analysis::summarize_interval;
use crate::figures::Figures;
use crate::{ClusterOptions, Load, LoadOptions, LoadReport, LocalCluster};

/// Samples are summarized and dropped at this interval, which bounds the memory of a run of any duration.
const REPORT_INTERVAL: Duration = Duration::from_secs(30);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(300);
const FAULT_COUNTERS: [&str; 4] = ["elections_won", "evictions_proposed", "rebuilds_started", "retention_overflows"];

#[derive(Debug, clap::Args)]
pub struct SaturationArguments {
    #[arg(long, default_value = "30min", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 6)]
    servers: usize,
    #[arg(long, default_value_t = 8)]
    volumes: usize,
    #[arg(long, default_value = "256MiB")]
    volume_size: ByteSize,
    /// Requests in flight per volume
    #[arg(long, default_value_t = 128)]
    queue_depth: usize,
    /// Bytes per second in each direction of every server's link, to saturate the network instead of the disk
    #[arg(long)]
    link_rate: Option<ByteSize>,
    /// Use only requests of this size
    #[arg(long)]
    request_size: Option<ByteSize>,
    /// How many of the volumes get no load
    #[arg(long, default_value_t = 0)]
    idle_volumes: usize,
}

#[derive(Default)]
struct Totals {
    request_count: usize,
    byte_count: u64,
    longest_latency: Duration,
}

impl Totals {
    fn add_report(&mut self, report: &LoadReport) {
        for sample in report.iter_samples() {
            self.request_count += 1;
            self.byte_count += u64::from(sample.request.length);
            self.longest_latency = self.longest_latency.max(sample.get_latency());
        }
    }
}

pub fn run_benchmark(arguments: &SaturationArguments) -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: arguments.servers,
        replacement_delay: Duration::from_secs(60),
        ..ClusterOptions::default()
    })?;
    let mut volumes = Vec::new();
    for number in 1..=arguments.volumes {
        let volume = cluster.create_volume(&format!("volume-{number}"), arguments.volume_size.0)?;
        volume.fill()?;
        cluster.wait_until_healthy(&volume.name, HEALTH_TIMEOUT)?;
        volumes.push(volume);
    }
    if let Some(rate) = arguments.link_rate {
        cluster.list_node_names("server")?.iter().try_for_each(|server| cluster.throttle_node(server, rate.0))?;
    }
    let read_counters = || FAULT_COUNTERS.iter().map(|name| cluster.sum_counter(name)).collect::<Result<Vec<_>>>();
    let initial_counts = read_counters()?;
    let options = LoadOptions {
        requests_per_second: None,
        max_in_flight: arguments.queue_depth,
        block_skew: 0.9,
        request_sizes: match arguments.request_size {
            Some(size) => vec![(size.0.try_into()?, 1.0)],
            None => vec![(4 << 10, 90.0), (16 << 10, 8.0), (64 << 10, 1.9), (1 << 20, 0.1)],
        },
        ..LoadOptions::default()
    };
    let load = Load::start(&volumes[..volumes.len().saturating_sub(arguments.idle_volumes)], options)?;
    let mut totals = Totals::default();
    let mut interval_start = Duration::ZERO;
    while interval_start < arguments.duration {
        std::thread::sleep(REPORT_INTERVAL.min(arguments.duration - interval_start));
        let report = load.take_report();
        report.check_no_errors()?;
        totals.add_report(&report);
        let summary = summarize_interval(&report, &(interval_start..report.duration)).to_string().replace('\n', "  ");
        interval_start = report.duration;
        eprintln!("{:5} s  {summary}{FAULT_COUNTERS:?}: {:?}", interval_start.as_secs(), read_counters()?);
    }
    let report = load.stop();
    report.check_no_errors()?;
    totals.add_report(&report);

    let mut figures = Figures::default();
    figures.add_figure("requests_per_second", (totals.request_count as f64 / report.duration.as_secs_f64()).round());
    figures.add_figure("mb_per_second", totals.byte_count as f64 / 1e6 / report.duration.as_secs_f64());
    figures.add_figure("longest_latency_ms", totals.longest_latency.as_secs_f64() * 1e3);
    let final_counts = read_counters()?;
    for (index, name) in FAULT_COUNTERS.iter().enumerate() {
        figures.add_figure(name, (final_counts[index] - initial_counts[index]) as f64);
    }
    if arguments.link_rate.is_some() {
        cluster.list_node_names("server")?.iter().try_for_each(|server| cluster.unthrottle_node(server))?;
    }
    for volume in &volumes {
        cluster.wait_until_healthy(&volume.name, HEALTH_TIMEOUT)?;
        volume.read_back()?;
    }
    let events = cluster.run_tervol(&["events", "--limit", "1000"])?;
    cluster.compare_replicas(&volumes)?;
    print!("{figures}");
    ensure!(final_counts == initial_counts, "load alone caused a failover, an eviction or a rebuild:\n{events}");
    cluster.close();
    Ok(())
}
