//! Frames between nodes: decoding does not depend on fragmentation, and what it returns survives a round trip.
#![no_main]

#[allow(dead_code, unused_imports)]
#[path = "../../crates/tervol-transport/src/network/frame/mod.rs"]
mod frame;

use frame::{FrameDecoder, compute_frame_bytes, split_message};
use tervol_protocol::Message;

fn decode_stream(stream: &[u8], chunk_bytes: usize) -> (Vec<Message>, bool) {
    let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
    let is_valid = stream.chunks(chunk_bytes).all(|chunk| decoder.decode(chunk, &mut frames).is_ok());
    (frames, is_valid)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // The second stream is one frame with a correct length, which mutations would otherwise rarely keep.
    for stream in [input, &[&(input.len() as u32).to_le_bytes(), input].concat()] {
        let expected = decode_stream(stream, usize::MAX);
        assert_eq!(decode_stream(stream, 1 + input.len() % 17), expected);
        let mut encoded = Vec::new();
        for message in &expected.0 {
            split_message(message.clone(), compute_frame_bytes(message), 0, |part| part.encode(&mut encoded));
        }
        assert_eq!(decode_stream(&encoded, usize::MAX), (expected.0, true));
    }
});
