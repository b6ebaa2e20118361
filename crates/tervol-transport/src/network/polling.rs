//! Keeps a node's thread awake between the messages of a guest that waits for each reply.
//!
//! A write wakes four threads in sequence, and waking an idle CPU takes longer than the work that follows. Polling costs a
//! core per node, so it is limited to the volumes whose throughput it raises. See `journal/polling.md`.

mod serial_volumes;

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tervol_protocol::{Message, NodeId};
use tokio::sync::{Semaphore, watch};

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
        Some(Self { volumes: SerialVolumes::new(poll_duration, Instant::now()), deadline })
    }

    /// Takes a sent or received `message` of the foreground lane. Returns whether its volume is serial.
    pub fn record_message(&mut self, message: &Message) -> bool {
        let volume_id = self.volumes.find_relevant_volume(message);
        let deadline = volume_id.and_then(|volume_id| self.volumes.record_message(Instant::now(), volume_id, message));
        deadline.map(|deadline| self.deadline.send_replace(deadline)).is_some()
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
