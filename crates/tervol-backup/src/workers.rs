//! Threads and a rate limit for blocking transfers.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;

/// A worker holds at most two copies of one pack, so all of them need 256 MiB. A backup that checks its base has two sets.
const STORE_WORKER_COUNT: usize = 16;
/// A [`RateLimit`] makes up for a delay of up to this duration.
const MAX_BURST_DURATION: Duration = Duration::from_millis(20);

/// Processes `items` on up to `worker_count` threads, each with its own connection. Stops at the first error.
pub fn run_workers<Item: Send, Connection>(
    worker_count: usize,
    items: impl Iterator<Item = Item> + Send,
    connect: impl Fn() -> Result<Connection> + Sync,
    process_item: impl Fn(&mut Connection, Item) -> Result<()> + Sync,
) -> Result<()> {
    let items = Mutex::new(items);
    let has_failed = AtomicBool::new(false);
    let take_item = || {
        let mut items = items.lock().expect("no worker panicked");
        if has_failed.load(Ordering::Relaxed) { None } else { items.next() }
    };
    let run_worker = |first_item| {
        let mut connection = connect()?;
        let mut items = std::iter::once(first_item).chain(std::iter::from_fn(take_item));
        items.try_for_each(|item| process_item(&mut connection, item))
    };
    std::thread::scope(|scope| {
        let run_worker = &run_worker;
        let has_failed = &has_failed;
        let spawn_worker =
            |item| scope.spawn(move || run_worker(item).inspect_err(|_| has_failed.store(true, Ordering::Relaxed)));
        // No thread starts without an item, so an empty call is cheap.
        let workers: Vec<_> = std::iter::from_fn(take_item).take(worker_count).map(spawn_worker).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("no worker panicked"))
    })
}

pub(crate) fn run_store_workers<Item: Send>(
    items: impl Iterator<Item = Item> + Send,
    process_item: impl Fn(Item) -> Result<()> + Sync,
) -> Result<()> {
    run_workers(STORE_WORKER_COUNT, items, || Ok(()), |(), item| process_item(item))
}

/// Yields the items of each batch, or its error.
pub fn flatten_batches<Item>(batches: impl Iterator<Item = Result<Vec<Item>>>) -> impl Iterator<Item = Result<Item>> {
    batches.flat_map(|result| match result {
        Ok(items) => items.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    })
}

/// Shared by the threads of one command.
pub struct RateLimit {
    /// 0 is unlimited.
    bytes_per_second: u64,
    next_start_time: Mutex<Instant>,
}

impl RateLimit {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, next_start_time: Mutex::new(Instant::now()) }
    }

    /// Blocks until a transfer of `byte_count` may start.
    pub fn wait_for_budget(&self, byte_count: u64) {
        if self.bytes_per_second == 0 {
            return;
        }
        let mut next_start_time = self.next_start_time.lock().expect("no worker panicked");
        let start_time = (*next_start_time).max(Instant::now() - MAX_BURST_DURATION);
        *next_start_time = start_time + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        drop(next_start_time);
        std::thread::sleep(start_time.saturating_duration_since(Instant::now()));
    }
}
