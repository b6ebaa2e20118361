//! The state that all tasks of a store share, with its clock and its I/O error policy.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::LocalBoxFuture;

use tervol_protocol::{DiskId, ReplicaId, Timestamp};

use crate::geometry::{MAX_BACKGROUND_PAGE_COUNT, REGION_BLOCK_COUNT};
use crate::manifest::{Manifest, ManifestWriter};
use crate::map_budget::MapBudget;
use crate::pacer::{Direction, DiskPacer};
use crate::page_cache::PageCache;
use crate::puncher::HolePuncher;
use crate::replica::Replica;
use crate::scheduler::Permit;
use crate::scheduler::{IoClass, Scheduler};
use crate::signal::Signal;
use crate::wal::Wal;
use crate::{DiskOperation, DiskQueue, DiskSpace, FileName, StoreError, StoreOptions};

/// Resolution of all timers.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(10);
const FOREGROUND_IDLE_TIMEOUT: Duration = Duration::from_millis(100);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
const NO_SPACE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const BUSY_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) type Task = LocalBoxFuture<'static, ()>;

/// Everything that writes runs as a task of `Store::run`, so that dropping a caller's future never abandons a write.
pub(crate) struct Engine {
    pub disk: DiskQueue,
    pub options: StoreOptions,
    pub disk_id: DiskId,
    pub scheduler: Scheduler,
    pub pacer: RefCell<DiskPacer>,
    /// Whether bulk I/O yields to WAL latency.
    pub is_pacing_enabled: Cell<bool>,
    /// The earliest start time that a paced transfer waits for.
    pub pacer_deadline: Cell<Option<Timestamp>>,
    pacer_signal: Signal,
    pub wal: RefCell<Wal>,
    pub manifest: RefCell<Manifest>,
    pub manifest_writer: ManifestWriter,
    /// By `Replica::id`. Includes retired replicas.
    pub replicas: RefCell<BTreeMap<ReplicaId, Rc<Replica>>>,
    /// By the ID that callers use.
    pub public_replicas: RefCell<BTreeMap<ReplicaId, Rc<Replica>>>,
    pub page_cache: RefCell<PageCache>,
    pub map_budget: MapBudget,
    pub puncher: HolePuncher,
    pub next_cache_key: Cell<u64>,
    pub open_files: RefCell<BTreeSet<FileName>>,
    /// The number of unfinished file removals per replica ID.
    pub removal_counts: RefCell<BTreeMap<ReplicaId, usize>>,
    pub space: Cell<DiskSpace>,
    /// The number of writes that wait for free space.
    pub blocked_write_count: Cell<usize>,
    pub has_foreground_request: Cell<bool>,
    pub fatal_error: RefCell<Option<StoreError>>,
    pub tick: Signal,
    now: Cell<Timestamp>,
    last_tick_time: Cell<Timestamp>,
    last_foreground_time: Cell<Timestamp>,
    pub has_written: Cell<bool>,
    task_sender: mpsc::UnboundedSender<Task>,
}

impl Engine {
    pub fn new(
        disk: DiskQueue,
        options: StoreOptions,
        manifest: Manifest,
    ) -> (Rc<Self>, mpsc::UnboundedReceiver<Task>) {
        let (task_sender, task_receiver) = mpsc::unbounded();
        let engine = Self {
            disk,
            page_cache: PageCache::new(options.cache_bytes).into(),
            options,
            disk_id: manifest.disk_id,
            scheduler: Scheduler::new(),
            pacer: RefCell::default(),
            is_pacing_enabled: Cell::new(false),
            pacer_deadline: Cell::default(),
            pacer_signal: Signal::default(),
            wal: Wal::new(&manifest).into(),
            manifest: manifest.into(),
            manifest_writer: ManifestWriter::default(),
            replicas: RefCell::default(),
            public_replicas: RefCell::default(),
            map_budget: MapBudget::default(),
            puncher: HolePuncher::default(),
            next_cache_key: Cell::default(),
            open_files: RefCell::default(),
            removal_counts: RefCell::default(),
            space: Cell::default(),
            blocked_write_count: Cell::default(),
            has_foreground_request: Cell::default(),
            fatal_error: RefCell::default(),
            tick: Signal::default(),
            now: Cell::default(),
            last_tick_time: Cell::default(),
            last_foreground_time: Cell::default(),
            has_written: Cell::default(),
            task_sender,
        };
        (Rc::new(engine), task_receiver)
    }

    pub fn find_replica(&self, replica_id: ReplicaId) -> Option<Rc<Replica>> {
        self.public_replicas.borrow().get(&replica_id).cloned()
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        // Fails only after `Store::run` was dropped, when nothing runs any more.
        let _ = self.task_sender.unbounded_send(Box::pin(task));
    }

    /// The files of `replica` are not removed before `task` ends.
    pub fn spawn_replica_task(&self, replica: &Rc<Replica>, task: impl Future<Output = ()> + 'static) {
        let replica = replica.clone();
        replica.state.borrow_mut().task_count += 1;
        self.spawn_task(async move {
            task.await;
            replica.update_state(|state| state.task_count -= 1);
        });
    }

    pub fn get_time(&self) -> Timestamp {
        self.now.get()
    }

    pub fn advance_clock(&self, now: Timestamp) {
        self.now.set(now);
        self.disk.record_time(now);
        if self.has_foreground_request.take() {
            self.last_foreground_time.set(now);
        }
        self.scheduler.update_capacities(self.is_foreground_idle(), self.is_writeback_urgent());
        self.pacer.borrow_mut().advance(now, self.disk.get_transfer_counts());
        if self.pacer_deadline.get().is_some_and(|deadline| deadline <= now) {
            self.pacer_deadline.set(None);
            self.pacer_signal.notify_all();
        }
        if now - self.last_tick_time.get() >= TICK_INTERVAL {
            self.last_tick_time.set(now);
            self.tick.notify_all();
        }
    }

    /// Returns whether writes would soon have to wait for checkpoints.
    fn is_writeback_urgent(&self) -> bool {
        self.wal.borrow().is_filling() || self.map_budget.is_rewrite_late.get()
    }

    pub fn is_foreground_idle(&self) -> bool {
        self.get_time() - self.last_foreground_time.get() >= FOREGROUND_IDLE_TIMEOUT
    }

    /// Returns the size limit of one background transfer.
    pub fn get_background_page_count(&self) -> usize {
        if self.is_foreground_idle() { REGION_BLOCK_COUNT } else { MAX_BACKGROUND_PAGE_COUNT }
    }

    /// Acknowledged writes that are not yet in the data files fit in the WAL, so the reserve holds them.
    pub fn is_disk_full(&self) -> bool {
        let reserve_bytes = self.wal.borrow().capacity_bytes + self.options.reserve_margin_bytes;
        self.space.get().free_bytes < reserve_bytes || self.blocked_write_count.get() > 0
    }

    /// The files of a deleted replica have the same names as those of a new one with the same ID.
    pub fn is_removing_files(&self, replica_id: ReplicaId) -> bool {
        self.removal_counts.borrow().contains_key(&replica_id)
    }

    pub async fn sleep(&self, duration: Duration) {
        let deadline = self.get_time() + duration;
        self.tick.wait_until(|| self.get_time() >= deadline).await;
    }

    pub fn report_fatal_error(&self, error: StoreError) {
        self.fatal_error.borrow_mut().get_or_insert(error);
    }

    /// An error ends `Store::run`. The calling task never resumes, so nothing after a failed write counts as durable.
    pub async fn require_success<T>(&self, result: Result<T, StoreError>) -> T {
        match result {
            Ok(output) => output,
            Err(error) => {
                self.report_fatal_error(error);
                std::future::pending().await
            }
        }
    }

    /// Repeats `attempt` while the disk has no space. Does nothing once `replica` is deleted.
    async fn retry_until_space<F>(&self, replica: Option<&Replica>, mut attempt: impl FnMut() -> F)
    where
        F: Future<Output = Result<(), StoreError>>,
    {
        let mut is_blocked = false;
        while !replica.is_some_and(Replica::is_deleted) {
            match attempt().await {
                Err(error) if error.is_out_of_space() => {
                    if !std::mem::replace(&mut is_blocked, true) {
                        if self.blocked_write_count.get() == 0 {
                            tracing::warn!(%error, "the disk is full; writes wait for free space");
                        }
                        self.blocked_write_count.update(|count| count + 1);
                    }
                    self.sleep(NO_SPACE_RETRY_INTERVAL).await;
                }
                result => {
                    self.require_success(result).await;
                    break;
                }
            }
        }
        self.blocked_write_count.update(|count| count - usize::from(is_blocked));
    }

    async fn acquire_permit(
        &self,
        class: IoClass,
        direction: Direction,
        (transfer_bytes, request_count): (usize, usize),
    ) -> Permit {
        let permit = self.scheduler.acquire_permit(class, direction, transfer_bytes, request_count).await;
        if class == IoClass::Bulk {
            let try_start =
                |now| self.pacer.borrow_mut().try_start_transfer(now, direction, transfer_bytes, self.is_paced());
            self.wait_for_pacer(try_start).await;
        } else if class == IoClass::Writeback {
            let start_time =
                self.pacer.borrow_mut().reserve_writeback(self.get_time(), transfer_bytes, self.is_paced());
            self.wait_for_pacer(|now| if now >= start_time { Ok(()) } else { Err(start_time) }).await;
        }
        permit
    }

    /// Writeback waits for earlier bulk transfers of its blocks, so pacing them would let the WAL fill up.
    fn is_paced(&self) -> bool {
        self.is_pacing_enabled.get() && !self.is_foreground_idle() && !self.is_writeback_urgent()
    }

    /// `try_start` receives the time, and fails with the time of its next attempt.
    async fn wait_for_pacer(&self, try_start: impl Fn(Timestamp) -> Result<(), Timestamp>) {
        let set_deadline = |time: &Timestamp| {
            self.pacer_deadline.update(|deadline| Some(deadline.map_or(*time, |deadline| deadline.min(*time))));
        };
        self.pacer_signal.wait_until(|| try_start(self.get_time()).inspect_err(set_deadline).is_ok()).await;
    }

    /// Writes to the WAL or the manifest.
    pub async fn write_durably(&self, file: FileName, offset: u64, data: Bytes) {
        self.retry_until_space(None, || self.disk.write_durably(file, offset, data.clone())).await;
    }

    /// Does nothing if the file is open.
    pub async fn create_replica_file(&self, replica: &Replica, file: FileName) -> Result<(), StoreError> {
        if self.open_files.borrow().contains(&file) {
            return Ok(());
        }
        // A first checkpoint has hundreds of writes, and each open would take a thread and a directory flush.
        let _lock = replica.file_creation_lock.lock().await;
        if !self.open_files.borrow().contains(&file) {
            self.disk.execute(DiskOperation::Open { file, should_create: true }).await?;
            self.require_success(self.disk.execute(DiskOperation::SyncDirectory).await).await;
            self.open_files.borrow_mut().insert(file);
        }
        Ok(())
    }

    /// Writes to a file of `replica`, which is created if necessary. `build_data` runs once the write may start, so
    /// that queued writes hold no buffers.
    pub async fn write_replica_file(
        &self,
        replica: &Replica,
        class: IoClass,
        (file, offset, length): (FileName, u64, usize),
        build_data: impl Fn() -> Bytes,
    ) {
        self.write_replica_extents(replica, class, (file, length, 1), || std::iter::once((offset, build_data()))).await;
    }

    /// Like [`Self::write_replica_file`] for `request_count` writes, each an offset and data, of `length` in total.
    pub async fn write_replica_extents<Writes: Iterator<Item = (u64, Bytes)>>(
        &self,
        replica: &Replica,
        class: IoClass,
        (file, length, request_count): (FileName, usize, usize),
        build_writes: impl Fn() -> Writes,
    ) {
        self.tick.wait_until(|| replica.is_deleted() || !self.is_removing_files(replica.id)).await;
        self.retry_until_space(Some(replica), || self.create_replica_file(replica, file)).await;
        let write_data = || async {
            let _permit = self.acquire_permit(class, Direction::Write, (length, request_count)).await;
            self.has_written.set(true);
            replica.ignore_error_if_deleted(self.disk.write_all(file, build_writes()).await)
        };
        self.retry_until_space(Some(replica), write_data).await;
    }

    /// A failed flush is fatal even without space: the kernel may have dropped the data.
    pub async fn flush_file(&self, replica: &Replica, file: FileName) {
        if self.open_files.borrow().contains(&file) {
            let result = self.disk.execute(DiskOperation::Flush { file }).await.map(drop);
            self.require_success(replica.ignore_error_if_deleted(result)).await;
        }
    }

    /// Returns `None` if the range is unreadable, which callers treat as damage.
    pub async fn read_file(&self, class: IoClass, file: FileName, offset: u64, length: usize) -> Option<Bytes> {
        let _permit = self.acquire_permit(class, Direction::Read, (length, 1)).await;
        let start_time = self.get_time();
        let result = self.disk.read(file, offset, length).await;
        if class == IoClass::Guest {
            self.pacer.borrow_mut().record_guest_read(start_time, self.get_time());
        }
        result.inspect_err(|error| tracing::debug!(%error, offset, length, "read failed")).ok()
    }

    pub async fn compute<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let _permit = self.scheduler.acquire_permit(IoClass::Compute, Direction::Read, 0, 1).await;
        self.require_success(self.disk.compute(job).await).await
    }

    /// Starts the background work that is due.
    pub async fn run_maintenance(self: Rc<Self>) {
        loop {
            self.sleep(MAINTENANCE_INTERVAL).await;
            self.update_summary_bytes();
            self.start_table_merges();
            let replicas: Vec<_> = self.replicas.borrow().values().cloned().collect();
            for replica in replicas {
                if replica.is_gone() && replica.state.borrow().clones.is_empty() {
                    self.delete_replica(replica);
                } else {
                    self.start_due_checkpoint(&replica);
                    self.start_hole_punching(&replica);
                }
            }
        }
    }

    pub async fn run_space_monitor(self: Rc<Self>) {
        loop {
            let poll_time = self.get_time();
            let get_interval =
                || if self.has_written.get() { BUSY_SPACE_POLL_INTERVAL } else { IDLE_SPACE_POLL_INTERVAL };
            self.tick.wait_until(|| self.get_time() - poll_time >= get_interval()).await;
            self.has_written.set(false);
            match self.disk.get_space().await {
                Ok(space) => self.space.set(space),
                Err(error) => tracing::warn!(%error, "cannot measure free space"),
            }
        }
    }
}
