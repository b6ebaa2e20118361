//! Threads that encrypt and send for a node, so that its own thread is left for the core.
//!
//! A handover costs a wake-up, so small batches stay on the node's thread. See `journal/data-path.md`.

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A primary sends each write to two backups.
const THREAD_COUNT: usize = 2;
const MAX_THREAD_COUNT: usize = 16;
/// With fewer cores, the threads would only compete with the node's own.
const MIN_CORE_COUNT: usize = 4;
const MIN_BATCH_BYTES: usize = 256 << 10;

struct SendThread {
    runtime: Handle,
    /// Its drop ends the thread.
    _stop_guard: oneshot::Sender<()>,
}

impl SendThread {
    fn start() -> std::io::Result<Self> {
        let (_stop_guard, stop_signal) = oneshot::channel();
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        std::thread::Builder::new().name("tervol-send".into()).spawn(move || {
            // The sockets stay registered with the node's runtime, so this one needs no I/O driver.
            let runtime = Builder::new_current_thread().build().expect("a runtime without drivers opens nothing");
            let _ = sender.send(runtime.handle().clone());
            let _ = runtime.block_on(stop_signal);
        })?;
        Ok(Self { runtime: receiver.recv().map_err(std::io::Error::other)?, _stop_guard })
    }
}

/// The default has no threads.
#[derive(Default)]
pub(crate) struct SendThreads {
    threads: Vec<SendThread>,
    next_index: usize,
}

impl SendThreads {
    pub fn start(thread_count: Option<usize>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count =
            thread_count.unwrap_or(if core_count < MIN_CORE_COUNT { 0 } else { THREAD_COUNT }).min(MAX_THREAD_COUNT);
        let threads = (0..thread_count).map(|_| SendThread::start()).collect::<Result<_, _>>();
        let threads = threads.inspect_err(|error| tracing::warn!(%error, "cannot start the send threads"));
        Self { threads: threads.unwrap_or_default(), next_index: 0 }
    }

    /// Returns the thread for a batch of `batch_bytes`, or `None` if the caller should send it.
    pub fn select_thread(&mut self, batch_bytes: usize) -> Option<&Handle> {
        if batch_bytes < MIN_BATCH_BYTES {
            return None;
        }
        self.next_index = (self.next_index + 1).checked_rem(self.threads.len())?;
        Some(&self.threads[self.next_index].runtime)
    }
}
