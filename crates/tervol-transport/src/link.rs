//! One lane to one peer: its send queue, its connection and its dial.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tervol_protocol::{Lane, NodeId};
use tokio::task::JoinHandle;

use crate::connection::Connection;
use crate::frame::{Frame, MAX_FRAME_BYTES};
use crate::handshake::{Endpoint, Established, HandshakeError};
use crate::offload::TransferThreads;
use crate::send_queue::SendQueue;

/// Queued messages share their payloads with the sender's log or cache, so this is rarely additional memory.
const MAX_QUEUE_BYTES: usize = 512 << 20;

pub(crate) struct Link {
    pub peer: NodeId,
    pub lane: Lane,
    /// Whether the link is in a list of links to read or to write.
    pub is_read_scheduled: bool,
    pub is_write_scheduled: bool,
    peer_name: String,
    waker: Waker,
    /// Frames are sent only on the first, which keeps them in order. A second exists after simultaneous dials.
    connections: Vec<Connection>,
    queue: SendQueue,
    dial: Option<JoinHandle<Result<Established, HandshakeError>>>,
    /// Delays the next dial and suppresses its log message.
    has_dial_failed: bool,
    /// Set when a reset or refusal is still to be reported.
    is_disconnected: bool,
}

impl Link {
    pub fn new(peer: NodeId, lane: Lane, waker: Waker) -> Self {
        Self {
            peer,
            lane,
            is_read_scheduled: false,
            is_write_scheduled: false,
            peer_name: format!("{peer:?}"),
            waker,
            connections: Vec::new(),
            queue: SendQueue::default(),
            dial: None,
            has_dial_failed: false,
            is_disconnected: false,
        }
    }

    pub fn get_connection(&self) -> Option<&Connection> {
        self.connections.first()
    }

    pub fn iter_certificates(&self) -> impl Iterator<Item = &crate::CertificateInfo> {
        self.connections.iter().map(|connection| &connection.certificate)
    }

    pub fn is_dialing(&self) -> bool {
        self.dial.is_some()
    }

    pub fn take_disconnect(&mut self) -> bool {
        std::mem::take(&mut self.is_disconnected) && self.lane == Lane::Foreground
    }

    /// Returns the length of the frame.
    pub fn enqueue_frame(&mut self, frame: Frame) -> usize {
        let frame_bytes = frame.compute_length();
        if frame_bytes > MAX_FRAME_BYTES {
            tracing::error!(peer = self.peer_name, frame_bytes, MAX_FRAME_BYTES, "dropped an oversized message");
            return 0;
        }
        let queue_bytes = self.queue.push_frame(frame, frame_bytes);
        if queue_bytes > MAX_QUEUE_BYTES {
            self.close(&format!("queue_bytes={queue_bytes} exceeds the limit of {MAX_QUEUE_BYTES}"));
        }
        frame_bytes
    }

    /// Drops the connections and the queued frames, and reports a disconnect.
    pub fn close(&mut self, reason: &dyn std::fmt::Display) {
        if !self.connections.is_empty() {
            tracing::info!(peer = self.peer_name, lane = ?self.lane, %reason, "connection closed");
        }
        self.connections.clear();
        self.clear_queue();
        self.is_disconnected = true;
        self.waker.wake_by_ref();
    }

    pub fn clear_queue(&mut self) {
        self.queue = SendQueue::default();
    }

    pub fn start_dial(&mut self, endpoint: &Arc<Endpoint>, address: String) {
        let (endpoint, peer, lane, is_delayed) = (endpoint.clone(), self.peer, self.lane, self.has_dial_failed);
        self.dial = Some(tokio::spawn(async move {
            if is_delayed {
                tokio::time::sleep(endpoint.get_redial_delay()).await;
            }
            endpoint.dial_server(peer, lane, &address).await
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
            if !std::mem::replace(&mut self.has_dial_failed, true) {
                tracing::warn!(peer = self.peer_name, lane = ?self.lane, %error, "cannot connect");
            }
            self.clear_queue();
            self.is_disconnected |= !matches!(error, HandshakeError::Timeout { .. });
        }
        None
    }

    pub fn add_connection(&mut self, established: Established, endpoint: &Endpoint) {
        self.peer_name.clone_from(&established.certificate.identity.name);
        tracing::debug!(peer = self.peer_name, lane = ?self.lane, "connected");
        let connection = Connection::new(established);
        // A node dials only while it has no connection. An existing one has therefore been abandoned, unless it
        // results from a simultaneous dial in the other direction.
        let first_time = self.get_connection().map(|first| first.established_at);
        self.connections.retain(|existing| {
            existing.is_dialed != connection.is_dialed
                && existing.established_at.elapsed() < endpoint.get_handshake_timeout()
        });
        if self.get_connection().map(|first| first.established_at) != first_time {
            self.queue = self.queue.take_frames();
        }
        self.connections.push(connection);
        self.has_dial_failed = false;
        self.waker.wake_by_ref();
    }

    /// Returns the count of bytes read. If that is `buffer.len()` or more, the caller must call again.
    pub fn read_frames(&mut self, buffer: &mut [u8], frames: &mut Vec<Frame>, threads: &TransferThreads) -> usize {
        // A bulk lane stays within the budget of the node's thread.
        let threads = (self.lane == Lane::Foreground).then_some(threads);
        let mut context = Context::from_waker(&self.waker);
        let results = self
            .connections
            .iter_mut()
            .map(|connection| connection.receiver.read_frames(&mut context, buffer, frames, threads));
        results.sum::<io::Result<usize>>().unwrap_or_else(|error| {
            if error.kind() == ErrorKind::InvalidData {
                tracing::warn!(peer = self.peer_name, %error, "received invalid data");
            }
            self.close(&error);
            0
        })
    }

    /// Returns how much of a partly received frame is still to come.
    pub fn get_missing_frame_bytes(&self) -> usize {
        self.connections.iter().map(|connection| connection.receiver.get_missing_bytes()).sum()
    }

    pub fn has_unsent_frames(&self) -> bool {
        self.get_connection()
            .is_some_and(|connection| self.queue.get_size_bytes() > 0 || connection.sender.has_unsent_bytes())
    }

    /// Returns the count of bytes written, or `None` if the link wakes when it can continue.
    pub fn write_frames(&mut self, limit_bytes: usize, threads: &TransferThreads) -> Option<usize> {
        let mut context = Context::from_waker(&self.waker);
        match self.connections.first_mut()?.sender.poll_send(&mut context, &self.queue, limit_bytes, threads) {
            Poll::Ready(Ok(written_bytes)) => return Some(written_bytes),
            Poll::Ready(Err(error)) => self.close(&error),
            Poll::Pending => {}
        }
        None
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if let Some(dial) = self.dial.take() {
            dial.abort();
        }
    }
}
