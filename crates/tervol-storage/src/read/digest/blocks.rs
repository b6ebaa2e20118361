//! Digests of single blocks, which compare replicas despite damage in other blocks of a region.

use tervol_protocol::{BLOCK_BYTES, BlockChecksum, BlockDigest, Lsn};

use super::hash_compared_versions;
use crate::error::ReadError;
use crate::geometry::{REGION_BLOCK_COUNT, Region, get_blocks};
use crate::io::IoClass;
use crate::read::view::{CachePolicy, View};
use crate::table::{ALL_INDEXES, BlockEntry, StoredChecksum, hash_versions};

#[derive(Clone, Copy, Default)]
struct BlockHashes {
    data_hash: u128,
    /// Every replica has the CRC32C of a version, whether or not it has converted that version.
    crc_hash: u128,
    is_damaged: bool,
    is_lost: bool,
}

impl BlockHashes {
    fn into_digest(self) -> BlockDigest {
        match (self.is_lost, self.is_damaged) {
            (true, _) => BlockDigest::Lost,
            (false, true) => BlockDigest::Damaged(self.crc_hash),
            (false, false) => BlockDigest::Intact(self.data_hash),
        }
    }
}

impl View {
    /// Returns one digest per block index of a region. The view must read data.
    pub async fn compute_block_digests(mut self) -> Result<Vec<BlockDigest>, ReadError> {
        let mut hashes = vec![BlockHashes::default(); REGION_BLOCK_COUNT];
        loop {
            let (regions, end_region) = self.list_regions(|_| false);
            if regions.is_empty() {
                return self.check_deletion(Ok(hashes.into_iter().map(BlockHashes::into_digest).collect()));
            }
            for region in regions {
                hashes = self.hash_region_blocks(region, hashes).await;
            }
            self.release_before(end_region);
        }
    }

    async fn hash_region_blocks(&self, region: Region, mut hashes: Vec<BlockHashes>) -> Vec<BlockHashes> {
        let content = self.load_region(region, IoClass::Bulk, CachePolicy::Peek).await;
        let (catalog, lineage_id) = (self.catalog.clone(), self.lineage_id);
        let live = self.reader.io.compute(move || content.list_live_versions(&catalog, &ALL_INDEXES)).await;
        hashes.iter_mut().zip(live.is_lost).for_each(|(block, is_lost)| block.is_lost |= is_lost);
        for batch in live.versions.chunks(REGION_BLOCK_COUNT) {
            let versions: Vec<BlockEntry> = batch.iter().map(|(_, version)| *version).collect();
            let blocks = self.load_scattered_blocks(&versions, IoClass::Bulk).await;
            let hash_batch = move || {
                for (mut version, data) in versions.iter().copied().zip(blocks.iter_data(&versions)) {
                    let block = &mut hashes[usize::from(version.index)];
                    block.crc_hash ^= hash_compared_versions(region, vec![version], Lsn(u64::MAX));
                    let offset = (get_blocks(region).start + u64::from(version.index)) * BLOCK_BYTES;
                    let checksum = data.map(|data| BlockChecksum::compute(data, lineage_id, offset));
                    match checksum.filter(|checksum| version.checksum.matches_data(*checksum, version.stamp)) {
                        Some(checksum) => version.checksum = StoredChecksum::new(checksum, version.stamp),
                        None => block.is_damaged |= version.has_data(),
                    }
                    block.data_hash ^= hash_versions(region, vec![version]);
                }
                hashes
            };
            hashes = self.reader.io.compute(hash_batch).await;
        }
        hashes
    }
}
