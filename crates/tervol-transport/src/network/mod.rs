//! The message network of one node. Frame I/O runs inside the caller's task, unless a connection is busy.

mod access;
mod authorization;
mod cluster_info;
mod connect;
mod connection;
mod frame;
mod link;
mod links;
mod polling;
mod send;
mod shard;
mod tcp_state;
mod timeouts;
mod transfer;
mod wakeups;

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tervol_protocol::{
    ClusterId, Lane, MAX_SHARD_COUNT, Message, NetworkOutput, Node, NodeId, ShardIndex, ShardKey, Timestamp, VolumeId,
};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use self::access::AccessMonitor;
use self::authorization::is_authorized;
use self::connect::{Connector, Established, accept_connections, bind_listener, maintain_connections};
pub use self::connect::{NodeVersions, StandbyNodes};
pub use self::connection::SegmentCounts;
pub use self::frame::{FrameDecoder, FrameError, MAX_FRAME_BYTES};
use self::links::{LinkTable, Priority};
use self::polling::Poller;
pub use self::polling::PollingOptions;
pub use self::shard::ShardAcceptor;
use self::shard::{Endpoint, ShardRouter};
use self::timeouts::Timeouts;
use self::wakeups::yield_to_reactor;
use crate::pki::Credentials;

/// Limit per foreground connection, direction and batch.
const FOREGROUND_BATCH_BYTES: usize = 512 << 10;
/// A batch of small messages ends earlier, so that the next node can start on them.
const FOREGROUND_READ_BYTES: usize = 128 << 10;
/// Budget of all bulk connections together, per direction and batch.
const BULK_BATCH_BYTES: usize = 256 << 10;
/// Replaces `BULK_BATCH_BYTES` while foreground messages of the same batch wait for delivery.
const CONTENDED_BULK_BATCH_BYTES: usize = 64 << 10;
const ACCEPT_QUEUE_CAPACITY: usize = 256;
const CACHE_CLEAR_INTERVAL: Duration = Duration::from_secs(5);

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
    /// Bytes have arrived that complete no message.
    PartialMessage {
        source: NodeId,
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
            Self::PartialMessage { source } => node.handle_partial_message(now, source),
            Self::Disconnect { peer } => node.handle_disconnect(now, peer),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("cannot listen on address={address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
}

/// The messages of one volume to one peer on one lane arrive in order, but any of them may be lost.
///
/// A driver loops over [`Self::receive_events`], [`NetworkEvent::deliver_to`], [`Node::advance`] and
/// [`Self::send_outputs`]. Connections make progress only while it does.
pub struct Network {
    connector: Arc<Connector>,
    access: AccessMonitor,
    local_address: Option<SocketAddr>,
    addresses: FxHashMap<NodeId, String>,
    /// The last argument of `set_cluster_id`.
    cluster_id: Option<ClusterId>,
    links: LinkTable,
    accepted_connections: mpsc::Receiver<Established>,
    shard_router: ShardRouter,
    /// For a ping to a peer without a connection.
    default_shard_key: ShardKey,
    /// `None` on a controller that is not the leader.
    leader_term: watch::Sender<Option<u64>>,
    /// Aborts the listener and the dialers of the controllers on drop.
    tasks: JoinSet<()>,
    /// When the first message was queued that waits for a leader.
    leader_queue_time: Option<Instant>,
    must_yield: bool,
    poller: Option<Poller>,
    /// Queued or received since the bulk lanes were last served.
    foreground_bytes: usize,
    read_buffer: Vec<u8>,
    received_messages: Vec<Message>,
    woken_links: Vec<usize>,
}

impl Network {
    /// A controller accepts no connection until [`Self::set_leader_term`] is called. Its handshakes run on the
    /// runtime that calls this function.
    pub async fn start(options: NetworkOptions) -> Result<Self, NetworkError> {
        let NetworkOptions { credentials, listen_address, source_ip, controller_addresses, failure_timeout } = options;
        let source_ip = source_ip.or(listen_address.map(|address| address.ip())).filter(|ip| !ip.is_unspecified());
        let connector = Arc::new(Connector::new(credentials, source_ip, Timeouts::new(failure_timeout)));
        let (connection_sender, accepted_connections) = mpsc::channel(ACCEPT_QUEUE_CAPACITY);
        let mut network = Self::new(connector.clone(), accepted_connections);
        if let Some(address) = listen_address {
            let listener = bind_listener(address).map_err(|error| NetworkError::Listen { address, error })?;
            network.local_address = listener.local_addr().ok();
            network.tasks.spawn(accept_connections(
                listener,
                connector.clone(),
                network.leader_term.subscribe(),
                connection_sender.clone(),
            ));
        }
        if !controller_addresses.is_empty() {
            network.tasks.spawn(maintain_connections(connector, controller_addresses, connection_sender));
        }
        Ok(network)
    }

    /// From the first call on, this network keeps only its connections to the controllers.
    pub fn add_shard(&mut self) -> ShardAcceptor {
        self.shard_router.add_shard(self.connector.clone())
    }

    /// `owners` has the index of each key's shard, in the order of [`Self::add_shard`]. Must precede the first poll.
    pub fn set_shard_owners(&mut self, owners: [usize; MAX_SHARD_COUNT]) {
        self.shard_router.set_owners(owners);
    }

    /// Starts the network of a shard on the calling runtime.
    pub fn start_shard(acceptor: ShardAcceptor) -> Self {
        let (connection_sender, accepted_connections) = mpsc::channel(ACCEPT_QUEUE_CAPACITY);
        let mut network = Self::new(acceptor.connector.clone(), accepted_connections);
        network.tasks.spawn(acceptor.accept_connections(connection_sender));
        network
    }

    /// Starts the network of a gateway's shard on the calling runtime. It only dials servers.
    pub fn start_gateway_shard(&self, shard_index: ShardIndex) -> Self {
        Self::new(Arc::new(self.connector.with_gateway_shard(shard_index)), mpsc::channel(1).1)
    }

    /// A shard must own `shard_key`, or its dials would replace the connections of another shard.
    pub fn set_default_shard_key(&mut self, shard_key: ShardKey) {
        self.default_shard_key = shard_key;
    }

    fn new(connector: Arc<Connector>, accepted_connections: mpsc::Receiver<Established>) -> Self {
        let leader_term = watch::Sender::new((!connector.is_controller()).then_some(0));
        let mut tasks = JoinSet::new();
        Self {
            access: AccessMonitor::start(connector.credentials.clone(), &mut tasks),
            connector,
            local_address: None,
            shard_router: ShardRouter::default(),
            default_shard_key: ShardKey::default(),
            addresses: FxHashMap::default(),
            cluster_id: None,
            links: LinkTable::default(),
            accepted_connections,
            leader_term,
            tasks,
            leader_queue_time: None,
            must_yield: false,
            poller: None,
            foreground_bytes: 0,
            read_buffer: vec![0; FOREGROUND_BATCH_BYTES],
            received_messages: Vec::new(),
            woken_links: Vec::new(),
        }
    }

    pub fn get_standby_nodes(&self) -> StandbyNodes {
        self.connector.standby_nodes.clone()
    }

    pub fn get_local_address(&self) -> Option<SocketAddr> {
        self.local_address
    }

    /// Prepares the calling thread for guest requests. It caches freed memory, and polls after each message while it is
    /// saturated, or a guest waits for every reply.
    pub fn configure_shard_thread(&mut self, options: PollingOptions) {
        self.poller = Poller::start(options);
        tervol_allocator::enable_thread_cache();
        self.tasks.spawn(async {
            loop {
                tokio::time::sleep(CACHE_CLEAR_INTERVAL).await;
                tervol_allocator::clear_thread_cache();
            }
        });
    }

    /// Returns whether the calling shard's thread limits its guests, so that other threads should take what work they can.
    pub fn is_saturated(&self) -> bool {
        self.poller.as_ref().is_some_and(|poller| poller.state.is_saturated())
    }

    /// Counts the foreground connections that run on a transfer thread.
    pub fn count_moved_connections(&mut self) -> usize {
        let links = self.links.get_links().iter().filter(|link| link.lane == Lane::Foreground);
        links.filter_map(|link| link.get_connection()).filter(|connection| connection.transfer.is_offloaded()).count()
    }

    /// A leader passes a number that is greater than that of every earlier leader. `None` closes all connections.
    pub fn set_leader_term(&mut self, term: Option<u64>) {
        if *self.leader_term.borrow() == term {
            return;
        }
        self.leader_term.send_replace(term);
        for link in self.links.get_links().iter_mut().filter(|link| term.is_none() && link.get_connection().is_some()) {
            link.close(&"this controller is no longer the leader");
        }
    }

    /// Restricts the connections between servers and gateways to one cluster, because their messages name none and all other
    /// IDs are unique only within one. A server completes no handshake with such a peer before the first call.
    ///
    /// Connections to the controllers are exempt: their commands name the cluster, and a controller recovery starts with
    /// controllers that have another ID than the servers.
    pub fn set_cluster_id(&mut self, cluster_id: ClusterId) {
        let previous_id = self.cluster_id.replace(cluster_id);
        if previous_id == Some(cluster_id) {
            return;
        }
        self.connector.cluster_id.send_replace(Some(cluster_id));
        if previous_id.is_some() {
            for link in self.links.get_links().iter_mut().filter(|link| link.peer != NodeId::Controller) {
                link.close(&format_args!("this node has joined cluster_id={cluster_id}"));
            }
        }
    }

    /// Sets the `host:port` for later dials to a server.
    pub fn set_address(&mut self, node_id: NodeId, address: String) {
        self.addresses.insert(node_id, address);
    }

    /// Queues `message`. It is dropped if `destination` has neither a connection on `lane` nor an address.
    pub fn send(&mut self, destination: NodeId, lane: Lane, message: Message) {
        let build_endpoint = |shard_key| Endpoint { peer: destination, shard_key };
        // A path with a wrong MTU passes pings but no data. Its two ends must find each other silent.
        if matches!(message, Message::Ping | Message::Pong)
            && self
                .links
                .iter_open_indexes(destination, Lane::Foreground)
                .any(|index| self.links[index].is_blackholed())
        {
            return;
        }
        // A node and a controller exchange only control messages, so they have one connection.
        if destination == NodeId::Controller || self.connector.is_controller() {
            return self.send_to_endpoint(build_endpoint(ShardKey::default()), Lane::Foreground, message);
        }
        if let Some(shard_key) = message.find_shard_key() {
            return self.send_to_endpoint(build_endpoint(shard_key), lane, message);
        }
        // Any shard answers a probe. The answer goes to every shard that may have asked.
        let is_reply = matches!(message, Message::Pong | Message::EchoReply { .. });
        let indexes = self.links.iter_open_indexes(destination, lane).take(if is_reply { MAX_SHARD_COUNT } else { 1 });
        let endpoints: Vec<_> = indexes.map(|index| self.links[index].get_endpoint()).collect();
        if endpoints.is_empty() {
            return self.send_to_endpoint(build_endpoint(self.default_shard_key), lane, message);
        }
        endpoints.into_iter().for_each(|endpoint| self.send_to_endpoint(endpoint, lane, message.clone()));
    }

    fn send_to_endpoint(&mut self, endpoint: Endpoint, lane: Lane, message: Message) {
        let destination = endpoint.peer;
        // A gateway is never dialed, and a redirect goes to all shards that it might have.
        if matches!(destination, NodeId::GatewayShard(_)) && self.links.find_index(endpoint, lane).is_none() {
            return;
        }
        let index = self.links.open_link(endpoint, lane);
        if destination == NodeId::Controller {
            self.expire_leader_queue(index);
        } else if self.links[index].is_closed() {
            let Some(address) = self.addresses.get(&destination) else { return };
            // The first ping must not wait for a handshake, so the control lane connects with any other.
            for index in [index, self.links.open_link(endpoint, Lane::Control)] {
                if self.links[index].is_closed() {
                    self.links[index].start_dial(&self.connector, address.clone());
                }
            }
        }
        if let Some(poller) = self.poller.as_mut().filter(|_| lane == Lane::Foreground)
            && poller.record_message(&message, false)
        {
            self.links[index].record_serial_message();
            if let Some(hint) = poller.take_hint(&message) {
                self.links[index].enqueue_message(hint);
            }
        }
        let frame_bytes = self.links[index].enqueue_message(message);
        self.foreground_bytes += if lane == Lane::Foreground { frame_bytes } else { 0 };
        self.links.schedule_write(index);
    }

    /// Drops the volume's messages to `destination` of which no byte has been sent, on all lanes.
    pub fn discard_messages(&mut self, destination: NodeId, volume_id: VolumeId) {
        for index in self.links.list_lane_indexes(Endpoint { peer: destination, shard_key: volume_id.get_shard_key() })
        {
            self.links[index].discard_messages(volume_id);
        }
    }

    /// Returns the segments of the foreground connections to `peer` since the last call that returned any.
    pub fn take_segment_counts(&mut self, peer: NodeId) -> Option<SegmentCounts> {
        let indexes: Vec<_> = self.links.iter_open_indexes(peer, Lane::Foreground).collect();
        indexes.into_iter().filter_map(|index| self.links[index].take_segment_counts()).reduce(|sum, counts| {
            SegmentCounts {
                sent_count: sum.sent_count.saturating_add(counts.sent_count),
                retransmitted_count: sum.retransmitted_count.saturating_add(counts.retransmitted_count),
            }
        })
    }

    /// Performs all outputs of `node`, then flushes.
    pub fn send_outputs(&mut self, node: &mut impl Node) {
        while let Some(output) = node.poll_network_output() {
            self.perform_output(output);
        }
        self.flush();
    }

    pub fn perform_output(&mut self, output: NetworkOutput) {
        match output {
            NetworkOutput::Send { destination, lane, message } => self.send(destination, lane, message),
            NetworkOutput::Discard { destination, volume_id } => self.discard_messages(destination, volume_id),
            NetworkOutput::SetAddress { node_id, address } => self.set_address(node_id, address),
        }
    }

    /// Writes one batch to each control and foreground connection now. [`Self::receive_events`] writes everything else.
    pub fn flush(&mut self) {
        self.poller.iter_mut().for_each(Poller::finish_batch);
        for _ in 0..self.links.writers.count_links(Priority::Urgent) {
            let index = self.links.writers.pop_link(Priority::Urgent).expect("the loop is bounded by the length");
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
        if self.must_yield {
            self.must_yield = false;
            yield_to_reactor(context);
            return Poll::Pending;
        }
        let initial_event_count = events.len();

        let has_access_changed = self.access.poll_changes(context, self.links.get_links());
        if has_access_changed {
            self.links.iter_indexes().for_each(|index| self.links.schedule_write(index));
        }
        while let Poll::Ready(Some(established)) = self.accepted_connections.poll_recv(context) {
            let Some(established) = self.shard_router.route_connection(established) else { continue };
            if self.leader_term.borrow().is_some() {
                self.add_connection(established, events);
            }
        }
        self.links.take_woken_links(context.waker(), &mut self.woken_links);
        while let Some(index) = self.woken_links.pop() {
            if let Some(established) = self.links[index].poll_dial() {
                self.add_connection(established, events);
            }
            self.links.schedule_read(index);
            self.links.schedule_write(index);
        }

        self.flush();
        for _ in 0..self.links.readers.count_links(Priority::Urgent) {
            let index = self.links.readers.pop_link(Priority::Urgent).expect("the loop is bounded by the length");
            self.foreground_bytes += self.read_link(index, FOREGROUND_READ_BYTES, events);
        }
        self.poller.iter_mut().for_each(Poller::finish_batch);
        let is_contended = events.len() > initial_event_count;
        let min_bulk_bytes = if is_contended { CONTENDED_BULK_BATCH_BYTES } else { BULK_BATCH_BYTES };
        // A log lane carries as much as the guest writes, so its budget grows with the foreground batch.
        let bulk_bytes = std::mem::take(&mut self.foreground_bytes).clamp(min_bulk_bytes, FOREGROUND_BATCH_BYTES);
        self.serve_bulk_links(bulk_bytes, events);

        let has_backlog = self.links.has_ready_links();
        if events.len() > initial_event_count {
            self.must_yield = has_backlog;
            return Poll::Ready(());
        }
        if has_backlog {
            yield_to_reactor(context);
        }
        Poll::Pending
    }

    fn serve_bulk_links(&mut self, limit_bytes: usize, events: &mut Vec<NetworkEvent>) {
        let mut written_bytes = 0;
        let mut read_bytes = 0;
        while written_bytes < limit_bytes {
            let Some(index) = self.links.writers.pop_link(Priority::Bulk) else { break };
            written_bytes += self.write_link(index, limit_bytes);
        }
        while read_bytes < limit_bytes {
            let Some(index) = self.links.readers.pop_link(Priority::Bulk) else { break };
            read_bytes += self.read_link(index, limit_bytes, events);
        }
    }

    fn write_link(&mut self, index: usize, limit_bytes: usize) -> usize {
        let Some(written_bytes) = self.links[index].write_frames(limit_bytes) else { return 0 };
        self.links.schedule_write(index);
        written_bytes
    }

    fn read_link(&mut self, index: usize, limit_bytes: usize, events: &mut Vec<NetworkEvent>) -> usize {
        let link = &mut self.links[index];
        let read_bytes = link.read_frames(&mut self.read_buffer[..limit_bytes], &mut self.received_messages);
        let source = link.peer;
        if read_bytes > 0 && self.received_messages.is_empty() {
            events.push(NetworkEvent::PartialMessage { source });
        }
        for message in self.received_messages.drain(..) {
            let Some(message) = self.access.intercept_message(link, message) else { continue };
            if source == NodeId::Controller && cluster_info::intercept_message(&self.connector, &message) {
                continue;
            }
            if !is_authorized(source, &message) {
                link.close(&"the peer sent a message that its role may not send");
                break;
            }
            if link.lane == Lane::Foreground
                && self.poller.as_mut().is_some_and(|poller| poller.record_message(&message, true))
            {
                link.record_serial_message();
            }
            if !matches!(message, Message::PollHint { .. }) {
                events.push(NetworkEvent::Message { source, message });
            }
        }
        events.extend(link.take_disconnect().then_some(NetworkEvent::Disconnect { peer: source }));
        let has_timed_out = link.take_timeout();
        if has_timed_out {
            self.close_silent_peer(self.links[index].get_endpoint());
        }
        if read_bytes >= limit_bytes {
            self.links.schedule_read(index);
        }
        self.links.schedule_write(index);
        read_bytes
    }

    /// The timeout of one lane ends the others only if none of them receives either, so a full link resets no data.
    fn close_silent_peer(&mut self, endpoint: Endpoint) {
        let indexes = self.links.list_lane_indexes(endpoint);
        let timeout = self.connector.timeouts.control_acknowledgment;
        if indexes.iter().any(|index| self.links[*index].get_receive_time().elapsed() < timeout) {
            return;
        }
        for index in indexes {
            if self.links[index].get_connection().is_some() {
                self.links[index].close(&format!("no byte arrived on any lane within timeout={timeout:?}"));
            }
        }
    }

    fn add_connection(&mut self, established: Established, events: &mut Vec<NetworkEvent>) {
        if let Err(error) = self.access.admit_peer(&established.certificate) {
            return tracing::warn!(%error, "refused a connection");
        }
        // The handshake may precede a change of the cluster.
        if let Err(error) = established.hello.validate_cluster_id(self.connector.get_cluster_id()) {
            return tracing::warn!(%error, "refused a connection");
        }
        if let Err(error) = self.validate_peer_version(&established.hello) {
            return tracing::warn!(%error, "refused a connection");
        }
        let peer = established.peer;
        let endpoint = Endpoint { peer, shard_key: established.hello.shard_key };
        for index in self.links.list_lane_indexes(endpoint) {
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
            events.extend(link.take_disconnect().then_some(NetworkEvent::Disconnect { peer }));
        }
        let index = self.links.open_link(endpoint, established.hello.lane);
        if peer == NodeId::Controller {
            self.expire_leader_queue(index);
        }
        let polling = self.poller.as_ref().map(|poller| poller.state.clone());
        self.links[index].add_connection(established, &self.connector, polling);
        events.extend(self.links[index].take_disconnect().then_some(NetworkEvent::Disconnect { peer }));
        self.access.send_all_revocations(&mut self.links[index]);
        self.send_initial_info(index);
    }

    /// Bounds the age of the messages that wait for a leader. Their senders repeat them.
    fn expire_leader_queue(&mut self, index: usize) {
        let link = &mut self.links[index];
        if link.get_connection().is_some() {
            self.leader_queue_time = None;
        } else if self.leader_queue_time.get_or_insert_with(Instant::now).elapsed() > self.connector.timeouts.handshake
        {
            self.leader_queue_time = Some(Instant::now());
            link.clear_queue();
        }
    }
}
