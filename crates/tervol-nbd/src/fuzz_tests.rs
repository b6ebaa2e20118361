//! Seeded inputs for the checks in `fuzz_target`, and for the reply queue.

use std::io::IoSlice;

use bytes::BufMut;
use rand::prelude::*;

use crate::fuzz_target::{SIZE_BYTES, check_handshake, check_requests};
use crate::reply::ReplyQueue;
use crate::request::Request;
use crate::{Command, CommandOutput};

const SEED_COUNT: u64 = 3000;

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

#[test]
fn handshake_is_independent_of_fragmentation() {
    let mut opened_count = 0;
    let mut error_count = 0;
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let input = generate_options(&mut rng);
        let result = check_handshake(&input, rng.random_range(1..40));
        opened_count += u64::from(matches!(result, Ok(Some(_))));
        error_count += u64::from(result.is_err());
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

#[test]
fn request_parser_admits_only_valid_ranges_at_any_fragmentation() {
    let mut write_count = 0;
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let input = generate_requests(&mut rng);
        let requests = check_requests(&input, rng.random_range(1..100));
        write_count +=
            requests.iter().filter(|request| matches!(request, Request::Valid(_, Command::Write { .. }))).count();
    }
    assert!(write_count > 100, "write_count={write_count}");
}

#[test]
fn reply_queue_survives_partial_writes() {
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut queue = ReplyQueue::new(false);
        let mut expected = Vec::new();
        let mut sent = Vec::new();
        let mut memory_bytes = 0;
        for request in check_requests(&generate_requests(&mut rng), usize::MAX) {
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
            queue.push_reply(header, Ok(output), header.get_memory_bytes(), None);
        }
        while queue.get_reply_count() > 0 {
            let mut slices = [IoSlice::new(&[]); 3];
            let slice_count = queue.fill_slices(&mut slices);
            let limit = *[1, 16, 5000].choose(&mut rng).unwrap();
            let bytes: Vec<u8> = slices[..slice_count].iter().flat_map(|slice| &**slice).take(limit).copied().collect();
            memory_bytes -= queue.consume_bytes(bytes.len()).iter().sum::<u64>();
            sent.extend(bytes);
        }
        assert!(sent == expected && memory_bytes == 0, "seed={seed}");
    }
}
