//! Measures the rate of a path with bursts, each of which starts when nothing is in flight.
//!
//! A delay shifts all receipts of a burst, but only the path's rate spreads them. So bursts double until their receipts
//! take a round trip to arrive. No delay can raise a result above twice the true rate.

use std::time::Duration;

use tervol_protocol::Timestamp;

const MIN_BURST_BYTES: u64 = 16 << 10;
/// A pause can spread the receipts of any burst, so a probe ends only after this many consecutive long ones.
const LONG_BURST_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, Default)]
struct Burst {
    start_time: Timestamp,
    sent_bytes: u64,
    received_bytes: u64,
    first_receipt_time: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RateProbe {
    pub burst_bytes: u64,
    burst: Burst,
    long_burst_count: u32,
    is_abandoned: bool,
}

impl RateProbe {
    pub fn new(burst_bytes: u64) -> Self {
        let burst_bytes = burst_bytes.clamp(MIN_BURST_BYTES, crate::PathWindow::MAX_SIZE_BYTES);
        Self { burst_bytes, burst: Burst::default(), long_burst_count: 0, is_abandoned: false }
    }

    pub fn is_finished(&self) -> bool {
        self.is_abandoned || self.long_burst_count >= tune!("P_STRIKES", 2.0) as u32
    }

    /// Returns whether a chunk may leave although others are in flight.
    pub fn is_burst_open(&self) -> bool {
        (1..self.burst_bytes).contains(&self.burst.sent_bytes)
    }

    pub fn record_send(&mut self, now: Timestamp, byte_count: u64) {
        // The sender has stopped waiting for the burst's receipts.
        self.is_abandoned |= self.burst.sent_bytes >= self.burst_bytes;
        if self.burst.sent_bytes == 0 {
            self.burst.start_time = now;
        }
        self.burst.sent_bytes += byte_count;
    }

    /// Returns bytes per second if the receipt is the last of a burst. `round_trip` is the path's usual one.
    pub fn record_receipt(
        &mut self,
        now: Timestamp,
        send_time: Timestamp,
        byte_count: u64,
        round_trip: Duration,
    ) -> Option<f64> {
        let burst = &mut self.burst;
        if burst.sent_bytes == 0 || send_time < burst.start_time {
            return None;
        }
        burst.received_bytes += byte_count;
        let first_receipt_time = *burst.first_receipt_time.get_or_insert(now);
        if burst.received_bytes < burst.sent_bytes.max(self.burst_bytes) {
            return None;
        }
        let Burst { start_time, received_bytes, .. } = std::mem::take(burst);
        let (first_round_trip, spread) = (first_receipt_time - start_time, now - first_receipt_time);
        if tune!("P_DEBUG", 0.0) > 0.0 { eprintln!("burst t={:.4} bytes={} first={first_round_trip:?} spread={spread:?} usual={round_trip:?}", now.0.as_secs_f64(), received_bytes >> 10); }
        if spread >= first_round_trip.mul_f64(tune!("P_FIRSTW", 0.0)).max(round_trip.mul_f64(tune!("P_USUALW", 1.0))) || self.burst_bytes == crate::PathWindow::MAX_SIZE_BYTES {
            self.long_burst_count += 1;
        } else {
            *self = Self::new(2 * self.burst_bytes);
        }
        Some(received_bytes as f64 / spread.max(first_round_trip).max(Duration::from_micros(1)).as_secs_f64())
    }
}
