//! The sending direction of a connection: encrypts and writes batches within the window.

mod queue;
mod window;

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

pub(super) use self::queue::{FlowId, MAX_FLOW_BYTES, SharedQueue};
use self::window::SendWindow;
use super::tcp_state::{count_unacknowledged_bytes, get_tcp_info};
use crate::tls::TlsStream;

/// The kernel signals no acknowledgment, so a full window is polled.
const WINDOW_POLL_INTERVAL: Duration = Duration::from_micros(500);

pub(super) struct Sender {
    window: SendWindow,
    window_timer: Option<Pin<Box<Sleep>>>,
}

impl Sender {
    pub fn new(socket: &TcpStream) -> Self {
        let info = get_tcp_info(socket);
        let window = SendWindow::new(info.tcpi_pmtu as usize, Duration::from_micros(info.tcpi_rtt.into()));
        Self { window, window_timer: None }
    }

    pub fn cancel_timer(&mut self) {
        self.window_timer = None;
    }

    /// Writes the rest of the last batch, or else a new one. Returns the count of bytes written.
    pub fn poll_send(
        &mut self,
        context: &mut Context,
        TlsStream { socket, records, .. }: &mut TlsStream,
        queue: &SharedQueue,
        limit_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if records.output.get_bytes().is_empty() {
            if queue.is_empty() {
                return Poll::Ready(Ok(0));
            }
            let free_bytes = ready!(self.poll_window(context, socket));
            // The lock is released before the encryption.
            let parts = queue.lock_queue().pop_batch(limit_bytes.min(free_bytes));
            parts.iter().for_each(|part| part.encode(records));
            records.seal_staged_bytes();
        }
        // This also writes beyond the window, because encrypted records can no longer be reordered.
        let written_bytes = ready!(Pin::new(socket).poll_write(context, records.output.get_bytes()))?;
        self.window.record_write(Instant::now(), written_bytes);
        records.output.consume_bytes(written_bytes);
        Poll::Ready(Ok(written_bytes))
    }

    /// Is ready with the free bytes of the window, which are not zero.
    fn poll_window(&mut self, context: &mut Context, socket: &TcpStream) -> Poll<usize> {
        loop {
            if self.window.is_sample_needed() {
                self.window.record_sample(Instant::now(), count_unacknowledged_bytes(socket));
            }
            let free_bytes = self.window.get_free_bytes();
            if free_bytes > 0 {
                return Poll::Ready(free_bytes);
            }
            let timer = self.window_timer.get_or_insert_with(|| Box::pin(sleep(WINDOW_POLL_INTERVAL)));
            ready!(timer.as_mut().poll(context));
            self.window_timer = None;
        }
    }
}
