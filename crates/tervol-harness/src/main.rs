//! Command line of the benchmarks and the acceptance checks.

use anyhow::Result;
use clap::Parser;
use tervol_harness::acceptance::{self, AcceptanceArguments};
use tervol_harness::bench::external::{self, ExternalArguments};
use tervol_harness::bench::main_job::{self, MainJobArguments};
use tervol_harness::bench::neighbor::{self, NeighborArguments};
use tervol_harness::bench::retention::{self, RetentionArguments};
use tervol_harness::bench::saturation::{self, SaturationArguments};
use tervol_harness::bench::snapshots::{self, SnapshotArguments};
use tervol_harness::command_times::{self, CommandTimesArguments};
use tervol_harness::compare::{self, CompareArguments};
use tervol_harness::scale_out::{self, ScaleOutCommand};
use tervol_harness::size_limits::{self, SizeExperiment};
use tervol_harness::soak::{self, SoakArguments};

/// Benchmarks and acceptance checks for Tervol. Results are printed last, as `name: number` lines.
#[derive(Parser)]
enum Arguments {
    /// Start a local cluster, fail a server under open-loop load, and measure latency until full redundancy
    MainJob(MainJobArguments),
    /// Measure how much a saturating volume raises the latency of a light one
    Neighbor(NeighborArguments),
    /// Measure what a rebuild sends and retains
    Retention(RetentionArguments),
    /// Run closed-loop load without a fault, and fail if it causes a failover, an eviction or a rebuild
    Saturation(SaturationArguments),
    /// Time snapshot operations and clones, and compare fio throughput with 100 snapshots and with none
    Snapshots(SnapshotArguments),
    /// Run checked open-loop load against an existing cluster. This overwrites the given volumes
    Load(ExternalArguments),
    /// Measure large volumes and full servers
    #[command(subcommand)]
    SizeLimits(SizeExperiment),
    /// Measure throughput, latency and recovery of a cluster on separate machines
    #[command(subcommand)]
    ScaleOut(ScaleOutCommand),
    /// Time each command of `tervol` with few and with many volumes
    CommandTimes(CommandTimesArguments),
    /// Run fio workloads on Tervol, Ceph RBD, the raw disk and a null NBD server in turn
    Compare(CompareArguments),
    /// Check failover, rebuild, export and crash recovery with fio, qemu-img, nbdcopy and nbdinfo
    Acceptance(AcceptanceArguments),
    /// Inject seeded random faults under load, and check for lost writes, stale reads and differing replicas
    Soak(SoakArguments),
}

fn main() -> Result<()> {
    match Arguments::parse() {
        Arguments::MainJob(arguments) => main_job::run_benchmark(&arguments),
        Arguments::Neighbor(arguments) => neighbor::run_benchmark(&arguments),
        Arguments::Retention(arguments) => retention::run_experiment(&arguments),
        Arguments::Saturation(arguments) => saturation::run_benchmark(&arguments),
        Arguments::Snapshots(arguments) => snapshots::run_benchmark(&arguments),
        Arguments::Load(arguments) => external::run_load(&arguments),
        Arguments::SizeLimits(experiment) => size_limits::run_experiment(&experiment),
        Arguments::ScaleOut(command) => scale_out::run_command_line(&command),
        Arguments::CommandTimes(arguments) => command_times::run_benchmark(&arguments),
        Arguments::Compare(arguments) => compare::run_comparison(arguments),
        Arguments::Acceptance(arguments) => acceptance::run_items(&arguments),
        Arguments::Soak(arguments) => soak::run_campaign(&arguments),
    }
}
