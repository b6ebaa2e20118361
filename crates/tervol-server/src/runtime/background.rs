//! Divides a shard's thread between guests and background work: rebuilds, proofs, checkpoints, merges and scrubs.
//!
//! Background work runs in short turns while no input is ready and no log write is about to complete. See `journal/background-work.md`.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// No step starts after a turn has lasted this long. A step takes up to about as long again.
const TURN_DURATION: Duration = Duration::from_micros(50);
/// After this long without a turn, background work runs although inputs are ready.
const MAX_WAIT_DURATION: Duration = Duration::from_millis(1);
/// The turn that follows leaves guests 80% of a saturated thread.
const OVERDUE_TURN_DURATION: Duration = Duration::from_micros(250);
/// A log write on a slower disk leaves the thread idle for many steps, so they do not wait for it.
pub(super) const MAX_AWAITED_WRITE_LATENCY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct BackgroundScheduler {
    wait_start_time: Option<Timestamp>,
}

impl BackgroundScheduler {
    /// Returns until when steps may start, or `None` if the event loop must first poll its inputs again. `has_guest_work` tells
    /// that its last poll returned a message, or that a log write is about to complete.
    pub fn start_turn(&mut self, now: Timestamp, has_guest_work: bool) -> Option<Timestamp> {
        let is_overdue = now - *self.wait_start_time.get_or_insert(now) >= MAX_WAIT_DURATION;
        if has_guest_work && !is_overdue {
            return None;
        }
        self.wait_start_time = None;
        Some(now + if has_guest_work { OVERDUE_TURN_DURATION } else { TURN_DURATION })
    }

    /// Returns when a refused turn starts in any case.
    pub fn find_overdue_time(&self) -> Option<Timestamp> {
        self.wait_start_time.map(|time| time + MAX_WAIT_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_background_work_a_fifth_of_a_saturated_thread() {
        let mut scheduler = BackgroundScheduler::default();
        let mut now = Timestamp::default();
        let mut background_time = Duration::ZERO;
        for _ in 0..10_000 {
            now = now + Duration::from_micros(30);
            let end_time = scheduler.start_turn(now, true).unwrap_or(now);
            background_time += end_time - now;
            now = end_time;
        }
        let share = background_time.div_duration_f64(now.0);
        assert!((0.18..=0.2).contains(&share), "share={share}");
        assert_eq!(scheduler.start_turn(now, false), Some(now + TURN_DURATION));
    }
}
