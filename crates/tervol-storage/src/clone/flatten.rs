//! Copies the versions that a clone inherits into its own files, and measures how much of its image it still reads.

use std::rc::Rc;

use tervol_protocol::SnapshotCatalog;

use super::Cloner;
use crate::error::ReadError;
use crate::geometry::{Region, get_blocks};
use crate::io::IoClass;
use crate::merge::MergeKind;
use crate::read::{CachePolicy, View};
use crate::replica::DiskReplica;
use crate::runtime::TICK_INTERVAL;
use crate::table::ALL_INDEXES;

const MAX_SAMPLE_REGION_COUNT: u64 = 64;

impl Cloner {
    pub async fn flatten_replica(&self, replica: &Rc<DiskReplica>) -> Result<(), ReadError> {
        let mut next_region = 0;
        while !replica.is_gone()
            && let Some(region) =
                replica.read_state(|state| state.map.get_allocated_regions().range(next_region..).next())
        {
            while self.space.is_disk_full() {
                self.runtime.sleep(TICK_INTERVAL).await;
            }
            self.flatten_region(replica, region).await?;
            next_region = region + 1;
        }
        self.checkpointer.request_checkpoint(replica).await;
        if replica.is_gone() {
            return Err(ReadError::Deleted);
        }
        replica.modify_state(|state| state.is_flattened = true);
        Ok(())
    }

    pub async fn flatten_region(&self, replica: &Rc<DiskReplica>, region: Region) -> Result<(), ReadError> {
        // A merge skips the blocks whose table page it cannot read, so only a second read shows that none is left.
        loop {
            let view = View::capture(&self.reader, replica, get_blocks(region), false);
            let versions = view.check_deletion(view.read_inherited_versions(region).await)?;
            drop(view);
            if versions.runs.is_empty() {
                return Ok(());
            }
            self.version_merger
                .start_merge(replica.clone(), versions, MergeKind::Restoration { watermark: None })
                .await?;
        }
    }

    /// Samples at most `MAX_SAMPLE_REGION_COUNT` regions.
    pub async fn estimate_overwritten_fraction(&self, replica: &Rc<DiskReplica>) -> Result<f64, ReadError> {
        let catalog = replica.get_catalog();
        let Some(image) = catalog.find_image() else { return Ok(1.0) };
        let mut catalog_without_image = SnapshotCatalog::clone(&catalog);
        catalog_without_image.delete_snapshot(image.id);
        let region_count = replica.read_state(|state| state.map.get_allocated_regions().len());
        let sample_count = region_count.min(MAX_SAMPLE_REGION_COUNT);
        let mut image_block_count = 0;
        let mut read_block_count = 0;
        for rank in (0..sample_count).map(|sample| sample * region_count / sample_count) {
            let region = replica
                .read_state(|state| state.map.get_allocated_regions().select(rank as u32).ok_or(ReadError::Deleted))?;
            let view = View::capture(&self.reader, replica, get_blocks(region), false);
            let content = view.load_region(region, IoClass::Bulk, CachePolicy::Peek).await;
            let count_image_blocks = |catalog| {
                let versions = content.list_live_versions(catalog, &ALL_INDEXES).versions;
                versions.iter().filter(|(_, version)| version.has_data() && version.stamp <= image.lsn).count()
            };
            image_block_count += count_image_blocks(&catalog);
            read_block_count += count_image_blocks(&catalog_without_image);
        }
        Ok((image_block_count - read_block_count) as f64 / image_block_count.max(1) as f64)
    }
}
