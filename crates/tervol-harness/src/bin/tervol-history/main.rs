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
    Record(recorder::RecordOptions),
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
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Record(options) => recorder::record_load(&options)?,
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
        Command::CheckEvents { listings } => {
            let mut events = Vec::new();
            for path in listings {
                let describe_error = || format!("cannot load listing={}", path.display());
                let json = fs::read(&path).with_context(describe_error)?;
                events.extend(serde_json::from_slice::<Vec<Event>>(&json).with_context(describe_error)?);
            }
            println!("{}", serde_json::to_string(&events::check_events(events)?)?);
        }
    }
    Ok(())
}
