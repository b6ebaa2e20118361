//! Runs the same fio workloads on Tervol, Ceph RBD and the roofline targets in turn, each on a new cluster.

mod ceph;
pub(crate) mod report;
mod roofline;
pub(crate) mod system;
pub(crate) mod usage;
pub(crate) mod workload;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::ValueEnum;

use self::ceph::Ceph;
use self::report::{Report, format_runs};
use self::roofline::{NullNbd, RawDisk, measure_round_trip};
use self::system::{System, Tervol};
use self::usage::Usage;
use self::workload::{FioSummary, VolumeSet, Workload, fill_targets};
use crate::process::{locate_binary, map_in_parallel};

/// Lets the deferred work of one workload end before the next starts. Its CPU time counts for the first.
const SETTLING_TIME: Duration = Duration::from_millis(500);
const WARMUP_DIVISOR: u32 = 3;
const PARALLEL_CREATION_COUNT: usize = 16;
/// RocksDB and the first writes to the sparse volume.
const OSD_OVERHEAD_BYTES: u64 = 2 << 30;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum SystemKind {
    Tervol,
    /// Tervol with a metadata cache for 1% of one volume set's table and the table merges of a 500 GiB volume, on the random workloads
    SmallCache,
    Ceph,
    Disk,
    NullNbd,
}

#[derive(clap::Args)]
pub struct CompareArguments {
    #[arg(long, value_delimiter = ',', default_value = "tervol,small-cache,ceph,disk,null-nbd")]
    systems: Vec<SystemKind>,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    workloads: Vec<Workload>,
    /// Builds of `tervol` to compare, each labeled by its file name [default: this build]
    #[arg(long, value_delimiter = ',')]
    binaries: Vec<PathBuf>,
    /// Runs per system. The systems alternate
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Duration of each workload. Pure reads and `write-latency` run for a third of it
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// A write workload is extended until it has filled Tervol's WAL this many times, after a warmup that fills it once
    #[arg(long, default_value_t = 3)]
    wal_turns: u32,
    /// A line for the configuration of Tervol's servers, such as 'hedged_read_percent = 0'; repeatable
    #[arg(long)]
    server_setting: Vec<String>,
    /// Total size of each set of prefilled volumes
    #[arg(long, default_value = "1GiB")]
    size: ByteSize,
}

pub fn run_comparison(mut arguments: CompareArguments) -> Result<()> {
    if arguments.workloads.is_empty() {
        arguments.workloads = Workload::value_variants().to_vec();
    }
    arguments.workloads.sort_unstable();
    if arguments.binaries.is_empty()
        && arguments.systems.iter().any(|kind| matches!(kind, SystemKind::Tervol | SystemKind::SmallCache))
    {
        arguments.binaries.push(locate_binary()?);
    }
    let mut results = Report::default();
    let mut round_trips = Vec::new();
    for _ in 0..arguments.runs {
        let mut measure = |label: &str, system: &dyn System| {
            measure_system(&arguments, label, system, &mut results).with_context(|| format!("system={label} failed"))
        };
        for kind in &arguments.systems {
            match kind {
                SystemKind::Tervol => arguments.binaries.iter().try_for_each(|binary| {
                    measure(
                        &binary.file_name().unwrap_or_default().to_string_lossy(),
                        &Tervol::start(binary, &arguments.server_setting)?,
                    )
                }),
                SystemKind::SmallCache => measure(
                    "small-cache",
                    &Tervol::start_with_small_cache(
                        &arguments.binaries[0],
                        &arguments.server_setting,
                        arguments.size.0,
                    )?,
                ),
                SystemKind::Ceph => measure("ceph", &Ceph::start(3 * arguments.size.0 + OSD_OVERHEAD_BYTES)?),
                SystemKind::Disk => measure("disk", &RawDisk::start()?),
                SystemKind::NullNbd => measure("null-nbd", &NullNbd::start()?),
            }?;
        }
        round_trips.push(measure_round_trip(SETTLING_TIME)?.as_secs_f64() * 1e6);
    }
    print!("{results}");
    println!("tcp-round-trip p50_us: {}", format_runs(&round_trips));
    Ok(())
}

fn measure_system(arguments: &CompareArguments, label: &str, system: &dyn System, results: &mut Report) -> Result<()> {
    let mut volume_sets = BTreeMap::new();
    for &workload in arguments.workloads.iter().filter(|workload| system.supports_workload(**workload)) {
        let volume_set = workload.get_volume_set();
        let (volume_count, size_bytes) = volume_set.get_shape(arguments.size.0);
        let targets: &mut Vec<_> = volume_sets.entry(volume_set).or_default();
        if targets.is_empty() {
            let names: Vec<_> = (0..volume_count).map(|index| format!("{}-{index}", workload.get_name())).collect();
            for names in names.chunks(PARALLEL_CREATION_COUNT) {
                targets.extend(map_in_parallel(names, |name| system.create_volume(name, size_bytes))?);
            }
            if volume_set != VolumeSet::Sparse {
                fill_targets(system.create_fio_command(), targets, size_bytes)?;
                std::thread::sleep(SETTLING_TIME);
            }
        }
        let pids = system.list_pids()?;
        let wal_bytes = system.get_wal_bytes()?.filter(|_| workload.is_sustained());
        let run_fio = |duration| workload.run_fio(system.create_fio_command(), targets, size_bytes, duration);
        let mut duration = arguments.duration;
        if workload.is_sustained() {
            let turn_duration = warm_up(run_fio, duration / WARMUP_DIVISOR, wal_bytes.unwrap_or(0))?;
            duration = duration.max(turn_duration.mul_f64(1.1 * f64::from(arguments.wal_turns)));
        }
        let (summary, initial_usage, wal_turns) = loop {
            let initial_usage = Usage::read(&pids)?;
            let summary = run_fio(duration)?;
            std::thread::sleep(SETTLING_TIME);
            let wal_turns = wal_bytes.map(|wal_bytes| summary.written_block_bytes / wal_bytes as f64);
            match wal_turns.map(|turns| f64::from(arguments.wal_turns) / turns) {
                Some(factor) if factor > 1.0 => duration = duration.mul_f64(1.2 * factor),
                _ => break (summary, initial_usage, wal_turns),
            }
        };
        let mut metrics = select_metrics(workload, &summary);
        if !pids.is_empty() {
            metrics.extend(Usage::read(&pids)?.list_metrics(
                &initial_usage,
                summary.request_count,
                summary.written_block_bytes,
            ));
        }
        metrics.extend(wal_turns.map(|turns| ("wal_turns", turns)));
        for (metric, value) in metrics {
            eprintln!("{label} {} {metric}: {value:.0}", workload.get_name());
            results.add_value(workload, metric, label, value);
        }
    }
    Ok(())
}

/// Runs in steps of `step_duration` until `wal_bytes` are written, and returns the time of one such turn of the WAL. The
/// measurement then starts with as much deferred work as it leaves behind, and with none of the previous workload.
fn warm_up(
    run_fio: impl Fn(Duration) -> Result<FioSummary>,
    step_duration: Duration,
    wal_bytes: u64,
) -> Result<Duration> {
    let mut duration = Duration::ZERO;
    let mut written_bytes = 0.0;
    while written_bytes < wal_bytes.max(1) as f64 {
        written_bytes += run_fio(step_duration)?.written_block_bytes;
        duration += step_duration;
    }
    std::thread::sleep(SETTLING_TIME);
    Ok(duration.mul_f64(wal_bytes as f64 / written_bytes))
}

fn select_metrics(workload: Workload, summary: &FioSummary) -> Vec<(&'static str, f64)> {
    match workload {
        Workload::ReadLatency | Workload::WriteLatency => vec![("p50_us", summary.p50_us), ("p99_us", summary.p99_us)],
        Workload::SequentialRead | Workload::SequentialWrite | Workload::UnalignedWrite => {
            vec![("mb_per_s", summary.megabytes_per_second)]
        }
        _ => vec![("iops", summary.requests_per_second), ("p99_us", summary.p99_us)],
    }
}
