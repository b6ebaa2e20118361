//! Writes, trims, snapshots and clones on nearly full disks, with each server's files compared to the referenced data.

mod family;
mod image;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tervol_protocol::SpaceUsage;

use self::family::{Family, FamilyCounts};
use self::image::Image;
use crate::cluster::STEP_TIMEOUT;
use crate::figures::Figures;
use crate::small_disk::SmallDisk;
use crate::{ClusterOptions, LocalCluster, wait_until};

const MIB: u64 = 1 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The volumes have this part of the referenced data. Snapshots and clones hold the rest.
const VOLUME_FRACTION: f64 = 0.85;
/// A server's replica files may have this many times the referenced data, plus one WAL.
const MAX_SPACE_FACTOR: f64 = 1.1;
const MAX_REPORT_ERROR_PERCENT: f64 = 5.0;

#[derive(Debug, clap::Args)]
pub struct SpaceChurnArguments {
    #[arg(long, default_value = "30min", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// The size of each of the three servers' file systems
    #[arg(long, default_value = "4GiB")]
    pub disk_size: ByteSize,
    #[arg(long, default_value = "64MiB")]
    pub wal_size: ByteSize,
    /// The shards of each server, over which the volumes are spread
    #[arg(long, default_value_t = 4)]
    pub shards: u8,
    /// Snapshots and clones are deleted while the referenced data and the WAL take more of the file system than this
    #[arg(long, default_value_t = 80, value_parser = clap::value_parser!(u64).range(1..100))]
    pub fill_percent: u64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    pub volumes: u64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

struct Sample {
    referenced_bytes: u64,
    /// The allocated bytes on the server with the largest replica files.
    allocated_bytes: u64,
}

pub fn run_benchmark(arguments: &SpaceChurnArguments) -> Result<()> {
    let figures = measure_churn(arguments)?;
    print!("{figures}");
    check_figures(&figures)
}

pub fn check_figures(figures: &Figures) -> Result<()> {
    ensure!(
        figures.get_figure("max_fraction_of_bound") <= Some(1.0),
        "the replica files exceeded their bound:\n{figures}"
    );
    Ok(())
}

/// Fails on any guest error and on wrong data.
pub fn measure_churn(arguments: &SpaceChurnArguments) -> Result<Figures> {
    let wal_bytes = arguments.wal_size.as_u64();
    let extra_arguments = vec![
        format!("--wal-size={wal_bytes}"),
        format!("--server-shards={}", arguments.shards),
        "--min-shard-replicas=1".into(),
    ];
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, extra_arguments, ..Default::default() })?;
    let disks = SmallDisk::mount_all(&cluster, arguments.disk_size.as_u64(), cluster.get_scratch_directory())?;
    let capacity_bytes = disks[0].get_capacity_bytes()?;
    let total_wal_bytes = disks[0].count_allocated_bytes("wal")?;
    let family_bytes =
        (capacity_bytes * arguments.fill_percent / 100).saturating_sub(total_wal_bytes) / arguments.volumes;
    let volume_bytes = (family_bytes as f64 * VOLUME_FRACTION) as u64 / MIB * MIB;
    let referenced_bytes: Vec<Arc<AtomicU64>> = (0..arguments.volumes).map(|_| Arc::default()).collect();
    let create_family = |index| {
        let image = Image::new(volume_bytes, referenced_bytes[index as usize].clone());
        Family::create(&cluster, format!("churn-{index}"), image, arguments.seed * arguments.volumes + index)
    };
    let mut families = (0..arguments.volumes).map(create_family).collect::<Result<Vec<_>>>()?;
    let samples = run_families(&mut families, &disks, &referenced_bytes, family_bytes, arguments.duration)?;
    let counts = families.iter().map(Family::verify_content).collect::<Result<Vec<_>>>()?;

    let mut figures = Figures::default();
    let sum_counts = |get_count: fn(&FamilyCounts) -> u64| counts.iter().map(get_count).sum::<u64>() as f64;
    figures.add_figure("written_mib", sum_counts(|counts| counts.written_bytes / MIB));
    figures.add_figure("snapshot_count", sum_counts(|counts| counts.snapshot_count));
    figures.add_figure("clone_count", sum_counts(|counts| counts.clone_count));
    figures.add_figure("rebuild_count", cluster.sum_counter("rebuilds_started")? as f64);
    let mut add_statistics = |name: &str, get_value: &dyn Fn(f64, f64) -> f64| {
        let values =
            samples.iter().map(|sample| get_value(sample.allocated_bytes as f64, sample.referenced_bytes as f64));
        figures.add_figure(&format!("mean_{name}"), values.clone().sum::<f64>() / samples.len() as f64);
        figures.add_figure(&format!("max_{name}"), values.fold(0.0, f64::max));
    };
    add_statistics("fill_percent", &|allocated, _| {
        100.0 * (allocated + total_wal_bytes as f64) / capacity_bytes as f64
    });
    add_statistics("files_per_referenced_byte", &|allocated, referenced| allocated / referenced);
    add_statistics("fraction_of_bound", &|allocated, referenced| {
        allocated / (MAX_SPACE_FACTOR * referenced + wal_bytes as f64)
    });
    for (name, error) in measure_report_errors(&cluster, &disks[0], sum_bytes(&referenced_bytes))? {
        figures.add_figure(name, error);
    }
    drop(families);
    cluster.stop_all_nodes()?;
    drop(disks);
    cluster.close();
    Ok(figures)
}

fn sum_bytes(counters: &[Arc<AtomicU64>]) -> u64 {
    counters.iter().map(|bytes| bytes.load(Ordering::Relaxed)).sum()
}

/// Waits until the first server's report is within `MAX_REPORT_ERROR_PERCENT` of `referenced_bytes` and of its `disk`.
fn measure_report_errors(
    cluster: &LocalCluster,
    disk: &SmallDisk,
    referenced_bytes: u64,
) -> Result<[(&'static str, f64); 2]> {
    let compute_error = |reported: u64, expected: u64| 100.0 * reported.abs_diff(expected) as f64 / expected as f64;
    wait_until(STEP_TIMEOUT, || {
        let mut servers: serde_json::Value = serde_json::from_str(&cluster.run_tervol(&["server", "list", "--json"])?)?;
        let usage: SpaceUsage = serde_json::from_value(servers[0]["usage"].take())?;
        let errors = [
            ("referenced_report_error_percent", compute_error(usage.get_referenced_bytes(), referenced_bytes)),
            ("total_report_error_percent", compute_error(usage.get_total_bytes(), disk.count_allocated_bytes("")?)),
        ];
        ensure!(errors.iter().all(|(_, error)| *error <= MAX_REPORT_ERROR_PERCENT), "errors={errors:?} in {usage:?}");
        Ok(errors)
    })
}

/// Runs each family in a thread, until `duration` has passed or one has failed.
fn run_families(
    families: &mut [Family],
    disks: &[SmallDisk],
    referenced_bytes: &[Arc<AtomicU64>],
    family_bytes: u64,
    duration: Duration,
) -> Result<Vec<Sample>> {
    let deadline = Instant::now() + duration;
    let has_failed = AtomicBool::new(false);
    let is_running = || Instant::now() < deadline && !has_failed.load(Ordering::Relaxed);
    let run_family = |family: &mut Family| {
        while is_running() {
            family.run_step(family_bytes).inspect_err(|_| has_failed.store(true, Ordering::Relaxed))?;
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = families.iter_mut().map(|family| scope.spawn(|| run_family(family))).collect();
        let mut samples = Vec::new();
        while is_running() {
            let sizes = disks.iter().map(|disk| disk.count_allocated_bytes("replica.")).collect::<Result<Vec<_>>>()?;
            let allocated_bytes = sizes.into_iter().max().unwrap_or(0);
            samples.push(Sample { referenced_bytes: sum_bytes(referenced_bytes), allocated_bytes });
            std::thread::sleep(SAMPLE_INTERVAL);
        }
        threads.into_iter().try_for_each(|thread| thread.join().expect("a family does not panic"))?;
        Ok(samples)
    })
}
