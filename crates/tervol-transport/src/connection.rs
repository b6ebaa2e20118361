//! Non-blocking frame I/O on one established TLS connection.

use std::convert::Infallible;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use crate::frame::{Frame, FrameDecoder};
use crate::handshake::{Established, Hello};

pub(crate) struct Connection {
    socket: TcpStream,
    tls: rustls::Connection,
    decoder: FrameDecoder,
    /// Encoded frames, of which the first `encrypted_bytes` have been passed to `tls`.
    plaintext: Vec<u8>,
    encrypted_bytes: usize,
    pub peer_hello: Hello,
    pub is_dialed: bool,
    _close_guard: Option<oneshot::Sender<Infallible>>,
    pub established_at: Instant,
}

impl Connection {
    pub fn new(Established { socket, mut tls, hello, is_dialed, close_guard, .. }: Established) -> Self {
        // `write_frames` encrypts only when no ciphertext is pending, which bounds the buffer.
        tls.set_buffer_limit(None);
        Self {
            socket,
            tls,
            decoder: FrameDecoder::default(),
            plaintext: Vec::new(),
            encrypted_bytes: 0,
            peer_hello: hello,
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
        // The handshake may have decrypted frames that followed the hello.
        self.decode_plaintext(frames)?;
        let mut buffer = ReadBuf::new(buffer);
        // A short read clears tokio's readiness, so the next poll registers the waker without a system call.
        while buffer.remaining() > 0 {
            let start = buffer.filled().len();
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer)?.is_pending() {
                break;
            }
            let mut ciphertext = &buffer.filled()[start..];
            if ciphertext.is_empty() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            while !ciphertext.is_empty() {
                if self.tls.read_tls(&mut ciphertext)? == 0 {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                self.tls.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
                self.decode_plaintext(frames)?;
            }
        }
        Ok(buffer.filled().len())
    }

    fn decode_plaintext(&mut self, frames: &mut Vec<Frame>) -> io::Result<()> {
        let mut reader = self.tls.reader();
        loop {
            let chunk = match reader.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                chunk => chunk?,
            };
            self.decoder.decode(chunk, frames).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            let chunk_bytes = chunk.len();
            reader.consume(chunk_bytes);
        }
    }

    pub fn has_unsent_bytes(&self) -> bool {
        !self.plaintext.is_empty() || self.tls.wants_write()
    }

    /// Encodes and encrypts up to `limit_bytes` from `frames`, then writes with one system call.
    pub fn write_frames(
        &mut self,
        context: &mut Context,
        frames: &mut impl Iterator<Item = Frame>,
        limit_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if !self.tls.wants_write() {
            if self.plaintext.is_empty() {
                while self.plaintext.len() < limit_bytes
                    && let Some(frame) = frames.next()
                {
                    frame.encode(&mut self.plaintext);
                }
            }
            let remainder = &self.plaintext[self.encrypted_bytes..];
            self.encrypted_bytes += self.tls.writer().write(&remainder[..remainder.len().min(limit_bytes)])?;
            if self.encrypted_bytes == self.plaintext.len() {
                self.plaintext.clear();
                self.encrypted_bytes = 0;
            }
        }
        match self.tls.write_tls(&mut SocketWriter { socket: &mut self.socket, context }) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Poll::Pending,
            result => Poll::Ready(result),
        }
    }
}

impl Drop for Connection {
    /// Resets the connection, so that the kernel discards unsent data instead of delivering it after a partition.
    fn drop(&mut self) {
        let _ = socket2::SockRef::from(&self.socket).set_linger(Some(std::time::Duration::ZERO));
    }
}

/// Adapts a tokio socket to the synchronous interface of rustls.
struct SocketWriter<'a, 'b> {
    socket: &'a mut TcpStream,
    context: &'a mut Context<'b>,
}

impl Write for SocketWriter<'_, '_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(buffer)])
    }

    fn write_vectored(&mut self, buffers: &[IoSlice]) -> io::Result<usize> {
        let socket = Pin::new(&mut *self.socket);
        let poll = match buffers {
            // `send` bypasses the file layer that `writev` passes through.
            [buffer] => socket.poll_write(self.context, buffer),
            _ => socket.poll_write_vectored(self.context, buffers),
        };
        match poll {
            Poll::Ready(result) => result,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
