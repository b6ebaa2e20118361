//! Block geometry and stamped block versions.

mod integrity;

use std::ops::Range;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub use self::integrity::*;
use crate::{LineageId, Lsn};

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

/// Starts loading `data` into the cache. The processor's own prefetcher restarts at each page, and data from a device or
/// another core has a long latency.
#[inline]
pub fn prefetch_bytes(data: &[u8]) {
    data.iter().step_by(64).for_each(prefetch_value);
}

/// Starts loading the cache line in which `value` begins.
#[inline]
pub fn prefetch_value<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch has no effect on the program's state, and every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(value).cast())
    };
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// Returns the indexes of the blocks in `regions`.
pub fn get_region_blocks(regions: Range<u64>) -> Range<u64> {
    regions.start * BLOCKS_PER_REGION..regions.end * BLOCKS_PER_REGION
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

/// Yields the byte offset of each block with data.
fn iter_data_offsets(runs: &[VersionRun]) -> impl Iterator<Item = u64> {
    let runs = runs.iter().filter(|run| run.has_data);
    let blocks = runs.flat_map(|run| (0..run.block_count).map(|index| run.first_block.wrapping_add(index.into())));
    blocks.map(|block| block.wrapping_mul(BLOCK_BYTES))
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
    /// `data` holds the blocks of the `runs` with `has_data`.
    pub fn new(runs: Vec<VersionRun>, data: Bytes, lineage_id: LineageId) -> Self {
        let checksums = compute_block_checksums(&data, lineage_id, iter_data_offsets(&runs)).collect();
        Self { runs, payload: Payload { data, checksums } }
    }

    /// Returns whether the payload holds exactly the blocks that the runs name, in a volume with `lineage_id`.
    pub fn is_valid(&self, lineage_id: LineageId) -> bool {
        let Payload { data, checksums } = &self.payload;
        let block_count: u64 = self.runs.iter().filter(|run| run.has_data).map(|run| u64::from(run.block_count)).sum();
        block_count.checked_mul(BLOCK_BYTES) == Some(data.len() as u64)
            && compute_block_checksums(data, lineage_id, iter_data_offsets(&self.runs)).eq(checksums.iter().copied())
    }
}

/// A BLAKE3 hash of replica content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Digest(pub [u8; 32]);

/// What a replica can state about all live versions of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BlockDigest {
    /// A hash of their stamps and data.
    Intact(u128),
    /// The data of a version is unreadable. The hash covers the stamps and the stored CRC32C of all versions.
    Damaged(u128),
    /// The stamps are unreadable.
    Lost,
}

impl BlockDigest {
    /// An intact block contradicts no damaged one, because a repair replaces that.
    pub fn contradicts_digest(self, other: Self) -> bool {
        std::mem::discriminant(&self) == std::mem::discriminant(&other) && self != other
    }
}

impl std::fmt::Display for Digest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        blake3::Hash::from_bytes(self.0).fmt(formatter)
    }
}
