//! Drives a [`ServerCore`] with real sockets, files and time, all on the calling thread.

use std::convert::Infallible;
use std::future::poll_fn;
use std::path::Path;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use tervol_protocol::{GuestRequest, GuestRequestBody, Message, Node, Operation, Timestamp};
use tervol_storage::{DiskQueue, FileDisk, StoreError};
use tervol_transport::{MetricsEndpoint, Network, NetworkEvent};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{ServerCore, ServerOptions};

/// The kernel releases a killed predecessor's lock only after its disk requests have completed.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Without a limit, all requests of a guest move through the gateway, this thread and the disk as one batch, and only
/// one of those works at a time.
const MAX_BATCH_READ_COUNT: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    #[error(transparent)]
    Open(#[from] StoreError),
    /// The text of the core's error, which the core owns.
    #[error("{0}")]
    Fatal(String),
}

/// Runs until a fatal error. There is no orderly shutdown, because everything acknowledged is already durable.
pub async fn run_server(
    options: ServerOptions,
    data_directory: &Path,
    mut network: Network,
    mut metrics: MetricsEndpoint,
) -> Result<Infallible, RuntimeError> {
    let mut disk = open_disk(data_directory).await?;
    let queue = DiskQueue::new();
    let mut core = ServerCore::new(options, queue.clone());
    let origin = Instant::now();
    let mut timer = pin!(sleep_until(origin));
    let mut events = Vec::<NetworkEvent>::new();
    let mut has_waited = true;
    loop {
        let now = Timestamp(origin.elapsed());
        events.drain(..count_batch_events(&events)).for_each(|event| event.deliver_to(&mut core, now));
        let deadline = core.advance(now);
        if let Some(error) = core.get_fatal_error() {
            return Err(RuntimeError::Fatal(error.to_string()));
        }
        // What has the longer path starts first: a backup's copy before the local WAL write, a read before its probe.
        if !queue.has_queued_durable_write() {
            disk.submit_requests(&queue);
        }
        network.send_outputs(&mut core);
        disk.submit_requests(&queue);

        // An early wake-up is harmless, so the timer is not moved for every later deadline.
        if timer.is_elapsed() || origin + deadline.0 < timer.deadline() {
            timer.as_mut().reset(origin + deadline.0);
        }
        // Tokio polls sockets only while this task waits, so an input that is always ready would starve the others.
        if !std::mem::take(&mut has_waited) {
            tokio::task::yield_now().await;
        }
        poll_fn(|context| {
            // An answered scrape signals readiness, so scrapes wait until recovery has succeeded.
            while core.get_store().is_some()
                && let Poll::Ready(scrape) = metrics.poll_scrape(context)
            {
                scrape.send_metrics(&core.get_counters(), &core.get_gauges());
            }
            let has_events = !events.is_empty() || network.poll_events(context, &mut events).is_ready();
            let has_completions = disk.poll_completions(context, &queue).is_ready();
            if has_events || has_completions || deadline <= now || timer.as_mut().poll(context).is_ready() {
                return Poll::Ready(());
            }
            has_waited = true;
            Poll::Pending
        })
        .await;
    }
}

/// Returns how many of `events` the next iteration delivers. Writes have no limit, because they share a flush.
fn count_batch_events(events: &[NetworkEvent]) -> usize {
    let is_read = |event: &NetworkEvent| {
        matches!(
            event,
            NetworkEvent::Message {
                message: Message::GuestRequest(GuestRequest {
                    body: GuestRequestBody::Operation { operation: Operation::Read { .. }, .. },
                    ..
                }),
                ..
            }
        )
    };
    let mut read_indexes = (0..events.len()).filter(|index| is_read(&events[*index]));
    read_indexes.nth(MAX_BATCH_READ_COUNT).unwrap_or(events.len())
}

async fn open_disk(data_directory: &Path) -> Result<FileDisk, StoreError> {
    let start = Instant::now();
    loop {
        match FileDisk::open(data_directory) {
            Err(StoreError::DirectoryLocked { .. }) if start.elapsed() < LOCK_TIMEOUT => sleep(LOCK_RETRY_DELAY).await,
            result => return result,
        }
    }
}
