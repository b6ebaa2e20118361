//! Decides which versions of a fragmented region are moved together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roaring::RoaringBitmap;
use tervol_protocol::{Lsn, SnapshotCatalog, Timestamp};

use crate::geometry::{Address, Extent, REGION_BLOCK_COUNT, Region};
use crate::table::{ALL_INDEXES, BlockEntry, Retention, VersionSet, visit_versions};

/// This many consecutive slots are worth a request of their own, so they are never moved again for being scattered.
pub(crate) const MIN_EXTENT_BLOCK_COUNT: usize = 16;
/// A hole in a new chunk costs a write request, a file system extent and perhaps a punch.
const FRAGMENTS_PER_HOLE: usize = 4;
/// Bounds the data that one compaction holds in memory.
const MAX_SLOT_VERSION_COUNT: usize = 4 * REGION_BLOCK_COUNT;
/// A move that copies only the scattered versions is worthwhile from this fraction of `min_fragment_count` on.
const CHEAP_MOVE_DIVISOR: usize = 6;
/// A layer gets a new chunk only if that copies at most this many versions for each one outside its home.
const MAX_COPY_FACTOR: usize = 3;
/// An idle replica starts to compact this many deferred regions at a time, so that few remain when its guest returns.
const PROMOTED_REGION_COUNT: usize = 64;

/// The regions of one replica that await or undergo a compaction. It is not stored.
#[derive(Default)]
pub(crate) struct CompactionQueue {
    fragmented_regions: RoaringBitmap,
    /// They become `fragmented_regions` once the replica gets no records.
    deferred_regions: RoaringBitmap,
    /// The applied LSN, and when it was first seen.
    last_record: (Lsn, Timestamp),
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

    pub fn mark_fragmented(&mut self, region: Region, priority: CompactionPriority) {
        match priority {
            CompactionPriority::Immediate => self.fragmented_regions.insert(region),
            CompactionPriority::Deferred => self.deferred_regions.insert(region),
        };
    }

    /// Queues some deferred regions if no others wait, and `applied_lsn` has not changed for `idle_timeout`.
    pub fn promote_deferred_regions(&mut self, applied_lsn: Lsn, now: Timestamp, idle_timeout: Duration) {
        if self.last_record.0 != applied_lsn {
            self.last_record = (applied_lsn, now);
        } else if now - self.last_record.1 >= idle_timeout && self.fragmented_regions.is_empty() {
            self.fragmented_regions.extend(self.deferred_regions.iter().take(PROMOTED_REGION_COUNT));
        }
    }

    pub fn unmark_fragmented(&mut self, region: Region) {
        self.fragmented_regions.remove(region);
        self.deferred_regions.remove(region);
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CompactionPriority {
    Immediate,
    /// A busy guest would scatter the region again.
    Deferred,
}

pub(crate) struct CompactionPlan {
    /// Move to their gaps in the region's home.
    pub home_versions: Vec<BlockEntry>,
    /// Move to one new chunk. They belong to one layer, as the versions in a home must, and ascend by index.
    pub chunk_versions: Vec<BlockEntry>,
    /// Move to consecutive slots.
    pub slot_versions: Vec<BlockEntry>,
    pub priority: CompactionPriority,
}

impl CompactionPlan {
    /// `page` holds the versions that `retention` keeps.
    pub fn from_page(
        page: &VersionSet,
        retention: &Retention,
        min_fragment_count: usize,
        can_fill_gap: impl Fn(&BlockEntry, Address) -> bool,
    ) -> Option<Self> {
        let mut versions = Vec::with_capacity(page.data_versions.len());
        visit_versions(page, &ALL_INDEXES, |version| versions.extend(version.has_data().then_some(version)));
        Self::compute(versions, retention.catalog.as_deref(), min_fragment_count, can_fill_gap)
    }

    /// `versions` are the retained versions with data in a replica's own files. `catalog` is `None` for a retired replica.
    /// `can_fill_gap` returns whether a version may move to an address in the chunk that holds most of its layer.
    /// Returns `None` unless moving them removes enough discontinuities.
    pub fn compute(
        mut versions: Vec<BlockEntry>,
        catalog: Option<&SnapshotCatalog>,
        min_fragment_count: usize,
        can_fill_gap: impl Fn(&BlockEntry, Address) -> bool,
    ) -> Option<Self> {
        let min_run_count = (min_fragment_count / CHEAP_MOVE_DIVISOR).max(1);
        versions.sort_by_key(|version| version.address);
        // A read takes each run with one request, whatever the order of its blocks.
        if versions.chunk_by(is_adjacent).count() <= min_run_count {
            return None;
        }
        let mut chunk_versions = list_largest_layer(&versions, catalog);
        let mut home_versions = list_home_versions(&chunk_versions, can_fill_gap);
        if home_versions.chunk_by(is_next_block).count() < min_run_count {
            home_versions.clear();
        }
        let index_runs = chunk_versions.chunk_by(is_next_block);
        let fragment_count: usize = index_runs.clone().map(|run| run.chunk_by(is_adjacent).count() - 1).sum();
        if !home_versions.is_empty()
            || fragment_count < min_fragment_count + FRAGMENTS_PER_HOLE * index_runs.count().saturating_sub(1)
        {
            chunk_versions.clear();
        }

        let moved_addresses: BTreeSet<_> =
            chunk_versions.iter().chain(&home_versions).map(|version| version.address).collect();
        let vacated_extents: BTreeSet<_> = chunk_versions.iter().map(get_extent).collect();
        versions.retain(|version| !moved_addresses.contains(&version.address));
        // A chunk is reusable only once its last version has left.
        let mut slot_versions: Vec<_> =
            versions.extract_if(.., |version| vacated_extents.contains(&get_extent(version))).collect();
        versions.retain(|version| matches!(get_extent(version), Extent::Slot(_)));
        let short_runs = versions.chunk_by(is_adjacent).filter(|run| run.len() < MIN_EXTENT_BLOCK_COUNT);
        let short_run_count = short_runs.clone().count();
        if short_run_count > min_run_count {
            slot_versions.extend(short_runs.flatten());
        }
        slot_versions.truncate(MAX_SLOT_VERSION_COUNT);
        slot_versions
            .sort_by_key(|version| (catalog.and_then(|catalog| catalog.find_layer(version.stamp)), version.index));
        let priority = match home_versions.len() + chunk_versions.len() > 0 || short_run_count > min_fragment_count {
            true => CompactionPriority::Immediate,
            false if slot_versions.is_empty() => return None,
            false => CompactionPriority::Deferred,
        };
        Some(Self { home_versions, chunk_versions, slot_versions, priority })
    }
}

fn is_adjacent(left: &BlockEntry, right: &BlockEntry) -> bool {
    left.address + 1 == right.address
}

fn is_next_block(left: &BlockEntry, right: &BlockEntry) -> bool {
    left.index + 1 == right.index
}

fn get_extent(version: &BlockEntry) -> Extent {
    Extent::from_address(version.address)
}

/// Returns the versions of `layer` that can fill gaps in the chunk with most of it. Returns none if a new chunk is cheap enough.
fn list_home_versions(layer: &[BlockEntry], can_fill_gap: impl Fn(&BlockEntry, Address) -> bool) -> Vec<BlockEntry> {
    let mut extents: Vec<_> = layer.iter().map(get_extent).collect();
    extents.sort_unstable();
    // An extent with over half of the versions holds the median.
    let Some(&home @ Extent::Chunk(_)) = extents.get(extents.len() / 2) else { return Vec::new() };
    let mut versions: Vec<_> = layer.iter().filter(|version| get_extent(version) != home).copied().collect();
    let is_new_chunk_cheap = versions.len() * MAX_COPY_FACTOR >= layer.len();
    versions.retain(|version| !is_new_chunk_cheap && can_fill_gap(version, home.get_address(version.index.into())));
    versions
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
