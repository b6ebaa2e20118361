//! Serves the guests of clones from the cache when they read the same blocks of an image, as in a mass start.
//!
//! Only verified data enters the cache, and it is verified again at each read. Scrubs, proofs and rebuilds read the disk.

use bytes::BytesMut;
use tervol_protocol::{BLOCK_SIZE, Payload};

use super::view::{LoadedBlocks, View};
use crate::error::ReadError;
use crate::io::IoClass;
use crate::table::BlockEntry;

/// Longer reads are mostly scans, which would evict everything else.
const MAX_CACHED_READ_BLOCK_COUNT: usize = 64;

impl View {
    /// Returns whether another clone may read `version` from the same files.
    fn is_shared(&self, version: &BlockEntry) -> bool {
        let has_several_clones =
            |depth| self.get_files(depth).get_replica().read_state(|state| state.clones.count_clones() > 1);
        version.has_data() && (1..=version.depth).any(has_several_clones)
    }

    pub(super) fn should_cache_blocks(&self, versions: &[BlockEntry]) -> bool {
        versions.len() <= MAX_CACHED_READ_BLOCK_COUNT && versions.iter().any(|version| self.is_shared(version))
    }

    /// `versions` are those of the blocks from `first_block` on.
    pub(super) async fn read_shared_blocks(
        &self,
        versions: &[BlockEntry],
        first_block: u64,
    ) -> Result<Payload, ReadError> {
        let cache = &self.reader.page_cache;
        let get_cache_key = |version: &BlockEntry| self.get_files(version.depth).get_replica().cache_key;
        let find_block = |version: &BlockEntry| {
            self.is_shared(version).then(|| cache.find_block(get_cache_key(version), version))?
        };
        let cached_blocks: Vec<_> = versions.iter().map(find_block).collect();
        let mask_version = |(version, cached_block): (&BlockEntry, &Option<_>)| match cached_block {
            Some(_) => BlockEntry::default(),
            None => *version,
        };
        let missing_versions: Vec<_> = versions.iter().zip(&cached_blocks).map(mask_version).collect();
        let LoadedBlocks { data, unreadable_positions } = self.load_blocks(&missing_versions, IoClass::Guest).await;
        let mut data = BytesMut::from(data);
        for (block, cached_block) in data.chunks_mut(BLOCK_SIZE).zip(&cached_blocks) {
            cached_block.iter().for_each(|cached_block| block.copy_from_slice(cached_block));
        }
        let loaded_blocks = LoadedBlocks { data: data.freeze(), unreadable_positions };
        let payload = loaded_blocks.verify(self.lineage_id, versions, |position| first_block + position as u64)?;
        for (version, block) in missing_versions.iter().zip(payload.data.chunks(BLOCK_SIZE)) {
            if self.is_shared(version) {
                cache.offer_block(get_cache_key(version), version, block);
            }
        }
        Ok(payload)
    }
}
