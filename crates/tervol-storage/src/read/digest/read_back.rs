//! Shows that the data on disk has the checksums that a digest covers.

use tervol_protocol::{BLOCK_BYTES, BlockChecksum};

use crate::error::ReadError;
use crate::geometry::{REGION_BLOCK_COUNT, Region, get_blocks};
use crate::io::IoClass;
use crate::read::View;
use crate::table::BlockEntry;

fn get_block((region, version): &(Region, BlockEntry)) -> u64 {
    get_blocks(*region).start + u64::from(version.index)
}

impl View {
    /// The view need not prevent writes in place, so a long digest displaces none. A version that fails may therefore be dead,
    /// which a new view decides. `versions` ascend by region. Returns false if one of them was dead, or needed a second read.
    pub(super) async fn read_back_versions(&self, mut versions: Vec<(Region, BlockEntry)>) -> Result<bool, ReadError> {
        let entries: Vec<_> = versions.iter().map(|(_, version)| *version).collect();
        let (blocks, lineage_id) = (self.load_scattered_blocks(&entries, IoClass::Bulk).await, self.lineage_id);
        let remove_intact_versions = move || {
            let mut loaded_data = blocks.iter_data(&entries);
            versions.retain(|located @ (_, version)| {
                let compute_checksum =
                    |data| BlockChecksum::compute(data, lineage_id, get_block(located) * BLOCK_BYTES);
                let checksum = loaded_data.next().flatten().map(compute_checksum);
                !checksum.is_some_and(|checksum| version.checksum.matches_data(checksum, version.stamp))
            });
            versions
        };
        let failed_versions = self.reader.io.compute(remove_intact_versions).await;
        for versions in failed_versions.chunk_by(|left, right| left.0 == right.0) {
            self.verify_live_versions(versions).await?;
        }
        Ok(failed_versions.is_empty())
    }

    /// `versions` lie in one region, and are not empty.
    async fn verify_live_versions(&self, versions: &[(Region, BlockEntry)]) -> Result<(), ReadError> {
        let (first_block, first_stamp) = (get_block(&versions[0]), versions[0].1.stamp);
        let (mut blocks, mut stamps) = (first_block..first_block, first_stamp..=first_stamp);
        for located @ (_, version) in versions {
            blocks = blocks.start.min(get_block(located))..blocks.end.max(get_block(located) + 1);
            stamps = version.stamp.min(*stamps.start())..=version.stamp.max(*stamps.end());
        }
        while !blocks.is_empty() {
            let view = Self::capture(&self.reader, self.own.get_replica(), blocks.clone(), true);
            (_, blocks.start) =
                view.read_versions(blocks.clone(), stamps.clone(), REGION_BLOCK_COUNT, IoClass::Bulk).await?;
        }
        Ok(())
    }
}
