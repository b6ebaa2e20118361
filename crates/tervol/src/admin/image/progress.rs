//! Runs a blocking transfer, with progress on stderr, until it ends or a signal arrives.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use indicatif::ProgressBar;
use tervol_nbd::client::NbdClient;

use crate::output::{create_progress_bar, format_bytes, print_line};
use crate::signals::defer_termination;

const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(5);

static IS_STDERR_RESERVED: AtomicBool = AtomicBool::new(false);

/// For an export to the standard output: suppresses progress lines if stderr is the same file, as under `nohup`.
pub fn reserve_standard_output() -> Result<()> {
    let (stdout, stderr) = (rustix::fs::fstat(io::stdout())?, rustix::fs::fstat(io::stderr())?);
    IS_STDERR_RESERVED.store((stdout.st_dev, stdout.st_ino) == (stderr.st_dev, stderr.st_ino), Ordering::Relaxed);
    Ok(())
}

/// Runs the blocking `transfer` with the export's URI and size. Shows its progress, and fails on a termination signal.
pub async fn run_transfer<Output: Send + 'static>(
    message: String,
    uri: String,
    transfer: impl FnOnce(&str, u64, &ProgressBar) -> Result<Output> + Send + 'static,
) -> Result<Output> {
    run_with_progress(message, move |bar| {
        // This connection holds one attachment throughout, so no other gateway can attach between two phases.
        let connection = NbdClient::connect(&uri)?;
        transfer(&uri, connection.get_size_bytes(), bar)
    })
    .await
}

/// Runs the blocking `job`. Shows its progress, and fails on a termination signal.
pub async fn run_with_progress<Output: Send + 'static>(
    message: String,
    job: impl FnOnce(&ProgressBar) -> Result<Output> + Send + 'static,
) -> Result<Output> {
    let bar = create_progress_bar(message);
    let task_bar = bar.clone();
    let task = run_interruptibly(move || job(&task_bar));
    let result = tokio::select! {
        result = task => result,
        never = log_progress(&bar) => match never {},
    };
    bar.finish_and_clear();
    result
}

/// Runs the blocking `job`, and fails on a termination signal.
pub async fn run_interruptibly<Output: Send + 'static>(
    job: impl FnOnce() -> Result<Output> + Send + 'static,
) -> Result<Output> {
    let termination = defer_termination()?;
    tokio::select! {
        biased;
        () = termination => bail!("the transfer was interrupted by a signal"),
        result = async { tokio::task::spawn_blocking(job).await } => result?,
    }
}

/// Without a terminal, progress is one line per interval.
async fn log_progress(bar: &ProgressBar) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(PROGRESS_LINE_INTERVAL).await;
        if bar.is_hidden() && !IS_STDERR_RESERVED.load(Ordering::Relaxed) {
            let [completed, total] = [bar.position(), bar.length().unwrap_or(0)].map(format_bytes);
            _ = writeln!(io::stderr(), "{}: {completed} of {total}", bar.message());
        }
    }
}

pub fn print_summary(action: String, size_bytes: u64, data_bytes: u64, start_time: Instant) -> Result<()> {
    let seconds = start_time.elapsed().as_secs_f64();
    let [size, data, rate] = [size_bytes, data_bytes, (data_bytes as f64 / seconds) as u64].map(format_bytes);
    print_line(format_args!("{action}: {size}, of which {data} is data, in {seconds:.1} s ({rate}/s)"))
}
