//! Finds the limit of a throttled disk, and remembers it.
//!
//! Such a disk is fast until it has used its allowance, and then completes nothing until the next refill. Latency gives
//! no warning, so every search for the limit delays guests. Any earlier saturation reveals it for free.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::disk::TransferCounts;

/// A stall is at least this long a time without a completion while transfers are in flight.
const MIN_STALL: Duration = Duration::from_millis(10);
/// The unused allowance that a throttle is assumed to save up. It is exact for Linux control groups.
const THROTTLE_BURST: Duration = Duration::from_millis(100);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const HISTORY_DURATION: Duration = Duration::from_secs(3);
/// The disk is saturated if this many stalls take half of the history. One long stall may have any cause.
const MIN_SATURATION_STALL_COUNT: u64 = 12;
/// A single stall shows a limit if it exceeds the recent ones without bulk I/O by this factor.
const NOISE_FACTOR: f64 = 2.0;
const NOISE_HALF_LIFE_SECONDS: f64 = 30.0;
/// A limit is trusted until it has restricted transfers for this many times the stall that showed it.
const HOLD_FACTOR: u32 = 300;
const MAX_HOLD: Duration = Duration::from_secs(60);
/// Two measurements that differ by less than this fraction confirm each other, which extends the hold.
const TOLERANCE: f64 = 0.06;
/// After the hold the limit's logarithm grows by this much per second, and that growth by `GROWTH_ACCELERATION`.
const INITIAL_GROWTH: f64 = 0.02;
const GROWTH_ACCELERATION: f64 = 0.15;
/// A limit that has grown by this factor without a stall was wrong, or has been raised.
const MAX_GROWTH_FACTOR: f64 = 1.5;

#[derive(Clone, Copy, Default)]
struct Sample {
    time: Timestamp,
    completed_bytes: u64,
    stall_count: u64,
    stall_duration: Duration,
}

#[derive(Clone, Copy)]
struct Limit {
    measured_rate: f64,
    rate: f64,
    hold: Duration,
    remaining_hold: Duration,
    growth: f64,
}

impl Limit {
    fn new(rate: f64, hold: Duration) -> Self {
        let hold = hold.min(MAX_HOLD);
        Self { measured_rate: rate, rate, hold, remaining_hold: hold, growth: INITIAL_GROWTH }
    }
}

fn is_confirmed(rate: f64, earlier_rate: f64) -> bool {
    (rate / earlier_rate - 1.0).abs() < TOLERANCE
}

/// Watches the transfers of one direction.
#[derive(Default)]
pub(super) struct ThrottleDetector {
    totals: Sample,
    history: VecDeque<Sample>,
    /// Since when transfers have been in flight without a completion.
    wait_start_time: Option<Timestamp>,
    /// The longest time between two calls since then.
    longest_pause: Duration,
    call_time: Timestamp,
    completion_time: Timestamp,
    stall_end_time: Timestamp,
    /// The last one that a throttle may have caused.
    suspected_stall: Option<Stall>,
    /// The longest recent stall of only this direction without bulk I/O.
    noise_seconds: f64,
    limit: Option<Limit>,
}

/// What ended at the last call of [`ThrottleDetector::record_counts`].
#[derive(Clone, Copy)]
pub(super) struct Stall {
    start_time: Timestamp,
    duration: Duration,
    /// The process may not have been running for much of it.
    is_pause: bool,
    /// The rate of a throttle that would have caused it.
    implied_rate: f64,
}

impl ThrottleDetector {
    /// Returns the limit in bytes per second.
    pub fn get_limit(&self) -> Option<f64> {
        self.limit.map(|limit| limit.rate)
    }

    pub fn record_counts(&mut self, now: Timestamp, counts: TransferCounts) -> Option<Stall> {
        let has_completion = counts.completed_bytes > self.totals.completed_bytes;
        let pause = now - std::mem::replace(&mut self.call_time, now);
        self.longest_pause = self.wait_start_time.map_or(Duration::ZERO, |_| self.longest_pause.max(pause));
        let start_time = self.wait_start_time.filter(|time| has_completion && now - *time >= MIN_STALL);
        let stall = start_time.map(|start_time| Stall {
            start_time,
            duration: now - start_time,
            is_pause: 3 * self.longest_pause > now - start_time,
            implied_rate: self.compute_implied_rate(now),
        });
        if let Some(stall) = stall {
            self.totals.stall_count += 1;
            self.totals.stall_duration += stall.duration;
            self.stall_end_time = now;
        }
        if stall.is_some() || self.history.back().is_none_or(|last| now - last.time >= SAMPLE_INTERVAL) {
            self.history.push_back(Sample { time: now, ..self.totals });
            while self.history.pop_front_if(|first| now - first.time > HISTORY_DURATION).is_some() {}
        }
        if has_completion {
            (self.completion_time, self.wait_start_time, self.longest_pause) = (now, None, Duration::ZERO);
            self.totals.completed_bytes = counts.completed_bytes;
        }
        if counts.submitted_bytes > counts.completed_bytes {
            self.wait_start_time.get_or_insert(now);
        }
        stall
    }

    /// Returns the lowest rate of a throttle that would have admitted the history.
    fn compute_implied_rate(&self, now: Timestamp) -> f64 {
        let compute_rate = |sample: &Sample| {
            (self.totals.completed_bytes - sample.completed_bytes) as f64
                / (now - sample.time + THROTTLE_BURST).as_secs_f64()
        };
        self.history.iter().map(compute_rate).fold(0.0, f64::max)
    }

    /// Returns whether this direction made progress during the other's `stall`. A paused machine or a busy device stalls
    /// both.
    pub fn has_progressed_during(&self, stall: Stall) -> bool {
        !stall.is_pause
            && self.stall_end_time <= stall.start_time
            && self.completion_time > stall.start_time + stall.duration / 2
    }

    /// Returns whether `stall` shows a limit. `is_one_direction` is true if the other direction made progress during it.
    pub fn classify_stall(&mut self, stall: Stall, is_one_direction: bool, has_bulk_traffic: bool) -> bool {
        let first = self.history.front().copied().unwrap_or_default();
        if self.totals.stall_count - first.stall_count >= MIN_SATURATION_STALL_COUNT
            && self.totals.stall_duration - first.stall_duration >= HISTORY_DURATION / 2
        {
            (self.limit, self.noise_seconds) = (Some(Limit::new(stall.implied_rate, MAX_HOLD)), 0.0);
            return true;
        }
        if is_one_direction && !has_bulk_traffic {
            self.noise_seconds = self.noise_seconds.max(stall.duration.as_secs_f64());
        }
        if !is_one_direction || stall.duration.as_secs_f64() <= NOISE_FACTOR * self.noise_seconds {
            return false;
        }
        let hold = HOLD_FACTOR * stall.duration;
        let is_repeated = self.suspected_stall.replace(stall).is_some_and(|previous| {
            stall.start_time - previous.start_time < HISTORY_DURATION
                && is_confirmed(stall.implied_rate, previous.implied_rate)
        });
        match &mut self.limit {
            // A stall below the known limit has another cause, unless the limit has fallen. Then more follow.
            Some(limit) if !is_repeated && stall.implied_rate < (1.0 - TOLERANCE) * limit.measured_rate => false,
            Some(limit) if limit.remaining_hold > hold => {
                limit.remaining_hold -= hold;
                false
            }
            limit => {
                let confirmed = limit.filter(|limit| is_confirmed(stall.implied_rate, limit.measured_rate));
                *limit =
                    Some(Limit::new(stall.implied_rate, hold + confirmed.map_or(Duration::ZERO, |old| 4 * old.hold)));
                true
            }
        }
    }

    /// Starts the search from `rate`, unless a limit is known.
    pub fn suggest_limit(&mut self, rate: f64) {
        if self.limit.is_none_or(|limit| limit.remaining_hold.is_zero() && limit.rate == limit.measured_rate) {
            self.limit = Some(Limit::new(rate, Duration::ZERO));
        }
    }

    /// `is_restricted` is true if transfers ran at the limit.
    pub fn finish_interval(&mut self, elapsed: Duration, is_restricted: bool, has_bulk_traffic: bool) {
        let seconds = elapsed.as_secs_f64();
        if !has_bulk_traffic {
            self.noise_seconds *= (-seconds / NOISE_HALF_LIFE_SECONDS).exp2();
        }
        let Some(limit) = self.limit.as_mut().filter(|_| is_restricted) else { return };
        limit.remaining_hold = limit.remaining_hold.saturating_sub(elapsed);
        if limit.remaining_hold.is_zero() {
            limit.rate *= (limit.growth * seconds).exp();
            limit.growth *= (GROWTH_ACCELERATION * seconds).exp();
            self.limit.take_if(|limit| limit.rate > MAX_GROWTH_FACTOR * limit.measured_rate);
        }
    }
}
