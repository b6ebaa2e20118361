//! Keeps the requests of a closed connection from starting after those that other connections have sent since.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::{Instant, Sleep, sleep};

/// Shorter backpressure delays a request no more than the network may.
const MIN_STALL_DURATION: Duration = Duration::from_millis(100);
const ACKNOWLEDGMENT_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// The socket below a connection's stream.
pub trait PeerSocket: AsFd + Send + Sync {
    fn is_tcp(&self) -> bool;

    /// Whether the peer has yet to acknowledge or reset the bytes that are in transit.
    fn has_unacknowledged_output(&self) -> io::Result<bool>;
}

impl PeerSocket for std::os::unix::net::UnixStream {
    fn is_tcp(&self) -> bool {
        false
    }

    fn has_unacknowledged_output(&self) -> io::Result<bool> {
        Ok(false)
    }
}

#[derive(Default)]
pub(super) struct PeerCheck {
    socket: Option<Arc<dyn PeerSocket>>,
    /// When backpressure has interrupted the receipt of requests, and the bytes that had been sent until then.
    interruption: Option<(Instant, u64)>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl PeerCheck {
    pub fn new(socket: Arc<dyn PeerSocket>) -> Self {
        Self { socket: Some(socket), ..Self::default() }
    }

    pub fn is_tcp(&self) -> bool {
        self.socket.as_ref().is_some_and(|socket| socket.is_tcp())
    }

    pub fn record_backpressure(&mut self, sent_bytes: u64) {
        self.interruption.get_or_insert_with(|| (Instant::now(), sent_bytes));
    }

    /// Returns the bytes that had been sent before the stall, if the connection has stalled.
    fn find_stall(&self) -> Option<u64> {
        self.interruption.filter(|(start, _)| start.elapsed() >= MIN_STALL_DURATION).map(|(_, sent_bytes)| sent_bytes)
    }

    /// After a stall, waits until the peer has answered the latest replies. The FIN of a closed TCP socket can be queued behind its
    /// unread requests, and a send to that socket succeeds. But the answer is a reset.
    pub fn poll_acknowledgment(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(socket) = self.socket.as_ref().filter(|_| self.find_stall().is_some()) else {
            return Poll::Ready(Ok(()));
        };
        while socket.has_unacknowledged_output()? && !has_socket_event(&**socket, PollFlags::empty())? {
            ready!(
                self.timer.get_or_insert_with(|| Box::pin(sleep(ACKNOWLEDGMENT_CHECK_INTERVAL))).as_mut().poll(context)
            );
            self.timer = None;
        }
        Poll::Ready(Ok(()))
    }

    /// Must precede the start of each request. Checks the socket after a stall, or if `is_required`.
    pub fn check_peer(&mut self, sent_bytes: u64, is_required: bool) -> io::Result<()> {
        let stall = self.find_stall();
        self.interruption = None;
        let Some(socket) = self.socket.as_ref().filter(|_| is_required || stall.is_some()) else { return Ok(()) };
        // Only the acknowledgment of a reply tells a TCP client that has just ended its output from one that has closed its socket.
        let events = if socket.is_tcp() && (is_required || stall == Some(sent_bytes)) {
            PollFlags::RDHUP
        } else {
            PollFlags::empty()
        };
        if has_socket_event(&**socket, events)? { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }
}

/// A hangup and an error count in addition to `events`.
fn has_socket_event(socket: &dyn PeerSocket, events: PollFlags) -> io::Result<bool> {
    let mut descriptors = [PollFd::from_borrowed_fd(socket.as_fd(), events)];
    Ok(rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))? > 0)
}
