//! Threads that encrypt and send for a node, so that its own thread is left for the core.
//!
//! A handover costs a wake-up, so small batches stay on the node's thread unless that is saturated. See
//! `journal/data-path.md`.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A primary sends each write to two backups.
const THREAD_COUNT: usize = 2;
const MAX_THREAD_COUNT: usize = 16;
/// With fewer cores, the threads would only compete with the node's own.
const MIN_CORE_COUNT: usize = 4;
const MIN_BATCH_BYTES: usize = 256 << 10;
const MIN_SATURATED_BATCH_BYTES: usize = 8 << 10;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The shares of a core at which the node's thread becomes saturated, and ceases to be.
const SATURATION_START_LOAD: f64 = 0.85;
const SATURATION_END_LOAD: f64 = 0.5;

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
    /// The wall time and the thread's CPU time at the start of the sample.
    sample_start: Option<(Instant, Duration)>,
    is_saturated: bool,
}

impl SendThreads {
    pub fn start(thread_count: Option<usize>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count =
            thread_count.unwrap_or(if core_count < MIN_CORE_COUNT { 0 } else { THREAD_COUNT }).min(MAX_THREAD_COUNT);
        let threads = (0..thread_count).map(|_| SendThread::start()).collect::<Result<_, _>>();
        let threads = threads.inspect_err(|error| tracing::warn!(%error, "cannot start the send threads"));
        Self { threads: threads.unwrap_or_default(), ..Self::default() }
    }

    /// Must be called on the node's thread. A thread that polls is busy, but not saturated.
    pub fn sample_load(&mut self, is_polling: bool) {
        if self.threads.is_empty() || self.sample_start.is_some_and(|(start, _)| start.elapsed() < SAMPLE_INTERVAL) {
            return;
        }
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let Some((start, start_cpu_time)) = self.sample_start.replace((Instant::now(), cpu_time)) else { return };
        let load = cpu_time.saturating_sub(start_cpu_time).div_duration_f64(start.elapsed());
        let min_load = if self.is_saturated { SATURATION_END_LOAD } else { SATURATION_START_LOAD };
        self.is_saturated = load >= min_load && !is_polling;
    }

    /// Returns the thread for a batch of `batch_bytes`, or `None` if the caller should send it.
    pub fn select_thread(&mut self, batch_bytes: usize) -> Option<&Handle> {
        if batch_bytes < if self.is_saturated { MIN_SATURATED_BATCH_BYTES } else { MIN_BATCH_BYTES } {
            return None;
        }
        self.next_index = (self.next_index + 1).checked_rem(self.threads.len())?;
        Some(&self.threads[self.next_index].runtime)
    }
}
