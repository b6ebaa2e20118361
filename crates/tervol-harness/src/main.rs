//! Command line of the benchmarks and the acceptance checks.

use anyhow::Result;
use clap::Parser;
use tervol_harness::acceptance::{self, AcceptanceArguments};
use tervol_harness::bench::external::{self, ExternalArguments};
use tervol_harness::bench::main_job::{self, MainJobArguments};

/// Benchmarks and acceptance checks for Tervol. Results are printed last, as `name: number` lines.
#[derive(Parser)]
enum Arguments {
    /// Start a local cluster, fail a server under open-loop load, and measure latency until full redundancy
    MainJob(MainJobArguments),
    /// Run checked open-loop load against an existing cluster. This overwrites the given volumes
    Load(ExternalArguments),
    /// Check failover, rebuild, export and crash recovery with fio, qemu-img, nbdcopy and nbdinfo
    Acceptance(AcceptanceArguments),
}

fn main() -> Result<()> {
    match Arguments::parse() {
        Arguments::MainJob(arguments) => main_job::run_benchmark(&arguments),
        Arguments::Load(arguments) => external::run_load(&arguments),
        Arguments::Acceptance(arguments) => acceptance::run_items(&arguments),
    }
}
