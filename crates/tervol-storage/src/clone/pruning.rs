//! Frees the versions of a deleted snapshot that all its clones have overwritten.
//!
//! A block is *shadowed* in a clone if neither the clone nor any of its descendants can read the inherited version. That
//! never changes back: a new descendant starts from a snapshot, and so reads only what its parent could.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use roaring::RoaringBitmap;
use tervol_protocol::{Lsn, StampSet};

use super::maintenance::Pruner;
use crate::geometry::{Region, get_region};
use crate::io::IoClass;
use crate::replica::DiskReplica;
use crate::table::{ALL_INDEXES, ShadowedBlocks, StoredRegion, get_block_index};

/// The result of scanning some regions of a source.
#[derive(Default)]
pub(super) struct PruningBatch {
    blocks: BTreeMap<Lsn, RoaringBitmap>,
    regions: RoaringBitmap,
}

impl PruningBatch {
    pub fn count_regions(&self) -> u64 {
        self.regions.len()
    }
}

fn list_blocks(contents: &[StoredRegion], is_selected: impl Fn(Lsn) -> bool) -> RoaringBitmap {
    let mut blocks = RoaringBitmap::new();
    for content in contents {
        content.visit_versions(&ALL_INDEXES, |version| {
            blocks.extend(is_selected(version.stamp).then(|| get_block_index(content.region, version.index)));
        });
    }
    blocks
}

impl Pruner {
    /// Returns the cloned snapshots that no local replica has any more. They can get no further clone.
    pub(super) fn list_orphaned_snapshots(&self, source: &DiskReplica) -> Vec<Arc<StampSet>> {
        source.read_state(|state| {
            let mut snapshots = state.list_deleted_cloned_snapshots();
            let Some(clones) = self.replicas.list_clones(source) else { return Vec::new() };
            snapshots
                .retain(|stamps| clones.iter().all(|(clone, _)| !clone.read_state(|state| state.has_snapshot(stamps))));
            snapshots
        })
    }

    /// Adds the shadowed blocks of the orphaned `snapshots` in `regions`. Returns `None` if it must be repeated later.
    pub(super) async fn extend_batch(
        &self,
        source: &Rc<DiskReplica>,
        snapshots: &[Arc<StampSet>],
        regions: &[Region],
        batch: &mut PruningBatch,
    ) -> Option<()> {
        let clones = self.replicas.list_clones(source)?;
        let contents = self.reader.load_own_regions(source, regions, IoClass::Bulk).await;
        for stamps in snapshots {
            let lsn = stamps.get_last_stamp();
            let mut blocks = list_blocks(&contents, |stamp| stamps.contains(stamp));
            for (clone, _) in clones.iter().filter(|(_, stamps)| stamps.get_last_stamp() == lsn) {
                blocks = self.filter_shadowed_blocks(clone, regions, blocks).await?;
            }
            batch.regions.extend(blocks.iter().map(|block| get_region(block.into())));
            *batch.blocks.entry(lsn).or_default() |= blocks;
        }
        Some(())
    }

    /// Returns those of `blocks`, which lie in `regions`, that are shadowed in `clone`.
    async fn filter_shadowed_blocks(
        &self,
        clone: &Rc<DiskReplica>,
        regions: &[Region],
        mut blocks: RoaringBitmap,
    ) -> Option<RoaringBitmap> {
        // Each descendant with the blocks that it inherits. A recursion would be as deep as the chain.
        let mut descendants = vec![(clone.clone(), blocks.clone())];
        while let Some((descendant, mut inherited_blocks)) = descendants.pop() {
            inherited_blocks &= &blocks;
            if inherited_blocks.is_empty() {
                continue;
            }
            self.runtime.steps.wait_for_step().await;
            if !descendant.has_reliable_map() {
                blocks -= inherited_blocks;
                continue;
            }
            // The children, the catalog and the versions are captured without a suspension in between.
            let children = self.replicas.list_clones(&descendant)?;
            let catalog = descendant.get_retention().catalog;
            let contents = self.reader.load_own_regions(&descendant, regions, IoClass::Bulk).await;
            if let Some(catalog) = catalog {
                // Inherited versions belong to the root layer, so only a version of that layer makes one dead.
                blocks -= &inherited_blocks - list_blocks(&contents, |stamp| catalog.is_in_root_layer(stamp));
            }
            for (child, stamps) in children {
                descendants.push((child, &inherited_blocks - list_blocks(&contents, |stamp| stamps.contains(stamp))));
            }
        }
        Some(blocks)
    }

    /// Drops the versions that `batch` has found. Returns `None` if some remain for a later attempt.
    pub(super) async fn prune_batch(&self, source: &Rc<DiskReplica>, batch: PruningBatch) -> Option<()> {
        if batch.regions.is_empty() {
            return Some(());
        }
        // Neither a recovery nor an earlier read may find a clone without the versions that shadow these.
        self.persist_replicas(&self.list_descendants(source)?).await;
        let end_sequence = source.get_end_sequence();
        source.wait_for_readers(end_sequence, |_| true).await;
        if source.is_deleted() {
            return None;
        }
        self.replicas.change_replica(source, |state| {
            state.shadowed_blocks = ShadowedBlocks::new(batch.blocks);
            state.map.mark_garbage_regions(&batch.regions);
        });
        // As a task of the replica, the merge delays the removal of its files.
        let (sender, receiver) = futures::channel::oneshot::channel();
        let merger = self.table_merger.clone();
        let replica = source.clone();
        self.replicas.spawn_replica_task(source, async move {
            merger.merge_garbage_regions(&replica).await;
            let _ = sender.send(());
        });
        receiver.await.ok()?;
        if !source.read_state(|state| state.map.get_garbage_regions().is_disjoint(&batch.regions)) {
            return None;
        }
        source.modify_state(|state| state.shadowed_blocks = ShadowedBlocks::default());
        Some(())
    }
}
