//! NBD_CMD_BLOCK_STATUS, which needs a connection with structured replies.

use std::collections::BTreeMap;
use std::io::Read;
use std::ops::Range;

use super::handshake::encode_string;
use super::{ClientError, NbdClient, check_field, read_array, read_u32, read_u64};
use crate::constants::*;
use crate::context::{STATE_DIRTY, STATE_ZERO, format_bitmap_context};

const MAX_QUERY_BYTES: u64 = 1 << 30;
/// Their requests fit into a socket's buffer, so sending them never waits for the replies to be read.
const MAX_READ_AHEAD_COUNT: u64 = 128;
const MAX_CHUNK_LENGTH: u32 = 32 << 20;

/// The payload of a reply's block status chunk, or the reply's error code.
type StatusReply = Result<Vec<u8>, u32>;

/// A connection that only queries one metadata context.
pub struct AllocationClient {
    client: NbdClient,
    has_data: fn(u32) -> bool,
    read_ahead: Option<ReadAhead>,
}

/// The replies for the windows of `MAX_QUERY_BYTES` that follow the last one that was asked for.
#[derive(Default)]
struct ReadAhead {
    /// By offset.
    replies: BTreeMap<u64, StatusReply>,
    /// The end of the last batch of queries.
    end_offset: u64,
    /// The windows of the next batch, if that starts at `end_offset`.
    next_count: u64,
}

impl AllocationClient {
    pub fn connect(uri: &str) -> Result<Self, ClientError> {
        Self::select_context(uri, "base:allocation", |state| state & STATE_ZERO == 0)
    }

    /// On this connection, the ranges with data are those that are dirty in the bitmap.
    pub fn connect_to_bitmap(uri: &str, bitmap_name: &str) -> Result<Self, ClientError> {
        Self::select_context(uri, &format_bitmap_context(bitmap_name), |state| state & STATE_DIRTY != 0)
    }

    fn select_context(uri: &str, context: &str, has_data: fn(u32) -> bool) -> Result<Self, ClientError> {
        let build_options = |export: &str| {
            let selection = [encode_string(export), 1u32.to_be_bytes().into(), encode_string(context)];
            vec![(OPT_STRUCTURED_REPLY, Vec::new()), (OPT_SET_META_CONTEXT, selection.concat())]
        };
        Ok(Self { client: NbdClient::connect_with_options(uri, build_options)?, has_data, read_ahead: None })
    }

    /// Only for an export that never changes: queries many windows at once while they are asked for in ascending order.
    pub fn enable_read_ahead(self) -> Self {
        Self { read_ahead: Some(ReadAhead::default()), ..self }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.client.size_bytes
    }

    /// Returns the ascending ranges within `range` that may hold other bytes than zeros.
    pub fn list_data_ranges(&mut self, range: Range<u64>) -> Result<Vec<Range<u64>>, ClientError> {
        let mut ranges = Vec::new();
        let mut offset = range.start;
        while offset < range.end {
            let payload = self.query_block_status(offset..range.end.min(offset + MAX_QUERY_BYTES))?;
            let payload = payload.map_err(|error_code| ClientError::RequestFailed { error_code })?;
            let query_offset = offset;
            // The first four bytes are the context ID.
            for mut descriptor in payload.get(4..).unwrap_or_default().chunks_exact(8) {
                let end = range.end.min(offset + u64::from(read_u32(&mut descriptor)?));
                if (self.has_data)(read_u32(&mut descriptor)?) && offset < end {
                    ranges.push(offset..end);
                }
                offset = end;
            }
            if offset == query_offset {
                return Err(ClientError::InvalidField { field: "extent_length", value: 0 });
            }
        }
        Ok(ranges)
    }

    /// The reply describes a prefix of `range`.
    fn query_block_status(&mut self, range: Range<u64>) -> Result<StatusReply, ClientError> {
        let size_bytes = self.client.size_bytes;
        let locate_window = |offset: u64| offset..size_bytes.min(offset + MAX_QUERY_BYTES);
        let is_window = range.start.is_multiple_of(MAX_QUERY_BYTES) && range == locate_window(range.start);
        let Some(read_ahead) = self.read_ahead.as_mut().filter(|_| is_window) else {
            let replies = execute_queries(&mut self.client, [range])?;
            return Ok(replies.into_values().next().expect("each query has a reply"));
        };
        if !read_ahead.replies.contains_key(&range.start) {
            let count = if range.start == read_ahead.end_offset { read_ahead.next_count.max(1) } else { 1 };
            read_ahead.end_offset = size_bytes.min(range.start + count * MAX_QUERY_BYTES);
            let offsets = (range.start..read_ahead.end_offset).step_by(MAX_QUERY_BYTES as usize);
            read_ahead.replies = execute_queries(&mut self.client, offsets.map(locate_window))?;
            // A window with data costs the server reads, so the number of those in flight stays small.
            let is_empty = |reply: &&StatusReply| {
                let descriptors = reply.as_deref().unwrap_or_default().get(4..).unwrap_or_default().as_chunks::<8>().0;
                matches!(descriptors, [[.., a, b, c, d]] if !(self.has_data)(u32::from_be_bytes([*a, *b, *c, *d])))
            };
            let empty_count = read_ahead.replies.values().filter(is_empty).count() as u64;
            read_ahead.next_count = (4 * empty_count).min(MAX_READ_AHEAD_COUNT);
        }
        Ok(read_ahead.replies.remove(&range.start).expect("the batch starts at this window"))
    }
}

/// Sends all queries, and returns their replies by offset, which is also the cookie.
fn execute_queries(
    client: &mut NbdClient,
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> Result<BTreeMap<u64, StatusReply>, ClientError> {
    let (mut pending_replies, mut replies) = (BTreeMap::new(), BTreeMap::new());
    for Range { start, end } in ranges {
        client.sender.write_header(CMD_BLOCK_STATUS, start, start, (end - start) as u32)?;
        pending_replies.insert(start, Ok(Vec::new()));
    }
    client.sender.flush_requests()?;
    let reader = &mut client.receiver.reader;
    while !pending_replies.is_empty() {
        check_field("structured_reply_magic", read_u32(reader)?.into(), STRUCTURED_REPLY_MAGIC.into())?;
        let flags = u16::from_be_bytes(read_array(reader)?);
        let chunk_type = u16::from_be_bytes(read_array(reader)?);
        let cookie = read_u64(reader)?;
        let mut reply =
            pending_replies.remove(&cookie).ok_or(ClientError::InvalidField { field: "cookie", value: cookie })?;
        let chunk_length = read_u32(reader)?;
        if chunk_length > MAX_CHUNK_LENGTH {
            return Err(ClientError::InvalidField { field: "chunk_length", value: chunk_length.into() });
        }
        let mut payload = vec![0; chunk_length as usize];
        reader.read_exact(&mut payload)?;
        if chunk_type & TYPE_FLAG_ERROR != 0 {
            reply = Err(read_u32(&mut &payload[..])?);
        } else if chunk_type == TYPE_BLOCK_STATUS {
            reply = reply.and(Ok(payload));
        }
        let destination = if flags & FLAG_DONE != 0 { &mut replies } else { &mut pending_replies };
        destination.insert(cookie, reply);
    }
    Ok(replies)
}
