//! Frames: a little-endian `u32` length, then a postcard message. An empty frame is a ping.

use tervol_protocol::Message;

pub const MAX_FRAME_BYTES: usize = 16 << 20;
const HEADER_BYTES: usize = 4;

#[derive(Debug, thiserror::Error)]
pub(crate) enum FrameError {
    #[error("frame_bytes={frame_bytes} exceeds the limit of {MAX_FRAME_BYTES}")]
    TooLarge { frame_bytes: usize },
    #[error("a frame has trailing_bytes={trailing_bytes} after its message")]
    TrailingBytes { trailing_bytes: usize },
    #[error("a frame does not contain a valid message: {0}")]
    Malformed(#[from] postcard::Error),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Frame {
    Ping,
    Message(Message),
}

impl Frame {
    /// Returns the length without the header. Payload bytes are not read.
    pub fn compute_length(&self) -> usize {
        match self {
            Self::Ping => 0,
            Self::Message(message) => postcard::experimental::serialized_size(message).expect("messages serialize"),
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        let start = output.len();
        output.extend_from_slice(&[0; HEADER_BYTES]);
        if let Self::Message(message) = self {
            postcard::to_io(message, &mut *output).expect("messages serialize");
        }
        let length = (output.len() - start - HEADER_BYTES) as u32;
        output[start..start + HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    }
}

/// Reassembles frames from a byte stream.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    incomplete_frame: Vec<u8>,
}

impl FrameDecoder {
    /// Appends the frames that `input` completes. Only a frame that spans inputs is buffered.
    pub fn decode(&mut self, mut input: &[u8], frames: &mut Vec<Frame>) -> Result<(), FrameError> {
        while !input.is_empty() {
            if self.incomplete_frame.is_empty()
                && let Some((frame, remainder)) = input.split_at_checked(get_required_bytes(input)?)
            {
                frames.push(decode_frame(frame)?);
                input = remainder;
                continue;
            }
            let missing_bytes = get_required_bytes(&self.incomplete_frame)? - self.incomplete_frame.len();
            let (part, remainder) = input.split_at(missing_bytes.min(input.len()));
            self.incomplete_frame.extend_from_slice(part);
            input = remainder;
            if self.incomplete_frame.len() == get_required_bytes(&self.incomplete_frame)? {
                frames.push(decode_frame(&self.incomplete_frame)?);
                self.incomplete_frame.clear();
            }
        }
        Ok(())
    }
}

/// Returns the size of the frame that starts `input`, or of a header while that is incomplete.
fn get_required_bytes(input: &[u8]) -> Result<usize, FrameError> {
    let frame_bytes = input.first_chunk().map_or(0, |header| u32::from_le_bytes(*header) as usize);
    if frame_bytes > MAX_FRAME_BYTES {
        return Err(FrameError::TooLarge { frame_bytes });
    }
    Ok(HEADER_BYTES + frame_bytes)
}

fn decode_frame(frame: &[u8]) -> Result<Frame, FrameError> {
    if frame.len() == HEADER_BYTES {
        return Ok(Frame::Ping);
    }
    match postcard::take_from_bytes(&frame[HEADER_BYTES..])? {
        (message, []) => Ok(Frame::Message(message)),
        (_, remainder) => Err(FrameError::TrailingBytes { trailing_bytes: remainder.len() }),
    }
}
