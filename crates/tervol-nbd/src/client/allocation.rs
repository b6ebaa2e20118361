//! NBD_CMD_BLOCK_STATUS, which needs a connection with structured replies.

use std::io::Read;
use std::ops::Range;

use super::handshake::encode_string;
use super::{ClientError, NbdClient, check_field, read_array, read_u32, read_u64};
use crate::constants::*;
use crate::context::{STATE_DIRTY, STATE_ZERO, format_bitmap_context};

const MAX_QUERY_BYTES: u64 = 1 << 30;
const MAX_CHUNK_LENGTH: u32 = 32 << 20;

/// A connection that only queries one metadata context.
pub struct AllocationClient(NbdClient, fn(u32) -> bool);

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
        Ok(Self(NbdClient::connect_with_options(uri, build_options)?, has_data))
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.0.size_bytes
    }

    /// Returns the ascending ranges within `range` that may hold other bytes than zeros.
    pub fn list_data_ranges(&mut self, range: Range<u64>) -> Result<Vec<Range<u64>>, ClientError> {
        let mut ranges = Vec::new();
        let mut offset = range.start;
        while offset < range.end {
            let payload = self.query_block_status(offset, (range.end - offset).min(MAX_QUERY_BYTES) as u32)?;
            let query_offset = offset;
            // The first four bytes are the context ID.
            for mut descriptor in payload.get(4..).unwrap_or_default().chunks_exact(8) {
                let end = range.end.min(offset + u64::from(read_u32(&mut descriptor)?));
                if self.1(read_u32(&mut descriptor)?) && offset < end {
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

    /// Returns the payload of the reply's block status chunk.
    fn query_block_status(&mut self, offset: u64, length: u32) -> Result<Vec<u8>, ClientError> {
        let sender = &mut self.0.sender;
        let reader = &mut self.0.receiver.reader;
        let cookie = offset;
        sender.write_header(CMD_BLOCK_STATUS, cookie, offset, length)?;
        sender.flush_requests()?;
        let mut status = Vec::new();
        loop {
            check_field("structured_reply_magic", read_u32(reader)?.into(), STRUCTURED_REPLY_MAGIC.into())?;
            let flags = u16::from_be_bytes(read_array(reader)?);
            let chunk_type = u16::from_be_bytes(read_array(reader)?);
            check_field("cookie", read_u64(reader)?, cookie)?;
            let chunk_length = read_u32(reader)?;
            if chunk_length > MAX_CHUNK_LENGTH {
                return Err(ClientError::InvalidField { field: "chunk_length", value: chunk_length.into() });
            }
            let mut payload = vec![0; chunk_length as usize];
            reader.read_exact(&mut payload)?;
            if chunk_type & TYPE_FLAG_ERROR != 0 {
                return Err(ClientError::RequestFailed { error_code: read_u32(&mut &payload[..])? });
            }
            if chunk_type == TYPE_BLOCK_STATUS {
                status = payload;
            }
            if flags & FLAG_DONE != 0 {
                return Ok(status);
            }
        }
    }
}
