//! The signals that end a process.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

pub const STOP_SIGNALS: [SignalKind; 2] = [SignalKind::terminate(), SignalKind::interrupt()];

/// For a command in the foreground: handles SIGTERM, SIGINT and SIGHUP.
pub fn watch_termination() -> Result<impl Future<Output = ()>> {
    watch_signals(&[STOP_SIGNALS.as_slice(), &[SignalKind::hangup()]].concat())
}

/// Handles `kinds` from now on. The returned future completes on the first of them.
pub fn watch_signals(kinds: &[SignalKind]) -> Result<impl Future<Output = ()> + use<>> {
    let mut signals = kinds.iter().copied().map(signal).collect::<Result<Vec<_>, _>>()?;
    Ok(async move { _ = futures::future::select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await })
}
