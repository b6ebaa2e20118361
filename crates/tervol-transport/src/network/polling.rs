//! Lets a shard use spare cores only while its thread limits a guest: one that waits for each reply, or one that saturates it.
//!
//! Such a shard polls instead of sleeping, because waking an idle CPU takes longer than the work that follows. A saturated one also
//! moves its connections to transfer threads, which poll too. See `journal/polling.md` and `journal/data-path-threads.md`.

mod reactor;
mod saturation;
mod serial_volumes;
mod spare_cores;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tervol_protocol::Message;

pub(super) use self::reactor::ReactorPoller;
pub(super) use self::saturation::{EXIT_FRACTION, EXIT_SAMPLE_DURATION};
use self::saturation::{SaturationMonitor, get_min_saturation_rate, weigh_requests};
use self::serial_volumes::SerialVolumes;
pub(super) use self::spare_cores::{CORE_COUNT, CoreClaim, SPARE_CORES, SpareCores};

/// The default never polls.
#[derive(Clone, Copy, Debug, Default)]
pub struct PollingOptions {
    /// How long a thread stays awake after a message. Zero also keeps the connections of a saturated shard on its thread.
    pub poll_duration: Duration,
    /// From this many requests per second, a shard counts as saturated even if its thread is not busy. It is off by default, because
    /// the further threads double the CPU time of a request. They also lower the latency at rates that one thread barely carries, so
    /// set it for a volume that has the cores to itself. See `journal/data-path-batches.md`.
    pub saturation_iops: Option<NonZeroU32>,
}

/// What the connections of a shard know of its [`Poller`], on any thread.
pub(crate) struct PollingState {
    pub options: PollingOptions,
    is_saturated: AtomicBool,
}

impl PollingState {
    pub fn new(options: PollingOptions) -> Arc<Self> {
        Arc::new(Self { options, is_saturated: false.into() })
    }

    /// Returns `None` unless the shard is saturated, and else the least requests per second at which that can begin.
    pub fn find_saturation_rate(&self) -> Option<f64> {
        self.is_saturated().then(|| get_min_saturation_rate(self.options.saturation_iops))
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated.load(Ordering::Relaxed)
    }
}

pub(crate) struct Poller {
    volumes: SerialVolumes,
    saturation: SaturationMonitor,
    /// Exists while the shard is saturated.
    core_claim: Option<CoreClaim<'static>>,
    /// The time of the current batch's first message, so that the clock is read once per batch.
    batch_time: Option<Instant>,
    batch_request_count: usize,
    has_serial_message: bool,
    pub state: Arc<PollingState>,
    reactor: ReactorPoller,
}

impl Poller {
    /// Returns `None` if `options.poll_duration` is zero.
    pub fn start(options: PollingOptions) -> Option<Self> {
        (!options.poll_duration.is_zero()).then(|| Self {
            volumes: SerialVolumes::new(options.poll_duration, Instant::now()),
            saturation: SaturationMonitor::new(options.saturation_iops, Instant::now()),
            core_claim: None,
            batch_time: None,
            batch_request_count: 0,
            has_serial_message: false,
            state: PollingState::new(options),
            reactor: ReactorPoller::start(),
        })
    }

    /// Takes a sent or received `message` of the foreground lane. Returns whether its volume is serial.
    pub fn record_message(&mut self, message: &Message, is_received: bool) -> bool {
        let now = *self.batch_time.get_or_insert_with(Instant::now);
        // A primary has counted the records that it sends when it received their requests.
        if is_received || matches!(message, Message::GuestRequest(_)) {
            self.batch_request_count += weigh_requests(message);
        }
        let volume_id = self.volumes.find_relevant_volume(message);
        let is_serial = volume_id.is_some_and(|volume_id| self.volumes.record_message(now, volume_id, message));
        self.has_serial_message |= is_serial;
        is_serial
    }

    /// Starts or extends the polling if the messages since the last call need it.
    pub fn finish_batch(&mut self) {
        let batch_time = self.batch_time.take();
        // Saturation must also end without a message.
        let Some(now) = batch_time.or_else(|| self.core_claim.is_some().then(Instant::now)) else { return };
        self.saturation.record_batch(now, std::mem::take(&mut self.batch_request_count), read_thread_cpu_time);
        let is_saturated = self.saturation.is_saturated();
        if is_saturated != self.core_claim.is_some() {
            self.core_claim = is_saturated.then(|| SPARE_CORES.claim_core());
            self.state.is_saturated.store(is_saturated, Ordering::Relaxed);
        }
        if std::mem::take(&mut self.has_serial_message) || is_saturated && batch_time.is_some() {
            self.reactor.poll_until(now + self.state.options.poll_duration, is_saturated);
        }
    }

    /// Returns the hint that must precede `message`, whose volume is serial.
    pub fn take_hint(&mut self, message: &Message) -> Option<Message> {
        let is_request = matches!(message, Message::GuestRequest(_) | Message::Primary(_));
        let volume_id = message.find_volume_id().filter(|_| is_request)?;
        self.volumes.take_due_hint(volume_id).then_some(Message::PollHint { volume_id })
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}
