//! Fixed newstyle negotiation, sans-I/O.

use bytes::{Buf, BufMut, BytesMut};

use crate::constants::*;
use crate::context::{ContextQuery, MAX_SELECTED_CONTEXT_COUNT, MetaContext};
use crate::memory::MAX_PAYLOAD_BYTES;
use crate::wire::{MAX_STRING_BYTES, Negotiated, ProtocolError, truncate_message};
use crate::{Bitmap, ExportError};

const OPTION_HEADER_BYTES: usize = 16;
/// A longer option is discarded as it arrives.
const MAX_OPTION_BYTES: u32 = 64 << 10;

/// Minimum, preferred and maximum.
const BLOCK_SIZES: [u32; 3] = [1, 4096, MAX_PAYLOAD_BYTES];

/// What the driver must do after one option.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Continue,
    Abort,
    /// Send the output, then perform the TLS handshake.
    StartTls,
    /// Call [`Handshake::answer_list`].
    List,
    /// Call [`Handshake::answer_contexts`].
    FindContexts(ContextQuery),
    /// Call [`Handshake::answer_export`] without opening the export.
    Describe(ExportQuery),
    /// Open the export, then call [`Handshake::answer_export`]. Success ends the handshake.
    Open(ExportQuery),
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct ExportQuery {
    pub name: String,
    option: u32,
    is_name_requested: bool,
}

impl ExportQuery {
    /// EXPORT_NAME has no error reply: the server can only close the connection.
    pub fn has_error_reply(&self) -> bool {
        self.option != OPT_EXPORT_NAME
    }
}

#[derive(Clone, Copy)]
enum State {
    ClientFlags,
    Option,
    Discard { option: u32, length: u32, remaining_bytes: usize },
}

/// With `Required`, the server is in the protocol's FORCEDTLS mode.
#[derive(Clone, Copy, PartialEq)]
enum TlsState {
    Unsupported,
    Required,
    Started,
}

pub(crate) struct Handshake {
    /// The bytes to send next. The driver drains them after every step.
    pub output: Vec<u8>,
    state: State,
    tls: TlsState,
    client_flags: u32,
    has_structured_replies: bool,
    /// The selected contexts, which apply only to the named export.
    selection: Option<(String, Vec<MetaContext>)>,
}

impl Handshake {
    pub fn new() -> Self {
        let mut output = Vec::new();
        output.put_u64(SERVER_MAGIC);
        output.put_u64(OPTION_MAGIC);
        output.put_u16((FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES) as u16);
        let state = State::ClientFlags;
        let tls = TlsState::Unsupported;
        Self { output, state, tls, client_flags: 0, has_structured_replies: false, selection: None }
    }

    /// Returns a handshake whose steps are `Continue`, `Abort` or `StartTls` until the client has requested TLS.
    pub fn require_tls() -> Self {
        Self { tls: TlsState::Required, ..Self::new() }
    }

    /// Consumes at most one option. Returns `None` if `input` is too short.
    pub fn parse_step(&mut self, input: &mut BytesMut) -> Result<Option<Step>, ProtocolError> {
        match self.state {
            State::ClientFlags => {
                let Ok(client_flags) = input.try_get_u32() else { return Ok(None) };
                if client_flags & !(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES) != 0 {
                    return Err(ProtocolError::UnknownClientFlags { client_flags });
                }
                self.client_flags = client_flags;
                self.state = State::Option;
                self.parse_step(input)
            }
            State::Option => self.parse_option(input),
            State::Discard { option, length, remaining_bytes } => {
                let discarded_bytes = remaining_bytes.min(input.len());
                input.advance(discarded_bytes);
                if discarded_bytes < remaining_bytes {
                    self.state = State::Discard { option, length, remaining_bytes: remaining_bytes - discarded_bytes };
                    return Ok(None);
                }
                self.state = State::Option;
                let reply_type = match (option, self.tls) {
                    (OPT_STARTTLS, TlsState::Required | TlsState::Started) => REP_ERR_INVALID,
                    (OPT_ABORT, _) => REP_ERR_TOO_BIG,
                    (_, TlsState::Required) => REP_ERR_TLS_REQD,
                    (OPT_LIST | OPT_INFO..=OPT_SET_META_CONTEXT, _) => REP_ERR_TOO_BIG,
                    _ => REP_ERR_UNSUP,
                };
                let message = format!("length={length} exceeds max_option_bytes={MAX_OPTION_BYTES}");
                Ok(Some(self.refuse_option(option, reply_type, &message)))
            }
        }
    }

    fn parse_option(&mut self, input: &mut BytesMut) -> Result<Option<Step>, ProtocolError> {
        let Some(mut header) = input.get(..OPTION_HEADER_BYTES) else { return Ok(None) };
        let magic = header.get_u64();
        let option = header.get_u32();
        let length = header.get_u32();
        if magic != OPTION_MAGIC {
            return Err(ProtocolError::InvalidMagic { magic, expected_magic: OPTION_MAGIC });
        }
        if option == OPT_EXPORT_NAME && length as usize > MAX_STRING_BYTES {
            return Err(ProtocolError::InvalidExportName { length });
        }
        if option == OPT_EXPORT_NAME && self.tls == TlsState::Required {
            return Err(ProtocolError::TlsRequired);
        }
        if option != OPT_EXPORT_NAME && self.client_flags & FLAG_FIXED_NEWSTYLE == 0 {
            return Err(ProtocolError::FixedNewstyleRequired { option });
        }
        if option == OPT_SET_META_CONTEXT {
            // Even a failed selection replaces the previous one.
            self.selection = None;
        }
        if length > MAX_OPTION_BYTES {
            input.advance(OPTION_HEADER_BYTES);
            self.state = State::Discard { option, length, remaining_bytes: length as usize };
            return self.parse_step(input);
        }
        if input.len() < OPTION_HEADER_BYTES + length as usize {
            return Ok(None);
        }
        input.advance(OPTION_HEADER_BYTES);
        let data = input.split_to(length as usize);
        let step = match option {
            OPT_EXPORT_NAME => {
                let name = String::from_utf8(data.into()).map_err(|_| ProtocolError::InvalidExportName { length })?;
                Some(Step::Open(ExportQuery { name, option, is_name_requested: false }))
            }
            OPT_ABORT => {
                self.put_reply(option, REP_ACK, &[]);
                Some(Step::Abort)
            }
            OPT_STARTTLS if self.tls == TlsState::Started => {
                Some(self.refuse_option(option, REP_ERR_INVALID, "TLS has already started"))
            }
            OPT_STARTTLS if self.tls == TlsState::Required => {
                // Plaintext after the request must not pass for part of the TLS session.
                if !input.is_empty() {
                    return Err(ProtocolError::DataAfterStartTls { length: input.len() });
                }
                data.is_empty().then(|| {
                    self.tls = TlsState::Started;
                    self.put_reply(option, REP_ACK, &[]);
                    Step::StartTls
                })
            }
            _ if self.tls == TlsState::Required => {
                Some(self.refuse_option(option, REP_ERR_TLS_REQD, "this port requires TLS with a client certificate"))
            }
            OPT_LIST => data.is_empty().then_some(Step::List),
            OPT_STRUCTURED_REPLY => data.is_empty().then(|| {
                self.has_structured_replies = true;
                self.put_reply(option, REP_ACK, &[]);
                Step::Continue
            }),
            OPT_INFO => parse_export_query(option, &data).map(Step::Describe),
            OPT_GO => parse_export_query(option, &data).map(Step::Open),
            OPT_SET_META_CONTEXT if !self.has_structured_replies => {
                Some(self.refuse_option(option, REP_ERR_INVALID, "metadata contexts need structured replies"))
            }
            OPT_LIST_META_CONTEXT | OPT_SET_META_CONTEXT => parse_context_query(option, &data).map(Step::FindContexts),
            _ => Some(self.refuse_option(option, REP_ERR_UNSUP, &format!("option={option} is not supported"))),
        };
        Ok(Some(step.unwrap_or_else(|| {
            self.refuse_option(option, REP_ERR_INVALID, &format!("option={option} with length={length} is malformed"))
        })))
    }

    pub fn answer_contexts(&mut self, query: ContextQuery, bitmaps: Result<Vec<Bitmap>, ExportError>) {
        let option = if query.is_listing { OPT_LIST_META_CONTEXT } else { OPT_SET_META_CONTEXT };
        let contexts = match bitmaps {
            Ok(bitmaps) => query.find_contexts(&bitmaps),
            Err(error) => return self.put_export_error(option, &error),
        };
        if !query.is_listing && contexts.len() > MAX_SELECTED_CONTEXT_COUNT {
            let message = format!("context_count={} exceeds the limit of {MAX_SELECTED_CONTEXT_COUNT}", contexts.len());
            self.refuse_option(option, REP_ERR_TOO_BIG, &message);
            return;
        }
        for (number, (name, _)) in (1_u32..).zip(&contexts) {
            let context_id = if query.is_listing { 0 } else { number };
            self.put_reply(option, REP_META_CONTEXT, &[&context_id.to_be_bytes(), name.as_bytes()]);
        }
        self.put_reply(option, REP_ACK, &[]);
        if !query.is_listing {
            self.selection = Some((query.export_name, contexts.into_iter().map(|(_, context)| context).collect()));
        }
    }

    pub fn answer_list(&mut self, result: Result<Vec<String>, ExportError>) {
        match result {
            Ok(names) => {
                for name in names {
                    self.put_reply(OPT_LIST, REP_SERVER, &[&(name.len() as u32).to_be_bytes(), name.as_bytes()]);
                }
                self.put_reply(OPT_LIST, REP_ACK, &[]);
            }
            Err(error) => self.put_export_error(OPT_LIST, &error),
        }
    }

    /// Returns what applies if the export was opened.
    pub fn answer_export(
        &mut self,
        query: &ExportQuery,
        size_bytes: u64,
        is_read_only: bool,
        allows_multi_conn: bool,
    ) -> Negotiated {
        let write_flags = FLAG_SEND_FUA | FLAG_SEND_TRIM | FLAG_SEND_WRITE_ZEROES | FLAG_SEND_FAST_ZERO;
        // Over TCP, a new writable connection replaces the previous one.
        let is_multi_conn = allows_multi_conn && (is_read_only || self.tls == TlsState::Unsupported);
        let flags = FLAG_HAS_FLAGS
            | FLAG_SEND_FLUSH
            | if is_read_only { FLAG_READ_ONLY } else { write_flags }
            | if is_multi_conn { FLAG_CAN_MULTI_CONN } else { 0 }
            | if self.has_structured_replies { FLAG_SEND_DF } else { 0 };
        let option = query.option;
        if option == OPT_EXPORT_NAME {
            self.output.put_u64(size_bytes);
            self.output.put_u16(flags);
            self.output.put_bytes(0, if self.client_flags & FLAG_NO_ZEROES == 0 { 124 } else { 0 });
        } else {
            let block_sizes = BLOCK_SIZES.map(u32::to_be_bytes);
            let export_info: [&[u8]; 3] = [&INFO_EXPORT.to_be_bytes(), &size_bytes.to_be_bytes(), &flags.to_be_bytes()];
            self.put_reply(option, REP_INFO, &export_info);
            self.put_reply(option, REP_INFO, &[&INFO_BLOCK_SIZE.to_be_bytes(), block_sizes.as_flattened()]);
            if query.is_name_requested {
                self.put_reply(option, REP_INFO, &[&INFO_NAME.to_be_bytes(), query.name.as_bytes()]);
            }
            self.put_reply(option, REP_ACK, &[]);
        }
        Negotiated {
            size_bytes,
            is_read_only,
            has_structured_replies: self.has_structured_replies,
            contexts: self.selection.clone().filter(|(name, _)| *name == query.name).unwrap_or_default().1,
        }
    }

    /// `query` must have an error reply.
    pub fn refuse_export(&mut self, query: &ExportQuery, error: &ExportError) {
        self.put_export_error(query.option, error);
    }

    fn put_export_error(&mut self, option: u32, error: &ExportError) {
        let reply_type = match error {
            ExportError::Unknown { .. } => REP_ERR_UNKNOWN,
            ExportError::Refused { .. } => REP_ERR_POLICY,
            // The only error that the protocol defines as temporary.
            ExportError::Unavailable { .. } => REP_ERR_SHUTDOWN,
        };
        self.refuse_option(option, reply_type, &error.to_string());
    }

    fn refuse_option(&mut self, option: u32, reply_type: u32, message: &str) -> Step {
        self.put_reply(option, reply_type, &[truncate_message(message)]);
        Step::Continue
    }

    fn put_reply(&mut self, option: u32, reply_type: u32, fields: &[&[u8]]) {
        let data = fields.concat();
        self.output.put_u64(OPTION_REPLY_MAGIC);
        self.output.put_u32(option);
        self.output.put_u32(reply_type);
        self.output.put_u32(data.len() as u32);
        self.output.extend(data);
    }
}

fn take_string<'a>(data: &mut &'a [u8]) -> Option<&'a str> {
    let length = data.try_get_u32().ok()? as usize;
    let bytes = data.split_off(..length).filter(|bytes| bytes.len() <= MAX_STRING_BYTES)?;
    str::from_utf8(bytes).ok()
}

fn parse_context_query(option: u32, mut data: &[u8]) -> Option<ContextQuery> {
    let export_name = take_string(&mut data)?.to_owned();
    let pattern_count = data.try_get_u32().ok()?;
    let patterns = (0..pattern_count).map(|_| take_string(&mut data).map(str::to_owned)).collect::<Option<_>>()?;
    data.is_empty().then_some(ContextQuery { export_name, is_listing: option == OPT_LIST_META_CONTEXT, patterns })
}

fn parse_export_query(option: u32, mut data: &[u8]) -> Option<ExportQuery> {
    let name = take_string(&mut data)?.to_owned();
    let request_count = usize::from(data.try_get_u16().ok()?);
    let is_name_requested = data.chunks(2).any(|request| request == INFO_NAME.to_be_bytes());
    (data.len() == request_count * 2).then_some(ExportQuery { name, option, is_name_requested })
}
