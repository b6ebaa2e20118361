//! Block geometry, checksums and stamped block versions.

use serde::{Deserialize, Serialize};

pub(crate) const BLOCK_SIZE: usize = 4096;
pub(crate) const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// A region is the unit of metadata pages, watermarks and rebuild cursors.
pub(crate) const BLOCKS_PER_REGION: u64 = 256;
pub(crate) const REGION_BYTES: u64 = BLOCKS_PER_REGION * BLOCK_BYTES;
pub(crate) const MAX_VOLUME_BYTES: u64 = 16 << 40;
/// Exceeds every region index. As a cursor it means "all regions".
pub(crate) const END_REGION: u64 = MAX_VOLUME_BYTES / REGION_BYTES;

/// A BLAKE3 hash of replica content. In the digest of a range of regions, the sum of the stamps replaces the last 8 bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl std::fmt::Display for Digest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        blake3::Hash::from_bytes(self.0).fmt(formatter)
    }
}
