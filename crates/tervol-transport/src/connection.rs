//! Non-blocking frame I/O on one established TLS connection.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::Context;
use std::time::Instant;

use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::oneshot;

use crate::frame::{Frame, FrameDecoder};
use crate::handshake::{Established, Hello};
use crate::record::RecordOpener;
use crate::sender::Sender;
use crate::tls_stream::TlsStream;

pub(crate) struct Connection {
    socket: OwnedReadHalf,
    opener: RecordOpener,
    pub decoder: FrameDecoder,
    /// What the handshake decrypted after the hello.
    early_plaintext: Vec<u8>,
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
        let (read_half, write_half) = socket.into_split();
        Self {
            socket: read_half,
            opener,
            decoder: FrameDecoder::default(),
            early_plaintext: plaintext,
            sender: Sender::new(write_half, sealer),
            peer_hello: hello,
            certificate,
            is_dialed,
            _close_guard: close_guard,
            established_at: Instant::now(),
        }
    }

    /// Reads at most `buffer.len()` bytes and returns their count. After a smaller count, the socket wakes `context`.
    pub fn read_frames(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
        frames: &mut Vec<Frame>,
    ) -> io::Result<usize> {
        let mut decode = |data: &[u8]| {
            self.decoder.decode(data, frames).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
        };
        decode(&std::mem::take(&mut self.early_plaintext))?;
        let mut read_bytes = 0;
        // A short read clears tokio's readiness, so the next poll registers the waker without a system call.
        while read_bytes < buffer.len() {
            let mut ciphertext = ReadBuf::new(&mut buffer[read_bytes..]);
            if Pin::new(&mut self.socket).poll_read(context, &mut ciphertext)?.is_pending() {
                break;
            }
            if ciphertext.filled().is_empty() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            read_bytes += ciphertext.filled().len();
            self.opener.open_records(ciphertext.filled_mut(), &mut decode)?;
        }
        Ok(read_bytes)
    }
}

impl Drop for Connection {
    /// Resets the connection, so that the kernel discards unsent data instead of delivering it after a partition.
    fn drop(&mut self) {
        let _ = socket2::SockRef::from(self.socket.as_ref()).set_linger(Some(std::time::Duration::ZERO));
    }
}
