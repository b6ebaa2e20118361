//! Frames: a little-endian `u32` length, then a postcard message.

use tervol_protocol::{Message, decode_shared};

pub const MAX_FRAME_BYTES: usize = 16 << 20;
pub(crate) const HEADER_BYTES: usize = 4;
/// A frame of this size gets a buffer of its own, which its payload may keep.
const MIN_SHARED_FRAME_BYTES: usize = 32 << 10;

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
pub(crate) struct Frame(pub Message);

impl Frame {
    /// Returns the length without the header. Payload bytes are not read.
    pub fn compute_length(&self) -> usize {
        postcard::experimental::serialized_size(&self.0).expect("messages serialize")
    }

    /// `frame_bytes` is the result of [`Self::compute_length`].
    pub fn encode(&self, frame_bytes: usize, output: &mut impl std::io::Write) {
        output.write_all(&(frame_bytes as u32).to_le_bytes()).expect("the output is in memory");
        postcard::to_io(&self.0, output).expect("messages serialize");
    }
}

/// Reassembles frames from a byte stream.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    incomplete_frame: Vec<u8>,
}

impl FrameDecoder {
    pub fn get_missing_bytes(&self) -> usize {
        get_required_bytes(&self.incomplete_frame)
            .map_or(0, |required_bytes| required_bytes - self.incomplete_frame.len())
    }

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
            self.incomplete_frame.reserve_exact(missing_bytes);
            let (part, remainder) = input.split_at(missing_bytes.min(input.len()));
            self.incomplete_frame.extend_from_slice(part);
            input = remainder;
            if self.incomplete_frame.len() < get_required_bytes(&self.incomplete_frame)? {
                continue;
            }
            if self.incomplete_frame.len() >= MIN_SHARED_FRAME_BYTES {
                frames.push(decode_shared(std::mem::take(&mut self.incomplete_frame).into(), decode_frame)?);
            } else {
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
    match postcard::take_from_bytes(&frame[HEADER_BYTES..])? {
        (message, []) => Ok(Frame(message)),
        (_, remainder) => Err(FrameError::TrailingBytes { trailing_bytes: remainder.len() }),
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use tervol_protocol::{GuestRequest, GuestRequestBody, Operation, Payload};

    use super::*;

    fn generate_stream(random: &mut StdRng) -> (Vec<Frame>, Vec<u8>) {
        let generate_frame = |_| {
            let max_exponent = if random.random_ratio(1, 20) { 18 } else { 14 };
            let data: Vec<u8> = (0..1 << random.random_range(0..max_exponent)).map(|_| random.random()).collect();
            let operation = Operation::Write { offset: random.random(), payload: Payload::new(data.into()) };
            let body = GuestRequestBody::Operation { sequence: random.random(), operation };
            let request = GuestRequest { volume_id: Default::default(), stream_id: Default::default(), body };
            Frame(Message::GuestRequest(request))
        };
        let frames: Vec<_> = (0..6).map(generate_frame).collect();
        let mut stream = Vec::new();
        frames.iter().for_each(|frame| frame.encode(frame.compute_length(), &mut stream));
        (frames, stream)
    }

    fn decode_chunks(stream: &[u8], chunk_bytes: usize) -> (Vec<Frame>, Result<(), String>) {
        let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
        let result = stream.chunks(chunk_bytes).try_for_each(|chunk| decoder.decode(chunk, &mut frames));
        (frames, result.map_err(|error| error.to_string()))
    }

    #[test]
    fn decode_frames_at_any_chunk_size() {
        for seed in 0..300 {
            let random = &mut StdRng::seed_from_u64(seed);
            let (expected, stream) = generate_stream(random);
            assert_eq!(expected.iter().map(|frame| HEADER_BYTES + frame.compute_length()).sum::<usize>(), stream.len());
            let chunk_bytes = random.random_range(1..=1 << (seed % 15));
            assert_eq!(decode_chunks(&stream, chunk_bytes), (expected, Ok(())), "seed={seed}");
        }
    }

    #[test]
    fn decode_corrupt_streams_independently_of_chunk_size() {
        let mut error_count = 0;
        for seed in 0..5000 {
            let random = &mut StdRng::seed_from_u64(seed);
            let (_, mut stream) = generate_stream(random);
            for _ in 0..random.random_range(1..6) {
                let index = random.random_range(0..stream.len().min(64));
                stream[index] = if random.random() { random.random() } else { random.random_range(0..8) };
            }
            let expected = decode_chunks(&stream, stream.len());
            assert_eq!(decode_chunks(&stream, random.random_range(1..100)), expected, "seed={seed}");
            error_count += usize::from(expected.1.is_err());
        }
        assert!(error_count > 1000, "error_count={error_count}");
    }

    #[test]
    fn refuse_oversized_frame_at_its_header() {
        let (_, result) = decode_chunks(&(MAX_FRAME_BYTES as u32 + 1).to_le_bytes(), 1);
        assert_eq!(result.unwrap_err(), "frame_bytes=16777217 exceeds the limit of 16777216");
    }
}
