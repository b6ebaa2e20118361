//! Command line of the benchmarks and the acceptance checks.

use anyhow::Result;
use clap::Parser;
use tervol_harness::acceptance::{self, AcceptanceArguments};
use tervol_harness::bench::backup::{self, BackupArguments};
use tervol_harness::bench::cpu_cost::{self, CpuCostArguments};
use tervol_harness::bench::data_path::{self, DataPathArguments};
use tervol_harness::bench::external::{self, ExternalArguments};
use tervol_harness::bench::failover::{self, FailoverArguments};
use tervol_harness::bench::mass_start::{self, MassStartArguments};
use tervol_harness::bench::mirror::{self, MirrorArguments};
use tervol_harness::bench::neighbor::{self, NeighborArguments};
use tervol_harness::bench::overload::{self, OverloadArguments};
use tervol_harness::bench::replay::{self, ReplayArguments};
use tervol_harness::bench::restart::{self, RestartArguments};
use tervol_harness::bench::retention::{self, RetentionArguments};
use tervol_harness::bench::saturation::{self, SaturationArguments};
use tervol_harness::bench::scaling::{self, ScalingArguments};
use tervol_harness::bench::slow_server::noise::{self, NoiseArguments};
use tervol_harness::bench::slow_server::{self, SlowServerArguments};
use tervol_harness::bench::snapshots::{self, SnapshotArguments};
use tervol_harness::command_times::{self, CommandTimesArguments};
use tervol_harness::compare::{self, CompareArguments};
use tervol_harness::scale_out::{self, ScaleOutCommand};
use tervol_harness::size_limits::{self, SizeExperiment};
use tervol_harness::snapshot_groups::{self, GroupArguments};
use tervol_harness::soak::{self, SoakArguments};
use tervol_harness::space_churn::{self, SpaceChurnArguments};
use tervol_harness::upgrade::{self, UpgradeArguments};

/// Benchmarks and acceptance checks for Tervol. Results are printed last, as `name: number` lines.
#[derive(Parser)]
enum Arguments {
    /// Measure the stall when a primary is killed, paused or cut off, and the cost of false alarms
    Failover(FailoverArguments),
    /// Slow one server's disk, link or process, and measure when latency recovers and its replica is replaced
    SlowServer(SlowServerArguments),
    /// Run load beside bursts of other work, measure the cost of false alarms, and fail if data moves
    Noise(NoiseArguments),
    /// Measure the CPU time and the wake-ups per request of busy volumes, with their latency
    CpuCost(CpuCostArguments),
    /// Compare the latency, throughput and CPU cost of builds, with every read checked
    DataPath(DataPathArguments),
    /// Measure how much a saturating volume raises the latency of a light one
    Neighbor(NeighborArguments),
    /// Offer several times what links or disks carry, and measure throughput, fairness, memory and false failures
    Overload(OverloadArguments),
    /// Stop, kill and pause a server with many replicas, and measure the longest request and the time to health
    Restart(RestartArguments),
    /// Restart a server with filled volumes under load, and measure its replay, its verification and the guests' latency
    Replay(ReplayArguments),
    /// Boot many clones of one image at once, and measure the spread of their reads, false failures and a bystander
    MassStart(MassStartArguments),
    /// Measure the lag of mirrors of many busy volumes over a distant link, and the source's write latency
    Mirror(MirrorArguments),
    /// Measure what a rebuild sends and retains
    Retention(RetentionArguments),
    /// Run closed-loop load without a fault, and fail if it causes a failover, an eviction or a rebuild
    Saturation(SaturationArguments),
    /// Measure the most skewed 4 KiB writes and reads per second that three servers serve to many volumes
    Scaling(ScalingArguments),
    /// Measure the throughput and memory of backups and restores, and the guest's latency beside a backup
    Backup(BackupArguments),
    /// Time snapshot operations and clones, and compare fio throughput with 100 snapshots and with none
    Snapshots(SnapshotArguments),
    /// Check snapshot groups against dependent writes across volumes and gateways, and measure the pause
    SnapshotGroups(GroupArguments),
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
    /// Upgrade a cluster between two binaries under checked load, and print the longest wait of each step
    Upgrade(UpgradeArguments),
    /// Inject seeded random faults under load, and check for lost writes, stale reads and differing replicas
    Soak(SoakArguments),
    /// Write, trim, snapshot and clone on nearly full file systems, and fail on a guest error or too much dead space
    SpaceChurn(SpaceChurnArguments),
}

fn main() -> Result<()> {
    match Arguments::parse() {
        Arguments::Failover(arguments) => failover::run_benchmark(&arguments),
        Arguments::SlowServer(arguments) => slow_server::run_benchmark(&arguments),
        Arguments::Noise(arguments) => noise::run_benchmark(&arguments),
        Arguments::CpuCost(arguments) => cpu_cost::run_benchmark(&arguments),
        Arguments::DataPath(arguments) => data_path::run_benchmark(arguments),
        Arguments::Neighbor(arguments) => neighbor::run_benchmark(&arguments),
        Arguments::Overload(arguments) => overload::run_benchmark(&arguments),
        Arguments::Restart(arguments) => restart::run_benchmark(&arguments),
        Arguments::Replay(arguments) => replay::run_benchmark(&arguments),
        Arguments::MassStart(arguments) => mass_start::run_benchmark(&arguments),
        Arguments::Mirror(arguments) => mirror::run_benchmark(&arguments),
        Arguments::Retention(arguments) => retention::run_experiment(&arguments),
        Arguments::Saturation(arguments) => saturation::run_benchmark(&arguments),
        Arguments::Scaling(arguments) => scaling::run_benchmark(&arguments),
        Arguments::Backup(arguments) => backup::run_benchmark(&arguments),
        Arguments::Snapshots(arguments) => snapshots::run_benchmark(&arguments),
        Arguments::SnapshotGroups(arguments) => {
            snapshot_groups::check_groups(&arguments).map(|figures| print!("{figures}"))
        }
        Arguments::Load(arguments) => external::run_load(&arguments),
        Arguments::SizeLimits(experiment) => size_limits::run_experiment(&experiment),
        Arguments::ScaleOut(command) => scale_out::run_command_line(&command),
        Arguments::CommandTimes(arguments) => command_times::run_benchmark(&arguments),
        Arguments::Compare(arguments) => compare::run_comparison(arguments),
        Arguments::Upgrade(arguments) => upgrade::run_upgrade(&arguments),
        Arguments::Acceptance(arguments) => acceptance::run_items(&arguments),
        Arguments::SpaceChurn(arguments) => space_churn::run_benchmark(&arguments),
        Arguments::Soak(arguments) => soak::run_campaign(&arguments),
    }
}
