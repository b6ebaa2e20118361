//! The highest rate that a path has been seen to deliver, and its round trip without a standing queue.
//!
//! Their product is what fills the path. Jitter and pauses raise it, because they lengthen some round trips. A standing queue
//! does not, because it lengthens all of them. A periodic drain finds the least round trip. While the sender's delay rule
//! fails, short probes find the rate.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::jitter::JitterEstimator;

/// A period ends this long after its least round trip. The senders that share a queue find theirs while one of them drains,
/// so they drain together the next time.
const PERIOD_DURATION: Duration = Duration::from_secs(4);
/// Keeps the drains of a long path below 1% of its time.
const MIN_PERIOD_ROUND_COUNT: u32 = 500;
/// A drain reaches both, so that those of several senders overlap.
const DRAIN_DURATION: Duration = Duration::from_millis(10);
const DRAIN_ROUND_COUNT: u32 = 2;
/// A probe follows at once if the rate has grown by this factor.
const MIN_RATE_GROWTH: f64 = 1.25;
/// Otherwise the rounds between probes start at the first, and grow by the second. A delay can spoil any single probe.
const MIN_PROBE_INTERVAL: u32 = 2;
const PROBE_INTERVAL_FACTOR: u32 = 3;
/// A receipt has the inverse of this weight in the mean round trip.
const AVERAGED_RECEIPT_COUNT: u32 = 8;
const RATE_AVERAGING_DURATION: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Phase {
    /// The sender exceeds the known rate for one round.
    Probe,
    #[default]
    Steady,
    /// The sender keeps one chunk in flight.
    Drain,
}

/// The state of a path when a chunk left.
#[derive(Clone, Copy, Debug)]
pub struct SendMark {
    pub send_time: Timestamp,
    delivery: Delivery,
}

/// The total of the received bytes, and the times of the last chunk among them.
#[derive(Clone, Copy, Debug, Default)]
struct Delivery {
    byte_count: u64,
    send_time: Timestamp,
    receipt_time: Timestamp,
}

#[derive(Clone, Copy, Debug, Default)]
struct Period {
    /// Bytes per second.
    max_rate: f64,
    min_round_trip: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PathModel {
    pub phase: Phase,
    phase_start_time: Timestamp,
    /// Of the phase. A round ends with the receipt of a chunk that left during it.
    round_count: u32,
    round_start_time: Timestamp,
    /// A probe is a queue for the guests, so it is reserved for a window that cannot grow by itself.
    pub needs_probes: bool,
    /// In rounds.
    probe_interval: u32,
    /// The rate that the last successful probe found, or a lower one that has replaced it.
    probed_rate: f64,
    /// The current one, and the previous one.
    periods: [Period; 2],
    min_round_trip_time: Timestamp,
    jitter: JitterEstimator,
    /// In bytes per second. Unlike the highest rate, it includes the times without a chunk in flight.
    pub mean_rate: f64,
    last_receipt_time: Timestamp,
    pub mean_round_trip: Duration,
    delivery: Delivery,
}

impl PathModel {
    pub fn get_max_rate(&self) -> f64 {
        self.periods[0].max_rate.max(self.periods[1].max_rate)
    }

    /// Returns the bytes in flight that deliver the highest rate.
    pub fn compute_full_bytes(&self) -> f64 {
        self.get_max_rate() * self.get_round_trip().as_secs_f64()
    }

    pub fn get_min_round_trip(&self) -> Duration {
        self.periods.iter().filter_map(|period| period.min_round_trip).min().unwrap_or_default()
    }

    /// Returns the mean that round trips would have without a standing queue.
    pub fn get_round_trip(&self) -> Duration {
        self.get_min_round_trip() + self.find_jitter().unwrap_or_default()
    }

    pub fn find_jitter(&self) -> Option<Duration> {
        self.jitter.find_duration()
    }

    /// `is_idle` tells that no other chunk is in flight.
    pub fn record_send(&mut self, now: Timestamp, is_idle: bool) -> SendMark {
        if is_idle {
            (self.delivery.send_time, self.delivery.receipt_time) = (now, now);
        }
        SendMark { send_time: now, delivery: self.delivery }
    }

    pub fn record_receipt(&mut self, now: Timestamp, mark: SendMark, byte_count: u64, round_trip: Duration) {
        let SendMark { send_time, delivery: start } = mark;
        self.delivery = Delivery { byte_count: self.delivery.byte_count + byte_count, send_time, receipt_time: now };
        // Receipts that arrive together do not raise the rate above that at which their chunks left.
        let duration = (now - start.receipt_time).max(send_time - start.send_time).max(Duration::from_micros(1));
        let rate = (self.delivery.byte_count - start.byte_count) as f64 / duration.as_secs_f64();
        let elapsed = now - std::mem::replace(&mut self.last_receipt_time, now);
        self.mean_rate *= (-elapsed.div_duration_f64(RATE_AVERAGING_DURATION)).exp();
        self.mean_rate += byte_count as f64 / RATE_AVERAGING_DURATION.as_secs_f64();
        self.mean_round_trip =
            (self.mean_round_trip * (AVERAGED_RECEIPT_COUNT - 1) + round_trip) / AVERAGED_RECEIPT_COUNT;
        let period = &mut self.periods[0];
        period.max_rate = period.max_rate.max(rate);
        if period.min_round_trip.is_none_or(|min_round_trip| round_trip < min_round_trip) {
            (period.min_round_trip, self.min_round_trip_time) = (Some(round_trip), now);
        }
        self.jitter.record_round_trip(now, round_trip);
        if send_time >= self.round_start_time {
            (self.round_count, self.round_start_time) = (self.round_count.saturating_add(1), now);
        }
        self.advance_phase(now);
    }

    fn advance_phase(&mut self, now: Timestamp) {
        let period_duration = PERIOD_DURATION.max(MIN_PERIOD_ROUND_COUNT * self.get_min_round_trip());
        self.phase = match self.phase {
            Phase::Drain if self.round_count < DRAIN_ROUND_COUNT || now - self.phase_start_time < DRAIN_DURATION => {
                return;
            }
            Phase::Drain if self.needs_probes => Phase::Probe,
            Phase::Drain => Phase::Steady,
            _ if self.needs_probes && self.get_max_rate() > MIN_RATE_GROWTH * self.probed_rate => {
                (self.probed_rate, self.probe_interval) = (self.get_max_rate(), MIN_PROBE_INTERVAL);
                Phase::Probe
            }
            Phase::Probe if self.round_count > 0 => Phase::Steady,
            Phase::Steady if now - self.min_round_trip_time >= period_duration => {
                self.periods = [Period::default(), self.periods[0]];
                self.probed_rate = self.probed_rate.min(self.get_max_rate());
                Phase::Drain
            }
            Phase::Steady if self.needs_probes && self.round_count >= self.probe_interval => {
                self.probe_interval = self.probe_interval.saturating_mul(PROBE_INTERVAL_FACTOR);
                Phase::Probe
            }
            Phase::Probe | Phase::Steady => return,
        };
        (self.phase_start_time, self.round_start_time, self.round_count) = (now, now, 0);
    }
}
