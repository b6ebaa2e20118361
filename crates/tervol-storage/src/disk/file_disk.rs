//! The executor for a real directory: io_uring for reads and writes, a thread pool for everything else.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::BytesMut;
use io_uring::{IoUring, opcode, squeue, types};
use rustc_hash::FxHashMap;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;

use super::directory::get_write_flags;
use super::{Directory, DiskCompletion, DiskOperation, DiskOutput, DiskQueue, DiskRequest, allocate_zeroed_buffer};
use crate::StoreError;

/// Exceeds the number of requests that the store keeps in flight.
const RING_ENTRY_COUNT: u32 = 1024;

/// Must be created and used inside a tokio runtime.
///
/// An event loop calls [`Self::submit_requests`] after running the store, waits on [`Self::wait_for_completions`] among
/// its other inputs, and runs the store again.
pub struct FileDisk {
    directory: Arc<Directory>,
    ring: Option<AsyncFd<IoUring>>,
    ring_requests: FxHashMap<u64, RingRequest>,
    /// Holds at most one completion per request in flight.
    pool_sender: mpsc::UnboundedSender<DiskCompletion>,
    pool_receiver: mpsc::UnboundedReceiver<DiskCompletion>,
}

/// Owns what the kernel uses until the completion.
struct RingRequest {
    operation: DiskOperation,
    read_buffer: Option<BytesMut>,
    _file: Arc<File>,
}

impl FileDisk {
    /// Creates `directory` if necessary and locks it. Uses only the thread pool where io_uring is forbidden.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let mut disk = Self::open_without_io_uring(directory)?;
        // SAFETY: an `IoUring` owns its descriptor and never replaces it.
        let register_ring = |ring: IoUring| Ok(unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?);
        // The event loop enters the kernel in every iteration, so a completion need not interrupt it. Needs Linux 5.19.
        disk.ring = IoUring::builder()
            .setup_coop_taskrun()
            .build(RING_ENTRY_COUNT)
            .or_else(|_| IoUring::new(RING_ENTRY_COUNT))
            .and_then(register_ring)
            .inspect_err(|error| tracing::warn!(%error, "io_uring is unavailable; disk I/O uses a thread pool"))
            .ok();
        Ok(disk)
    }

    pub fn open_without_io_uring(directory: &Path) -> Result<Self, StoreError> {
        let (pool_sender, pool_receiver) = mpsc::unbounded_channel();
        let directory = Arc::new(Directory::open(directory, true)?);
        Ok(Self { directory, ring: None, ring_requests: FxHashMap::default(), pool_sender, pool_receiver })
    }

    /// Starts all requests of `queue`.
    pub fn submit_requests(&mut self, queue: &DiskQueue) {
        while let Some(request) = queue.poll_request() {
            if let Some(request) = self.push_to_ring(request) {
                self.submit_to_pool(request);
            }
        }
        if let Some(ring) = self.ring.as_mut().map(AsyncFd::get_mut)
            && !ring.submission().is_empty()
            && let Err(error) = ring.submit()
        {
            // The entries stay in the submission queue for the next call.
            tracing::warn!(%error, "io_uring_enter failed");
        }
    }

    /// Returns the request if the ring cannot take it.
    fn push_to_ring(&mut self, request: DiskRequest) -> Option<DiskRequest> {
        let (DiskOperation::Read { file, offset, .. } | DiskOperation::Write { file, offset, .. }) = request.operation
        else {
            return Some(request);
        };
        let has_capacity = self.ring_requests.len() < RING_ENTRY_COUNT as usize;
        let (Some(ring), Ok(file), true) = (&mut self.ring, self.directory.get_file(file), has_capacity) else {
            return Some(request);
        };
        let descriptor = types::Fd(file.as_raw_fd());
        let length = request.operation.get_transfer_bytes();
        let mut read_buffer = None;
        let entry = if let DiskOperation::Write { data, is_durable, .. } = &request.operation {
            let flags = get_write_flags(*is_durable).bits().cast_signed();
            opcode::Write::new(descriptor, data.as_ptr(), length as u32).offset(offset).rw_flags(flags).build()
        } else {
            let buffer = read_buffer.insert(allocate_zeroed_buffer(length));
            opcode::Read::new(descriptor, buffer.as_mut_ptr(), length as u32).offset(offset).build()
        };
        // io_uring tries a request in the submitting thread if its file can be polled, even if the file system (FUSE)
        // then sleeps. A hung disk would stop the event loop.
        let entry = if self.directory.supports_nowait() { entry } else { entry.flags(squeue::Flags::ASYNC) };
        // SAFETY: `ring_requests` keeps the heap buffer and the file alive until the completion; `drop` leaks them.
        unsafe { ring.get_mut().submission().push(&entry.user_data(request.id)) }
            .expect("the submission queue has an entry for every request in flight");
        self.ring_requests.insert(request.id, RingRequest { operation: request.operation, read_buffer, _file: file });
        None
    }

    fn submit_to_pool(&self, request: DiskRequest) {
        let (directory, sender) = (self.directory.clone(), self.pool_sender.clone());
        tokio::task::spawn_blocking(move || {
            let result = directory.execute(request.operation);
            drop(directory);
            let _ = sender.send(DiskCompletion { id: request.id, result });
        });
    }

    /// Delivers the available completions to `queue` without a system call, and returns their number.
    pub fn deliver_completions(&mut self, queue: &DiskQueue) -> usize {
        let mut completion_count = 0;
        while let Some(entry) = self.ring.as_mut().and_then(|ring| ring.get_mut().completion().next()) {
            let id = entry.user_data();
            let request = self.ring_requests.remove(&id).expect("every ring entry has a request");
            let result = match usize::try_from(entry.result()) {
                Ok(length) if length == request.operation.get_transfer_bytes() => Ok(()),
                Ok(_) => Err(io::ErrorKind::Interrupted.into()),
                Err(_) => Err(io::Error::from_raw_os_error(-entry.result())),
            };
            match result {
                // The blocking path finishes a short transfer or finds its cause: end of file or no space.
                Err(error) if matches!(error.kind(), io::ErrorKind::Interrupted | io::ErrorKind::WouldBlock) => {
                    self.submit_to_pool(DiskRequest { id, operation: request.operation });
                }
                result => {
                    let result = result.map(|()| request.read_buffer.map_or(DiskOutput::Done, DiskOutput::Data));
                    queue.complete(DiskCompletion { id, result });
                    completion_count += 1;
                }
            }
        }
        while let Ok(completion) = self.pool_receiver.try_recv() {
            queue.complete(completion);
            completion_count += 1;
        }
        completion_count
    }

    /// Is ready after delivering at least one completion to `queue`.
    pub fn poll_completions(&mut self, context: &mut Context<'_>, queue: &DiskQueue) -> Poll<()> {
        // Readiness is cleared before the ring is drained, so a later completion sets it again.
        while let Some(Poll::Ready(Ok(mut guard))) = self.ring.as_ref().map(|ring| ring.poll_read_ready(context)) {
            guard.clear_ready();
        }
        if self.deliver_completions(queue) > 0 {
            return Poll::Ready(());
        }
        self.pool_receiver.poll_recv(context).map(|completion| {
            queue.complete(completion.expect("`pool_sender` keeps the channel open"));
        })
    }

    /// Resolves after delivering at least one completion to `queue`. Cancel-safe.
    pub async fn wait_for_completions(&mut self, queue: &DiskQueue) {
        std::future::poll_fn(|context| self.poll_completions(context, queue)).await;
    }

    /// Executes the requests of `queue` until `future` resolves.
    pub async fn run_until<T>(&mut self, queue: &DiskQueue, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        std::future::poll_fn(|context| {
            loop {
                let output = future.as_mut().poll(context);
                self.submit_requests(queue);
                if output.is_ready() || self.poll_completions(context, queue).is_pending() {
                    return output;
                }
            }
        })
        .await
    }
}

impl Drop for FileDisk {
    fn drop(&mut self) {
        // The directory lock must outlive the writes in flight, and the kernel still uses their buffers.
        let Some(ring) = self.ring.as_mut().map(AsyncFd::get_mut) else { return };
        let timeout = types::Timespec::new().sec(5);
        while !self.ring_requests.is_empty() {
            match ring.submitter().submit_with_args(1, &types::SubmitArgs::new().timespec(&timeout)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => break,
                _ => ring.completion().for_each(|entry| drop(self.ring_requests.remove(&entry.user_data()))),
            }
        }
        self.ring_requests.drain().for_each(std::mem::forget);
    }
}
