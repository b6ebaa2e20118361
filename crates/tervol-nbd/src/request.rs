//! Parses and validates the requests of the transmission phase, sans-I/O.

use bytes::{Buf, BufMut, BytesMut};
use minicbor::{Decode, Encode};

use crate::constants::*;
use crate::context::MAX_SELECTED_CONTEXT_COUNT;
use crate::memory::{Direction, MAX_PAYLOAD_BYTES};
use crate::wire::{Negotiated, ProtocolError};
use crate::{Command, CommandError, ErrorCode, RequestKind};

const REQUEST_HEADER_BYTES: usize = 28;
/// The most that one read from the socket adds to the input buffer.
const INPUT_BUFFER_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Default, Encode, Decode)]
pub(crate) struct Header {
    #[n(0)]
    flags: u16,
    #[n(1)]
    command_type: u16,
    #[n(2)]
    pub cookie: u64,
    #[n(3)]
    pub offset: u64,
    #[n(4)]
    pub length: u32,
}

impl Header {
    /// Appends the bytes that the client has sent for this header.
    pub fn encode_request(&self, output: &mut BytesMut) {
        output.put_u32(REQUEST_MAGIC);
        output.put_u16(self.flags);
        output.put_u16(self.command_type);
        output.put_u64(self.cookie);
        output.put_u64(self.offset);
        output.put_u32(self.length);
    }

    pub fn is_one_extent_requested(&self) -> bool {
        self.flags & FLAG_REQ_ONE != 0
    }

    pub fn is_write(&self) -> bool {
        matches!(self.command_type, CMD_WRITE | CMD_WRITE_ZEROES)
    }

    pub fn get_kind(&self) -> RequestKind {
        match self.command_type {
            CMD_READ => RequestKind::Read,
            CMD_WRITE => RequestKind::Write,
            CMD_TRIM | CMD_WRITE_ZEROES => RequestKind::Discard,
            _ => RequestKind::Other,
        }
    }

    pub fn is_mutation(&self) -> bool {
        self.is_write() || self.command_type == CMD_TRIM
    }

    pub fn get_direction(&self) -> Direction {
        if self.is_mutation() { Direction::Write } else { Direction::Read }
    }

    /// Whether it needs memory only for its reply.
    pub fn is_read(&self) -> bool {
        !self.is_mutation() && self.get_memory_bytes() > 0
    }

    /// Returns the command that executes this valid request again, from `contexts[context_index]`. `None` for a mutation.
    pub fn build_repeated_command(&self, negotiated: &Negotiated, context_index: usize) -> Option<Command> {
        match self.command_type {
            CMD_READ | CMD_FLUSH => Some(build_command(*self, negotiated)),
            CMD_BLOCK_STATUS => Some(self.build_status_command(negotiated, context_index)),
            _ => None,
        }
    }

    /// For a valid BLOCK_STATUS.
    pub fn build_status_command(&self, negotiated: &Negotiated, context_index: usize) -> Command {
        let length =
            if self.flags & FLAG_TO_END == 0 { self.length.into() } else { negotiated.size_bytes - self.offset };
        negotiated.contexts[context_index].build_command(self.offset, length)
    }

    /// Returns an upper estimate of the memory that a valid request holds until its reply is sent.
    pub fn get_memory_bytes(&self) -> u64 {
        u64::from(match self.command_type {
            CMD_READ | CMD_WRITE => self.length,
            CMD_WRITE_ZEROES if self.flags & FLAG_NO_HOLE != 0 => self.length.min(MAX_PAYLOAD_BYTES),
            // Up to six queued parts, without data.
            CMD_TRIM | CMD_WRITE_ZEROES => 2 << 10,
            CMD_BLOCK_STATUS if self.flags & FLAG_TO_END != 0 => MAX_PAYLOAD_BYTES,
            // At worst, every 4 KiB is an extent of 8 bytes in each context.
            CMD_BLOCK_STATUS => (self.length / 512 * MAX_SELECTED_CONTEXT_COUNT as u32).min(MAX_PAYLOAD_BYTES),
            _ => 0,
        })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Request {
    Valid(Header, Command),
    Invalid(Header, CommandError),
    Disconnect,
}

enum State {
    Header,
    /// Each payload has its own allocation, so a slow write pins only its own bytes.
    Payload(Header, BytesMut),
    Discard(InvalidWrite),
}

/// Its payload is skipped, so the next request is still found.
#[derive(Clone, Encode, Decode)]
pub(crate) struct InvalidWrite {
    #[n(0)]
    header: Header,
    #[n(1)]
    error: CommandError,
    #[n(2)]
    remaining_bytes: usize,
}

pub(crate) struct RequestParser {
    negotiated: Negotiated,
    input: BytesMut,
    state: State,
}

impl RequestParser {
    /// `input` holds any bytes that followed the handshake.
    pub fn new(negotiated: Negotiated, input: BytesMut) -> Self {
        Self { negotiated, input, state: State::Header }
    }

    pub fn get_negotiated(&self) -> &Negotiated {
        &self.negotiated
    }

    pub fn find_invalid_write(&self) -> Option<InvalidWrite> {
        if let State::Discard(write) = &self.state { Some(write.clone()) } else { None }
    }

    pub fn restore_invalid_write(&mut self, write: Option<InvalidWrite>) {
        self.state = write.map_or(State::Header, State::Discard);
    }

    /// Fails the write whose payload is being received, and frees that payload.
    pub fn discard_payload(&mut self, error: CommandError) {
        if let State::Payload(header, ref data) = self.state {
            self.state =
                State::Discard(InvalidWrite { header, error, remaining_bytes: header.length as usize - data.len() });
        }
    }

    /// Returns the input with which a new parser continues like this one, after [`Self::restore_invalid_write`].
    pub fn copy_input(&self) -> bytes::Bytes {
        let mut input = BytesMut::new();
        if let State::Payload(header, data) = &self.state {
            header.encode_request(&mut input);
            input.put_slice(data);
        }
        input.put_slice(&self.input);
        input.freeze()
    }

    /// Returns the destination of the next received bytes. Call it only after `parse_request` returned `None`.
    pub fn get_receive_buffer(&mut self) -> impl BufMut {
        match &mut self.state {
            // A long payload is received in place. For a short remainder, one read of several requests is cheaper.
            State::Payload(header, data) if header.length as usize - data.len() >= INPUT_BUFFER_BYTES / 2 => {
                let remaining_bytes = header.length as usize - data.len();
                data.limit(remaining_bytes)
            }
            _ => {
                let free_bytes = INPUT_BUFFER_BYTES - self.input.len();
                self.input.reserve(free_bytes);
                (&mut self.input).limit(free_bytes)
            }
        }
    }

    /// Returns `None` if more input is needed.
    pub fn parse_request(&mut self) -> Result<Option<Request>, ProtocolError> {
        loop {
            match std::mem::replace(&mut self.state, State::Header) {
                State::Header => {
                    let Some(header) = self.decode_header()? else { return Ok(None) };
                    self.input.advance(REQUEST_HEADER_BYTES);
                    self.state = match (header.command_type, self.validate_header(header)) {
                        (CMD_DISC, _) => return Ok(Some(Request::Disconnect)),
                        (CMD_WRITE, Ok(())) => State::Payload(header, BytesMut::with_capacity(header.length as usize)),
                        (CMD_WRITE, Err(error)) => {
                            State::Discard(InvalidWrite { header, error, remaining_bytes: header.length as usize })
                        }
                        (_, Ok(())) => {
                            return Ok(Some(Request::Valid(header, build_command(header, &self.negotiated))));
                        }
                        (_, Err(error)) => return Ok(Some(Request::Invalid(header, error))),
                    };
                }
                State::Payload(header, mut data) => {
                    data.put((&mut self.input).take(header.length as usize - data.len()));
                    if data.len() == header.length as usize {
                        let command = Command::Write { offset: header.offset, data: data.freeze() };
                        return Ok(Some(Request::Valid(header, command)));
                    }
                    self.state = State::Payload(header, data);
                    return Ok(None);
                }
                State::Discard(InvalidWrite { header, error, remaining_bytes }) => {
                    let discarded_bytes = remaining_bytes.min(self.input.len());
                    self.input.advance(discarded_bytes);
                    if discarded_bytes == remaining_bytes {
                        return Ok(Some(Request::Invalid(header, error)));
                    }
                    self.state = State::Discard(InvalidWrite {
                        header,
                        error,
                        remaining_bytes: remaining_bytes - discarded_bytes,
                    });
                    return Ok(None);
                }
            }
        }
    }

    /// Returns the header that the next `parse_request` will take, if it is that of a valid command.
    pub fn peek_valid_header(&self) -> Option<Header> {
        let State::Header = self.state else { return None };
        let header = self.decode_header().ok()??;
        (header.command_type != CMD_DISC && self.validate_header(header).is_ok()).then_some(header)
    }

    /// Calls `get_size_bytes` if the next request passes the known end. Its client may have learned that the export has grown.
    pub fn refresh_size(&mut self, get_size_bytes: impl FnOnce() -> u64) {
        if let Ok(Some(header)) = self.decode_header()
            && header.offset.saturating_add(header.length.into()) > self.negotiated.size_bytes
        {
            self.negotiated.size_bytes = get_size_bytes();
        }
    }

    fn decode_header(&self) -> Result<Option<Header>, ProtocolError> {
        let mut input = &self.input[..];
        if input.len() < REQUEST_HEADER_BYTES {
            return Ok(None);
        }
        let magic = input.get_u32();
        if magic != REQUEST_MAGIC {
            return Err(ProtocolError::InvalidMagic { magic: magic.into(), expected_magic: REQUEST_MAGIC.into() });
        }
        Ok(Some(Header {
            flags: input.get_u16(),
            command_type: input.get_u16(),
            cookie: input.get_u64(),
            offset: input.get_u64(),
            length: input.get_u32(),
        }))
    }

    fn validate_header(&self, header: Header) -> Result<(), CommandError> {
        let Header { flags, command_type, offset, length, .. } = header;
        let Negotiated { size_bytes, is_read_only, has_structured_replies, ref contexts } = self.negotiated;
        let refuse = |code, message| Err(CommandError { code, message });
        // The protocol requires a server to accept FUA on every command.
        let valid_flags = FLAG_FUA
            | match command_type {
                CMD_READ if has_structured_replies => FLAG_DF,
                CMD_READ | CMD_WRITE | CMD_FLUSH | CMD_TRIM | CMD_DISC => 0,
                CMD_WRITE_ZEROES => FLAG_NO_HOLE | FLAG_FAST_ZERO,
                CMD_BLOCK_STATUS if !contexts.is_empty() && is_read_only => FLAG_REQ_ONE | FLAG_TO_END,
                CMD_BLOCK_STATUS if !contexts.is_empty() => FLAG_REQ_ONE,
                _ => return refuse(ErrorCode::Invalid, format!("command={command_type} is unknown or not negotiated")),
            };
        if flags & !valid_flags != 0 {
            return refuse(ErrorCode::Invalid, format!("flags={flags:#x} are not valid for command={command_type}"));
        }
        if is_read_only && matches!(command_type, CMD_WRITE | CMD_TRIM | CMD_WRITE_ZEROES) {
            return refuse(
                ErrorCode::NotPermitted,
                format!("command={command_type} is not permitted on a read-only export"),
            );
        }
        let has_range = !matches!(command_type, CMD_FLUSH | CMD_DISC);
        let is_range_valid = if has_range { length > 0 } else { offset == 0 && length == 0 };
        if !is_range_valid {
            let message = format!("offset={offset} length={length} is not valid for command={command_type}");
            return refuse(ErrorCode::Invalid, message);
        }
        if matches!(command_type, CMD_READ | CMD_WRITE) && length > MAX_PAYLOAD_BYTES {
            let code = if flags & FLAG_DF == 0 { ErrorCode::Invalid } else { ErrorCode::Overflow };
            return refuse(code, format!("length={length} exceeds max_payload_bytes={MAX_PAYLOAD_BYTES}"));
        }
        if offset.checked_add(length.into()).is_none_or(|end| end > size_bytes) {
            let is_write = matches!(command_type, CMD_WRITE | CMD_WRITE_ZEROES);
            let code = if is_write { ErrorCode::NoSpace } else { ErrorCode::Invalid };
            return refuse(code, format!("offset={offset} length={length} exceeds size_bytes={size_bytes}"));
        }
        if flags & FLAG_FAST_ZERO != 0 && flags & FLAG_NO_HOLE != 0 {
            return refuse(ErrorCode::NotSupported, "zeroing with NO_HOLE is no faster than a write".to_owned());
        }
        Ok(())
    }
}

/// `header` is valid and has no payload.
fn build_command(header: Header, negotiated: &Negotiated) -> Command {
    let Header { offset, length, .. } = header;
    match header.command_type {
        CMD_READ => Command::Read { offset, length },
        CMD_FLUSH => Command::Flush,
        CMD_WRITE_ZEROES if header.flags & FLAG_NO_HOLE != 0 => Command::WriteZeros { offset, length },
        CMD_TRIM | CMD_WRITE_ZEROES => Command::Trim { offset, length },
        CMD_BLOCK_STATUS => header.build_status_command(negotiated, 0),
        command_type => unreachable!("command={command_type} passed validation"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_memory_for_mutations_without_payload() {
        for command_type in [CMD_TRIM, CMD_WRITE_ZEROES] {
            let header = Header { command_type, flags: 0, cookie: 0, offset: 0, length: u32::MAX };
            assert!(crate::memory::needs_reservation(header.get_memory_bytes() as u32, false));
        }
    }
}
