//! Drives one connection through the handshake and the transmission phase.

mod admission;
mod eviction;
mod payload_timer;
pub(crate) mod peer_check;
mod reads;
pub(crate) mod suspension;

use std::future::poll_fn;
use std::io;
use std::io::IoSlice;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use self::admission::Admission;
use self::eviction::{Eviction, REREAD_TAG};
use self::payload_timer::PayloadTimer;
use self::peer_check::{PeerCheck, PeerSocket};
use self::reads::WaitingReads;
use crate::context::ContextQuery;
use crate::handshake::{Handshake, Step};
use crate::memory::{Direction, MAX_PAYLOAD_BYTES, Reservation};
use crate::reply::ReplyQueue;
use crate::request::{Header, Request, RequestParser};
use crate::wire::{Negotiated, ProtocolError};
use crate::{Backend, Bitmap, Command, CommandError, CommandOutput, CommandResult, ErrorCode, Export, ExportError};

/// The time that a client has to read one option's replies and send the next option.
const OPTION_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection is not read while this many requests are in flight or have unsent replies.
pub const MAX_CONNECTION_REQUESTS: usize = 1024;
/// Nor while its writes hold more than this many bytes. Its reads wait at the same limit. The last request admitted can add one more payload.
const MAX_CONNECTION_BYTES: u64 = MAX_PAYLOAD_BYTES as u64;
/// After this many bytes in one direction, the connection yields to other tasks.
const BATCH_BYTES: usize = 512 << 10;
const MAX_WRITE_SLICES: usize = 128;

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    #[error(transparent)]
    Export(#[from] ExportError),
    #[error("the client sent no complete option within timeout={timeout:?}")]
    HandshakeTimeout { timeout: Duration },
    #[error(
        "the client sent no byte of a write's payload within timeout={timeout:?}, while others wait for that write"
    )]
    PayloadTimeout { timeout: Duration },
    #[error("cannot read the evicted data of a reply again at offset={offset}: {message}")]
    Reread { offset: u64, message: String },
}

/// A handshake in which the server has accepted STARTTLS.
pub struct SecuredHandshake(Handshake);

impl SecuredHandshake {
    /// Continues on the TLS session `stream`. Returns `None` if the client left without opening an export.
    pub async fn negotiate_export<B: Backend>(
        self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        backend: &B,
    ) -> Result<Option<OpenExport<B::Export>>, ConnectionError> {
        negotiate_export(stream, self.0, backend).await
    }
}

/// The result of a handshake.
pub struct OpenExport<E> {
    export: E,
    negotiated: Negotiated,
    /// What the client has sent after its last option.
    input: BytesMut,
}

impl<E: Export> OpenExport<E> {
    pub fn get_export(&self) -> &E {
        &self.export
    }

    /// Serves `stream` until the client disconnects. `socket` is the one below it, if there is one.
    pub async fn serve_requests(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        socket: Option<Arc<dyn PeerSocket>>,
    ) -> Result<(), ConnectionError> {
        let peer_check = socket.map(PeerCheck::new).unwrap_or_default();
        let mut transmission = Transmission::new(stream, peer_check, self.export, self.negotiated, self.input);
        poll_fn(|context| transmission.poll_until_closed(context)).await
    }
}

/// Refuses every option until the client requests TLS. Returns `None` if the client leaves instead.
pub async fn await_starttls(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<Option<SecuredHandshake>, ConnectionError> {
    let mut handshake = Handshake::require_tls();
    let mut input = BytesMut::new();
    loop {
        match apply_timeout(exchange_option(stream, &mut input, &mut handshake)).await? {
            Step::Continue => {}
            Step::StartTls => {
                apply_timeout(send_output(stream, &mut handshake)).await?;
                return Ok(Some(SecuredHandshake(handshake)));
            }
            _ => {
                let _ = apply_timeout(send_output(stream, &mut handshake)).await;
                return Ok(None);
            }
        }
    }
}

/// Serves `stream`, without TLS, until the client disconnects. `socket` is the one below it, if there is one.
pub async fn serve_connection(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    socket: Option<Arc<dyn PeerSocket>>,
    backend: &impl Backend,
) -> Result<(), ConnectionError> {
    let Some(export) = negotiate_export(&mut stream, Handshake::new(), backend).await? else { return Ok(()) };
    export.serve_requests(stream, socket).await
}

/// Returns `None` if the client left without opening an export.
async fn negotiate_export<S: AsyncRead + AsyncWrite + Unpin, B: Backend>(
    stream: &mut S,
    mut handshake: Handshake,
    backend: &B,
) -> Result<Option<OpenExport<B::Export>>, ConnectionError> {
    let mut input = BytesMut::new();
    loop {
        match apply_timeout(exchange_option(stream, &mut input, &mut handshake)).await? {
            Step::Continue => {}
            Step::StartTls => unreachable!("only `await_starttls` drives a handshake that requires TLS"),
            Step::Abort => {
                // The client need not wait for the acknowledgment.
                let _ = apply_timeout(send_output(stream, &mut handshake)).await;
                return Ok(None);
            }
            Step::List => handshake.answer_list(backend.list_exports().await),
            Step::FindContexts(query) => {
                let bitmaps = list_bitmaps(backend, &query).await;
                handshake.answer_contexts(query, bitmaps);
            }
            Step::Describe(query) => match backend.describe_export(&query.name).await {
                Ok(size_bytes) => {
                    _ = handshake.answer_export(&query, size_bytes, backend.is_read_only(&query.name), true)
                }
                Err(error) => handshake.refuse_export(&query, &error),
            },
            Step::Open(query) => match backend.open_export(&query.name).await {
                Ok(export) => {
                    let is_read_only = backend.is_read_only(&query.name) || export.is_read_only();
                    if !is_read_only {
                        export.get_memory().wait_for_earlier_writes().await;
                    }
                    let negotiated = handshake.answer_export(
                        &query,
                        export.get_size_bytes(),
                        is_read_only,
                        export.allows_multi_conn(),
                    );
                    apply_timeout(send_output(stream, &mut handshake)).await?;
                    return Ok(Some(OpenExport { export, negotiated, input }));
                }
                Err(error) if query.has_error_reply() => handshake.refuse_export(&query, &error),
                Err(error) => return Err(error.into()),
            },
        }
    }
}

async fn list_bitmaps(backend: &impl Backend, query: &ContextQuery) -> Result<Vec<Bitmap>, ExportError> {
    // A selection applies only if its export is opened, which reports the same errors.
    if query.is_listing {
        backend.describe_export(&query.export_name).await?;
    }
    if query.can_match_bitmap() { backend.list_bitmaps(&query.export_name).await } else { Ok(Vec::new()) }
}

async fn apply_timeout<T>(future: impl Future<Output = Result<T, ConnectionError>>) -> Result<T, ConnectionError> {
    let timeout = OPTION_TIMEOUT;
    tokio::time::timeout(timeout, future).await.map_err(|_| ConnectionError::HandshakeTimeout { timeout })?
}

async fn send_output(stream: &mut (impl AsyncWrite + Unpin), handshake: &mut Handshake) -> Result<(), ConnectionError> {
    stream.write_all(&std::mem::take(&mut handshake.output)).await?;
    Ok(stream.flush().await?)
}

async fn exchange_option<S: AsyncRead + AsyncWrite + Unpin>(
    stream: &mut S,
    input: &mut BytesMut,
    handshake: &mut Handshake,
) -> Result<Step, ConnectionError> {
    send_output(stream, handshake).await?;
    loop {
        if let Some(step) = handshake.parse_step(input)? {
            return Ok(step);
        }
        input.reserve(4096);
        if stream.read_buf(input).await? == 0 {
            return Ok(Step::Abort);
        }
    }
}

struct StartedRequest {
    header: Header,
    /// The index of the context that a BLOCK_STATUS is querying.
    context_index: usize,
    reservation: Option<Reservation>,
}

struct Transmission<S, E> {
    stream: S,
    export: E,
    parser: RequestParser,
    replies: ReplyQueue,
    /// The keys are the commands' tags. Cookies are only echoed, so a client that reuses one harms nothing.
    in_flight: Slab<StartedRequest>,
    /// Those of `in_flight` that have no command yet.
    waiting_reads: WaitingReads,
    admission: Admission,
    /// The memory reserved for the request that is being received.
    reservation: Option<Reservation>,
    payload_timer: PayloadTimer,
    peer_check: PeerCheck,
    /// That of the started requests whose replies are unsent, indexed by [`Direction`].
    memory_bytes: [u64; 2],
    is_disconnecting: bool,
    /// Every further request fails without memory, and whatever the requests in flight.
    is_refusing: bool,
    eviction: Eviction,
}

impl<S: AsyncRead + AsyncWrite + Unpin, E: Export> Transmission<S, E> {
    fn new(stream: S, peer_check: PeerCheck, export: E, negotiated: Negotiated, input: BytesMut) -> Self {
        Self {
            stream,
            admission: Admission::new(export.get_memory()),
            reservation: None,
            payload_timer: PayloadTimer::default(),
            replies: ReplyQueue::new(negotiated.has_structured_replies)
                .with_late_errors(peer_check.is_tcp() && !negotiated.is_read_only)
                .with_immutable_data(export.is_immutable()),
            export,
            peer_check,
            parser: RequestParser::new(negotiated, input),
            in_flight: Slab::new(),
            waiting_reads: WaitingReads::default(),
            memory_bytes: [0; 2],
            is_disconnecting: false,
            is_refusing: false,
            eviction: Eviction::default(),
        }
    }

    fn poll_until_closed(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ConnectionError>> {
        while let Poll::Ready((tag, result)) = self.export.poll_completion(context) {
            self.complete_command(tag, result);
        }
        // Only a successful send ends backpressure, and `PeerCheck` awaits its answer. So the requests that a dead client left in
        // the socket are never executed later, when they could overwrite the writes of its next connection.
        self.send_replies(context)?;
        self.poll_eviction(context)?;
        // A TLS stream buffers what its socket does not take.
        let is_flushed = Pin::new(&mut self.stream).poll_flush(context)?.is_ready();
        let reply_count = self.replies.get_reply_count();
        if self.has_read_backlog() {
            self.start_refusing();
        }
        self.start_reads(context);
        if self.receive_requests(context)?.is_ready() {
            return Poll::Ready(Ok(()));
        }
        if self.replies.get_reply_count() > reply_count {
            context.waker().wake_by_ref();
        }
        // The requests in flight of a superseded client may wait for an unavailable export.
        if self.is_disconnecting
            && self.replies.get_reply_count() == 0
            && is_flushed
            && (self.in_flight.is_empty() || self.must_stay_open())
        {
            Poll::Ready(Ok(()))
        } else {
            Poll::Pending
        }
    }

    fn complete_command(&mut self, tag: usize, result: CommandResult) {
        if tag == REREAD_TAG {
            return self.complete_reread(result);
        }
        let StartedRequest { header, context_index, reservation } = self.in_flight.remove(tag);
        if let Ok(CommandOutput::Allocation(extents)) = &result {
            let negotiated = self.parser.get_negotiated();
            let contexts = &negotiated.contexts;
            self.replies.push_status_chunk(header, contexts, context_index, extents);
            if context_index + 1 < contexts.len() {
                let tag =
                    self.in_flight.insert(StartedRequest { header, context_index: context_index + 1, reservation });
                return self.export.submit_command(tag, header.build_status_command(negotiated, context_index + 1));
            }
        }
        self.export.count_request(header.get_kind(), header.length, result.is_ok());
        self.replies.push_reply(header, result, header.get_memory_bytes(), reservation);
    }

    fn start_command(&mut self, context: &mut Context<'_>, header: Header, mut command: Command) {
        if header.is_read() {
            let tag = self.in_flight.insert(StartedRequest { header, context_index: 0, reservation: None });
            self.waiting_reads.tags.push_back(tag);
            // An earlier read that still waits has registered the waker.
            if self.waiting_reads.tags.len() == 1 {
                self.start_reads(context);
            }
            return;
        }
        let _guard = self.reservation.as_mut().and_then(Reservation::take_waiting_write_guard);
        if let Command::Write { data, .. } = &mut command {
            *data = Reservation::attach_to_data(self.reservation.take(), std::mem::take(data));
        }
        self.memory_bytes[header.get_direction() as usize] += header.get_memory_bytes();
        let request = StartedRequest { header, context_index: 0, reservation: self.reservation.take() };
        self.export.submit_command(self.in_flight.insert(request), command);
    }

    fn get_request_count(&self) -> usize {
        self.in_flight.len() + self.replies.get_reply_count()
    }

    fn send_replies(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let mut batch_bytes = 0;
        while self.replies.has_unsent_bytes() {
            if batch_bytes >= BATCH_BYTES {
                yield_task(context);
                break;
            }
            let mut slices = [IoSlice::new(&[]); MAX_WRITE_SLICES];
            let slice_count = self.replies.fill_slices(&mut slices);
            match Pin::new(&mut self.stream).poll_write_vectored(context, &slices[..slice_count])? {
                Poll::Pending => break,
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(byte_count) => {
                    batch_bytes += byte_count;
                    let [read_bytes, write_bytes] = self.replies.consume_bytes(byte_count);
                    self.memory_bytes[Direction::Read as usize] -= read_bytes;
                    self.memory_bytes[Direction::Write as usize] -= write_bytes;
                    self.admission.record_send();
                }
            }
        }
        Ok(())
    }

    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        pin!(self.stream.read_buf(&mut self.parser.get_receive_buffer())).poll(context)
    }

    fn must_stay_open(&self) -> bool {
        self.peer_check.is_tcp() && self.export.is_superseded()
    }

    /// Ends the backpressure of a superseded connection, and returns whether it has. Its client may have closed it, which only the
    /// end of its input or the reset after a reply shows.
    fn start_refusing(&mut self) -> bool {
        let is_started = !self.is_refusing && self.must_stay_open();
        if is_started {
            self.is_refusing = true;
            self.admission.cancel_wait();
            self.refuse_waiting_reads();
        }
        is_started
    }

    fn is_at_limit(&self) -> bool {
        if self.is_refusing {
            return self.replies.get_reply_count() >= MAX_CONNECTION_REQUESTS;
        }
        self.get_request_count() >= MAX_CONNECTION_REQUESTS
            || self.memory_bytes[Direction::Write as usize] > MAX_CONNECTION_BYTES
    }

    fn check_payload_stall(&mut self, context: &mut Context<'_>) -> Result<(), ConnectionError> {
        let Some(reservation) = &self.reservation else { return Ok(()) };
        let Err(error) = self.payload_timer.check_stall(context, reservation) else { return Ok(()) };
        if !self.must_stay_open() {
            self.export.mark_client_unreachable();
            return Err(error);
        }
        self.parser.discard_payload(CommandError { code: ErrorCode::Io, message: error.to_string() });
        self.reservation = None;
        Ok(())
    }

    /// Ready at the end of the stream. A truncated request is not executed.
    fn receive_requests(&mut self, context: &mut Context<'_>) -> Result<Poll<()>, ConnectionError> {
        let mut batch_bytes = 0;
        // No other connection of the export runs during this call, so one check covers all its mutations.
        let mut has_checked_mutation = false;
        let sent_bytes = self.replies.get_sent_bytes();
        while !self.is_disconnecting {
            if self.is_at_limit() {
                if self.start_refusing() {
                    continue;
                }
                self.peer_check.record_backpressure(sent_bytes);
                break;
            }
            if self.peer_check.poll_acknowledgment(context)?.is_pending() {
                break;
            }
            self.parser.refresh_size(|| self.export.get_size_bytes());
            if let Some(header) = self.parser.peek_valid_header().filter(|_| !self.is_refusing) {
                let is_idle = self.get_request_count() == 0;
                let Poll::Ready(reservation) = self.admission.poll_admission(context, header, is_idle) else {
                    if self.start_refusing() {
                        continue;
                    }
                    self.peer_check.record_backpressure(sent_bytes);
                    break;
                };
                self.reservation = reservation;
            }
            let request = self.parser.parse_request()?;
            if self.is_refusing {
                self.parser.discard_payload(build_refusal());
                self.reservation = None;
            }
            match request {
                Some(Request::Valid(header, _)) if self.is_refusing => {
                    self.replies.push_reply(header, Err(build_refusal()), 0, None)
                }
                Some(Request::Valid(header, command)) => {
                    let is_first_mutation = header.is_mutation() && !std::mem::replace(&mut has_checked_mutation, true);
                    self.peer_check.check_peer(sent_bytes, is_first_mutation && self.export.has_other_clients())?;
                    self.start_command(context, header, command);
                }
                Some(Request::Invalid(header, error)) => self.replies.push_reply(header, Err(error), 0, None),
                Some(Request::Disconnect) => self.is_disconnecting = true,
                None if batch_bytes >= BATCH_BYTES => {
                    yield_task(context);
                    break;
                }
                None => match self.poll_input(context)? {
                    Poll::Pending => {
                        self.check_payload_stall(context)?;
                        break;
                    }
                    Poll::Ready(0) => return Ok(Poll::Ready(())),
                    Poll::Ready(byte_count) => {
                        batch_bytes += byte_count;
                        self.payload_timer.record_receipt();
                    }
                },
            }
        }
        Ok(Poll::Pending)
    }
}

fn build_refusal() -> CommandError {
    CommandError { code: ErrorCode::Io, message: "a later client has superseded this connection".into() }
}

/// Reschedules the task after the runtime has polled its sockets, so that a backlog does not delay other connections.
fn yield_task(context: &mut Context<'_>) {
    let _ = pin!(tokio::task::yield_now()).poll(context);
}
