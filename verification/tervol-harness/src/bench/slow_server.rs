//! How soon a guest's latency recovers after one server becomes slow, and when that server's replica is replaced.

mod case;
pub mod noise;
mod testbed;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use self::case::{SlowRole, measure_case};
use self::testbed::ExternalTestbed;
pub use self::testbed::{LocalTestbed, SlowFault, Testbed};
use crate::figures::Figures;

const MAX_P99_RATIO: f64 = 2.0;

#[derive(Debug, clap::Args)]
pub struct SlowServerArguments {
    #[arg(long, value_delimiter = ',', default_value = "primary,backup,learner")]
    roles: Vec<SlowRole>,
    #[arg(long, value_delimiter = ',', default_value = "disk10,disk100,loss1,loss5,link100,processor")]
    faults: Vec<SlowFault>,
    /// 4 KiB requests per second, of which 30% are reads
    #[arg(long, default_value_t = 5000.0)]
    rate: f64,
    #[arg(long, default_value = "256MiB")]
    volume_size: ByteSize,
    /// From the fault until the volume must have three replicas on other servers
    #[arg(long, default_value = "120s", value_parser = humantime::parse_duration)]
    replacement_timeout: Duration,
    /// Use the empty cluster of TERVOL_CONFIG, which needs five servers. This program is run with a server's name and a
    /// fault, and later with the name and `none`
    #[arg(long)]
    fault_command: Option<PathBuf>,
}

/// Fails on a wrong block, an I/O error, or a slow replica that stays. Missed latency targets are only counted.
pub fn run_benchmark(arguments: &SlowServerArguments) -> Result<()> {
    let mut results = Vec::new();
    for &role in &arguments.roles {
        for &fault in &arguments.faults {
            let result = match &arguments.fault_command {
                Some(command) => measure_case(&mut ExternalTestbed::new(command), arguments, role, fault)?,
                None => {
                    let mut testbed = LocalTestbed::start(fault)?;
                    let result = measure_case(&mut testbed, arguments, role, fault)?;
                    testbed.close()?;
                    result
                }
            };
            println!("{role:?} {fault:?}: {result}");
            results.push(result);
        }
    }
    let unreplaced_count = results.iter().filter(|result| result.replacement_duration.is_none()).count();
    let mut figures = Figures::default();
    figures.add_figure("cases", results.len() as f64);
    figures.add_figure("p99_misses", results.iter().filter(|result| !result.is_p99_restored()).count() as f64);
    figures.add_figure("unreplaced_replicas", unreplaced_count as f64);
    print!("{figures}");
    ensure!(unreplaced_count == 0, "unreplaced_count={unreplaced_count} slow replicas outlasted --replacement-timeout");
    Ok(())
}
