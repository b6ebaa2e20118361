//! The memory that the block maps of all replicas share.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tervol_protocol::{REGION_BYTES, ReplicaId};

use super::group::RESIDENT_DELTA_BYTES;
use crate::memory::{MemoryBudget, MemoryKind};

/// Below this size the summaries are accepted whatever `map_bytes` is.
const MIN_SUMMARY_LIMIT_BYTES: usize = 16 << 20;
/// The part of `map_bytes` for the available slots.
const SLOT_SHARE_DIVISOR: usize = 32;

/// The directories lower the limit of the deltas at most to this fraction.
const MIN_DELTA_LIMIT_DIVISOR: usize = 8;

/// Each multiple of this size adds the delay of a small write, up to a region.
const DELAY_UNIT_BYTES: u64 = 64 << 10;

/// The exceeded limits for which one replica waits.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct MapExcess {
    pub has_delta_excess: bool,
    pub has_change_excess: bool,
}

impl MapExcess {
    pub fn blocks_writes(self) -> bool {
        self.has_delta_excess || self.has_change_excess
    }
}

#[derive(Default)]
pub(crate) struct MapBudget {
    /// Of all stores of the server.
    map_bytes: usize,
    memory: Rc<MemoryBudget>,
    /// A replica has changed since the limits were checked.
    is_check_due: Cell<bool>,
    /// The changes are halfway from the start of rewrites to their limit.
    is_rewrite_late: Cell<bool>,
    /// The deltas exceed `get_late_delta_cost`.
    is_merge_late: Cell<bool>,
    /// The delay of a small write, for each replica that outruns merges or rewrites.
    write_delays: RefCell<BTreeMap<ReplicaId, Duration>>,
    summary_bytes: Cell<usize>,
    other_summary_bytes: Cell<usize>,
    /// See `GroupTotals::written_directory_bytes`.
    written_directory_bytes: Cell<usize>,
    /// The replicas with a [`MapExcess`] may add nothing until rewrites or table merges have caught up.
    is_exhausted: Cell<bool>,
    /// That applies to all replicas.
    is_wal_blocked: Cell<bool>,
    /// The rewrite of a map with this many changes must start, even if it waits for the recovery of a frame.
    forced_change_count: Cell<Option<usize>>,
}

impl MapBudget {
    pub fn new(map_bytes: usize, memory: Rc<MemoryBudget>) -> Self {
        Self { map_bytes, memory, ..Self::default() }
    }

    pub fn get_group_cache_bytes(&self) -> usize {
        let map_bytes = self.memory.get_limit(MemoryKind::MapBytes);
        (map_bytes - map_bytes / SLOT_SHARE_DIVISOR).saturating_sub(self.summary_bytes.get())
    }

    /// Returns the memory for the available slots of each of `replica_count` replicas.
    pub fn get_slot_cache_bytes(&self, replica_count: usize) -> usize {
        self.memory.get_limit(MemoryKind::MapBytes) / SLOT_SHARE_DIVISOR / replica_count.max(1)
    }

    fn get_summary_limit_bytes(&self) -> usize {
        MIN_SUMMARY_LIMIT_BYTES.max(self.map_bytes / 2)
    }

    pub fn get_summary_bytes(&self) -> usize {
        self.summary_bytes.get()
    }

    pub fn set_other_summary_bytes(&self, summary_bytes: usize) {
        self.other_summary_bytes.set(summary_bytes);
    }

    pub fn set_summary_bytes(&self, summary_bytes: usize) {
        let was_full = self.is_full();
        self.summary_bytes.set(summary_bytes);
        if self.is_full() && !was_full {
            let limit_bytes = self.get_summary_limit_bytes();
            tracing::warn!(
                summary_bytes,
                limit_bytes,
                "the block maps need a higher memory_limit; writes are refused as on a full disk"
            );
        }
    }

    /// Returns whether what cannot be evicted exceeds its limit. The server then refuses writes, as with a full disk.
    pub fn is_full(&self) -> bool {
        self.summary_bytes.get() + self.other_summary_bytes.get() > self.get_summary_limit_bytes()
    }

    pub fn request_check(&self) {
        self.is_check_due.set(true);
    }

    pub fn is_check_due(&self) -> bool {
        self.is_check_due.get() || self.is_exhausted() || self.is_merge_late()
    }

    pub fn start_check(&self) {
        self.is_check_due.set(false);
    }

    pub fn is_rewrite_late(&self) -> bool {
        self.is_rewrite_late.get()
    }

    pub fn set_written_directory_bytes(&self, directory_bytes: usize) {
        self.written_directory_bytes.set(directory_bytes);
    }

    /// Above this cost of all deltas, merges start. Loading an evicted group costs more than merging a delta, so one and a half
    /// times the limit must fit beside the directories of the written groups.
    pub fn get_delta_limit(&self) -> usize {
        let max_limit = self.memory.get_limit(MemoryKind::DeltaCost);
        let directory_bytes = self.written_directory_bytes.get();
        let free_cost = self.get_group_cache_bytes().saturating_sub(directory_bytes) / RESIDENT_DELTA_BYTES;
        (free_cost / 3 * 2).clamp(max_limit / MIN_DELTA_LIMIT_DIVISOR, max_limit)
    }

    /// Above this cost of all deltas, merges are not paced, and the writes that outrun them are.
    pub fn get_late_delta_cost(&self) -> usize {
        let delta_limit = self.get_delta_limit();
        delta_limit.saturating_add(delta_limit / 4)
    }

    pub fn is_merge_late(&self) -> bool {
        self.is_merge_late.get()
    }

    pub fn set_pacing(&self, is_merge_late: bool, write_delays: BTreeMap<ReplicaId, Duration>) {
        self.is_merge_late.set(is_merge_late);
        self.write_delays.replace(write_delays);
    }

    /// Returns the time that a write of `size_bytes` takes from the rate that all delayed replicas share.
    pub fn get_write_delay(&self, replica_id: ReplicaId, size_bytes: u64) -> Duration {
        let unit_count = 1 + size_bytes.min(REGION_BYTES) / DELAY_UNIT_BYTES;
        self.write_delays.borrow().get(&replica_id).map_or(Duration::ZERO, |delay| *delay * unit_count as u32)
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.get()
    }

    pub fn is_wal_blocked(&self) -> bool {
        self.is_wal_blocked.get()
    }

    pub fn is_rewrite_forced(&self, tail_change_count: usize) -> bool {
        self.forced_change_count.get().is_some_and(|change_count| tail_change_count >= change_count)
    }

    pub fn set_forced_change_count(&self, change_count: Option<usize>) {
        self.forced_change_count.set(change_count);
    }

    pub fn finish_check(&self, is_rewrite_late: bool, is_exhausted: bool, is_wal_blocked: bool) {
        self.is_rewrite_late.set(is_rewrite_late);
        self.is_exhausted.set(is_exhausted);
        self.is_wal_blocked.set(is_wal_blocked);
    }
}
