//! Bounds the I/O in flight per class, so that the device queue stays short for the WAL and for guest reads.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use tervol_flow::{Class, ThroughputWindow};
use tervol_protocol::{ReplicaId, Timestamp};

use super::bulk_window::BulkWindow;
use crate::disk::{COMPUTE_JOB_COUNT, Direction};

/// A small transfer costs as much as one of this size.
const MIN_COST_BYTES: usize = 64 << 10;
/// The minimum cost of a transfer in a `ThroughputWindow`. With `MIN_COST_BYTES`, a few small transfers would open it wide for large ones.
const MIN_WINDOW_COST_BYTES: usize = 8 << 10;
/// A bulk read of up to this size costs this much if it shares its permit with others. The `BulkWindow` then finds their number.
pub(crate) const SHORT_READ_BYTES: usize = 16 << 10;
/// Four small writes or one large one. See `journal/storage-engine.md` for the effect on WAL latency.
const SHALLOW_WRITEBACK_BYTES: usize = 256 << 10;
const DEEP_BYTES: usize = 2 << 20;
/// Applies to reads and to writes separately.
const DEEP_BULK_BYTES: usize = 6 << 20;
/// On a very slow disk, a longer queue of bulk reads would look like a stall.
const MAX_BULK_READ_DELAY: Duration = Duration::from_millis(500);
const GUEST_BYTES: usize = 32 << 20;
const BULK_WRITE_INDEX: usize = 5;
const GUEST_WRITE_INDEX: usize = 6;

/// Returns the limit on what one class keeps in the device's queue, where a light volume cannot overtake it.
pub(crate) fn create_device_window() -> ThroughputWindow {
    ThroughputWindow::new(128 << 10, Duration::from_millis(10))
}

/// WAL writes have no class: `write/queue.rs` bounds them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IoClass {
    /// Reads, and the data of redirected writes.
    Guest,
    /// Checkpoints, which free WAL space.
    Writeback,
    /// Rebuild, proof, scrub and table merges.
    Bulk,
    Compute,
    /// `Writeback` to a table. It has its own queue, so that merges cannot hold up the checkpoints. A transfer that names this
    /// class itself is not paced.
    TableWriteback,
}

/// What the guests need of the disk.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub is_foreground_idle: bool,
    pub is_writeback_urgent: bool,
    pub is_merge_late: bool,
    /// No bulk read may start.
    pub has_blocking_checkpoint: bool,
}

pub(crate) struct IoScheduler {
    /// By class, and then for the writes of the classes that also read.
    semaphores: [Rc<Semaphore>; 7],
    /// By `Direction`.
    bulk_windows: [RefCell<BulkWindow>; 2],
    update_time: Cell<Timestamp>,
}

impl IoScheduler {
    pub fn new() -> Self {
        let bulk_read_window = ThroughputWindow::new(4 * MIN_WINDOW_COST_BYTES as u64, MAX_BULK_READ_DELAY);
        let semaphores = [
            Semaphore::with_window(GUEST_BYTES, create_device_window()),
            Semaphore::with_window(SHALLOW_WRITEBACK_BYTES, create_device_window()),
            Semaphore::with_window(DEEP_BULK_BYTES, bulk_read_window),
            Semaphore::new(COMPUTE_JOB_COUNT * MIN_COST_BYTES),
            Semaphore::with_window(SHALLOW_WRITEBACK_BYTES, create_device_window()),
            Semaphore::new(DEEP_BULK_BYTES),
            Semaphore::with_window(GUEST_BYTES, create_device_window()),
        ];
        Self { semaphores: semaphores.map(Rc::new), bulk_windows: Default::default(), update_time: Cell::default() }
    }

    /// Background I/O runs deep only if no foreground request would notice, or if writes would otherwise wait for it.
    pub(super) fn update_capacities(&self, now: Timestamp, demand: Demand) {
        let Demand { is_foreground_idle, is_writeback_urgent, is_merge_late, has_blocking_checkpoint } = demand;
        let get_writeback_bytes =
            |is_urgent| if is_foreground_idle || is_urgent { DEEP_BYTES } else { SHALLOW_WRITEBACK_BYTES };
        let get_bulk_bytes =
            |direction| if is_foreground_idle { DEEP_BULK_BYTES } else { self.get_bulk_window_bytes(direction) };
        let capacities = [
            (IoClass::Writeback as usize, get_writeback_bytes(is_writeback_urgent)),
            (IoClass::TableWriteback as usize, get_writeback_bytes(is_writeback_urgent || is_merge_late)),
            (IoClass::Bulk as usize, if has_blocking_checkpoint { 0 } else { get_bulk_bytes(Direction::Read) }),
            (BULK_WRITE_INDEX, get_bulk_bytes(Direction::Write)),
        ];
        for (index, capacity) in capacities {
            self.semaphores[index].capacity.set(capacity);
        }
        let elapsed = now - self.update_time.replace(now);
        for semaphore in &self.semaphores {
            if semaphore.used_cost.get() > 0 {
                semaphore.busy_time.update(|time| time + elapsed);
            }
            semaphore.grant_permits();
        }
    }

    pub fn set_tolerated_delay(&self, delay: Duration) {
        self.bulk_windows.iter().for_each(|window| window.borrow_mut().tolerated_delay = delay);
    }

    pub fn get_bulk_window_bytes(&self, direction: Direction) -> usize {
        self.bulk_windows[direction as usize].borrow().get_size_bytes()
    }

    /// Counts the bytes that have a permit.
    pub fn count_bulk_bytes(&self, direction: Direction) -> usize {
        self.get_semaphore(IoClass::Bulk, direction).used_window_bytes.get()
    }

    /// `queued_bytes` is the result of [`Self::count_bulk_bytes`] at the start of the transfer.
    pub fn record_bulk_transfer(&self, direction: Direction, queued_bytes: usize, latency: Duration) {
        self.bulk_windows[direction as usize].borrow_mut().record_transfer(queued_bytes, latency);
    }

    pub fn has_guest_request(&self) -> bool {
        self.semaphores[IoClass::Guest as usize].used_cost.get() > 0
    }

    pub fn has_writeback(&self) -> bool {
        self.semaphores[IoClass::Writeback as usize].used_cost.get() > 0
    }

    fn get_semaphore(&self, class: IoClass, direction: Direction) -> &Rc<Semaphore> {
        let index = match (class, direction) {
            (IoClass::Bulk, Direction::Write) => BULK_WRITE_INDEX,
            (IoClass::Guest, Direction::Write) => GUEST_WRITE_INDEX,
            _ => class as usize,
        };
        &self.semaphores[index]
    }

    /// Returns the size limit of one writeback transfer, so that two fit the window.
    pub fn get_max_writeback_bytes(&self, class: IoClass) -> usize {
        self.get_semaphore(class, Direction::Write).window_size.get() / 2
    }

    /// Splits a guest's transfer of `length` bytes if it alone would occupy the device for longer than the window allows.
    pub fn split_transfer(
        &self,
        direction: Direction,
        length: usize,
    ) -> impl ExactSizeIterator<Item = Range<usize>> + use<> {
        let window_size = self.get_semaphore(IoClass::Guest, direction).window_size.get();
        let part_length = if length <= window_size { window_size } else { (window_size / 3).next_power_of_two() };
        (0..length).step_by(part_length).map(move |start| start..length.min(start + part_length))
    }

    /// Waiting replicas take turns. The permits of one class and replica are granted in request order.
    pub async fn acquire_permit(
        &self,
        class: IoClass,
        direction: Direction,
        replica_id: Option<ReplicaId>,
        transfer_bytes: usize,
        request_count: usize,
    ) -> Permit {
        let semaphore = self.get_semaphore(class, direction);
        let (min_cost_bytes, min_window_bytes) = match (class, direction) {
            (IoClass::Bulk, Direction::Read) if request_count > 1 => (SHORT_READ_BYTES, SHORT_READ_BYTES),
            _ => (MIN_COST_BYTES, MIN_WINDOW_COST_BYTES),
        };
        let cost = Cost {
            capacity_bytes: transfer_bytes.max(request_count * min_cost_bytes),
            window_bytes: transfer_bytes.max(request_count * min_window_bytes),
        };
        if semaphore.waiters.borrow().is_empty() && semaphore.has_capacity() {
            return semaphore.create_permit(cost);
        }
        let (sender, receiver) = oneshot::channel();
        semaphore.waiters.borrow_mut().push(
            Class::Guest,
            replica_id,
            cost.capacity_bytes as u64,
            Waiter { cost, sender },
        );
        receiver.await.expect("the semaphore outlives its waiters")
    }
}

#[derive(Clone, Copy)]
struct Cost {
    capacity_bytes: usize,
    window_bytes: usize,
}

struct Waiter {
    cost: Cost,
    sender: oneshot::Sender<Permit>,
}

struct Semaphore {
    capacity: Cell<usize>,
    /// Lowers `capacity` on a slow device.
    window: Option<RefCell<ThroughputWindow>>,
    /// The size of `window` at the last completion.
    window_size: Cell<usize>,
    used_window_bytes: Cell<usize>,
    /// The clock of `window`. It stops while no permit is held, so that an idle device does not seem slow.
    busy_time: Cell<Timestamp>,
    used_cost: Cell<usize>,
    waiters: RefCell<tervol_flow::Scheduler<Option<ReplicaId>, Waiter>>,
}

impl Semaphore {
    fn new(capacity: usize) -> Self {
        let waiters = tervol_flow::Scheduler::new(MIN_COST_BYTES as u32);
        Self {
            capacity: capacity.into(),
            window: None,
            window_size: usize::MAX.into(),
            used_window_bytes: Cell::default(),
            busy_time: Cell::default(),
            used_cost: Cell::default(),
            waiters: waiters.into(),
        }
    }

    fn with_window(capacity: usize, window: ThroughputWindow) -> Self {
        let semaphore = Self { window: Some(window.into()), ..Self::new(capacity) };
        semaphore.record_completion(0);
        semaphore
    }

    fn record_completion(&self, cost: usize) {
        let Some(mut window) = self.window.as_ref().map(RefCell::borrow_mut) else { return };
        window.record_completion(self.busy_time.get(), cost as u64);
        self.window_size.set(window.get_size(self.busy_time.get()) as usize);
    }

    /// The last permit may exceed the capacity.
    fn has_capacity(&self) -> bool {
        self.used_cost.get() < self.capacity.get() && self.used_window_bytes.get() < self.window_size.get()
    }

    fn create_permit(self: &Rc<Self>, cost: Cost) -> Permit {
        self.used_cost.update(|used_cost| used_cost + cost.capacity_bytes);
        self.used_window_bytes.update(|used_bytes| used_bytes + cost.window_bytes);
        Permit { semaphore: self.clone(), cost }
    }

    fn grant_permits(self: &Rc<Self>) {
        while !self.waiters.borrow().is_empty() && self.has_capacity() {
            let Some(Waiter { cost, sender }) = self.waiters.borrow_mut().pop() else { return };
            if !sender.is_canceled() {
                let _ = sender.send(self.create_permit(cost));
            }
        }
    }
}

pub(crate) struct Permit {
    semaphore: Rc<Semaphore>,
    cost: Cost,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.semaphore.used_cost.update(|used_cost| used_cost - self.cost.capacity_bytes);
        self.semaphore.used_window_bytes.update(|used_bytes| used_bytes - self.cost.window_bytes);
        self.semaphore.record_completion(self.cost.window_bytes);
        self.semaphore.grant_permits();
    }
}
