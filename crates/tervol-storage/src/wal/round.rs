//! Paces the WAL by the progress of the checkpoints that free it.

use std::ops::Range;
use std::time::Duration;

use tervol_protocol::Timestamp;

/// A round starts when this fraction of the WAL is used,
pub(super) const ROUND_START_FILL: f64 = 6.0 / 16.0;
/// and its writeback is due evenly over this range. The remainder of the ring takes the writes during its flushes.
const SCHEDULED_FILL: Range<f64> = 7.0 / 16.0..13.5 / 16.0;
/// Writers never wait for a round below this fraction.
const UNPACED_FILL: f64 = 9.0 / 16.0;
/// A round that makes no progress admits half of its allowance within this time.
const ROUND_ADMISSION_TIME: Duration = Duration::from_secs(4);

/// The used part of the ring.
#[derive(Clone, Copy)]
pub(super) struct RingExtent {
    pub tail: u64,
    pub head: u64,
    pub capacity_bytes: u64,
}

impl RingExtent {
    /// Returns the head at which `fraction` of the ring is used.
    pub fn get_fill_position(&self, fraction: f64) -> u64 {
        self.tail + (fraction * self.capacity_bytes as f64) as u64
    }
}

/// The checkpoints of all replicas that pin the WAL.
///
/// A round frees its space all at once, at its end. It starts at `ROUND_START_FILL`, and its writeback is unpaced only
/// while `is_late` is true, because each block that is overwritten meanwhile saves one request. If the disk is too slow
/// for that schedule, `get_head_limit` admits writes in proportion to the round's progress, so they do not stall until its end.
///
/// A replica whose checkpoint is running at the start needs a second one. If the first moves the tail, the round restarts for
/// the second, because the allowance of one round cannot last for two checkpoints of all writes.
pub(super) struct CheckpointRound {
    start_tail: u64,
    start_head: u64,
    start_time: Timestamp,
    block_count: usize,
    written_block_count: usize,
}

impl CheckpointRound {
    pub fn new(wal: RingExtent, start_time: Timestamp, block_count: usize) -> Self {
        Self { start_tail: wal.tail, start_head: wal.head, start_time, block_count, written_block_count: 0 }
    }

    /// A second checkpoint of the round starts, with `added_block_count` blocks that were written since the round's start. From
    /// `UNPACED_FILL` on, a new allowance would only fill the ring.
    pub fn restart_if_tail_moved(&mut self, wal: RingExtent, now: Timestamp, added_block_count: usize) {
        if wal.tail > self.start_tail && wal.head < wal.get_fill_position(UNPACED_FILL) {
            *self = Self::new(wal, now, self.block_count.saturating_sub(self.written_block_count) + added_block_count);
        }
    }

    pub fn record_progress(&mut self, block_count: usize) {
        self.written_block_count += block_count;
    }

    fn get_write_progress(&self) -> f64 {
        (self.written_block_count as f64 / self.block_count.max(1) as f64).min(1.0)
    }

    /// Returns whether the WAL has filled faster than the writeback has progressed.
    pub fn is_late(&self, wal: RingExtent) -> bool {
        let start_head = wal.get_fill_position(SCHEDULED_FILL.start);
        let end_head = wal.get_fill_position(SCHEDULED_FILL.end);
        wal.head > interpolate(self.start_head.clamp(start_head, end_head)..end_head, self.get_write_progress())
    }

    pub fn get_head_limit(&self, wal: RingExtent, now: Timestamp) -> u64 {
        // Time alone also admits writers, so that they keep moving during the final flush.
        let decay = 1.0 / (1.0 + (now - self.start_time).div_duration_f64(ROUND_ADMISSION_TIME));
        let progress = 1.0 - (1.0 - 0.9 * self.get_write_progress()) * decay;
        // Rounds that admit more than half of the ring would alternate with shorter ones.
        let end_limit = (self.start_head + wal.capacity_bytes / 16 * 9).min(wal.tail + wal.capacity_bytes);
        let start_limit = (self.start_head + wal.capacity_bytes / 32).max(wal.get_fill_position(UNPACED_FILL));
        interpolate(start_limit.min(end_limit)..end_limit, progress)
    }
}

fn interpolate(positions: Range<u64>, fraction: f64) -> u64 {
    positions.start + (fraction * (positions.end - positions.start) as f64) as u64
}
