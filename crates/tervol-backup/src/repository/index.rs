//! The objects that describe the content of one volume in a backup.

use std::ops::Range;

use minicbor::{Decode, Encode};
use roaring::RoaringBitmap;
use tervol_protocol::BLOCK_BYTES;

use crate::key::Key;
use crate::repository::Metadata;

pub const WINDOW_BYTES: u64 = 1 << 30;
const WINDOW_BLOCK_COUNT: u32 = (WINDOW_BYTES / BLOCK_BYTES) as u32;
pub(crate) const PACK_BLOCK_COUNT: u64 = 2048;
/// A window needs 128 full packs, and up to twice as many that are half live.
const MAX_INHERITED_PACK_COUNT: usize = 512;

/// Block indexes relative to the start of a window.
pub(crate) type BlockSet = RoaringBitmap;

/// Starts the name of every object that the backup has created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct BackupId {
    /// The `Catalog::get_id_version` of the first version that lists the backup.
    #[n(0)]
    pub catalog_version: u64,
    /// Keeps the ID unique even if the latest versions of the catalog are lost.
    #[n(1)]
    pub nonce: u64,
}

impl std::fmt::Display for BackupId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}-{:016x}", self.catalog_version, self.nonce)
    }
}

impl BackupId {
    pub(crate) fn from_object_name(file_name: &str) -> Option<Self> {
        Self::parse_name(file_name.split_once('.')?.0)
    }

    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let (version, nonce) = name.split_once('-').filter(|(_, nonce)| nonce.len() == 16)?;
        Some(Self { catalog_version: version.parse().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
    }
}

/// The windows that have data, in ascending order.
#[derive(Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Root {
    #[n(0)]
    pub windows: Vec<WindowEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(crate) struct WindowEntry {
    #[n(0)]
    pub window: u32,
    /// The backup that has created the window's index.
    #[n(1)]
    pub creator_id: BackupId,
    #[n(2)]
    pub block_count: u32,
}

impl Metadata for Root {
    fn is_well_formed(&self) -> bool {
        self.windows.is_sorted_by(|left, right| left.window < right.window)
    }
}

/// A block is live in at most one pack, so packs can be restored in any order. All other blocks are zero.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Index {
    #[n(0)]
    pub packs: Vec<Pack>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub(crate) struct Pack {
    #[n(0)]
    pub creator_id: BackupId,
    /// The object holds the data of these blocks, in ascending order.
    #[cbor(n(1), with = "block_set_encoding")]
    pub stored_blocks: BlockSet,
    /// Those that have not changed since.
    #[cbor(n(2), with = "block_set_encoding")]
    pub live_blocks: BlockSet,
}

impl Metadata for Index {
    fn is_well_formed(&self) -> bool {
        let mut live_blocks = BlockSet::new();
        self.packs.iter().all(|pack| {
            let is_disjoint = live_blocks.is_disjoint(&pack.live_blocks);
            let is_valid = pack.stored_blocks.len() <= PACK_BLOCK_COUNT
                && pack.stored_blocks.max() < Some(WINDOW_BLOCK_COUNT)
                && pack.live_blocks.is_subset(&pack.stored_blocks);
            live_blocks |= &pack.live_blocks;
            is_disjoint && is_valid
        })
    }
}

impl Index {
    pub fn count_blocks(&self) -> u32 {
        self.packs.iter().map(|pack| pack.live_blocks.len() as u32).sum()
    }

    /// Also drops the packs that are then less than half live, and the smallest if there are too many. Returns their live
    /// blocks, which must be stored again. A restore therefore never downloads more than twice its data.
    pub fn remove_blocks(&mut self, changed_blocks: &BlockSet) -> BlockSet {
        for pack in &mut self.packs {
            pack.live_blocks -= changed_blocks;
            pack.live_blocks.optimize();
        }
        let is_sparse = |pack: &mut Pack| 2 * pack.live_blocks.len() < pack.stored_blocks.len();
        let mut dropped_packs: Vec<_> = self.packs.extract_if(.., is_sparse).collect();
        if self.packs.len() > MAX_INHERITED_PACK_COUNT {
            self.packs.sort_by_key(|pack| (std::cmp::Reverse(pack.live_blocks.len()), pack.live_blocks.min()));
            dropped_packs.extend(self.packs.drain(MAX_INHERITED_PACK_COUNT * 3 / 4..));
        }
        dropped_packs.into_iter().fold(BlockSet::new(), |blocks, pack| blocks | pack.live_blocks)
    }
}

/// The names of the objects of one volume, in all its backups.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct VolumePrefix(pub String);

impl VolumePrefix {
    pub fn format_root_name(&self, backup_id: BackupId) -> String {
        format!("{}/{backup_id}.root", self.0)
    }

    pub fn format_window_prefix(&self, window: u32) -> String {
        format!("{}/{window}", self.0)
    }

    pub fn format_index_name(&self, window: u32, creator_id: BackupId) -> String {
        format!("{}/{creator_id}.index", self.format_window_prefix(window))
    }

    /// A backup reads one snapshot, so the name determines the content, and a resumed backup can skip an existing pack.
    pub fn format_pack_name(&self, key: &Key, window: u32, pack: &Pack) -> String {
        let blocks = pack.stored_blocks.iter().flat_map(u32::to_le_bytes);
        let hash = key.compute_hash(&Vec::from_iter(pack.creator_id.nonce.to_le_bytes().into_iter().chain(blocks)));
        format!("{}/{}.{hash:032x}.pack", self.format_window_prefix(window), pack.creator_id)
    }
}

pub(crate) fn get_window_range(window: u32, size_bytes: u64) -> Range<u64> {
    let start = u64::from(window) * WINDOW_BYTES;
    start..size_bytes.min(start + WINDOW_BYTES)
}

/// Returns the blocks that `byte_ranges`, which lie in `window`, touch.
pub(crate) fn collect_blocks(window: u32, byte_ranges: Vec<Range<u64>>) -> BlockSet {
    let start = u64::from(window) * WINDOW_BYTES;
    let mut blocks = BlockSet::new();
    for range in byte_ranges {
        blocks.insert_range(
            ((range.start - start) / BLOCK_BYTES) as u32..(range.end - start).div_ceil(BLOCK_BYTES) as u32,
        );
    }
    blocks
}

/// Returns the byte range of each run of consecutive `blocks`.
pub(crate) fn list_byte_ranges(window: u32, blocks: &[u32]) -> Vec<Range<u64>> {
    let get_offset = |block: u32| u64::from(window) * WINDOW_BYTES + u64::from(block) * BLOCK_BYTES;
    let runs = blocks.chunk_by(|left, right| left + 1 == *right);
    runs.map(|run| get_offset(run[0])..get_offset(run[0] + run.len() as u32)).collect()
}

/// The portable Roaring format, as a byte string.
mod block_set_encoding {
    use minicbor::{Decoder, Encoder};

    use super::BlockSet;

    pub fn encode<C, W: minicbor::encode::Write>(
        blocks: &BlockSet,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        let mut bytes = Vec::new();
        blocks.serialize_into(&mut bytes).map_err(minicbor::encode::Error::message)?;
        encoder.bytes(&bytes)?.ok()
    }

    pub fn decode<C>(decoder: &mut Decoder, _: &mut C) -> Result<BlockSet, minicbor::decode::Error> {
        BlockSet::deserialize_from(decoder.bytes()?).map_err(minicbor::decode::Error::message)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn build_pack(blocks: Range<u32>) -> Pack {
        let stored_blocks = BlockSet::from_iter(blocks);
        Pack {
            creator_id: BackupId { catalog_version: 1, nonce: 2 },
            live_blocks: stored_blocks.clone(),
            stored_blocks,
        }
    }

    #[test]
    fn drop_sparse_packs_and_the_smallest_of_too_many() {
        let mut index = Index { packs: vec![build_pack(0..10), build_pack(10..20)] };
        assert_eq!(index.remove_blocks(&(4..15).collect()), (0..4).collect());
        assert_eq!(index.count_blocks(), 5);
        index.packs.extend((100..700).map(|block| build_pack(block..block + 1)));
        assert_eq!(index.remove_blocks(&BlockSet::new()), (483..700).collect());
        assert_eq!(index.count_blocks(), 5 + 383);
    }

    #[test]
    fn parse_mutated_metadata_without_a_panic() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut index = Index { packs: vec![build_pack(0..100), build_pack(70_000..70_003)] };
        index.remove_blocks(&(4..15).collect());
        let entry = WindowEntry { window: 3, creator_id: index.packs[0].creator_id, block_count: 92 };
        let samples = [index.encode_bytes(), Root { windows: vec![entry] }.encode_bytes()];
        for mut input in samples.into_iter().cycle().take(20_000) {
            for _ in 0..random.random_range(0..4) {
                *input.choose_mut(&mut random).unwrap() = random.random();
            }
            crate::fuzz_parsers(&input);
        }
    }
}
