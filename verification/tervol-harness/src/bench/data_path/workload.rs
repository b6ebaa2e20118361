//! The workloads of the data path benchmark, and their figures.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;

use super::closed_loop::{AccessPattern, Client};
use super::rebuild::measure_rebuild;
use crate::compare::usage::read_cpu_time;
use crate::figures::Figures;
use crate::process::map_in_parallel;
use crate::report::{Latencies, Outcome};
use crate::volume::Operation;
use crate::{CheckedVolume, Load, LoadOptions, LocalCluster};

/// The requests in flight over all volumes of a skewed workload.
const SKEWED_DEPTH: f64 = 1024.0;
/// The page size of a database.
const DATABASE_REQUEST_BYTES: u32 = 8 << 10;

/// In execution order. Reads come first, so that they find no recent write in memory. Writes without a fixed rate come last,
/// because a faster build writes more, and leaves more deferred work to the next workload.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub(super) enum Workload {
    /// 4 KiB random reads at depth 1
    ReadLatency,
    /// An attached volume without requests
    Idle,
    /// 4 KiB random reads at depth 128, over four connections
    RandomRead,
    /// 1 MiB reads at depth 8, over two connections
    LargeRead,
    /// 5,000 skewed 4 KiB writes per second, with Poisson arrivals
    SteadyWrite,
    /// 5,000 skewed requests per second of 4 to 64 KiB, of which 30% are reads
    SteadyMixed,
    /// 50,000 random 8 KiB requests per second, of which half are reads
    SteadyDatabase,
    /// 80,000 random 8 KiB requests per second, of which 50,000 are writes
    BurstDatabase,
    /// Random 8 KiB requests at depth 128, of which half are reads
    DeepDatabase,
    /// 4 KiB random writes at depth 1
    WriteLatency,
    /// 1 MiB sequential writes at depth 8
    LargeWrite,
    /// 4 KiB random writes at depth 128, over four connections
    RandomWrite,
    /// 4 KiB reads on 16 volumes and four shards, skewed over volumes and blocks
    SkewedRead,
    /// The same with writes
    SkewedWrite,
    /// `skewed-read` on one shard
    OneShardRead,
    /// `skewed-write` on one shard
    OneShardWrite,
    /// 60,000 replica writes and 40,000 reads of 4 KiB per second and server, on 12 volumes. Each server has four cores
    SmallServer,
    /// `steady-database`, while the server of a backup dies and its replica is rebuilt on a fourth one
    RebuildDatabase,
}

#[derive(PartialEq, Eq)]
pub(super) struct Layout {
    pub server_count: usize,
    pub volume_count: u64,
    /// Of each server. `None` is the default.
    pub shard_count: Option<usize>,
    /// Each server has this many cores to itself. With `None`, all processes share all cores.
    pub server_core_count: Option<usize>,
}

struct LoadResult {
    latencies: Latencies,
    completed_count: usize,
}

impl Workload {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is hidden").get_name().to_owned()
    }

    pub fn get_layout(self) -> Layout {
        let (volume_count, shard_count, server_core_count) = match self {
            Self::SkewedRead | Self::SkewedWrite => (16, Some(4), None),
            Self::OneShardRead | Self::OneShardWrite => (16, Some(1), None),
            Self::SmallServer => (12, None, Some(4)),
            _ => (1, None, None),
        };
        let server_count = if self == Self::RebuildDatabase { 4 } else { 3 };
        Layout { server_count, volume_count, shard_count, server_core_count }
    }

    pub fn measure_figures(
        self,
        cluster: &LocalCluster,
        volumes: &[CheckedVolume],
        duration: Duration,
        seed: u64,
        has_tls: bool,
    ) -> Result<Figures> {
        if self == Self::RebuildDatabase {
            let (connections, options) = self.build_database_load(&volumes[0], seed, has_tls);
            return measure_rebuild(cluster, &connections, options, duration);
        }
        let pids: Vec<_> = cluster.list_nodes()?.iter().filter_map(|node| node.pid).collect();
        let start_time = Instant::now() + duration / 2;
        let interval = start_time..start_time + duration;
        let (result, cpu_times) = std::thread::scope(|scope| {
            let sampler = scope.spawn(|| measure_cpu_times(&pids, &interval));
            (self.run_load(volumes, &interval, seed, has_tls), sampler.join().expect("the CPU sampler panicked"))
        });
        let (LoadResult { latencies, completed_count }, cpu_times) = (result?, cpu_times?);
        let request_count = completed_count as f64;
        let mut figures = Figures::default();
        match self {
            Self::Idle => {
                let max_cpu_time = cpu_times.into_iter().max().unwrap_or_default();
                figures.add_figure("max_cpu_ms_per_s", max_cpu_time.div_duration_f64(duration) * 1e3);
                return Ok(figures);
            }
            Self::ReadLatency | Self::WriteLatency | Self::SteadyWrite | Self::SteadyMixed => {
                figures.add_figure("p50_us", latencies.get_quantile_ms(0.5) * 1e3);
                figures.add_figure("p99_us", latencies.get_quantile_ms(0.99) * 1e3);
            }
            Self::SteadyDatabase | Self::BurstDatabase | Self::SmallServer => {
                figures.add_figure("iops", request_count / duration.as_secs_f64());
                figures.add_figure("write_p50_us", latencies.get_quantile_ms(0.5) * 1e3);
                figures.add_figure("write_p99_us", latencies.get_quantile_ms(0.99) * 1e3);
            }
            _ => figures.add_figure("iops", request_count / duration.as_secs_f64()),
        }
        figures.add_figure("cpu_us", cpu_times.iter().sum::<Duration>().as_secs_f64() * 1e6 / request_count);
        Ok(figures)
    }

    /// Returns a clone of `volume` for each connection. One thread cannot generate the data on time.
    fn build_database_load(
        self,
        volume: &CheckedVolume,
        seed: u64,
        has_tls: bool,
    ) -> (Vec<CheckedVolume>, LoadOptions) {
        let (rate, read_rate) = if self == Self::BurstDatabase { (80e3, 30e3) } else { (50e3, 25e3) };
        let connections = vec![volume.clone(); if has_tls { 1 } else { 2 }];
        (connections, build_uniform_load(rate, read_rate, DATABASE_REQUEST_BYTES, seed))
    }

    /// Runs until the end of `interval`, and returns what happened within it.
    fn run_load(
        self,
        volumes: &[CheckedVolume],
        interval: &Range<Instant>,
        seed: u64,
        has_tls: bool,
    ) -> Result<LoadResult> {
        let is_reading = matches!(
            self,
            Self::ReadLatency | Self::RandomRead | Self::LargeRead | Self::SkewedRead | Self::OneShardRead
        );
        let read_fraction = if is_reading { 1.0 } else { 0.0 };
        let pattern = AccessPattern::Random { exponent: 0.0 };
        let client = Client { volume: &volumes[0], read_fraction, length: 4096, pattern, depth: 1 };
        let options = LoadOptions {
            requests_per_second: Some(5000.0),
            read_fraction: 0.0,
            volume_skew: 1.0,
            block_skew: 0.9,
            seed,
            ..LoadOptions::default()
        };
        // A token admits one connection over TLS.
        let (small_client_count, large_client_count) = if has_tls { (1, 1) } else { (4, 2) };
        let clients = match self {
            Self::Idle => {
                let _connection = volumes[0].connect()?;
                sleep_until(interval.end);
                Vec::new()
            }
            Self::SteadyWrite => return run_open_loop(volumes, options, interval, None),
            Self::SteadyMixed => {
                let request_sizes = vec![(4 << 10, 90.0), (16 << 10, 8.0), (64 << 10, 2.0)];
                return run_open_loop(
                    volumes,
                    LoadOptions { read_fraction: 0.3, request_sizes, ..options },
                    interval,
                    None,
                );
            }
            Self::SteadyDatabase | Self::BurstDatabase | Self::RebuildDatabase => {
                let (connections, options) = self.build_database_load(&volumes[0], seed, has_tls);
                return run_open_loop(&connections, options, interval, Some(Operation::Write));
            }
            Self::SmallServer => {
                let options = build_uniform_load(180e3, 120e3, 4096, seed);
                return run_open_loop(volumes, options, interval, Some(Operation::Write));
            }
            Self::DeepDatabase => {
                let depth = 128 / small_client_count;
                vec![Client { read_fraction: 0.5, length: DATABASE_REQUEST_BYTES, depth, ..client }; small_client_count]
            }
            Self::ReadLatency | Self::WriteLatency => vec![client],
            Self::RandomRead | Self::RandomWrite => {
                vec![Client { depth: 128 / small_client_count, ..client }; small_client_count]
            }
            // One thread cannot check the data as fast as it arrives.
            Self::LargeRead => {
                vec![Client { length: 1 << 20, depth: 8 / large_client_count, ..client }; large_client_count]
            }
            Self::LargeWrite => {
                vec![Client { length: 1 << 20, pattern: AccessPattern::Sequential, depth: 8, ..client }]
            }
            Self::SkewedRead | Self::SkewedWrite | Self::OneShardRead | Self::OneShardWrite => {
                let pattern = AccessPattern::Random { exponent: options.block_skew };
                let shares = options.compute_volume_shares(volumes.len());
                let depths = shares.iter().map(|share| (share * SKEWED_DEPTH).round() as usize);
                volumes.iter().zip(depths).map(|(volume, depth)| Client { volume, pattern, depth, ..client }).collect()
            }
        };
        let latencies: Latencies =
            map_in_parallel(&clients, |client| client.run_requests(interval))?.into_iter().flatten().collect();
        Ok(LoadResult { completed_count: latencies.get_count(), latencies })
    }
}

fn build_uniform_load(requests_per_second: f64, reads_per_second: f64, length: u32, seed: u64) -> LoadOptions {
    LoadOptions {
        requests_per_second: Some(requests_per_second),
        read_fraction: reads_per_second / requests_per_second,
        request_sizes: vec![(length, 1.0)],
        alignment: length.into(),
        seed,
        ..LoadOptions::default()
    }
}

/// The latencies are those of the requests that are due in `interval`, and are a `timed_operation` unless that is `None`.
fn run_open_loop(
    volumes: &[CheckedVolume],
    options: LoadOptions,
    interval: &Range<Instant>,
    timed_operation: Option<Operation>,
) -> Result<LoadResult> {
    let load = Load::start(volumes, options)?;
    let origin = load.get_start_time();
    sleep_until(interval.end);
    let report = load.stop();
    report.check_no_errors()?;
    let timed_samples = report.iter_samples().filter(|sample| {
        interval.contains(&(origin + sample.intended_time))
            && timed_operation.is_none_or(|operation| operation == sample.request.operation)
    });
    let completed_samples = report
        .iter_samples()
        .filter(|sample| sample.outcome == Outcome::Succeeded && interval.contains(&(origin + sample.completion_time)));
    let latencies = timed_samples.map(|sample| sample.get_latency()).collect();
    Ok(LoadResult { latencies, completed_count: completed_samples.count() })
}

/// Returns the CPU time that each of `pids` uses in `interval`.
fn measure_cpu_times(pids: &[i32], interval: &Range<Instant>) -> Result<Vec<Duration>> {
    let read_cpu_times = |time| {
        sleep_until(time);
        pids.iter().map(|pid| read_cpu_time(&[*pid])).collect::<Result<Vec<_>>>()
    };
    let initial_times = read_cpu_times(interval.start)?;
    Ok(read_cpu_times(interval.end)?.into_iter().zip(initial_times).map(|(time, initial)| time - initial).collect())
}

fn sleep_until(time: Instant) {
    std::thread::sleep(time.saturating_duration_since(Instant::now()));
}
