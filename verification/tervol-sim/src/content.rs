//! Self-describing block content, so that any byte read names the write that produced it.
//!
//! A cell is the smallest range that a guest writes. Cells are the 512-byte sectors of a block, two of which are
//! split at odd offsets so that writes can also be unaligned.
//!
//! Each cell ends in its own CRC32C, like an ext4 superblock. All fully written blocks therefore have the same CRC32C, and a
//! store that relies on that checksum detects no stale, misplaced or torn block.

use std::ops::Range;

use bytes::Bytes;
use tervol_protocol::BLOCK_BYTES;

const CELL_BOUNDARIES: [u64; 11] = [0, 512, 1001, 1024, 1536, 2048, 2560, 2603, 3072, 3584, 4096];
const TRAILER_SIZE: usize = 4;
pub const CELLS_PER_BLOCK: u64 = CELL_BOUNDARIES.len() as u64 - 1;

/// Identifies the guest write that filled a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

impl WriteId {
    /// The value of a cell that is trimmed or was never written.
    pub const ZERO: Self = Self(0);
}

pub fn get_cell_offset(cell: u64) -> u64 {
    cell / CELLS_PER_BLOCK * BLOCK_BYTES + CELL_BOUNDARIES[(cell % CELLS_PER_BLOCK) as usize]
}

pub fn get_cell_bytes(cells: &Range<u64>) -> Range<u64> {
    get_cell_offset(cells.start)..get_cell_offset(cells.end)
}

pub fn get_block_cells(blocks: Range<u64>) -> Range<u64> {
    blocks.start * CELLS_PER_BLOCK..blocks.end * CELLS_PER_BLOCK
}

/// Returns the cell that starts at `offset`.
///
/// # Panics
/// If no cell starts there. Every multiple of 512 starts one.
pub fn find_cell(offset: u64) -> u64 {
    let index = CELL_BOUNDARIES.binary_search(&(offset % BLOCK_BYTES));
    let index = index.unwrap_or_else(|_| panic!("offset={offset} is not a cell boundary"));
    offset / BLOCK_BYTES * CELLS_PER_BLOCK + index as u64
}

fn compute_trailer(body: &[u8]) -> [u8; TRAILER_SIZE] {
    (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, body) as u32).to_le_bytes()
}

/// The body of a cell is this pattern, repeated. It includes the cell, so misplaced data is detected.
fn get_pattern(write_id: WriteId, cell: u64) -> [u8; 16] {
    if write_id == WriteId::ZERO {
        return [0; 16];
    }
    let check = (write_id.0.rotate_left(32) ^ cell).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (u128::from(check) << 64 | u128::from(write_id.0)).to_le_bytes()
}

pub fn generate_content(write_id: WriteId, cells: Range<u64>) -> Bytes {
    let bytes = get_cell_bytes(&cells);
    let mut content = Vec::with_capacity((bytes.end - bytes.start) as usize + 16);
    for cell in cells {
        let pattern = get_pattern(write_id, cell);
        let (start, end) = (content.len(), (get_cell_offset(cell + 1) - bytes.start) as usize);
        while content.len() < end {
            content.extend_from_slice(&pattern);
        }
        content.truncate(end);
        if write_id != WriteId::ZERO {
            let (body, trailer) = content[start..].split_last_chunk_mut().expect("a cell is longer than its trailer");
            *trailer = compute_trailer(body);
        }
    }
    content.into()
}

/// Returns the write that filled each of `cells`, or the first cell that no write could have produced.
pub fn decode_content(content: &[u8], cells: Range<u64>) -> Result<Vec<WriteId>, u64> {
    let start = get_cell_offset(cells.start);
    let decode_cell = |cell: u64| {
        let bytes =
            content.get((get_cell_offset(cell) - start) as usize..(get_cell_offset(cell + 1) - start) as usize)?;
        let write_id = WriteId(u64::from_le_bytes(*bytes.first_chunk()?));
        let (body, trailer) = bytes.split_last_chunk()?;
        let expected_trailer = if write_id == WriteId::ZERO { [0; TRAILER_SIZE] } else { compute_trailer(body) };
        let is_valid = body[..16] == get_pattern(write_id, cell)
            && body[16..] == body[..body.len() - 16]
            && *trailer == expected_trailer;
        is_valid.then_some(write_id)
    };
    cells.map(|cell| decode_cell(cell).ok_or(cell)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sector_starts_a_cell() {
        for offset in (0..3 * BLOCK_BYTES).step_by(512) {
            assert_eq!(get_cell_offset(find_cell(offset)), offset);
        }
    }

    #[test]
    fn generate_blocks_with_equal_crc32c() {
        let first = generate_content(WriteId(7), get_block_cells(0..1));
        let second = generate_content(WriteId(8), get_block_cells(5..6));
        assert_ne!(first, second);
        assert_eq!(compute_trailer(&first), compute_trailer(&second));
    }

    #[test]
    fn decode_detects_any_changed_byte_and_misplaced_data() {
        let content = generate_content(WriteId(7), 8..13);
        assert_eq!(decode_content(&content, 8..13), Ok(vec![WriteId(7); 5]));
        assert_eq!(decode_content(&content, 18..23), Err(18));
        for index in 0..content.len() {
            let mut damaged = content.to_vec();
            damaged[index] ^= 4;
            assert!(decode_content(&damaged, 8..13).is_err(), "index={index}");
        }
    }
}
