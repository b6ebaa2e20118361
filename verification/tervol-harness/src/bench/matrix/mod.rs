//! The rebuild benchmark on separate machines. `tervol-rig` shares its client and its datasets.

pub mod client;
mod cores;
pub mod dataset;
mod phases;
pub mod storm;

use std::fs::File;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use tervol_matrix::{LoadPattern, Phases, RunResult, workload};

use self::phases::Incident;
use crate::LoadOptions;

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
