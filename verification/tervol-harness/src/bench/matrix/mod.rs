//! The main job under combinations of bottleneck, queue discipline, volume layout and load, with default settings.

pub mod client;
mod cores;
pub mod dataset;
mod limiter;
mod links;
mod local;
mod phases;
pub mod storm;

use std::fs::File;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tervol_matrix::{CaseSelection, LoadPattern, NAMED_CASES, Phases, RunResult, workload};

use self::phases::Incident;
use crate::LoadOptions;

#[derive(Debug, clap::Args)]
pub struct MatrixArguments {
    /// Print the named cases and exit
    #[arg(long)]
    list: bool,
    #[command(flatten)]
    selection: CaseSelection,
    /// Runs of each case
    #[arg(long, default_value = "1")]
    repeats: NonZeroUsize,
    /// Capacity of each limited resource, in bytes, operations or processor seconds per second [default: by bottleneck]
    #[arg(long)]
    capacity: Option<f64>,
    #[command(flatten)]
    run: RunArguments,
}

#[derive(Debug, clap::Args)]
struct RunArguments {
    /// The number of full or aged volumes. Thin volumes are four times as many
    #[arg(long, default_value = "24")]
    volumes: NonZeroUsize,
    #[arg(long, default_value = "96MiB")]
    volume_size: ByteSize,
    /// Nominal requests per second over all volumes, with Poisson arrivals
    #[arg(long, default_value_t = 3000.0)]
    rate: f64,
    /// The measured time without a fault, and that of the floor
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    window: Duration,
    /// A rebuild that takes longer is reported as unfinished
    #[arg(long, default_value = "150s", value_parser = humantime::parse_duration)]
    rebuild_timeout: Duration,
    /// Append each run to this file as a line of JSON, with every volume, resource and estimate
    #[arg(long)]
    json: Option<PathBuf>,
    /// Write the request times of each case's last run as CSV files into this directory
    #[arg(long)]
    samples_directory: Option<PathBuf>,
}

impl RunArguments {
    fn to_load_options(&self, pattern: LoadPattern) -> LoadOptions {
        LoadOptions {
            requests_per_second: Some(self.rate),
            pattern,
            read_fraction: workload::READ_FRACTION,
            volume_skew: workload::VOLUME_SKEW,
            block_skew: workload::BLOCK_SKEW,
            request_sizes: workload::REQUEST_SIZES.to_vec(),
            ..LoadOptions::default()
        }
    }

    fn write_samples(&self, case: &str, incident: &Incident) -> Result<()> {
        let Some(directory) = &self.samples_directory else { return Ok(()) };
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let Phases { no_fault, floor, rebuild } = &incident.phases;
        [("no-fault", no_fault), ("floor", floor), ("rebuild", rebuild)].iter().try_for_each(|(name, phase)| {
            super::workload::write_samples(&directory.join(format!("{case}-{name}.csv")), &phase.report)
        })
    }

    fn report_result(&self, result: &RunResult) -> Result<()> {
        println!("{}", result.format_row());
        let Some(path) = &self.json else { return Ok(()) };
        let line = serde_json::to_string(result)?;
        let file = File::options().create(true).append(true).open(path);
        file.and_then(|mut file| writeln!(file, "{line}"))
            .with_context(|| format!("cannot append to {}", path.display()))
    }
}

/// A missed target is a result. An error reply, a wrong block or a differing replica fails the command.
pub fn run_matrix(arguments: &MatrixArguments) -> Result<()> {
    if arguments.list {
        (1..).zip(NAMED_CASES).for_each(|(number, case)| println!("{number:2} {case}"));
        return Ok(());
    }
    ensure!(arguments.capacity.is_none_or(|capacity| capacity > 0.0), "--capacity must be positive");
    let cases = arguments.selection.list_cases()?;
    println!("{}", RunResult::TABLE_HEADER);
    let mut invalid_run_count = 0;
    for case in cases.repeat(arguments.repeats.get()) {
        match local::run_case(case, arguments.capacity, &arguments.run) {
            Ok(result) => arguments.run.report_result(&result)?,
            Err(error) => {
                println!("{case:35}| INVALID: {error:#}");
                invalid_run_count += 1;
            }
        }
    }
    ensure!(invalid_run_count == 0, "invalid_run_count={invalid_run_count}");
    Ok(())
}
