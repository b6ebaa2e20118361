//! The sending direction of a connection: encrypts and writes batches within the window.

mod queue;
mod socket;
mod window;

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::net::tcp::OwnedWriteHalf;
use tokio::time::{Sleep, sleep};

pub(super) use self::queue::{FlowId, MAX_FLOW_BYTES, SendQueue};
pub use self::socket::SegmentCounts;
use self::socket::WindowedSocket;
use crate::tls::RecordLayer;

/// The kernel signals no acknowledgment, so a full window is polled.
const WINDOW_POLL_INTERVAL: Duration = Duration::from_micros(500);

pub(super) struct Sender {
    socket: WindowedSocket,
    /// The part of `RecordLayer::output` that the socket has taken.
    sent_bytes: usize,
    window_timer: Option<Pin<Box<Sleep>>>,
}

impl Sender {
    pub fn new(socket: OwnedWriteHalf) -> Self {
        Self { socket: WindowedSocket::new(socket), sent_bytes: 0, window_timer: None }
    }

    pub fn take_segment_counts(&mut self) -> SegmentCounts {
        self.socket.take_segment_counts()
    }

    /// Writes the rest of the last batch, or else a new one. Returns the count of bytes written.
    pub fn poll_send(
        &mut self,
        context: &mut Context,
        records: &mut RecordLayer,
        queue: &mut SendQueue,
        limit_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if records.output.is_empty() {
            if queue.get_size_bytes() == 0 {
                return Poll::Ready(Ok(0));
            }
            let free_bytes = ready!(self.poll_window(context));
            queue.pop_batch(limit_bytes.min(free_bytes)).iter().for_each(|part| part.encode(records));
            records.seal_staged_bytes();
        }
        let written_bytes = ready!(self.socket.poll_write(context, &records.output[self.sent_bytes..]))?;
        self.sent_bytes += written_bytes;
        if self.sent_bytes == records.output.len() {
            records.output.clear();
            self.sent_bytes = 0;
        }
        Poll::Ready(Ok(written_bytes))
    }

    /// Is ready with the free bytes of the window, which are not zero.
    fn poll_window(&mut self, context: &mut Context) -> Poll<usize> {
        loop {
            let free_bytes = self.socket.measure_free_bytes();
            if free_bytes > 0 {
                return Poll::Ready(free_bytes);
            }
            let timer = self.window_timer.get_or_insert_with(|| Box::pin(sleep(WINDOW_POLL_INTERVAL)));
            ready!(timer.as_mut().poll(context));
            self.window_timer = None;
        }
    }
}
