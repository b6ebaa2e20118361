//! Records what NBD clients send and receive, and checks the record offline against Tervol's promises.
//!
//! It shares no code with the harness library or the simulator, so that one mistake cannot hide a bug from all three.

mod admin;
mod content;
mod events;
mod history;
mod lifecycle;
mod recorder;
mod register;
mod report;
mod resources;
mod rounds;
mod snapshots;
mod workload;

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::events::Event;
use crate::history::History;

/// Record NBD histories and check them against Tervol's promises
#[derive(Parser)]
enum Command {
    /// Run a mixed load on one volume and append it to a history
    Record(rounds::RecordOptions),
    /// After a forced recovery, check that the volume holds a prefix of its history, and restart the history from it
    CheckRecovery(rounds::RecoveryOptions),
    /// Run that load while taking snapshots, cloning, rolling back, resizing and restoring streams, and check it
    CheckLifecycle(lifecycle::LifecycleOptions),
    /// Append a read of the whole volume to a history
    ReadBack {
        #[arg(long)]
        history: PathBuf,
        #[arg(long)]
        volume: String,
        #[arg(long)]
        socket: String,
    },
    /// Print the digest of an image from `tervol replica export`
    DigestImage { image: PathBuf },
    /// Check a history that ends with a read-back, and print a JSON report
    CheckHistory {
        #[arg(long)]
        history: PathBuf,
        /// The output of digest-image for each in-sync replica
        replica_digests: Vec<String>,
    },
    /// Check outputs of `tervol events --json` that together cover the whole log
    CheckEvents {
        #[arg(required = true)]
        listings: Vec<PathBuf>,
        /// Disks were corrupted, so a rebuild's digests may differ
        #[arg(long)]
        allow_corruption: bool,
    },
    /// Print a JSON line with the memory, descriptors, threads and disk space of a running node
    SampleResources(resources::SampleOptions),
    /// Summarize files of such lines by process, and fail if a resource keeps growing
    CheckGrowth {
        #[arg(required = true)]
        sample_files: Vec<PathBuf>,
        /// Processes that were sampled for less time are left out
        #[arg(long, default_value = "30m")]
        min_lifetime: humantime::Duration,
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Record(options) => rounds::record_load(&options)?,
        Command::CheckRecovery(options) => rounds::check_recovery(&options)?,
        Command::CheckLifecycle(options) => lifecycle::check_lifecycle(&options)?,
        Command::ReadBack { history, volume, socket } => recorder::record_read_back(&history, &volume, &socket)?,
        Command::DigestImage { image } => {
            let file = File::open(&image).with_context(|| format!("cannot open image={}", image.display()))?;
            println!("{}", blake3::Hasher::new().update_reader(file)?.finalize());
        }
        Command::CheckHistory { history, replica_digests } => {
            let report = report::check_history(&History::load(&history)?, &replica_digests);
            println!("{}", serde_json::to_string(&report)?);
            ensure!(report.violation_count == 0, "violation_count={}", report.violation_count);
        }
        Command::CheckEvents { listings, allow_corruption } => {
            let mut events = Vec::new();
            for path in listings {
                let describe_error = || format!("cannot load listing={}", path.display());
                let json = fs::read(&path).with_context(describe_error)?;
                events.extend(serde_json::from_slice::<Vec<Event>>(&json).with_context(describe_error)?);
            }
            println!("{}", serde_json::to_string(&events::check_events(events, allow_corruption)?)?);
        }
        Command::SampleResources(options) => println!("{}", serde_json::to_string(&resources::take_sample(options)?)?),
        Command::CheckGrowth { sample_files, min_lifetime } => {
            let mut samples = Vec::new();
            for path in sample_files {
                let describe_error = || format!("cannot load sample_file={}", path.display());
                for line in fs::read_to_string(&path).with_context(describe_error)?.lines() {
                    samples.push(serde_json::from_str(line).with_context(describe_error)?);
                }
            }
            let reports = resources::report_growth(samples, *min_lifetime)?;
            for report in &reports {
                println!("{}", serde_json::to_string(report)?);
            }
            ensure!(reports.iter().all(|report| report.growing_resources.is_empty()), "a resource keeps growing");
        }
    }
    Ok(())
}
