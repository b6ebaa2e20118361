//! A slow backup that no server can replace replays a backlog, instead of pacing the guest.
//!
//! Invariant: that lag stays below half of every limit whose excess evicts the backup, and below what it receives in
//! [`MAX_REPLAY_DURATION`]. A guest that reaches this bound is paced until the backup is current again.

use std::time::Duration;

use super::{FollowerLink, LinkState};
use crate::Context;
use crate::log::Log;
use crate::log::backlog::compute_backlog_limit;

/// After a failure of the other backup, the guest waits about this long for the replay.
const MAX_REPLAY_DURATION: Duration = Duration::from_secs(60);

impl FollowerLink {
    /// Raises the lag target of a backup that would otherwise pace the guest.
    pub fn extend_slow_replay(&mut self, log: &Log, context: &mut Context) {
        let lag_bytes = self.get_lag_bytes(log);
        let is_replay_possible = self.state == LinkState::Streaming && !self.is_absent() && !self.is_disk_full;
        if !is_replay_possible || lag_bytes <= self.get_lag_target_bytes() {
            return;
        }
        let now = context.server.now;
        let replay_duration = self.round_trip.mul_f64(lag_bytes as f64 / self.round_trip_bytes.max(1) as f64);
        if now >= self.slow_replay_retry_time
            && replay_duration < MAX_REPLAY_DURATION
            && lag_bytes + context.server.limits.window_bytes < compute_backlog_limit(context) / 2
            && context.server.can_double_backlogs
        {
            self.raise_replay_lag_target(log, context.server);
        } else {
            // A guest that is always faster gains nothing from the lag, so it must first go this long without pacing.
            self.slow_replay_retry_time = now + MAX_REPLAY_DURATION;
        }
    }
}
