//! End-to-end checks with the NBD tools that users run. The integration tests run them at a small size.

mod failover;
mod fio;
mod restart;
mod tools;

use anyhow::{Result, ensure};
use clap::ValueEnum;

pub use self::failover::{FailoverOptions, check_failover};
pub use self::restart::check_restart;
pub use self::tools::check_tools;
use crate::Role;
use crate::figures::Figures;

const GIB: u64 = 1 << 30;
const WRITES_PER_SECOND: u32 = 5000;
const THROTTLED_LINK_RATE: u64 = 25_000_000;
const MAX_STALL_MS: f64 = 5000.0;
const RESTART_COUNT: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Item {
    /// fio writes 5,000 random 4 KiB/s to a full 1 GiB volume while a replica's server is killed and replaced
    #[value(alias = "1")]
    Failover,
    /// The same with a 4 GiB volume and the spare server's link throttled to 25 MB/s
    #[value(alias = "2")]
    SlowRebuild,
    /// qemu-img, nbdcopy and nbdinfo work, and the three exported replicas are identical
    #[value(alias = "3")]
    Tools,
    /// All processes are killed under load and restarted; no acknowledged write is missing
    #[value(alias = "4")]
    Restart,
}

#[derive(Debug, clap::Args)]
pub struct AcceptanceArguments {
    /// The items to run, by name or number (default: all)
    items: Vec<Item>,
    /// The roles to kill in the failover items, each on a new cluster
    #[arg(long, default_value = "primary,backup", value_delimiter = ',')]
    fault_target: Vec<Role>,
}

pub fn run_items(arguments: &AcceptanceArguments) -> Result<()> {
    let items = if arguments.items.is_empty() { Item::value_variants() } else { &arguments.items };
    let mut figures = Figures::default();
    for item in items {
        eprintln!("Running {item:?}");
        let (prefix, item_figures) = match item {
            Item::Failover => ("failover_", check_each_fault_target(&arguments.fault_target, GIB, None)?),
            Item::SlowRebuild => {
                ("slow_rebuild_", check_each_fault_target(&arguments.fault_target, 4 * GIB, Some(THROTTLED_LINK_RATE))?)
            }
            Item::Tools => ("tools_", check_tools(GIB)?),
            Item::Restart => ("restart_", check_restart(GIB, WRITES_PER_SECOND, RESTART_COUNT)?),
        };
        figures.append_figures(prefix, item_figures);
    }
    print!("{figures}");
    Ok(())
}

fn check_each_fault_target(fault_targets: &[Role], size_bytes: u64, spare_link_rate: Option<u64>) -> Result<Figures> {
    let mut all_figures = Figures::default();
    for &fault_target in fault_targets {
        let options =
            FailoverOptions { size_bytes, writes_per_second: WRITES_PER_SECOND, spare_link_rate, fault_target };
        let figures = check_failover(&options)?;
        let is_stall_short = figures.get_figure("max_write_latency_ms").is_some_and(|latency| latency < MAX_STALL_MS);
        ensure!(is_stall_short, "a write took {MAX_STALL_MS} ms or more with {options:?}:\n{figures}");
        all_figures.append_figures(&format!("{fault_target:?}_").to_lowercase(), figures);
    }
    Ok(all_figures)
}
