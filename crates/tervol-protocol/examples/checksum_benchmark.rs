//! Prints the time per 4 KiB block of the block checksum and of a CRC32C alone, for data in the cache and in memory.

use std::hint::black_box;
use std::time::Instant;

use tervol_protocol::{BLOCK_SIZE, LineageId, compute_block_checksums, compute_checksum, prefetch_bytes};

const BYTES_PER_ROUND: usize = 512 << 20;
const ROUND_COUNT: usize = 9;

fn compute_crcs(data: &[u8]) {
    let mut next_blocks = data.chunks(BLOCK_SIZE).skip(1);
    for block in data.chunks(BLOCK_SIZE) {
        prefetch_bytes(next_blocks.next().unwrap_or_default());
        black_box(compute_checksum(block));
    }
}

fn compute_full_checksums(data: &[u8]) {
    for checksum in compute_block_checksums(data, LineageId(1), (0..).step_by(BLOCK_SIZE)) {
        black_box(checksum);
    }
}

fn measure_nanoseconds_per_block(data: &[u8], compute_checksums: fn(&[u8])) -> u128 {
    let start_time = Instant::now();
    (0..BYTES_PER_ROUND / data.len()).for_each(|_| compute_checksums(black_box(data)));
    start_time.elapsed().as_nanos() / (BYTES_PER_ROUND / BLOCK_SIZE) as u128
}

fn main() {
    let mut data = vec![0; BYTES_PER_ROUND];
    blake3::Hasher::new().finalize_xof().fill(&mut data);
    for data_bytes in [BLOCK_SIZE, 1 << 20, BYTES_PER_ROUND] {
        let (mut crc_nanoseconds, mut full_nanoseconds) = (Vec::new(), Vec::new());
        for _ in 0..ROUND_COUNT {
            crc_nanoseconds.push(measure_nanoseconds_per_block(&data[..data_bytes], compute_crcs));
            full_nanoseconds.push(measure_nanoseconds_per_block(&data[..data_bytes], compute_full_checksums));
        }
        crc_nanoseconds.sort_unstable();
        full_nanoseconds.sort_unstable();
        println!("data_bytes={data_bytes} crc_nanoseconds={crc_nanoseconds:?} full_nanoseconds={full_nanoseconds:?}");
    }
}
