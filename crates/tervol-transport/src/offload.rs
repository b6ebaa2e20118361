//! Threads that encrypt, send, receive and decrypt for a node, so that its own thread is left for the core.
//!
//! A handover costs a wake-up, so small batches stay on the node's thread. See `journal/data-path.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A thread serves its other connections after this many bytes.
pub(crate) const THREAD_BATCH_BYTES: usize = 256 << 10;
/// After a large transfer, a thread waits this long for the next frame of a stream instead of sleeping.
pub(crate) const THREAD_POLL_DURATION: Duration = Duration::from_micros(300);
/// A primary receives each write and sends it to two backups.
const THREAD_COUNT: usize = 4;
const MAX_THREAD_COUNT: usize = 16;
/// With fewer cores, the threads would only compete with the node's own.
const MIN_CORE_COUNT: usize = 4;
const MIN_BATCH_BYTES: usize = 256 << 10;

/// Lets the other tasks of this thread and the other threads of this core run.
pub(crate) async fn yield_thread() {
    tokio::task::yield_now().await;
    std::thread::yield_now();
}

/// Returns once `is_ready`, or when the caller should sleep instead.
pub(crate) async fn poll_briefly(mut is_ready: impl FnMut() -> bool) {
    let end_time = Instant::now() + THREAD_POLL_DURATION;
    while !is_ready() && Instant::now() < end_time {
        yield_thread().await;
    }
}

struct TransferThread {
    runtime: Handle,
    /// Its drop ends the thread.
    _stop_guard: oneshot::Sender<()>,
}

impl TransferThread {
    fn start() -> std::io::Result<Self> {
        let (_stop_guard, stop_signal) = oneshot::channel();
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        std::thread::Builder::new().name("tervol-transfer".into()).spawn(move || {
            // The sockets stay registered with the node's runtime, so this one needs no I/O driver.
            let runtime = Builder::new_current_thread().build().expect("a runtime without drivers opens nothing");
            let _ = sender.send(runtime.handle().clone());
            let _ = runtime.block_on(stop_signal);
        })?;
        Ok(Self { runtime: receiver.recv().map_err(std::io::Error::other)?, _stop_guard })
    }
}

/// The default has no threads. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct TransferThreads {
    threads: Arc<[TransferThread]>,
    is_streaming: Arc<AtomicBool>,
}

impl TransferThreads {
    pub fn start(thread_count: Option<usize>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = thread_count
            .unwrap_or(if core_count < MIN_CORE_COUNT { 0 } else { THREAD_COUNT.min(core_count / 2) })
            .min(MAX_THREAD_COUNT);
        let threads = (0..thread_count).map(|_| TransferThread::start()).collect::<Result<_, _>>();
        let threads = threads.inspect_err(|error| tracing::warn!(%error, "cannot start the transfer threads"));
        Self { threads: threads.unwrap_or_default(), is_streaming: Arc::default() }
    }

    /// While the node polls under a high rate of reads, the threads receive large frames without waiting for a backlog.
    pub fn set_streaming(&self, is_streaming: bool) {
        if self.is_streaming() != is_streaming {
            self.is_streaming.store(is_streaming, Ordering::Relaxed);
        }
    }

    pub fn is_streaming(&self) -> bool {
        self.is_streaming.load(Ordering::Relaxed)
    }

    /// Returns the least busy thread, or `None` if the caller should transfer a batch of `batch_bytes` itself.
    pub fn select_thread(&self, batch_bytes: usize) -> Option<&Handle> {
        if batch_bytes < MIN_BATCH_BYTES {
            return None;
        }
        self.threads.iter().map(|thread| &thread.runtime).min_by_key(|runtime| runtime.metrics().num_alive_tasks())
    }

    pub fn find_idle_thread(&self) -> Option<&Handle> {
        self.select_thread(MIN_BATCH_BYTES).filter(|runtime| runtime.metrics().num_alive_tasks() == 0)
    }
}
