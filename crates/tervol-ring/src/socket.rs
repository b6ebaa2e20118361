//! One direction of a TCP connection, with one request in flight.

use std::io;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use io_uring::{opcode, squeue, types};

use crate::{IGNORED_TAG, Request, use_ring};

const RECEIVE_BUFFER_BYTES: usize = 256 << 10;

pub struct RingSocket {
    pub stream: Arc<TcpStream>,
    buffer: Vec<u8>,
    request_key: Option<usize>,
}

impl RingSocket {
    pub fn new(stream: Arc<TcpStream>) -> Self {
        Self { stream, buffer: Vec::new(), request_key: None }
    }

    fn start_request(&mut self, entry: squeue::Entry) {
        self.request_key = Some(use_ring(|ring| {
            let key = ring.requests.insert(Request::Pending(None));
            // SAFETY: `buffer` is untouched until the completion, and `drop` passes it to the ring.
            unsafe { ring.push_entry(entry.user_data(key as u64)) };
            key
        }));
    }

    /// Returns `None` if no request was in flight.
    fn poll_request(&mut self, context: &mut Context) -> Poll<io::Result<Option<usize>>> {
        let Some(key) = self.request_key else { return Poll::Ready(Ok(None)) };
        let result = ready!(use_ring(|ring| {
            if let Request::Completed(result) = ring.requests[key] {
                ring.requests.remove(key);
                return Poll::Ready(result);
            }
            ring.requests[key] = Request::Pending(Some(context.waker().clone()));
            Poll::Pending
        }));
        self.request_key = None;
        Poll::Ready(usize::try_from(result).map(Some).map_err(|_| io::Error::from_raw_os_error(-result)))
    }

    /// Passes what has arrived to `consume` and returns its size. The next arrival wakes `context`.
    pub fn receive_bytes(
        &mut self,
        context: &mut Context,
        consume: impl FnOnce(&mut [u8]) -> io::Result<()>,
    ) -> io::Result<usize> {
        let byte_count = match self.poll_request(context)? {
            Poll::Pending => return Ok(0),
            Poll::Ready(Some(0)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Poll::Ready(byte_count) => byte_count.unwrap_or(0),
        };
        self.buffer.resize(RECEIVE_BUFFER_BYTES, 0);
        consume(&mut self.buffer[..byte_count])?;
        let descriptor = types::Fd(self.stream.as_raw_fd());
        let entry = opcode::Recv::new(descriptor, self.buffer.as_mut_ptr(), RECEIVE_BUFFER_BYTES as u32);
        self.start_request(entry.build());
        let _ = self.poll_request(context);
        Ok(byte_count)
    }

    /// Takes all of `data` once the previous send has completed.
    pub fn poll_send(&mut self, context: &mut Context, data: &mut Vec<u8>) -> Poll<io::Result<usize>> {
        if ready!(self.poll_request(context))?.is_some_and(|sent_bytes| sent_bytes < self.buffer.len()) {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        std::mem::swap(&mut self.buffer, data);
        data.clear();
        let entry =
            opcode::Send::new(types::Fd(self.stream.as_raw_fd()), self.buffer.as_ptr(), self.buffer.len() as u32);
        self.start_request(entry.flags(libc::MSG_WAITALL | libc::MSG_NOSIGNAL).build());
        Poll::Ready(Ok(self.buffer.len()))
    }
}

impl Drop for RingSocket {
    fn drop(&mut self) {
        let Some(key) = self.request_key else { return };
        let resources = Box::new((self.stream.clone(), std::mem::take(&mut self.buffer)));
        use_ring(|ring| {
            if let Request::Completed(_) = std::mem::replace(&mut ring.requests[key], Request::Abandoned(resources)) {
                return drop(ring.requests.remove(key));
            }
            // SAFETY: a cancellation refers to no memory.
            unsafe { ring.push_entry(opcode::AsyncCancel::new(key as u64).build().user_data(IGNORED_TAG)) };
        });
    }
}
