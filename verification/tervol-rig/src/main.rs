//! Measures what a rebuild costs guests and how long it takes. The method is in `docs/development/rig.md`.

mod binary;
mod bulk_traffic;
mod case;
mod config;
mod cores;
mod delay;
mod disk;
mod evaluation;
mod kernel_setting;
mod latency;
mod machines;
mod meter;
mod network;
mod periodic_load;
mod phase;
mod report;
mod run;
mod testbed;
mod time_limit;
mod time_table;
mod trace;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use clap::builder::PossibleValuesParser;

use crate::case::{Case, find_case, list_cases};
use crate::cores::{CoreAssignment, Cores};
use crate::kernel_setting::{KernelSetting, WORKER_MASK_PATH};
use crate::run::RunOptions;

/// Runs one rebuild benchmark on a temporary cluster, as root. A missed target is a result. An error reply, a wrong
/// block or a differing replica fails the command
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Arguments {
    #[command(subcommand)]
    subcommand: Option<Subcommand>,
    #[arg(required = true, value_parser = PossibleValuesParser::new(list_cases().iter().map(|case| case.name)))]
    case: Option<String>,
    /// Replaces the case's volume size
    #[arg(long)]
    volume_size: Option<ByteSize>,
    /// Replaces the case's duration of each phase before the rebuild
    #[arg(long, value_parser = humantime::parse_duration)]
    window: Option<Duration>,
    /// The rate per second that `single-loaded` reached. The target of `single-far` follows from it [default: that case's target]
    #[arg(long, value_name = "BYTES")]
    undelayed_rate: Option<ByteSize>,
    /// Append the result, as a line of JSON, to this file instead of printing it before the summary
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten)]
    options: RunOptions,
    #[arg(long, hide = true)]
    is_in_namespaces: bool,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Measure a storm on separate machines
    #[command(subcommand)]
    Machines(machines::MachinesCommand),
}

impl Arguments {
    fn build_case(&self) -> Result<Case> {
        let mut case = find_case(self.case.as_deref().expect("clap requires a case"));
        case.volume_bytes = self.volume_size.map_or(case.volume_bytes, |size| size.0);
        case.window = self.window.unwrap_or(case.window);
        if let Some(rate) = self.undelayed_rate {
            ensure!(case.tcp_rate_share.is_some(), "--undelayed-rate does not apply to case={}", case.name);
            case.targets.min_mb_per_second = case.tcp_rate_share.map(|share| share * rate.0 as f64 / 1e6);
        }
        let is_size_valid = case.volume_bytes > 0 && case.volume_bytes.is_multiple_of(1 << 20);
        ensure!(is_size_valid, "--volume-size={} is not a positive multiple of 1 MiB", case.volume_bytes);
        ensure!(case.window >= Duration::from_secs(1), "--window={:?} is below 1 s", case.window);
        Ok(case)
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(Subcommand::Machines(command)) = &arguments.subcommand {
        return machines::run_command(command);
    }
    let case = arguments.build_case()?;
    if !arguments.is_in_namespaces {
        ensure!(rustix::process::geteuid().is_root(), "the rig needs root for namespaces and loop devices");
        let cores = CoreAssignment::new(Cores::from_affinity()?, case.server_count, case.server_core_count);
        let override_mask = || KernelSetting::override_value(Path::new(WORKER_MASK_PATH), &cores.workers.format_mask());
        let worker_mask = (!arguments.options.shared_machine).then(override_mask).transpose();
        let worker_mask = worker_mask.context("cannot confine the kernel's workers: pass --shared-machine")?;
        worker_mask.iter().try_for_each(KernelSetting::retain_across_exec)?;
        // However the rig ends, the kernel then removes its processes, devices and mounts.
        let mut command = Command::new("unshare");
        command.args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]).arg(std::env::current_exe()?);
        command.arg("--is-in-namespaces").args(std::env::args_os().skip(1));
        command.env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default()));
        return Err(command.exec()).context("cannot run unshare: install util-linux");
    }
    let report = run::run_case(&case, &arguments.options)
        .inspect_err(|_| eprintln!("{}", testbed::read_log_warnings().unwrap_or_default()))?;
    match &arguments.json {
        Some(path) => report.append_json(path)?,
        None => println!("{}", serde_json::to_string(&report)?),
    }
    print!("{report}");
    Ok(())
}
