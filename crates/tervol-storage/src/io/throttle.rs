//! Decides when a transfer may start: the scheduler bounds the depth of its class, and the pacer its rate.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tervol_protocol::Timestamp;

use super::pacer::{DiskLimits, DiskPacer};
use super::scheduler::{IoClass, IoScheduler, Permit};
use crate::disk::{Direction, DiskQueue, TransferCounts};
use crate::file_name::FileName;
use crate::geometry::{MAX_BACKGROUND_PAGE_COUNT, REGION_BLOCK_COUNT};
use crate::runtime::{Runtime, Signal};

const FOREGROUND_IDLE_TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) struct Throttle {
    runtime: Rc<Runtime>,
    disk: DiskQueue,
    /// Returns whether writes would soon have to wait for checkpoints.
    is_writeback_urgent: Box<dyn Fn() -> bool>,
    scheduler: IoScheduler,
    pacer: RefCell<DiskPacer>,
    /// Whether bulk I/O yields to WAL latency.
    is_pacing_enabled: Cell<bool>,
    /// The earliest start time that a paced transfer waits for.
    pacer_deadline: Cell<Option<Timestamp>>,
    pacer_signal: Signal,
    has_foreground_request: Cell<bool>,
    last_foreground_time: Cell<Timestamp>,
    /// Of the other stores on the disk.
    other_foreground_time: Cell<Timestamp>,
}

impl Throttle {
    pub fn new(runtime: Rc<Runtime>, disk: DiskQueue, is_writeback_urgent: impl Fn() -> bool + 'static) -> Self {
        Self {
            runtime,
            disk,
            is_writeback_urgent: Box::new(is_writeback_urgent),
            scheduler: IoScheduler::new(),
            pacer: RefCell::default(),
            is_pacing_enabled: Cell::new(false),
            pacer_deadline: Cell::default(),
            pacer_signal: Signal::default(),
            has_foreground_request: Cell::default(),
            last_foreground_time: Cell::default(),
            other_foreground_time: Cell::default(),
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
        self.scheduler.update_capacities(now, self.is_foreground_idle(), (self.is_writeback_urgent)());
        self.pacer.borrow_mut().update_limits(now, self.disk.get_transfer_counts());
        if self.pacer_deadline.get().is_some_and(|deadline| deadline <= now) {
            self.pacer_deadline.set(None);
            self.pacer_signal.notify_all();
        }
    }

    pub fn share_limits(&self, limits: &DiskLimits, shard: usize) {
        self.pacer.borrow_mut().share_limits(limits, shard);
    }

    pub fn get_last_foreground_time(&self) -> Timestamp {
        self.last_foreground_time.get()
    }

    pub fn set_other_foreground_time(&self, time: Timestamp) {
        self.other_foreground_time.set(time);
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
    pub fn record_wal_write(&self, byte_count: usize, start_time: Timestamp) {
        self.pacer.borrow_mut().record_wal_write(byte_count, start_time, self.runtime.get_time());
    }

    /// The read has completed now.
    pub(super) fn record_guest_read(&self, start_time: Timestamp) {
        self.pacer.borrow_mut().record_guest_read(start_time, self.runtime.get_time());
    }

    pub(super) fn get_scheduler(&self) -> &IoScheduler {
        &self.scheduler
    }

    pub fn is_foreground_idle(&self) -> bool {
        let foreground_time = self.last_foreground_time.get().max(self.other_foreground_time.get());
        self.runtime.get_time() - foreground_time >= FOREGROUND_IDLE_TIMEOUT
    }

    /// Returns the size limit of one background transfer.
    pub fn get_background_page_count(&self) -> usize {
        if self.is_foreground_idle() { REGION_BLOCK_COUNT } else { MAX_BACKGROUND_PAGE_COUNT }
    }

    pub(super) async fn acquire_permit(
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
        let counts = TransferCounts { byte_count: transfer_bytes as u64, request_count: request_count as u64 };
        if class == IoClass::Bulk {
            let try_start = |now| self.pacer.borrow_mut().try_start_transfer(now, direction, counts, self.is_paced());
            self.wait_for_pacer(try_start).await;
        } else if class == IoClass::Writeback {
            let start_time =
                self.pacer.borrow_mut().reserve_writeback(self.runtime.get_time(), counts.byte_count, self.is_paced());
            self.wait_for_pacer(|now| if now >= start_time { Ok(()) } else { Err(start_time) }).await;
        }
        permit
    }

    /// Writeback waits for earlier bulk transfers of its blocks, so pacing them would let the WAL fill up.
    fn is_paced(&self) -> bool {
        self.is_pacing_enabled.get() && !self.is_foreground_idle() && !(self.is_writeback_urgent)()
    }

    /// `try_start` receives the time, and fails with the time of its next attempt.
    async fn wait_for_pacer(&self, try_start: impl Fn(Timestamp) -> Result<(), Timestamp>) {
        let set_deadline = |time: &Timestamp| {
            self.pacer_deadline.update(|deadline| Some(deadline.map_or(*time, |deadline| deadline.min(*time))));
        };
        self.pacer_signal.wait_until(|| try_start(self.runtime.get_time()).inspect_err(set_deadline).is_ok()).await;
    }
}
