//! One [`RateController`] for all shards of a server, because they use one link and one disk.
//!
//! Each shard collects its guests' samples without a lock, and passes them on in batches.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tervol_protocol::{MAX_SHARD_COUNT, Timestamp};

use crate::{RateController, RateLimit};

/// Well below the burst durations, so bulk transfers still yield to a burst of the guests at once.
const FLUSH_INTERVAL: Duration = Duration::from_micros(250);
/// A shard lets another one go first that has waited this much longer. Strict turns would cost a wake-up per transfer.
const MAX_OVERTAKING_DURATION: Duration = Duration::from_millis(10);
/// A shard that is this late for its retry has stopped waiting.
const RETRY_TIMEOUT: Duration = Duration::from_millis(10);
const TURN_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
struct Wait {
    start_time: Timestamp,
    retry_time: Timestamp,
}

struct SharedState<const LIMIT_COUNT: usize> {
    controller: RateController<LIMIT_COUNT>,
    /// By shard.
    waits: [Option<Wait>; MAX_SHARD_COUNT],
}

/// The handle of one shard.
#[derive(Clone)]
pub struct SharedRateController<const LIMIT_COUNT: usize> {
    shard: usize,
    state: Arc<Mutex<SharedState<LIMIT_COUNT>>>,
    /// Since `flush_time`, by limit.
    other_costs: [u64; LIMIT_COUNT],
    delays: Vec<Duration>,
    flush_time: Timestamp,
}

fn lock_state<const LIMIT_COUNT: usize>(
    state: &Mutex<SharedState<LIMIT_COUNT>>,
) -> MutexGuard<'_, SharedState<LIMIT_COUNT>> {
    state.lock().expect("no thread panics while it holds a rate controller")
}

impl<const LIMIT_COUNT: usize> SharedRateController<LIMIT_COUNT> {
    /// Returns the handle of shard 0.
    pub fn new(controller: RateController<LIMIT_COUNT>) -> Self {
        Self::from_state(0, Arc::new(Mutex::new(SharedState { controller, waits: Default::default() })))
    }

    pub fn create_handle(&self, shard: usize) -> Self {
        Self::from_state(shard, self.state.clone())
    }

    fn from_state(shard: usize, state: Arc<Mutex<SharedState<LIMIT_COUNT>>>) -> Self {
        Self { shard, state, other_costs: [0; LIMIT_COUNT], delays: Vec::new(), flush_time: Timestamp::default() }
    }

    pub fn record_delay(&mut self, delay: Duration) {
        self.delays.push(delay);
    }

    pub fn record_other_transfer(&mut self, limit_index: usize, cost: u64) {
        self.other_costs[limit_index] += cost;
    }

    /// Must be called in every iteration of the event loop, which bounds the collected samples.
    pub fn update_limits(&mut self, now: Timestamp) {
        if now - self.flush_time >= FLUSH_INTERVAL {
            self.flush_samples(now).controller.update_limits(now);
        }
    }

    fn flush_samples(&mut self, now: Timestamp) -> MutexGuard<'_, SharedState<LIMIT_COUNT>> {
        self.flush_time = now;
        let mut state = lock_state(&self.state);
        self.delays.drain(..).for_each(|delay| state.controller.record_delay(delay));
        let costs = state.controller.limits.iter_mut().zip(self.other_costs.iter_mut().map(std::mem::take));
        costs.filter(|(_, cost)| *cost > 0).for_each(|(limit, cost)| limit.record_other_transfer(now, cost));
        state
    }

    /// Takes the lock, so it is for bulk transfers only.
    pub fn modify_controller(&mut self, now: Timestamp, modify: impl FnOnce(&mut RateController<LIMIT_COUNT>)) {
        modify(&mut self.flush_samples(now).controller);
    }

    /// Takes the lock, so it is for bulk transfers only.
    pub fn get_ready_time(&self) -> Timestamp {
        lock_state(&self.state).controller.limits.iter().map(RateLimit::get_ready_time).max().unwrap_or_default()
    }

    /// Succeeds if a bulk transfer may start now. Fails with the time of the next attempt.
    pub fn request_start(&mut self, now: Timestamp) -> Result<(), Timestamp> {
        let shard = self.shard;
        let state = &mut *self.flush_samples(now);
        let waits = &mut state.waits;
        let limits = state.controller.limits.iter_mut();
        let ready_time = limits.map(|limit| limit.request_start(now)).fold(now, Ord::max);
        let start_time = waits[shard].take().map_or(now, |wait| wait.start_time);
        let has_precedence = |wait: &Wait| {
            start_time - wait.start_time >= MAX_OVERTAKING_DURATION && now - wait.retry_time < RETRY_TIMEOUT
        };
        if ready_time == now && !waits.iter().flatten().any(has_precedence) {
            return Ok(());
        }
        let retry_time = if ready_time == now { now + TURN_POLL_INTERVAL } else { ready_time };
        waits[shard] = Some(Wait { start_time, retry_time });
        Err(retry_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Saturation;

    /// Returns the transfers of each shard within 10 s at a constant limit. Shard 0 always asks first.
    fn count_transfers(shard_count: usize) -> Vec<u64> {
        let limits = [(); 2].map(|()| RateLimit::new(1e5, Duration::from_millis(2)));
        let shared = SharedRateController::new(RateController::new(limits, Saturation::STALLS));
        let mut shards: Vec<_> = (0..shard_count).map(|shard| (shared.create_handle(shard), 0)).collect();
        for now in (0..10_000).map(|milliseconds| Timestamp(Duration::from_millis(milliseconds))) {
            for (handle, transfer_count) in &mut shards {
                if handle.request_start(now).is_ok() {
                    handle.modify_controller(now, |controller| controller.limits[0].record_bulk_transfer(now, 1 << 16));
                    *transfer_count += 1;
                }
            }
        }
        shards.into_iter().map(|(_, transfer_count)| transfer_count).collect()
    }

    #[test]
    fn divide_one_limit_evenly_among_shards() {
        let total_count = count_transfers(1)[0];
        let counts = count_transfers(3);
        assert!(counts.iter().all(|count| count.abs_diff(total_count / 3) <= 2), "{total_count} {counts:?}");
    }
}
