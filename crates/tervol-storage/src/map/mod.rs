//! Where the versions of a replica's blocks are stored: its groups of regions and its allocators.

mod budget;
mod conversion;
mod garbage;
mod group;
mod region_map;
mod replaced_frames;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tervol_protocol::{BLOCKS_PER_REGION, LayerId, Lsn, SnapshotCatalog, Timestamp};

pub(crate) use self::budget::{MapBudget, MapExcess};
pub(crate) use self::group::{
    DeltaCounts, ENCODED_CHANGE_BYTES, END_GROUP, Group, GroupContent, GroupHistory, GroupIndex, GroupSummary,
    MapChange, REGIONS_PER_GROUP, RegionEntry, get_group, get_group_regions, get_groups, intersect_group,
};
pub(crate) use self::replaced_frames::{FrameReference, ReplacedFrame};
pub(crate) use self::summary::{MapSummary, MapUpdate, are_regions_valid};
use crate::geometry::{END_ADDRESS, REGION_BLOCK_COUNT, Region};
use crate::space::{Allocator, Gaps, MapCounts, SpaceCounters, UnitKind, estimate_bitmap_bytes};
use crate::table::VersionSet;

/// The regions in which a layer has versions.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LayerRegions {
    /// Any stamp of the layer. It identifies the layer in every later catalog.
    pub stamp: Lsn,
    pub regions: Arc<RoaringBitmap>,
}

/// Sums over the groups of a replica.
#[derive(Clone, Copy, Default)]
pub(crate) struct GroupTotals {
    pub resident_bytes: usize,
    /// The directories of the resident groups that have deltas. Further writes would load them again after an eviction.
    pub written_directory_bytes: usize,
    /// The memory of the deltas if all were resident, in units of one delta.
    pub delta_cost: usize,
    pub delta_region_count: usize,
    delta_version_count: usize,
}

impl GroupTotals {
    fn combine_group(&mut self, group: &Group, combine: fn(usize, usize) -> usize) {
        let counts = group.summary.counts;
        let content = group.content.as_deref();
        self.resident_bytes = combine(self.resident_bytes, content.map_or(0, GroupContent::get_memory_bytes));
        let directory_bytes = content.filter(|_| group.has_deltas()).map_or(0, GroupContent::get_directory_bytes);
        self.written_directory_bytes = combine(self.written_directory_bytes, directory_bytes);
        self.delta_cost = combine(self.delta_cost, counts.get_cost());
        self.delta_region_count = combine(self.delta_region_count, counts.region_count as usize);
        self.delta_version_count = combine(self.delta_version_count, counts.version_count as usize);
    }
}

#[derive(Default)]
pub(crate) struct BlockMap {
    groups: BTreeMap<GroupIndex, Group>,
    totals: GroupTotals,
    /// Includes every region with a live version, also an inherited one. Never shrinks.
    allocated_regions: RoaringBitmap,
    layers: BTreeMap<LayerId, LayerRegions>,
    pub allocator: Allocator,

    /// Regions that are known to have dead versions, and those that the running merge has taken from them.
    garbage_regions: RoaringBitmap,
    merging_regions: Vec<Region>,
    /// Some garbage regions may have any number of shadowed versions, which `counters` omits.
    has_shadowed_garbage: bool,
    /// Regions that were written whole. Their deltas fill a table page, so merging them early costs nothing extra.
    filled_regions: RoaringBitmap,
    pub gaps: Gaps,
    pub counters: SpaceCounters,
    table_version_count: u64,

    /// The changes since the start of the last checkpoint.
    unlogged_changes: Vec<(Region, MapChange)>,
    unlogged_groups: Vec<GroupIndex>,
    /// The index log ends with a summary that names regions with dead versions.
    has_logged_garbage: bool,
    /// A sweep has freed units since the start of the last checkpoint, which changes no group.
    has_unlogged_sweep: bool,
    /// The changes that the groups' frames lack. They stay in memory, and a start reads them.
    tail_change_count: usize,
    /// How often a group was salvaged, or its frame recovered.
    loss_count: u64,
    /// The frames of a group ascend by generation.
    pub replaced_frames: BTreeMap<GroupIndex, Vec<ReplacedFrame>>,
    period_start_time: Timestamp,
    conversion: conversion::Conversion,
}

impl BlockMap {
    pub fn get_totals(&self) -> GroupTotals {
        self.totals
    }

    pub fn get_allocated_regions(&self) -> &RoaringBitmap {
        &self.allocated_regions
    }

    /// Adds the regions in which a clone may read versions of `source`.
    pub fn inherit_regions(&mut self, source: &Self) {
        self.allocated_regions |= &source.allocated_regions;
    }

    pub fn get_layers(&self) -> &BTreeMap<LayerId, LayerRegions> {
        &self.layers
    }

    pub fn get_loss_count(&self) -> u64 {
        self.loss_count
    }

    pub fn get_period_start_time(&self) -> Timestamp {
        self.period_start_time
    }

    /// Returns the directory entry and the deltas of `region`, or `None` if its group is not resident.
    pub fn find_region(&self, region: Region) -> Option<(RegionEntry, Option<&Arc<VersionSet>>)> {
        let Some(group) = self.groups.get(&get_group(region)) else { return Some(Default::default()) };
        let content = group.content.as_ref()?;
        group.is_referenced.set(true);
        Some((content.get_entry(region), content.get_deltas(region)))
    }

    /// Returns `None` if the group of `region` is not resident.
    pub fn find_entry(&self, region: Region) -> Option<RegionEntry> {
        let Some(group) = self.groups.get(&get_group(region)) else { return Some(RegionEntry::default()) };
        Some(group.content.as_ref()?.get_entry(region))
    }

    pub fn find_group(&self, index: GroupIndex) -> Option<&Group> {
        self.groups.get(&index)
    }

    pub fn iter_groups(&self, indexes: Range<GroupIndex>) -> impl Iterator<Item = (GroupIndex, &Group)> {
        self.groups.range(indexes).map(|(index, group)| (*index, group))
    }

    /// Returns the first of `regions` that may have a version of this replica stamped after `watermark`.
    pub fn find_changed_region(&self, regions: Range<Region>, watermark: Lsn) -> Option<Region> {
        let mut groups =
            self.iter_groups(get_groups(&regions)).filter(|(_, group)| group.summary.max_stamp > watermark);
        groups.find_map(|(index, group)| {
            let mut regions = self.allocated_regions.range(intersect_group(&regions, index));
            regions.find(|region| {
                group.content.as_ref().is_none_or(|content| {
                    content.get_entry(*region).has_stamp_after(content.get_deltas(*region), watermark)
                })
            })
        })
    }

    /// Creates the group if necessary.
    pub fn update_group<T>(&mut self, index: GroupIndex, update: impl FnOnce(&mut Group) -> T) -> T {
        let group = self.groups.entry(index).or_default();
        self.totals.combine_group(group, |total, value| total - value);
        let output = update(group);
        self.totals.combine_group(group, |total, value| total + value);
        output
    }

    /// Like [`Self::update_group`], for a change of the summary that the next checkpoint logs.
    fn change_group(&mut self, index: GroupIndex, change: impl FnOnce(&mut Group)) {
        let was_unlogged = self.update_group(index, |group| {
            if group.history.end_sequence == 0 && group.history.frame.is_none() {
                group.content.get_or_insert_default();
            }
            change(group);
            std::mem::replace(&mut group.is_unlogged, true)
        });
        if !was_unlogged {
            self.unlogged_groups.push(index);
        }
    }

    pub fn install_content(&mut self, index: GroupIndex, content: GroupContent) {
        self.update_group(index, |group| {
            group.summary.counts = content.counts;
            group.content = Some(Arc::new(content));
            group.is_referenced.set(true);
        });
    }

    /// Makes a group resident, given its `content` after the changes before `end_sequence`.
    pub fn install_loaded_content(&mut self, index: GroupIndex, mut content: GroupContent, end_sequence: u64) {
        let history = &self.groups[&index].history;
        let later_changes = history.iter_changes().skip((end_sequence - history.first_sequence) as usize);
        later_changes.for_each(|(index, change)| content.apply_change(index, change));
        self.install_content(index, content);
    }

    /// Makes the group of `region` resident if that needs no read, and returns whether it is resident.
    pub fn prepare_region(&mut self, region: Region) -> bool {
        let content = match self.groups.get(&get_group(region)) {
            Some(group) if group.content.is_some() => {
                group.is_referenced.set(true);
                return true;
            }
            Some(group) if group.history.frame.is_some() => return false,
            Some(group) => group.history.compute_content(None).unwrap_or_default(),
            None => GroupContent::default(),
        };
        self.install_content(get_group(region), content);
        true
    }

    /// XORs `difference` into the hash of the table pages of the group of `region`. `None` makes that unknown.
    pub fn update_page_hash(&mut self, region: Region, difference: Option<u128>) {
        self.change_group(get_group(region), |group| {
            let hash = group.summary.page_hash.map(u128::from_le_bytes).zip(difference);
            group.summary.page_hash = hash.map(|(hash, difference)| (hash ^ difference).to_le_bytes());
        });
    }

    /// Returns what `history` of the group `index` defines without its frame, and makes running merges discard their results.
    ///
    /// `history` may be an earlier copy: `allocated_regions` never shrinks, so it includes every region of that frame.
    pub fn salvage_group(&mut self, index: GroupIndex, history: &GroupHistory) -> Arc<GroupContent> {
        self.loss_count += 1;
        Arc::new(history.salvage_content(self.allocated_regions.range(get_group_regions(index))))
    }

    /// Logs the whole content of a group whose frame is unusable. If the group is not resident, part of it is lost.
    pub fn replace_frame(&mut self, index: GroupIndex, catalog: &SnapshotCatalog) {
        let (regions, Some(group)) = (get_group_regions(index), self.groups.get(&index)) else { return };
        let (resident_content, history) = (group.content.clone(), group.history.clone());
        let content = resident_content.clone().unwrap_or_else(|| self.salvage_group(index, &history));
        if resident_content.is_none() {
            self.update_page_hash(regions.start, None);
            self.install_content(index, GroupContent::default());
        }
        self.log_change(regions.start, MapChange::ClearGroup, catalog);
        for (region_index, change) in content.list_changes() {
            self.log_change(regions.start + Region::from(region_index), change, catalog);
        }
    }

    /// Ages all groups.
    pub fn start_period(&mut self, now: Timestamp) {
        self.period_start_time = now;
        self.groups.values_mut().for_each(|group| group.idle_period_count = group.idle_period_count.saturating_add(1));
    }

    /// Returns the memory that no eviction and no rewrite of the index frees.
    pub fn compute_summary_bytes(&self) -> usize {
        let regions = [&self.allocated_regions, &self.garbage_regions];
        let layers = self.layers.values().map(|layer| &*layer.regions);
        let bitmaps = regions.into_iter().chain(layers);
        // The nodes of a B-tree are half full at worst.
        2 * self.groups.len() * size_of::<(GroupIndex, Group)>()
            + bitmaps.map(estimate_bitmap_bytes).sum::<usize>()
            + self.allocator.compute_summary_bytes()
            + self.gaps.compute_memory_bytes()
            + self.replaced_frames.values().map(|frames| size_of_val(&frames[..])).sum::<usize>()
    }

    pub fn count_overwrites(&self) -> u64 {
        self.counters.get_overwrite_count(self.totals.delta_version_count as u64)
    }

    /// Exact after a merge of all deltas and garbage regions.
    pub fn count_referenced_blocks(&self) -> u64 {
        let first_write_count = self.totals.delta_version_count as u64 - self.count_overwrites();
        self.table_version_count.saturating_add(first_write_count).min(END_ADDRESS)
    }

    pub fn count_blocks(&self) -> MapCounts {
        let referenced_count = self.count_referenced_blocks();
        let garbage_region_count = self.garbage_regions.len() + self.merging_regions.len() as u64;
        let versions_per_block =
            referenced_count as f64 / (self.allocated_regions.len().max(1) * BLOCKS_PER_REGION) as f64;
        MapCounts {
            referenced_count,
            overwrite_count: self.count_overwrites(),
            table_page_count: self.allocator.count_table_pages(),
            freed_count: self.allocator.count_freed_pages(),
            free_count: self.allocator.count_free_pages(),
            gap_count: self.gaps.count_regions() * BLOCKS_PER_REGION,
            garbage_count: (self.counters.get_garbage_block_count(garbage_region_count) as f64
                * versions_per_block.min(1.0)) as u64,
        }
    }

    /// Returns whether block `index` of `region` is known to have no version with data in this replica's files.
    pub fn is_block_empty(&self, region: Region, index: usize) -> bool {
        let Some((entry, deltas)) = self.find_region(region) else { return !self.allocated_regions.contains(region) };
        !entry.has_page() && deltas.is_none_or(|deltas| deltas.get_data_versions(&(index..index + 1)).is_empty())
    }

    /// Returns a chunk for `block_count` blocks of `region`. The rest of a reused chunk is a gap.
    pub fn allocate_chunk(&mut self, region: Region, block_count: usize) -> Option<u32> {
        if self.allocator.count_backed_units(UnitKind::Chunk) > 0 {
            self.gaps.insert_gap(region, REGION_BLOCK_COUNT - block_count);
        }
        self.allocator.allocate_units(UnitKind::Chunk, 1)
    }

    pub fn log_change(&mut self, region: Region, change: MapChange, catalog: &SnapshotCatalog) {
        self.unlogged_changes.push((region, change));
        self.record_change(region, change, catalog);
        self.change_group(get_group(region), |group| group.push_change(region as u8, change));
    }

    /// The summary of the group follows in the index log.
    pub fn replay_change(&mut self, region: Region, change: MapChange, catalog: &SnapshotCatalog) {
        self.record_change(region, change, catalog);
        if let MapChange::ClearGroup = change {
            self.retain_frame(get_group(region));
        }
        self.groups.entry(get_group(region)).or_default().history.push_change(region as u8, change);
    }

    fn record_change(&mut self, region: Region, change: MapChange, catalog: &SnapshotCatalog) {
        self.tail_change_count += 1;
        let Some(stamp) = change.get_stamp() else { return };
        self.allocated_regions.insert(region);
        if let Some(layer_id) = catalog.find_layer(stamp) {
            let layer = self.layers.entry(layer_id).or_insert_with(|| LayerRegions { stamp, regions: Arc::default() });
            if !layer.regions.contains(region) {
                Arc::make_mut(&mut layer.regions).insert(region);
            }
        }
    }

    /// Regroups `layers` by a later catalog. Versions die where two layers join, and where one is dropped.
    pub fn update_layers(&mut self, catalog: &SnapshotCatalog) {
        std::mem::take(&mut self.layers).into_values().for_each(|layer| self.insert_layer(layer, catalog));
    }

    /// Marks the regions in which later layers may shadow versions of a deleted branch point.
    pub fn mark_shadowed_regions(&mut self, catalog: &SnapshotCatalog) {
        if !catalog.frees_shadowed_versions() {
            return;
        }
        let branch_points = BTreeSet::from_iter(catalog.iter_deleted_branch_points());
        let Some(first_id) = branch_points.first() else { return };
        let (mut later_regions, mut regions) = (RoaringBitmap::new(), RoaringBitmap::new());
        for (layer_id, layer) in self.layers.range(first_id..).rev() {
            if branch_points.contains(layer_id) {
                regions |= &*layer.regions & &later_regions;
            }
            later_regions |= &*layer.regions;
        }
        self.has_shadowed_garbage |= !regions.is_empty();
        // Most of them may free nothing, so they must not make a full disk report reclaimable space.
        regions.into_iter().for_each(|region| self.record_trim(region, 0));
    }

    pub fn insert_layer(&mut self, layer: LayerRegions, catalog: &SnapshotCatalog) {
        let Some(layer_id) = catalog.find_layer(layer.stamp) else {
            self.garbage_regions |= &*layer.regions;
            return;
        };
        match self.layers.get_mut(&layer_id) {
            Some(other) => {
                self.garbage_regions |= &*layer.regions & &*other.regions;
                *Arc::make_mut(&mut other.regions) |= &*layer.regions;
            }
            None => drop(self.layers.insert(layer_id, layer)),
        }
    }
}
