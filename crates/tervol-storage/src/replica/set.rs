//! All replicas of a store.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tervol_protocol::{ReplicaId, VolumeId};

use super::{DiskReplica, ReplicaState};
use crate::geometry::Region;
use crate::map::MapBudget;
use crate::runtime::{Runtime, Signal};
use crate::space::SpaceAccount;
use crate::wal::Wal;

/// A task that visits all replicas takes up to 1 µs for each, so this pause keeps it below 1% of a core.
const SCAN_PAUSE_PER_REPLICA: Duration = Duration::from_micros(100);

pub(crate) struct ReplicaRegistry {
    runtime: Rc<Runtime>,
    wal: Rc<Wal>,
    space: Rc<SpaceAccount>,
    map_budget: Rc<MapBudget>,
    /// By `DiskReplica::id`. Includes retired replicas.
    by_id: RefCell<BTreeMap<ReplicaId, Rc<DiskReplica>>>,
    /// By the ID that callers use.
    by_public_id: RefCell<BTreeMap<ReplicaId, Rc<DiskReplica>>>,
    next_cache_key: Cell<u64>,
    /// The regions whose merge waits for their repair, since the last poll.
    pub repair_requests: RefCell<BTreeSet<(VolumeId, Region)>>,
}

impl ReplicaRegistry {
    pub fn new(runtime: Rc<Runtime>, wal: Rc<Wal>, space: Rc<SpaceAccount>, map_budget: Rc<MapBudget>) -> Self {
        Self {
            runtime,
            wal,
            space,
            map_budget,
            by_id: RefCell::default(),
            by_public_id: RefCell::default(),
            next_cache_key: Cell::default(),
            repair_requests: RefCell::default(),
        }
    }

    pub fn find_by_id(&self, id: ReplicaId) -> Option<Rc<DiskReplica>> {
        self.by_id.borrow().get(&id).cloned()
    }

    pub fn find_public(&self, public_id: ReplicaId) -> Option<Rc<DiskReplica>> {
        self.by_public_id.borrow().get(&public_id).cloned()
    }

    /// Returns the first WAL position that the recovery of any replica needs.
    pub fn find_first_wal_pin(&self) -> Option<u64> {
        self.list_all().iter().filter_map(|replica| replica.get_wal_pin()).min()
    }

    pub fn count_all(&self) -> usize {
        self.by_id.borrow().len()
    }

    /// Returns the least time between two routine visits of all replicas by one task. See `journal/many-replicas.md`.
    pub fn get_scan_interval(&self) -> Duration {
        SCAN_PAUSE_PER_REPLICA * self.count_all() as u32
    }

    /// Ascending by `DiskReplica::id`.
    pub fn list_all(&self) -> Vec<Rc<DiskReplica>> {
        self.by_id.borrow().values().cloned().collect()
    }

    /// Ascending by public ID.
    pub fn list_public(&self) -> Vec<Rc<DiskReplica>> {
        self.by_public_id.borrow().values().cloned().collect()
    }

    pub fn sum_states(&self, get_value: impl Fn(&ReplicaState) -> usize) -> usize {
        self.by_id.borrow().values().map(|replica| replica.read_state(&get_value)).sum()
    }

    pub fn get_total_delta_cost(&self) -> usize {
        self.sum_states(ReplicaState::get_mergeable_delta_cost)
    }

    pub fn is_any_merging(&self) -> bool {
        self.sum_states(|state| state.is_merging_table.into()) > 0
    }

    /// Returns the memory for the available slots of one replica.
    pub fn get_slot_cache_bytes(&self) -> usize {
        self.map_budget.get_slot_cache_bytes(self.count_all())
    }

    /// Callers of the store cannot find the replica before [`Self::publish_replica`].
    pub fn insert_replica(&self, id: ReplicaId, mut state: ReplicaState) -> Rc<DiskReplica> {
        state.map.allocator.initialize_slots_and_pages();
        let cache_key = self.next_cache_key.replace(self.next_cache_key.get() + 1);
        let replica = Rc::new(DiskReplica {
            id,
            cache_key,
            state: state.into(),
            signal: Signal::default(),
            file_creation_lock: Default::default(),
        });
        self.by_id.borrow_mut().insert(id, replica.clone());
        replica
    }

    pub fn publish_replica(&self, replica: Rc<DiskReplica>) {
        self.by_public_id.borrow_mut().insert(replica.get_public_id(), replica);
    }

    /// Undoes [`Self::publish_replica`].
    pub fn hide_replica(&self, replica: &DiskReplica) {
        let public_id = replica.get_public_id();
        if self.find_public(public_id).is_some_and(|other| other.id == replica.id) {
            self.by_public_id.borrow_mut().remove(&public_id);
        }
    }

    pub fn remove_replica(&self, replica: &DiskReplica) {
        self.hide_replica(replica);
        self.by_id.borrow_mut().remove(&replica.id);
        replica.update_state(|state| state.is_deleted = true);
    }

    /// Makes a change that a checkpoint must cover before the WAL tail passes the current head.
    pub fn change_replica<T>(&self, replica: &DiskReplica, change: impl FnOnce(&mut ReplicaState) -> T) -> T {
        self.map_budget.request_check();
        self.space.mark_changed(replica.id);
        replica.modify_state(|state| {
            state.checkpoint.record_change(self.wal.get_status().head, self.runtime.get_time());
            change(state)
        })
    }

    /// The files of `replica` are not removed before `task` ends.
    pub fn spawn_replica_task(&self, replica: &Rc<DiskReplica>, task: impl Future<Output = ()> + 'static) {
        let replica = replica.clone();
        replica.modify_state(|state| state.task_count += 1);
        self.space.mark_changed(replica.id);
        self.runtime.spawn_task(async move {
            task.await;
            replica.update_state(|state| state.task_count -= 1);
        });
    }
}
