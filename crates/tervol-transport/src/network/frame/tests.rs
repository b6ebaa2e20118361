use rand::prelude::*;
use tervol_protocol::{ClusterVersion, GuestRequest, GuestRequestBody, Message, Operation, Payload, VolumeId};

use super::*;

pub fn generate_write(random: &mut StdRng, volume_id: u64, size_bytes: usize) -> Message {
    let mut data = vec![0; size_bytes];
    random.fill_bytes(&mut data);
    let operation =
        Operation::Write { offset: random.random(), payload: Payload::new(data.into(), Default::default(), 0) };
    let body = GuestRequestBody::Operation { sequence: random.random(), operation };
    Message::GuestRequest(GuestRequest { volume_id: VolumeId(volume_id), stream_id: Default::default(), body })
}

pub fn build_frame(message: &Message) -> Frame {
    Frame::new(message.clone(), ClusterVersion::LATEST).unwrap()
}

fn generate_stream(random: &mut StdRng) -> (Vec<Message>, Vec<u8>) {
    let generate_message = |_| {
        let max_exponent = if random.random_ratio(1, 4) { 18 } else { 14 };
        let size_bytes = 1 << random.random_range(0..max_exponent);
        generate_write(random, 0, size_bytes)
    };
    let messages: Vec<_> = (0..6).map(generate_message).collect();
    let mut stream = Vec::new();
    for message in &messages {
        build_frame(message).split_into_parts(random.random(), |part| {
            let expected_length = stream.len() + part.get_encoded_bytes();
            part.encode(&mut stream);
            assert_eq!(stream.len(), expected_length);
        });
    }
    (messages, stream)
}

fn decode_chunks(stream: &[u8], chunk_bytes: usize) -> (Vec<Message>, Result<(), String>) {
    let mut decoder = FrameDecoder::new(ClusterVersion::LATEST);
    let mut messages = Vec::new();
    let result = stream.chunks(chunk_bytes).try_for_each(|chunk| decoder.decode(chunk, &mut messages));
    (messages, result.map_err(|error| error.to_string()))
}

#[test]
fn decode_frames_at_any_chunk_size() {
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (expected, stream) = generate_stream(random);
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
fn align_large_payloads_until_the_pool_is_exhausted() {
    let random = &mut StdRng::seed_from_u64(1);
    let is_aligned = |message: &Message| {
        matches!(message, Message::GuestRequest(GuestRequest {
            body: GuestRequestBody::Operation { operation: Operation::Write { payload, .. }, .. }, ..
        }) if payload.data.as_ptr().addr().is_multiple_of(4096))
    };
    // The second round reuses the slots.
    for _ in 0..2 {
        let expected: Vec<_> = (0..24).map(|_| generate_write(random, 0, 1 << 20)).collect();
        let mut stream = Vec::new();
        for message in &expected {
            build_frame(message).split_into_parts(0, |part| part.encode(&mut stream));
        }
        let (messages, result) = decode_chunks(&stream, 10_000);
        assert!(result.is_ok() && messages == expected);
        assert!((1..expected.len()).contains(&messages.iter().filter(|message| is_aligned(message)).count()));
    }
}

#[test]
fn refuse_oversized_frame_at_its_header() {
    let (_, result) = decode_chunks(&(MAX_FRAME_BYTES as u32 + 1).to_le_bytes(), 1);
    assert_eq!(result.unwrap_err(), "frame_bytes=16777217 exceeds the limit of 16777216");
}

#[test]
fn refuse_invalid_fragment_at_its_header() {
    for (fragment_bytes, frame_bytes, expected) in [
        (1, MAX_FRAME_BYTES as u32 + 1, "frame_bytes=16777217 exceeds the limit of 16777216"),
        (0, 10, "fragment_bytes=0 must be from 1 to the missing_bytes=10 of channel=7"),
        (11, 10, "fragment_bytes=11 must be from 1 to the missing_bytes=10 of channel=7"),
    ] {
        let lengths = [FRAGMENT_FLAG | fragment_bytes, frame_bytes].map(u32::to_le_bytes);
        assert_eq!(decode_chunks(&[lengths.as_flattened(), &[0, 0, 7]].concat(), 1).1.unwrap_err(), expected);
    }
}
