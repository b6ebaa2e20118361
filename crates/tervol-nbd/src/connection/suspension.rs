//! Stops a connection between requests, so that this or another process can continue it.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use tokio::net::UnixStream;
use tokio::sync::watch;

use super::{ConnectionError, MAX_CONNECTION_REQUESTS, OpenExport, Transmission, negotiate_export};
use crate::handshake::Handshake;
use crate::socket::ClientSocket;
use crate::wire::Negotiated;
use crate::{Backend, Export};

/// No event reports that a client has closed a socket whose output it had already ended.
const HANGUP_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Running,
    /// Connections start no request, and stop once they have none in flight.
    Draining,
    /// Between attempts to drain. A connection that has missed one runs a single request at a time. That costs it
    /// little, since its queue was slow, and lets it drain quickly the next time.
    Retrying,
}

/// What a process needs besides the socket and the export to continue a connection.
#[derive(Encode, Decode)]
pub struct ConnectionState {
    #[n(0)]
    negotiated: Negotiated,
    /// Received, but not started.
    #[n(1)]
    input: SavedBytes,
    /// Replies, or the remainder of one, that the socket has not taken.
    #[n(2)]
    output: SavedBytes,
}

/// Segments that are encoded as one byte string, without a copy.
struct SavedBytes(Vec<Bytes>);

impl<C> Encode<C> for SavedBytes {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        let writer = encoder.bytes_len(self.0.iter().map(|segment| segment.len() as u64).sum())?.writer_mut();
        self.0.iter().try_for_each(|segment| writer.write_all(segment)).map_err(encode::Error::write)
    }
}

impl<C> Decode<'_, C> for SavedBytes {
    fn decode(decoder: &mut Decoder, _: &mut C) -> Result<Self, decode::Error> {
        Ok(Self(vec![Bytes::copy_from_slice(decoder.bytes()?)]))
    }
}

impl From<SavedBytes> for Bytes {
    fn from(saved: SavedBytes) -> Self {
        match saved.0.as_slice() {
            [segment] => segment.clone(),
            segments => segments.concat().into(),
        }
    }
}

impl ConnectionState {
    pub fn is_read_only(&self) -> bool {
        self.negotiated.is_read_only
    }
}

/// A connection in the transmission phase without a request in flight.
pub struct IdleConnection<E> {
    transmission: Transmission<ClientSocket, E>,
    is_slow: bool,
}

impl<E: Export> IdleConnection<E> {
    pub fn restore(socket: OwnedFd, export: E, state: ConnectionState) -> io::Result<Self> {
        let memory = export.get_memory();
        memory.set_read_only(state.is_read_only());
        let output = memory.reserve_existing_data(state.output.into());
        let export = OpenExport { export, negotiated: state.negotiated, input: Bytes::from(state.input).into() };
        let mut connection = Self::new(socket, export)?;
        connection.transmission.replies.push_encoded_replies(output);
        Ok(connection)
    }

    fn new(socket: OwnedFd, OpenExport { export, negotiated, input }: OpenExport<E>) -> io::Result<Self> {
        let runtime = export.get_runtime();
        let _runtime_guard = runtime.enter();
        let stream = ClientSocket::new(UnixStream::from_std(socket.into())?)?;
        Ok(Self { transmission: Transmission::new(stream, export, negotiated, input), is_slow: false })
    }

    pub fn get_socket(&self) -> BorrowedFd<'_> {
        self.transmission.stream.as_fd()
    }

    pub fn get_export(&self) -> &E {
        &self.transmission.export
    }

    pub fn save_state(&self) -> ConnectionState {
        let Transmission { parser, replies, .. } = &self.transmission;
        ConnectionState {
            negotiated: parser.get_negotiated().clone(),
            input: SavedBytes(vec![parser.copy_input()]),
            output: SavedBytes(replies.copy_output()),
        }
    }

    /// Returns `None` if the client left without opening an export.
    pub(crate) async fn negotiate(
        mut stream: UnixStream,
        backend: &impl Backend<Export = E>,
    ) -> Result<Option<Self>, ConnectionError> {
        let Some(export) = negotiate_export(&mut stream, Handshake::new(), backend).await? else { return Ok(None) };
        Ok(Some(Self::new(stream.into_std()?.into(), export)?))
    }

    /// Serves requests until the connection has drained. Returns `None` if the client disconnected.
    pub(crate) async fn serve_requests(
        mut self,
        phases: watch::Receiver<Phase>,
    ) -> Result<Option<Self>, ConnectionError> {
        let result = self.serve_until_drained(phases).await;
        // An error of this process, such as ENOMEM, closes the connection of a client that will reconnect.
        if matches!(&result, Err(ConnectionError::Io(error)) if !matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset))
        {
            self.get_export().mark_client_unreachable();
        }
        Ok(result?.then_some(self))
    }

    /// Returns false if the client disconnected.
    async fn serve_until_drained(&mut self, mut phases: watch::Receiver<Phase>) -> Result<bool, ConnectionError> {
        let mut hangup_checks = tokio::time::interval(HANGUP_CHECK_INTERVAL);
        hangup_checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let phase = *phases.borrow_and_update();
            self.is_slow &= phase != Phase::Running;
            let transmission = &mut self.transmission;
            // Requests that waited for a new phase or process could overwrite the writes of the client's next connection.
            if transmission.stream.is_peer_closed()? {
                return Ok(false);
            }
            transmission.request_limit = match phase {
                Phase::Draining => 0,
                Phase::Retrying if self.is_slow => 1,
                _ => MAX_CONNECTION_REQUESTS,
            };
            let poll_transmission = poll_fn(|context| {
                if transmission.poll_until_closed(context)?.is_ready() {
                    return Poll::Ready(Ok::<_, ConnectionError>(false));
                }
                let has_requests = transmission.get_request_count() > 0 || transmission.admission.is_waiting();
                // A connection is not read under backpressure, but a client that has exited must give up its right to write.
                if has_requests && transmission.stream.poll_hangup(context)?.is_ready() {
                    while hangup_checks.poll_tick(context).is_ready() {}
                    if transmission.stream.is_peer_closed()? {
                        return Poll::Ready(Ok(false));
                    }
                }
                let is_drained = phase == Phase::Draining
                    && transmission.in_flight.is_empty()
                    && !transmission.is_disconnecting
                    && !transmission.parser.is_discarding();
                if is_drained { Poll::Ready(Ok(true)) } else { Poll::Pending }
            });
            tokio::select! {
                biased;
                result = phases.changed() => match result {
                    Ok(()) => self.is_slow |= phase == Phase::Draining,
                    Err(_) => return Ok(false),
                },
                is_drained = poll_transmission => return is_drained,
            }
        }
    }
}
