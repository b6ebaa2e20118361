//! Encodes replies and queues them for vectored writes, sans-I/O.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use minicbor::{Decode, Encode};
use twox_hash::XxHash3_64;

use crate::constants::*;
use crate::context::MetaContext;
use crate::memory::{Direction, Reservation, UNRESERVED_BYTES};
use crate::request::Header;
use crate::wire::truncate_message;
use crate::{CommandError, CommandOutput, CommandResult, ErrorCode, ExportMemory, Extent};

/// Unused capacity for headers, so that most replies need no allocation.
const HEADER_BUFFER_BYTES: usize = 4096;
/// Marks the saved offset of a remainder that a write can change. Release 0.3.1 ignores the `checksum`, and could send half of that
/// write. Its read beyond the export's end fails instead, which closes the connection.
const CHECKSUM_REQUIRED_FLAG: u64 = 1 << 62;

struct UnsentReply {
    /// The value of `sent_bytes` once the reply is sent.
    end_position: u64,
    direction: Direction,
    memory_bytes: u64,
    reservation: Option<Reservation>,
}

enum Segment {
    Encoded(Bytes),
    /// The header of a read's reply whose data is the next segment. It is sent only while that is in memory, so an error can replace both.
    Header {
        request: Header,
        data: Bytes,
    },
    /// The final chunk of a read's reply with several segments. An error chunk can replace it.
    Trailer {
        request: Header,
        data: Bytes,
    },
    /// `offset` is that of the first unsent byte in the export.
    Data {
        offset: u64,
        data: Bytes,
    },
    /// The remainder of a segment has a `checksum`. Newer data could show half of an atomic write, so it must not have changed.
    Evicted {
        offset: u64,
        length: u32,
        checksum: Option<u64>,
    },
}

impl Segment {
    fn find_bytes(&self) -> Option<&Bytes> {
        match self {
            Self::Encoded(data) | Self::Header { data, .. } | Self::Trailer { data, .. } | Self::Data { data, .. } => {
                Some(data)
            }
            Self::Evicted { .. } => None,
        }
    }

    /// Returns the segment's replacement, unless it must stay in memory. The front may be partly sent, so it stays.
    fn build_evicted_range(&self, is_front: bool) -> Option<EvictedRange> {
        let (offset, length, checksum) = match *self {
            Self::Data { offset, ref data } if !is_front => (offset, data.len() as u32, None),
            Self::Evicted { offset, length, checksum } => (offset, length, checksum),
            _ => return None,
        };
        Some(EvictedRange { preceding_bytes: 0, offset, length, checksum })
    }
}

/// Read data that [`ReplyQueue::copy_output`] omits.
#[derive(Encode, Decode)]
pub(crate) struct EvictedRange {
    /// The bytes of output between the previous range and this one.
    #[n(0)]
    preceding_bytes: usize,
    #[n(1)]
    offset: u64,
    #[n(2)]
    length: u32,
    #[n(3)]
    checksum: Option<u64>,
}

/// Read data is referenced, not copied.
#[derive(Default)]
pub(crate) struct ReplyQueue {
    is_structured: bool,
    /// Whether replies are encoded so that [`Self::fail_front`] can succeed.
    has_late_errors: bool,
    /// Whether the remainder of a segment always matches its checksum, because no write can change it.
    has_immutable_data: bool,
    segments: VecDeque<Segment>,
    /// Encoded bytes that follow `segments`.
    tail: BytesMut,
    unsent_replies: VecDeque<UnsentReply>,
    /// That of a front that was kept or read again, and the value of `sent_bytes` once that front is sent.
    front_reservation: Option<(u64, Reservation)>,
    /// Total length of all segments ever queued.
    queued_bytes: u64,
    sent_bytes: u64,
}

impl ReplyQueue {
    pub fn new(is_structured: bool) -> Self {
        Self { is_structured, ..Self::default() }
    }

    pub fn with_late_errors(self, has_late_errors: bool) -> Self {
        Self { has_late_errors, ..self }
    }

    /// Excludes late errors, which only a writable export has.
    pub fn with_immutable_data(self, has_immutable_data: bool) -> Self {
        Self { has_immutable_data, ..self }
    }

    /// Returns the index of the segment that may be partly sent, or whose header may be.
    fn get_front_index(&self) -> usize {
        matches!(self.segments.front(), Some(Segment::Header { .. })).into()
    }

    /// Returns the bytes of the segment at `index`, unless it must wait for evicted data.
    fn find_sendable_bytes(&self, index: usize) -> Option<&Bytes> {
        match self.segments.get(index)? {
            Segment::Header { data, .. } => self.segments[index + 1].find_bytes().and(Some(data)),
            segment => segment.find_bytes(),
        }
    }

    pub fn get_reply_count(&self) -> usize {
        self.unsent_replies.len()
    }

    /// False also while the next segment is evicted.
    pub fn has_unsent_bytes(&self) -> bool {
        if self.segments.is_empty() { !self.tail.is_empty() } else { self.find_sendable_bytes(0).is_some() }
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn has_memory_waiters(&self) -> bool {
        let reservations = self.unsent_replies.iter().flat_map(|reply| &reply.reservation);
        reservations
            .chain(self.front_reservation.iter().map(|(_, reservation)| reservation))
            .any(Reservation::has_waiters)
    }

    /// Keeps `reservation` until the front's data is sent.
    fn set_front_reservation(&mut self, reservation: Option<Reservation>) {
        let segments = self.segments.range(..=self.get_front_index());
        let byte_count: usize = segments.filter_map(Segment::find_bytes).map(Bytes::len).sum();
        self.front_reservation = reservation.map(|reservation| (self.sent_bytes + byte_count as u64, reservation));
    }

    /// Keeps the front's data if it can change and `memory` can retain it. Otherwise keeps [`UNRESERVED_BYTES`], without which the
    /// connection would read the segment again at once. The kept data is copied, which frees the segment's buffer.
    fn reduce_front(&mut self, memory: &Arc<ExportMemory>) {
        if self.front_reservation.as_ref().is_some_and(|(_, reservation)| reservation.is_retention()) {
            return;
        }
        let index = self.get_front_index();
        let Some(Segment::Data { offset, data }) = self.segments.get_mut(index) else { return };
        let needs_retention = !self.has_immutable_data && data.len() > UNRESERVED_BYTES as usize;
        let reservation = needs_retention.then(|| memory.try_retain_bytes(data.len())).flatten();
        let kept_length = if reservation.is_some() { data.len() } else { data.len().min(UNRESERVED_BYTES as usize) };
        let (offset, remainder) = (*offset + kept_length as u64, data.slice(kept_length..));
        *data = Bytes::copy_from_slice(&data[..kept_length]);
        if !remainder.is_empty() {
            let checksum = Some(XxHash3_64::oneshot(&remainder));
            self.segments.insert(index + 1, Segment::Evicted { offset, length: remainder.len() as u32, checksum });
        }
        self.set_front_reservation(reservation);
    }

    /// Drops all reservations that a request can wait for, and all read data but what [`Self::reduce_front`] keeps.
    pub fn evict_data(&mut self, memory: &Arc<ExportMemory>) {
        self.reduce_front(memory);
        let next_index = self.get_front_index() + 1;
        for segment in self.segments.iter_mut().skip(next_index) {
            if let Some(EvictedRange { offset, length, checksum, .. }) = segment.build_evicted_range(false) {
                *segment = Segment::Evicted { offset, length, checksum };
            }
        }
        for reply in &mut self.unsent_replies {
            reply.reservation.take_if(|reservation| !reservation.is_retention());
        }
    }

    /// Returns the offset and length of the data that [`Self::refill_front`] must supply before the next send.
    pub fn find_evicted_front(&self) -> Option<(u64, u32)> {
        let range = self.segments.get(self.get_front_index())?.build_evicted_range(true)?;
        Some((range.offset, range.length))
    }

    /// Fails, and leaves the front evicted, if `segments` differ from the remainder of a partly sent segment.
    pub fn refill_front(&mut self, segments: Vec<Bytes>, reservation: Option<Reservation>) -> Result<(), CommandError> {
        let index = self.get_front_index();
        let Segment::Evicted { offset, length, checksum } = self.segments[index] else {
            panic!("no segment is evicted")
        };
        let data = if let [data] = segments.as_slice() { data.clone() } else { segments.concat().into() };
        assert_eq!(data.len(), length as usize, "the backend returned data of another length");
        if checksum.is_some_and(|checksum| checksum != XxHash3_64::oneshot(&data)) {
            let message = format!("length={length} bytes were overwritten while the client had stopped within them");
            return Err(CommandError { code: ErrorCode::Io, message });
        }
        self.segments[index] = Segment::Data { offset, data };
        self.set_front_reservation(reservation);
        Ok(())
    }

    /// Ends the reply of the evicted front with `error`. Returns `error` if the sent part of that reply has reported success.
    pub fn fail_front(&mut self, error: CommandError) -> Result<(), CommandError> {
        let (_, length) = self.find_evicted_front().expect("a segment is evicted");
        let mut segments = self.segments.iter().enumerate();
        let (index, request, removed_bytes) =
            match segments.find(|(_, segment)| !matches!(segment, Segment::Data { .. } | Segment::Evicted { .. })) {
                Some((0, &Segment::Header { request, ref data })) => {
                    let removed_bytes = data.len() as u64 + u64::from(length);
                    self.segments.remove(1);
                    (0, request, removed_bytes)
                }
                Some((index, &Segment::Trailer { request, ref data })) => {
                    let removed_bytes = data.len() as u64;
                    // The protocol lets a server pad a data chunk that an error chunk follows.
                    self.segments[0] = Segment::Encoded(vec![0; length as usize].into());
                    (index, request, removed_bytes)
                }
                _ => return Err(error),
            };
        let mut encoder = Self::new(self.is_structured);
        encoder.put_error(request, &error);
        let data = encoder.tail.freeze();
        let positions = self.unsent_replies.iter_mut().map(|reply| &mut reply.end_position);
        positions
            .chain([&mut self.queued_bytes])
            .for_each(|position| *position = *position + data.len() as u64 - removed_bytes);
        self.segments[index] = Segment::Trailer { request, data };
        Ok(())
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
            Ok(CommandOutput::Data(segments)) => self.put_data(header, segments),
            // `push_status_chunk` has encoded it.
            Ok(CommandOutput::Allocation(_)) => {}
            Err(error) => self.put_error(header, &error),
        }
        let end_position = self.queued_bytes + self.tail.len() as u64;
        let direction = header.get_direction();
        self.unsent_replies.push_back(UnsentReply { end_position, direction, memory_bytes, reservation });
    }

    fn put_error(&mut self, header: Header, error: &CommandError) {
        if !self.is_structured {
            return self.put_simple_header(header, error.code as u32);
        }
        let message = truncate_message(&error.message);
        self.put_chunk_header(header, FLAG_DONE, TYPE_ERROR, 6 + message.len());
        self.tail.put_u32(error.code as u32);
        self.tail.put_u16(message.len() as u16);
        self.tail.put_slice(message);
    }

    fn put_data(&mut self, header: Header, mut segments: Vec<Bytes>) {
        segments.retain(|data| !data.is_empty());
        let has_header_segment = self.has_late_errors && segments.len() == 1;
        let has_trailer = self.has_late_errors && segments.len() > 1 && self.is_structured;
        if has_header_segment {
            self.push_tail();
        }
        let length: usize = segments.iter().map(Bytes::len).sum();
        assert_eq!(length, header.length as usize, "the backend returned data of another length");
        if self.is_structured {
            self.put_chunk_header(header, if has_trailer { 0 } else { FLAG_DONE }, TYPE_OFFSET_DATA, 8 + length);
            self.tail.put_u64(header.offset);
        } else {
            self.put_simple_header(header, 0);
        }
        self.push_tail_as(|data| {
            if has_header_segment { Segment::Header { request: header, data } } else { Segment::Encoded(data) }
        });
        self.queued_bytes += length as u64;
        let mut next_offset = header.offset;
        for data in segments {
            let offset = next_offset;
            next_offset += data.len() as u64;
            self.segments.push_back(Segment::Data { offset, data });
        }
        if has_trailer {
            self.put_chunk_header(header, FLAG_DONE, TYPE_NONE, 0);
            self.push_tail_as(|data| Segment::Trailer { request: header, data });
        }
    }

    /// Encodes the status in `contexts[index]`. [`Self::push_reply`] must follow the last context's chunk.
    pub fn push_status_chunk(&mut self, header: Header, contexts: &[MetaContext], index: usize, extents: &[Extent]) {
        let extents = if header.is_one_extent_requested() { &extents[..1] } else { extents };
        let flags = if index + 1 == contexts.len() { FLAG_DONE } else { 0 };
        self.put_chunk_header(header, flags, TYPE_BLOCK_STATUS, 4 + 8 * extents.len());
        self.tail.put_u32(index as u32 + 1);
        for extent in extents {
            self.tail.put_u32(extent.length as u32);
            self.tail.put_u32(contexts[index].encode_state(extent) | ((extent.length >> 32) as u32) << LENGTH_SHIFT);
        }
    }

    /// Queues the result of [`Self::copy_output`] in an empty queue, as one reply. Returns its `memory_bytes`.
    pub fn restore_output(&mut self, mut output: Bytes, ranges: Vec<EvictedRange>, memory: &Arc<ExportMemory>) -> u64 {
        let reservation = (output.len() > UNRESERVED_BYTES as usize).then(|| memory.try_retain_bytes(output.len()));
        for EvictedRange { preceding_bytes, offset, length, checksum } in ranges {
            self.push_segment(output.split_to(preceding_bytes));
            self.segments.push_back(Segment::Evicted { offset: offset & !CHECKSUM_REQUIRED_FLAG, length, checksum });
            self.queued_bytes += u64::from(length);
        }
        self.push_segment(output);
        let memory_bytes = self.queued_bytes;
        if memory_bytes > 0 {
            let (end_position, direction, reservation) = (memory_bytes, Direction::Read, reservation.flatten());
            self.unsent_replies.push_back(UnsentReply { end_position, direction, memory_bytes, reservation });
        }
        memory_bytes
    }

    /// Returns the unsent bytes without the read data behind the front, and the ranges of that data.
    pub fn copy_output(&self) -> (Vec<Bytes>, Vec<EvictedRange>) {
        let (mut output, mut ranges, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for (index, segment) in self.segments.iter().enumerate() {
            if let Some(range) = segment.build_evicted_range(index == self.get_front_index()) {
                let requires_checksum = range.checksum.is_some() && !self.has_immutable_data;
                let offset = if requires_checksum { range.offset | CHECKSUM_REQUIRED_FLAG } else { range.offset };
                ranges.push(EvictedRange { preceding_bytes: std::mem::take(&mut byte_count), offset, ..range });
            } else if let Some(data) = segment.find_bytes() {
                byte_count += data.len();
                output.push(data.clone());
            }
        }
        output.push(self.tail.clone().freeze());
        (output, ranges)
    }

    /// Points `slices` at the next bytes to send, and returns how many it filled.
    pub fn fill_slices<'a>(&'a mut self, slices: &mut [IoSlice<'a>]) -> usize {
        self.push_tail();
        let (queue, mut slice_count): (&'a Self, _) = (self, 0);
        for (slice, data) in slices.iter_mut().zip((0..).map_while(|index| queue.find_sendable_bytes(index))) {
            *slice = IoSlice::new(data);
            slice_count += 1;
        }
        slice_count
    }

    /// Removes sent bytes, and returns the memory of the replies that they completed, indexed by [`Direction`].
    pub fn consume_bytes(&mut self, mut byte_count: usize) -> [u64; 2] {
        self.sent_bytes += byte_count as u64;
        while let Some(
            Segment::Encoded(data)
            | Segment::Header { data, .. }
            | Segment::Trailer { data, .. }
            | Segment::Data { data, .. },
        ) = self.segments.front_mut()
        {
            if data.len() > byte_count {
                data.advance(byte_count);
                break;
            }
            byte_count -= data.len();
            self.segments.pop_front();
        }
        // The remaining `byte_count` were those of the new front.
        if let Some(Segment::Data { offset, .. }) = self.segments.front_mut() {
            *offset += byte_count as u64;
        }
        self.front_reservation.take_if(|(end_position, _)| *end_position <= self.sent_bytes);
        let mut memory_bytes = [0; 2];
        while let Some(reply) = self.unsent_replies.pop_front_if(|reply| reply.end_position <= self.sent_bytes) {
            memory_bytes[reply.direction as usize] += reply.memory_bytes;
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

    /// The tail must not be empty.
    fn push_tail_as(&mut self, build_segment: impl FnOnce(Bytes) -> Segment) {
        self.queued_bytes += self.tail.len() as u64;
        self.segments.push_back(build_segment(self.tail.split().freeze()));
    }

    fn push_tail(&mut self) {
        let segment = self.tail.split().freeze();
        self.push_segment(segment);
    }

    fn push_segment(&mut self, segment: Bytes) {
        if !segment.is_empty() {
            self.queued_bytes += segment.len() as u64;
            self.segments.push_back(Segment::Encoded(segment));
        }
    }
}

#[cfg(test)]
mod tests;
