//! Polls the sockets and the disk's ring of a thread instead of sleeping, while no other thread needs its core.

use std::time::{Duration, Instant};

use tokio::sync::watch;

use super::spare_cores::SPARE_CORES;

/// A longer yield shows that another thread needs the core. The kernel's I/O workers take tens of microseconds.
const MAX_YIELD_DURATION: Duration = Duration::from_micros(500);
/// After such a yield, polling pauses for this many times its duration.
const PAUSE_FACTOR: u32 = 20;
const MAX_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct PollRequest {
    deadline: Instant,
    has_core: bool,
}

/// Dropping it ends the polling task.
pub(in crate::network) struct ReactorPoller(watch::Sender<PollRequest>);

impl ReactorPoller {
    /// Runs on the calling runtime.
    pub fn start() -> Self {
        let (sender, receiver) = watch::channel(PollRequest { deadline: Instant::now(), has_core: false });
        tokio::spawn(poll_reactor(receiver));
        Self(sender)
    }

    /// Unless the caller `has_core` through a claim, the polling needs a spare one.
    pub fn poll_until(&self, deadline: Instant, has_core: bool) {
        self.0.send_replace(PollRequest { deadline, has_core });
    }
}

/// While a task has yielded, tokio checks for events without blocking.
async fn poll_reactor(mut requests: watch::Receiver<PollRequest>) {
    while requests.changed().await.is_ok() {
        let mut claim = None;
        loop {
            let PollRequest { deadline, has_core } = *requests.borrow_and_update();
            claim = if has_core { None } else { claim.or_else(|| SPARE_CORES.claim_spare_core()) };
            if Instant::now() >= deadline || !has_core && claim.is_none() || SPARE_CORES.is_overcommitted() {
                break;
            }
            tokio::task::yield_now().await;
            let yield_time = Instant::now();
            // The kernel completes a durable write in a worker that is bound to a core.
            std::thread::yield_now();
            if yield_time.elapsed() > MAX_YIELD_DURATION {
                drop(claim);
                tokio::time::sleep(MAX_PAUSE.min(yield_time.elapsed() * PAUSE_FACTOR)).await;
                break;
            }
        }
    }
}
