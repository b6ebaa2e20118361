//! Frames between nodes: decoding does not depend on fragmentation, and what it returns survives a round trip.
#![no_main]

#[allow(dead_code, unused_imports)]
#[path = "../../crates/tervol-transport/src/network/frame/mod.rs"]
mod frame;

use frame::{Frame, FrameDecoder};
use tervol_protocol::{ClusterVersion, Message};

fn decode_stream(stream: &[u8], version: ClusterVersion, chunk_bytes: usize) -> (Vec<Message>, bool) {
    let (mut decoder, mut frames) = (FrameDecoder::new(version), Vec::new());
    let is_valid = stream.chunks(chunk_bytes).all(|chunk| decoder.decode(chunk, &mut frames).is_ok());
    (frames, is_valid)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let version = [ClusterVersion(7), ClusterVersion::LATEST][input.len() % 2];
    // The second stream is one frame with a correct length, which mutations would otherwise rarely keep.
    for stream in [input, &[&(input.len() as u32).to_le_bytes(), input].concat()] {
        let expected = decode_stream(stream, version, usize::MAX);
        assert_eq!(decode_stream(stream, version, 1 + input.len() % 17), expected);
        let mut encoded = Vec::new();
        for message in &expected.0 {
            Frame::new(message.clone(), version).unwrap().split_into_parts(0, |part| part.encode(&mut encoded));
        }
        assert_eq!(decode_stream(&encoded, version, usize::MAX), (expected.0, true));
    }
});
