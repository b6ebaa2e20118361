//! Decides when background I/O may start, so that it does not delay the guests' WAL writes and reads.
//!
//! Bulk I/O follows one [`RateController`] per direction, because cloud disks limit reads and writes separately.
//! Writeback is spread over the time that the WAL leaves it.

use std::time::Duration;

use tervol_flow::{Pacer, RateController, RateLimit, Saturation, SharedRateController};
use tervol_protocol::Timestamp;

use crate::disk::{Direction, TransferCounts};

const MIN_BYTES_PER_SECOND: f64 = 2e6;
const MIN_REQUESTS_PER_SECOND: f64 = 100.0;
/// Covers the gaps between a lane's transfers. The scheduler bounds the depth.
const BULK_BURST_DURATION: Duration = Duration::from_millis(20);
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

/// The limits on the bulk I/O of one disk, by `Direction`.
#[derive(Clone)]
pub struct DiskLimits([SharedRateController<2>; 2]);

impl Default for DiskLimits {
    fn default() -> Self {
        Self(std::array::from_fn(|_| {
            let min_rates = [MIN_BYTES_PER_SECOND, MIN_REQUESTS_PER_SECOND];
            let limits = min_rates.map(|min_rate| RateLimit::new(min_rate, BULK_BURST_DURATION));
            SharedRateController::new(RateController::new(limits, Saturation::STALLS))
        }))
    }
}

struct DirectionPacer {
    /// Limits bytes and requests.
    controller: SharedRateController<2>,
    /// What `controller` has counted. It counts a bulk transfer just before the submission.
    recorded_costs: [u64; 2],
}

fn get_costs(counts: TransferCounts) -> [u64; 2] {
    [counts.byte_count, counts.request_count]
}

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

pub(crate) struct DiskPacer {
    /// By `Direction`.
    directions: [DirectionPacer; 2],
    writeback: Pacer,
    wal_rate: MovingRate,
    /// The rate of all writes except bulk transfers.
    write_rate: MovingRate,
}

impl Default for DiskPacer {
    fn default() -> Self {
        Self {
            directions: DiskLimits::default().0.map(|controller| DirectionPacer { controller, recorded_costs: [0; 2] }),
            writeback: Pacer::new(WRITEBACK_BURST_DURATION),
            wal_rate: MovingRate::default(),
            write_rate: MovingRate::default(),
        }
    }
}

impl DiskPacer {
    pub fn share_limits(&mut self, limits: &DiskLimits, shard: usize) {
        for (direction, controller) in self.directions.iter_mut().zip(&limits.0) {
            direction.controller = controller.create_handle(shard);
        }
    }

    /// Starts a bulk transfer, which the caller must submit at once, or returns when to try again.
    pub fn try_start_transfer(
        &mut self,
        now: Timestamp,
        direction: Direction,
        counts: TransferCounts,
        is_paced: bool,
    ) -> Result<(), Timestamp> {
        let DirectionPacer { controller, recorded_costs } = &mut self.directions[direction as usize];
        if is_paced {
            controller.request_start(now)?;
        }
        controller.modify_controller(now, |controller| {
            for (index, cost) in get_costs(counts).into_iter().enumerate() {
                controller.limits[index].record_bulk_transfer(now, cost);
                recorded_costs[index] += cost;
            }
        });
        Ok(())
    }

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

    /// Must be called after each batch of completions and of submissions. `submitted_counts` are by `Direction`.
    pub fn update_limits(&mut self, now: Timestamp, submitted_counts: [TransferCounts; 2]) {
        let [recorded_bytes, _] = self.directions[Direction::Write as usize].recorded_costs;
        let written_bytes = submitted_counts[Direction::Write as usize].byte_count.saturating_sub(recorded_bytes);
        if written_bytes > 0 {
            self.write_rate.record_bytes(now, written_bytes);
        }
        for (direction, counts) in self.directions.iter_mut().zip(submitted_counts) {
            for (index, cost) in get_costs(counts).into_iter().enumerate() {
                let other_cost = cost.saturating_sub(direction.recorded_costs[index]);
                if other_cost > 0 {
                    direction.controller.record_other_transfer(index, other_cost);
                    direction.recorded_costs[index] = cost;
                }
            }
            direction.controller.update_limits(now);
        }
    }

    pub fn record_wal_write(&mut self, byte_count: usize, start_time: Timestamp, now: Timestamp) {
        self.wal_rate.record_bytes(now, byte_count as u64);
        self.directions[Direction::Write as usize].controller.record_delay(now - start_time);
    }

    pub fn record_guest_read(&mut self, start_time: Timestamp, now: Timestamp) {
        self.directions[Direction::Read as usize].controller.record_delay(now - start_time);
    }
}
