//! Cuts messages into the parts that a send queue schedules, without copying their payloads.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tervol_protocol::wire::{compute_message_bytes, encode_message};
use tervol_protocol::{
    BLOCK_SIZE, ClusterVersion, Fenced, GuestReply, GuestReplyBody, GuestRequest, GuestRequestBody, Message, Operation,
    OperationOutput, Payload, PrimaryMessage, ReaderReply, RecordBody, RepairMessage,
};

use super::{FRAGMENT_BYTES, FRAGMENT_FLAG, FRAGMENT_HEADER_BYTES, WHOLE_HEADER_BYTES};

/// A message that a connection of `version` can carry.
pub(crate) struct Frame {
    message: Message,
    version: ClusterVersion,
    frame_bytes: usize,
}

impl Frame {
    /// Returns `None` if `message` needs a later version. Payload bytes are not read.
    pub fn new(message: Message, version: ClusterVersion) -> Option<Self> {
        Some(Self { frame_bytes: compute_message_bytes(&message, version)?, message, version })
    }

    /// Returns the length without a header.
    pub fn get_frame_bytes(&self) -> usize {
        self.frame_bytes
    }

    /// Passes on one whole frame, or fragments of at least `FRAGMENT_BYTES` and less than twice that.
    pub fn split_into_parts(self, channel: u8, mut consume: impl FnMut(FramePart)) {
        let frame_bytes = self.frame_bytes;
        let fragment_count = frame_bytes / FRAGMENT_BYTES;
        if fragment_count < 2 {
            return consume(FramePart::Whole(self));
        }
        let frame = Arc::new(EncodedFrame { segments: encode_segments(&self), frame_bytes, channel });
        for index in 0..fragment_count {
            let end = if index + 1 == fragment_count { frame_bytes } else { (index + 1) * FRAGMENT_BYTES };
            consume(FramePart::Fragment { frame: frame.clone(), range: index * FRAGMENT_BYTES..end });
        }
    }

    fn write_message<W: Write>(&self, output: W) -> W {
        encode_message(&self.message, self.version, output).expect("`Frame::new` has serialized the message")
    }
}

pub(crate) struct EncodedFrame {
    /// Their concatenation is the frame.
    segments: Vec<Bytes>,
    frame_bytes: usize,
    channel: u8,
}

pub(crate) enum FramePart {
    Whole(Frame),
    Fragment { frame: Arc<EncodedFrame>, range: Range<usize> },
}

impl FramePart {
    /// Returns the length with the header.
    pub fn get_encoded_bytes(&self) -> usize {
        match self {
            Self::Whole(frame) => WHOLE_HEADER_BYTES + frame.frame_bytes,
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
            Self::Whole(frame) => {
                write_bytes(&(frame.frame_bytes as u32).to_le_bytes());
                frame.write_message(output);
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

fn encode_segments(frame: &Frame) -> Vec<Bytes> {
    let payloads = list_payloads(&frame.message);
    let payload_bytes: usize = payloads.iter().map(|payload| payload.data.len()).sum();
    let writer = SegmentWriter {
        payloads: &payloads,
        payload_offsets: Vec::with_capacity(payloads.len()),
        copied_bytes: Vec::with_capacity(frame.frame_bytes.saturating_sub(payload_bytes)),
    };
    let SegmentWriter { payload_offsets, copied_bytes, .. } = frame.write_message(writer);
    let copied_bytes = Bytes::from(copied_bytes);
    let mut segments = Vec::with_capacity(2 * payloads.len() + 1);
    let mut start = 0;
    for (payload, offset) in payloads.iter().zip(payload_offsets) {
        segments.extend([copied_bytes.slice(start..offset), payload.data.clone()]);
        start = offset;
    }
    segments.push(copied_bytes.slice(start..));
    segments
}

/// Recognizes the next of `payloads` by its address and omits it. Copies all other output of the serializer.
struct SegmentWriter<'a> {
    payloads: &'a [&'a Payload],
    /// Where in `copied_bytes` each omitted payload belongs.
    payload_offsets: Vec<usize>,
    copied_bytes: Vec<u8>,
}

impl Write for SegmentWriter<'_> {
    #[inline]
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.write_all(data).map(|()| data.len())
    }

    #[inline]
    fn write_all(&mut self, data: &[u8]) -> io::Result<()> {
        match self.payloads {
            [payload, remainder @ ..] if std::ptr::eq(&payload.data[..], data) => {
                self.payload_offsets.push(self.copied_bytes.len());
                self.payloads = remainder;
            }
            _ => self.copied_bytes.extend_from_slice(data),
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
