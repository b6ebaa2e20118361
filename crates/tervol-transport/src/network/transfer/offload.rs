//! Runs a connection on a transfer thread until its rate falls. One task has the whole stream, which keeps both directions in
//! order.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::mem::take;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::channel::mpsc;
use futures::task::AtomicWaker;
use futures::{FutureExt, StreamExt};
use tervol_protocol::Message;
use tokio::task::JoinHandle;

use super::FrameStream;
use super::threads::ThreadLease;
use crate::network::polling::{EXIT_SAMPLE_DURATION, PollingState, ReactorPoller, SPARE_CORES};
use crate::network::send::SharedQueue;
use crate::network::wakeups::yield_to_reactor;

/// Limit per direction and turn. The plaintext and the ciphertext of a batch fit in a core's cache.
const BATCH_BYTES: usize = 256 << 10;
/// Replaces it for the small requests of a saturated shard. A guest's queue passes about ten threads, which work in parallel only
/// if it is in as many batches.
const SATURATED_BATCH_BYTES: usize = 64 << 10;
/// The socket is not read while full batches of this size wait for the node's thread.
const MAX_RECEIVED_BYTES: usize = 2 << 20;
/// Bytes that complete no message show only that the peer is alive, so they wake the node's thread at most this often.
const PARTIAL_REPORT_INTERVAL: Duration = Duration::from_millis(5);
/// A thread that is this busy with large requests limits their guest, so it polls on a spare core too.
const MIN_POLLING_BUSY_FRACTION: f64 = 0.7;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH_BYTES]);
    /// For all connections of a transfer thread.
    static POLLER: ReactorPoller = ReactorPoller::start();
}

#[derive(Default)]
struct ReceivedBatch {
    frames: Vec<Message>,
    read_bytes: usize,
}

#[derive(Default)]
struct SendSignal {
    /// Never set for a link's second connection, which only receives.
    queue: OnceLock<SharedQueue>,
    waker: AtomicWaker,
}

/// The handle of the node's thread. Dropping it drops the stream.
pub(super) struct OffloadedStream {
    /// A duplicate, for queries of the connection's state.
    socket: OwnedFd,
    signal: Arc<SendSignal>,
    batches: mpsc::Receiver<ReceivedBatch>,
    task: JoinHandle<io::Result<Box<FrameStream>>>,
}

impl OffloadedStream {
    pub fn start(
        lease: Arc<ThreadLease>,
        stream: Box<FrameStream>,
        socket: OwnedFd,
        min_bytes_per_second: f64,
        polling: Option<Arc<PollingState>>,
    ) -> Self {
        let runtime = lease.runtime.clone();
        let signal = Arc::<SendSignal>::default();
        let batch_bytes = if lease.has_core() { SATURATED_BATCH_BYTES } else { BATCH_BYTES };
        let (batch_sender, batches) = mpsc::channel(MAX_RECEIVED_BYTES / batch_bytes);
        let worker = Worker {
            batch_bytes,
            lease,
            polling,
            busy_duration: Duration::ZERO,
            signal: signal.clone(),
            empty_queue: SharedQueue::default(),
            batch_sender,
            batch: ReceivedBatch::default(),
            report_time: Instant::now(),
            transferred_bytes: 0,
        };
        Self { socket, signal, batches, task: runtime.spawn(worker.run_stream(stream, min_bytes_per_second)) }
    }

    pub fn get_socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// Must follow each addition to `queue`.
    pub fn request_send(&self, queue: &SharedQueue) {
        self.signal.queue.get_or_init(|| queue.clone());
        self.signal.waker.wake();
    }

    /// Returns the count of bytes read, and the stream if the transfer thread has given it back. The stream or its error follows
    /// all frames that the thread has received.
    pub fn take_frames(
        &mut self,
        context: &mut Context,
        limit_bytes: usize,
        frames: &mut Vec<Message>,
    ) -> io::Result<(usize, Option<Box<FrameStream>>)> {
        let mut read_bytes = 0;
        while read_bytes < limit_bytes
            && let Poll::Ready(batch) = self.batches.poll_next_unpin(context)
        {
            let Some(mut batch) = batch else {
                let Poll::Ready(result) = self.task.poll_unpin(context) else { break };
                return Ok((read_bytes, Some(result??)));
            };
            frames.append(&mut batch.frames);
            read_bytes += batch.read_bytes;
        }
        Ok((read_bytes, None))
    }
}

impl Drop for OffloadedStream {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Worker {
    /// Limit per direction and turn.
    batch_bytes: usize,
    lease: Arc<ThreadLease>,
    polling: Option<Arc<PollingState>>,
    signal: Arc<SendSignal>,
    /// The stream may arrive with unsent records, before any `request_send`.
    empty_queue: SharedQueue,
    batch_sender: mpsc::Sender<ReceivedBatch>,
    batch: ReceivedBatch,
    /// When the last batch was passed on.
    report_time: Instant,
    /// In the current `EXIT_SAMPLE_DURATION`.
    transferred_bytes: usize,
    busy_duration: Duration,
}

impl Worker {
    async fn run_stream(mut self, stream: Box<FrameStream>, min_bytes_per_second: f64) -> io::Result<Box<FrameStream>> {
        let mut stream = stream.bind_to_current_runtime()?;
        let has_core = self.lease.has_core();
        let mut should_poll = has_core;
        loop {
            let transfer = poll_fn(|context| {
                self.run_turn(context, &mut stream, should_poll)?;
                Poll::Pending
            });
            if let Ok(result) = tokio::time::timeout(EXIT_SAMPLE_DURATION, transfer).await {
                return result;
            }
            let bytes_per_second = take(&mut self.transferred_bytes) as f64 / EXIT_SAMPLE_DURATION.as_secs_f64();
            let is_shard_saturated = self.polling.as_ref().is_some_and(|polling| polling.is_saturated());
            let must_release_core = has_core && (!is_shard_saturated || SPARE_CORES.is_overcommitted());
            if bytes_per_second < min_bytes_per_second || must_release_core {
                return Ok(stream);
            }
            let busy_fraction = take(&mut self.busy_duration).div_duration_f64(EXIT_SAMPLE_DURATION);
            should_poll = has_core || busy_fraction >= MIN_POLLING_BUSY_FRACTION;
        }
    }

    fn run_turn(&mut self, context: &mut Context, stream: &mut FrameStream, should_poll: bool) -> io::Result<()> {
        let (start_time, previous_bytes) = (Instant::now(), self.transferred_bytes);
        if self.receive_batch(context, stream)? | self.send_batch(context, stream)? {
            yield_to_reactor(context);
        }
        let now = Instant::now();
        self.busy_duration += now - start_time;
        if let Some(polling) = self.polling.as_ref().filter(|_| should_poll && self.transferred_bytes > previous_bytes)
        {
            POLLER.with(|poller| poller.poll_until(now + polling.options.poll_duration, self.lease.has_core()));
        }
        Ok(())
    }

    /// Returns whether more input may be ready. Otherwise, further input or room for it wakes `context`.
    fn receive_batch(&mut self, context: &mut Context, stream: &mut FrameStream) -> io::Result<bool> {
        if self.batch_sender.poll_ready(context).map_err(io::Error::other)?.is_pending() {
            return Ok(false);
        }
        let result = READ_BUFFER.with_borrow_mut(|buffer| {
            stream.read_frames(context, &mut buffer[..self.batch_bytes], &mut self.batch.frames)
        });
        let read_bytes = *result.as_ref().unwrap_or(&0);
        self.batch.read_bytes += read_bytes;
        self.transferred_bytes += read_bytes;
        if !self.batch.frames.is_empty() || read_bytes > 0 && self.report_time.elapsed() >= PARTIAL_REPORT_INTERVAL {
            self.report_time = Instant::now();
            self.batch_sender.start_send(take(&mut self.batch)).map_err(io::Error::other)?;
        }
        Ok(result? == self.batch_bytes)
    }

    /// Returns whether more output may be ready. Otherwise, further output or room for it wakes `context`.
    fn send_batch(&mut self, context: &mut Context, stream: &mut FrameStream) -> io::Result<bool> {
        self.signal.waker.register(context.waker());
        let queue = self.signal.queue.get().unwrap_or(&self.empty_queue);
        let Poll::Ready(written_bytes) = stream.poll_send(context, queue, self.batch_bytes)? else { return Ok(false) };
        self.transferred_bytes += written_bytes;
        Ok(!stream.tls.records.output.get_bytes().is_empty() || !queue.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use tervol_protocol::Lane;

    use super::super::{Location, Transfer};
    use super::*;
    use crate::network::frame::tests::{build_frame, generate_write};
    use crate::network::send::FlowId;

    /// Returns whether `transfer` was local. It returns after each `EXIT_SAMPLE_DURATION`.
    fn force_offload(transfer: &mut Transfer) -> bool {
        let socket = transfer.get_socket().try_clone_to_owned().unwrap();
        let was_local = matches!(transfer.location, Location::Local(_));
        transfer.location = match std::mem::replace(&mut transfer.location, Location::Moving) {
            Location::Local(stream) => Location::Offloaded(OffloadedStream::start(
                ThreadLease::from_current_runtime(None),
                stream,
                socket,
                f64::INFINITY,
                None,
            )),
            location => location,
        };
        was_local
    }

    #[tokio::test]
    async fn return_the_stream_and_the_core_of_a_shard_that_is_not_saturated() {
        static CORES: crate::network::polling::SpareCores = crate::network::polling::SpareCores::new(1);
        let (stream, _peer) = crate::tls::connect_streams().await;
        let mut transfer = Transfer::new(stream, Lane::Foreground, tervol_protocol::ClusterVersion::LATEST, None);
        let socket = transfer.get_socket().try_clone_to_owned().unwrap();
        let Location::Local(stream) = transfer.location else { unreachable!("a new transfer is local") };
        let lease = ThreadLease::from_current_runtime(CORES.claim_spare_core());
        let polling = Some(PollingState::new(crate::PollingOptions {
            poll_duration: Duration::from_micros(500),
            saturation_iops: None,
        }));
        // No rate is below the minimum of zero.
        transfer.location = Location::Offloaded(OffloadedStream::start(lease, stream, socket, 0.0, polling));
        assert!(CORES.claim_spare_core().is_none());
        let wait_for_return = poll_fn(|context| {
            transfer.read_frames(context, &mut [0; 16], &mut Vec::new()).unwrap();
            if matches!(transfer.location, Location::Local(_)) { Poll::Ready(()) } else { Poll::Pending }
        });
        tokio::time::timeout(Duration::from_secs(60), wait_for_return).await.unwrap();
        assert!(CORES.claim_spare_core().is_some());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn keep_the_order_across_moves_and_report_the_reset() {
        let random = &mut StdRng::seed_from_u64(1);
        let streams = <[_; 2]>::from(crate::tls::connect_streams().await);
        let [mut sender, mut receiver] = streams
            .map(|stream| Transfer::new(stream, Lane::Foreground, tervol_protocol::ClusterVersion::LATEST, None));
        let queue = SharedQueue::default();
        let mut buffer = vec![0; 50_000];
        let mut expected = std::collections::VecDeque::new();
        let mut received = Vec::new();
        let mut move_count = 0;
        let exchange = poll_fn(|context| {
            while move_count < 10 && expected.len() < 8 {
                let size_bytes = 1 << random.random_range(0..21);
                let message = generate_write(random, 1, size_bytes);
                queue.lock_queue().push_frame(FlowId::Control, build_frame(&message));
                expected.push_back(message);
            }
            for transfer in [&mut sender, &mut receiver] {
                transfer.record_serial_message();
                move_count += usize::from(random.random_ratio(1, 20) && force_offload(transfer));
            }
            assert_eq!(sender.read_frames(context, &mut buffer, &mut received).unwrap(), 0);
            let has_sent = matches!(sender.poll_send(context, &queue, 70_000).map(Result::unwrap), Poll::Ready(1..));
            if receiver.read_frames(context, &mut buffer, &mut received).unwrap() > 0 || has_sent {
                yield_to_reactor(context);
            }
            assert!(received.drain(..).all(|message| Some(message) == expected.pop_front()));
            if move_count >= 10 && expected.is_empty() { Poll::Ready(()) } else { Poll::Pending }
        });
        tokio::time::timeout(Duration::from_secs(60), exchange).await.unwrap();
        force_offload(&mut sender);
        force_offload(&mut receiver);
        drop(sender);
        let read_error = poll_fn(|context| {
            receiver.read_frames(context, &mut buffer, &mut received).err().map_or(Poll::Pending, Poll::Ready)
        });
        assert_eq!(read_error.await.kind(), io::ErrorKind::ConnectionReset);
    }
}
