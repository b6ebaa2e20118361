//! Gives bulk transfers what other messages leave of one direction of a link with a known capacity.
//!
//! Every transfer enters a virtual queue that drains at the capacity, and a bulk transfer starts only when that queue is about
//! to be empty. Bulk transfers thus yield to a burst of the guests at once. See `journal/known-link-capacity.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tervol_protocol::Timestamp;

/// Bulk transfers always get this share of the capacity.
const MIN_SHARE: f64 = 0.1;
/// The length of each virtual queue.
const MAX_BACKLOG: Duration = Duration::from_millis(100);
/// Bounds the real queue that covers late wake-ups.
const MAX_LATENESS: Duration = Duration::from_millis(10);
/// A wake-up has the inverse of this weight in the moving average.
const LATENESS_SAMPLE_COUNT: u32 = 8;
/// A shard that polls rarely loses every race for the capacity, so it goes first once it has waited this long.
const MAX_WAIT: Duration = Duration::from_millis(200);

/// The time at which a virtual queue is empty, in nanoseconds.
#[derive(Default)]
struct VirtualQueue(AtomicU64);

impl VirtualQueue {
    fn get_end_time(&self) -> Timestamp {
        Timestamp(Duration::from_nanos(self.0.load(Relaxed)))
    }

    fn add_transfer(&self, now: Timestamp, byte_count: u64, bytes_per_second: f64) {
        let [now, max_end_time] = [now, now + MAX_BACKLOG].map(|time| time.0.as_nanos() as u64);
        let duration = (byte_count as f64 * 1e9 / bytes_per_second) as u64;
        let extend_queue = |end_time: u64| Some(end_time.max(now).saturating_add(duration).min(max_end_time));
        let _ = self.0.fetch_update(Relaxed, Relaxed, extend_queue);
    }
}

/// Each shard of a server has a clone, and all clones share the capacity.
#[derive(Clone, Default)]
pub struct LinkBudget {
    link_queue: Arc<VirtualQueue>,
    /// Has only bulk transfers, and drains at `MIN_SHARE`.
    guaranteed_queue: Arc<VirtualQueue>,
    /// The time of the first refusal, and the retry time of the last.
    wait: Option<(Timestamp, Timestamp)>,
    /// How late this shard retries. An idle link's time cannot be made up, so transfers start this much earlier.
    lateness: Duration,
}

impl LinkBudget {
    /// Records a transfer that never waits. `capacity` is in bytes per second.
    pub fn record_transfer(&self, now: Timestamp, byte_count: u64, capacity: u64) {
        self.link_queue.add_transfer(now, byte_count, capacity as f64);
    }

    /// Bulk transfers use `spare_share` of the capacity that the others leave.
    pub fn record_bulk_transfer(&self, now: Timestamp, byte_count: u64, capacity: u64, spare_share: f64) {
        self.link_queue.add_transfer(now, byte_count, spare_share * capacity as f64);
        // Unlike the link, the guarantee can make up for a late wake-up.
        let start_time = Timestamp(now.0.saturating_sub(MAX_LATENESS));
        self.guaranteed_queue.add_transfer(start_time, byte_count, MIN_SHARE * capacity as f64);
    }

    /// Returns when the next bulk transfer may start.
    pub fn get_ready_time(&self) -> Timestamp {
        let end_time = self.link_queue.get_end_time().min(self.guaranteed_queue.get_end_time());
        Timestamp(end_time.0.saturating_sub(self.lateness))
    }

    /// Succeeds if a bulk transfer may start now. Otherwise the caller must repeat it by the returned time.
    pub fn request_start(&mut self, now: Timestamp) -> Result<(), Timestamp> {
        let mut start_time = now;
        if let Some((first_time, retry_time)) = self.wait.take() {
            start_time = first_time;
            if now >= retry_time {
                self.lateness -= self.lateness / LATENESS_SAMPLE_COUNT;
                self.lateness += (now - retry_time).min(MAX_LATENESS) / LATENESS_SAMPLE_COUNT;
            }
        }
        let ready_time = self.get_ready_time();
        if ready_time <= now || now - start_time >= MAX_WAIT {
            return Ok(());
        }
        self.wait = Some((start_time, ready_time));
        Err(ready_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: u64 = 100_000_000;
    const SPARE_SHARE: f64 = 0.95;
    const CHUNK_BYTES: u64 = 16 << 10;
    const STEP_COUNT: u64 = 100_000;

    /// Returns each shard's share of the capacity in 1 s of steps of 10 µs. A shard polls once per its interval of steps.
    fn measure_shares(guest_percent: u64, poll_intervals: &[u64]) -> Vec<f64> {
        let budget = LinkBudget::default();
        let mut shards = vec![(budget.clone(), 0); poll_intervals.len()];
        for step in 0..STEP_COUNT {
            let now = Timestamp(Duration::from_micros(10 * step));
            budget.record_transfer(now, CAPACITY / STEP_COUNT * guest_percent / 100, CAPACITY);
            for ((budget, byte_count), interval) in shards.iter_mut().zip(poll_intervals) {
                while step.is_multiple_of(*interval) && budget.request_start(now + Duration::from_micros(9)).is_ok() {
                    budget.record_bulk_transfer(now, CHUNK_BYTES, CAPACITY, SPARE_SHARE);
                    *byte_count += CHUNK_BYTES;
                }
            }
        }
        shards.iter().map(|(_, byte_count)| *byte_count as f64 / CAPACITY as f64).collect()
    }

    #[test]
    fn use_the_spare_capacity_despite_late_wakeups() {
        for (guest_percent, expected) in [(0, SPARE_SHARE), (60, 0.4 * SPARE_SHARE), (150, MIN_SHARE)] {
            for poll_interval in [1, 100, 400] {
                let share = measure_shares(guest_percent, &[poll_interval])[0];
                assert!(
                    (0.93..1.01).contains(&(share / expected)),
                    "guest_percent={guest_percent} poll_interval={poll_interval} share={share}"
                );
            }
        }
    }

    #[test]
    fn share_one_capacity_and_starve_no_shard() {
        let shares = measure_shares(0, &[1, 400, 7]);
        assert!(shares.iter().sum::<f64>() < 1.0 && shares.iter().all(|share| *share > 5e-4), "shares={shares:?}");
    }
}
