//! The operator's limit on what a server's base lanes send.
//!
//! Each lane waits for the time that its last chunk reserved, so the lanes take turns.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tervol_flow::Pacer;
use tervol_protocol::{BLOCK_BYTES, Timestamp};

/// Covers the resolution of the event loop's timer.
const TIMER_TOLERANCE: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
pub(crate) struct Reservation {
    bytes_per_second: u64,
    end_time: Timestamp,
}

impl Reservation {
    /// A reservation ends with its rate, because one chunk at a low rate can reserve minutes.
    pub fn is_active(self, now: Timestamp, bytes_per_second: Option<u64>) -> bool {
        bytes_per_second == Some(self.bytes_per_second) && self.end_time > now + TIMER_TOLERANCE
    }
}

/// The clones in all shards reserve time in one queue.
#[derive(Clone)]
pub(crate) struct OperatorLimit(Arc<Mutex<ReservationQueue>>);

struct ReservationQueue {
    bytes_per_second: u64,
    pacer: Pacer,
}

impl ReservationQueue {
    fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, pacer: Pacer::new(Duration::ZERO) }
    }
}

impl Default for OperatorLimit {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(ReservationQueue::new(0))))
    }
}

impl OperatorLimit {
    pub(crate) fn reserve_time(&self, now: Timestamp, byte_count: u64, bytes_per_second: u64) -> Reservation {
        let mut queue = self.0.lock().expect("no thread panics while it reserves time");
        if bytes_per_second != queue.bytes_per_second {
            *queue = ReservationQueue::new(bytes_per_second);
        }
        queue.pacer.charge_cost(now, byte_count, bytes_per_second.max(BLOCK_BYTES) as f64);
        Reservation { bytes_per_second, end_time: queue.pacer.get_ready_time() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn apply_a_raised_rate_at_once() {
        const CHUNK_BYTES: u64 = 1 << 20;
        let create_time = |seconds| Timestamp(Duration::from_secs(seconds));
        let limit = OperatorLimit::default();
        let slow = limit.reserve_time(create_time(0), CHUNK_BYTES, 10_000);
        assert!(slow.is_active(create_time(100), Some(10_000)));
        assert!(!slow.is_active(create_time(1), Some(CHUNK_BYTES)) && !slow.is_active(create_time(1), None));
        let fast = limit.reserve_time(create_time(1), CHUNK_BYTES, CHUNK_BYTES);
        assert_eq!([1, 2].map(|seconds| fast.is_active(create_time(seconds), Some(CHUNK_BYTES))), [true, false]);
    }
}
