//! The latency of a light volume while another one saturates the same servers, relative to its latency alone.

use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;

use crate::compare::workload::{FioTarget, Workload, fill_targets};
use crate::figures::Figures;
use crate::volume::Operation;
use crate::{CheckedVolume, ClusterOptions, Load, LoadOptions, LocalCluster, Role};

const HEAVY_VOLUME: &str = "heavy";
const LIGHT_VOLUME: &str = "light";
const LIGHT_BYTES: u64 = 256 << 20;
const HEALTH_TIMEOUT: Duration = Duration::from_secs(60);
/// Lets the servers finish the deferred work of earlier writes.
const SETTLING_DURATION: Duration = Duration::from_secs(3);
/// Covers the start and the exit of fio, during which the light volume is alone.
const MARGIN: Duration = Duration::from_millis(400);
const OPERATIONS: [(&str, Operation); 2] = [("read", Operation::Read), ("write", Operation::Write)];

#[derive(Debug, clap::Args)]
pub struct NeighborArguments {
    /// Duration of each measurement
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The light volume's 4 KiB requests per second, half of them reads
    #[arg(long, default_value_t = 1000.0)]
    rate: f64,
    #[arg(long, default_value = "1GiB")]
    heavy_size: ByteSize,
    #[arg(long, value_delimiter = ',', default_value = "random-read,sequential-read,random-write,sequential-write")]
    workloads: Vec<Workload>,
    /// The heavy volume's gateways. The light volume uses gateway-1
    #[arg(long, value_delimiter = ',', default_value = "gateway-1,gateway-2")]
    gateways: Vec<String>,
}

/// p50 and p99 in milliseconds, per entry of `OPERATIONS`.
type Quantiles = [[f64; 2]; 2];

/// Returns the light volume's latencies while `run_neighbor` runs.
fn measure_latencies<T>(
    light: &CheckedVolume,
    rate: f64,
    run_neighbor: impl FnOnce() -> Result<T>,
) -> Result<(Quantiles, T)> {
    let options = LoadOptions { requests_per_second: Some(rate), read_fraction: 0.5, ..LoadOptions::default() };
    let load = Load::start(std::slice::from_ref(light), options)?;
    let output = run_neighbor()?;
    let interval: Range<Duration> = MARGIN..load.get_start_time().elapsed().saturating_sub(MARGIN);
    let report = load.stop();
    report.check_no_errors()?;
    let latencies = OPERATIONS.map(|(_, operation)| report.volumes[0].collect_latencies(operation, &interval));
    Ok((latencies.map(|latencies| [0.5, 0.99].map(|quantile| latencies.get_quantile_ms(quantile))), output))
}

fn select_gateway(cluster: &LocalCluster, gateway: &str) -> Result<[FioTarget; 1]> {
    cluster.run_tervol(&["volume", "attach", HEAVY_VOLUME, "--gateway", gateway, "--force", "--allow-plain-name"])?;
    let uri = cluster.run_tervol(&["volume", "uri", HEAVY_VOLUME, "--gateway", gateway])?;
    Ok([vec!["--ioengine=nbd".into(), format!("--uri={}", uri.trim())]])
}

/// Both volumes have the same three servers and the same primary, which is the worst placement.
pub fn run_benchmark(arguments: &NeighborArguments) -> Result<()> {
    let extra_arguments = vec!["--gateways=2".into()];
    let cluster =
        LocalCluster::start(ClusterOptions { server_count: 3, extra_arguments, ..ClusterOptions::default() })?;
    let light = cluster.create_volume(LIGHT_VOLUME, LIGHT_BYTES)?;
    let heavy_bytes = arguments.heavy_size.0;
    cluster.create_volume(HEAVY_VOLUME, heavy_bytes)?;
    cluster.wait_until_healthy(HEAVY_VOLUME, HEALTH_TIMEOUT)?;
    cluster.run_tervol(&["volume", "set-primary", HEAVY_VOLUME, &cluster.find_server(LIGHT_VOLUME, Role::Primary)?])?;
    light.fill()?;
    fill_targets(Command::new("fio"), &select_gateway(&cluster, "gateway-1")?, heavy_bytes)?;
    let measure_baseline = || -> Result<Quantiles> {
        std::thread::sleep(SETTLING_DURATION);
        let wait = || {
            std::thread::sleep(arguments.duration);
            Ok(())
        };
        Ok(measure_latencies(&light, arguments.rate, wait)?.0)
    };

    let first_baseline = measure_baseline()?;
    let mut results = Vec::new();
    for workload in &arguments.workloads {
        let run_fio = |targets: &[FioTarget]| {
            let runtime = arguments.duration * workload.get_runtime_divisor();
            Ok(workload.run_fio(Command::new("fio"), targets, heavy_bytes, runtime)?.megabytes_per_second)
        };
        let solo_rate = run_fio(&select_gateway(&cluster, &arguments.gateways[0])?)?;
        std::thread::sleep(SETTLING_DURATION / 3);
        for gateway in &arguments.gateways {
            let targets = select_gateway(&cluster, gateway)?;
            let (quantiles, shared_rate) = measure_latencies(&light, arguments.rate, || run_fio(&targets))?;
            results.push((format!("{} on {gateway}", workload.get_name()), quantiles, solo_rate, shared_rate));
        }
    }
    let last_baseline = measure_baseline()?;
    light.read_back()?;

    println!("p50 and p99 in ms of reads and writes; ratios to the lower baseline; heavy MB/s alone and shared");
    println!("baselines: {first_baseline:.2?} {last_baseline:.2?}");
    let mut worst_ratios = [0.0_f64; 2];
    for (name, quantiles, solo_rate, shared_rate) in results {
        let ratios = [0, 1].map(|index| quantiles[index][1] / first_baseline[index][1].min(last_baseline[index][1]));
        worst_ratios = [0, 1].map(|index| worst_ratios[index].max(ratios[index]));
        println!("{name:29} {quantiles:.2?} {ratios:.1?} {solo_rate:.0} {shared_rate:.0}");
    }
    let mut figures = Figures::default();
    for ((name, _), ratio) in OPERATIONS.iter().zip(worst_ratios) {
        figures.add_figure(&format!("worst_{name}_p99_ratio"), ratio);
    }
    print!("{figures}");
    cluster.close();
    Ok(())
}
