//! The sending direction of a connection: its queue, and the thread that currently serves it.

use std::collections::VecDeque;

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Instant;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, JoinSet};

use crate::frame::Frame;
use crate::offload::{THREAD_BATCH_BYTES, THREAD_POLL_DURATION, TransferThreads};
use crate::record::RecordSealer;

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

    /// Moves the frames to a new queue, which the transfer thread of a dropped connection cannot reach.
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

/// Encrypts about `limit_bytes` of `queue`, unless ciphertext is pending.
fn seal_frames(sealer: &mut RecordSealer, queue: &SendQueue, limit_bytes: usize) {
    if sealer.output.is_empty() {
        while sealer.get_unsent_bytes() < limit_bytes
            && let Some((frame, frame_bytes)) = queue.pop_frame()
        {
            frame.encode(frame_bytes, sealer);
        }
        sealer.seal_staged_bytes();
    }
}

impl FrameWriter {
    /// Writes a batch with one system call.
    fn poll_write(&mut self, context: &mut Context, queue: &SendQueue, limit_bytes: usize) -> Poll<io::Result<usize>> {
        seal_frames(&mut self.sealer, queue, limit_bytes);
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

    /// While frames are queued behind a batch, `assistant` writes that batch and this thread encrypts the next.
    async fn drain_queue(self: Box<Self>, queue: SendQueue, assistant: Handle) -> io::Result<Box<Self>> {
        let Self { mut socket, mut sealer, mut sent_bytes } = *self;
        let (mut end_time, mut spare_buffer, mut writes) = (Instant::now(), Vec::new(), JoinSet::new());
        loop {
            seal_frames(&mut sealer, &queue, THREAD_BATCH_BYTES);
            let (batch_bytes, start) = (sealer.output.len(), std::mem::take(&mut sent_bytes));
            if batch_bytes == 0 && Instant::now() >= end_time {
                return Ok(Box::new(Self { socket, sealer, sent_bytes }));
            }
            if batch_bytes == 0 {
                std::thread::yield_now();
            } else if queue.get_size_bytes() < THREAD_BATCH_BYTES {
                socket.write_all(&sealer.output[start..]).await?;
                sealer.output.clear();
            } else {
                let batch = std::mem::replace(&mut sealer.output, spare_buffer);
                writes.spawn_on(
                    async move { socket.write_all(&batch[start..]).await.map(|()| (socket, batch)) },
                    &assistant,
                );
                seal_frames(&mut sealer, &queue, THREAD_BATCH_BYTES);
                (socket, spare_buffer) = writes.join_next().await.expect("a write was spawned")??;
                spare_buffer.clear();
            }
            if batch_bytes >= THREAD_BATCH_BYTES {
                end_time = Instant::now() + THREAD_POLL_DURATION;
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

    /// Writes a batch and returns its size, or lets a transfer thread drain `queue`.
    pub fn poll_send(
        &mut self,
        context: &mut Context,
        queue: &SendQueue,
        limit_bytes: usize,
        threads: &mut TransferThreads,
    ) -> Poll<io::Result<usize>> {
        if let Some(task) = &mut self.thread_task {
            self.writer = Some(ready!(Pin::new(task).poll(context))??);
            self.thread_task = None;
        }
        let Some([thread, assistant]) = threads.select_threads(queue.get_size_bytes()) else {
            return self.writer.as_mut().expect("no task has the writer").poll_write(context, queue, limit_bytes);
        };
        // The task is polled only once more frames are queued, so its end does not normally wake this thread.
        let writer = self.writer.take().expect("no task has the writer");
        self.thread_task = Some(thread.spawn(writer.drain_queue(queue.clone(), assistant.clone())));
        Poll::Pending
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.thread_task.iter().for_each(JoinHandle::abort);
    }
}
