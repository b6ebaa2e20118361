//! The executor for a real directory: io_uring for reads and writes, a thread pool for everything else.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;

use super::DataDirectory;
use super::read_window::ReadWindow;
use super::ring::Ring;
use super::{COMPUTE_JOB_COUNT, Directory, DiskCompletion, DiskOperation, DiskOutput, DiskQueue, DiskRequest};
use crate::StoreError;

/// This many reads at once show that the event loop is busy, so they go to the ring with a kernel thread.
const MIN_OFFLOADED_READ_COUNT: usize = 8;
/// With this many reads in flight, that thread is running anyway. A submission can cost more than ten reads.
const MIN_DEEP_READ_COUNT: usize = 16;
/// With fewer cores, that thread's polling would take time from the event loop.
const MIN_OFFLOAD_CORE_COUNT: usize = 8;
/// A kernel worker submits a longer background request, which takes the file system tens of microseconds. Waking one costs more than
/// a short overwrite. The kernel itself passes a write that allocates to a worker.
const MAX_INLINE_WRITE_BYTES: usize = 32 << 10;
/// The event loop answers these reads before it takes more, so that their receiver works in parallel with it.
const MAX_READ_COMPLETION_COUNT: usize = 48;
const MAX_READ_COMPLETION_BYTES: usize = 256 << 10;

/// Must be created and used inside a tokio runtime.
///
/// An event loop calls [`Self::submit_requests`] after running the store, waits on [`Self::wait_for_completions`] among
/// its other inputs, and runs the store again.
pub struct FileDisk {
    /// The rings precede `directory`, because its lock must outlive the writes in flight.
    ring: Option<Ring>,
    polled_ring: Option<Ring>,
    directory: Arc<Directory>,
    read_window: ReadWindow,
    compute_pool: ComputePool,
    /// Holds at most one completion per request in flight.
    pool_sender: mpsc::UnboundedSender<DiskCompletion>,
    pool_receiver: mpsc::UnboundedReceiver<DiskCompletion>,
}

/// Computations allocate large buffers, and the allocator keeps several MiB of them per thread. The flushes of many
/// replicas grow the shared pool to over a hundred threads, so computations have their own. See `journal/memory.md`.
struct ComputePool(Option<Runtime>);

impl ComputePool {
    fn new() -> Self {
        let mut builder = Builder::new_current_thread();
        builder.thread_name("tervol-compute").on_thread_start(tervol_flow::lower_thread_priority);
        // One core remains for the event loop.
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        builder.max_blocking_threads((core_count - 1).clamp(1, COMPUTE_JOB_COUNT));
        Self(Some(builder.build().expect("a runtime without drivers opens nothing")))
    }
}

impl Drop for ComputePool {
    fn drop(&mut self) {
        // Dropping a runtime would block, which panics inside another one.
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl FileDisk {
    /// Creates `directory` if necessary, locks it and opens shard 0.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        Ok(Self::open_shard(DataDirectory::lock(directory, true)?, 0))
    }

    /// Uses only the thread pool where io_uring is forbidden.
    pub fn open_shard(directory: DataDirectory, shard: usize) -> Self {
        let mut disk = Self::new(Directory::new(directory, shard));
        disk.ring = Ring::open()
            .inspect_err(|error| tracing::warn!(%error, "io_uring is unavailable; disk I/O uses a thread pool"))
            .ok();
        if std::thread::available_parallelism().is_ok_and(|core_count| core_count.get() >= MIN_OFFLOAD_CORE_COUNT) {
            disk.polled_ring = Ring::open_with_kernel_thread().ok();
        }
        disk
    }

    pub fn open_without_io_uring(directory: &Path) -> Result<Self, StoreError> {
        Directory::open(directory, true).map(Self::new)
    }

    fn new(directory: Directory) -> Self {
        let (pool_sender, pool_receiver) = mpsc::unbounded_channel();
        Self {
            directory: Arc::new(directory),
            read_window: ReadWindow::default(),
            compute_pool: ComputePool::new(),
            ring: None,
            polled_ring: None,
            pool_sender,
            pool_receiver,
        }
    }

    /// Starts all requests of `queue`.
    pub fn submit_requests(&mut self, queue: &DiskQueue) {
        // Without `RWF_NOWAIT`, the kernel thread would only pass each read to a worker.
        let offloads_reads =
            self.polled_ring.as_ref().filter(|_| self.directory.supports_nowait()).is_some_and(|ring| {
                ring.count_reads() + self.ring.as_ref().map_or(0, Ring::count_reads) >= MIN_DEEP_READ_COUNT
                    || queue.count_queued_reads() >= MIN_OFFLOADED_READ_COUNT
            });
        while let Some(request) = queue.poll_request() {
            let Some(request) = self.read_window.intercept_request(request) else { continue };
            // Writeback alone is not worth the core that the kernel thread takes.
            let is_offloaded = offloads_reads
                && matches!(
                    request.operation,
                    DiskOperation::Read { .. } | DiskOperation::Write { is_durable: false, .. }
                );
            self.push_request(queue, request, is_offloaded);
        }
        self.push_large_reads(queue);
        self.ring.iter_mut().chain(&mut self.polled_ring).for_each(Ring::submit_requests);
    }

    fn push_request(&mut self, queue: &DiskQueue, request: DiskRequest, is_offloaded: bool) {
        let is_short_write =
            matches!(&request.operation, DiskOperation::Write { data, .. } if data.len() <= MAX_INLINE_WRITE_BYTES);
        let uses_worker = !is_short_write && queue.is_background_request(request.id);
        let refused = match if is_offloaded { &mut self.polled_ring } else { &mut self.ring } {
            Some(ring) => ring.push_request(&self.directory, request, uses_worker),
            None => Some(request),
        };
        refused.into_iter().for_each(|request| self.submit_to_pool(request));
    }

    fn push_large_reads(&mut self, queue: &DiskQueue) {
        while let Some(request) = self.read_window.start_read(Instant::now) {
            self.push_request(queue, request, false);
        }
    }

    /// The next large read starts at once, so that the disk works while the store verifies this one.
    fn complete_request(&mut self, queue: &DiskQueue, completion: DiskCompletion) {
        if self.read_window.record_completion(completion.id, Instant::now) {
            self.push_large_reads(queue);
            self.ring.iter_mut().for_each(Ring::submit_requests);
        }
        queue.complete(completion);
    }

    fn submit_to_pool(&self, request: DiskRequest) {
        let directory = self.directory.clone();
        let sender = self.pool_sender.clone();
        let is_computation = matches!(request.operation, DiskOperation::Compute(_));
        let execute_request = move || {
            let result = directory.execute(request.operation);
            drop(directory);
            let _ = sender.send(DiskCompletion { id: request.id, result });
        };
        match &self.compute_pool.0 {
            Some(runtime) if is_computation => runtime.spawn_blocking(execute_request),
            _ => tokio::task::spawn_blocking(execute_request),
        };
    }

    /// Delivers a batch of the available completions to `queue`, and returns their number.
    pub fn deliver_completions(&mut self, queue: &DiskQueue) -> usize {
        let mut completion_count = 0;
        let mut read_count = 0;
        let mut read_bytes = 0;
        while read_count < MAX_READ_COMPLETION_COUNT
            && read_bytes < MAX_READ_COMPLETION_BYTES
            && let Some(result) = self.ring.iter_mut().chain(&mut self.polled_ring).find_map(Ring::take_completion)
        {
            match result {
                Ok(completion) => {
                    if let Ok(DiskOutput::Data(data)) = &completion.result {
                        read_count += 1;
                        read_bytes += data.len();
                    }
                    self.complete_request(queue, completion);
                    completion_count += 1;
                }
                Err(request) => self.submit_to_pool(request),
            }
        }
        while let Ok(completion) = self.pool_receiver.try_recv() {
            self.complete_request(queue, completion);
            completion_count += 1;
        }
        completion_count
    }

    /// Is ready after delivering at least one completion to `queue`.
    pub fn poll_completions(&mut self, context: &mut Context<'_>, queue: &DiskQueue) -> Poll<()> {
        self.ring.iter().chain(&self.polled_ring).for_each(|ring| ring.register_waker(context));
        if self.deliver_completions(queue) > 0 {
            return Poll::Ready(());
        }
        self.pool_receiver.poll_recv(context).map(|completion| {
            self.complete_request(queue, completion.expect("`pool_sender` keeps the channel open"));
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

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[tokio::test]
    async fn run_computations_on_a_bounded_number_of_dedicated_threads() {
        let directory = tempfile::tempdir().unwrap();
        let queue = DiskQueue::new();
        let mut disk = FileDisk::open(directory.path()).unwrap();
        let jobs = futures::future::try_join_all((0..200).map(|_| queue.compute(std::thread::current)));
        let threads = disk.run_until(&queue, jobs).await.unwrap();
        assert!(threads.iter().all(|thread| thread.name() == Some("tervol-compute")), "threads={threads:?}");
        let thread_count = threads.iter().map(|thread| thread.id()).collect::<HashSet<_>>().len();
        assert!(thread_count <= COMPUTE_JOB_COUNT, "thread_count={thread_count}");
    }
}
