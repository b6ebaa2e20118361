//! Bounds a history: checks it, and then replaces it with the volume's content.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::admin::retry_until_success;
use crate::content::Run;
use crate::history::{Entry, History, Snapshot, get_time};
use crate::recorder::{LoadOptions, Recorder, read_export};
use crate::report::create_report;

#[derive(clap::Args)]
pub struct RecordOptions {
    /// The history's directory. The volume must be all zeros when it is created
    #[arg(long)]
    history: PathBuf,
    #[arg(long)]
    volume: String,
    /// A gateway's NBD socket. With GATEWAY=PATH, `tervol` commands take the volume for it. Several gateways do so in turn
    #[arg(long = "socket", required = true)]
    sockets: Vec<String>,
    /// At this interval, read the volume back, check the history, print a report and restart the history from that
    /// content. A violation ends the recording and keeps the history
    #[arg(long)]
    round_duration: Option<humantime::Duration>,
    #[command(flatten)]
    load: LoadOptions,
}

#[derive(clap::Args)]
pub struct RecoveryOptions {
    /// A history that was recorded without rounds, and whose recorder ended before the recovery was confirmed
    #[arg(long)]
    history: PathBuf,
    #[arg(long)]
    volume: String,
    #[arg(long)]
    socket: String,
    /// The recovered replica holds every write that was acknowledged more than this long ago
    #[arg(long)]
    max_loss_duration: humantime::Duration,
}

pub fn record_load(options: &RecordOptions) -> Result<()> {
    let RecordOptions { history, volume, sockets, round_duration, load } = options;
    let mut recorder = Recorder::create(history, volume, sockets.len(), load.allow_no_space)?;
    loop {
        let deadline = round_duration.map(|duration| Instant::now() + *duration);
        let is_stopped = || load.stop_file.exists() || deadline.is_some_and(|deadline| Instant::now() > deadline);
        recorder.run_load(volume, sockets, load, &is_stopped)?;
        if load.stop_file.exists() {
            return Ok(());
        }
        let content = recorder.codec.decode_read(0, &recorder.read_whole_volume(volume, &sockets[0])?);
        check_round(history)?;
        recorder = Recorder::create(history, volume, sockets.len(), load.allow_no_space)?;
        recorder.writer.restart_history(content)?;
    }
}

/// A recovered volume is the volume as after a power loss: like a snapshot, it holds a prefix of the log. The history
/// then restarts from it, so any later appearance of a lost write is a violation.
pub fn check_recovery(options: &RecoveryOptions) -> Result<()> {
    let RecoveryOptions { history, volume, socket, max_loss_duration } = options;
    let start_time = get_time().saturating_sub(Duration::as_nanos(max_loss_duration).try_into()?);
    let recorder = Recorder::create(history, volume, 1, false)?;
    let data = retry_until_success(|| Ok(read_export(volume, socket)?))?;
    let (id, content): (_, Vec<Run>) = (recorder.writer.allocate_ids(1).start, recorder.codec.decode_read(0, &data));
    let snapshot = Snapshot { id, start_time, end_time: get_time(), content: content.clone() };
    recorder.writer.append_entry(&Entry::Snapshot(snapshot))?;
    check_round(history)?;
    Recorder::create(history, volume, 1, false)?.writer.restart_history(content)
}

/// Prints the report of the history in `directory`, and fails if it has a violation.
pub fn check_round(directory: &Path) -> Result<()> {
    let report = create_report(&History::load(directory)?, Vec::new());
    println!("{}", serde_json::to_string(&report)?);
    ensure!(report.violation_count == 0, "history={} has violations", directory.display());
    Ok(())
}
