//! The framing of vhost-user messages on the socket. Numbers are in the host's byte order.
//!
//! The request handler of the `vhost` crate blocks, cannot delay a reply, and cannot pass its state to another process.

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::task::{Context, Poll};

use bytes::Buf;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendFlags};
use serde::{Deserialize, Serialize};
use vhost::vhost_user::message::{
    FrontendReq, MAX_ATTACHED_FD_ENTRIES, MAX_MSG_SIZE, VhostUserHeaderFlag, VhostUserMsgValidator,
};
use vm_memory::ByteValued;

use crate::ConnectionError;
use crate::descriptors::{AdoptDescriptor, WatchedDescriptor, save_descriptor};

const HEADER_BYTES: usize = 12;
const PROTOCOL_VERSION: u32 = 1;

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub request: FrontendReq,
    pub needs_reply: bool,
    size: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ChannelState {
    socket: RawFd,
    input: Vec<u8>,
    descriptors: Vec<RawFd>,
}

/// Holds at most one request, until it is finished.
pub(crate) struct Channel {
    socket: WatchedDescriptor,
    is_readable: bool,
    input: Vec<u8>,
    descriptors: Vec<OwnedFd>,
}

impl Channel {
    pub fn new(socket: OwnedFd) -> io::Result<Self> {
        let socket = WatchedDescriptor::new(socket)?;
        Ok(Self { socket, is_readable: true, input: Vec::new(), descriptors: Vec::new() })
    }

    /// Returns the same request until [`Self::finish_request`], but notices a disconnect in the meantime.
    pub fn poll_request(&mut self, context: &mut Context<'_>) -> Poll<Result<Header, ConnectionError>> {
        let events = self.socket.take_events(context);
        if events.is_read_closed() {
            return Poll::Ready(Err(ConnectionError::Disconnected));
        }
        self.is_readable |= events.is_readable();
        loop {
            let header = self.input.get(..HEADER_BYTES).map(parse_header).transpose()?;
            let missing_bytes = HEADER_BYTES + header.map_or(0, |header| header.size) - self.input.len();
            if let Some(header) = header.filter(|_| missing_bytes == 0) {
                return Poll::Ready(Ok(header));
            }
            if !self.is_readable {
                return Poll::Pending;
            }
            match receive_bytes(&self.socket, missing_bytes, &mut self.input, &mut self.descriptors) {
                Err(ConnectionError::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.is_readable = false
                }
                result => result?,
            }
        }
    }

    /// Returns the value at `offset` in the request's body.
    pub fn parse_body<T: ByteValued + VhostUserMsgValidator + Default>(
        &self,
        header: Header,
        offset: usize,
    ) -> Result<T, ConnectionError> {
        let mut value = T::default();
        let bytes = self.input[HEADER_BYTES..].get(offset..offset + size_of::<T>());
        value.as_mut_slice().copy_from_slice(bytes.ok_or_else(|| self.build_error(header))?);
        value.is_valid().then_some(value).ok_or_else(|| self.build_error(header))
    }

    /// Returns the request's next file descriptor.
    pub fn take_descriptor(&mut self, header: Header) -> Result<OwnedFd, ConnectionError> {
        if self.descriptors.is_empty() { Err(self.build_error(header)) } else { Ok(self.descriptors.remove(0)) }
    }

    fn build_error(&self, Header { request, size, .. }: Header) -> ConnectionError {
        ConnectionError::MalformedRequest { request, size, descriptor_count: self.descriptors.len() }
    }

    pub fn finish_request(&mut self, header: Header, reply: Option<&[u8]>) -> io::Result<()> {
        self.input.clear();
        self.descriptors.clear();
        let success = 0_u64.to_ne_bytes();
        let Some(body) = reply.or(header.needs_reply.then_some(&success)) else { return Ok(()) };
        send_message(&self.socket, header.request.into(), VhostUserHeaderFlag::REPLY, body)
    }

    pub fn save_state<'a>(&'a self, descriptors: &mut Vec<BorrowedFd<'a>>) -> ChannelState {
        ChannelState {
            socket: save_descriptor(&self.socket, descriptors),
            input: self.input.clone(),
            descriptors: self.descriptors.iter().map(|descriptor| save_descriptor(descriptor, descriptors)).collect(),
        }
    }

    pub fn restore_state(state: ChannelState, adopt_descriptor: AdoptDescriptor) -> io::Result<Self> {
        let descriptors = state.descriptors.into_iter().map(adopt_descriptor).collect::<io::Result<_>>()?;
        Ok(Self { input: state.input, descriptors, ..Self::new(adopt_descriptor(state.socket)?)? })
    }
}

fn parse_header(mut bytes: &[u8]) -> Result<Header, ConnectionError> {
    let [code, flags, size] = std::array::from_fn(|_| bytes.get_u32_ne());
    let is_valid = flags & !VhostUserHeaderFlag::NEED_REPLY.bits() == PROTOCOL_VERSION && size as usize <= MAX_MSG_SIZE;
    let request = FrontendReq::try_from(code).ok().filter(|_| is_valid);
    let request = request.ok_or(ConnectionError::InvalidHeader { code, flags, size })?;
    Ok(Header { request, needs_reply: flags != PROTOCOL_VERSION, size: size as usize })
}

/// Never reads into the next request, whose descriptors would then be taken for this one's.
fn receive_bytes(
    socket: impl AsFd,
    max_bytes: usize,
    input: &mut Vec<u8>,
    descriptors: &mut Vec<OwnedFd>,
) -> Result<(), ConnectionError> {
    let mut buffer = vec![0; max_bytes];
    let mut ancillary_space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_ATTACHED_FD_ENTRIES))];
    let mut ancillary = RecvAncillaryBuffer::new(&mut ancillary_space);
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    let result = rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut buffer)], &mut ancillary, flags);
    let message = result.map_err(io::Error::from)?;
    input.extend(&buffer[..message.bytes]);
    for ancillary_message in ancillary.drain() {
        if let RecvAncillaryMessage::ScmRights(received) = ancillary_message {
            descriptors.extend(received);
        }
    }
    if descriptors.len() > MAX_ATTACHED_FD_ENTRIES || message.flags.contains(ReturnFlags::CTRUNC) {
        return Err(ConnectionError::TooManyDescriptors { max_descriptor_count: MAX_ATTACHED_FD_ENTRIES });
    }
    if message.bytes == 0 { Err(ConnectionError::Disconnected) } else { Ok(()) }
}

/// Fails instead of waiting: the socket is full only if the frontend has left many messages unread.
pub(crate) fn send_message(socket: impl AsFd, code: u32, flags: VhostUserHeaderFlag, body: &[u8]) -> io::Result<()> {
    let header = [code, flags.bits() | PROTOCOL_VERSION, body.len() as u32].map(u32::to_ne_bytes);
    let message = [header.as_flattened(), body].concat();
    let sent_bytes = rustix::net::send(socket, &message, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?;
    if sent_bytes == message.len() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
}
