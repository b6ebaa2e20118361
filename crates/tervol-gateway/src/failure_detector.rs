//! Decides when the gateway reports a volume's primary to the controller.

use tervol_protocol::Timestamp;

use crate::timeouts::Timeouts;

/// After this many ping intervals without a request, only one in `IDLE_PING_STRIDE` has a ping, as long as the primary
/// answers. That saves its server most of the cost of an idle volume, and delays no request.
const IDLE_TICK_COUNT: u64 = 15;
const IDLE_PING_STRIDE: u64 = 20;

pub(crate) struct FailureDetector {
    timeouts: Timeouts,
    /// When the primary last showed that it is alive, moved forward by this process's own pauses.
    last_heard: Timestamp,
    /// When the primary's server last completed an operation of any volume, moved forward likewise.
    last_server_progress: Timestamp,
    /// Until then, a reset may be the primary's reaction to a pause of this process.
    pause_grace_end: Timestamp,
    /// The primary is new and has not answered yet, so the connection may be to an earlier process of its server.
    is_connection_untested: bool,
    /// Until then, the last completion has shown all that a `Pong` would.
    ping_needed_at: Timestamp,
    idle_tick_count: u64,
    is_ping_answered: bool,
    pub is_primary_suspected: bool,
    /// The primary refused a request, so a newer config may exist.
    pub is_config_suspected: bool,
}

impl FailureDetector {
    pub fn new(now: Timestamp, timeouts: Timeouts) -> Self {
        Self {
            timeouts,
            last_heard: now,
            last_server_progress: now,
            pause_grace_end: now,
            is_connection_untested: false,
            ping_needed_at: now,
            idle_tick_count: 0,
            is_ping_answered: false,
            is_primary_suspected: false,
            is_config_suspected: false,
        }
    }

    /// Volumes share a connection, so on a slow link a ping can wait behind the data of other volumes. Their
    /// completions therefore extend the timeout, up to `congestion_timeout`.
    pub fn get_silence_deadline(&self) -> Timestamp {
        let last_progress = if self.is_config_suspected { self.last_heard } else { self.last_server_progress };
        let deadline = self.last_heard.max(last_progress) + self.timeouts.failure_timeout;
        deadline.min(self.last_heard + self.timeouts.congestion_timeout)
    }

    pub fn record_liveness(&mut self, now: Timestamp) {
        self.last_heard = now;
        self.is_connection_untested = false;
        self.is_ping_answered = true;
        self.is_primary_suspected = false;
        self.is_config_suspected = false;
    }

    pub fn record_new_primary(&mut self, now: Timestamp) {
        self.record_liveness(now);
        self.is_connection_untested = true;
    }

    pub fn record_completion(&mut self, now: Timestamp) {
        self.record_liveness(now);
        self.ping_needed_at = now + self.timeouts.ping_interval / 2;
    }

    /// In a large fleet each ping is a packet of its own, because a gateway's volumes have distinct primaries.
    pub fn is_ping_needed(&self, now: Timestamp) -> bool {
        now >= self.ping_needed_at
    }

    pub fn record_server_progress(&mut self, time: Timestamp) {
        self.last_server_progress = self.last_server_progress.max(time);
    }

    pub fn record_activity(&mut self) {
        self.idle_tick_count = 0;
    }

    /// A tick that is far overdue shows that this process did not run, so it could not have heard the primary. Moves
    /// such a `next_tick` to `now`, so that a pause is discounted once.
    pub fn discount_pause(&mut self, now: Timestamp, next_tick: &mut Timestamp) {
        let delay = now - *next_tick;
        if delay > self.timeouts.ping_interval / 2 {
            self.last_heard = now.min(self.last_heard + delay);
            self.last_server_progress = now.min(self.last_server_progress + delay);
            self.pause_grace_end = now + self.timeouts.ping_interval;
            *next_tick = now;
        }
    }

    /// Returns whether a pause of this process or an old connection explains a reset. They explain only one: if the
    /// primary is dead, the reconnection is refused, and that is reported.
    pub fn take_reset_grace(&mut self, now: Timestamp) -> bool {
        (now < std::mem::take(&mut self.pause_grace_end)) | std::mem::take(&mut self.is_connection_untested)
    }

    /// Returns whether this tick must send an `Open` or a `Ping`.
    pub fn start_tick(&mut self, now: Timestamp, is_idle: bool) -> bool {
        self.idle_tick_count = if is_idle { self.idle_tick_count + 1 } else { 0 };
        if self.idle_tick_count > IDLE_TICK_COUNT
            && !self.idle_tick_count.is_multiple_of(IDLE_PING_STRIDE)
            && self.is_ping_answered
        {
            self.last_heard = now;
            return false;
        }
        self.is_ping_answered = false;
        true
    }
}
