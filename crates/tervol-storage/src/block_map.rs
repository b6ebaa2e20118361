//! Where the versions of a replica's blocks are stored: its region directory, its deltas and its allocators.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tervol_protocol::{BLOCK_BYTES, END_REGION, LayerId, Lsn, REGION_BYTES, SnapshotCatalog};

use crate::allocator::Allocator;
use crate::geometry::{END_ADDRESS, END_CHUNK, Extent, Region};
use crate::region_map::RegionMap;
use crate::table::{DataVersion, Tombstone, VersionSet};

/// The memory of a region with deltas, apart from them, in units of one delta.
const REGION_DELTA_COST: usize = 5;

/// Packed, because a full server has ten million.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C, packed(2))]
pub(crate) struct RegionEntry {
    /// The stamp of a version in the home chunk, or zero if the region has none. All its versions are in one layer,
    /// so a write in that layer can overwrite its block there without reading the table.
    pub home_stamp: Lsn,
    pub home_chunk: u32,
    pub first_page: u32,
    /// Zero if the region is not in the table.
    pub page_count: u16,
}

impl RegionEntry {
    pub fn get_home(self) -> Option<Extent> {
        ({ self.home_stamp } > Lsn(0)).then_some(Extent::Chunk(self.home_chunk))
    }

    pub fn get_pages(self) -> Range<u32> {
        self.first_page..self.first_page.saturating_add(self.page_count.into())
    }
}

/// The index log holds these in order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum MapChange {
    InsertData(DataVersion),
    InsertTombstone(Tombstone),
    SetEntry(RegionEntry),
    ClearDeltas,
}

impl MapChange {
    pub fn is_well_formed(&self, region: Region) -> bool {
        u64::from(region) < END_REGION
            && match self {
                Self::InsertData(version) => version.address < END_ADDRESS,
                Self::SetEntry(entry) => entry.home_chunk < END_CHUNK,
                Self::InsertTombstone(_) | Self::ClearDeltas => true,
            }
    }
}

/// The regions in which a layer has versions.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LayerRegions {
    /// Any stamp of the layer. It identifies the layer in every later catalog.
    pub stamp: Lsn,
    pub regions: Arc<RoaringBitmap>,
}

#[derive(Default)]
pub(crate) struct BlockMap {
    pub directory: RegionMap<RegionEntry>,
    /// The versions that are not yet merged into the table.
    pub deltas: RegionMap<Arc<VersionSet>>,
    /// Includes every region with a live version, also an inherited one. Never shrinks while the store is open.
    pub allocated_regions: RoaringBitmap,
    pub layers: BTreeMap<LayerId, LayerRegions>,
    pub chunks: Allocator,
    pub slots: Allocator,
    pub pages: Allocator,

    /// Regions that are known to have dead versions, and those that the running merge has taken from them.
    pub garbage_regions: RoaringBitmap,
    pub merging_regions: Vec<Region>,
    /// Regions whose chunks may hold dead versions that still occupy disk space.
    pub punch_regions: RoaringBitmap,
    /// The writes since the last complete merge that may have left a dead version behind.
    pub relocation_count: u64,

    /// Since the start of the last checkpoint.
    pub unlogged_changes: Vec<(Region, MapChange)>,
    pub table_version_count: u64,
    pub delta_region_count: usize,
    delta_version_count: usize,
    delta_tombstone_count: usize,
}

impl BlockMap {
    pub fn get_entry(&self, region: Region) -> RegionEntry {
        self.directory.get(region).copied().unwrap_or_default()
    }

    /// Returns the memory of the deltas, in units of one delta.
    pub fn get_delta_cost(&self) -> usize {
        self.delta_version_count + self.delta_tombstone_count + REGION_DELTA_COST * self.delta_region_count
    }

    /// Chunks may be sparse and deltas may supersede other versions, so each of the two terms is an upper bound.
    pub fn get_used_bytes(&self) -> u64 {
        let allocated_bytes = self.chunks.used.len() * REGION_BYTES + self.slots.used.len() * BLOCK_BYTES;
        let version_count = self.table_version_count.saturating_add(self.delta_version_count as u64);
        allocated_bytes.min(version_count.saturating_mul(BLOCK_BYTES))
    }

    /// Returns the space that the next checkpoint makes available.
    pub fn get_freed_bytes(&self) -> u64 {
        let page_count = self.slots.changes.freed.len() + self.pages.changes.freed.len();
        self.chunks.changes.freed.len() * REGION_BYTES + page_count * BLOCK_BYTES
    }

    pub fn get_allocators(&mut self) -> [&mut Allocator; 3] {
        [&mut self.chunks, &mut self.slots, &mut self.pages]
    }

    pub fn free_extent(&mut self, extent: Extent) {
        match extent {
            Extent::Chunk(chunk) => self.chunks.free_units(chunk..chunk + 1),
            Extent::Slot(slot) => self.slots.free_units(slot..slot.saturating_add(1)),
        }
    }

    pub fn log_change(&mut self, region: Region, change: MapChange, catalog: &SnapshotCatalog) {
        self.unlogged_changes.push((region, change));
        self.replay_change(region, change, catalog);
    }

    pub fn replay_change(&mut self, region: Region, change: MapChange, catalog: &SnapshotCatalog) {
        self.allocated_regions.insert(region);
        match change {
            MapChange::InsertData(version) => {
                let is_added = self.prepare_deltas(region, version.stamp, catalog).insert_data_version(version);
                self.delta_version_count += usize::from(is_added);
            }
            MapChange::InsertTombstone(tombstone) => {
                self.prepare_deltas(region, tombstone.stamp, catalog).tombstones.push(tombstone);
                self.delta_tombstone_count += 1;
            }
            MapChange::SetEntry(entry) if entry.get_home().is_none() && entry.page_count == 0 => {
                self.directory.remove(region);
            }
            MapChange::SetEntry(entry) => *self.directory.get_or_insert_default(region) = entry,
            MapChange::ClearDeltas => {
                let Some(deltas) = self.deltas.remove(region) else { return };
                self.delta_region_count -= 1;
                self.delta_version_count -= deltas.data_versions.len();
                self.delta_tombstone_count -= deltas.tombstones.len();
            }
        }
    }

    fn prepare_deltas(&mut self, region: Region, stamp: Lsn, catalog: &SnapshotCatalog) -> &mut VersionSet {
        if let Some(layer_id) = catalog.find_layer(stamp) {
            let layer = self.layers.entry(layer_id).or_insert_with(|| LayerRegions { stamp, regions: Arc::default() });
            if !layer.regions.contains(region) {
                Arc::make_mut(&mut layer.regions).insert(region);
            }
        }
        let deltas = Arc::make_mut(self.deltas.get_or_insert_default(region));
        self.delta_region_count += usize::from(deltas.is_empty());
        deltas
    }

    /// Regroups `layers` by a later catalog. Versions die where two layers join, and where one is dropped.
    pub fn update_layers(&mut self, catalog: &SnapshotCatalog) {
        std::mem::take(&mut self.layers).into_values().for_each(|layer| self.insert_layer(layer, catalog));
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
