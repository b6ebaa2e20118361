//! Block geometry, checksums and stamped block versions.

use std::ops::Range;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Lsn;

pub const BLOCK_SIZE: usize = 4096;
pub const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// A region is the unit of metadata pages, watermarks and rebuild cursors.
pub const BLOCKS_PER_REGION: u64 = 256;
pub const REGION_BYTES: u64 = BLOCKS_PER_REGION * BLOCK_BYTES;
/// Limit on the length of one read or write.
pub const MAX_TRANSFER_BYTES: u64 = 1 << 20;
/// Limit on the length of one trim or allocation query.
pub const MAX_RANGE_BYTES: u64 = 1 << 30;
pub const MAX_VOLUME_BYTES: u64 = 16 << 40;
/// Exceeds every region index. As a cursor it means "all regions".
pub const END_REGION: u64 = MAX_VOLUME_BYTES / REGION_BYTES;

/// Returns the CRC32C of `data`.
pub fn compute_checksum(data: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, data) as u32
}

/// Starts loading `data` into the cache. The processor's own prefetcher restarts at each page, and data from a device or
/// another core has a long latency.
#[inline]
pub fn prefetch_bytes(data: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    for line in data.chunks(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: a prefetch has no effect on the program's state, and every x86-64 processor has it.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) };
    }
}

/// Returns the checksum of each block of `data`.
pub fn compute_block_checksums(data: &[u8]) -> impl Iterator<Item = u32> {
    let mut next_blocks = data.chunks(BLOCK_SIZE).skip(1);
    data.chunks(BLOCK_SIZE).map(move |block| {
        prefetch_bytes(next_blocks.next().unwrap_or_default());
        compute_checksum(block)
    })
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
        Self { checksums: compute_block_checksums(&data).collect(), data }
    }

    pub fn is_valid(&self) -> bool {
        compute_block_checksums(&self.data).eq(self.checksums.iter().copied())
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

impl BlockVersions {
    /// Returns one hash of all versions for each block of the prefix of `blocks` that has versions. The result is empty if a
    /// run lies outside `blocks`. The payload must match the runs.
    pub fn compute_block_digests(&self, blocks: &Range<u64>) -> Vec<Digest> {
        let mut hashers = std::collections::BTreeMap::<u64, blake3::Hasher>::new();
        let mut data_blocks = self.payload.data.chunks(BLOCK_SIZE);
        for run in &self.runs {
            for block in (run.first_block..u64::MAX).take(run.block_count as usize) {
                if !blocks.contains(&block) {
                    return Vec::new();
                }
                let data = if run.has_data { data_blocks.next().unwrap_or_default() } else { &[] };
                hashers
                    .entry(block)
                    .or_default()
                    .update(&run.stamp.0.to_le_bytes())
                    .update(&[run.has_data.into()])
                    .update(data);
            }
        }
        blocks.clone().map_while(|block| Some(Digest(hashers.get(&block)?.finalize().into()))).collect()
    }
}

/// A BLAKE3 hash of replica content. In the digest of a range of regions, the sum of the stamps replaces the last 8 bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    pub fn with_stamp_sum(mut self, stamp_sum: u64) -> Self {
        *self.0.last_chunk_mut().expect("a digest has 32 bytes") = stamp_sum.to_le_bytes();
        self
    }

    /// Both digests must be results of [`Self::with_stamp_sum`]. The sums may have wrapped around.
    pub fn has_lower_stamp_sum(self, other: Self) -> bool {
        let get_sum = |digest: Self| i64::from_le_bytes(*digest.0.last_chunk().expect("a digest has 32 bytes"));
        get_sum(self).wrapping_sub(get_sum(other)) < 0
    }
}

impl std::fmt::Display for Digest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        blake3::Hash::from_bytes(self.0).fmt(formatter)
    }
}
