//! The sending direction of a connection: its queue, and the thread that currently serves it.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::AsyncWrite;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::task::JoinHandle;

use crate::frame::Frame;
use crate::offload::SendThreads;
use crate::record::RecordSealer;

/// A send thread serves its other connections after this many bytes.
const THREAD_BATCH_BYTES: usize = 256 << 10;
/// After a large write, the thread waits this long for the next frame of a stream instead of sleeping.
const THREAD_POLL_DURATION: Duration = Duration::from_micros(300);

#[derive(Default)]
struct QueuedFrames {
    /// Each with its length.
    frames: VecDeque<(Frame, usize)>,
    byte_count: usize,
}

#[derive(Clone, Default)]
pub(crate) struct SendQueue(Arc<Mutex<QueuedFrames>>);

impl SendQueue {
    fn lock_frames(&self) -> MutexGuard<'_, QueuedFrames> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Returns the memory that the queued frames use. It is zero only if there are none.
    pub fn get_size_bytes(&self) -> usize {
        self.lock_frames().byte_count
    }

    /// Returns the new size.
    pub fn push_frame(&self, frame: Frame, frame_bytes: usize) -> usize {
        let mut queue = self.lock_frames();
        queue.frames.push_back((frame, frame_bytes));
        queue.byte_count += frame_bytes + size_of::<Frame>();
        queue.byte_count
    }

    fn pop_frame(&self) -> Option<(Frame, usize)> {
        let mut queue = self.lock_frames();
        let (frame, frame_bytes) = queue.frames.pop_front()?;
        queue.byte_count -= frame_bytes + size_of::<Frame>();
        Some((frame, frame_bytes))
    }

    /// Moves the frames to a new queue, which the send thread of a dropped connection cannot reach.
    pub fn take_frames(&self) -> Self {
        Self(Arc::new(Mutex::new(std::mem::take(&mut self.lock_frames()))))
    }
}

struct FrameWriter {
    socket: OwnedWriteHalf,
    sealer: RecordSealer,
    /// The part of `sealer.output` that the socket has taken.
    sent_bytes: usize,
}

impl FrameWriter {
    /// Encrypts about `limit_bytes` of `queue` unless ciphertext is pending, then writes with one system call.
    fn poll_write(&mut self, context: &mut Context, queue: &SendQueue, limit_bytes: usize) -> Poll<io::Result<usize>> {
        if self.sealer.output.is_empty() {
            while self.sealer.get_unsent_bytes() < limit_bytes
                && let Some((frame, frame_bytes)) = queue.pop_frame()
            {
                frame.encode(frame_bytes, &mut self.sealer);
            }
            self.sealer.seal_staged_bytes();
        }
        // Slack for the last frame and the record overhead, so that a batch of small frames takes one call.
        let unsent = &self.sealer.output[self.sent_bytes..];
        let unsent = &unsent[..unsent.len().min(2 * limit_bytes)];
        if unsent.is_empty() {
            return Poll::Ready(Ok(0));
        }
        let written_bytes = ready!(Pin::new(&mut self.socket).poll_write(context, unsent))?;
        self.sent_bytes += written_bytes;
        if self.sent_bytes == self.sealer.output.len() {
            self.sealer.output.clear();
            self.sent_bytes = 0;
        }
        Poll::Ready(Ok(written_bytes))
    }

    async fn drain_queue(mut self: Box<Self>, queue: SendQueue) -> io::Result<Box<Self>> {
        let mut end_time = Instant::now();
        loop {
            match poll_fn(|context| self.poll_write(context, &queue, THREAD_BATCH_BYTES)).await? {
                0 if Instant::now() >= end_time => return Ok(self),
                0 => std::thread::yield_now(),
                THREAD_BATCH_BYTES.. => end_time = Instant::now() + THREAD_POLL_DURATION,
                _ => {}
            }
            tokio::task::yield_now().await;
        }
    }
}

/// The writer has one owner at a time, which keeps the frames in order. Exactly one field is set.
pub(crate) struct Sender {
    writer: Option<Box<FrameWriter>>,
    thread_task: Option<JoinHandle<io::Result<Box<FrameWriter>>>>,
}

impl Sender {
    pub fn new(socket: OwnedWriteHalf, sealer: RecordSealer) -> Self {
        Self { writer: Some(Box::new(FrameWriter { socket, sealer, sent_bytes: 0 })), thread_task: None }
    }

    /// Returns whether the calling thread has ciphertext left to send.
    pub fn has_unsent_bytes(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| !writer.sealer.output.is_empty())
    }

    /// Writes a batch and returns its size, or lets a send thread drain `queue`.
    pub fn poll_send(
        &mut self,
        context: &mut Context,
        queue: &SendQueue,
        limit_bytes: usize,
        threads: &mut SendThreads,
    ) -> Poll<io::Result<usize>> {
        if let Some(task) = &mut self.thread_task {
            self.writer = Some(ready!(Pin::new(task).poll(context))??);
            self.thread_task = None;
        }
        let Some(thread) = threads.select_thread(queue.get_size_bytes()) else {
            return self.writer.as_mut().expect("no task has the writer").poll_write(context, queue, limit_bytes);
        };
        // The task is polled only once more frames are queued, so its end does not normally wake this thread.
        let writer = self.writer.take().expect("no task has the writer");
        self.thread_task = Some(thread.spawn(writer.drain_queue(queue.clone())));
        Poll::Pending
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.thread_task.iter().for_each(JoinHandle::abort);
    }
}
