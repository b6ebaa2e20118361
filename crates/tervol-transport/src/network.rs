//! The message network of one node. Frame I/O runs inside the caller's task, except for large frames.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tervol_protocol::{Lane, Message, NetworkOutput, Node, NodeId, Timestamp};

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::access::AccessMonitor;
use crate::authorization::is_authorized;
use crate::frame::Frame;
use crate::handshake::{Endpoint, Established};
use crate::link::Link;
use crate::listener::{accept_connections, bind_listener};
use crate::offload::TransferThreads;
use crate::polling::{Poller, count_guest_read_bytes};
use crate::standby::maintain_connection;
use crate::tls_stream::{build_acceptor_config, build_dialer_config};
use crate::wakeups::Wakeups;
use crate::{Credentials, Role};

/// Limit per foreground connection, direction and batch.
const FOREGROUND_BATCH_BYTES: usize = 512 << 10;
/// A batch of small messages ends earlier, so that the next node can start on them.
const FOREGROUND_READ_BYTES: usize = 128 << 10;
/// Budget of all bulk connections together, per direction and batch.
const BULK_BATCH_BYTES: usize = 256 << 10;
/// Replaces `BULK_BATCH_BYTES` while foreground messages of the same batch wait for delivery.
const CONTENDED_BULK_BATCH_BYTES: usize = 64 << 10;
const ACCEPT_QUEUE_CAPACITY: usize = 256;

#[derive(Clone, Debug)]
pub struct NetworkOptions {
    pub credentials: Credentials,
    /// `None` for a gateway, which only dials.
    pub listen_address: Option<SocketAddr>,
    /// The source of outbound connections. Defaults to the IP of `listen_address`, unless that is a wildcard.
    pub source_ip: Option<IpAddr>,
    /// `host:port` of each controller's node listener. Empty on a controller.
    pub controller_addresses: Vec<String>,
    pub failure_timeout: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NetworkEvent {
    Message {
        source: NodeId,
        message: Message,
    },
    /// The foreground connection to `peer` was reset, refused or timed out.
    Disconnect {
        peer: NodeId,
    },
}

impl NetworkEvent {
    pub fn deliver_to(self, node: &mut impl Node, now: Timestamp) {
        match self {
            Self::Message { source, message } => node.handle_message(now, source, message),
            Self::Disconnect { peer } => node.handle_disconnect(now, peer),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("cannot listen on address={address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
}

/// Indexes of the links that can make progress, in round-robin order.
#[derive(Default)]
struct Schedule {
    readers: VecDeque<usize>,
    writers: VecDeque<usize>,
}

/// Messages to one peer on one lane arrive in order, but any of them may be lost.
///
/// A driver loops over [`Self::receive_events`], [`NetworkEvent::deliver_to`], [`Node::advance`] and
/// [`Self::send_outputs`]. Connections make progress only while it does.
pub struct Network {
    endpoint: Arc<Endpoint>,
    access: AccessMonitor,
    local_address: Option<SocketAddr>,
    addresses: FxHashMap<NodeId, String>,
    links: Vec<Link>,
    link_indexes: FxHashMap<(NodeId, Lane), usize>,
    foreground: Schedule,
    bulk: Schedule,
    wakeups: Arc<Wakeups>,
    accepted_connections: mpsc::Receiver<Established>,
    /// `None` on a controller that is not the leader.
    leader_term: watch::Sender<Option<u64>>,
    /// Aborts the listener and the dialers of the controllers on drop.
    _tasks: JoinSet<()>,
    /// When the first message was queued that waits for a leader.
    leader_queue_time: Option<Instant>,
    must_yield: bool,
    poller: Option<Poller>,
    transfer_threads: TransferThreads,
    /// Queued or received since the bulk lanes were last served.
    foreground_bytes: usize,
    /// The data of guest reads since the poller was last told of a transfer.
    guest_read_bytes: usize,
    read_buffer: Vec<u8>,
    received_frames: Vec<Frame>,
    woken_links: Vec<usize>,
}

impl Network {
    /// A controller accepts no connection until [`Self::set_leader_term`] is called. Its handshakes run on the
    /// runtime that calls this function.
    pub async fn start(options: NetworkOptions) -> Result<Self, NetworkError> {
        let NetworkOptions { credentials, listen_address, source_ip, controller_addresses, failure_timeout } = options;
        let endpoint = Arc::new(Endpoint {
            credentials: credentials.clone(),
            acceptor_config: build_acceptor_config(&credentials),
            server_client_config: build_dialer_config(&credentials, Role::Server),
            controller_client_config: build_dialer_config(&credentials, Role::Controller),
            source_ip: source_ip.or(listen_address.map(|address| address.ip())).filter(|ip| !ip.is_unspecified()),
            incarnation: rand::random(),
            failure_timeout,
        });
        let leader_term = watch::Sender::new((credentials.get_identity().role != Role::Controller).then_some(0));
        let (connection_sender, accepted_connections) = mpsc::channel(ACCEPT_QUEUE_CAPACITY);
        let mut tasks = JoinSet::new();
        let mut local_address = None;
        if let Some(address) = listen_address {
            let listener = bind_listener(address).map_err(|error| NetworkError::Listen { address, error })?;
            local_address = listener.local_addr().ok();
            tasks.spawn(accept_connections(
                listener,
                endpoint.clone(),
                leader_term.subscribe(),
                connection_sender.clone(),
            ));
        }
        for address in controller_addresses {
            tasks.spawn(maintain_connection(endpoint.clone(), address, connection_sender.clone()));
        }
        Ok(Self {
            endpoint,
            access: AccessMonitor::start(credentials, &mut tasks),
            local_address,
            addresses: FxHashMap::default(),
            links: Vec::new(),
            link_indexes: FxHashMap::default(),
            foreground: Schedule::default(),
            bulk: Schedule::default(),
            wakeups: Arc::default(),
            accepted_connections,
            leader_term,
            _tasks: tasks,
            leader_queue_time: None,
            must_yield: false,
            poller: None,
            transfer_threads: TransferThreads::default(),
            foreground_bytes: 0,
            guest_read_bytes: 0,
            read_buffer: vec![0; FOREGROUND_BATCH_BYTES],
            received_frames: Vec::new(),
            woken_links: Vec::new(),
        })
    }

    pub fn get_local_address(&self) -> Option<SocketAddr> {
        self.local_address
    }

    /// Under a latency-bound load, keeps the runtime's thread awake for `poll_duration` after each foreground transfer.
    pub fn enable_polling(&mut self, poll_duration: Duration) {
        self.poller = Poller::start(poll_duration);
    }

    /// Returns whether the thread stays awake after each transfer under the recent load.
    pub fn is_polling(&self) -> bool {
        self.poller.as_ref().is_some_and(Poller::is_enabled)
    }

    /// Lets `thread_count` threads send and receive large batches. `None` chooses by the number of cores.
    pub fn enable_send_threads(&mut self, thread_count: Option<usize>) {
        self.transfer_threads = TransferThreads::start(thread_count);
    }

    /// A leader passes a number that is greater than that of every earlier leader. `None` closes all connections.
    pub fn set_leader_term(&mut self, term: Option<u64>) {
        if *self.leader_term.borrow() == term {
            return;
        }
        self.leader_term.send_replace(term);
        for link in self.links.iter_mut().filter(|link| term.is_none() && link.get_connection().is_some()) {
            link.close(&"this controller is no longer the leader");
        }
    }

    /// Sets the `host:port` for later dials to a server.
    pub fn set_address(&mut self, node_id: NodeId, address: String) {
        self.addresses.insert(node_id, address);
    }

    /// Queues `message`. It is dropped if `destination` has neither a connection on `lane` nor an address.
    pub fn send(&mut self, destination: NodeId, lane: Lane, message: Message) {
        let index = self.get_link_index(destination, lane);
        if destination == NodeId::Controller {
            self.expire_leader_queue(index);
        }
        let link = &mut self.links[index];
        if link.get_connection().is_none() && !link.is_dialing() && destination != NodeId::Controller {
            let Some(address) = self.addresses.get(&destination) else { return };
            link.start_dial(&self.endpoint, address.clone());
        }
        self.guest_read_bytes += count_guest_read_bytes(&message);
        let frame_bytes = link.enqueue_frame(Frame(message));
        self.foreground_bytes += if lane == Lane::Foreground { frame_bytes } else { 0 };
        self.schedule_write(index);
    }

    /// Performs all outputs of `node`, then flushes.
    pub fn send_outputs(&mut self, node: &mut impl Node) {
        while let Some(output) = node.poll_network_output() {
            match output {
                NetworkOutput::Send { destination, lane, message } => self.send(destination, lane, message),
                NetworkOutput::SetAddress { node_id, address } => self.set_address(node_id, address),
            }
        }
        self.flush();
    }

    /// Writes one batch to each foreground connection now. [`Self::receive_events`] writes everything else.
    pub fn flush(&mut self) {
        for _ in 0..self.foreground.writers.len() {
            let index = self.foreground.writers.pop_front().expect("the loop is bounded by the length");
            self.write_link(index, FOREGROUND_BATCH_BYTES);
        }
    }

    /// Performs I/O until it has appended a batch to `events`. Cancel-safe.
    pub async fn receive_events(&mut self, events: &mut Vec<NetworkEvent>) {
        poll_fn(|context| self.poll_events(context, events)).await;
    }

    pub fn poll_events(&mut self, context: &mut Context, events: &mut Vec<NetworkEvent>) -> Poll<()> {
        // Tokio's budget would serve 128 sockets and wake all others again, which is quadratic in the ready links.
        // A batch is bounded without it.
        let batch = poll_fn(|context| self.poll_batch(context, events));
        pin!(tokio::task::coop::unconstrained(batch)).poll(context)
    }

    fn poll_batch(&mut self, context: &mut Context, events: &mut Vec<NetworkEvent>) -> Poll<()> {
        if std::mem::take(&mut self.must_yield) {
            return yield_to_reactor(context);
        }
        let initial_event_count = events.len();

        if self.access.poll_changes(context, &mut self.links) {
            (0..self.links.len()).for_each(|index| self.schedule_write(index));
        }
        while let Poll::Ready(Some(established)) = self.accepted_connections.poll_recv(context) {
            if self.leader_term.borrow().is_some() {
                self.add_connection(established, events);
            }
        }
        self.wakeups.drain_into(context.waker(), &mut self.woken_links);
        while let Some(index) = self.woken_links.pop() {
            if let Some(established) = self.links[index].poll_dial() {
                self.add_connection(established, events);
            }
            self.schedule_read(index);
            self.schedule_write(index);
        }

        self.flush();
        for _ in 0..self.foreground.readers.len() {
            let index = self.foreground.readers.pop_front().expect("the loop is bounded by the length");
            let limit_bytes =
                self.links[index].get_missing_frame_bytes().clamp(FOREGROUND_READ_BYTES, FOREGROUND_BATCH_BYTES);
            self.foreground_bytes += self.read_link(index, limit_bytes, events);
        }
        if let Some(poller) = self.poller.as_ref().filter(|_| self.foreground_bytes > 0) {
            let is_streaming =
                poller.record_transfer(self.foreground_bytes, std::mem::take(&mut self.guest_read_bytes));
            self.transfer_threads.set_streaming(is_streaming);
        }
        let is_contended = events.len() > initial_event_count;
        let min_bulk_bytes = if is_contended { CONTENDED_BULK_BATCH_BYTES } else { BULK_BATCH_BYTES };
        // A log lane carries as much as the guest writes, so its budget grows with the foreground batch.
        let bulk_bytes = std::mem::take(&mut self.foreground_bytes).clamp(min_bulk_bytes, FOREGROUND_BATCH_BYTES);
        self.serve_bulk_links(bulk_bytes, events);

        let has_backlog =
            [&self.foreground, &self.bulk].iter().any(|links| !links.readers.is_empty() || !links.writers.is_empty());
        if events.len() > initial_event_count {
            self.must_yield = has_backlog;
            return Poll::Ready(());
        }
        if has_backlog { yield_to_reactor(context) } else { Poll::Pending }
    }

    fn serve_bulk_links(&mut self, limit_bytes: usize, events: &mut Vec<NetworkEvent>) {
        let (mut written_bytes, mut read_bytes) = (0, 0);
        while written_bytes < limit_bytes
            && let Some(index) = self.bulk.writers.pop_front()
        {
            written_bytes += self.write_link(index, limit_bytes);
        }
        while read_bytes < limit_bytes
            && let Some(index) = self.bulk.readers.pop_front()
        {
            read_bytes += self.read_link(index, limit_bytes, events);
        }
    }

    fn write_link(&mut self, index: usize, limit_bytes: usize) -> usize {
        self.links[index].is_write_scheduled = false;
        self.links[index]
            .write_frames(limit_bytes, &self.transfer_threads)
            .inspect(|_| self.schedule_write(index))
            .unwrap_or(0)
    }

    fn read_link(&mut self, index: usize, limit_bytes: usize, events: &mut Vec<NetworkEvent>) -> usize {
        let link = &mut self.links[index];
        link.is_read_scheduled = false;
        let read_bytes =
            link.read_frames(&mut self.read_buffer[..limit_bytes], &mut self.received_frames, &self.transfer_threads);
        let source = link.peer;
        for Frame(message) in self.received_frames.drain(..) {
            let Some(message) = self.access.intercept_message(link, message) else { continue };
            if !is_authorized(source, &message) {
                link.close(&"the peer sent a message that its role may not send");
                break;
            }
            self.guest_read_bytes += count_guest_read_bytes(&message);
            events.push(NetworkEvent::Message { source, message });
        }
        if link.take_disconnect() {
            events.push(NetworkEvent::Disconnect { peer: source });
        }
        if read_bytes >= limit_bytes {
            self.schedule_read(index);
        }
        self.schedule_write(index);
        read_bytes
    }

    fn schedule_read(&mut self, index: usize) {
        let link = &mut self.links[index];
        if !std::mem::replace(&mut link.is_read_scheduled, true) {
            let schedule = if link.lane == Lane::Foreground { &mut self.foreground } else { &mut self.bulk };
            schedule.readers.push_back(index);
        }
    }

    fn schedule_write(&mut self, index: usize) {
        let link = &mut self.links[index];
        if link.has_unsent_frames() && !std::mem::replace(&mut link.is_write_scheduled, true) {
            let schedule = if link.lane == Lane::Foreground { &mut self.foreground } else { &mut self.bulk };
            schedule.writers.push_back(index);
        }
    }

    fn get_link_index(&mut self, peer: NodeId, lane: Lane) -> usize {
        *self.link_indexes.entry((peer, lane)).or_insert_with(|| {
            let index = self.links.len();
            self.links.push(Link::new(peer, lane, self.wakeups.create_waker(index)));
            index
        })
    }

    fn add_connection(&mut self, established: Established, events: &mut Vec<NetworkEvent>) {
        if let Err(error) = self.access.admit_peer(&established.certificate) {
            return tracing::warn!(%error, "refused a connection");
        }
        let peer = established.peer;
        for lane in [Lane::Foreground, Lane::Log, Lane::Base] {
            let Some(&index) = self.link_indexes.get(&(peer, lane)) else { continue };
            let link = &mut self.links[index];
            let old_hello = link.get_connection().map(|connection| connection.peer_hello);
            if old_hello.is_some_and(|old| old.leader_term > established.hello.leader_term) {
                // A deposed leader that does not know it yet.
                return;
            }
            if old_hello.is_some_and(|old| old.incarnation != established.hello.incarnation) {
                link.close(&"superseded by a restarted peer or a new controller leader");
            }
            // The disconnect must precede the messages of the new connection.
            if link.take_disconnect() {
                events.push(NetworkEvent::Disconnect { peer });
            }
        }
        let index = self.get_link_index(peer, established.hello.lane);
        if peer == NodeId::Controller {
            self.expire_leader_queue(index);
        }
        self.links[index].add_connection(established, &self.endpoint);
        self.access.announce_version(&mut self.links[index]);
    }

    /// Bounds the age of the messages that wait for a leader. Their senders repeat them.
    fn expire_leader_queue(&mut self, index: usize) {
        let link = &mut self.links[index];
        if link.get_connection().is_some() {
            self.leader_queue_time = None;
        } else if self.leader_queue_time.get_or_insert_with(Instant::now).elapsed()
            > self.endpoint.get_handshake_timeout()
        {
            self.leader_queue_time = Some(Instant::now());
            link.clear_queue();
        }
    }
}

/// Resumes after tokio has polled the sockets, so that a backlog cannot hide a new foreground message.
fn yield_to_reactor(context: &mut Context) -> Poll<()> {
    let _ = pin!(tokio::task::yield_now()).poll(context);
    Poll::Pending
}
