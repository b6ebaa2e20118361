//! NBD_CMD_BLOCK_STATUS, which needs a connection with structured replies.

use std::ops::Range;

use super::handshake::encode_string;
use super::structured::{read_data_reply, read_reply};
use super::{ClientError, NbdClient, Socket, StartTls, read_u32};
use crate::constants::*;
use crate::context::{STATE_DIRTY, STATE_ZERO, format_bitmap_context};

const MAX_QUERY_BYTES: u64 = 1 << 30;

/// A connection that queries one metadata context, and never writes.
pub struct AllocationClient {
    client: NbdClient,
    has_data: fn(u32) -> bool,
    /// Whether queries have `FLAG_TO_END`.
    reads_ahead: bool,
    /// The last reply, while `reads_ahead`.
    status: Status,
}

/// What one reply says.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Status {
    pub range: Range<u64>,
    /// Ascending, and within `range`.
    pub data_ranges: Vec<Range<u64>>,
}

/// Describes a non-empty prefix of `range`. `is_to_end` says that the query had `FLAG_TO_END`.
pub(super) fn parse_status(
    payload: &[u8],
    range: Range<u64>,
    is_to_end: bool,
    has_data: fn(u32) -> bool,
) -> Result<Status, ClientError> {
    let (mut offset, mut data_ranges) = (range.start, Vec::new());
    // The first four bytes are the context ID.
    for mut descriptor in payload.get(4..).unwrap_or_default().chunks_exact(8) {
        let (length, state) = (read_u32(&mut descriptor)?, read_u32(&mut descriptor)?);
        let upper_length = if is_to_end { u64::from(state >> LENGTH_SHIFT) << 32 } else { 0 };
        let end = range.end.min(offset.saturating_add(upper_length | u64::from(length)));
        if has_data(state) && offset < end {
            data_ranges.push(offset..end);
        }
        offset = end;
    }
    if offset == range.start {
        return Err(ClientError::InvalidField { field: "extent_length", value: 0 });
    }
    Ok(Status { range: range.start..offset, data_ranges })
}

impl AllocationClient {
    pub fn connect(uri: &str) -> Result<Self, ClientError> {
        Self::connect_with_tls(uri, None, None)
    }

    /// On this connection, the ranges with data are those that are dirty in the bitmap.
    pub fn connect_to_bitmap(uri: &str, bitmap_name: &str) -> Result<Self, ClientError> {
        Self::connect_with_tls(uri, Some(bitmap_name), None)
    }

    /// Like `connect_to_bitmap`, or without `bitmap_name` like `connect`.
    pub fn connect_with_tls(
        uri: &str,
        bitmap_name: Option<&str>,
        start_tls: Option<&StartTls>,
    ) -> Result<Self, ClientError> {
        let (context, has_data): (_, fn(u32) -> bool) = match bitmap_name {
            Some(name) => (format_bitmap_context(name), |state| state & STATE_DIRTY != 0),
            None => ("base:allocation".into(), |state| state & STATE_ZERO == 0),
        };
        let build_options = |export: &str| {
            let selection = [encode_string(export), 1u32.to_be_bytes().into(), encode_string(&context)];
            vec![(OPT_STRUCTURED_REPLY, Vec::new()), (OPT_SET_META_CONTEXT, selection.concat())]
        };
        let client = NbdClient::connect_with_options(uri, start_tls, build_options)?;
        Ok(Self { client, has_data, reads_ahead: false, status: Status::default() })
    }

    /// Only for a snapshot on a Tervol gateway: one query covers any distance without data, and its reply serves later calls.
    pub fn enable_read_ahead(self) -> Self {
        Self { reads_ahead: true, ..self }
    }

    pub fn get_socket(&self) -> Socket {
        self.client.get_socket()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.client.size_bytes
    }

    /// Returns the ascending ranges within `range` that may hold other bytes than zeros.
    pub fn list_data_ranges(&mut self, range: Range<u64>) -> Result<Vec<Range<u64>>, ClientError> {
        let mut ranges = Vec::new();
        let mut offset = range.start;
        while offset < range.end {
            if !self.reads_ahead || !self.status.range.contains(&offset) {
                self.status = self.query_status(offset..range.end)?;
            }
            let (end, data_ranges) = (range.end.min(self.status.range.end), &self.status.data_ranges);
            let later_ranges = &data_ranges[data_ranges.partition_point(|data| data.end <= offset)..];
            let overlapping_ranges = later_ranges.iter().take_while(|data| data.start < end);
            ranges.extend(overlapping_ranges.map(|data| data.start.max(offset)..data.end.min(end)));
            offset = end;
        }
        Ok(ranges)
    }

    /// The result starts with `range`, and can be shorter or longer.
    fn query_status(&mut self, range: Range<u64>) -> Result<Status, ClientError> {
        let length = (range.end - range.start).min(MAX_QUERY_BYTES) as u32;
        if self.reads_ahead {
            match self.query_block_status(FLAG_TO_END, range.start, length) {
                // A gateway or server before 0.4.0 refuses it, and each replica may lack another part of so long a range.
                Err(ClientError::RequestFailed { .. }) => self.reads_ahead = false,
                result => return parse_status(&result?, range.start..self.client.size_bytes, true, self.has_data),
            }
        }
        parse_status(&self.query_block_status(0, range.start, length)?, range, false, self.has_data)
    }

    /// Returns the payload of the reply's block status chunk.
    fn query_block_status(&mut self, flags: u16, offset: u64, length: u32) -> Result<Vec<u8>, ClientError> {
        self.client.sender.write_header(CMD_BLOCK_STATUS, flags, offset, offset, length)?;
        self.client.sender.flush_requests()?;
        let mut status = Vec::new();
        read_reply(&mut self.client.receiver.reader, offset, |chunk_type, payload| {
            if chunk_type == TYPE_BLOCK_STATUS {
                status = payload;
            }
            Ok(())
        })?;
        Ok(status)
    }

    pub fn read_at(&mut self, offset: u64, length: u32) -> Result<Vec<u8>, ClientError> {
        self.client.sender.write_header(CMD_READ, 0, offset, offset, length)?;
        self.client.sender.flush_requests()?;
        read_data_reply(&mut self.client.receiver.reader, offset, offset..offset + u64::from(length))
    }
}
