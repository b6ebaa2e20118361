//! Decides when a transfer may start: the scheduler bounds the depth of its class, and the pacer the rate of writeback.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tervol_protocol::Timestamp;

use super::pacer::WritebackPacer;
use super::quota::{DiskQuotas, Transfer};
use super::scheduler::{Demand, IoClass, IoScheduler, Permit};
use super::wal_waits::WalWaits;
use crate::disk::{Direction, DiskQueue, PAGE_SIZE};
use crate::file_name::FileName;
use crate::geometry::{MAX_BACKGROUND_PAGE_COUNT, REGION_BLOCK_COUNT};
use crate::map::MapBudget;
use crate::runtime::{Runtime, Signal};

const FOREGROUND_IDLE_TIMEOUT: Duration = Duration::from_millis(100);
/// A transfer that waits for a quota asks again much sooner.
const QUOTA_DELAY_LIFETIME: Duration = Duration::from_secs(1);

pub(crate) struct Throttle {
    runtime: Rc<Runtime>,
    disk: DiskQueue,
    /// Returns whether writes would soon have to wait for checkpoints.
    is_writeback_urgent: Box<dyn Fn() -> bool>,
    map_budget: Rc<MapBudget>,
    scheduler: IoScheduler,
    pacer: RefCell<WritebackPacer>,
    quotas: RefCell<DiskQuotas>,
    /// When a quota last delayed a bulk transfer.
    quota_delay_time: Cell<Option<Timestamp>>,
    is_pacing_enabled: Cell<bool>,
    /// The waits of checkpoints for merges and for their writes.
    checkpoint_wait_count: Cell<usize>,
    /// The earliest start time that a paced transfer waits for.
    pacer_deadline: Cell<Option<Timestamp>>,
    pacer_signal: Signal,
    has_foreground_request: Cell<bool>,
    last_foreground_time: Cell<Timestamp>,
    /// Of the other stores on the disk.
    other_foreground_time: Cell<Timestamp>,
    has_other_blocking_checkpoint: Cell<bool>,
    wal_waits: Cell<WalWaits>,
}

impl Throttle {
    pub fn new(
        runtime: Rc<Runtime>,
        disk: DiskQueue,
        map_budget: Rc<MapBudget>,
        is_writeback_urgent: impl Fn() -> bool + 'static,
    ) -> Self {
        Self {
            runtime,
            disk,
            is_writeback_urgent: Box::new(is_writeback_urgent),
            map_budget,
            scheduler: IoScheduler::new(),
            pacer: RefCell::default(),
            quotas: RefCell::default(),
            quota_delay_time: Cell::default(),
            is_pacing_enabled: Cell::new(false),
            checkpoint_wait_count: Cell::default(),
            pacer_deadline: Cell::default(),
            pacer_signal: Signal::default(),
            has_foreground_request: Cell::default(),
            last_foreground_time: Cell::default(),
            other_foreground_time: Cell::default(),
            has_other_blocking_checkpoint: Cell::default(),
            wal_waits: Cell::default(),
        }
    }

    /// Must follow every change of the clock.
    pub fn update_limits(&self) {
        let now = self.runtime.get_time();
        self.disk.record_time(now);
        // On a slow disk one request can outlast `FOREGROUND_IDLE_TIMEOUT`.
        let is_unfinished =
            !self.is_foreground_idle() && (self.disk.has_foreground_write() || self.scheduler.has_guest_request());
        let has_new_request = self.has_foreground_request.take();
        if has_new_request || is_unfinished {
            self.last_foreground_time.set(now);
        }
        let demand = Demand {
            is_foreground_idle: self.is_foreground_idle(),
            is_writeback_urgent: (self.is_writeback_urgent)(),
            is_merge_late: self.map_budget.is_merge_late(),
            has_blocking_checkpoint: self.has_blocking_checkpoint() || self.has_other_blocking_checkpoint.get(),
        };
        self.scheduler.update_capacities(now, demand);
        if self.pacer_deadline.get().is_some_and(|deadline| deadline <= now) {
            self.pacer_deadline.set(None);
            self.pacer_signal.notify_all();
        }
    }

    pub fn share_quotas(&self, quotas: DiskQuotas) {
        self.quotas.replace(quotas);
    }

    pub fn is_delayed_by_quota(&self) -> bool {
        self.quota_delay_time.get().is_some_and(|time| self.runtime.get_time() - time < QUOTA_DELAY_LIFETIME)
    }

    pub fn get_last_foreground_time(&self) -> Timestamp {
        self.last_foreground_time.get()
    }

    pub fn set_other_foreground_time(&self, time: Timestamp) {
        self.other_foreground_time.set(time);
    }

    pub fn set_other_blocking_checkpoint(&self, has_blocking_checkpoint: bool) {
        self.has_other_blocking_checkpoint.set(has_blocking_checkpoint);
    }

    /// Returns whether writes wait for a checkpoint whose transfers are using the disk. Those end without any bulk read, so no
    /// checkpoint waits for a read that waits for it.
    pub fn has_blocking_checkpoint(&self) -> bool {
        self.wal_waits.get().is_stalled(self.runtime.get_time()) && self.scheduler.has_writeback()
    }

    pub fn record_wal_state(&self, is_full: bool) {
        self.wal_waits.update(|waits| waits.record_state(self.runtime.get_time(), is_full));
    }

    pub fn get_wal_full_duration(&self) -> Duration {
        self.wal_waits.get().get_total_duration(self.runtime.get_time())
    }

    pub fn set_pacing(&self, is_enabled: bool) {
        self.is_pacing_enabled.set(is_enabled);
    }

    /// Returns when a paced transfer next needs a call of [`Self::update_limits`].
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.pacer_deadline.get()
    }

    pub fn record_foreground_request(&self) {
        self.has_foreground_request.set(true);
    }

    /// The write has completed now.
    pub fn record_wal_write(&self, byte_count: usize) {
        self.pacer.borrow_mut().record_wal_write(self.runtime.get_time(), byte_count);
        let transfer = Transfer { direction: Direction::Write, byte_count, request_count: 1 };
        self.quotas.borrow().record_transfer(self.runtime.get_time(), transfer);
    }

    pub(crate) fn get_scheduler(&self) -> &IoScheduler {
        &self.scheduler
    }

    pub fn is_writeback_urgent(&self) -> bool {
        (self.is_writeback_urgent)()
    }

    pub fn is_foreground_idle(&self) -> bool {
        let foreground_time = self.last_foreground_time.get().max(self.other_foreground_time.get());
        self.runtime.get_time() - foreground_time >= FOREGROUND_IDLE_TIMEOUT
    }

    /// Returns the size limit of one background transfer.
    pub fn get_background_page_count(&self, direction: Direction) -> usize {
        if self.is_foreground_idle() {
            return REGION_BLOCK_COUNT;
        }
        MAX_BACKGROUND_PAGE_COUNT.min(self.scheduler.get_bulk_window_bytes(direction) / PAGE_SIZE)
    }

    /// Like [`Self::get_background_page_count`] for `IoClass::Bulk`. Each transfer costs the event loop two iterations and a wake-up,
    /// so only two share a large window.
    pub fn get_bulk_page_count(&self, direction: Direction) -> usize {
        self.get_background_page_count(direction).max(self.scheduler.get_bulk_window_bytes(direction) / 2 / PAGE_SIZE)
    }

    /// Lets the event loop serve guests first, unless they are about to wait for background work.
    pub async fn yield_to_guests(&self) {
        if !(self.is_writeback_urgent)() {
            self.runtime.steps.wait_for_step().await;
        }
    }

    /// Runs `transfer`, which must submit nothing before it is polled, once its class may use the disk.
    pub(super) async fn run_transfer<Output>(
        &self,
        class: IoClass,
        direction: Direction,
        (file, transfer_bytes, request_count): (FileName, usize, usize),
        transfer: impl Future<Output = Output>,
    ) -> Output {
        let _permit = self.acquire_permit(class, direction, (file, transfer_bytes, request_count)).await;
        let start_time = self.runtime.get_time();
        let queued_bytes = self.scheduler.count_bulk_bytes(direction);
        let output = transfer.await;
        if class == IoClass::Bulk && !self.is_foreground_idle() {
            let now = self.runtime.get_time();
            self.scheduler.record_bulk_transfer(direction, queued_bytes, now - start_time);
            self.quotas.borrow().record_bulk_latency(now, direction, now - start_time);
        }
        if class != IoClass::Guest {
            // With the permit, because its release starts the next transfer.
            self.yield_to_guests().await;
        }
        output
    }

    async fn acquire_permit(
        &self,
        class: IoClass,
        direction: Direction,
        (file, transfer_bytes, request_count): (FileName, usize, usize),
    ) -> Permit {
        let is_table_writeback = class == IoClass::Writeback && matches!(file, FileName::Table { .. });
        let queue_class = if is_table_writeback { IoClass::TableWriteback } else { class };
        let permit = self
            .scheduler
            .acquire_permit(queue_class, direction, file.get_replica_id(), transfer_bytes, request_count)
            .await;
        let transfer = Transfer { direction, byte_count: transfer_bytes, request_count };
        if class == IoClass::Bulk {
            let arrival_time = self.runtime.get_time();
            let request_transfer = |now| {
                let quotas = self.quotas.borrow();
                if !self.is_bulk_paced() {
                    quotas.record_transfer(now, transfer);
                    return None;
                }
                let retry_time = quotas.request_bulk_transfer(now, arrival_time, transfer).err()?;
                self.quota_delay_time.set(Some(now));
                Some(retry_time)
            };
            self.wait_for_pacer(request_transfer).await;
            return permit;
        }
        let now = self.runtime.get_time();
        self.quotas.borrow().record_transfer(now, transfer);
        if direction == Direction::Write {
            self.pacer.borrow_mut().record_write(now, transfer_bytes);
        }
        if class == IoClass::Writeback {
            let start_time =
                self.pacer.borrow_mut().reserve_writeback(now, transfer_bytes as u64, self.is_writeback_paced());
            self.wait_for_pacer(|now| (now < start_time).then_some(start_time)).await;
        }
        permit
    }

    /// Runs `wait`, in which a checkpoint waits for bulk transfers.
    pub async fn wait_for_bulk_work(&self, wait: impl Future<Output = ()>) {
        self.checkpoint_wait_count.update(|count| count + 1);
        wait.await;
        self.checkpoint_wait_count.update(|count| count - 1);
    }

    /// The writes of all replicas would wait for a paced transfer that delays a late checkpoint. Transfers share their permits,
    /// so none is paced then.
    fn is_bulk_paced(&self) -> bool {
        let is_wal_blocked = self.checkpoint_wait_count.get() > 0 && (self.is_writeback_urgent)();
        self.is_pacing_enabled.get() && !self.is_foreground_idle() && !is_wal_blocked
    }

    fn is_writeback_paced(&self) -> bool {
        self.is_pacing_enabled.get() && !self.is_foreground_idle() && !(self.is_writeback_urgent)()
    }

    /// Waits until `find_retry_time`, which receives the current time, returns `None`.
    async fn wait_for_pacer(&self, find_retry_time: impl Fn(Timestamp) -> Option<Timestamp>) {
        let is_due = || {
            let retry_time = find_retry_time(self.runtime.get_time());
            self.pacer_deadline.update(|deadline| deadline.into_iter().chain(retry_time).min());
            retry_time.is_none()
        };
        self.pacer_signal.wait_until(is_due).await;
    }
}
