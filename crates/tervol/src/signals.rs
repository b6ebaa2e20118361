//! The signals that end a process.

use std::sync::OnceLock;

use anyhow::Result;
use futures::future::{BoxFuture, FutureExt, Shared};
use tokio::signal::unix::{SignalKind, signal};

pub const STOP_SIGNALS: [SignalKind; 2] = [SignalKind::terminate(), SignalKind::interrupt()];

/// For a command in the foreground: handles SIGTERM, SIGINT, and SIGHUP unless that is ignored, as under `nohup`.
pub fn watch_termination() -> Result<impl Future<Output = ()>> {
    let hangup = (!is_hangup_ignored()).then(SignalKind::hangup);
    watch_signals(&[STOP_SIGNALS.as_slice(), hangup.as_slice()].concat())
}

/// Like [`watch_termination`], but the future also completes for a signal since the first call.
pub fn defer_termination() -> Result<impl Future<Output = ()>> {
    static TERMINATION: OnceLock<Shared<BoxFuture<'static, ()>>> = OnceLock::new();
    let termination = watch_termination()?;
    Ok(TERMINATION.get_or_init(|| termination.boxed().shared()).clone())
}

fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask & (1 << (SignalKind::hangup().as_raw_value() - 1)) != 0)
}

/// Handles `kinds` from now on. The returned future completes on the first of them.
pub fn watch_signals(kinds: &[SignalKind]) -> Result<impl Future<Output = ()> + use<>> {
    let mut signals = kinds.iter().copied().map(signal).collect::<Result<Vec<_>, _>>()?;
    Ok(async move { _ = futures::future::select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await })
}
