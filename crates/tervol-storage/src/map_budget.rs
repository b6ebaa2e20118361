//! Keeps the block maps of all replicas within their memory: by eviction, by rewrites of index files, and by delaying or
//! refusing writes.

use std::cell::Cell;
use std::rc::Rc;

use tervol_protocol::ReplicaId;

use crate::engine::{Engine, TICK_INTERVAL};
use crate::group::GroupIndex;
use crate::options::CHANGE_BYTES;
use crate::replica::{Replica, ReplicaState};
use crate::signal::Signal;

/// Below this size the summaries are accepted whatever `map_bytes` is.
const MIN_SUMMARY_LIMIT_BYTES: usize = 16 << 20;
/// The part of `map_bytes` for the available slots.
const SLOT_SHARE_DIVISOR: usize = 32;
/// All index logs together may grow by this many times `index_rewrite_bytes`.
const TOTAL_LOG_FACTOR: u64 = 4;

#[derive(Default)]
pub(crate) struct MapBudget {
    /// Where the next eviction starts.
    pub clock_hand: Cell<(ReplicaId, GroupIndex)>,
    /// A replica has changed since the limits were checked.
    pub is_check_due: Cell<bool>,
    /// The changes are halfway from the start of rewrites to their limit.
    pub is_rewrite_late: Cell<bool>,
    summary_bytes: Cell<usize>,
    /// Nothing may be added until rewrites or table merges have caught up.
    is_exhausted: Cell<bool>,
    signal: Signal,
}

impl Engine {
    fn sum_replicas(&self, get_value: impl Fn(&ReplicaState) -> usize) -> usize {
        self.replicas.borrow().values().map(|replica| get_value(&replica.state.borrow())).sum()
    }

    pub fn get_total_delta_cost(&self) -> usize {
        self.sum_replicas(|state| state.map.totals.delta_cost)
    }

    pub fn get_group_cache_bytes(&self) -> usize {
        let map_bytes = self.options.map_bytes;
        (map_bytes - map_bytes / SLOT_SHARE_DIVISOR).saturating_sub(self.map_budget.summary_bytes.get())
    }

    /// Returns the memory for the available slots of one replica.
    pub fn get_slot_cache_bytes(&self) -> usize {
        self.options.map_bytes / SLOT_SHARE_DIVISOR / self.replicas.borrow().len().max(1)
    }

    fn get_summary_limit_bytes(&self) -> usize {
        MIN_SUMMARY_LIMIT_BYTES.max(self.options.map_bytes / 2)
    }

    /// Returns whether what cannot be evicted exceeds its limit. The server then refuses writes, as with a full disk.
    pub fn is_map_full(&self) -> bool {
        self.map_budget.summary_bytes.get() > self.get_summary_limit_bytes()
    }

    /// Returns an estimate of the memory of all block maps.
    pub fn get_map_bytes(&self) -> usize {
        let change_bytes = CHANGE_BYTES as usize / 2;
        self.map_budget.summary_bytes.get()
            + self.sum_replicas(|ReplicaState { map, .. }| {
                let change_count = map.tail_change_count + map.unlogged_changes.len();
                map.totals.resident_bytes + map.get_available_slot_bytes() + change_count * change_bytes
            })
    }

    /// Measures the replicas that have changed, which is too slow to do for every change.
    pub fn update_summary_bytes(&self) {
        let (was_full, mut summary_bytes) = (self.is_map_full(), 0);
        for replica in self.replicas.borrow().values() {
            let state = &mut *replica.state.borrow_mut();
            if state.summary_bytes.is_none() || state.get_wal_pin().is_some() || state.is_punching {
                state.summary_bytes = Some(state.map.compute_summary_bytes());
            }
            summary_bytes += state.summary_bytes.unwrap_or_default();
        }
        self.map_budget.summary_bytes.set(summary_bytes);
        if self.is_map_full() && !was_full {
            let limit_bytes = self.get_summary_limit_bytes();
            tracing::warn!(
                summary_bytes,
                limit_bytes,
                "the block maps need a higher memory_limit; writes are refused as on a full disk"
            );
        }
    }

    pub async fn run_budget_monitor(self: Rc<Self>) {
        loop {
            self.sleep(TICK_INTERVAL).await;
            self.enforce_map_budget();
        }
    }

    fn enforce_map_budget(self: &Rc<Self>) {
        let budget = &self.map_budget;
        if !budget.is_check_due.take() && !budget.is_exhausted.get() {
            return;
        }
        self.evict_groups();
        self.start_index_rewrites(self.options.tail_change_limit, |state| state.map.tail_change_count);
        // A start reads the logs, in which even a checkpoint with one change takes a page.
        let log_limit_bytes = self.options.index_rewrite_bytes.saturating_mul(TOTAL_LOG_FACTOR) as usize;
        self.start_index_rewrites(log_limit_bytes, |state| {
            state.index_extent.checkpoint_offset.saturating_sub(state.index_extent.base_length) as usize
        });
        // A merge ends even if lost pages keep it from freeing anything. On a full disk only trims are accepted, and
        // the merges and rewrites wait for them.
        let delta_limit =
            self.options.total_delta_limit.saturating_add(self.options.tail_change_limit).saturating_mul(2);
        let has_delta_excess =
            self.get_total_delta_cost() > delta_limit && self.sum_replicas(|state| state.is_merging_table.into()) > 0;
        let excess_count =
            self.sum_replicas(|state| state.map.tail_change_count).saturating_sub(self.options.tail_change_limit);
        budget.is_rewrite_late.set(excess_count > self.options.tail_change_limit / 2);
        let is_exhausted = (has_delta_excess || excess_count > self.options.tail_change_limit) && !self.is_disk_full();
        if budget.is_exhausted.replace(is_exhausted) && !is_exhausted {
            budget.signal.notify_all();
            self.submit_wal_batches();
        }
    }

    pub fn is_map_exhausted(&self) -> bool {
        self.map_budget.is_exhausted.get()
    }

    pub async fn wait_for_map_budget(&self) {
        self.map_budget.signal.wait_until(|| !self.is_map_exhausted()).await;
    }

    /// Rewrites the index files with the largest sizes, until those of the others sum to at most `limit`.
    fn start_index_rewrites(self: &Rc<Self>, limit: usize, get_size: fn(&ReplicaState) -> usize) {
        let get_size = |state: &ReplicaState| if state.is_rewrite_requested { 0 } else { get_size(state) };
        while self.sum_replicas(get_size) > limit && !self.is_disk_full() {
            let get_key = |replica: &&Rc<Replica>| get_size(&replica.state.borrow());
            let Some(replica) = self.replicas.borrow().values().max_by_key(get_key).cloned() else { return };
            replica.state.borrow_mut().is_rewrite_requested = true;
            drop(self.request_checkpoint(&replica));
        }
    }
}
