//! What a checkpoint takes from a block map, and how a recovery restores it.

use std::mem::take;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tervol_protocol::{END_REGION, SnapshotCatalog};

use super::group::{GroupContent, GroupIndex, GroupSummary, MapChange, get_group_regions};
use super::{BlockMap, LayerRegions};
use crate::frame::FrameLocation;
use crate::geometry::Region;
use crate::space::{AllocationSummary, FreedUnits, Gaps, UsedUnits};

#[derive(Serialize, Deserialize)]
pub(crate) struct MapSummary {
    pub allocations: AllocationSummary,
    pub garbage_regions: RoaringBitmap,
    pub gap_regions: RoaringBitmap,
    pub table_version_count: u64,
    /// The deltas that may have replaced another version.
    pub overwrite_count: u64,
    /// From this region on, a live version may have only a CRC32C.
    pub first_unconverted_region: Option<Region>,
}

impl MapSummary {
    pub fn find_freed_units(&self) -> Option<FreedUnits> {
        self.allocations.find_freed_units()
    }

    /// Makes the summary independent of earlier ones, so that it can start a generation of the index.
    pub fn set_used_units(&mut self, units: UsedUnits) {
        self.allocations.replace_changes(units);
    }

    pub fn is_well_formed(&self) -> bool {
        are_regions_valid(&self.garbage_regions)
            && are_regions_valid(&self.gap_regions)
            && self.allocations.is_well_formed()
    }
}

pub(crate) fn are_regions_valid(regions: &RoaringBitmap) -> bool {
    regions.max().is_none_or(|region| u64::from(region) < END_REGION)
}

/// The changes of a block map between the starts of two checkpoints.
pub(crate) struct MapUpdate {
    pub changes: Vec<(Region, MapChange)>,
    pub group_summaries: Vec<(GroupIndex, GroupSummary)>,
    pub summary: Box<MapSummary>,
    /// The index log already says the same.
    pub is_redundant: bool,
}

impl BlockMap {
    pub fn count_unlogged_changes(&self) -> usize {
        self.unlogged_changes.len()
    }

    pub fn get_tail_change_count(&self) -> usize {
        self.tail_change_count
    }

    /// A rewrite of the index has stored `change_count` changes in the groups' frames.
    pub fn release_tail_changes(&mut self, change_count: usize) {
        self.tail_change_count -= change_count;
    }

    pub fn start_checkpoint(&mut self) -> MapUpdate {
        let allocations = self.allocator.start_checkpoint();
        self.tail_change_count += allocations.get_change_cost();
        let summary = Box::new(MapSummary {
            allocations,
            garbage_regions: self.list_garbage_regions(),
            gap_regions: self.gaps.list_all_regions(),
            table_version_count: self.table_version_count,
            overwrite_count: self.count_overwrites(),
            first_unconverted_region: self.conversion.resume_region,
        });
        let group_summaries = self.take_unlogged_summaries();
        let has_garbage = !summary.garbage_regions.is_empty();
        let is_redundant = !(take(&mut self.conversion.is_unlogged) | take(&mut self.has_unlogged_sweep))
            && group_summaries.is_empty()
            && !has_garbage
            && !self.has_logged_garbage;
        self.has_logged_garbage = has_garbage;
        MapUpdate { changes: take(&mut self.unlogged_changes), group_summaries, summary, is_redundant }
    }

    fn take_unlogged_summaries(&mut self) -> Vec<(GroupIndex, GroupSummary)> {
        let take_summary = |index| {
            let group = self.groups.get_mut(&index)?;
            group.is_unlogged = false;
            Some((index, group.summary))
        };
        take(&mut self.unlogged_groups).into_iter().filter_map(take_summary).collect()
    }

    pub fn restore_root(
        &mut self,
        layers: Vec<LayerRegions>,
        allocated_regions: RoaringBitmap,
        catalog: &SnapshotCatalog,
    ) {
        layers.into_iter().for_each(|layer| self.insert_layer(layer, catalog));
        self.allocated_regions = allocated_regions;
    }

    pub fn restore_summary(&mut self, summary: MapSummary) {
        self.tail_change_count += summary.allocations.get_change_cost();
        self.allocator.replay_checkpoint(summary.allocations);
        self.has_logged_garbage = !summary.garbage_regions.is_empty();
        self.garbage_regions = summary.garbage_regions;
        self.gaps = Gaps::default();
        self.gaps.insert_regions(summary.gap_regions);
        self.restart_conversion(summary.first_unconverted_region);
        self.conversion.is_unlogged = false;
        self.table_version_count = summary.table_version_count;
        self.counters.restore_overwrite_count(summary.overwrite_count, self.totals.delta_version_count as u64);
    }

    pub fn restore_group_frame(&mut self, index: GroupIndex, frame: FrameLocation, content: &GroupContent) {
        let has_versions =
            |region: &u32| content.get_entry(*region).has_page() || content.get_deltas(*region).is_some();
        self.allocated_regions.extend(get_group_regions(index).filter(has_versions));
        self.update_group(index, |group| {
            // Otherwise the log has cleared the group, which makes its frame obsolete.
            if group.history.first_sequence == 0 {
                group.history.frame = Some(frame);
            }
        });
    }
}
