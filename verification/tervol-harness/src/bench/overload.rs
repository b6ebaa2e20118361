//! Runs every combination of bottleneck, request size and overload factor, and compares the results with the targets.

mod case;

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

pub use self::case::{Bottleneck, OverloadCase, OverloadResult};
use crate::figures::Figures;

const MIN_UTILIZATION: f64 = 0.9;
const MAX_LIGHT_P99_MS: f64 = 100.0;

#[derive(Debug, clap::Args)]
pub struct OverloadArguments {
    #[arg(long, value_delimiter = ',', default_value = "server-links,gateway-link,disks")]
    bottlenecks: Vec<Bottleneck>,
    #[arg(long, value_delimiter = ',', default_value = "4KiB,64KiB,1MiB,32MiB")]
    request_sizes: Vec<ByteSize>,
    /// The offered load, as multiples of what the bottleneck carries
    #[arg(long, value_delimiter = ',', default_value = "2,10")]
    factors: Vec<f64>,
    /// Duration of each case
    #[arg(long, default_value = "75s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Bytes per second of each limited disk, or of each direction of each limited link
    #[arg(long, default_value = "25MB")]
    rate: ByteSize,
    /// The number of overloading volumes
    #[arg(long, default_value_t = 16)]
    volumes: usize,
    #[arg(long, default_value = "64MiB")]
    volume_size: ByteSize,
    /// Memory limit of each server and of the gateway
    #[arg(long, default_value = "1GiB")]
    memory_limit: ByteSize,
    #[arg(long, default_value = "256MiB")]
    wal_size: ByteSize,
    #[arg(long, default_value_t = 9000)]
    mtu: u32,
    /// Overload with reads instead of writes
    #[arg(long)]
    reads: bool,
    /// After each case, kill a server and keep the load until its replicas are rebuilt
    #[arg(long)]
    kill: bool,
}

/// Fails if load alone caused an eviction or an election. Other missed targets are only counted.
pub fn run_benchmark(arguments: &OverloadArguments) -> Result<()> {
    let mut results = Vec::new();
    for &bottleneck in &arguments.bottlenecks {
        for request_size in &arguments.request_sizes {
            for &factor in &arguments.factors {
                let case = OverloadCase {
                    bottleneck,
                    bytes_per_second: arguments.rate.0,
                    request_bytes: request_size.0.try_into()?,
                    is_reading: arguments.reads,
                    factor,
                    volume_count: arguments.volumes,
                    volume_bytes: arguments.volume_size.0,
                    memory_bytes: arguments.memory_limit.0,
                    wal_bytes: arguments.wal_size.0,
                    mtu: arguments.mtu,
                    duration: arguments.duration,
                    has_kill: arguments.kill,
                };
                let result = case.run_case()?;
                println!("{bottleneck:?} {request_size} {factor}x: {result}");
                results.push(result);
            }
        }
    }
    let count_cases = |is_missed: &dyn Fn(&&OverloadResult) -> bool| results.iter().filter(is_missed).count() as f64;
    let memory_mib = (arguments.memory_limit.0 >> 20) as f64;
    let false_failures: Vec<_> = results.iter().flat_map(|result| &result.false_failures).collect();
    let mut figures = Figures::default();
    figures.add_figure("cases", results.len() as f64);
    figures.add_figure("utilization_misses", count_cases(&|result| result.utilization < MIN_UTILIZATION));
    figures.add_figure("light_p99_misses", count_cases(&|result| result.light_p99_ms >= MAX_LIGHT_P99_MS));
    figures.add_figure(
        "memory_misses",
        count_cases(&|result| result.server_peak_mib.max(result.gateway_peak_mib) > memory_mib),
    );
    figures.add_figure("false_failures", false_failures.len() as f64);
    print!("{figures}");
    ensure!(false_failures.is_empty(), "overload removed a healthy replica or primary: {:?}", false_failures[0]);
    Ok(())
}
