//! Receives a stream on transfer threads.
//!
//! One thread reads and decrypts. For large frames it only reads, and a second one decrypts. See `journal/read-path.md`.

use std::io::{self, ErrorKind, Read};
use std::time::Instant;

use tokio::net::tcp::OwnedReadHalf;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::frame::Frame;
use crate::frame_reader::{FrameOpener, FrameReader};
use crate::offload::{THREAD_BATCH_BYTES, THREAD_POLL_DURATION, TransferThreads, poll_briefly, yield_thread};

/// The receive buffers that circulate between two threads.
const BUFFER_COUNT: usize = 4;

pub(crate) enum ThreadOutput {
    /// Frames, and the count of bytes that were read since the previous ones.
    Batch(Vec<Frame>, usize),
    Done(io::Result<Box<FrameReader>>),
}

/// Returns `None` if no input is available. It bypasses tokio's readiness, which only the node's thread updates.
fn read_socket(socket: &OwnedReadHalf, buffer: &mut Vec<u8>) -> io::Result<Option<usize>> {
    buffer.resize(THREAD_BATCH_BYTES, 0);
    match (&*socket2::SockRef::from(socket.as_ref())).read(buffer) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

struct Decryptor {
    opener: FrameOpener,
    outputs: mpsc::Sender<ThreadOutput>,
    unreported_bytes: usize,
}

impl Decryptor {
    fn is_in_large_frame(&self) -> bool {
        self.opener.decoder.get_missing_bytes() >= THREAD_BATCH_BYTES
    }

    /// Returns whether `ciphertext` began or ended in a large frame.
    async fn deliver_frames(&mut self, ciphertext: &mut [u8]) -> io::Result<bool> {
        let (mut frames, was_in_large_frame) = (Vec::new(), self.is_in_large_frame());
        self.unreported_bytes += ciphertext.len();
        self.opener.open_records(ciphertext, &mut frames)?;
        if !frames.is_empty() {
            let _ = self.outputs.send(ThreadOutput::Batch(frames, std::mem::take(&mut self.unreported_bytes))).await;
        }
        Ok(was_in_large_frame || self.is_in_large_frame())
    }

    /// Decrypts on `assistant` while large frames keep arriving.
    async fn read_with_assistant(mut self, socket: &OwnedReadHalf, assistant: &Handle) -> io::Result<Self> {
        let (full_sender, mut full_buffers) = mpsc::channel::<(Vec<u8>, usize)>(BUFFER_COUNT);
        let (empty_sender, mut empty_buffers) = mpsc::channel(BUFFER_COUNT);
        let decrypt_buffers = async move {
            loop {
                poll_briefly(|| !full_buffers.is_empty() || full_buffers.is_closed()).await;
                let Some((mut buffer, length)) = full_buffers.recv().await else { return Ok(self) };
                let is_large = self.deliver_frames(&mut buffer[..length]).await?;
                let _ = empty_sender.send((buffer, is_large)).await;
            }
        };
        let mut task = JoinSet::<io::Result<Self>>::new();
        task.spawn_on(decrypt_buffers, assistant);
        let mut buffers = vec![Vec::new(); BUFFER_COUNT];
        let mut end_time = Instant::now() + THREAD_POLL_DURATION;
        let result = loop {
            if buffers.is_empty() || !empty_buffers.is_empty() {
                poll_briefly(|| !empty_buffers.is_empty()).await;
                // The channel closes after an error, which the task returns.
                let Some((buffer, is_large)) = empty_buffers.recv().await else { break Ok(()) };
                buffers.push(buffer);
                if is_large {
                    end_time = Instant::now() + THREAD_POLL_DURATION;
                }
            }
            if Instant::now() >= end_time {
                break Ok(());
            }
            match read_socket(socket, buffers.last_mut().expect("a buffer was received")) {
                Ok(Some(length)) => _ = full_sender.send((buffers.pop().expect("it was just filled"), length)).await,
                Ok(None) => yield_thread().await,
                Err(error) => break Err(error),
            }
        };
        drop(full_sender);
        let decryptor = task.join_next().await.expect("the task was spawned")??;
        result.map(|()| decryptor)
    }
}

/// Reads while large frames keep arriving.
pub(crate) async fn read_stream(
    reader: Box<FrameReader>,
    outputs: mpsc::Sender<ThreadOutput>,
    threads: TransferThreads,
) -> io::Result<Box<FrameReader>> {
    let FrameReader { socket, opener, early_plaintext } = *reader;
    let (mut decryptor, mut buffer) = (Decryptor { opener, outputs, unreported_bytes: 0 }, Vec::new());
    let mut end_time = Instant::now() + THREAD_POLL_DURATION;
    while Instant::now() < end_time {
        if decryptor.is_in_large_frame()
            && let Some(assistant) = threads.find_idle_thread()
        {
            decryptor = decryptor.read_with_assistant(&socket, assistant).await?;
            break;
        }
        let Some(length) = read_socket(&socket, &mut buffer)? else {
            yield_thread().await;
            continue;
        };
        if decryptor.deliver_frames(&mut buffer[..length]).await? {
            end_time = Instant::now() + THREAD_POLL_DURATION;
        }
        tokio::task::yield_now().await;
    }
    Ok(Box::new(FrameReader { socket, opener: decryptor.opener, early_plaintext }))
}
