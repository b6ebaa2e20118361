//! The Unix socket of one client.
//!
//! Linux signals such a socket as writable whenever the client consumes a reply. Tokio's stream is always registered
//! for that event, which wakes the gateway once more per request. This one is, only while replies are backlogged.
//!
//! Likewise, consuming a request wakes a client that is blocked in `recv`, as Linux's own is. While few requests are in flight,
//! they are therefore only peeked, and consumed after the next reply. See `journal/small-requests.md`.

use std::io::{self, ErrorKind, IoSlice, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

/// A backlog ends after this many writes in a row that did not block, so a stream of large replies registers once.
const BACKLOG_WRITE_COUNT: u32 = 64;
/// With the default of 208 KiB, the gateway and the client take turns within each large reply. `net.core.wmem_max` caps it.
const SEND_BUFFER_BYTES: usize = 1 << 20;
/// Three writes of 4 KiB. Peeked input occupies the client's send buffer, and each further peek copies it again.
const MAX_PEEKED_BYTES: usize = 16 << 10;
/// With more requests in flight, the client is seldom asleep.
const MAX_PEEKED_REQUEST_COUNT: usize = 8;

pub(crate) struct ClientSocket {
    stream: Arc<UnixStream>,
    /// `None` after a failed registration.
    registration: Option<AsyncFd<Arc<UnixStream>>>,
    /// The writes until the backlog ends. `registration` includes writability unless this is zero.
    backlog_write_count: u32,
    /// Set when [`Self::poll_hangup`] has cleared the readiness of input that is still unread.
    has_unread_input: bool,
    input: InputReader,
}

#[derive(Default)]
struct InputReader {
    is_peeking: bool,
    /// The socket's input starts with this many bytes that have been returned already.
    peeked_bytes: usize,
}

impl ClientSocket {
    pub fn new(stream: tokio::net::UnixStream) -> io::Result<Self> {
        let stream = Arc::new(stream.into_std()?);
        // A failure costs only speed.
        let _ = rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES);
        let mut socket = Self {
            stream,
            registration: None,
            backlog_write_count: 0,
            has_unread_input: false,
            input: InputReader::default(),
        };
        socket.register_interest(Interest::READABLE)?;
        Ok(socket)
    }

    pub fn share_stream(&self) -> Arc<UnixStream> {
        self.stream.clone()
    }

    /// Must follow each series of reads. A count of zero must precede any other use of the descriptor.
    pub fn set_in_flight_count(&mut self, request_count: usize) -> io::Result<()> {
        self.input.is_peeking = request_count <= MAX_PEEKED_REQUEST_COUNT && self.backlog_write_count == 0;
        if self.input.is_peeking && request_count > 0 { Ok(()) } else { self.input.consume_peeked_bytes(&self.stream) }
    }

    /// Whether the client has closed its end, even if some of its input is unread.
    pub fn is_peer_closed(&self) -> io::Result<bool> {
        let mut descriptors = [PollFd::new(self, PollFlags::empty())];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))?;
        Ok(descriptors[0].revents().contains(PollFlags::HUP))
    }

    /// Ready once the client has ended its output, even if some of that is unread.
    pub fn poll_hangup(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            let mut guard = ready!(self.get_registration()?.poll_read_ready(context))?;
            if guard.ready().is_read_closed() {
                return Poll::Ready(Ok(()));
            }
            guard.clear_ready();
            // The input may have arrived since the task's last read was pending.
            if !std::mem::replace(&mut self.has_unread_input, true) {
                context.waker().wake_by_ref();
            }
        }
    }

    /// Drops the registered wakers. The new registration reports the socket's current readiness.
    fn register_interest(&mut self, interest: Interest) -> io::Result<()> {
        // A descriptor can be in an epoll set only once.
        self.registration = None;
        // SAFETY: a `UnixStream` owns its descriptor and never replaces it.
        self.registration = Some(unsafe { AsyncFd::register_with_interest(self.stream.clone(), interest) }?);
        Ok(())
    }

    fn get_registration(&self) -> io::Result<&AsyncFd<Arc<UnixStream>>> {
        Ok(self.registration.as_ref().ok_or(ErrorKind::NotConnected)?)
    }

    fn poll_backlogged_write(&mut self, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let written_bytes = loop {
            let mut guard = ready!(self.get_registration()?.poll_write_ready(context))?;
            if let Ok(result) = guard.try_io(|_| (&*self.stream).write_vectored(slices)) {
                break result?;
            }
        };
        self.backlog_write_count -= 1;
        if self.backlog_write_count == 0 {
            self.register_interest(Interest::READABLE)?;
            // The task may also wait for input.
            context.waker().wake_by_ref();
        }
        Poll::Ready(Ok(written_bytes))
    }
}

impl AsFd for ClientSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, registration, has_unread_input, input, .. } = self.get_mut();
        if std::mem::take(has_unread_input) {
            match input.read_bytes(stream, buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(|is_drained| *has_unread_input = !is_drained)),
            }
        }
        loop {
            let mut guard = ready!(registration.as_ref().ok_or(ErrorKind::NotConnected)?.poll_read_ready(context))?;
            let Ok(result) = guard.try_io(|_| input.read_bytes(stream, buffer)) else { continue };
            if result? {
                guard.clear_ready();
            }
            return Poll::Ready(Ok(()));
        }
    }
}

impl InputReader {
    /// Returns whether the read was short. It has then drained the socket, so no second system call need confirm that.
    fn read_bytes(&mut self, stream: &UnixStream, buffer: &mut ReadBuf) -> io::Result<bool> {
        if self.is_peeking {
            let mut scratch = [MaybeUninit::uninit(); MAX_PEEKED_BYTES];
            let ((input, free_space), _) = recv(stream, &mut scratch, RecvFlags::PEEK)?;
            let new_input = input.get(self.peeked_bytes..).unwrap_or_default();
            if !free_space.is_empty() && (1..buffer.remaining()).contains(&new_input.len()) {
                buffer.put_slice(new_input);
                self.peeked_bytes = input.len();
                return Ok(true);
            }
            self.is_peeking = false;
        }
        self.consume_peeked_bytes(stream)?;
        // SAFETY: `read` only initializes bytes.
        let read_bytes = rustix::io::read(stream, unsafe { buffer.unfilled_mut() })?.0.len();
        // SAFETY: `read` has initialized `read_bytes` of the unfilled part.
        unsafe { buffer.assume_init(read_bytes) };
        buffer.advance(read_bytes);
        Ok(read_bytes > 0 && buffer.remaining() > 0)
    }

    fn consume_peeked_bytes(&mut self, stream: &UnixStream) -> io::Result<()> {
        while self.peeked_bytes > 0 {
            let mut scratch = [MaybeUninit::uninit(); MAX_PEEKED_BYTES];
            match rustix::io::read(stream, &mut scratch[..self.peeked_bytes])?.0.len() {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                read_bytes => self.peeked_bytes -= read_bytes,
            }
        }
        Ok(())
    }
}

/// Must be polled by the task that reads.
impl AsyncWrite for ClientSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.backlog_write_count == 0 {
            match (&*self.stream).write_vectored(slices) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => {
                    let (written_bytes, Self { input, stream, .. }) = (result?, &mut *self);
                    return Poll::Ready(input.consume_peeked_bytes(stream).map(|()| written_bytes));
                }
            }
            self.register_interest(Interest::READABLE | Interest::WRITABLE)?;
            self.backlog_write_count = BACKLOG_WRITE_COUNT;
            context.waker().wake_by_ref();
        }
        let result = self.poll_backlogged_write(context, slices);
        if result.is_pending() {
            self.backlog_write_count = BACKLOG_WRITE_COUNT;
        }
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.stream.shutdown(std::net::Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn return_peeked_input_once_and_consume_it_after_a_reply() {
        let (stream, mut client) = tokio::net::UnixStream::pair().unwrap();
        let mut socket = ClientSocket::new(stream).unwrap();
        let random = &mut StdRng::seed_from_u64(1);
        let mut peek_count = 0;
        for step in 0..2000 {
            socket.set_in_flight_count(random.random_range(0..=MAX_PEEKED_REQUEST_COUNT + 1)).unwrap();
            let max_length = 1 << random.random_range(1..16);
            let mut expected = vec![0; random.random_range(1..max_length)];
            random.fill_bytes(&mut expected);
            client.write_all(&expected).await.unwrap();
            let mut received = Vec::new();
            while received.len() < expected.len() {
                received.reserve_exact(random.random_range(1..2 * MAX_PEEKED_BYTES));
                socket.read_buf(&mut received).await.unwrap();
            }
            assert!(received == expected, "step={step}");
            peek_count += usize::from(socket.input.peeked_bytes > 0);
            match random.random_range(0..4) {
                0 => socket.set_in_flight_count(0).unwrap(),
                1 => _ = tokio::try_join!(socket.write_u8(1), client.read_u8()).unwrap(),
                _ => continue,
            }
            assert_eq!(rustix::io::ioctl_fionread(&socket), Ok(0), "step={step}");
        }
        assert!(peek_count > 1000, "peek_count={peek_count}");
        drop(client);
        assert_eq!(socket.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }

    #[tokio::test]
    async fn await_writability_only_during_a_backlog() {
        let (stream, mut client) = tokio::net::UnixStream::pair().unwrap();
        let mut socket = ClientSocket::new(stream).unwrap();
        let expected = Vec::from_iter((0..8_000_000_u32).map(|index| (index % 251) as u8));
        for _ in 0..2 {
            let mut received = vec![0; expected.len()];
            // Input that precedes a new registration must stay readable.
            client.write_u8(7).await.unwrap();
            tokio::try_join!(socket.write_all(&expected), client.read_exact(&mut received)).unwrap();
            assert!(received == expected);
            assert_ne!(socket.backlog_write_count, 0);
            for index in 0..BACKLOG_WRITE_COUNT {
                socket.write_u32(index).await.unwrap();
                assert_eq!(client.read_u32().await.unwrap(), index);
            }
            assert_eq!(socket.backlog_write_count, 0);
            assert_eq!(socket.read_u8().await.unwrap(), 7);
        }
        drop(client);
        assert_eq!(socket.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
}
