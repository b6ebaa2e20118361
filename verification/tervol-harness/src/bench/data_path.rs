//! The latency, throughput and CPU cost of the data path, for any builds in turn. Every read is checked.

mod closed_loop;
mod rebuild;
mod testbed;
mod tls_relay;
mod volume_condition;
mod workload;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use self::testbed::{DiskLayout, Testbed};
use self::volume_condition::VolumeCondition;
use self::workload::Workload;
use crate::CheckedVolume;
use crate::compare::report::{compute_median, format_runs};
use crate::figures::Figures;
use crate::process::{locate_binary, map_in_parallel};

#[derive(clap::Args)]
pub struct DataPathArguments {
    /// Builds of `tervol`, which alternate. Ratios are over the first [default: this build]
    #[arg(long, value_delimiter = ',')]
    binaries: Vec<PathBuf>,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    workloads: Vec<Workload>,
    /// Runs per build, each on new clusters
    #[arg(long, default_value_t = 3)]
    runs: u64,
    /// Duration of each measurement. A warmup of half that precedes it
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Total size of each cluster's volumes, which are prefilled. Each volume has at least 16 MiB
    #[arg(long, default_value = "2GiB")]
    size: ByteSize,
    /// Where the servers store their data. On one disk, the write workloads mostly measure that disk
    #[arg(long, default_value = "separate")]
    disks: DiskLayout,
    /// The state of the volumes before the workloads [default: cached, and written sequentially]
    #[arg(long, value_delimiter = ',')]
    conditions: Vec<VolumeCondition>,
    /// Take a snapshot of each volume before each workload
    #[arg(long)]
    snapshots: bool,
    /// Use NBD over TLS, through a relay whose latency is included. All builds must have `volume attach`
    #[arg(long)]
    tls: bool,
    /// A line for the configuration of the servers and the gateway, such as 'poll_duration = "0s"'; repeatable
    #[arg(long)]
    setting: Vec<toml::Table>,
    /// Like --setting, for the gateway alone
    #[arg(long)]
    gateway_setting: Vec<toml::Table>,
}

pub fn run_benchmark(mut arguments: DataPathArguments) -> Result<()> {
    if arguments.binaries.is_empty() {
        arguments.binaries.push(locate_binary()?);
    }
    if arguments.workloads.is_empty() {
        arguments.workloads = Workload::value_variants().to_vec();
    }
    arguments.workloads.sort_unstable();
    // The values of all runs, by workload, figure and binary.
    let mut results = BTreeMap::<(Workload, String), Vec<Vec<f64>>>::new();
    for seed in 0..arguments.runs {
        for workloads in arguments.workloads.chunk_by(|left, right| left.get_layout() == right.get_layout()) {
            for (index, binary) in arguments.binaries.iter().enumerate() {
                let all_figures = measure_cluster(&arguments, binary, workloads, seed)
                    .with_context(|| format!("binary={} failed", binary.display()))?;
                for (workload, figures) in workloads.iter().zip(all_figures) {
                    for (name, value) in figures.into_pairs() {
                        let runs = results.entry((*workload, name)).or_default();
                        runs.resize(arguments.binaries.len(), Vec::new());
                        runs[index].push(value);
                    }
                }
            }
        }
    }
    for ((workload, name), runs) in results {
        println!("{} {name}: {}", workload.get_name(), format_row(&runs));
    }
    Ok(())
}

/// All `workloads` have the same layout.
fn measure_cluster(
    arguments: &DataPathArguments,
    binary: &Path,
    workloads: &[Workload],
    seed: u64,
) -> Result<Vec<Figures>> {
    let layout = workloads[0].get_layout();
    let testbed = Testbed::start(arguments, binary, &layout)?;
    let (cluster, volume_count) = (&testbed.cluster, layout.volume_count);
    let size_bytes = (arguments.size.0 / volume_count).max(1).next_multiple_of(16 << 20);
    let create_volume = |index| cluster.create_volume(&format!("volume-{index}"), size_bytes);
    let mut volumes: Vec<_> = (0..volume_count).map(create_volume).collect::<Result<_>>()?;
    if arguments.tls {
        tls_relay::start_relay(cluster, &mut volumes)?;
    }
    map_in_parallel(&volumes, CheckedVolume::fill)?;
    for condition in &arguments.conditions {
        volumes.iter().try_for_each(|volume| condition.prepare_volume(cluster, volume))?;
    }
    // Placement cannot know which volumes will be busy.
    volumes.shuffle(&mut SmallRng::seed_from_u64(seed));
    let mut all_figures = Vec::new();
    for workload in workloads {
        let name = workload.get_name();
        for volume in volumes.iter().filter(|_| arguments.snapshots) {
            cluster.run_tervol(&["snapshot", "create", &format!("{}@{name}", volume.name)])?;
        }
        let figures = workload.measure_figures(cluster, &volumes, arguments.duration, seed, arguments.tls)?;
        eprintln!("{} {name}: {}", binary.display(), figures.to_string().replace('\n', " "));
        all_figures.push(figures);
    }
    map_in_parallel(&volumes, CheckedVolume::read_back)?;
    testbed.close();
    Ok(all_figures)
}

/// Lists the runs of each binary. Those after the first also get the ratio of the medians.
fn format_row(runs: &[Vec<f64>]) -> String {
    let format_cell = |values: &Vec<f64>| {
        format!(" | {} ({:.2}x)", format_runs(values), compute_median(values) / compute_median(&runs[0]))
    };
    format_runs(&runs[0]) + &runs[1..].iter().map(format_cell).collect::<String>()
}

#[cfg(test)]
mod tests {
    #[test]
    fn list_every_run_and_the_ratio_of_the_medians() {
        let runs = [vec![100.0, 400.0, 200.0], vec![500.0, 90.0, 600.0]];
        assert_eq!(super::format_row(&runs), "100 400 200 | 500 90 600 (2.50x)");
    }
}
