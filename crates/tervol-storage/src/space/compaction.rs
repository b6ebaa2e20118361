//! Decides which versions of a fragmented region are moved together.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use tervol_protocol::SnapshotCatalog;

use crate::geometry::{Extent, REGION_BLOCK_COUNT, Region};
use crate::table::{ALL_INDEXES, BlockEntry, Retention, VersionSet, visit_versions};

/// This many consecutive slots are worth a request of their own, so they are never moved again for being scattered.
pub(crate) const MIN_EXTENT_BLOCK_COUNT: usize = 16;
/// A hole in a new chunk costs a write request, a file system extent and perhaps a punch.
const FRAGMENTS_PER_HOLE: usize = 4;
/// Bounds the data that one compaction holds in memory.
const MAX_SLOT_VERSION_COUNT: usize = 4 * REGION_BLOCK_COUNT;

/// The regions of one replica that await or undergo a compaction. It is not stored.
#[derive(Default)]
pub(crate) struct CompactionQueue {
    fragmented_regions: RoaringBitmap,
    /// Regions whose compaction a crash would undo, or whose old addresses a view may still read.
    moved_regions: RoaringBitmap,
}

impl CompactionQueue {
    pub fn has_work(&self) -> bool {
        !self.fragmented_regions.is_empty() || !self.moved_regions.is_empty()
    }

    pub fn get_fragmented_regions(&self) -> &RoaringBitmap {
        &self.fragmented_regions
    }

    pub fn mark_fragmented(&mut self, region: Region) {
        self.fragmented_regions.insert(region);
    }

    pub fn unmark_fragmented(&mut self, region: Region) {
        self.fragmented_regions.remove(region);
    }

    pub fn is_moved(&self, region: Region) -> bool {
        self.moved_regions.contains(region)
    }

    pub fn mark_moved(&mut self, region: Region) {
        self.moved_regions.insert(region);
    }

    /// Follows a checkpoint of all moves, and the end of all earlier views.
    pub fn finish_moves(&mut self) {
        self.moved_regions.clear();
    }
}

pub(crate) struct CompactionPlan {
    /// Move to one new chunk. They belong to one layer, as the versions in a home must, and ascend by index.
    pub chunk_versions: Vec<BlockEntry>,
    /// Move to consecutive slots.
    pub slot_versions: Vec<BlockEntry>,
}

impl CompactionPlan {
    /// `page` holds the versions that `retention` keeps.
    pub fn from_page(page: &VersionSet, retention: &Retention, min_fragment_count: usize) -> Option<Self> {
        let mut versions = Vec::with_capacity(page.data_versions.len());
        visit_versions(page, &ALL_INDEXES, |version| versions.extend(version.has_data().then_some(version)));
        Self::compute(versions, retention.catalog.as_deref(), min_fragment_count)
    }

    /// `versions` are the retained versions with data in a replica's own files. `catalog` is `None` for a retired replica.
    /// Returns `None` unless moving them removes `min_fragment_count` discontinuities.
    pub fn compute(
        mut versions: Vec<BlockEntry>,
        catalog: Option<&SnapshotCatalog>,
        min_fragment_count: usize,
    ) -> Option<Self> {
        versions.sort_by_key(|version| version.address);
        // A read takes each run with one request, whatever the order of its blocks.
        if versions.chunk_by(is_adjacent).count() < min_fragment_count {
            return None;
        }
        let mut chunk_versions = list_largest_layer(&versions, catalog);
        let index_runs = chunk_versions.chunk_by(|left, right| left.index + 1 == right.index);
        let fragment_count: usize = index_runs.clone().map(|run| run.chunk_by(is_adjacent).count() - 1).sum();
        if fragment_count < min_fragment_count + FRAGMENTS_PER_HOLE * index_runs.count().saturating_sub(1) {
            chunk_versions.clear();
        }

        let moved_addresses: BTreeSet<_> = chunk_versions.iter().map(|version| version.address).collect();
        let vacated_extents: BTreeSet<_> = chunk_versions.iter().map(get_extent).collect();
        versions.retain(|version| !moved_addresses.contains(&version.address));
        // A chunk is reusable only once its last version has left.
        let mut slot_versions: Vec<_> =
            versions.extract_if(.., |version| vacated_extents.contains(&get_extent(version))).collect();
        versions.retain(|version| matches!(get_extent(version), Extent::Slot(_)));
        let short_runs = versions.chunk_by(is_adjacent).filter(|run| run.len() < MIN_EXTENT_BLOCK_COUNT);
        if short_runs.clone().count() > min_fragment_count {
            slot_versions.extend(short_runs.flatten());
        }
        slot_versions.truncate(MAX_SLOT_VERSION_COUNT);
        slot_versions
            .sort_by_key(|version| (catalog.and_then(|catalog| catalog.find_layer(version.stamp)), version.index));
        (!chunk_versions.is_empty() || !slot_versions.is_empty()).then_some(Self { chunk_versions, slot_versions })
    }
}

fn is_adjacent(left: &BlockEntry, right: &BlockEntry) -> bool {
    left.address + 1 == right.address
}

fn get_extent(version: &BlockEntry) -> Extent {
    Extent::from_address(version.address)
}

/// Returns the newest version of each block in the layer that has the most blocks, ascending by index.
fn list_largest_layer(versions: &[BlockEntry], catalog: Option<&SnapshotCatalog>) -> Vec<BlockEntry> {
    let mut layers = BTreeMap::<_, BTreeMap<u8, BlockEntry>>::new();
    for version in versions {
        let layer = layers.entry(catalog.and_then(|catalog| catalog.find_layer(version.stamp))).or_default();
        let newest_version = layer.entry(version.index).or_insert(*version);
        if version.stamp > newest_version.stamp {
            *newest_version = *version;
        }
    }
    layers.into_values().max_by_key(BTreeMap::len).unwrap_or_default().into_values().collect()
}
