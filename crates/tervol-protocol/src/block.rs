//! Block geometry, checksums and stamped block versions.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Lsn;

pub const BLOCK_SIZE: usize = 4096;
pub const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// A region is the unit of metadata pages, watermarks and rebuild cursors.
pub const BLOCKS_PER_REGION: u64 = 256;
pub const REGION_BYTES: u64 = BLOCKS_PER_REGION * BLOCK_BYTES;
pub const MAX_VOLUME_BYTES: u64 = 16 << 40;
/// Exceeds every region index. As a cursor it means "all regions".
pub const END_REGION: u64 = MAX_VOLUME_BYTES / REGION_BYTES;

/// Returns the CRC32C of `data`.
pub fn compute_checksum(data: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, data) as u32
}

/// Returns the indexes of the blocks in `regions`.
pub fn get_region_blocks(regions: Range<u64>) -> Range<u64> {
    regions.start * BLOCKS_PER_REGION..regions.end * BLOCKS_PER_REGION
}

/// Bytes with one CRC32C per 4 KiB, counted from the first byte. The last chunk may be shorter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payload {
    #[serde(deserialize_with = "crate::shared_buffer::deserialize_bytes")]
    pub data: Bytes,
    pub checksums: Vec<u32>,
}

impl Payload {
    pub fn new(data: Bytes) -> Self {
        Self { checksums: data.chunks(BLOCK_SIZE).map(compute_checksum).collect(), data }
    }

    pub fn is_valid(&self) -> bool {
        self.data.chunks(BLOCK_SIZE).map(compute_checksum).eq(self.checksums.iter().copied())
    }

    pub fn get_block_count(&self) -> u64 {
        self.checksums.len() as u64
    }

    pub fn get_block(&self, index: usize) -> Bytes {
        self.data.slice(index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE)
    }
}

/// Consecutive blocks that share a stamp and are all data or all zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionRun {
    pub first_block: u64,
    pub block_count: u32,
    /// LSN of the record that last changed the blocks; zero if none did.
    pub stamp: Lsn,
    /// False for a tombstone or a block that was never written.
    pub has_data: bool,
}

/// Stamped blocks, as the base lane and repairs carry them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockVersions {
    /// Within one region. With snapshots, a block may be in several runs.
    pub runs: Vec<VersionRun>,
    /// The blocks of the runs with `has_data`, in order.
    pub payload: Payload,
}

/// A BLAKE3 hash of replica content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl std::fmt::Display for Digest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        blake3::Hash::from_bytes(self.0).fmt(formatter)
    }
}
