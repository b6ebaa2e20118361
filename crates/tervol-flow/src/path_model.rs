//! The highest rate that a path has been seen to deliver, and its round trip without a standing queue.
//!
//! Their product is what fills the path. Jitter and pauses raise it, because they lengthen some round trips. A standing queue
//! does not, because it lengthens all of them. A periodic drain finds the least round trip.

use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::jitter::JitterEstimator;

pub(crate) const MAX_WINDOW_BYTES: u64 = 8 << 20;
/// A period ends this long after its least round trip. The senders that share a queue find theirs while one of them drains,
/// so they drain together the next time.
const PERIOD_DURATION: Duration = Duration::from_secs(4);
/// Keeps the drains of a long path below 1% of its time.
const MIN_PERIOD_ROUND_COUNT: u32 = 500;
/// A drain reaches both, so that those of several senders overlap.
const DRAIN_DURATION: Duration = Duration::from_millis(10);
const DRAIN_ROUND_COUNT: u32 = 2;
/// A receipt has the inverse of this weight in the mean round trip.
const AVERAGED_RECEIPT_COUNT: u32 = 8;
const RATE_AVERAGING_DURATION: Duration = Duration::from_millis(50);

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
struct Drain {
    start_time: Timestamp,
    /// A round ends with the receipt of a chunk that left during it.
    round_count: u32,
    round_start_time: Timestamp,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PathModel {
    drain: Option<Drain>,
    /// In bytes per second: since `max_rate_time`, and in the interval before it.
    max_rates: [f64; 2],
    max_rate_time: Timestamp,
    /// Of the current period, and of the previous one.
    min_round_trips: [Option<Duration>; 2],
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
        self.max_rates[0].max(self.max_rates[1])
    }

    /// Must precede a search, so that a rate expires only after two of them have missed it.
    pub fn expire_max_rate(&mut self, now: Timestamp) {
        if now - self.max_rate_time >= PERIOD_DURATION {
            (self.max_rates, self.max_rate_time) = ([0.0, self.max_rates[0]], now);
        }
    }

    /// Returns the bytes in flight that deliver the highest rate.
    pub fn compute_full_bytes(&self) -> f64 {
        self.get_max_rate() * self.get_round_trip().as_secs_f64()
    }

    pub fn get_min_round_trip(&self) -> Duration {
        self.min_round_trips.into_iter().flatten().min().unwrap_or_default()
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
        self.max_rates[0] = self.max_rates[0].max(rate);
        if self.min_round_trips[0].is_none_or(|min_round_trip| round_trip < min_round_trip) {
            (self.min_round_trips[0], self.min_round_trip_time) = (Some(round_trip), now);
        }
        self.jitter.record_round_trip(now, round_trip);
        self.advance_drain(now, send_time);
    }

    /// Returns whether the sender must keep only one chunk in flight.
    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    fn advance_drain(&mut self, now: Timestamp, send_time: Timestamp) {
        let period_duration = PERIOD_DURATION.max(MIN_PERIOD_ROUND_COUNT * self.get_min_round_trip());
        if let Some(drain) = &mut self.drain {
            if send_time >= drain.round_start_time {
                (drain.round_count, drain.round_start_time) = (drain.round_count + 1, now);
            }
            self.drain
                .take_if(|drain| drain.round_count >= DRAIN_ROUND_COUNT && now - drain.start_time >= DRAIN_DURATION);
        } else if now - self.min_round_trip_time >= period_duration {
            self.min_round_trips = [None, self.min_round_trips[0]];
            self.drain = Some(Drain { start_time: now, round_count: 0, round_start_time: now });
        }
    }
}
