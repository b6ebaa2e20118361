//! Keeps a node's thread awake between the messages of a guest that waits for each reply, and while requests are frequent.
//!
//! A write wakes four threads in sequence, and waking an idle CPU takes longer than the work that follows. Polling costs a
//! core per node, so it is limited to the traffic whose throughput it raises. See `journal/polling.md`.

mod request_rate;
mod serial_volumes;

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tervol_protocol::{Message, NodeId};
use tokio::sync::{Semaphore, watch};

use self::request_rate::{RequestRate, count_requests};
use self::serial_volumes::SerialVolumes;

/// A longer yield shows that another thread needs the core. The kernel's I/O workers take tens of microseconds.
const MAX_YIELD_DURATION: Duration = Duration::from_micros(500);
/// After such a yield, polling pauses for this many times its duration.
const PAUSE_FACTOR: u32 = 20;
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// At most half of the process's cores poll at a time.
static POLLING_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from) / 2));

pub(crate) struct Poller {
    volumes: SerialVolumes,
    request_rate: RequestRate,
    /// The time of the current batch's first message, so that the clock is read once per batch.
    batch_time: Option<Instant>,
    has_serial_message: bool,
    poll_duration: Duration,
    /// Until when to poll. Dropping it ends the polling task.
    deadline: watch::Sender<Instant>,
}

impl Poller {
    /// Returns `None` if `poll_duration` is zero.
    pub fn start(poll_duration: Duration) -> Option<Self> {
        if poll_duration.is_zero() {
            return None;
        }
        let (deadline, receiver) = watch::channel(Instant::now());
        tokio::spawn(poll_reactor(receiver));
        Some(Self {
            volumes: SerialVolumes::new(poll_duration, Instant::now()),
            request_rate: RequestRate::new(Instant::now()),
            batch_time: None,
            has_serial_message: false,
            poll_duration,
            deadline,
        })
    }

    /// Takes a sent or received `message` of the foreground lane. Returns whether its volume is serial.
    pub fn record_message(&mut self, message: &Message) -> bool {
        let now = *self.batch_time.get_or_insert_with(Instant::now);
        self.request_rate.add_requests(count_requests(message));
        let volume_id = self.volumes.find_relevant_volume(message);
        let is_serial = volume_id.is_some_and(|volume_id| self.volumes.record_message(now, volume_id, message));
        self.has_serial_message |= is_serial;
        is_serial
    }

    /// Starts or extends the polling if the messages since the last call need it.
    pub fn finish_batch(&mut self) {
        let Some(now) = self.batch_time.take() else { return };
        if self.request_rate.is_high(now) | std::mem::take(&mut self.has_serial_message) {
            self.deadline.send_replace(now + self.poll_duration);
        }
    }

    /// Returns the hint that must precede `message`, whose volume is serial.
    pub fn take_hint(&mut self, message: &Message, destination: NodeId) -> Option<Message> {
        let is_request = matches!(message, Message::GuestRequest(_) | Message::Primary(_));
        let volume_id = message.find_volume_id().filter(|_| is_request)?;
        self.volumes.mark_hinted(volume_id, destination).then_some(Message::PollHint { volume_id })
    }
}

/// While a task has yielded, tokio checks its sockets and the disk's ring without blocking.
async fn poll_reactor(mut deadline: watch::Receiver<Instant>) {
    while deadline.changed().await.is_ok() {
        let Ok(permit) = POLLING_PERMITS.try_acquire() else { continue };
        while Instant::now() < *deadline.borrow_and_update() {
            tokio::task::yield_now().await;
            let yield_time = Instant::now();
            // The kernel completes a durable write in a worker that is bound to a core.
            std::thread::yield_now();
            if yield_time.elapsed() > MAX_YIELD_DURATION {
                drop(permit);
                tokio::time::sleep(MAX_PAUSE.min(yield_time.elapsed() * PAUSE_FACTOR)).await;
                break;
            }
        }
    }
}
