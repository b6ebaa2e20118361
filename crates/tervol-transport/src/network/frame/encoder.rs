//! Cuts messages into the parts that a send queue schedules, without copying their payloads.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tervol_protocol::{
    BLOCK_SIZE, Fenced, GuestReply, GuestReplyBody, GuestRequest, GuestRequestBody, Message, Operation,
    OperationOutput, Payload, PrimaryMessage, ReaderReply, RecordBody, RepairMessage,
};

use super::{FRAGMENT_BYTES, FRAGMENT_FLAG, FRAGMENT_HEADER_BYTES, WHOLE_HEADER_BYTES};

/// Returns the length without a header. Payload bytes are not read.
pub(crate) fn compute_frame_bytes(message: &Message) -> usize {
    postcard::experimental::serialized_size(message).expect("messages serialize")
}

/// Passes on one whole frame, or fragments of at least `FRAGMENT_BYTES` and less than twice that.
pub(crate) fn split_message(message: Message, frame_bytes: usize, channel: u8, mut consume: impl FnMut(FramePart)) {
    let fragment_count = frame_bytes / FRAGMENT_BYTES;
    if fragment_count < 2 {
        return consume(FramePart::Whole { message, frame_bytes });
    }
    let frame = Arc::new(EncodedFrame { segments: encode_segments(&message), frame_bytes, channel });
    for index in 0..fragment_count {
        let end = if index + 1 == fragment_count { frame_bytes } else { (index + 1) * FRAGMENT_BYTES };
        consume(FramePart::Fragment { frame: frame.clone(), range: index * FRAGMENT_BYTES..end });
    }
}

pub(crate) struct EncodedFrame {
    /// Their concatenation is the frame.
    segments: Vec<Bytes>,
    frame_bytes: usize,
    channel: u8,
}

pub(crate) enum FramePart {
    Whole { message: Message, frame_bytes: usize },
    Fragment { frame: Arc<EncodedFrame>, range: Range<usize> },
}

impl FramePart {
    /// Returns the length with the header.
    pub fn get_encoded_bytes(&self) -> usize {
        match self {
            Self::Whole { frame_bytes, .. } => WHOLE_HEADER_BYTES + frame_bytes,
            Self::Fragment { range, .. } => FRAGMENT_HEADER_BYTES + range.len(),
        }
    }

    pub fn is_frame_start(&self) -> bool {
        !matches!(self, Self::Fragment { range, .. } if range.start > 0)
    }

    /// Consecutive fragments of one frame become one, which saves a header and the copy of a partial TLS record.
    pub fn append_to(self, parts: &mut Vec<Self>) {
        match (parts.last_mut(), &self) {
            (Some(Self::Fragment { frame: last_frame, range: last_range }), Self::Fragment { frame, range })
                if Arc::ptr_eq(last_frame, frame) =>
            {
                last_range.end = range.end;
            }
            _ => parts.push(self),
        }
    }

    pub fn encode(&self, output: &mut impl Write) {
        let mut write_bytes = |bytes: &[u8]| output.write_all(bytes).expect("the output is in memory");
        match self {
            Self::Whole { message, frame_bytes } => {
                write_bytes(&(*frame_bytes as u32).to_le_bytes());
                postcard::to_io(message, output).expect("messages serialize");
            }
            Self::Fragment { frame, range } => {
                write_bytes(&(FRAGMENT_FLAG | range.len() as u32).to_le_bytes());
                write_bytes(&(frame.frame_bytes as u32).to_le_bytes());
                write_bytes(&((frame.segments[0].len().wrapping_neg() % BLOCK_SIZE) as u16).to_le_bytes());
                write_bytes(&[frame.channel]);
                let mut segment_start = 0;
                for segment in &frame.segments {
                    let clamp_offset = |offset: usize| offset.saturating_sub(segment_start).min(segment.len());
                    write_bytes(&segment[clamp_offset(range.start)..clamp_offset(range.end)]);
                    segment_start += segment.len();
                }
            }
        }
    }
}

/// Returns the payloads in the order of their serialization. One that is missing here is copied.
fn list_payloads(message: &Message) -> Vec<&Payload> {
    match message {
        Message::GuestRequest(GuestRequest {
            body: GuestRequestBody::Operation { operation: Operation::Write { payload, .. }, .. },
            ..
        })
        | Message::GuestReply(GuestReply {
            body: GuestReplyBody::Completed { result: Ok(OperationOutput::Blocks(payload)), .. },
            ..
        })
        | Message::ReaderReply(ReaderReply { result: Some(Ok(OperationOutput::Blocks(payload))), .. }) => vec![payload],
        Message::Primary(Fenced { body: PrimaryMessage::BaseChunk { versions, .. }, .. })
        | Message::Repair(RepairMessage::Reply { versions, .. }) => vec![&versions.payload],
        Message::Primary(Fenced { body: PrimaryMessage::Append(append), .. }) => (append.records.iter())
            .filter_map(
                |record| if let RecordBody::Write { payload, .. } = &record.body { Some(payload) } else { None },
            )
            .collect(),
        _ => Vec::new(),
    }
}

fn encode_segments(message: &Message) -> Vec<Bytes> {
    let payloads = list_payloads(message);
    let writer = SegmentWriter { payloads: &payloads, segments: Vec::new(), copied_bytes: Vec::new() };
    let SegmentWriter { mut segments, copied_bytes, .. } =
        postcard::to_io(message, writer).expect("messages serialize");
    segments.push(copied_bytes.into());
    segments
}

/// Recognizes the next of `payloads` by its address and shares it. Copies all other output of the serializer.
struct SegmentWriter<'a> {
    payloads: &'a [&'a Payload],
    segments: Vec<Bytes>,
    /// The output since the last payload.
    copied_bytes: Vec<u8>,
}

impl Write for SegmentWriter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        match self.payloads {
            [payload, remainder @ ..] if std::ptr::eq(&payload.data[..], data) => {
                self.segments.extend([std::mem::take(&mut self.copied_bytes).into(), payload.data.clone()]);
                self.payloads = remainder;
            }
            _ => self.copied_bytes.extend_from_slice(data),
        }
        Ok(data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
