//! Punches holes at a pace that guests do not notice.
//!
//! A file system that discards freed space can block the whole device during a punch, for a time that grows with the
//! hole's size. See `journal/disk-pacing.md`.

use std::cell::Cell;
use std::time::Duration;

use crate::engine::{Engine, TICK_INTERVAL};
use crate::{DiskOperation, FileName};

/// While a guest is active, all replicas together punch at most this much per tick.
pub(crate) const STEP_BYTES: u64 = 4 << 20;
/// A small hole costs as much as one of this size.
const MIN_PUNCH_COST_BYTES: u64 = STEP_BYTES / 8;
/// Deferrable holes are then also split until one call takes about this long.
const TARGET_DURATION: Duration = Duration::from_millis(1);
/// Calls of 256 KiB. The fixed cost dominates smaller ones.
const MAX_SPLIT_COUNT: u32 = 4;
/// The pause after calls that took `TARGET_DURATION` or longer is this many times their duration.
const PAUSE_FACTOR: u32 = 10;
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// Nothing is deferred once less than this fraction of the capacity is free.
const SCARCE_SPACE_DIVISOR: u64 = 10;

#[derive(Default)]
pub(crate) struct HolePuncher {
    step_lock: futures::lock::Mutex<()>,
    /// Separate, so that the pauses of deferrable punches hold up no others.
    call_lock: futures::lock::Mutex<()>,
    /// The cost and the duration of the calls since the last pause for each.
    punched_bytes: Cell<u64>,
    busy_duration: Cell<Duration>,
    /// How often `STEP_BYTES` is halved to get the size of one call.
    split_count: Cell<u32>,
}

impl HolePuncher {
    pub fn reset_budget(&self) {
        self.punched_bytes.set(0);
    }

    fn get_call_bytes(&self) -> u64 {
        STEP_BYTES >> self.split_count.get()
    }

    /// Returns the pause that is due after a call.
    fn record_call(&self, length: u64, duration: Duration) -> Option<Duration> {
        if duration > 2 * TARGET_DURATION {
            self.split_count.update(|count| MAX_SPLIT_COUNT.min(count + 1));
        } else if duration < TARGET_DURATION && length == self.get_call_bytes() {
            self.split_count.update(|count| count.saturating_sub(1));
        }
        self.busy_duration.update(|busy_duration| busy_duration + duration);
        (self.busy_duration.get() >= TARGET_DURATION).then(|| MAX_PAUSE.min(PAUSE_FACTOR * self.busy_duration.take()))
    }
}

impl Engine {
    /// A failure costs only space, so it is not fatal. `is_deferrable` is true for a replica that reuses its free space, so
    /// that its backlog is bounded. The backlog of deleted replicas is not.
    pub async fn punch_hole(&self, file: FileName, mut offset: u64, length: u64, is_deferrable: bool) -> bool {
        let (puncher, end_offset) = (&self.puncher, offset + length);
        puncher.punched_bytes.update(|bytes| bytes + length.max(MIN_PUNCH_COST_BYTES));
        while offset < end_offset {
            let space = self.space.get();
            let is_scarce = space.free_bytes < space.capacity_bytes / SCARCE_SPACE_DIVISOR || self.is_disk_full();
            let is_paced = is_deferrable && !is_scarce && !self.is_foreground_idle();
            let _lock = if is_paced { Some(puncher.call_lock.lock().await) } else { None };
            let length = (end_offset - offset).min(if is_paced { puncher.get_call_bytes() } else { u64::MAX });
            let start_time = self.get_time();
            if let Err(error) = self.disk.execute(DiskOperation::PunchHole { file, offset, length }).await {
                tracing::debug!(%error, offset, length, "cannot free space");
                return false;
            }
            offset += length;
            if is_paced && let Some(pause) = puncher.record_call(length, self.get_time() - start_time) {
                self.sleep(pause).await;
            }
        }
        true
    }

    /// Waits for the next tick once `STEP_BYTES` are punched, if a guest is active.
    pub async fn pace_reclamation(&self) {
        if self.puncher.punched_bytes.get() >= STEP_BYTES {
            let _lock = self.puncher.step_lock.lock().await;
            if !self.is_foreground_idle() {
                self.sleep(TICK_INTERVAL).await;
            }
            self.puncher.punched_bytes.update(|bytes| bytes.saturating_sub(STEP_BYTES));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adapt_the_call_size_and_the_pauses_to_the_device() {
        let puncher = HolePuncher::default();
        for (microseconds_per_mib, expected_bytes) in [(3000, 512 << 10), (40_000, 256 << 10), (100, STEP_BYTES)] {
            let (mut busy_duration, mut pause_duration) = (Duration::ZERO, Duration::ZERO);
            for _ in 0..100 {
                let length = puncher.get_call_bytes();
                let duration = Duration::from_micros((microseconds_per_mib * length) >> 20);
                busy_duration += duration;
                pause_duration += puncher.record_call(length, duration).unwrap_or_default();
            }
            assert_eq!(puncher.get_call_bytes(), expected_bytes);
            assert!(pause_duration >= 9 * busy_duration, "pause_duration={pause_duration:?}");
        }
    }
}
