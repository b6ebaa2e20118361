//! Reassembles messages from the plaintext of a connection.

use rustc_hash::FxHashMap;
use tervol_protocol::wire::decode_message;
use tervol_protocol::{ClusterVersion, Message, decode_shared};

use super::buffer::FrameBuffer;
use super::{FRAGMENT_FLAG, FRAGMENT_HEADER_BYTES, MAX_FRAME_BYTES, WHOLE_HEADER_BYTES};

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("frame_bytes={frame_bytes} exceeds the limit of {MAX_FRAME_BYTES}")]
    TooLarge { frame_bytes: usize },
    #[error("fragment_bytes={fragment_bytes} must be from 1 to the missing_bytes={missing_bytes} of channel={channel}")]
    InvalidFragment { channel: u8, fragment_bytes: usize, missing_bytes: usize },
    #[error("a frame has trailing_bytes={trailing_bytes} after its message")]
    TrailingBytes { trailing_bytes: usize },
    #[error("a frame does not contain a valid message: {0}")]
    Malformed(#[from] postcard::Error),
}

struct PartialFrame {
    buffer: FrameBuffer,
    missing_bytes: usize,
}

/// Must be dropped after an error. Its memory is bounded by one frame for each of the 256 channels.
pub struct FrameDecoder {
    version: ClusterVersion,
    /// The start of a unit that spans inputs. A unit is a whole frame with its header, or the header of a fragment.
    incomplete_unit: Vec<u8>,
    partial_frames: FxHashMap<u8, PartialFrame>,
    /// The next `fragment_bytes` of the input belong to the frame of `channel`.
    fragment_bytes: usize,
    channel: u8,
}

impl FrameDecoder {
    pub fn new(version: ClusterVersion) -> Self {
        Self {
            version,
            incomplete_unit: Vec::new(),
            partial_frames: FxHashMap::default(),
            fragment_bytes: 0,
            channel: 0,
        }
    }

    /// Returns how much of the fragmented frames is still to come.
    #[cfg(test)]
    pub(crate) fn get_missing_bytes(&self) -> usize {
        self.partial_frames.values().map(|frame| frame.missing_bytes).sum()
    }

    /// Appends the messages that `input` completes.
    pub fn decode(&mut self, mut input: &[u8], messages: &mut Vec<Message>) -> Result<(), FrameError> {
        while !input.is_empty() {
            let consumed_bytes = match self.fragment_bytes {
                0 => self.consume_unit(input, messages)?,
                _ => self.consume_fragment(input, messages)?,
            };
            input = &input[consumed_bytes..];
        }
        Ok(())
    }

    fn consume_unit(&mut self, input: &[u8], messages: &mut Vec<Message>) -> Result<usize, FrameError> {
        if self.incomplete_unit.is_empty()
            && let Some(unit) = input.get(..get_unit_bytes(input)?)
        {
            self.decode_unit(unit, messages)?;
            return Ok(unit.len());
        }
        let mut unit = std::mem::take(&mut self.incomplete_unit);
        let consumed_bytes = input.len().min(get_unit_bytes(&unit)? - unit.len());
        unit.extend_from_slice(&input[..consumed_bytes]);
        if unit.len() == get_unit_bytes(&unit)? {
            self.decode_unit(&unit, messages)?;
            unit.clear();
        }
        self.incomplete_unit = unit;
        Ok(consumed_bytes)
    }

    fn decode_unit(&mut self, unit: &[u8], messages: &mut Vec<Message>) -> Result<(), FrameError> {
        let length = read_length(unit);
        let body = &unit[WHOLE_HEADER_BYTES..];
        if length & FRAGMENT_FLAG == 0 {
            messages.push(decode_frame(body, self.version)?);
            return Ok(());
        }
        let frame_bytes = validate_frame_bytes(read_length(body))?;
        let fragment_bytes = (length - FRAGMENT_FLAG) as usize;
        let [padding @ .., channel] = *unit.last_chunk::<3>().expect("the unit is the header of a fragment");
        let start_frame = || PartialFrame {
            buffer: FrameBuffer::allocate(frame_bytes, u16::from_le_bytes(padding).into()),
            missing_bytes: frame_bytes,
        };
        let missing_bytes = self.partial_frames.entry(channel).or_insert_with(start_frame).missing_bytes;
        if !(1..=missing_bytes).contains(&fragment_bytes) {
            return Err(FrameError::InvalidFragment { channel, fragment_bytes, missing_bytes });
        }
        self.fragment_bytes = fragment_bytes;
        self.channel = channel;
        Ok(())
    }

    fn consume_fragment(&mut self, input: &[u8], messages: &mut Vec<Message>) -> Result<usize, FrameError> {
        let consumed_bytes = input.len().min(self.fragment_bytes);
        self.fragment_bytes -= consumed_bytes;
        let frame = self.partial_frames.get_mut(&self.channel).expect("the fragment's header has started the frame");
        frame.buffer.append_bytes(&input[..consumed_bytes]);
        frame.missing_bytes -= consumed_bytes;
        if frame.missing_bytes == 0
            && let Some(frame) = self.partial_frames.remove(&self.channel)
        {
            messages.push(decode_shared(frame.buffer.freeze(), |bytes| decode_frame(bytes, self.version))?);
        }
        Ok(consumed_bytes)
    }
}

/// Returns 0 while the field is incomplete.
fn read_length(input: &[u8]) -> u32 {
    input.first_chunk().map_or(0, |field| u32::from_le_bytes(*field))
}

fn validate_frame_bytes(length: u32) -> Result<usize, FrameError> {
    let frame_bytes = length as usize;
    if frame_bytes > MAX_FRAME_BYTES { Err(FrameError::TooLarge { frame_bytes }) } else { Ok(frame_bytes) }
}

/// Returns the size of the unit that starts `input`, or of its first field while that is incomplete.
fn get_unit_bytes(input: &[u8]) -> Result<usize, FrameError> {
    match read_length(input) {
        FRAGMENT_FLAG.. => Ok(FRAGMENT_HEADER_BYTES),
        length => Ok(WHOLE_HEADER_BYTES + validate_frame_bytes(length)?),
    }
}

fn decode_frame(frame: &[u8], version: ClusterVersion) -> Result<Message, FrameError> {
    match decode_message(frame, version)? {
        (message, []) => Ok(message),
        (_, remainder) => Err(FrameError::TrailingBytes { trailing_bytes: remainder.len() }),
    }
}
