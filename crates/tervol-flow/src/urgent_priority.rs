//! Gives one direction of a link to the rebuilds that guests wait for, whatever its capacity.
//!
//! While urgent chunks pass, ordinary ones get `ORDINARY_DIVISOR` times fewer bytes, and at least one chunk per `MAX_WAIT`.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tervol_protocol::Timestamp;

const ORDINARY_DIVISOR: i64 = 8;
/// Bounds the burst of ordinary chunks after a time without any.
const MAX_CREDIT_BYTES: i64 = 256 << 10;
/// An ordinary chunk waits at most this long after the last one of either kind.
const MAX_WAIT: Duration = Duration::from_millis(50);

#[derive(Default)]
struct State {
    urgent_time: Option<Timestamp>,
    ordinary_time: Option<Timestamp>,
    /// Negative by at most the last ordinary chunk.
    credit_bytes: i64,
}

/// Each shard of a server has a clone, and all clones share the state.
#[derive(Clone, Default)]
pub struct UrgentPriority(Arc<Mutex<State>>);

impl UrgentPriority {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics while it counts a chunk")
    }

    pub fn record_chunk(&self, now: Timestamp, byte_count: u64, is_urgent: bool) {
        let mut state = self.lock_state();
        if is_urgent {
            state.urgent_time = Some(now);
            state.credit_bytes = MAX_CREDIT_BYTES.min(state.credit_bytes + byte_count as i64 / ORDINARY_DIVISOR);
        } else {
            state.ordinary_time = Some(now);
            state.credit_bytes = state.credit_bytes.max(0) - byte_count as i64;
        }
    }

    /// Succeeds if an ordinary chunk may start now, and otherwise returns when it may at the latest.
    pub fn request_start(&self, now: Timestamp) -> Result<(), Timestamp> {
        let state = self.lock_state();
        let ready_time = state.urgent_time.min(state.ordinary_time).map(|time| time + MAX_WAIT);
        ready_time.filter(|time| now < *time && state.credit_bytes < 0).map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ordinary chunks of 16 KiB are offered every millisecond for 1 s. Returns how many start.
    fn count_ordinary_chunks(urgent_interval_ms: u64, urgent_bytes: u64) -> u64 {
        let (priority, mut count) = (UrgentPriority::default(), 0);
        for time_ms in 1..=1000 {
            let now = Timestamp(Duration::from_millis(time_ms));
            if time_ms % urgent_interval_ms == 0 {
                priority.record_chunk(now, urgent_bytes, true);
            }
            if priority.request_start(now).is_ok() {
                priority.record_chunk(now, 16 << 10, false);
                count += 1;
            }
        }
        count
    }

    #[test]
    fn leave_an_eighth_and_starve_no_lane() {
        assert_eq!(count_ordinary_chunks(2000, 0), 1000);
        assert_eq!(count_ordinary_chunks(1, 16 << 10), 126);
        assert_eq!(count_ordinary_chunks(1, 0), 20);
    }
}
