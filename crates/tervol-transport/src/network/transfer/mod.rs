//! The socket I/O, encryption and framing of one connection, on the node's thread or on a transfer thread.

mod offload;
mod policy;
mod threads;

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use tervol_protocol::{ClusterVersion, Lane, Message};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;

use self::offload::OffloadedStream;
use self::policy::{Move, OffloadPolicy};
use self::threads::lease_thread;
use super::frame::FrameDecoder;
use super::polling::PollingState;
use super::send::{Sender, SharedQueue};
use crate::tls::TlsStream;

/// Must be dropped after an error.
struct FrameStream {
    tls: TlsStream,
    decoder: FrameDecoder,
    sender: Sender,
}

impl FrameStream {
    /// Moves the socket and the timer to the reactor of the calling thread.
    fn bind_to_current_runtime(mut self: Box<Self>) -> io::Result<Box<Self>> {
        self.tls.socket = TcpStream::from_std(self.tls.socket.into_std()?)?;
        self.sender.cancel_timer();
        Ok(self)
    }

    /// Returns the count of bytes read. After less than `buffer.len()`, further input wakes `context`.
    fn read_frames(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
        frames: &mut Vec<Message>,
    ) -> io::Result<usize> {
        let mut decode_plaintext = |data: &[u8]| {
            self.decoder.decode(data, frames).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
        };
        // The handshake may have decrypted more than the hello.
        decode_plaintext(&std::mem::take(&mut self.tls.plaintext))?;
        let mut read_bytes = 0;
        // A short read clears tokio's readiness, so the next poll registers the waker without a system call.
        while read_bytes < buffer.len() {
            let mut ciphertext = ReadBuf::new(&mut buffer[read_bytes..]);
            if Pin::new(&mut self.tls.socket).poll_read(context, &mut ciphertext)?.is_pending() {
                break;
            }
            if ciphertext.filled().is_empty() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            read_bytes += ciphertext.filled().len();
            self.tls.records.open_records(ciphertext.filled_mut(), &mut decode_plaintext)?;
        }
        Ok(read_bytes)
    }

    fn poll_send(&mut self, context: &mut Context, queue: &SharedQueue, limit_bytes: usize) -> Poll<io::Result<usize>> {
        self.sender.poll_send(context, &mut self.tls, queue, limit_bytes)
    }
}

enum Location {
    Local(Box<FrameStream>),
    Offloaded(OffloadedStream),
    /// Only within [`Transfer::offload_if_busy`].
    Moving,
}

/// Must be dropped after an error. Dropping it resets the connection.
pub(crate) struct Transfer {
    location: Location,
    policy: OffloadPolicy,
    /// `None` if the connection's threads never poll.
    polling: Option<Arc<PollingState>>,
}

impl Transfer {
    pub fn new(tls: TlsStream, lane: Lane, version: ClusterVersion, polling: Option<Arc<PollingState>>) -> Self {
        // The kernel then discards unsent data instead of delivering it after a partition.
        let _ = socket2::SockRef::from(&tls.socket).set_linger(Some(std::time::Duration::ZERO));
        let stream = FrameStream { sender: Sender::new(&tls.socket), decoder: FrameDecoder::new(version), tls };
        Self {
            location: Location::Local(Box::new(stream)),
            policy: OffloadPolicy::new(lane, Instant::now()),
            polling: polling.filter(|_| lane == Lane::Foreground),
        }
    }

    pub fn get_socket(&self) -> BorrowedFd<'_> {
        match &self.location {
            Location::Local(stream) => stream.tls.socket.as_fd(),
            Location::Offloaded(stream) => stream.get_socket(),
            Location::Moving => unreachable!("a move does not fail"),
        }
    }

    pub fn is_offloaded(&self) -> bool {
        matches!(self.location, Location::Offloaded(_))
    }

    pub fn has_unsent_bytes(&self) -> bool {
        matches!(&self.location, Location::Local(stream) if !stream.tls.records.output.get_bytes().is_empty())
    }

    pub fn record_queued_message(&mut self, message: &Message) {
        if matches!(self.location, Location::Local(_)) {
            self.policy.record_message(message);
        }
    }

    /// A transfer thread would add two wake-ups to each request of a guest that waits for every reply.
    pub fn record_serial_message(&mut self) {
        self.policy.has_serial_message = true;
    }

    /// Returns the count of bytes read. After less than `buffer.len()`, further input wakes `context`.
    pub fn read_frames(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
        frames: &mut Vec<Message>,
    ) -> io::Result<usize> {
        if let Location::Offloaded(stream) = &mut self.location {
            let (read_bytes, returned_stream) = stream.take_frames(context, buffer.len(), frames)?;
            if let Some(stream) = returned_stream {
                self.location = Location::Local(stream.bind_to_current_runtime()?);
                context.waker().wake_by_ref();
            }
            return Ok(read_bytes);
        }
        let Location::Local(stream) = &mut self.location else { unreachable!("a move does not fail") };
        let start_time = Instant::now();
        let initial_frame_count = frames.len();
        let read_bytes = stream.read_frames(context, buffer, frames)?;
        frames[initial_frame_count..].iter().for_each(|message| self.policy.record_message(message));
        self.offload_if_busy(context, start_time, read_bytes);
        Ok(read_bytes)
    }

    /// Returns the count of bytes written. `queue` must be the same in all calls.
    pub fn poll_send(
        &mut self,
        context: &mut Context,
        queue: &SharedQueue,
        limit_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if let Location::Offloaded(stream) = &self.location {
            stream.request_send(queue);
            return Poll::Pending;
        }
        let Location::Local(stream) = &mut self.location else { unreachable!("a move does not fail") };
        let start_time = Instant::now();
        let written_bytes = std::task::ready!(stream.poll_send(context, queue, limit_bytes))?;
        self.offload_if_busy(context, start_time, written_bytes);
        Poll::Ready(Ok(written_bytes))
    }

    /// The local stream has transferred `byte_count` bytes since `start_time`.
    fn offload_if_busy(&mut self, context: &mut Context, start_time: Instant, byte_count: usize) {
        let saturation_rate = self.polling.as_ref().and_then(|polling| polling.find_saturation_rate());
        if let Some(Move { reason, min_bytes_per_second }) =
            self.policy.record_transfer(start_time..Instant::now(), byte_count, saturation_rate)
            && let Some(lease) = lease_thread(reason)
            && let Ok(socket) = self.get_socket().try_clone_to_owned()
            && let Location::Local(stream) = std::mem::replace(&mut self.location, Location::Moving)
        {
            self.location = Location::Offloaded(OffloadedStream::start(
                lease,
                stream,
                socket,
                min_bytes_per_second,
                self.polling.clone(),
            ));
            context.waker().wake_by_ref();
        }
    }
}
