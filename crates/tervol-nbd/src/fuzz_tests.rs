//! Seeded fuzzing of the sans-I/O parsers: no input causes a panic or unbounded buffering, and the result does not
//! depend on how the input is fragmented.

use std::io::IoSlice;

use bytes::{Buf, BufMut, BytesMut};
use rand::prelude::*;

use crate::handshake::{Handshake, Step};
use crate::reply::ReplyQueue;
use crate::request::{Request, RequestParser};
use crate::wire::Negotiated;
use crate::{Command, CommandOutput, MAX_PAYLOAD_BYTES, ProtocolError};

const SEED_COUNT: u64 = 3000;
const SIZE_BYTES: u64 = 1 << 40;

fn generate_bytes(rng: &mut StdRng, length: usize) -> Vec<u8> {
    let mut data = vec![0; length];
    rng.fill_bytes(&mut data);
    data
}

fn corrupt_input(rng: &mut StdRng, input: &mut Vec<u8>) {
    for _ in 0..rng.random_range(0..4) {
        let index = rng.random_range(0..input.len().min(200));
        input[index] = *[0, 1, 0xff, rng.random()].choose(rng).unwrap();
    }
    if rng.random_ratio(1, 4) {
        input.truncate(rng.random_range(0..input.len()));
    }
}

fn generate_options(rng: &mut StdRng) -> Vec<u8> {
    let mut input = 3u32.to_be_bytes().to_vec();
    for _ in 0..rng.random_range(1..8) {
        let option = rng.random_range(0..13);
        let data = match option {
            _ if rng.random_ratio(1, 10) => {
                let length = *[1, 5, 4097, 70_000].choose(rng).unwrap();
                generate_bytes(rng, length)
            }
            1 => b"db".to_vec(),
            6 | 7 => b"\0\0\0\x02db\0\x02\0\x01\0\x03".to_vec(),
            9 | 10 => b"\0\0\0\x02db\0\0\0\x01\0\0\0\x0fbase:allocation".to_vec(),
            _ => Vec::new(),
        };
        input.put_slice(b"IHAVEOPT");
        input.put_u32(option);
        input.put_u32(data.len() as u32);
        input.extend(data);
    }
    corrupt_input(rng, &mut input);
    input
}

fn run_handshake(input: &[u8], fragment_bytes: usize) -> (Vec<u8>, Result<Option<Negotiated>, ProtocolError>) {
    let mut handshake = Handshake::new();
    let mut buffer = BytesMut::new();
    for fragment in input.chunks(fragment_bytes) {
        buffer.put_slice(fragment);
        loop {
            match handshake.parse_step(&mut buffer) {
                Ok(None) => break,
                Ok(Some(Step::Continue)) => {}
                Ok(Some(Step::List)) => handshake.answer_list(Ok(vec!["db".to_owned()])),
                Ok(Some(Step::Describe(query))) => _ = handshake.answer_export(&query, SIZE_BYTES),
                Ok(Some(Step::Open(query))) => {
                    let negotiated = handshake.answer_export(&query, SIZE_BYTES);
                    return (handshake.output, Ok(Some(negotiated)));
                }
                Ok(Some(Step::Abort)) => return (handshake.output, Ok(None)),
                Err(error) => return (handshake.output, Err(error)),
            }
        }
        assert!(buffer.len() < (64 << 10) + 16, "buffered_bytes={}", buffer.len());
    }
    (handshake.output, Ok(None))
}

#[test]
fn handshake_is_independent_of_fragmentation() {
    let (mut opened_count, mut error_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let input = generate_options(&mut rng);
        let expected = run_handshake(&input, usize::MAX);
        assert_eq!(run_handshake(&input, rng.random_range(1..40)), expected, "seed={seed}");
        opened_count += u64::from(matches!(expected.1, Ok(Some(_))));
        error_count += u64::from(expected.1.is_err());
    }
    assert!(opened_count > 100 && error_count > 100, "opened_count={opened_count} error_count={error_count}");
}

fn generate_requests(rng: &mut StdRng) -> Vec<u8> {
    let mut input = Vec::new();
    for cookie in 0..rng.random_range(1..10) {
        let command_type = *[0, 0, 1, 1, 1, 3, 4, 6, 7, rng.random_range(0..10)].choose(rng).unwrap();
        let max_length = if command_type == 1 { 200_000 } else { u32::MAX };
        let length = *[0, 1, 512, 4096, 4097, max_length].choose(rng).unwrap();
        input.put_u32(0x2560_9513);
        input.put_u16(if rng.random_ratio(1, 4) { rng.random_range(0..64) } else { 0 });
        input.put_u16(command_type);
        input.put_u64(cookie);
        input.put_u64(*[0, 511, 5 << 30, SIZE_BYTES - 4096, SIZE_BYTES, u64::MAX].choose(rng).unwrap());
        input.put_u32(length);
        input.extend(generate_bytes(rng, if command_type == 1 { length as usize } else { 0 }));
    }
    corrupt_input(rng, &mut input);
    input
}

fn parse_requests(mut input: &[u8], fragment_bytes: usize) -> (Vec<Request>, Option<ProtocolError>) {
    let negotiated = Negotiated { size_bytes: SIZE_BYTES, has_structured_replies: true, has_allocation_context: true };
    let mut parser = RequestParser::new(negotiated, BytesMut::new());
    let mut requests = Vec::new();
    loop {
        match parser.parse_request() {
            Ok(Some(request)) => requests.push(request),
            Ok(None) if input.is_empty() => return (requests, None),
            Ok(None) => {
                let mut buffer = parser.get_receive_buffer();
                assert!((1..=MAX_PAYLOAD_BYTES as usize).contains(&buffer.remaining_mut()));
                buffer.put((&mut input).take(fragment_bytes.min(buffer.remaining_mut())));
            }
            Err(error) => return (requests, Some(error)),
        }
    }
}

#[test]
fn request_parser_admits_only_valid_ranges_at_any_fragmentation() {
    let mut write_count = 0;
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let input = generate_requests(&mut rng);
        let expected = parse_requests(&input, usize::MAX);
        assert!(parse_requests(&input, rng.random_range(1..100)) == expected, "seed={seed}");
        for request in expected.0 {
            let Request::Valid(header, command) = request else { continue };
            assert!(u128::from(header.offset) + u128::from(header.length) <= SIZE_BYTES.into(), "seed={seed}");
            assert_eq!(header.length == 0, command == Command::Flush, "seed={seed}");
            assert!(header.get_memory_bytes() <= MAX_PAYLOAD_BYTES.into(), "seed={seed}");
            if let Command::Write { data, .. } = command {
                assert_eq!(data.len(), header.length as usize, "seed={seed}");
                write_count += 1;
            }
        }
    }
    assert!(write_count > 100, "write_count={write_count}");
}

#[test]
fn reply_queue_survives_partial_writes() {
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut queue = ReplyQueue::new(false);
        let (mut expected, mut sent) = (Vec::new(), Vec::new());
        let mut memory_bytes = 0;
        for request in parse_requests(&generate_requests(&mut rng), usize::MAX).0 {
            let Request::Valid(header, command) = request else { continue };
            expected.put_u64(0x6744_6698 << 32);
            expected.put_u64(header.cookie);
            let mut output = CommandOutput::Done;
            if let Command::Read { length, .. } = command {
                let mut data = generate_bytes(&mut rng, length as usize);
                expected.put_slice(&data);
                let second_segment = data.split_off(data.len() / 2);
                output = CommandOutput::Data(vec![data.into(), second_segment.into()]);
            }
            memory_bytes += header.get_memory_bytes();
            queue.push_reply(header, Ok(output), header.get_memory_bytes());
        }
        while queue.get_reply_count() > 0 {
            let mut slices = [IoSlice::new(&[]); 3];
            let slice_count = queue.fill_slices(&mut slices);
            let limit = *[1, 16, 5000].choose(&mut rng).unwrap();
            let bytes: Vec<u8> = slices[..slice_count].iter().flat_map(|slice| &**slice).take(limit).copied().collect();
            memory_bytes -= queue.consume_bytes(bytes.len());
            sent.extend(bytes);
        }
        assert!(sent == expected && memory_bytes == 0, "seed={seed}");
    }
}
