//! The [`SpaceBudget`] that the tasks of a store share, and the writes that wait for space.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeSet;

use tervol_protocol::ReplicaId;

use super::{Footprint, Pressure, SpaceBudget, SpaceLoad};
use crate::disk::DiskSpace;

pub(crate) struct SpaceAccount {
    budget: RefCell<SpaceBudget>,
    blocked_write_count: Cell<usize>,
}

/// A write counts as blocked until this is dropped.
pub(crate) struct BlockedWrite<'a>(&'a SpaceAccount);

impl Drop for BlockedWrite<'_> {
    fn drop(&mut self) {
        self.0.blocked_write_count.update(|count| count - 1);
    }
}

impl SpaceAccount {
    pub fn new(wal_bytes: u64, margin_bytes: u64) -> Self {
        Self { budget: SpaceBudget::new(wal_bytes, margin_bytes).into(), blocked_write_count: Cell::default() }
    }

    pub fn get_budget(&self) -> Ref<'_, SpaceBudget> {
        self.budget.borrow()
    }

    /// Has the files of `replica_id` measured soon.
    pub fn mark_changed(&self, replica_id: ReplicaId) {
        self.budget.borrow_mut().mark_changed(replica_id);
    }

    pub fn change_backlog_file_bytes(&self, difference: i64) {
        self.budget.borrow_mut().change_backlog_file_bytes(difference);
    }

    pub fn set_other_load(&self, load: SpaceLoad) {
        self.budget.borrow_mut().set_other_load(load);
    }

    /// Returns the replicas whose files are to be measured.
    pub fn start_measurement(&self) -> BTreeSet<ReplicaId> {
        self.budget.borrow_mut().take_changed_ids()
    }

    pub fn set_footprint(&self, replica_id: ReplicaId, footprint: Footprint) {
        self.budget.borrow_mut().set_footprint(replica_id, footprint);
    }

    pub fn finish_measurement(&self, disk: DiskSpace) {
        self.budget.borrow_mut().finish_measurement(disk);
    }

    pub fn register_blocked_write(&self) -> BlockedWrite<'_> {
        self.blocked_write_count.update(|count| count + 1);
        BlockedWrite(self)
    }

    pub fn has_blocked_write(&self) -> bool {
        self.blocked_write_count.get() > 0
    }

    pub fn get_pressure(&self) -> Pressure {
        if self.has_blocked_write() { Pressure::Urgent } else { self.get_budget().get_pressure() }
    }

    /// Returns whether writes must be refused, because reclamation would not make room for them.
    pub fn is_disk_full(&self) -> bool {
        self.get_budget().is_full() || self.has_blocked_write()
    }

    /// Returns whether merges and checkpoints may lack space, so that dead versions must be punched without them.
    pub fn is_disk_exhausted(&self) -> bool {
        self.get_budget().is_exhausted() || self.has_blocked_write()
    }
}
