//! The sending direction of a connection, and the thread that currently serves it.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::task::JoinHandle;

use crate::offload::TransferThreads;
use crate::record::RecordSealer;
use crate::send_pipeline::drain_queue;
use crate::send_queue::SendQueue;

pub(crate) struct FrameWriter {
    pub socket: OwnedWriteHalf,
    pub sealer: RecordSealer,
    /// The part of `sealer.output` that the socket has taken.
    pub sent_bytes: usize,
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
        threads: &TransferThreads,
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
        self.thread_task = Some(thread.spawn(drain_queue(writer, queue.clone(), threads.clone())));
        Poll::Pending
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.thread_task.iter().for_each(JoinHandle::abort);
    }
}
