//! One lane to one peer: its send queue, its connection and its dial.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use tervol_protocol::{ClusterVersion, Lane, Message, NodeId, ShardKey, VolumeId};
use tokio::task::JoinHandle;

use super::connect::{Connector, Established, HandshakeError};
use super::connection::Connection;
use super::frame::{Frame, MAX_FRAME_BYTES};
use super::polling::PollingState;
use super::send::{FlowId, MAX_FLOW_BYTES, SharedQueue};
use super::shard::Endpoint;
use super::tcp_state::get_tcp_info;

/// Consecutive retransmission timeouts, which take at least 1.4 s.
const BLACKHOLE_TIMEOUT_COUNT: u8 = 3;

pub(crate) struct PeerLink {
    pub peer: NodeId,
    shard_key: ShardKey,
    pub lane: Lane,
    peer_name: String,
    waker: Waker,
    /// Frames are sent only on the first, which keeps them in order. A second exists after simultaneous dials.
    connections: Vec<Connection>,
    /// Replaced whenever the first connection is dropped, because its transfer thread may still take a batch.
    queue: SharedQueue,
    /// That of the frames in `queue`: the version of the first connection, or without one the latest.
    version: ClusterVersion,
    dial: Option<JoinHandle<Result<Established, HandshakeError>>>,
    /// Delays the next dial and suppresses its log message.
    dial_failure_time: Option<Instant>,
    /// Set when a reset or refusal is still to be reported.
    is_disconnected: bool,
    /// Set when the timeout of a connection or a dial is still to be handled.
    has_timed_out: bool,
    receive_time: Instant,
}

impl PeerLink {
    pub fn new(Endpoint { peer, shard_key }: Endpoint, lane: Lane, waker: Waker) -> Self {
        Self {
            peer,
            shard_key,
            lane,
            peer_name: format!("{peer:?}"),
            waker,
            connections: Vec::new(),
            queue: SharedQueue::default(),
            version: ClusterVersion::LATEST,
            dial: None,
            dial_failure_time: None,
            is_disconnected: false,
            has_timed_out: false,
            receive_time: Instant::now(),
        }
    }

    pub fn get_endpoint(&self) -> Endpoint {
        Endpoint { peer: self.peer, shard_key: self.shard_key }
    }

    pub fn get_connection(&self) -> Option<&Connection> {
        self.connections.first()
    }

    pub fn take_segment_counts(&mut self) -> Option<super::SegmentCounts> {
        Some(self.connections.first_mut()?.take_segment_counts())
    }

    pub fn iter_certificates(&self) -> impl Iterator<Item = &crate::pki::CertificateInfo> {
        self.connections.iter().map(|connection| &connection.certificate)
    }

    pub fn is_closed(&self) -> bool {
        self.connections.is_empty() && self.dial.is_none()
    }

    pub fn take_disconnect(&mut self) -> bool {
        std::mem::take(&mut self.is_disconnected) && self.lane == Lane::Foreground
    }

    /// Returns whether the network keeps losing the connection's oldest segment.
    pub fn is_blackholed(&self) -> bool {
        let socket = self.get_connection().map(|connection| connection.transfer.get_socket());
        socket.is_some_and(|socket| get_tcp_info(socket).tcpi_retransmits >= BLACKHOLE_TIMEOUT_COUNT)
    }

    pub fn take_timeout(&mut self) -> bool {
        std::mem::take(&mut self.has_timed_out)
    }

    /// Returns when the last byte arrived.
    pub fn get_receive_time(&self) -> Instant {
        self.receive_time
    }

    /// Returns the length of the frame. Drops a message that the connection's version lacks.
    pub fn enqueue_message(&mut self, message: Message) -> usize {
        let flow_id = FlowId::from_message(&message);
        if let Some(connection) = self.connections.first_mut() {
            connection.transfer.record_queued_message(&message);
        }
        let Some(frame) = Frame::new(message, self.version) else {
            tracing::debug!(peer = self.peer_name, version = %self.version, "dropped a message of a later version");
            return 0;
        };
        let frame_bytes = frame.get_frame_bytes();
        if frame_bytes > MAX_FRAME_BYTES {
            tracing::error!(peer = self.peer_name, frame_bytes, MAX_FRAME_BYTES, "dropped an oversized message");
            return 0;
        }
        let flow_bytes = self.queue.lock_queue().push_frame(flow_id, frame);
        match flow_id {
            _ if flow_bytes <= MAX_FLOW_BYTES => {}
            // A controller assumes that an unbroken connection has lost nothing.
            FlowId::Control => self.close(&format!("flow_bytes={flow_bytes} exceeds the limit of {MAX_FLOW_BYTES}")),
            _ => {
                tracing::warn!(peer = self.peer_name, ?flow_id, flow_bytes, MAX_FLOW_BYTES, "dropped queued messages");
                self.queue.lock_queue().discard_flow(flow_id);
            }
        }
        frame_bytes
    }

    pub fn discard_messages(&mut self, volume_id: VolumeId) {
        self.queue.lock_queue().discard_flow(FlowId::Volume(volume_id));
    }

    fn handle_error(&mut self, error: &io::Error) {
        if error.kind() == ErrorKind::InvalidData {
            tracing::warn!(peer = self.peer_name, %error, "received invalid data");
        }
        // At `TCP_USER_TIMEOUT`, the kernel reports the last ICMP error if there was one.
        self.has_timed_out |=
            matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable);
        self.close(error);
    }

    /// Drops the connections and the queued frames, and reports a disconnect.
    pub fn close(&mut self, reason: &dyn std::fmt::Display) {
        if !self.connections.is_empty() {
            tracing::info!(peer = self.peer_name, lane = ?self.lane, %reason, "connection closed");
        }
        self.connections.clear();
        self.version = ClusterVersion::LATEST;
        self.clear_queue();
        self.is_disconnected = true;
        self.waker.wake_by_ref();
    }

    pub fn clear_queue(&mut self) {
        self.queue = SharedQueue::default();
    }

    pub fn start_dial(&mut self, connector: &Arc<Connector>, address: String) {
        let connector = connector.clone();
        let endpoint = self.get_endpoint();
        let lane = self.lane;
        let failure_time = self.dial_failure_time;
        self.dial = Some(tokio::spawn(async move {
            if let Some(delay) =
                failure_time.and_then(|time| connector.timeouts.min_redial_delay.checked_sub(time.elapsed()))
            {
                tokio::time::sleep(delay).await;
            }
            connector.dial_server(endpoint, lane, &address).await
        }));
        self.waker.wake_by_ref();
    }

    /// Returns the connection if the dial has succeeded.
    pub fn poll_dial(&mut self) -> Option<Established> {
        let Poll::Ready(result) = Pin::new(self.dial.as_mut()?).poll(&mut Context::from_waker(&self.waker)) else {
            return None;
        };
        self.dial = None;
        let error = match result.ok()? {
            Ok(established) => return Some(established),
            Err(error) => error,
        };
        if self.connections.is_empty() {
            if self.dial_failure_time.is_none() {
                tracing::warn!(peer = self.peer_name, lane = ?self.lane, %error, "cannot connect");
            }
            self.dial_failure_time = Some(Instant::now());
            self.clear_queue();
            match error {
                HandshakeError::Timeout { .. } => self.has_timed_out = true,
                _ => self.is_disconnected = true,
            }
        }
        None
    }

    pub fn add_connection(
        &mut self,
        established: Established,
        connector: &Connector,
        polling: Option<Arc<PollingState>>,
    ) {
        self.peer_name.clone_from(&established.certificate.identity.name);
        tracing::debug!(peer = self.peer_name, lane = ?self.lane, "connected");
        let peer_role = established.certificate.identity.role;
        let connection = Connection::new(established, polling);
        // A node dials only while it has no connection. An existing one has therefore been abandoned, unless it
        // results from a simultaneous dial in the other direction.
        let first_time = self.get_connection().map(|first| first.established_at);
        self.connections.retain(|existing| {
            existing.is_dialed != connection.is_dialed
                && existing.established_at.elapsed() < connector.timeouts.handshake
        });
        // The queue may start within a frame, and follows messages that were lost with the abandoned connection.
        if first_time.is_some() && self.get_connection().map(|first| first.established_at) != first_time {
            self.clear_queue();
            // Without this, a rebuild session learns of lost messages only from its timeouts.
            self.is_disconnected |= [connector.credentials.get_identity().role, peer_role] == [crate::Role::Server; 2];
        }
        self.connections.push(connection);
        self.convert_queue(self.connections[0].version);
        self.dial_failure_time = None;
        self.receive_time = Instant::now();
        self.waker.wake_by_ref();
    }

    /// The version changes only with the first connection, so nothing in `queue` has been sent then.
    fn convert_queue(&mut self, version: ClusterVersion) {
        let previous_version = std::mem::replace(&mut self.version, version);
        if previous_version != version {
            let messages = self.queue.lock_queue().take_messages(previous_version);
            messages.into_iter().for_each(|message| _ = self.enqueue_message(message));
        }
    }

    /// Returns the count of bytes read. If that is `buffer.len()` or more, the caller must call again.
    pub fn read_frames(&mut self, buffer: &mut [u8], frames: &mut Vec<Message>) -> usize {
        let mut context = Context::from_waker(&self.waker);
        let results =
            self.connections.iter_mut().map(|connection| connection.transfer.read_frames(&mut context, buffer, frames));
        match results.sum::<io::Result<usize>>() {
            Ok(0) => 0,
            Ok(read_bytes) => {
                self.receive_time = Instant::now();
                read_bytes
            }
            Err(error) => {
                self.handle_error(&error);
                0
            }
        }
    }

    pub fn record_serial_message(&mut self) {
        self.connections.iter_mut().for_each(|connection| connection.transfer.record_serial_message());
    }

    pub fn has_unsent_frames(&self) -> bool {
        self.get_connection().is_some_and(|connection| !self.queue.is_empty() || connection.transfer.has_unsent_bytes())
    }

    /// Returns the count of bytes written, or `None` if the link wakes when it can continue.
    pub fn write_frames(&mut self, limit_bytes: usize) -> Option<usize> {
        let mut context = Context::from_waker(&self.waker);
        match self.connections.first_mut()?.transfer.poll_send(&mut context, &self.queue, limit_bytes) {
            Poll::Ready(Ok(written_bytes)) => return Some(written_bytes),
            Poll::Ready(Err(error)) => self.handle_error(&error),
            Poll::Pending => {}
        }
        None
    }
}

impl Drop for PeerLink {
    fn drop(&mut self) {
        if let Some(dial) = self.dial.take() {
            dial.abort();
        }
    }
}
