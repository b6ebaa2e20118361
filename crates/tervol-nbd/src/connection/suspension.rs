//! Stops a connection at any point, so that this or another process can continue it.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use tokio::net::UnixStream;
use tokio::sync::watch;

use super::peer_check::PeerCheck;
use super::{ConnectionError, OpenExport, StartedRequest, Transmission, negotiate_export};
use crate::handshake::Handshake;
use crate::memory::Direction;
use crate::reply::EvictedRange;
use crate::request::{Header, InvalidWrite};
use crate::socket::ClientSocket;
use crate::wire::Negotiated;
use crate::{Backend, CommandError, CommandOutput, Export};

/// No event reports that a client has closed a socket whose output it had already ended.
const HANGUP_CHECK_INTERVAL: Duration = Duration::from_millis(100);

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
    #[n(3)]
    requests: UnansweredRequests,
}

#[derive(Encode, Decode)]
struct UnansweredRequests {
    /// The tag, the header and the `context_index` of each.
    #[n(0)]
    in_flight: Vec<(usize, Header, usize)>,
    #[n(1)]
    evicted_ranges: Vec<EvictedRange>,
    #[n(2)]
    invalid_write: Option<InvalidWrite>,
    #[n(3)]
    is_disconnecting: bool,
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

/// A connection in the transmission phase that no task serves. Its commands stay in flight.
pub struct IdleConnection<E> {
    transmission: Transmission<ClientSocket, E>,
}

impl<E: Export> IdleConnection<E> {
    /// Submits the commands in flight again, except for mutations. Repeating one could undo a later one, so `export` must
    /// continue them and complete them under their tags.
    pub fn restore(socket: OwnedFd, export: E, state: ConnectionState) -> io::Result<Self> {
        let memory = export.get_memory();
        let export = OpenExport { export, negotiated: state.negotiated, input: Bytes::from(state.input).into() };
        let mut connection = Self::new(socket, export)?;
        let (transmission, requests) = (&mut connection.transmission, state.requests);
        transmission.memory_bytes[Direction::Read as usize] =
            transmission.replies.restore_output(state.output.into(), requests.evicted_ranges, &memory);
        transmission.parser.restore_invalid_write(requests.invalid_write);
        transmission.is_disconnecting = requests.is_disconnecting;
        let restore_request = |(tag, header, context_index): (usize, Header, usize)| {
            let (negotiated, mut reservation) = (transmission.parser.get_negotiated(), None);
            if header.is_read() {
                transmission.waiting_reads.tags.push_back(tag);
            } else if let Some(command) = header.build_repeated_command(negotiated, context_index) {
                transmission.export.submit_command(tag, command);
            } else {
                transmission.memory_bytes[Direction::Write as usize] += header.get_memory_bytes();
                reservation = Some(memory.force_write_reservation(header.get_memory_bytes() as u32));
            }
            (tag, StartedRequest { header, context_index, reservation })
        };
        transmission.in_flight = requests.in_flight.into_iter().map(restore_request).collect();
        transmission.start_reads(&mut Context::from_waker(Waker::noop()));
        Ok(connection)
    }

    /// Queues the reply to a command without output that has completed since the suspension. Calls only [`Export::count_request`].
    pub fn complete_command(&mut self, tag: usize, result: Result<(), CommandError>) {
        self.transmission.complete_command(tag, result.map(|()| CommandOutput::Done));
    }

    fn new(socket: OwnedFd, OpenExport { export, negotiated, input }: OpenExport<E>) -> io::Result<Self> {
        let runtime = export.get_runtime();
        let _runtime_guard = runtime.enter();
        let stream = ClientSocket::new(UnixStream::from_std(socket.into())?)?;
        let peer_check = PeerCheck::new(stream.share_stream());
        Ok(Self { transmission: Transmission::new(stream, peer_check, export, negotiated, input) })
    }

    pub fn get_socket(&self) -> BorrowedFd<'_> {
        self.transmission.stream.as_fd()
    }

    pub fn get_export(&self) -> &E {
        &self.transmission.export
    }

    /// Saves the waiting reads as input where the parser can take them again, because release 0.3.1 starts every restored request at once.
    pub fn save_state(&self) -> ConnectionState {
        let Transmission { parser, replies, in_flight, waiting_reads, is_disconnecting, .. } = &self.transmission;
        let (mut read_input, mut input_tags) = (BytesMut::new(), BTreeSet::new());
        if !is_disconnecting && parser.find_invalid_write().is_none() {
            for &tag in waiting_reads.tags.iter().filter(|tag| in_flight[**tag].context_index == 0) {
                in_flight[tag].header.encode_request(&mut read_input);
                input_tags.insert(tag);
            }
        }
        let (output, evicted_ranges) = replies.copy_output();
        ConnectionState {
            negotiated: parser.get_negotiated().clone(),
            input: SavedBytes(vec![read_input.freeze(), parser.copy_input()]),
            output: SavedBytes(output),
            requests: UnansweredRequests {
                in_flight: in_flight
                    .iter()
                    .filter(|(tag, _)| !input_tags.contains(tag))
                    .map(|(tag, request)| (tag, request.header, request.context_index))
                    .collect(),
                evicted_ranges,
                invalid_write: parser.find_invalid_write(),
                is_disconnecting: *is_disconnecting,
            },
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

    /// Serves requests until `suspension` is true. Returns `None` if the client disconnected.
    pub(crate) async fn serve_requests(
        mut self,
        mut suspension: watch::Receiver<bool>,
    ) -> Result<Option<Self>, ConnectionError> {
        let result = tokio::select! {
            biased;
            result = suspension.wait_for(|is_suspended| *is_suspended) => Ok(result.is_ok()),
            result = self.serve_until_closed() => result.map(|()| false),
        };
        // Otherwise the next process would execute the peeked requests again, and a close would reset the connection.
        let consumption = self.transmission.stream.set_in_flight_count(0);
        let result = consumption.map_err(ConnectionError::from).and(result);
        // An error of this process, such as ENOMEM, closes the connection of a client that will reconnect.
        if matches!(&result, Err(ConnectionError::Io(error)) if !matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset))
        {
            self.get_export().mark_client_unreachable();
        }
        Ok(result?.then_some(self))
    }

    async fn serve_until_closed(&mut self) -> Result<(), ConnectionError> {
        let mut hangup_checks = tokio::time::interval(HANGUP_CHECK_INTERVAL);
        hangup_checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let transmission = &mut self.transmission;
        // Requests that waited during a suspension could overwrite the writes of the client's next connection.
        if transmission.stream.is_peer_closed()? {
            return Ok(());
        }
        poll_fn(|context| {
            if transmission.poll_until_closed(context)?.is_ready() {
                return Poll::Ready(Ok(()));
            }
            transmission.stream.set_in_flight_count(transmission.in_flight.len())?;
            let has_requests = transmission.get_request_count() > 0 || transmission.admission.is_waiting();
            // A connection is not read under backpressure, but a client that has exited must give up its right to write.
            if has_requests && transmission.stream.poll_hangup(context)?.is_ready() {
                while hangup_checks.poll_tick(context).is_ready() {}
                if transmission.stream.is_peer_closed()? {
                    return Poll::Ready(Ok(()));
                }
            }
            Poll::Pending
        })
        .await
    }
}
