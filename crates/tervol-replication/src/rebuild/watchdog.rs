//! Measures the time since an activity last made progress, so that a timeout never ends one that is merely slow.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::ServerState;

/// Any change of a `Progress` value counts as progress.
pub(crate) struct Watchdog<Progress> {
    last_progress: Option<Progress>,
    progress_time: Timestamp,
}

impl<Progress: PartialEq> Watchdog<Progress> {
    pub fn new() -> Self {
        Self { last_progress: None, progress_time: Timestamp::default() }
    }

    /// `progress` is `None` while none is expected.
    pub fn record_progress(&mut self, now: Timestamp, progress: Option<Progress>) {
        if progress.is_none() || progress != self.last_progress {
            self.last_progress = progress;
            self.progress_time = now;
        }
    }

    pub fn is_expired(&self, server: &ServerState, timeout: Duration) -> bool {
        server.get_elapsed(self.progress_time) > timeout
    }
}
