//! Stores a dense region of a base lane with its table page, instead of as one delta and one dirty block per version.
//!
//! The data and the page are written to reserved units, which nothing reads. One step then installs them *below* the region's
//! deltas. The result equals that of the merge rule, followed by a table merge that has missed those deltas. If the region no longer
//! allows that, the units are freed and the merge rule gets all versions. See `journal/rebuild-cost.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BLOCK_SIZE, BlockVersions, LayerId, Lsn, SnapshotCatalog};

use super::incoming::{IncomingVersion, get_run_blocks, iter_written_versions};
use super::merged_region::MergedRegion;
use crate::geometry::{
    Address, Extent, REGION_BLOCK_COUNT, Region, get_blocks, get_index_in_region, get_region, locate_address,
};
use crate::replica::{NewVersion, ReplicaState};
use crate::space::UnitKind;
use crate::table::{DataVersion, SplitPolicy, StoredChecksum, StoredRegion, TablePage, VersionSet};

/// With more newer writes, too much of the chunk would be dead.
const MAX_DELTA_COUNT: usize = REGION_BLOCK_COUNT / 4;

/// The layer that has the most data in a region's chunks.
#[derive(Clone, Copy)]
pub(super) struct DenseLayer {
    pub region: Region,
    layer: LayerId,
    max_stamp: Lsn,
}

impl DenseLayer {
    /// Returns `None` unless `parts` span one whole region, and have `min_block_count` blocks with data in one layer.
    pub fn find(parts: &[BlockVersions], catalog: &SnapshotCatalog, min_block_count: usize) -> Option<Self> {
        let runs = parts.iter().flat_map(|part| &part.runs);
        let first_block = runs.clone().map(|run| run.first_block).min()?;
        let region = get_region(first_block);
        if get_blocks(region) != (first_block..runs.clone().map(|run| get_run_blocks(run).end).max()?) {
            return None;
        }
        let mut layers = BTreeMap::<LayerId, (usize, Lsn)>::new();
        for run in runs.filter(|run| run.has_data) {
            if let Some(layer) = catalog.find_layer(run.stamp) {
                let (block_count, max_stamp) = layers.entry(layer).or_default();
                (*block_count, *max_stamp) = (*block_count + run.block_count as usize, run.stamp.max(*max_stamp));
            }
        }
        let (layer, (block_count, max_stamp)) = layers.into_iter().max_by_key(|(_, (block_count, _))| *block_count)?;
        (block_count >= min_block_count && max_stamp > Lsn(0)).then_some(Self { region, layer, max_stamp })
    }

    /// Returns whether the page would replace no version, and all versions of its region are newer data.
    fn can_install_page(self, state: &ReplicaState) -> bool {
        let Self { region, max_stamp, .. } = self;
        let Some((entry, deltas)) = state.map.find_region(region) else { return false };
        let are_newer_writes = |deltas: &Arc<VersionSet>| {
            deltas.tombstones.is_empty()
                && deltas.data_versions.len() <= MAX_DELTA_COUNT
                && deltas.data_versions.iter().all(|version| version.stamp > max_stamp)
        };
        (!entry.has_page() || mutation::is_enabled(Mutation::InstallBasePageOverPage))
            // A running table merge would replace the page without having read it.
            && (!state.map.is_merging(region) || mutation::is_enabled(Mutation::InstallBasePageDuringMerge))
            && entry.get_home().is_none()
            && deltas.is_none_or(are_newer_writes)
            && state.metadata.volume_state.catalog.find_layer(max_stamp).is_some()
            && !state.has_unapplied_part(region)
            && !state.metadata.coverage.is_complete
            && !state.is_quarantined()
            && state.metadata.source.is_none()
            && state.clones.is_empty()
    }

    pub fn reserve_chunk(self, state: &mut ReplicaState) -> Option<BasePagePlan> {
        if !state.map.prepare_region(self.region) || !self.can_install_page(state) {
            return None;
        }
        let is_reused = state.map.allocator.count_backed_units(UnitKind::Chunk) > 0;
        Some(BasePagePlan { dense: self, chunk: state.map.allocator.reserve_units(UnitKind::Chunk, 1)?, is_reused })
    }
}

/// A chunk that is reserved for a [`DenseLayer`].
#[derive(Clone, Copy)]
pub(super) struct BasePagePlan {
    pub dense: DenseLayer,
    chunk: u32,
    /// The chunk may occupy disk space where it gets no data.
    is_reused: bool,
}

impl BasePagePlan {
    pub fn abandon_chunk(self, state: &mut ReplicaState) {
        state.map.allocator.free_extent(Extent::Chunk(self.chunk));
    }
}

pub(super) struct BasePage {
    pub plan: BasePagePlan,
    pub merged: MergedRegion,
    newest_version: DataVersion,
    /// The first address and the data of each run of consecutive blocks.
    pub extents: Vec<(Address, Bytes)>,
    /// Those of other layers, and the tombstones. One with stamp 0 would have no effect on a region with a readable page.
    pub other_versions: Vec<IncomingVersion>,
}

impl BasePage {
    /// `versions` are the valid chunks from which `plan` was made, with the same `catalog`.
    pub fn compute(
        plan: BasePagePlan,
        versions: &BlockVersions,
        catalog: &SnapshotCatalog,
        split_policy: Option<&SplitPolicy>,
    ) -> Self {
        let DenseLayer { region, layer, .. } = plan.dense;
        // The stamp of each block's newest version in the layer, and its position in the payload.
        let mut selections = [None; REGION_BLOCK_COUNT];
        for (block, stamp, position) in iter_written_versions(versions) {
            let selection = &mut selections[get_index_in_region(block)];
            if catalog.find_layer(stamp) == Some(layer) {
                *selection = position.map(|position| (stamp, position)).max(*selection);
            }
        }
        let (mut page, mut runs) = (VersionSet::default(), Vec::<(Address, Range<usize>)>::new());
        for (index, selection) in selections.iter().enumerate() {
            let Some((stamp, position)) = *selection else { continue };
            let address = Extent::Chunk(plan.chunk).get_address(index);
            let checksum = StoredChecksum::new(versions.payload.checksums[position], stamp);
            page.data_versions.push(DataVersion { stamp, address, checksum, index: index as u8, is_logged: false });
            match runs.last_mut() {
                Some((first, run)) if (*first + run.len() as u64, run.end) == (address, position) => run.end += 1,
                _ => runs.push((address, position..position + 1)),
            }
        }
        let slice_run = |run: Range<usize>| versions.payload.data.slice(run.start * BLOCK_SIZE..run.end * BLOCK_SIZE);
        let is_other = |&(block, stamp, position): &(u64, Lsn, Option<usize>)| {
            position.is_none_or(|position| selections[get_index_in_region(block)] != Some((stamp, position)))
        };
        let other_versions = iter_written_versions(versions).filter(is_other);
        let newest_version =
            *page.data_versions.iter().max_by_key(|version| version.stamp).expect("a dense layer has data");
        let deltas = VersionSet { data_versions: vec![newest_version], ..VersionSet::default() };
        let old = StoredRegion { region, page: TablePage::Absent, deltas: Some(Arc::new(deltas)) };
        Self {
            plan,
            merged: MergedRegion::from_page(old, page, split_policy, None).expect("a region with deltas gets a page"),
            newest_version,
            extents: runs.into_iter().map(|(address, run)| (address, slice_run(run))).collect(),
            other_versions: other_versions.map(|version| IncomingVersion::new(versions, version)).collect(),
        }
    }

    /// The data and the page are written. Returns false, without any change, if the region no longer allows the page.
    pub fn install_page(&self, state: &mut ReplicaState) -> bool {
        let BasePagePlan { dense, chunk, is_reused } = self.plan;
        if !dense.can_install_page(state) {
            return false;
        }
        let DataVersion { stamp, address, checksum, index, is_logged } = self.newest_version;
        state.map.allocator.mark_used(UnitKind::Chunk, chunk..chunk + 1);
        state.checkpoint.record_data_write(locate_address(address).0);
        if is_reused {
            state.map.gaps.insert_gap(dense.region, REGION_BLOCK_COUNT - self.merged.page.data_versions.len());
        }
        state.set_home(dense.region, chunk, stamp);
        // The index log has a region's layers and the highest stamp of its group only in insertions. The page removes this one.
        state.insert_data(dense.region, NewVersion { index: index.into(), stamp, checksum, is_logged }, address, None);
        self.merged.install_page(state);
        true
    }
}
