//! What a path has been seen to deliver, and how long its round trip takes without a standing queue.
//!
//! No delay lowers their product, and no queue raises it: a queue adds nothing to the rate, and lengthens all round trips
//! of an interval alike. Each period drains the path to measure its round trip, and then probes for a higher rate.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// A period ends this long after its least round trip. The senders that share a queue find theirs while one of them drains,
/// so they drain together the next time.
const PERIOD_DURATION: Duration = Duration::from_secs(4);
/// Keeps drains and probes below 1% of the time on a long path.
const MIN_PERIOD_ROUND_COUNT: u32 = 500;
/// A drain reaches both, so that those of several senders overlap.
const DRAIN_DURATION: Duration = Duration::from_millis(10);
const DRAIN_ROUND_COUNT: u32 = 2;
/// A probe ends after this many rounds in which the rate has not grown by `MIN_PROBE_GROWTH`.
const PROBE_ROUND_COUNT: u32 = 3;
const MIN_PROBE_GROWTH: f64 = 1.25;
/// An interval reaches both.
const INTERVAL_DURATION: Duration = Duration::from_millis(50);
const INTERVAL_ROUND_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Phase {
    /// The sender keeps one chunk in flight.
    Drain,
    /// The sender tries a higher rate.
    Probe,
    Steady,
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

/// Measures time and rounds. A round ends with the receipt of a chunk that left during it.
#[derive(Clone, Copy, Debug, Default)]
struct Stopwatch {
    start_time: Timestamp,
    round_start_time: Timestamp,
    round_count: u32,
}

impl Stopwatch {
    fn new(now: Timestamp) -> Self {
        Self { start_time: now, round_start_time: now, round_count: 0 }
    }

    fn record_receipt(&mut self, now: Timestamp, send_time: Timestamp) {
        if send_time >= self.round_start_time {
            self.round_start_time = now;
            self.round_count = self.round_count.saturating_add(1);
        }
    }

    fn has_reached(&self, now: Timestamp, duration: Duration, round_count: u32) -> bool {
        now - self.start_time >= duration && self.round_count >= round_count
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Period {
    /// Bytes per second.
    max_rate: f64,
    min_round_trip: Option<Duration>,
}

/// How much the mean round trip exceeds the least one of the same interval.
#[derive(Clone, Copy, Debug, Default)]
struct Jitter {
    interval: Stopwatch,
    sample_count: u32,
    round_trip_sum: Duration,
    min_round_trip: Option<Duration>,
    /// Of the last intervals. Their median ignores the one in which a queue has formed.
    excesses: [Duration; 3],
    interval_count: u32,
    mean_round_trip: Duration,
}

impl Jitter {
    fn record_round_trip(&mut self, now: Timestamp, send_time: Timestamp, round_trip: Duration) {
        if self.sample_count == 0 {
            self.interval = Stopwatch::new(now);
        }
        self.interval.record_receipt(now, send_time);
        self.sample_count += 1;
        self.round_trip_sum += round_trip;
        let min_round_trip = *self.min_round_trip.insert(self.min_round_trip.unwrap_or(round_trip).min(round_trip));
        let excess = self.round_trip_sum / self.sample_count - min_round_trip;
        if self.interval.has_reached(now, Duration::from_millis((tune!("P_INT", 25.0) as u64) << self.interval_count.min(tune!("P_SHIFT", 3.0) as u32)), INTERVAL_ROUND_COUNT) {
            let excesses = [excess, self.excesses[0], self.excesses[1]];
            let excesses = if self.interval_count == 0 { [excess; 3] } else { excesses };
            *self = Self { excesses, mean_round_trip: excess + min_round_trip, interval_count: self.interval_count.saturating_add(1), ..Self::default() };
        }
    }

    fn get_duration(&self) -> Duration {
        let mut excesses = self.excesses;
        *excesses.select_nth_unstable(1).1
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct PathModel {
    pub phase: Phase,
    phase_stopwatch: Stopwatch,
    /// The rate when the last probe started.
    probed_rate: f64,
    /// The probes since the rate last grew.
    failed_probe_count: u32,
    /// The current one, and the previous one.
    periods: [Period; 2],
    min_round_trip_time: Timestamp,
    jitter: Jitter,
    delivery: Delivery,
}

impl Default for PathModel {
    fn default() -> Self {
        Self {
            phase: Phase::Probe,
            probed_rate: 0.0,
            failed_probe_count: 0,
            phase_stopwatch: Stopwatch::default(),
            periods: Default::default(),
            min_round_trip_time: Timestamp::default(),
            jitter: Jitter::default(),
            delivery: Delivery::default(),
        }
    }
}

impl PathModel {
    /// Returns bytes per second.
    pub fn get_max_rate(&self) -> f64 {
        self.periods[0].max_rate.max(self.periods[1].max_rate)
    }

    pub fn get_min_round_trip(&self) -> Duration {
        self.periods.iter().filter_map(|period| period.min_round_trip).min().unwrap_or_default()
    }

    /// Returns the mean that round trips would have without a standing queue.
    pub fn get_round_trip(&self) -> Duration {
        self.get_min_round_trip() + self.jitter.get_duration()
    }

    /// Returns the bandwidth-delay product.
    pub fn compute_pipe_bytes(&self) -> f64 {
        self.get_max_rate() * self.get_round_trip().as_secs_f64()
    }

    pub fn compute_probe_bytes(&self) -> f64 {
        self.get_max_rate() * self.get_round_trip().max(self.jitter.mean_round_trip.mul_f64(tune!("P_MU", 1.0))).as_secs_f64()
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
        let period = &mut self.periods[0];
        period.max_rate =
            period.max_rate.max((self.delivery.byte_count - start.byte_count) as f64 / duration.as_secs_f64());
        if period.min_round_trip.is_none_or(|min_round_trip| round_trip < min_round_trip) {
            (period.min_round_trip, self.min_round_trip_time) = (Some(round_trip), now);
        }
        if self.phase == Phase::Steady && send_time > self.phase_stopwatch.start_time || tune!("P_ALL", 0.0) > 0.0 {
            self.jitter.record_round_trip(now, send_time, round_trip);
        }
        self.phase_stopwatch.record_receipt(now, send_time);
        if let Some(phase) = self.find_next_phase(now) {
            (self.phase, self.phase_stopwatch) = (phase, Stopwatch::new(now));
            match phase {
                Phase::Drain => self.periods = [Period::default(), self.periods[0]],
                Phase::Probe => {
                    let has_grown = self.get_max_rate() > tune!("P_GROW", 1.25) * self.probed_rate;
                    self.failed_probe_count = if has_grown { 0 } else { self.failed_probe_count.saturating_add(1) };
                    if has_grown || self.get_max_rate() < self.probed_rate {
                        self.probed_rate = self.get_max_rate();
                    }
                }
                Phase::Steady => {}
            }
        }
    }

    fn find_next_phase(&self, now: Timestamp) -> Option<Phase> {
        match self.phase {
            Phase::Drain => self.phase_stopwatch.has_reached(now, DRAIN_DURATION, DRAIN_ROUND_COUNT).then_some(Phase::Probe),
            _ if self.get_max_rate() > tune!("P_GROW", 1.25) * self.probed_rate => Some(Phase::Probe),
            Phase::Steady if self.phase_stopwatch.has_reached(now, Duration::ZERO, (tune!("P_MININT", 4.0) * tune!("P_BACK", 3.0).powi(self.failed_probe_count.min(30) as i32)) as u32) => Some(Phase::Probe),
            Phase::Probe => (self.phase_stopwatch.round_count >= tune!("P_ROUNDS", 1.0) as u32).then_some(Phase::Steady),
            Phase::Steady => {
                let duration = Duration::from_secs_f64(tune!("P_PERIOD", 4.0)).max(MIN_PERIOD_ROUND_COUNT * self.get_min_round_trip());
                (now - self.min_round_trip_time >= duration).then_some(Phase::Drain)
            }
        }
    }
}
