//! Drains a send queue on transfer threads.
//!
//! The plaintext is cut into pieces. Threads encrypt their pieces in parallel and take turns at the socket, so that
//! each sends ciphertext that is still in its own cache. See `journal/read-path.md`.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use tokio::io::AsyncWriteExt;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::frame::{Frame, HEADER_BYTES};
use crate::offload::{THREAD_BATCH_BYTES, THREAD_POLL_DURATION, TransferThreads, poll_briefly, yield_thread};
use crate::record::RecordSealer;
use crate::send_queue::SendQueue;
use crate::sender::FrameWriter;

/// A piece takes a remainder up to this size with it, such as the checksums after a payload.
const PIECE_SLACK_BYTES: usize = THREAD_BATCH_BYTES / 4;

/// Bytes of an encoded frame, counted from the start of its header.
struct FramePart {
    frame: Arc<Frame>,
    frame_bytes: usize,
    range: Range<usize>,
}

/// Passes on only the bytes in `range`.
struct RangeWriter<'a> {
    sealer: &'a mut RecordSealer,
    /// Relative to the next byte.
    range: Range<usize>,
}

impl io::Write for RangeWriter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let Range { start, end } = self.range;
        self.sealer.write_plaintext(&data[start.min(data.len())..end.min(data.len())]);
        self.range = start.saturating_sub(data.len())..end.saturating_sub(data.len());
        Ok(data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Piece {
    parts: Vec<FramePart>,
    sealer: RecordSealer,
    /// From the previous piece, and to the next one. The chain keeps the records in order.
    socket_receiver: oneshot::Receiver<OwnedWriteHalf>,
    socket_sender: oneshot::Sender<OwnedWriteHalf>,
}

impl Piece {
    /// Returns the buffer that held the ciphertext.
    async fn send_records(mut self) -> io::Result<Vec<u8>> {
        for FramePart { frame, frame_bytes, range } in self.parts {
            frame.encode(frame_bytes, &mut RangeWriter { sealer: &mut self.sealer, range });
        }
        self.sealer.seal_staged_bytes();
        // The socket is the slowest stage, so it must not wait for this thread to wake.
        poll_briefly(|| !self.socket_receiver.is_empty()).await;
        let mut socket = self.socket_receiver.await.or(Err(ErrorKind::BrokenPipe))?;
        socket.write_all(&self.sealer.output).await?;
        self.socket_sender.send(socket).or(Err(ErrorKind::BrokenPipe))?;
        Ok(self.sealer.output)
    }
}

struct Pipeline {
    queue: SendQueue,
    /// Of the frame that the last piece cut.
    remainder: Option<FramePart>,
    sealer: RecordSealer,
    /// From the last piece.
    socket_receiver: oneshot::Receiver<OwnedWriteHalf>,
    /// Until then, an empty queue is polled for the next frame of a stream.
    end_time: Instant,
}

impl Pipeline {
    fn take_part(&mut self) -> Option<FramePart> {
        self.remainder.take().or_else(|| {
            let (frame, frame_bytes) = self.queue.pop_frame()?;
            Some(FramePart { frame: frame.into(), frame_bytes, range: 0..HEADER_BYTES + frame_bytes })
        })
    }

    /// Takes `buffer` for the ciphertext, unless nothing is left to send.
    fn take_piece(&mut self, buffer: &mut Vec<u8>) -> Option<Piece> {
        let (mut parts, mut free_bytes, mut piece_bytes) = (Vec::new(), THREAD_BATCH_BYTES, 0);
        while free_bytes > 0
            && let Some(mut part) = self.take_part()
        {
            if part.range.len() > free_bytes + PIECE_SLACK_BYTES {
                let end = std::mem::replace(&mut part.range.end, part.range.start + free_bytes);
                self.remainder = Some(FramePart { frame: part.frame.clone(), range: part.range.end..end, ..part });
            }
            (free_bytes, piece_bytes) = (free_bytes.saturating_sub(part.range.len()), piece_bytes + part.range.len());
            parts.push(part);
        }
        if parts.is_empty() {
            return None;
        }
        if free_bytes == 0 {
            self.end_time = Instant::now() + THREAD_POLL_DURATION;
        }
        let (socket_sender, next_receiver) = oneshot::channel();
        let socket_receiver = std::mem::replace(&mut self.socket_receiver, next_receiver);
        let sealer = self.sealer.reserve_records(piece_bytes, std::mem::take(buffer));
        Some(Piece { parts, sealer, socket_receiver, socket_sender })
    }
}

fn lock_pipeline(pipeline: &Mutex<Pipeline>) -> std::sync::MutexGuard<'_, Pipeline> {
    pipeline.lock().expect("no holder of the lock panics")
}

/// Polls between frames, because the scheduler keeps a thread that often sleeps on the core of the one that wakes it.
async fn assist_with_large_frames(pipeline: Arc<Mutex<Pipeline>>) -> io::Result<()> {
    let mut buffer = Vec::new();
    loop {
        let mut piece = None;
        poll_briefly(|| {
            piece = Some(lock_pipeline(&pipeline))
                .filter(|pipeline| pipeline.remainder.is_some())
                .and_then(|mut pipeline| pipeline.take_piece(&mut buffer));
            piece.is_some()
        })
        .await;
        let Some(piece) = piece else { return Ok(()) };
        buffer = piece.send_records().await?;
        tokio::task::yield_now().await;
    }
}

/// Returns `writer` once `queue` has stayed empty for a moment. A second thread assists with large frames.
pub(crate) async fn drain_queue(
    writer: Box<FrameWriter>,
    queue: SendQueue,
    threads: TransferThreads,
) -> io::Result<Box<FrameWriter>> {
    let FrameWriter { mut socket, mut sealer, sent_bytes } = *writer;
    let mut buffer = std::mem::take(&mut sealer.output);
    socket.write_all(&buffer[sent_bytes..]).await?;
    let (socket_sender, socket_receiver) = oneshot::channel();
    socket_sender.send(socket).expect("the receiver exists");
    let pipeline = Pipeline { queue, remainder: None, sealer, socket_receiver, end_time: Instant::now() };
    let (pipeline, mut assistants) = (Arc::new(Mutex::new(pipeline)), JoinSet::new());
    loop {
        if let Some(result) = assistants.try_join_next() {
            result??;
        }
        let (piece, is_frame_cut, end_time) = {
            let mut pipeline = lock_pipeline(&pipeline);
            (pipeline.take_piece(&mut buffer), pipeline.remainder.is_some(), pipeline.end_time)
        };
        if assistants.is_empty()
            && is_frame_cut
            && let Some(thread) = threads.find_idle_thread()
        {
            assistants.spawn_on(assist_with_large_frames(pipeline.clone()), thread);
        }
        match piece {
            Some(piece) => buffer = piece.send_records().await?,
            None if Instant::now() < end_time => yield_thread().await,
            None if assistants.is_empty() => break,
            // The assistant is about to end, or waits for the socket.
            None if Instant::now() < end_time + 2 * THREAD_POLL_DURATION => yield_thread().await,
            None => assistants.join_next().await.expect("an assistant exists")??,
        }
        tokio::task::yield_now().await;
    }
    let pipeline = Arc::into_inner(pipeline).expect("the assistant has ended").into_inner();
    let Pipeline { mut sealer, socket_receiver, .. } = pipeline.expect("no holder of the lock panics");
    buffer.clear();
    sealer.output = buffer;
    let socket = socket_receiver.await.or(Err(ErrorKind::BrokenPipe))?;
    Ok(Box::new(FrameWriter { socket, sealer, sent_bytes: 0 }))
}
