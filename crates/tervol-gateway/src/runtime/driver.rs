//! The task that performs one shard's network I/O and timers, and routes its events to the connections.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tervol_nbd::MemoryPool;
use tervol_protocol::{
    GuestLatency, LatencyKind, Message, NetworkOutput, Node, NodeId, ProcessId, Timestamp, VolumeSummary,
};
use tervol_transport::{Network, NetworkEvent};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::usage::VolumeMeter;
use crate::{ClientId, ControlError, Counters, GatewayCore, GuestEvent, IoError, IoOutput, OpenedExport, QueryId};

const MUTATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What the task of a client that opens an export must do next.
pub(super) enum OpenStep {
    Probe(Vec<ProcessId>),
    Finish(Result<OpenedExport, ControlError>),
}

impl OpenStep {
    /// A client gets one probe for each attachment that it joins. The last entry of its queue is kept for `Finish`.
    pub const MAX_COUNT: usize = 4;
}

#[derive(Default)]
pub(super) struct Mailbox {
    pub open_sender: Option<mpsc::Sender<OpenStep>>,
    /// Bounded by the connection's request limit.
    pub completions: VecDeque<(u64, Result<IoOutput, IoError>)>,
    pub waker: Option<Waker>,
    /// The kind and the arrival time of each unanswered read and write, by tag.
    pub arrival_times: FxHashMap<u64, (LatencyKind, Timestamp)>,
    pub meter: Option<Arc<VolumeMeter>>,
}

pub(super) struct State {
    pub core: GatewayCore,
    pub mailboxes: FxHashMap<ClientId, Mailbox>,
    pub query_senders: FxHashMap<QueryId, oneshot::Sender<Result<Vec<VolumeSummary>, ControlError>>>,
    /// The clients are abandoned, and their requests are ignored until their connections close.
    pub is_stopping: bool,
    guest_latency: GuestLatency,
    driver_waker: Option<Waker>,
}

/// The driver and the connections share the shard's thread. The main thread takes the mutex only for a handshake, a
/// message of the controller, a scrape or a restart.
pub(super) struct SharedCore {
    origin: Instant,
    state: Mutex<State>,
    pub runtime: Handle,
    /// Of all shards.
    pub memory_pool: Arc<MemoryPool>,
}

impl SharedCore {
    pub fn new(core: GatewayCore, runtime: Handle, memory_pool: Arc<MemoryPool>) -> Self {
        let (mailboxes, query_senders) = Default::default();
        let state = State {
            core,
            mailboxes,
            query_senders,
            is_stopping: false,
            guest_latency: GuestLatency::default(),
            driver_waker: None,
        };
        Self { origin: Instant::now(), state: Mutex::new(state), runtime, memory_pool }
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

    /// Waits until `client_id` is released and its mutations have finished. Drops the unsent ones while `is_revoked` returns true.
    pub async fn finish_mutations(&self, client_id: ClientId, is_revoked: impl Fn() -> bool) {
        while self.lock_state().core.may_client_write(client_id) {
            if is_revoked() {
                self.update_state(|state| state.core.drop_unsent_mutations(self.get_time(), client_id));
            }
            sleep(MUTATION_POLL_INTERVAL).await;
        }
    }

    /// Returns once the shard's connections have seen what reached their sockets before the call. A client that has
    /// disconnected by then no longer excludes the next one.
    pub async fn wait_for_socket_events(&self) {
        // A task resumes from a yield after the runtime has polled its sockets, and from a second one after their tasks.
        let yield_twice = async {
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
        };
        let _ = self.runtime.spawn(yield_twice).await;
    }
}

impl AsRef<GatewayCore> for State {
    fn as_ref(&self) -> &GatewayCore {
        &self.core
    }
}

impl State {
    /// A superseded client gets no completion while its earlier requests wait.
    pub fn wake_fenced_clients(&mut self) {
        let mailboxes = self.mailboxes.iter_mut().filter(|(client_id, _)| self.core.is_client_fenced(**client_id));
        mailboxes.filter_map(|(_, mailbox)| mailbox.waker.take()).for_each(Waker::wake);
    }

    pub fn update_meters(&mut self) {
        for (client_id, mailbox) in &self.mailboxes {
            mailbox.meter.iter().for_each(|meter| meter.update_from_core(&mut self.core, *client_id));
        }
    }

    pub fn get_counters(&self) -> Counters {
        Counters { guest_latency: self.guest_latency, ..self.core.get_counters() }
    }

    fn send_outputs(&mut self, network: &mut Network, control_sender: &mpsc::Sender<Message>) {
        if let Some(cluster_id) = self.core.find_cluster_id() {
            network.set_cluster_id(cluster_id);
        }
        while let Some(output) = self.core.poll_network_output() {
            match output {
                NetworkOutput::Send { destination: NodeId::Controller, message, .. } => {
                    _ = control_sender.try_send(message)
                }
                output => network.perform_output(output),
            }
        }
        network.flush();
    }

    /// An event whose connection has closed is dropped.
    pub fn route_events(&mut self, now: Timestamp) {
        while let Some(event) = self.core.poll_event() {
            match event {
                GuestEvent::Listed { query_id, result } => {
                    if let Some(sender) = self.query_senders.remove(&query_id) {
                        let _ = sender.send(result);
                    }
                }
                GuestEvent::Attached { client_id, result } => {
                    let mailbox = self.mailboxes.get_mut(&client_id);
                    if let Some(sender) = mailbox.and_then(|mailbox| mailbox.open_sender.take()) {
                        let _ = sender.try_send(OpenStep::Finish(result));
                    }
                }
                GuestEvent::ProbeRequested { client_id, processes } => {
                    let sender = self.mailboxes.get(&client_id).and_then(|mailbox| mailbox.open_sender.as_ref());
                    if let Some(sender) = sender.filter(|sender| sender.capacity() > 1) {
                        let _ = sender.try_send(OpenStep::Probe(processes));
                    }
                }
                GuestEvent::Completed { client_id, tag, result } => {
                    let Some(mailbox) = self.mailboxes.get_mut(&client_id) else { continue };
                    if let Some((kind, arrival_time)) = mailbox.arrival_times.remove(&tag) {
                        self.guest_latency.record_latency(kind, now - arrival_time);
                        if let Some(meter) = &mailbox.meter {
                            meter.lock_usage().latency.record_latency(kind, now - arrival_time);
                        }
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
pub(super) async fn drive_core(shared: Arc<SharedCore>, mut network: Network, control_sender: mpsc::Sender<Message>) {
    let mut events: Vec<NetworkEvent> = Vec::new();
    let mut timer = pin!(tokio::time::sleep_until(shared.origin));
    poll_fn(|context| {
        let state = &mut *shared.lock_state();
        loop {
            let now = shared.get_time();
            let has_events = !events.is_empty();
            for event in events.drain(..) {
                event.deliver_to(&mut state.core, now);
            }
            let deadline = shared.origin + state.core.advance(now).0;
            state.send_outputs(&mut network, &control_sender);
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
        state.driver_waker = Some(context.waker().clone());
        if state.is_stopping && !state.core.has_attachments() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}
