//! Spreads writeback over the time that the WAL leaves it.

use std::time::Duration;

use tervol_flow::Pacer;
use tervol_protocol::Timestamp;

/// Covers the resolution of the event loop's timer.
const WRITEBACK_BURST_DURATION: Duration = Duration::from_millis(2);
/// A checkpoint round must write at most what the WAL received, and has until the WAL has received as much again.
const WRITEBACK_RATE_FACTOR: f64 = 1.5;
/// A learner's progress is durable only after a checkpoint, so a lower rate makes it copy more again after a crash.
const MIN_WRITEBACK_RATE: f64 = 24e6;
/// Writes that bypass the WAL wait for checkpoints to reuse space, and cause about 1% of their size in metadata.
const WRITEBACK_SHARE: f64 = 0.25;
/// The time constant of a [`MovingRate`].
const RATE_SECONDS: f64 = 0.4;

#[derive(Default)]
struct MovingRate {
    /// As of `update_time`.
    bytes_per_second: f64,
    update_time: Timestamp,
}

impl MovingRate {
    fn record_bytes(&mut self, now: Timestamp, byte_count: u64) {
        let decay = (-(now - self.update_time).as_secs_f64() / RATE_SECONDS).exp();
        self.bytes_per_second = decay * self.bytes_per_second + byte_count as f64 / RATE_SECONDS;
        self.update_time = now;
    }
}

pub(super) struct WritebackPacer {
    writeback: Pacer,
    wal_rate: MovingRate,
    /// The rate of all writes except bulk transfers.
    write_rate: MovingRate,
}

impl Default for WritebackPacer {
    fn default() -> Self {
        Self {
            writeback: Pacer::new(WRITEBACK_BURST_DURATION),
            wal_rate: MovingRate::default(),
            write_rate: MovingRate::default(),
        }
    }
}

impl WritebackPacer {
    /// Returns when a checkpoint's write may start.
    pub fn reserve_writeback(&mut self, now: Timestamp, byte_count: u64, is_paced: bool) -> Timestamp {
        if !is_paced {
            self.writeback.limit_ready_time(now);
            return now;
        }
        let start_time = self.writeback.get_ready_time();
        let rate = MIN_WRITEBACK_RATE
            .max(WRITEBACK_RATE_FACTOR * self.wal_rate.bytes_per_second)
            .max(WRITEBACK_SHARE * self.write_rate.bytes_per_second);
        self.writeback.charge_cost(now, byte_count, rate);
        start_time
    }

    pub fn record_write(&mut self, now: Timestamp, byte_count: usize) {
        self.write_rate.record_bytes(now, byte_count as u64);
    }

    pub fn record_wal_write(&mut self, now: Timestamp, byte_count: usize) {
        self.wal_rate.record_bytes(now, byte_count as u64);
        self.record_write(now, byte_count);
    }
}
