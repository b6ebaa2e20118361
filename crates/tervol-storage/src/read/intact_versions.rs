//! Reads what is left of blocks that have damaged versions.

use std::ops::Range;

use tervol_protocol::{BLOCK_BYTES, BlockChecksum, BlockVersions, Payload, VersionRun};

use super::view::{CachePolicy, View};
use crate::geometry::{REGION_BLOCK_COUNT, get_blocks, get_indexes, get_regions, intersect_region};
use crate::io::IoClass;
use crate::table::BlockEntry;

impl View {
    /// Reads a prefix of the part of `blocks` that lies in its first region, and returns the end of the prefix.
    pub async fn read_intact_versions(&self, blocks: Range<u64>) -> (BlockVersions, u64) {
        let Some(region) = get_regions(&blocks).next() else { return (BlockVersions::default(), blocks.end) };
        let (blocks, first_block) = (intersect_region(&blocks, region), get_blocks(region).start);
        let content = self.load_region(region, IoClass::Bulk, CachePolicy::Peek).await;
        let (catalog, indexes) = (self.catalog.clone(), get_indexes(&blocks));
        let live = self.reader.io.compute(move || content.list_live_versions(&catalog, &indexes)).await;
        let mut versions: Vec<_> =
            live.versions.into_iter().map(|(_, version)| version).filter(BlockEntry::has_data).collect();
        versions.sort_by_key(|version| version.index);
        let get_block = move |version: &BlockEntry| first_block + u64::from(version.index);
        let end_block = versions
            .get(REGION_BLOCK_COUNT)
            .map_or(blocks.end, |next| get_block(next).max(get_block(&versions[0]) + 1));
        versions.retain(|version| get_block(version) < end_block);

        let (loaded_blocks, lineage_id) = (self.load_scattered_blocks(&versions, IoClass::Bulk).await, self.lineage_id);
        let select_intact_versions = move || {
            let (mut runs, mut data, mut checksums) = (Vec::new(), Vec::new(), Vec::new());
            for (version, block_data) in versions.iter().zip(loaded_blocks.iter_data(&versions)) {
                let Some(block_data) = block_data else { continue };
                let (first_block, stamp) = (get_block(version), version.stamp);
                let checksum = BlockChecksum::compute(block_data, lineage_id, first_block * BLOCK_BYTES);
                if version.checksum.matches_data(checksum, stamp) {
                    runs.push(VersionRun { first_block, block_count: 1, stamp, has_data: true });
                    data.extend_from_slice(block_data);
                    checksums.push(checksum);
                }
            }
            BlockVersions { runs, payload: Payload { data: data.into(), checksums } }
        };
        (self.reader.io.compute(select_intact_versions).await, end_block)
    }
}
