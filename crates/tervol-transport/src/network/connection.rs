//! One established TLS connection.

use std::convert::Infallible;
use std::io;
use std::task::{Context, Poll};
use std::time::Instant;

use tervol_protocol::Message;
use tokio::sync::oneshot;

use super::connect::{Established, Hello};
use super::receive::Receiver;
use super::send::{SendQueue, Sender};
use crate::tls::{RecordLayer, TlsStream};

pub(crate) struct Connection {
    pub(super) receiver: Receiver,
    pub(super) sender: Sender,
    records: RecordLayer,
    pub peer_hello: Hello,
    pub certificate: crate::pki::CertificateInfo,
    pub is_dialed: bool,
    _close_guard: Option<oneshot::Sender<Infallible>>,
    pub established_at: Instant,
}

impl Connection {
    pub fn new(Established { stream, certificate, hello, is_dialed, close_guard, .. }: Established) -> Self {
        let TlsStream { socket, records, plaintext } = stream;
        // Closing then resets the connection, so that the kernel discards unsent data instead of delivering it after a
        // partition.
        let _ = socket2::SockRef::from(&socket).set_linger(Some(std::time::Duration::ZERO));
        let (read_half, write_half) = socket.into_split();
        Self {
            receiver: Receiver::new(read_half, plaintext),
            sender: Sender::new(write_half),
            records,
            peer_hello: hello,
            certificate,
            is_dialed,
            _close_guard: close_guard,
            established_at: Instant::now(),
        }
    }

    pub fn has_unsent_bytes(&self) -> bool {
        !self.records.output.is_empty()
    }

    pub fn read_frames(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
        frames: &mut Vec<Message>,
    ) -> io::Result<usize> {
        self.receiver.read_frames(context, &mut self.records, buffer, frames)
    }

    pub fn poll_send(
        &mut self,
        context: &mut Context,
        queue: &mut SendQueue,
        limit_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        self.sender.poll_send(context, &mut self.records, queue, limit_bytes)
    }
}
