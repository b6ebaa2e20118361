//! Throughput and memory of `tervol backup` with incompressible data, and the guest's write latency beside it.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytesize::ByteSize;

use crate::backup::TestRepository;
use crate::process::ChildGuard;
use crate::volume::Operation;
use crate::{Load, LoadOptions, LocalCluster};

#[derive(clap::Args)]
pub struct BackupArguments {
    #[arg(long, default_value = "4GiB")]
    data_size: ByteSize,
    /// Use MinIO, which must be on PATH, instead of a directory
    #[arg(long)]
    minio: bool,
    /// Of the guest's 4 KiB writes
    #[arg(long, default_value_t = 2000.0)]
    requests_per_second: f64,
    /// How often the guest runs alone and then beside a full backup
    #[arg(long, default_value_t = 3)]
    round_count: usize,
    /// Of the backups beside the guest
    #[arg(long, default_value = "unlimited")]
    max_rate: String,
}

/// Runs `tervol backup ARGUMENTS`, which transfers `data_bytes`, and prints its figures.
fn measure_command(cluster: &LocalCluster, label: &str, arguments: &str, data_bytes: u64) -> Result<Duration> {
    let start_time = Instant::now();
    let mut command = cluster.create_tervol_command();
    let mut child = ChildGuard::spawn(
        command.arg("backup").args(arguments.split(' ')).stdout(Stdio::null()).stderr(Stdio::piped()),
    )?;
    let stderr = child.stderr.take().expect("stderr is piped");
    let messages = std::thread::spawn(|| std::io::read_to_string(stderr));
    let mut peak_kib = 0;
    while child.try_wait()?.is_none() {
        let status = std::fs::read_to_string(format!("/proc/{}/status", child.id()))?;
        let value =
            status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse().ok());
        peak_kib = peak_kib.max(value.unwrap_or(0));
        std::thread::sleep(Duration::from_millis(5));
    }
    child.wait_for_success(Duration::from_secs(1)).with_context(|| format!("{label}: {:?}", messages.join()))?;
    let duration = start_time.elapsed();
    let (seconds, peak_mib) = (duration.as_secs_f64(), peak_kib / 1024);
    println!(
        "{label}: seconds={seconds:.2} mb_per_second={:.0} peak_mib={peak_mib}",
        data_bytes as f64 / 1e6 / seconds
    );
    Ok(duration)
}

pub fn run_benchmark(arguments: &BackupArguments) -> Result<()> {
    let data_bytes = arguments.data_size.0;
    let repository = TestRepository::new(arguments.minio)?;
    let cluster = repository.start_cluster(3)?;
    let _minio = arguments.minio.then(|| repository.start_minio(&cluster)).transpose()?;
    cluster.run_tervol(&["backup", "init"])?;
    let volumes = [cluster.create_volume("db", data_bytes)?];
    volumes[0].fill()?;
    let idle_duration = measure_command(&cluster, "idle_backup", "create db", data_bytes)?;
    let mut version = volumes[0].get_last_version();
    for seed in 0..arguments.round_count as u64 {
        let requests_per_second = Some(arguments.requests_per_second);
        let options =
            LoadOptions { requests_per_second, read_fraction: 0.0, block_skew: 0.9, seed, ..Default::default() };
        let load = Load::start(&volumes, options)?;
        std::thread::sleep(idle_duration.max(Duration::from_secs(3)));
        let backup_start = load.get_start_time().elapsed();
        version = volumes[0].get_last_version();
        let command = format!("create db --full --max-rate {}", arguments.max_rate);
        let duration = measure_command(&cluster, "loaded_backup", &command, data_bytes)?;
        let report = load.stop();
        report.check_no_errors()?;
        let [alone_ms, beside_ms] = [Duration::from_millis(500)..backup_start, backup_start..backup_start + duration]
            .map(|interval| report.volumes[0].collect_latencies(Operation::Write, &interval).get_quantile_ms(0.99));
        println!("  p99_alone_ms={alone_ms:.2} p99_beside_ms={beside_ms:.2} p99_ratio={:.2}", beside_ms / alone_ms);
        cluster.run_tervol(&["backup", "prune", "--keep-last", "1"])?;
    }
    measure_command(&cluster, "incremental", "create db --name last", volumes[0].count_bytes_written_after(version))?;
    measure_command(&cluster, "verify", "verify", data_bytes)?;
    measure_command(&cluster, "restore", "restore last copy", data_bytes)?;
    let image_path = cluster.get_scratch_directory().join("copy.raw");
    cluster.run_tervol(&["volume", "export", "copy", &image_path.to_string_lossy()])?;
    volumes[0].check_image(&image_path)?;
    cluster.close();
    Ok(())
}
