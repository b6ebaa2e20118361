//! The receiving direction of a connection, and the thread that currently serves it.

use std::io::{self, ErrorKind};
use std::task::{Context, Poll, ready};

use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::frame::Frame;
use crate::frame_reader::FrameReader;
use crate::offload::TransferThreads;
use crate::receive_pipeline::{ThreadOutput, read_stream};
use crate::record::RecordOpener;

/// A thread stops reading while this many batches wait for the node.
const BATCH_QUEUE_CAPACITY: usize = 8;

struct ReadTask {
    outputs: mpsc::Receiver<ThreadOutput>,
    /// Aborts the task on drop.
    _task: JoinSet<()>,
}

/// The reader has one owner at a time, which keeps the frames in order. Exactly one field is set.
pub(crate) struct Receiver {
    reader: Option<Box<FrameReader>>,
    task: Option<ReadTask>,
}

impl Receiver {
    pub fn new(socket: OwnedReadHalf, opener: RecordOpener, early_plaintext: Vec<u8>) -> Self {
        let reader = FrameReader::new(socket, opener, early_plaintext);
        Self { reader: Some(Box::new(reader)), task: None }
    }

    /// Returns how much of a partly received frame the calling thread has yet to read.
    pub fn get_missing_bytes(&self) -> usize {
        self.reader.as_ref().map_or(0, |reader| reader.opener.decoder.get_missing_bytes())
    }

    /// Returns the count of bytes read. After less than `buffer.len()`, further input wakes `context`.
    pub fn read_frames(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
        frames: &mut Vec<Frame>,
        threads: Option<&TransferThreads>,
    ) -> io::Result<usize> {
        let mut read_bytes = 0;
        if self.poll_task(context, frames, &mut read_bytes)?.is_pending() {
            return Ok(read_bytes);
        }
        let reader = self.reader.as_mut().expect("no task has the reader");
        let own_bytes = reader.read_frames(context, buffer, frames)?;
        let Some(threads) = threads else { return Ok(read_bytes + own_bytes) };
        // Only a backlog or a fast stream is worth a thread. On a slow link it would mostly poll.
        let is_fast = own_bytes == buffer.len() || own_bytes > 0 && threads.is_streaming();
        if let Some(thread) = threads.select_thread(reader.opener.decoder.get_missing_bytes()).filter(|_| is_fast) {
            let ((sender, outputs), mut task) = (mpsc::channel(BATCH_QUEUE_CAPACITY), JoinSet::new());
            let stream =
                read_stream(self.reader.take().expect("no task has the reader"), sender.clone(), threads.clone());
            let read = async move { _ = sender.send(ThreadOutput::Done(stream.await)).await };
            task.spawn_on(read, thread);
            self.task = Some(ReadTask { outputs, _task: task });
        }
        Ok(read_bytes + own_bytes)
    }

    /// Takes the task's frames, and is ready once the calling thread has the reader.
    fn poll_task(
        &mut self,
        context: &mut Context,
        frames: &mut Vec<Frame>,
        read_bytes: &mut usize,
    ) -> Poll<io::Result<()>> {
        for _ in 0..BATCH_QUEUE_CAPACITY {
            let Some(task) = &mut self.task else { return Poll::Ready(Ok(())) };
            match ready!(task.outputs.poll_recv(context)).ok_or(ErrorKind::BrokenPipe)? {
                ThreadOutput::Batch(batch, batch_bytes) => {
                    frames.extend(batch);
                    *read_bytes += batch_bytes;
                }
                ThreadOutput::Done(result) => (self.reader, self.task) = (Some(result?), None),
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}
