//! The nodes' structured log.

use std::io::IsTerminal;

use anyhow::{Result, bail};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

const LOG_QUEUE_CAPACITY: usize = 16_384;

/// Writes the log from another thread and drops lines when its queue is full, so a stalled stderr cannot stall the
/// node. Dropping the result flushes the queue.
pub fn start_logging() -> Result<WorkerGuard> {
    let queue = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(LOG_QUEUE_CAPACITY);
    let (writer, guard) = queue.finish(std::io::stderr());
    let filter = EnvFilter::try_from_env("TERVOL_LOG").unwrap_or_else(|_| "warn,tervol=info,openraft=error".into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    match std::env::var("TERVOL_LOG_FORMAT").as_deref() {
        Err(_) | Ok("text") => logger.with_ansi(std::io::stderr().is_terminal()).init(),
        Ok("json") => logger.json().flatten_event(true).init(),
        Ok(format) => bail!("TERVOL_LOG_FORMAT={format:?} is neither \"text\" nor \"json\""),
    }
    Ok(guard)
}
