//! Decides when the gateway reports a volume's primary to the controller.
//!
//! Whether the primary's server is alive is the `PeerMonitor`'s decision, for all its volumes. This adds what concerns
//! one stream: a reset, and a live server that refuses the volume or never answers for it.

use tervol_protocol::{PeerState, Timestamp};

use crate::timeouts::{MAX_PRECISE_VOLUME_COUNT, Timeouts};

/// After this many ping intervals without a request, only one in `IDLE_PING_STRIDE` has a ping, as long as the primary
/// answers. That saves its server most of the cost of an idle volume, and delays no request.
const IDLE_TICK_COUNT: u64 = 15;
const IDLE_PING_STRIDE: u64 = 20;

/// A suspicion that is being reported.
struct Report {
    is_provisional: bool,
    start_time: Timestamp,
    repeat_time: Timestamp,
}

pub(crate) struct FailureDetector {
    timeouts: Timeouts,
    /// When the primary last served the stream, moved forward by this process's own pauses.
    last_heard: Timestamp,
    /// Until then, the last completion has shown all that a `Pong` would.
    ping_needed_at: Timestamp,
    idle_tick_count: u64,
    is_ping_answered: bool,
    is_connection_reset: bool,
    /// When the primary began to refuse requests. A newer config may then exist.
    refusal_time: Option<Timestamp>,
    report: Option<Report>,
}

impl FailureDetector {
    pub fn new(now: Timestamp, timeouts: Timeouts) -> Self {
        Self {
            timeouts,
            last_heard: now,
            ping_needed_at: now,
            idle_tick_count: 0,
            is_ping_answered: false,
            is_connection_reset: false,
            refusal_time: None,
            report: None,
        }
    }

    pub fn is_ping_answered(&self) -> bool {
        self.is_ping_answered
    }

    pub fn is_config_suspected(&self) -> bool {
        self.refusal_time.is_some()
    }

    /// Set while the primary is suspected.
    pub fn find_next_report_time(&self) -> Option<Timestamp> {
        self.report.as_ref().map(|report| report.repeat_time)
    }

    pub fn record_liveness(&mut self, now: Timestamp) {
        self.last_heard = now;
        self.is_ping_answered = true;
        self.is_connection_reset = false;
        self.refusal_time = None;
        self.report = None;
    }

    pub fn record_completion(&mut self, now: Timestamp) {
        self.record_liveness(now);
        self.ping_needed_at = now + self.timeouts.ping_interval / 2;
    }

    pub fn record_reset(&mut self) {
        self.is_connection_reset = true;
    }

    pub fn record_refusal(&mut self, now: Timestamp) {
        self.is_ping_answered = true;
        self.refusal_time.get_or_insert(now);
    }

    /// In a large fleet each ping is a packet of its own, because a gateway's volumes have distinct primaries.
    pub fn is_ping_needed(&self, now: Timestamp) -> bool {
        now >= self.ping_needed_at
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
            self.refusal_time = self.refusal_time.map(|time| now.min(time + delay));
            *next_tick = now;
        }
    }

    /// Returns `is_provisional` of a `SuspectPrimary` that is due.
    pub fn poll_report(&mut self, now: Timestamp, server_state: PeerState, has_requests: bool) -> Option<bool> {
        let has_failed = server_state == PeerState::Silent
            || now - self.last_heard >= self.timeouts.stream_timeout
            || self.refusal_time.is_some_and(|time| now - time >= self.timeouts.failure_timeout);
        let is_suspected = has_failed || self.is_connection_reset || (server_state == PeerState::Late && has_requests);
        if !is_suspected {
            self.report = None;
            return None;
        }
        let is_provisional = !has_failed;
        let report = self.report.get_or_insert(Report { is_provisional, start_time: now, repeat_time: now });
        if now < report.repeat_time && report.is_provisional == is_provisional {
            return None;
        }
        report.is_provisional = is_provisional;
        report.repeat_time = now + self.timeouts.get_retry_delay(now - report.start_time);
        Some(is_provisional)
    }

    /// Returns whether this tick must send an `Open` or a `Ping`. The more attachments the core has, the sooner one is idle.
    pub fn start_tick(&mut self, now: Timestamp, is_idle: bool, volume_count: usize) -> bool {
        let min_tick_count =
            IDLE_TICK_COUNT * MAX_PRECISE_VOLUME_COUNT as u64 / volume_count.max(MAX_PRECISE_VOLUME_COUNT) as u64;
        self.idle_tick_count = if is_idle { self.idle_tick_count + 1 } else { 0 };
        if self.idle_tick_count > min_tick_count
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
