//! The highest rate that a path has been seen to deliver, and its round trip without a standing queue.
//!
//! Their product is what fills the path. Jitter and pauses raise it, because they lengthen some round trips. A standing queue
//! does not, because it lengthens all of them. Short probes find the rate, and a periodic drain finds the least round trip.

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
    /// In rounds.
    probe_interval: u32,
    /// The rate that the last successful probe found, or a lower one that has replaced it.
    probed_rate: f64,
    /// The current one, and the previous one.
    periods: [Period; 2],
    min_round_trip_time: Timestamp,
    jitter: JitterEstimator,
    delivery: Delivery,
}

impl PathModel {
    fn get_max_rate(&self) -> f64 {
        self.periods[0].max_rate.max(self.periods[1].max_rate)
    }

    /// Returns what the path delivers in `duration` at its highest rate.
    pub fn compute_delivered_bytes(&self, duration: Duration) -> f64 {
        self.get_max_rate() * duration.as_secs_f64()
    }

    pub fn get_min_round_trip(&self) -> Duration {
        self.periods.iter().filter_map(|period| period.min_round_trip).min().unwrap_or_default()
    }

    /// Returns the mean that round trips would have without a standing queue.
    pub fn get_round_trip(&self) -> Duration {
        self.get_min_round_trip() + self.jitter.find_duration().unwrap_or_default()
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

    pub fn record_receipt(&mut self, now: Timestamp, mark: SendMark, byte_count: u64, round_trip: Duration, may_probe: bool) {
        let SendMark { send_time, delivery: start } = mark;
        self.delivery = Delivery { byte_count: self.delivery.byte_count + byte_count, send_time, receipt_time: now };
        // Receipts that arrive together do not raise the rate above that at which their chunks left.
        let duration = (now - start.receipt_time).max(send_time - start.send_time).max(Duration::from_micros(1));
        let rate = (self.delivery.byte_count - start.byte_count) as f64 / duration.as_secs_f64();
        let period = &mut self.periods[0];
        period.max_rate = period.max_rate.max(rate);
        if period.min_round_trip.is_none_or(|min_round_trip| round_trip < min_round_trip) {
            (period.min_round_trip, self.min_round_trip_time) = (Some(round_trip), now);
        }
        self.jitter.record_round_trip(now, round_trip);
        if send_time >= self.round_start_time {
            (self.round_count, self.round_start_time) = (self.round_count.saturating_add(1), now);
        }
        self.advance_phase(now, may_probe);
    }

    fn advance_phase(&mut self, now: Timestamp, may_probe: bool) {
        let period_duration = PERIOD_DURATION.max(MIN_PERIOD_ROUND_COUNT * self.get_min_round_trip());
        self.phase = match self.phase {
            Phase::Drain if self.round_count < DRAIN_ROUND_COUNT || now - self.phase_start_time < DRAIN_DURATION => {
                return;
            }
            Phase::Drain => Phase::Steady,
            _ if may_probe && self.probe_interval > 0 && self.get_max_rate() > crate::knob!("GROWTH", MIN_RATE_GROWTH) * self.probed_rate => {
                self.probed_rate = self.get_max_rate();
                self.probe_interval = (self.probe_interval / crate::knob!("PRESET", 1000000.0) as u32).max(MIN_PROBE_INTERVAL);
                Phase::Probe
            }
            Phase::Probe if self.round_count > 0 => Phase::Steady,
            Phase::Steady if now - self.min_round_trip_time >= period_duration => {
                let max_rate = self.periods[0].max_rate.max(0.9 * self.periods[1].max_rate);
                self.periods = [Period::default(), Period { max_rate, ..self.periods[0] }];
                self.probed_rate = self.probed_rate.min(self.get_max_rate());
                self.probe_interval /= 4;
                Phase::Drain
            }
            Phase::Steady if may_probe && self.round_count >= self.probe_interval => {
                self.probed_rate = self.get_max_rate();
                self.probe_interval = self.probe_interval.saturating_mul(crate::knob!("PFACTOR", PROBE_INTERVAL_FACTOR as f64) as u32).max(MIN_PROBE_INTERVAL);
                Phase::Probe
            }
            Phase::Probe | Phase::Steady => return,
        };
        (self.phase_start_time, self.round_start_time, self.round_count) = (now, now, 0);
    }
}
