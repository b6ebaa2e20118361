//! The receiving direction of a connection, and the thread that currently serves it.

use std::io::{self, ErrorKind, Read};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::frame::{Frame, FrameDecoder};
use crate::offload::{THREAD_BATCH_BYTES, THREAD_POLL_DURATION, TransferThreads};
use crate::record::RecordOpener;

/// A thread stops reading while this many batches wait for the node.
const BATCH_QUEUE_CAPACITY: usize = 8;

/// Large frames that follow each other within this time are a stream that would occupy most of the node's thread.
const MAX_STREAM_INTERVAL: Duration = Duration::from_micros(1500);

struct FrameReader {
    socket: OwnedReadHalf,
    opener: RecordOpener,
    decoder: FrameDecoder,
    /// What the handshake decrypted after the hello.
    early_plaintext: Vec<u8>,
    /// A thread's receive buffer.
    buffer: Vec<u8>,
    /// When the last two large frames started, the later one first.
    large_frame_times: [Option<Instant>; 2],
}

enum ThreadOutput {
    /// Frames, and the count of bytes that were read since the previous ones.
    Batch(Vec<Frame>, usize),
    Done(io::Result<Box<FrameReader>>),
}

fn decode_plaintext(decoder: &mut FrameDecoder, data: &[u8], frames: &mut Vec<Frame>) -> io::Result<()> {
    decoder.decode(data, frames).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}

impl FrameReader {
    fn open_records(&mut self, ciphertext: &mut [u8], frames: &mut Vec<Frame>) -> io::Result<()> {
        if ciphertext.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.opener.open_records(ciphertext, |data| {
            let previous_bytes = self.decoder.get_missing_bytes();
            decode_plaintext(&mut self.decoder, data, frames)?;
            if self.decoder.get_missing_bytes() > previous_bytes.max(THREAD_BATCH_BYTES) {
                self.large_frame_times = [Some(Instant::now()), self.large_frame_times[0]];
            }
            Ok(())
        })
    }

    fn is_streaming(&self) -> bool {
        matches!(self.large_frame_times, [Some(last), Some(previous)] if last - previous < MAX_STREAM_INTERVAL)
    }

    fn read_frames(&mut self, context: &mut Context, buffer: &mut [u8], frames: &mut Vec<Frame>) -> io::Result<usize> {
        decode_plaintext(&mut self.decoder, &std::mem::take(&mut self.early_plaintext), frames)?;
        let mut read_bytes = 0;
        // A short read clears tokio's readiness, so the next poll registers the waker without a system call.
        while read_bytes < buffer.len() {
            let mut ciphertext = ReadBuf::new(&mut buffer[read_bytes..]);
            if Pin::new(&mut self.socket).poll_read(context, &mut ciphertext)?.is_pending() {
                break;
            }
            read_bytes += ciphertext.filled().len();
            self.open_records(ciphertext.filled_mut(), frames)?;
        }
        Ok(read_bytes)
    }

    /// Reads while large frames keep arriving. It bypasses tokio's readiness, which only the node's thread updates.
    async fn read_stream(mut self: Box<Self>, outputs: &mpsc::Sender<ThreadOutput>) -> io::Result<Box<Self>> {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.resize(THREAD_BATCH_BYTES, 0);
        let (mut end_time, mut batch_bytes) = (Instant::now() + THREAD_POLL_DURATION, 0);
        while Instant::now() < end_time {
            let (mut frames, is_in_large_frame) = (Vec::new(), self.decoder.get_missing_bytes() >= THREAD_BATCH_BYTES);
            let result = (&*socket2::SockRef::from(self.socket.as_ref())).read(&mut buffer);
            match result {
                Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::yield_now(),
                result => {
                    let read_bytes = result?;
                    batch_bytes += read_bytes;
                    self.open_records(&mut buffer[..read_bytes], &mut frames)?;
                    if !frames.is_empty() {
                        let _ = outputs.send(ThreadOutput::Batch(frames, std::mem::take(&mut batch_bytes))).await;
                    }
                    if is_in_large_frame {
                        end_time = Instant::now() + THREAD_POLL_DURATION;
                    }
                }
            }
            tokio::task::yield_now().await;
        }
        self.buffer = buffer;
        Ok(self)
    }
}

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
        let reader = FrameReader {
            socket,
            opener,
            decoder: Default::default(),
            early_plaintext,
            buffer: Vec::new(),
            large_frame_times: [None; 2],
        };
        Self { reader: Some(Box::new(reader)), task: None }
    }

    /// Returns how much of a partly received frame the calling thread has yet to read.
    pub fn get_missing_bytes(&self) -> usize {
        self.reader.as_ref().map_or(0, |reader| reader.decoder.get_missing_bytes())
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
        // Only a backlog or a fast stream is worth a thread. On a slow link it would mostly poll.
        let backlog_bytes =
            if own_bytes == buffer.len() || reader.is_streaming() { reader.decoder.get_missing_bytes() } else { 0 };
        if let Some(thread) = threads.and_then(|threads| threads.select_thread(backlog_bytes)) {
            let ((sender, outputs), mut task) = (mpsc::channel(BATCH_QUEUE_CAPACITY), JoinSet::new());
            let reader = self.reader.take().expect("no task has the reader");
            let read = async move { _ = sender.send(ThreadOutput::Done(reader.read_stream(&sender).await)).await };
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
