//! How long snapshot operations and clones take, and what 100 snapshots cost a guest.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;

use crate::compare::system::build_nbd_target;
use crate::compare::workload::{Workload, fill_targets};
use crate::figures::Figures;
use crate::process::map_in_parallel;
use crate::report::Latencies;
use crate::{ClusterOptions, Load, LoadOptions, LocalCluster};

const SNAPSHOT_COUNT: u64 = 100;
const CLONE_COUNT: usize = 100;

#[derive(Debug, clap::Args)]
pub struct SnapshotArguments {
    /// Size of each filled volume
    #[arg(long, default_value = "2GiB")]
    volume_size: ByteSize,
    /// Duration of each write run; a read run takes a third
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    runtime: Duration,
    /// Runs of each workload on each volume
    #[arg(long, default_value_t = 3)]
    rounds: u64,
}

pub fn run_benchmark(arguments: &SnapshotArguments) -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, ..ClusterOptions::default() })?;
    let mut figures = Figures::default();
    for (name, size_bytes, filled_bytes) in
        [("small", 16 << 20, 16 << 20), ("large", 16 << 40, arguments.volume_size.0)]
    {
        figures.append_figures(&format!("{name}_"), measure_operations(&cluster, name, size_bytes, filled_bytes)?);
    }
    figures.append_figures("", measure_throughput(&cluster, arguments)?);
    print!("{figures}");
    cluster.close();
    Ok(())
}

fn measure_duration<T>(action: impl FnOnce() -> Result<T>) -> Result<Duration> {
    let start_time = Instant::now();
    action().map(|_| start_time.elapsed())
}

fn add_durations(figures: &mut Figures, name: &str, durations: Vec<Duration>) {
    let latencies: Latencies = durations.into_iter().collect();
    figures.add_figure(&format!("{name}_p50_ms"), latencies.get_quantile_ms(0.5));
    figures.add_figure(&format!("{name}_max_ms"), latencies.get_quantile_ms(1.0));
}

/// Each duration is that of the whole command, from the start of its process.
fn measure_operations(cluster: &LocalCluster, name: &str, size_bytes: u64, filled_bytes: u64) -> Result<Figures> {
    cluster.run_tervol(&["volume", "create", name, "--size", &size_bytes.to_string()])?;
    let volume = crate::CheckedVolume::new(name, cluster.run_tervol(&["volume", "uri", name])?.trim(), filled_bytes);
    volume.fill()?;
    let time_command = |command: &str, indexes: std::ops::Range<u64>| -> Result<Vec<_>> {
        indexes
            .map(|index| measure_duration(|| cluster.run_tervol(&["snapshot", command, name, &index.to_string()])))
            .collect()
    };
    let mut figures = Figures::default();
    let options = LoadOptions { requests_per_second: Some(5000.0), read_fraction: 0.0, ..LoadOptions::default() };
    let load = Load::start(std::slice::from_ref(&volume), options)?;
    add_durations(&mut figures, "create", time_command("create", 0..250)?);
    add_durations(&mut figures, "delete", time_command("delete", 50..250)?);
    load.stop().check_no_errors()?;
    volume.read_back()?;
    add_durations(&mut figures, "rollback", time_command("rollback", 0..50)?);

    // A clone is usable once it has answered a write.
    let time_clone = |index: &usize| {
        let clone = format!("{name}-{index}");
        measure_duration(|| {
            cluster.run_tervol(&["volume", "clone", name, "0", &clone])?;
            Ok(cluster.connect_export(&clone)?.write_at(0, &[1; 4096])?)
        })
    };
    let indexes: Vec<_> = (0..CLONE_COUNT + 20).collect();
    add_durations(&mut figures, "clone", indexes[CLONE_COUNT..].iter().map(time_clone).collect::<Result<_>>()?);
    add_durations(&mut figures, "concurrent_clone", map_in_parallel(&indexes[..CLONE_COUNT], time_clone)?);
    cluster.run_tervol(&["volume", "verify", name])?;
    for volume in indexes.iter().map(|index| format!("{name}-{index}")).chain([name.to_owned()]) {
        crate::wait_until(crate::cluster::STEP_TIMEOUT, || {
            cluster.run_tervol(&["volume", "delete", &volume, "--with-snapshots", "--purge"])
        })?;
    }
    Ok(figures)
}

/// Two volumes get the same writes, and one a snapshot after each hundredth of them. Each write run on that volume
/// follows a new snapshot, and the deletion of the oldest, so it overwrites nothing in place at first.
fn measure_throughput(cluster: &LocalCluster, arguments: &SnapshotArguments) -> Result<Figures> {
    let size_bytes = arguments.volume_size.0;
    let names = ["plain", "layered"];
    let mut targets = Vec::new();
    let change_snapshot =
        |command, index: u64| cluster.run_tervol(&["snapshot", command, names[1], &index.to_string()]);
    for name in names {
        targets.push(build_nbd_target(&cluster.create_volume(name, size_bytes)?.uri));
    }
    fill_targets(Command::new("fio"), &targets, size_bytes)?;
    for index in 0..SNAPSHOT_COUNT {
        change_snapshot("create", index)?;
        // Each of the four jobs of each volume writes its share.
        let mut fio = Command::new("fio");
        fio.arg(format!("--io_size={}", size_bytes / SNAPSHOT_COUNT / 4));
        crate::compare::workload::run_jobs(fio, "rw=randwrite bs=4k iodepth=32 numjobs=4", &targets, size_bytes)?;
    }
    let mut figures = Figures::default();
    for workload in [Workload::RandomRead, Workload::RandomWrite] {
        let mut rates = [Vec::new(), Vec::new()];
        for (round, index) in (0..arguments.rounds).flat_map(|round| [(round, 0), (round, 1)]) {
            if (workload, index) == (Workload::RandomWrite, 1) {
                change_snapshot("delete", round)?;
                change_snapshot("create", SNAPSHOT_COUNT + round)?;
            }
            let summary =
                workload.run_fio(Command::new("fio"), &targets[index..=index], size_bytes, arguments.runtime)?;
            let name = format!("{}_{}_{round}_per_second", workload.get_name().replace('-', "_"), names[index]);
            figures.add_figure(&name, summary.requests_per_second.round());
            rates[index].push(summary.requests_per_second);
        }
        let [plain, layered] = rates.map(|rates| rates.iter().sum::<f64>());
        figures.add_figure(&format!("{}_ratio", workload.get_name().replace('-', "_")), layered / plain);
    }
    names.iter().try_for_each(|name| cluster.run_tervol(&["volume", "verify", name]).map(drop))?;
    Ok(figures)
}
