//! The checksum of a block, which accompanies it from the gateway to the disks and back. See `journal/block-checksums.md`.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use twox_hash::XxHash3_128;

use crate::mutation::{self, Mutation};
use crate::{BLOCK_BYTES, BLOCK_SIZE, LineageId, Lsn, prefetch_bytes};

/// Returns the CRC32C of `data`. It protects metadata only: all blocks that end in their own CRC32C have the same one.
pub fn compute_checksum(data: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, data) as u32
}

/// A little-endian 128-bit value. Its low 32 bits are the CRC32C of the data, by which it compares with the versions that were
/// stored before server format 6. The others are those of `XXH3(data) ^ XXH3(lineage_id, offset)`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(transparent)]
pub struct BlockChecksum(pub [u8; 16]);

impl BlockChecksum {
    /// `data` is at most one block, and starts at byte `offset` of a volume with `lineage_id`.
    pub fn compute(data: &[u8], lineage_id: LineageId, offset: u64) -> Self {
        let checksum = Self(u128::from(compute_checksum(data)).to_le_bytes()).xor_hash(data);
        if mutation::is_enabled(Mutation::SkipChecksumBinding) {
            return checksum;
        }
        checksum.xor_hash([lineage_id.0, offset].map(u64::to_le_bytes).as_flattened())
    }

    /// Binds the checksum to the LSN that wrote the block.
    pub fn bind_stamp(self, stamp: Lsn) -> Self {
        self.xor_hash(&stamp.0.to_le_bytes())
    }

    pub fn get_crc(self) -> [u8; 4] {
        *self.0.first_chunk().expect("a checksum has 16 bytes")
    }

    fn xor_hash(self, input: &[u8]) -> Self {
        Self((u128::from_le_bytes(self.0) ^ (XxHash3_128::oneshot(input) >> 32 << 32)).to_le_bytes())
    }
}

impl std::fmt::Debug for BlockChecksum {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:032x}", u128::from_le_bytes(self.0))
    }
}

/// Yields the checksum of each 4 KiB of `data`. `offsets` yields their byte offsets in the volume.
pub fn compute_block_checksums(
    data: &[u8],
    lineage_id: LineageId,
    offsets: impl Iterator<Item = u64>,
) -> impl Iterator<Item = BlockChecksum> {
    let mut next_blocks = data.chunks(BLOCK_SIZE).skip(1);
    data.chunks(BLOCK_SIZE).zip(offsets).map(move |(block, offset)| {
        prefetch_bytes(next_blocks.next().unwrap_or_default());
        BlockChecksum::compute(block, lineage_id, offset)
    })
}

fn iter_offsets(first_offset: u64) -> impl Iterator<Item = u64> {
    (0..).map(move |index| first_offset.wrapping_add(index * BLOCK_BYTES))
}

/// Bytes with one checksum per 4 KiB, counted from the first byte. The last chunk may be shorter. It does not say where the
/// bytes belong: the receiver verifies them for the location that it expects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payload {
    #[serde(deserialize_with = "crate::shared_buffer::deserialize_bytes")]
    pub data: Bytes,
    #[serde(serialize_with = "serialize_checksums", deserialize_with = "deserialize_checksums")]
    pub checksums: Vec<BlockChecksum>,
}

impl Payload {
    /// `data` starts at byte `offset` of a volume with `lineage_id`.
    pub fn new(data: Bytes, lineage_id: LineageId, offset: u64) -> Self {
        Self { checksums: compute_block_checksums(&data, lineage_id, iter_offsets(offset)).collect(), data }
    }

    /// Returns whether the payload is intact, and was created with `lineage_id` and `offset`.
    pub fn is_valid(&self, lineage_id: LineageId, offset: u64) -> bool {
        compute_block_checksums(&self.data, lineage_id, iter_offsets(offset)).eq(self.checksums.iter().copied())
    }

    pub fn get_block_count(&self) -> u64 {
        self.checksums.len() as u64
    }

    pub fn get_block(&self, index: usize) -> Bytes {
        self.data.slice(index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE)
    }
}

/// Writes one byte string. Serde would pass each byte of an array to the serializer separately.
fn serialize_checksums<S: Serializer>(checksums: &[BlockChecksum], serializer: S) -> Result<S::Ok, S::Error> {
    // SAFETY: `BlockChecksum` is a transparent wrapper of a byte array, so the slice consists of initialized bytes.
    serializer.serialize_bytes(unsafe { std::slice::from_raw_parts(checksums.as_ptr().cast(), size_of_val(checksums)) })
}

fn deserialize_checksums<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<BlockChecksum>, D::Error> {
    let bytes = <&[u8]>::deserialize(deserializer)?;
    match bytes.as_chunks() {
        (checksums, []) => Ok(checksums.iter().copied().map(BlockChecksum).collect()),
        _ => Err(serde::de::Error::invalid_length(bytes.len(), &"a multiple of 16 bytes")),
    }
}

/// The progress of a volume whose versions may have been stored with only a CRC32C, before server format 6. It changes through the
/// log, so all replicas compute a digest by the same rule, whatever each has converted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum ChecksumPhase {
    /// Neither the volume nor an ancestor has had such a version.
    #[default]
    #[n(0)]
    Native,
    /// No primary has run since the migration or the cloning. Digests cover only the CRC32C of each version.
    #[n(1)]
    Migrated,
    /// Digests cover only the CRC32C of the versions through `last_crc_lsn`.
    #[n(2)]
    Converting {
        #[n(0)]
        last_crc_lsn: Lsn,
    },
    /// All members have converted their versions, and digests cover whole checksums. The conversion gives a block that was
    /// already wrong a valid checksum, so the members must be compared.
    #[n(3)]
    Comparing,
    #[n(4)]
    Converted,
}

impl ChecksumPhase {
    pub fn is_in_progress(self) -> bool {
        !matches!(self, Self::Native | Self::Converted)
    }

    /// Returns the stamp through which digests cover only the CRC32C of a version.
    pub fn get_last_crc_lsn(self) -> Lsn {
        match self {
            Self::Migrated => Lsn(u64::MAX),
            Self::Converting { last_crc_lsn } => last_crc_lsn,
            Self::Native | Self::Comparing | Self::Converted => Lsn(0),
        }
    }

    /// Returns the first phase of a clone. Its members start from replicas that may be in different phases.
    pub fn get_clone_phase(self) -> Self {
        if self == Self::Native { Self::Native } else { Self::Migrated }
    }
}

/// A volume has blocks that an earlier release wrote with only a CRC32C.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, utoipa::ToSchema)]
pub struct ChecksumConversion {
    /// The size of the regions that the slowest member has yet to convert.
    #[n(0)]
    pub remaining_bytes: u64,
    /// All members have converted their blocks, but have not yet been found equal.
    #[n(1)]
    pub is_comparing: bool,
}

#[cfg(test)]
mod tests;
