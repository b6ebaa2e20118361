//! Chooses the replicas whose timers a tick advances.
//!
//! Invariant: a replica that is not quiescent is advanced once per sweep of `ACTIVE_TICK_COUNTS`, and any other once per sweep of
//! `QUIESCENT_TICK_COUNTS`. Sweeps lengthen with the replica count, which bounds the cost of a tick. See `journal/many-replicas.md`.

use std::ops::RangeInclusive;

use rustc_hash::{FxHashMap, FxHashSet};
use tervol_protocol::VolumeId;
use tervol_replication::{Replica, ServerState};

/// The longest is `Timeouts::heartbeat_interval`.
const ACTIVE_TICK_COUNTS: RangeInclusive<usize> = 1..=4;
/// A quiescent heartbeat that is late by the longest still precedes `Timeouts::follower_progress` by far.
const QUIESCENT_TICK_COUNTS: RangeInclusive<usize> = 5..=40;

/// Visits a list of replicas over several ticks.
#[derive(Default)]
struct Sweep {
    remaining_ids: Vec<VolumeId>,
    batch_size: usize,
    tick_count: usize,
}

impl Sweep {
    /// Starts the next sweep over the result of `list_ids` if that is due.
    fn take_batch(
        &mut self,
        server: &ServerState,
        tick_counts: RangeInclusive<usize>,
        list_ids: impl FnOnce() -> Vec<VolumeId>,
    ) -> impl Iterator<Item = VolumeId> {
        self.tick_count += 1;
        if self.remaining_ids.is_empty() && self.tick_count >= *tick_counts.start() {
            self.remaining_ids = list_ids();
            self.batch_size =
                server.limits.tick_replica_count.max(self.remaining_ids.len().div_ceil(*tick_counts.end()));
            self.tick_count = 0;
        }
        self.remaining_ids.drain(self.remaining_ids.len().saturating_sub(self.batch_size)..)
    }
}

#[derive(Default)]
pub(crate) struct TickSchedule {
    /// The replicas that were not quiescent at the start of `active_sweep`, or have run since.
    active_ids: FxHashSet<VolumeId>,
    active_sweep: Sweep,
    full_sweep: Sweep,
}

impl TickSchedule {
    pub fn record_run(&mut self, volume_id: VolumeId) {
        self.active_ids.insert(volume_id);
    }

    pub fn iter_active(&self) -> impl Iterator<Item = VolumeId> {
        self.active_ids.iter().copied()
    }

    /// Yields the replicas that are due, possibly twice.
    pub fn start_tick(
        &mut self,
        server: &ServerState,
        replicas: &FxHashMap<VolumeId, Replica>,
    ) -> impl Iterator<Item = VolumeId> {
        let active_ids = self.active_sweep.take_batch(server, ACTIVE_TICK_COUNTS, || {
            self.active_ids.retain(|id| replicas.get(id).is_some_and(|replica| !replica.is_quiescent(server)));
            self.active_ids.iter().copied().collect()
        });
        active_ids
            .chain(self.full_sweep.take_batch(server, QUIESCENT_TICK_COUNTS, || replicas.keys().copied().collect()))
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::{BootId, DEFAULT_FAILURE_TIMEOUT};

    use super::*;

    #[test]
    fn visit_each_replica_once_per_sweep_of_bounded_length() {
        let server = ServerState::new(BootId(1), DEFAULT_FAILURE_TIMEOUT, Default::default());
        for (replica_count, tick_count, max_batch_size) in [(3, 5, 3), (1000, 10, 100), (8000, 40, 200)] {
            let (mut sweep, ids) =
                (Sweep { tick_count: 4, ..Sweep::default() }, Vec::from_iter((0..replica_count).map(VolumeId)));
            for _ in 0..3 {
                let take_batch = |_| Vec::from_iter(sweep.take_batch(&server, QUIESCENT_TICK_COUNTS, || ids.clone()));
                let batches = Vec::from_iter((0..tick_count).map(take_batch));
                assert_eq!(batches.iter().map(Vec::len).max(), Some(max_batch_size));
                let mut visited_ids = batches.concat();
                visited_ids.sort_unstable();
                assert_eq!(visited_ids, ids);
            }
        }
    }
}
