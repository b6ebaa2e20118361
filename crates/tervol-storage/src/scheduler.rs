//! Bounds the I/O in flight per class, so that the device queue stays short for the WAL and for guest reads.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use futures::channel::oneshot;

use crate::pacer::Direction;

/// A small transfer costs as much as one of this size.
const MIN_COST_BYTES: usize = 64 << 10;
/// Four small writes or one large one. See `journal/storage-engine.md` for the effect on WAL latency.
const SHALLOW_WRITEBACK_BYTES: usize = 256 << 10;
/// The bulk limits apply to reads and to writes separately.
const SHALLOW_BULK_BYTES: usize = 256 << 10;
const DEEP_BYTES: usize = 2 << 20;
const DEEP_BULK_BYTES: usize = 6 << 20;
const GUEST_BYTES: usize = 32 << 20;
pub(crate) const COMPUTE_JOB_COUNT: usize = 4;
const BULK_WRITE_INDEX: usize = 4;

/// WAL writes have no class: they are never queued.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IoClass {
    Guest,
    /// Checkpoints, which free WAL space.
    Writeback,
    /// Rebuild, proof, scrub and table merges.
    Bulk,
    Compute,
}

pub(crate) struct Scheduler {
    /// By class, and last for bulk writes, which must not wait behind reads that the pacer holds back.
    semaphores: [Rc<Semaphore>; 5],
}

impl Scheduler {
    pub fn new() -> Self {
        let capacities = [
            GUEST_BYTES,
            SHALLOW_WRITEBACK_BYTES,
            SHALLOW_BULK_BYTES,
            COMPUTE_JOB_COUNT * MIN_COST_BYTES,
            SHALLOW_BULK_BYTES,
        ];
        Self {
            semaphores: capacities.map(|bytes| Rc::new(Semaphore { capacity: bytes.into(), ..Semaphore::default() })),
        }
    }

    /// Background I/O runs deep only if no foreground request would notice, or if the WAL would otherwise fill up.
    pub fn update_capacities(&self, is_foreground_idle: bool, is_wal_filling: bool) {
        let writeback_bytes = if is_foreground_idle || is_wal_filling { DEEP_BYTES } else { SHALLOW_WRITEBACK_BYTES };
        let bulk_bytes = if is_foreground_idle { DEEP_BULK_BYTES } else { SHALLOW_BULK_BYTES };
        let capacities = [
            (IoClass::Writeback as usize, writeback_bytes),
            (IoClass::Bulk as usize, bulk_bytes),
            (BULK_WRITE_INDEX, bulk_bytes),
        ];
        for (index, capacity) in capacities {
            let semaphore = &self.semaphores[index];
            if semaphore.capacity.replace(capacity) < capacity {
                semaphore.grant_permits();
            }
        }
    }

    /// Permits of one class are granted in request order.
    pub async fn acquire_permit(
        &self,
        class: IoClass,
        direction: Direction,
        transfer_bytes: usize,
        request_count: usize,
    ) -> Permit {
        let index =
            if (class, direction) == (IoClass::Bulk, Direction::Write) { BULK_WRITE_INDEX } else { class as usize };
        let (semaphore, cost) = (&self.semaphores[index], transfer_bytes.max(request_count * MIN_COST_BYTES));
        if semaphore.waiters.borrow().is_empty() && semaphore.has_capacity(cost) {
            return semaphore.create_permit(cost);
        }
        let (sender, receiver) = oneshot::channel();
        semaphore.waiters.borrow_mut().push_back((cost, sender));
        receiver.await.expect("the semaphore outlives its waiters")
    }
}

#[derive(Default)]
struct Semaphore {
    capacity: Cell<usize>,
    used_cost: Cell<usize>,
    waiters: RefCell<VecDeque<(usize, oneshot::Sender<Permit>)>>,
}

impl Semaphore {
    fn has_capacity(&self, cost: usize) -> bool {
        self.used_cost.get() == 0 || self.used_cost.get() + cost <= self.capacity.get()
    }

    fn create_permit(self: &Rc<Self>, cost: usize) -> Permit {
        self.used_cost.update(|used_cost| used_cost + cost);
        Permit { semaphore: self.clone(), cost }
    }

    fn grant_permits(self: &Rc<Self>) {
        loop {
            let waiter = self.waiters.borrow_mut().pop_front_if(|(cost, _)| self.has_capacity(*cost));
            let Some((cost, sender)) = waiter else { return };
            if !sender.is_canceled() {
                let _ = sender.send(self.create_permit(cost));
            }
        }
    }
}

pub(crate) struct Permit {
    semaphore: Rc<Semaphore>,
    cost: usize,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.semaphore.used_cost.update(|used_cost| used_cost - self.cost);
        self.semaphore.grant_permits();
    }
}
