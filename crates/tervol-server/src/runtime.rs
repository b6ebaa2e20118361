//! Drives each [`ShardCore`] with real sockets, files and time, on a thread of its own.

mod background;
mod control_group;
mod coordinator;
mod cpu_monitor;
mod cpu_pacer;
mod host_monitor;
mod nic_speed;
mod write_gate;

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use tervol_protocol::{Message, Node, NodeId, Timestamp};
use tervol_storage::{DataDirectory, DiskQueue, FileDisk, StoreError};
use tervol_transport::{Network, NetworkEvent, ShardAcceptor};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use self::background::{BackgroundScheduler, MAX_AWAITED_WRITE_LATENCY};
pub use self::control_group::{MemoryLimits, read_memory_limits};
pub use self::coordinator::run_server;
use self::cpu_pacer::{CpuPacer, read_process_cpu_time};
use crate::{Counters, Gauges, ServerOptions, ShardContent, ShardCore, ShardInput, SharedResources};

/// The part of `memory_limit` that each shard needs.
pub const MIN_SHARD_MEMORY_BYTES: u64 = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    #[error(transparent)]
    Open(#[from] StoreError),
    #[error(transparent)]
    Version(#[from] tervol_protocol::UnsupportedVersion),
    /// The text of the core's error, which the core owns.
    #[error("{0}")]
    Fatal(String),
    #[error("the disk has not stored the stop record within timeout={0:?}, so this stop counts as a crash")]
    UncleanStop(std::time::Duration),
    #[error("cannot start the thread of shard={shard}: {source}")]
    Thread { shard: usize, source: std::io::Error },
    #[error(
        "active_shard_count={active_shard_count} needs a memory_limit of at least {required_mib} MiB, because shards beyond \
         shard_count still have replicas: raise the limit, and drain the server before you lower it"
    )]
    MemoryLimit { active_shard_count: usize, required_mib: u64 },
}

enum ShardRequest {
    Input(ShardInput),
    Metrics(oneshot::Sender<(Counters, Gauges)>),
    /// The shard ignores all further input, and answers once its WAL is witnessed.
    Stop(oneshot::Sender<()>),
}

enum ShardEvent {
    Opened(ShardContent),
    ToController(Message),
    Failed(RuntimeError),
}

/// What the thread of a shard starts with.
struct ShardThread {
    shard: usize,
    options: ServerOptions,
    directory: DataDirectory,
    resources: SharedResources,
    /// Of the timestamps of all shards.
    origin: Instant,
    acceptor: ShardAcceptor,
    write_gate: write_gate::WriteGate,
    configure_network: Arc<dyn Fn(&mut Network) + Send + Sync>,
    requests: mpsc::Receiver<ShardRequest>,
    event_sender: mpsc::Sender<(usize, ShardEvent)>,
}

impl ShardThread {
    fn spawn(self) -> std::io::Result<()> {
        let shard = self.shard;
        let event_sender = self.event_sender.clone();
        let report_error =
            move |error| drop(futures::executor::block_on(event_sender.send((shard, ShardEvent::Failed(error)))));
        let run_thread = move || match tokio::runtime::LocalRuntime::new() {
            // Waking a spawned task needs no system call, unlike waking the future that the runtime blocks on.
            Ok(runtime) => match runtime.block_on(runtime.spawn_local(run_shard(self))) {
                Ok(Err(error)) => report_error(error),
                Err(panic) => report_error(RuntimeError::Fatal(panic.to_string())),
            },
            Err(source) => report_error(RuntimeError::Thread { shard, source }),
        };
        std::thread::Builder::new().name(format!("tervol-shard-{shard}")).spawn(run_thread).map(drop)
    }
}

async fn run_shard(thread: ShardThread) -> Result<Infallible, RuntimeError> {
    let ShardThread { shard, origin, mut requests, event_sender, .. } = thread;
    let mut network = Network::start_shard(thread.acceptor);
    (thread.configure_network)(&mut network);
    let mut disk = FileDisk::open_shard(thread.directory, shard);
    let queue = DiskQueue::new();
    let mut core = ShardCore::new(thread.options, shard, thread.resources, queue.clone());
    thread.write_gate.load_store(&mut core, &mut disk, &queue).await;
    let mut received_requests = Vec::new();
    let mut timer = pin!(sleep_until(origin));
    let mut events = Vec::<NetworkEvent>::new();
    let mut has_waited = true;
    let mut stop_sender = None;
    let mut background = BackgroundScheduler::default();
    let mut cpu_pacer = CpuPacer::default();
    let mut turn_end_time = None;
    let mut retry_time = None;
    loop {
        let now = Timestamp(origin.elapsed());
        let has_input = !events.is_empty();
        for request in received_requests.drain(..) {
            handle_request(&mut core, &mut network, now, request, &mut stop_sender);
        }
        if stop_sender.is_some() {
            events.clear();
            core.poll_stop();
        }
        events.drain(..).for_each(|event| event.deliver_to(&mut core, now));
        if turn_end_time.is_none() {
            let request_turn = |cores| cpu_pacer.request_turn(now, read_process_cpu_time(), cores).err();
            retry_time = core.find_cpu_quota().and_then(request_turn);
            core.set_cpu_retry_time(retry_time);
        }
        let deadline = core.advance(now);
        if let Some(error) = core.get_fatal_error() {
            return Err(RuntimeError::Fatal(error.format_message(shard)));
        }
        if let Some(sender) = stop_sender.take_if(|_| core.poll_stop()) {
            _ = sender.send(());
            return std::future::pending().await;
        }
        // What has the longer path starts first: a backup's copy before the local WAL write, a read before its probe.
        if !queue.has_queued_durable_write() {
            disk.submit_requests(&queue);
        }
        if let Some(cluster_id) = core.get_cluster_id() {
            network.set_cluster_id(cluster_id);
        }
        network.send_outputs(&mut core);
        disk.submit_requests(&queue);

        let content = core.take_content().map(ShardEvent::Opened);
        core.get_store().filter(|_| content.is_some()).inspect(|store| store.defer_background_steps());
        let messages = std::iter::from_fn(|| core.poll_controller_message()).map(ShardEvent::ToController);
        // The queue is empty while the shards open. Later, it may lose a message like the network.
        content.into_iter().chain(messages).for_each(|event| drop(event_sender.try_send((shard, event))));
        core.sample_segments(|peer| network.take_segment_counts(NodeId::Server(peer)));

        let background_store = core.get_store().filter(|store| store.has_background_step() && retry_time.is_none());
        let is_write_due =
            core.find_expected_write_latency().is_some_and(|latency| latency < MAX_AWAITED_WRITE_LATENCY);
        if let Some(store) = background_store {
            let now = Timestamp(origin.elapsed());
            turn_end_time = turn_end_time.or_else(|| background.start_turn(now, has_input || is_write_due));
            if turn_end_time.is_some_and(|end_time| now < end_time) {
                store.start_background_step();
                continue;
            }
        }
        turn_end_time = None;
        let is_runnable = deadline <= now || background_store.is_some() && !is_write_due;

        let turn_time = background.find_overdue_time().filter(|_| background_store.is_some());
        let deadline = retry_time.into_iter().chain(turn_time).fold(deadline + core.get_timer_slack(), Ord::min);
        // An early wake-up is harmless, so the timer is not moved for every later deadline.
        if timer.is_elapsed() || origin + deadline.0 < timer.deadline() {
            timer.as_mut().reset(origin + deadline.0);
        }
        // Tokio polls sockets only while this task waits, so an input that is always ready would starve the others.
        if !has_waited {
            tokio::task::yield_now().await;
        }
        has_waited = false;
        poll_fn(|context| {
            let has_events = network.poll_events(context, &mut events).is_ready();
            // After the network, because the first connection follows `ShardInput::Start`.
            let _ = requests.poll_recv_many(context, &mut received_requests, usize::MAX);
            let has_events = has_events || !received_requests.is_empty();
            let has_completions = disk.poll_completions(context, &queue).is_ready();
            if has_events || has_completions || is_runnable || timer.as_mut().poll(context).is_ready() {
                return Poll::Ready(());
            }
            has_waited = true;
            Poll::Pending
        })
        .await;
    }
}

fn handle_request(
    core: &mut ShardCore,
    network: &mut Network,
    now: Timestamp,
    request: ShardRequest,
    stop_sender: &mut Option<oneshot::Sender<()>>,
) {
    match request {
        ShardRequest::Stop(sender) => *stop_sender = Some(sender),
        ShardRequest::Input(input) => {
            if let ShardInput::Start { first_key: Some(shard_key), .. } = input {
                network.set_default_shard_key(shard_key);
            }
            core.handle_input(now, input);
        }
        ShardRequest::Metrics(sender) => {
            let mut gauges = core.get_gauges();
            gauges.saturated_shards = network.is_saturated().into();
            gauges.transfer_connections = network.count_moved_connections();
            _ = sender.send((core.get_counters(), gauges));
        }
    }
}
