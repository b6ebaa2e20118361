//! One established TLS connection.

use std::convert::Infallible;
use std::time::Instant;

use tokio::sync::oneshot;

use crate::handshake::{Established, Hello};
use crate::receiver::Receiver;
use crate::sender::Sender;
use crate::tls_stream::TlsStream;

pub(crate) struct Connection {
    pub receiver: Receiver,
    pub sender: Sender,
    pub peer_hello: Hello,
    pub certificate: crate::CertificateInfo,
    pub is_dialed: bool,
    _close_guard: Option<oneshot::Sender<Infallible>>,
    pub established_at: Instant,
}

impl Connection {
    pub fn new(Established { stream, certificate, hello, is_dialed, close_guard, .. }: Established) -> Self {
        let TlsStream { socket, sealer, opener, plaintext } = stream;
        // Closing then resets the connection, so that the kernel discards unsent data instead of delivering it after a
        // partition.
        let _ = socket2::SockRef::from(&socket).set_linger(Some(std::time::Duration::ZERO));
        let (read_half, write_half) = socket.into_split();
        Self {
            receiver: Receiver::new(read_half, opener, plaintext),
            sender: Sender::new(write_half, sealer),
            peer_hello: hello,
            certificate,
            is_dialed,
            _close_guard: close_guard,
            established_at: Instant::now(),
        }
    }
}
