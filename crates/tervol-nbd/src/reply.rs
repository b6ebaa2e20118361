//! Encodes replies and queues them for vectored writes, sans-I/O.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::constants::*;
use crate::context::MetaContext;
use crate::memory::Reservation;
use crate::request::Header;
use crate::wire::truncate_message;
use crate::{CommandOutput, CommandResult, Extent};

/// Unused capacity for headers, so that most replies need no allocation.
const HEADER_BUFFER_BYTES: usize = 4096;

struct UnsentReply {
    /// The value of `sent_bytes` once the reply is sent.
    end_position: u64,
    memory_bytes: u64,
    _reservation: Option<Reservation>,
}

/// Read data is referenced, not copied.
#[derive(Default)]
pub(crate) struct ReplyQueue {
    is_structured: bool,
    segments: VecDeque<Bytes>,
    /// Encoded bytes that follow `segments`.
    tail: BytesMut,
    unsent_replies: VecDeque<UnsentReply>,
    /// Total length of all segments ever queued.
    queued_bytes: u64,
    sent_bytes: u64,
}

impl ReplyQueue {
    pub fn new(is_structured: bool) -> Self {
        Self { is_structured, ..Self::default() }
    }

    pub fn get_reply_count(&self) -> usize {
        self.unsent_replies.len()
    }

    pub fn has_unsent_bytes(&self) -> bool {
        !self.segments.is_empty() || !self.tail.is_empty()
    }

    /// `consume_bytes` returns `memory_bytes` and drops `reservation` once the reply is sent.
    pub fn push_reply(
        &mut self,
        header: Header,
        result: CommandResult,
        memory_bytes: u64,
        reservation: Option<Reservation>,
    ) {
        if self.tail.capacity() - self.tail.len() < 64 {
            self.tail.reserve(HEADER_BUFFER_BYTES);
        }
        match result {
            Ok(CommandOutput::Done) => self.put_simple_header(header, 0),
            Ok(CommandOutput::Data(segments)) => self.put_data(header, FLAG_DONE, segments),
            // `push_status_chunk` has encoded it.
            Ok(CommandOutput::Allocation(_)) => {}
            Err(error) if self.is_structured => {
                let message = truncate_message(&error.message);
                self.put_chunk_header(header, FLAG_DONE, TYPE_ERROR, 6 + message.len());
                self.tail.put_u32(error.code as u32);
                self.tail.put_u16(message.len() as u16);
                self.tail.put_slice(message);
            }
            Err(error) => self.put_simple_header(header, error.code as u32),
        }
        let end_position = self.queued_bytes + self.tail.len() as u64;
        self.unsent_replies.push_back(UnsentReply { end_position, memory_bytes, _reservation: reservation });
    }

    /// Queues the data for a prefix of a read, whose reply continues. It needs structured replies.
    pub fn push_partial_reply(&mut self, header: Header, segments: Vec<Bytes>) {
        self.put_data(header, 0, segments);
        let memory_bytes = header.get_memory_bytes();
        self.unsent_replies.push_back(UnsentReply {
            end_position: self.queued_bytes,
            memory_bytes,
            _reservation: None,
        });
    }

    fn put_data(&mut self, header: Header, flags: u16, segments: Vec<Bytes>) {
        let length: usize = segments.iter().map(Bytes::len).sum();
        assert_eq!(length, header.length as usize, "the backend returned data of another length");
        if self.is_structured {
            self.put_chunk_header(header, flags, TYPE_OFFSET_DATA, 8 + length);
            self.tail.put_u64(header.offset);
        } else {
            self.put_simple_header(header, 0);
        }
        self.push_tail();
        segments.into_iter().for_each(|segment| self.push_segment(segment));
    }

    /// Encodes the status in `contexts[index]`. [`Self::push_reply`] must follow the last context's chunk.
    pub fn push_status_chunk(&mut self, header: Header, contexts: &[MetaContext], index: usize, extents: &[Extent]) {
        let extents = if header.is_one_extent_requested() { &extents[..1] } else { extents };
        let flags = if index + 1 == contexts.len() { FLAG_DONE } else { 0 };
        self.put_chunk_header(header, flags, TYPE_BLOCK_STATUS, 4 + 8 * extents.len());
        self.tail.put_u32(index as u32 + 1);
        for extent in extents {
            self.tail.put_u32(extent.length);
            self.tail.put_u32(contexts[index].encode_state(extent));
        }
    }

    /// Queues the result of [`Self::copy_output`], which counts as one reply.
    pub fn push_encoded_replies(&mut self, output: Bytes) {
        if !output.is_empty() {
            self.push_tail();
            self.push_segment(output);
            self.unsent_replies.push_back(UnsentReply {
                end_position: self.queued_bytes,
                memory_bytes: 0,
                _reservation: None,
            });
        }
    }

    /// Returns all unsent bytes. Read data is referenced, not copied.
    pub fn copy_output(&self) -> Vec<Bytes> {
        self.segments.iter().cloned().chain([self.tail.clone().freeze()]).collect()
    }

    /// Points `slices` at the next bytes to send, and returns how many it filled.
    pub fn fill_slices<'a>(&'a mut self, slices: &mut [IoSlice<'a>]) -> usize {
        self.push_tail();
        for (slice, segment) in slices.iter_mut().zip(&self.segments) {
            *slice = IoSlice::new(segment);
        }
        slices.len().min(self.segments.len())
    }

    /// Removes sent bytes, and returns the memory of the replies that they completed.
    pub fn consume_bytes(&mut self, mut byte_count: usize) -> u64 {
        self.sent_bytes += byte_count as u64;
        while let Some(segment) = self.segments.pop_front_if(|segment| segment.len() <= byte_count) {
            byte_count -= segment.len();
        }
        if let Some(segment) = self.segments.front_mut() {
            segment.advance(byte_count);
        }
        let mut memory_bytes = 0;
        while let Some(reply) = self.unsent_replies.pop_front_if(|reply| reply.end_position <= self.sent_bytes) {
            memory_bytes += reply.memory_bytes;
        }
        memory_bytes
    }

    fn put_simple_header(&mut self, header: Header, error_code: u32) {
        self.tail.put_u32(SIMPLE_REPLY_MAGIC);
        self.tail.put_u32(error_code);
        self.tail.put_u64(header.cookie);
    }

    fn put_chunk_header(&mut self, header: Header, flags: u16, chunk_type: u16, length: usize) {
        self.tail.put_u32(STRUCTURED_REPLY_MAGIC);
        self.tail.put_u16(flags);
        self.tail.put_u16(chunk_type);
        self.tail.put_u64(header.cookie);
        self.tail.put_u32(length as u32);
    }

    fn push_tail(&mut self) {
        let segment = self.tail.split().freeze();
        self.push_segment(segment);
    }

    fn push_segment(&mut self, segment: Bytes) {
        if !segment.is_empty() {
            self.queued_bytes += segment.len() as u64;
            self.segments.push_back(segment);
        }
    }
}
