//! Keeps the block maps of all replicas within their memory: by eviction, by rewrites of index files, and by delaying or
//! refusing writes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tervol_protocol::ReplicaId;

use crate::checkpoint::Checkpointer;
use crate::context::StoreContext;
use crate::index::GroupCache;
use crate::map::{MapBudget, MapExcess};
use crate::memory::{MemoryBudget, MemoryKind};
use crate::options::{CHANGE_BYTES, StoreOptions};
use crate::replica::{ReplicaRegistry, ReplicaState};
use crate::space::SpaceAccount;
use crate::table::PageCache;
use crate::wal::Wal;
use crate::write::LogWriter;

/// All index logs together may grow by this many times `index_rewrite_bytes`.
const TOTAL_LOG_FACTOR: u64 = 4;
/// On an exhausted disk, rewrites and merges may wait for the space that trims free, so the limits are this much higher.
const EXHAUSTED_DISK_FACTOR: usize = 2;
/// While a limit is exceeded, a replica that uses at most this fraction of it continues to write.
const REPLICA_SHARE_DIVISOR: usize = 3;
/// The delay of a small write halfway to the limit of the deltas. It is about the time in which a merge rewrites one table page.
const HALFWAY_MERGE_DELAY: Duration = Duration::from_micros(100);
/// The same for the changes. A rewrite frees none before its end, so the remaining ones must last for seconds.
const HALFWAY_REWRITE_DELAY: Duration = Duration::from_micros(500);
const MAX_WRITE_DELAY: Duration = Duration::from_millis(5);

/// The curve over `ramp` is a hyperbola, as in the OpenZFS write throttle, so writes settle at any rate of the background work.
fn compute_write_delay(total: usize, ramp: Range<usize>, halfway_delay: Duration) -> Duration {
    let factor = total.saturating_sub(ramp.start) as f64 / ramp.end.saturating_sub(total).max(1) as f64;
    halfway_delay.mul_f64(factor).min(MAX_WRITE_DELAY)
}

/// Rises to `HALFWAY_MERGE_DELAY` at 6/5 of `late_delta_cost`, where the deltas may start to evict groups.
fn compute_eviction_delay(delta_cost: usize, late_delta_cost: usize) -> Duration {
    let factor = 5.0 * delta_cost.saturating_sub(late_delta_cost) as f64 / late_delta_cost.max(1) as f64;
    HALFWAY_MERGE_DELAY.mul_f64(factor.min(1.0))
}

pub(crate) struct MapLimiter {
    options: Rc<StoreOptions>,
    space: Rc<SpaceAccount>,
    wal: Rc<Wal>,
    memory: Rc<MemoryBudget>,
    page_cache: Rc<PageCache>,
    map_budget: Rc<MapBudget>,
    replicas: Rc<ReplicaRegistry>,
    groups: Rc<GroupCache>,
    log: Rc<LogWriter>,
    checkpointer: Rc<Checkpointer>,
}

impl MapLimiter {
    pub fn new(
        context: &StoreContext,
        groups: Rc<GroupCache>,
        log: Rc<LogWriter>,
        checkpointer: Rc<Checkpointer>,
    ) -> Rc<Self> {
        let StoreContext { options, space, wal, memory, page_cache, map_budget, replicas, .. } = context.clone();
        Rc::new(Self { options, space, wal, memory, page_cache, map_budget, replicas, groups, log, checkpointer })
    }

    /// Returns an estimate of the memory of all block maps.
    pub fn get_map_bytes(&self) -> usize {
        let change_bytes = CHANGE_BYTES as usize / 2;
        self.map_budget.get_summary_bytes()
            + self.replicas.sum_states(|ReplicaState { map, .. }| {
                let change_count = map.get_tail_change_count() + map.count_unlogged_changes();
                map.get_totals().resident_bytes + map.allocator.get_available_slot_bytes() + change_count * change_bytes
            })
    }

    /// Measures the replicas that have changed, which is too slow to do for every change.
    pub fn update_summary_bytes(&self) {
        let replicas = self.replicas.list_all();
        let sizes = replicas.iter().map(|replica| replica.modify_state(ReplicaState::measure_summary_bytes));
        self.map_budget.set_summary_bytes(sizes.sum());
    }

    /// Tells the other stores what this one uses, and returns memory that they have claimed, even if this one is idle.
    pub fn update_memory_share(&self) {
        self.page_cache.set_capacity(self.memory.get_limit(MemoryKind::CacheBytes));
        let resident_bytes = self.replicas.sum_states(|ReplicaState { map, .. }| {
            map.get_totals().resident_bytes + map.allocator.get_available_slot_bytes()
        });
        self.memory.set_usage(|kind| match kind {
            MemoryKind::WalBytes => (self.wal.get_status().head - self.wal.get_status().tail) as usize,
            MemoryKind::CacheBytes => self.page_cache.get_used_bytes(),
            MemoryKind::MapBytes => self.map_budget.get_summary_bytes() + resident_bytes,
            MemoryKind::ChangeCount => self.replicas.sum_states(|state| state.map.get_tail_change_count()),
            MemoryKind::DeltaCost => self.replicas.get_total_delta_cost(),
        });
        if self.memory.is_over_limit(MemoryKind::MapBytes) || self.memory.is_over_limit(MemoryKind::ChangeCount) {
            self.map_budget.request_check();
        }
    }

    pub fn enforce_limits(&self) {
        if !self.map_budget.is_check_due() {
            return;
        }
        self.map_budget.start_check();
        self.groups.evict_groups();
        let directory_bytes = self.replicas.sum_states(|state| state.map.get_totals().written_directory_bytes);
        self.map_budget.set_written_directory_bytes(directory_bytes);
        let factor = if self.space.is_disk_exhausted() { EXHAUSTED_DISK_FACTOR } else { 1 };
        let change_limit = self.memory.get_limit(MemoryKind::ChangeCount).saturating_mul(factor);
        self.start_index_rewrites(change_limit, |state| state.map.get_tail_change_count());
        // A start reads the logs, in which even a checkpoint with one change takes a page.
        let log_limit_bytes = self.get_log_limit_bytes();
        self.start_index_rewrites(log_limit_bytes.saturating_mul(factor), |state| {
            state.index_extent.checkpoint_offset.saturating_sub(state.index_extent.base_length) as usize
        });

        // A merge ends even if lost pages keep it from freeing anything.
        let delta_limit = self.memory.get_limit(MemoryKind::DeltaCost).saturating_add(change_limit).saturating_mul(2);
        let delta_cost = if self.replicas.is_any_merging() { self.replicas.get_total_delta_cost() } else { 0 };
        let has_delta_excess = delta_cost > delta_limit;
        let postponed_count =
            self.replicas.sum_states(
                |ReplicaState { map, .. }| {
                    if map.has_recoverable_frame() { map.get_tail_change_count() } else { 0 }
                },
            );
        let change_count = self.replicas.sum_states(|state| state.map.get_tail_change_count());
        let postponed_limit = self.options.postponed_change_limit;
        let excess_count = (change_count - postponed_count.min(postponed_limit)).saturating_sub(change_limit);
        let is_exhausted = has_delta_excess || excess_count > change_limit;
        let is_forced = excess_count > change_limit && postponed_count > postponed_limit;
        self.map_budget.set_forced_change_count(is_forced.then(|| self.find_max_postponed_count()).flatten());

        let get_delta_cost = ReplicaState::get_mergeable_delta_cost;
        let get_change_count = |state: &ReplicaState| state.map.get_tail_change_count();
        let late_delta_cost = self.map_budget.get_late_delta_cost();
        let mut write_delays = BTreeMap::new();
        let merge_delay = compute_write_delay(delta_cost, late_delta_cost..delta_limit, HALFWAY_MERGE_DELAY);
        let merge_delay = merge_delay.max(compute_eviction_delay(delta_cost, late_delta_cost));
        self.delay_writers(&mut write_delays, merge_delay, get_delta_cost);
        // A delay would only put off the forced rewrite.
        if postponed_count == 0 {
            let delay = compute_write_delay(excess_count, change_limit / 2..change_limit, HALFWAY_REWRITE_DELAY);
            self.delay_writers(&mut write_delays, delay, get_change_count);
        }
        self.map_budget.set_pacing(delta_cost > late_delta_cost, write_delays);

        let min_delta_cost = has_delta_excess.then(|| self.find_min_blocked_size(delta_limit, get_delta_cost));
        let min_change_count = (excess_count > change_limit)
            .then(|| self.find_min_blocked_size(change_limit.saturating_mul(2), get_change_count));
        let is_wal_blocked = min_delta_cost == Some(0) || min_change_count == Some(0);
        let was_exhausted = self.map_budget.is_exhausted();
        self.map_budget.finish_check(excess_count > change_limit / 2, is_exhausted, is_wal_blocked);
        if was_exhausted || is_exhausted {
            for replica in self.replicas.list_all() {
                let excess = replica.read_state(|state| MapExcess {
                    has_delta_excess: min_delta_cost.is_some_and(|min_cost| get_delta_cost(state) >= min_cost),
                    has_change_excess: min_change_count.is_some_and(|min_count| get_change_count(state) >= min_count),
                });
                self.log.set_map_excess(&replica, excess);
            }
            self.log.submit_wal_batches();
        }
    }

    /// A rewrite copies a whole index, so the logs of large ones grow further, as far as the memory of their changes does.
    fn get_log_limit_bytes(&self) -> usize {
        let base_bytes = self.replicas.sum_states(|state| state.index_extent.base_length as usize);
        let change_bytes = self.memory.get_limit(MemoryKind::ChangeCount).saturating_mul(CHANGE_BYTES as usize);
        (self.options.index_rewrite_bytes.saturating_mul(TOTAL_LOG_FACTOR) as usize)
            .max(change_bytes.min(base_bytes / 2))
    }

    /// Raises the delay of each replica with at least half of the largest size to `delay`.
    fn delay_writers(
        &self,
        delays: &mut BTreeMap<ReplicaId, Duration>,
        delay: Duration,
        get_size: fn(&ReplicaState) -> usize,
    ) {
        if delay.is_zero() {
            return;
        }
        let replicas = self.replicas.list_all();
        let max_size = replicas.iter().map(|replica| replica.read_state(get_size)).max().unwrap_or(0);
        for replica in replicas.iter().filter(|replica| replica.read_state(get_size) >= max_size / 2) {
            let old_delay = delays.entry(replica.id).or_default();
            *old_delay = delay.max(*old_delay);
        }
    }

    /// Returns the size from which a replica waits while all sizes together exceed `limit`. It is zero if they would exceed
    /// `limit` even if no replica had more than its share.
    fn find_min_blocked_size(&self, limit: usize, get_size: fn(&ReplicaState) -> usize) -> usize {
        let share = limit / REPLICA_SHARE_DIVISOR;
        if self.replicas.sum_states(|state| get_size(state).min(share)) > limit { 0 } else { share + 1 }
    }

    /// Returns the changes of the largest waiting rewrite. Only that one is forced, so an idle replica keeps its frames.
    fn find_max_postponed_count(&self) -> Option<usize> {
        let find_count = |state: &ReplicaState| {
            (state.is_rewrite_requested && state.map.has_recoverable_frame()).then(|| state.map.get_tail_change_count())
        };
        self.replicas.list_all().iter().filter_map(|replica| replica.read_state(find_count)).max()
    }

    /// Rewrites the index files with the largest sizes, until those of the others sum to at most `limit`.
    fn start_index_rewrites(&self, limit: usize, get_size: fn(&ReplicaState) -> usize) {
        let get_size = |state: &ReplicaState| if state.is_rewrite_pending() { 0 } else { get_size(state) };
        while self.replicas.sum_states(get_size) > limit {
            let replicas = self.replicas.list_all();
            let Some(replica) = replicas.iter().max_by_key(|replica| replica.read_state(get_size)) else { return };
            self.checkpointer.start_index_rewrite(replica);
            if replica.read_state(|state| state.is_rewrite_requested) {
                drop(self.checkpointer.request_checkpoint(replica));
            }
        }
    }
}
