//! Punches holes at a pace that guests do not notice.
//!
//! A file system that discards freed space can block the whole device during a punch, for a time that grows with the
//! hole's size. See `journal/disk-pacing.md`.

use std::cell::Cell;
use std::time::Duration;

use tervol_protocol::Timestamp;

use crate::engine::{Engine, TICK_INTERVAL};
use crate::{DiskOperation, DiskSpace, FileName};

/// While a guest is active, all replicas together punch at most this much per tick.
pub(crate) const STEP_BYTES: u64 = 4 << 20;
/// A small hole costs as much as one of this size.
const MIN_PUNCH_COST_BYTES: u64 = STEP_BYTES / 8;
/// Holes are then also split until one call takes about this long.
const TARGET_DURATION: Duration = Duration::from_millis(1);
/// Calls of 256 KiB. The fixed cost dominates smaller ones.
const MAX_SPLIT_COUNT: u32 = 4;
/// The pause after calls that took `TARGET_DURATION` or longer is this many times their duration.
const PAUSE_FACTOR: u32 = 10;
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// After this long without a call, there was nothing left to punch.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);
/// Space is scarce below this fraction of the capacity.
const SCARCE_SPACE_DIVISOR: u64 = 10;

#[derive(Default)]
pub(crate) struct HolePuncher {
    lock: futures::lock::Mutex<()>,
    /// The cost and the duration of the calls since the last pause for each.
    punched_bytes: Cell<u64>,
    busy_duration: Cell<Duration>,
    /// How often `STEP_BYTES` is halved to get the size of one call.
    split_count: Cell<u32>,
    /// The time of the last call, and the most free bytes since there was last nothing to punch.
    backlog: Cell<Option<(Timestamp, u64)>>,
}

impl HolePuncher {
    pub fn reset_budget(&self) {
        self.punched_bytes.set(0);
    }

    fn get_call_bytes(&self) -> u64 {
        STEP_BYTES >> self.split_count.get()
    }

    /// Returns whether slow punching would risk a full disk: space is scarce, or has fallen by more than `slack_bytes`
    /// despite the punching.
    fn update_urgency(&self, now: Timestamp, space: DiskSpace, slack_bytes: u64) -> bool {
        let backlog = self.backlog.get().filter(|(call_time, _)| now - *call_time < BACKLOG_TIMEOUT);
        let peak_bytes = backlog.map_or(0, |(_, peak_bytes)| peak_bytes).max(space.free_bytes);
        self.backlog.set(Some((now, peak_bytes)));
        peak_bytes - space.free_bytes > slack_bytes || space.free_bytes < space.capacity_bytes / SCARCE_SPACE_DIVISOR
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
    /// A failure costs only space, so it is not fatal.
    pub async fn punch_hole(&self, file: FileName, mut offset: u64, length: u64) -> bool {
        let (puncher, end_offset) = (&self.puncher, offset + length);
        puncher.punched_bytes.update(|bytes| bytes + length.max(MIN_PUNCH_COST_BYTES));
        while offset < end_offset {
            let is_urgent = puncher.update_urgency(self.get_time(), self.space.get(), self.options.wal_bytes);
            let is_paced = !is_urgent && !self.is_foreground_idle() && !self.is_disk_full();
            let _lock = if is_paced { Some(puncher.lock.lock().await) } else { None };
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
            let _lock = self.puncher.lock.lock().await;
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
    fn hurry_while_free_space_falls_or_is_scarce() {
        let puncher = HolePuncher::default();
        let steps =
            [(0, 900, false), (1, 850, false), (2, 790, true), (3, 810, false), (9, 500, false), (20, 99, true)];
        for (seconds, free_bytes, is_expected) in steps {
            let (now, space) =
                (Timestamp(Duration::from_secs(seconds)), DiskSpace { capacity_bytes: 1000, free_bytes });
            assert_eq!(puncher.update_urgency(now, space, 100), is_expected, "seconds={seconds}");
        }
    }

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
