//! File I/O with the store's policies: transfers are throttled, a write waits for free space, and a failed write is fatal.

mod bulk_window;
mod duty_cycle;
mod open_files;
mod pacer;
mod punching;
mod quota;
mod scheduler;
mod throttle;
mod wal_waits;
mod writeback;

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;

pub(crate) use self::duty_cycle::DutyCycleTimer;
pub(crate) use self::open_files::OpenFiles;
pub(crate) use self::punching::HolePuncher;
pub use self::quota::{DiskQuota, DiskQuotas, QuotaUnit};
pub(crate) use self::scheduler::{IoClass, SHORT_READ_BYTES, create_device_window};
pub(crate) use self::throttle::Throttle;
use crate::disk::{Direction, DiskOperation, DiskQueue, PAGE_SIZE, PooledBuffer};
use crate::error::StoreError;
use crate::file_name::FileName;
use crate::replica::DiskReplica;
use crate::runtime::Runtime;
use crate::space::SpaceAccount;

const NO_SPACE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Io {
    runtime: Rc<Runtime>,
    disk: DiskQueue,
    throttle: Rc<Throttle>,
    space: Rc<SpaceAccount>,
    open_files: Rc<OpenFiles>,
}

impl Io {
    pub fn new(
        runtime: Rc<Runtime>,
        disk: DiskQueue,
        throttle: Rc<Throttle>,
        space: Rc<SpaceAccount>,
        open_files: Rc<OpenFiles>,
    ) -> Self {
        Self { runtime, disk, throttle, space, open_files }
    }

    /// Its operations are neither throttled nor retried.
    pub fn get_disk(&self) -> &DiskQueue {
        &self.disk
    }

    /// Writes depend on the reuse of space as they do on writeback, so a backlog must not wait behind rebuilds.
    pub fn get_reclamation_class(&self) -> IoClass {
        if self.space.get_budget().has_batch() { IoClass::Writeback } else { IoClass::Bulk }
    }

    /// Repeats `attempt` while the disk has no space. Does nothing once `replica` is deleted.
    pub async fn retry_until_space<F>(&self, replica: Option<&DiskReplica>, mut attempt: impl FnMut() -> F)
    where
        F: Future<Output = Result<(), StoreError>>,
    {
        let mut blocked_write = None;
        while !replica.is_some_and(DiskReplica::is_deleted) {
            match attempt().await {
                Err(error) if error.is_out_of_space() => {
                    if !self.space.has_blocked_write() {
                        tracing::warn!(%error, "the disk is full; writes wait for free space");
                    }
                    blocked_write.get_or_insert_with(|| self.space.register_blocked_write());
                    self.runtime.sleep(NO_SPACE_RETRY_INTERVAL).await;
                }
                result => return self.runtime.require_success(result).await,
            }
        }
    }

    /// Writes to the WAL or the manifest.
    pub async fn write_durably(&self, file: FileName, offset: u64, data: Bytes) {
        self.retry_until_space(None, || self.disk.write_durably(file, offset, data.clone())).await;
    }

    /// Polls `write`, which writes at most `length` bytes to `file`, once `IoClass::Bulk` may use the disk.
    pub async fn run_bulk_write<T>(&self, file: FileName, length: usize, write: impl Future<Output = T>) -> T {
        self.throttle.run_transfer(IoClass::Bulk, Direction::Write, (file, length, 1), write).await
    }

    /// Does nothing if the file is open.
    async fn create_replica_file(&self, replica: &DiskReplica, file: FileName) -> Result<(), StoreError> {
        if self.open_files.contains_file(file) {
            return Ok(());
        }
        // A first checkpoint has hundreds of writes, and each open would take a thread and a directory flush.
        let _lock = replica.file_creation_lock.lock().await;
        if !self.open_files.contains_file(file) {
            self.disk.execute(DiskOperation::Open { file, should_create: true }).await?;
            self.runtime.require_success(self.disk.execute(DiskOperation::SyncDirectory).await).await;
            self.open_files.insert_file(file);
        }
        Ok(())
    }

    /// Writes the data of a guest durably to a file of `replica`. Fails instead of waiting for space.
    pub async fn write_guest_data(
        &self,
        replica: &DiskReplica,
        file: FileName,
        offset: u64,
        data: Bytes,
    ) -> Result<(), StoreError> {
        self.create_replica_file(replica, file).await?;
        let write_part = |range: Range<usize>| {
            let part = data.slice(range.clone());
            self.throttle.run_transfer(IoClass::Guest, Direction::Write, (file, part.len(), 1), async move {
                self.disk.write_durably(file, offset + range.start as u64, align_buffer(part)).await
            })
        };
        let parts = self.throttle.get_scheduler().split_transfer(Direction::Write, data.len());
        join_all(parts.map(&write_part)).await.into_iter().collect()
    }

    /// Writes `data` with the priority of a guest and without a flush. Fails instead of waiting for space.
    pub async fn write_unflushed(&self, file: FileName, offset: u64, data: Bytes) -> Result<(), StoreError> {
        let write_part = |range: Range<usize>| {
            let write = std::iter::once((offset + range.start as u64, data.slice(range.clone())));
            self.throttle.run_transfer(
                IoClass::Guest,
                Direction::Write,
                (file, range.len(), 1),
                self.disk.write_all(file, write),
            )
        };
        let parts = self.throttle.get_scheduler().split_transfer(Direction::Write, data.len());
        join_all(parts.map(&write_part)).await.into_iter().collect()
    }

    /// Writes to a file of `replica`, which is created if necessary. `build_data` runs once the write may start, so
    /// that queued writes hold no buffers.
    pub async fn write_replica_file(
        &self,
        replica: &DiskReplica,
        class: IoClass,
        (file, offset, length): (FileName, u64, usize),
        build_data: impl Fn() -> Bytes,
    ) {
        self.write_replica_extents(replica, class, (file, length, 1), || std::iter::once((offset, build_data()))).await;
    }

    /// Like [`Self::write_replica_file`] for `request_count` writes, each an offset and data, of `length` in total.
    pub async fn write_replica_extents<Writes: Iterator<Item = (u64, Bytes)>>(
        &self,
        replica: &DiskReplica,
        class: IoClass,
        (file, length, request_count): (FileName, usize, usize),
        build_writes: impl Fn() -> Writes,
    ) {
        self.runtime.wait_until(|| replica.is_deleted() || !self.open_files.is_removing_files(replica.id)).await;
        self.retry_until_space(Some(replica), || self.create_replica_file(replica, file)).await;
        let write_data = || {
            self.throttle.run_transfer(class, Direction::Write, (file, length, request_count), async {
                replica.ignore_error_if_deleted(self.disk.write_all(file, build_writes()).await)
            })
        };
        self.retry_until_space(Some(replica), write_data).await;
    }

    /// A failed flush is fatal even without space: the kernel may have dropped the data.
    pub async fn flush_file(&self, replica: &DiskReplica, file: FileName) {
        if self.open_files.contains_file(file) {
            let result = self.disk.execute(DiskOperation::Flush { file }).await.map(drop);
            self.runtime.require_success(replica.ignore_error_if_deleted(result)).await;
        }
    }

    /// Returns `None` if the range is unreadable, which callers treat as damage.
    pub async fn read_file(&self, class: IoClass, file: FileName, offset: u64, length: usize) -> Option<Bytes> {
        let parts = self.throttle.get_scheduler().split_transfer(Direction::Read, length);
        if class != IoClass::Guest || parts.len() <= 1 {
            return self.read_part(class, file, offset, length).await;
        }
        let reads = parts.map(|range| self.read_part(class, file, offset + range.start as u64, range.len()));
        let buffers: Option<Vec<_>> = futures::future::join_all(reads).await.into_iter().collect();
        Some(buffers?.concat().into())
    }

    /// Like [`Self::read_file`] for short bulk reads of one file, each an offset and a length. They share a permit and a step.
    pub async fn read_short_extents(&self, file: FileName, extents: Vec<(u64, usize)>) -> Vec<Option<Bytes>> {
        let cost = (file, extents.iter().map(|(_, length)| length).sum(), extents.len());
        // Waking a kernel worker for each would take longer than its submission.
        let reads = extents.into_iter().map(|(offset, length)| self.disk.read_range(file, offset, length, false));
        let results = self.throttle.run_transfer(IoClass::Bulk, Direction::Read, cost, join_all(reads)).await;
        results
            .into_iter()
            .map(|result| result.inspect_err(|error| tracing::debug!(%error, "read failed")).ok())
            .collect()
    }

    async fn read_part(&self, class: IoClass, file: FileName, offset: u64, length: usize) -> Option<Bytes> {
        let read = self.disk.read_range(file, offset, length, class != IoClass::Guest);
        let result = self.throttle.run_transfer(class, Direction::Read, (file, length, 1), read).await;
        result.inspect_err(|error| tracing::debug!(%error, offset, length, "read failed")).ok()
    }

    /// Ends a step of background work.
    pub async fn yield_to_guests(&self) {
        self.throttle.yield_to_guests().await;
    }

    /// Runs `job` on another thread, for background work.
    pub async fn compute<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let output = self.compute_for_guest(job).await;
        self.yield_to_guests().await;
        output
    }

    pub async fn compute_for_guest<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let _permit = self.throttle.get_scheduler().acquire_permit(IoClass::Compute, Direction::Read, None, 0, 1).await;
        self.runtime.require_success(self.disk.compute(job).await).await
    }
}

/// Copies `data` unless direct I/O accepts it.
fn align_buffer(data: Bytes) -> Bytes {
    if data.as_ptr().addr().is_multiple_of(PAGE_SIZE) {
        return data;
    }
    let mut buffer = PooledBuffer::allocate(data.len());
    buffer.copy_from_slice(&data);
    buffer.freeze()
}
