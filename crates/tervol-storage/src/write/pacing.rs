//! Delays the writes of the replicas that outrun background work, and those of no other replica.
//!
//! The delayed replicas share one rate, at which they take turns. An item stands for the next write of its replica, so a replica's
//! writes keep their order whichever queue an item passes through.

use std::rc::Rc;
use std::time::Duration;

use tervol_flow::{Class, Pacer, Scheduler};
use tervol_protocol::{ReplicaId, Timestamp};

use crate::replica::DiskReplica;

/// Covers the resolution of the event loop's timer.
const BURST_DURATION: Duration = Duration::from_millis(2);
const QUANTUM_BYTES: u32 = 64 << 10;

pub(super) struct ReadyWrite {
    pub replica: Rc<DiskReplica>,
    pub cost_bytes: u64,
}

pub(super) struct PacedQueue {
    /// Returns the time that a write of a replica with a size in bytes takes from the shared rate.
    get_delay: Box<dyn Fn(ReplicaId, u64) -> Duration>,
    scheduler: Scheduler<ReplicaId, ReadyWrite>,
    pacer: Pacer,
}

impl PacedQueue {
    pub fn new(get_delay: impl Fn(ReplicaId, u64) -> Duration + 'static) -> Self {
        Self {
            get_delay: Box::new(get_delay),
            scheduler: Scheduler::new(QUANTUM_BYTES),
            pacer: Pacer::new(BURST_DURATION),
        }
    }

    pub fn is_delayed(&self, write: &ReadyWrite) -> bool {
        !(self.get_delay)(write.replica.id, write.cost_bytes).is_zero()
    }

    pub fn push_write(&mut self, write: ReadyWrite) {
        self.scheduler.push(Class::Guest, write.replica.id, write.cost_bytes, write);
    }

    pub fn pop_due_write(&mut self, now: Timestamp) -> Option<ReadyWrite> {
        if self.find_deadline()? > now {
            return None;
        }
        let write = self.scheduler.pop()?;
        let delay = (self.get_delay)(write.replica.id, write.cost_bytes);
        self.pacer.charge_cost(now, delay.as_nanos() as u64, 1e9);
        Some(write)
    }

    pub fn remove_replica(&mut self, replica_id: ReplicaId) {
        self.scheduler.retain(|other_id, _| *other_id != replica_id);
    }

    /// Returns when the next write is due.
    pub fn find_deadline(&self) -> Option<Timestamp> {
        (!self.scheduler.is_empty()).then(|| self.pacer.get_ready_time())
    }
}
