//! The task that performs the core's network I/O and timers, and routes its events to the connections.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use rustc_hash::FxHashMap;
use tervol_protocol::{GuestLatency, LatencyKind, Node, Timestamp, VolumeSummary};
use tervol_transport::{Network, NetworkEvent};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use crate::{ClientId, ControlError, Counters, GatewayCore, GuestEvent, IoError, IoOutput, QueryId};

pub(super) struct Mailbox {
    pub attach_sender: Option<oneshot::Sender<Result<VolumeSummary, ControlError>>>,
    /// Bounded by the connection's request limit.
    pub completions: VecDeque<(u64, Result<IoOutput, IoError>)>,
    pub waker: Option<Waker>,
    /// Of the unanswered reads and writes, by tag.
    pub arrival_times: FxHashMap<u64, (LatencyKind, Timestamp)>,
}

pub(super) struct State {
    pub core: GatewayCore,
    pub mailboxes: FxHashMap<ClientId, Mailbox>,
    pub query_senders: FxHashMap<QueryId, oneshot::Sender<Result<Vec<VolumeSummary>, ControlError>>>,
    pub is_stopping: bool,
    pub is_polling: bool,
    guest_latency: GuestLatency,
    driver_waker: Option<Waker>,
}

/// The mutex only makes the tasks `Send`. They share one thread, so it is never contended.
pub(super) struct SharedCore {
    origin: Instant,
    state: Mutex<State>,
}

impl SharedCore {
    pub fn new(core: GatewayCore) -> Self {
        let (mailboxes, query_senders) = Default::default();
        let state = State {
            core,
            mailboxes,
            query_senders,
            is_stopping: false,
            is_polling: false,
            guest_latency: GuestLatency::default(),
            driver_waker: None,
        };
        Self { origin: Instant::now(), state: Mutex::new(state) }
    }

    pub fn get_time(&self) -> Timestamp {
        Timestamp(self.origin.elapsed())
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no task panicked while it held the gateway's state")
    }

    /// Applies `update` and schedules the driver, which handles all updates of this turn of the run queue at once.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.lock_state();
        if let Some(waker) = state.driver_waker.take() {
            waker.wake();
        }
        update(&mut state)
    }
}

impl State {
    /// An event whose connection has closed is dropped.
    fn route_events(&mut self, now: Timestamp) {
        while let Some(event) = self.core.poll_event() {
            match event {
                GuestEvent::Listed { query_id, result } => {
                    if let Some(sender) = self.query_senders.remove(&query_id) {
                        let _ = sender.send(result);
                    }
                }
                GuestEvent::Attached { client_id, result } => {
                    let mailbox = self.mailboxes.get_mut(&client_id);
                    if let Some(sender) = mailbox.and_then(|mailbox| mailbox.attach_sender.take()) {
                        let _ = sender.send(result);
                    }
                }
                GuestEvent::Completed { client_id, tag, result } => {
                    let Some(mailbox) = self.mailboxes.get_mut(&client_id) else { continue };
                    if let Some((kind, arrival_time)) = mailbox.arrival_times.remove(&tag) {
                        self.guest_latency.record_latency(kind, now - arrival_time);
                    }
                    mailbox.completions.push_back((tag, result));
                    if let Some(waker) = mailbox.waker.take() {
                        waker.wake();
                    }
                }
            }
        }
    }
}

/// Returns once `is_stopping` is set and all volumes are detached.
pub(super) async fn drive_core(shared: Arc<SharedCore>, mut network: Network, counters: watch::Sender<Counters>) {
    let mut events: Vec<NetworkEvent> = Vec::new();
    let mut timer = pin!(tokio::time::sleep_until(shared.origin));
    poll_fn(|context| {
        let state = &mut *shared.lock_state();
        loop {
            let (now, has_events) = (shared.get_time(), !events.is_empty());
            for event in events.drain(..) {
                event.deliver_to(&mut state.core, now);
            }
            let deadline = shared.origin + state.core.advance(now).0;
            network.send_outputs(&mut state.core);
            state.route_events(now);
            // The connections send these replies before the next batch is read, so that their guests work in parallel.
            if has_events {
                context.waker().wake_by_ref();
                break;
            }
            if network.poll_events(context, &mut events).is_ready() {
                continue;
            }
            if timer.deadline() != deadline {
                timer.as_mut().reset(deadline);
            }
            if timer.as_mut().poll(context).is_pending() {
                break;
            }
        }
        counters.send_if_modified(|counters| {
            *counters = Counters { guest_latency: state.guest_latency, ..state.core.get_counters() };
            false
        });
        state.is_polling = network.is_polling();
        state.driver_waker = Some(context.waker().clone());
        if state.is_stopping && !state.core.has_attachments() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}
