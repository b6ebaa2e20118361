//! Groups of 256 regions, the unit in which a block map is stored, loaded and evicted. Performs no I/O.
//!
//! A group is defined by its frame in the index file and its changes since then. Its content in memory is only a cache
//! of the two, so it can be evicted at any time, and changed without being loaded.

mod migration;

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tervol_protocol::{END_REGION, Lsn};

use super::region_map::RegionMap;
use crate::frame::{FormatVersion, FrameChecksum, FrameLocation};
use crate::geometry::{END_ADDRESS, END_CHUNK, Extent, Region};
use crate::table::{DataVersion, Tombstone, VersionSet};

pub(crate) type GroupIndex = u32;

pub(crate) const REGIONS_PER_GROUP: Region = 256;
pub(crate) const END_GROUP: GroupIndex = (END_REGION / REGIONS_PER_GROUP as u64) as GroupIndex;
/// The memory of a region with deltas, apart from them, in units of one delta.
const REGION_DELTA_COST: usize = 5;
/// The memory of one delta. A vector of deltas grows by a quarter, so an eighth of it is unused on average.
pub(super) const RESIDENT_DELTA_BYTES: usize = size_of::<DataVersion>() * 9 / 8;
/// What a change adds to a frame, approximately.
pub(crate) const ENCODED_CHANGE_BYTES: u64 = 28;
const MAX_SEGMENT_LENGTH: usize = 1024;

pub(crate) fn get_group(region: Region) -> GroupIndex {
    region / REGIONS_PER_GROUP
}

pub(crate) fn get_group_regions(group: GroupIndex) -> Range<Region> {
    group * REGIONS_PER_GROUP..(group + 1) * REGIONS_PER_GROUP
}

/// Returns the groups that `regions` touches.
pub(crate) fn get_groups(regions: &Range<Region>) -> Range<GroupIndex> {
    let first_group = get_group(regions.start);
    first_group..if regions.is_empty() { first_group } else { get_group(regions.end - 1) + 1 }
}

pub(crate) fn intersect_group(regions: &Range<Region>, group: GroupIndex) -> Range<Region> {
    let group_regions = get_group_regions(group);
    regions.start.max(group_regions.start)..regions.end.min(group_regions.end)
}

/// Packed, because a full server has ten million.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C, packed(2))]
pub(crate) struct RegionEntry {
    /// The stamp of a version in the home chunk, or zero if the region has none. All its versions are in one layer,
    /// so a write in that layer can overwrite its block there without reading the table.
    pub home_stamp: Lsn,
    pub home_chunk: u32,
    /// The highest stamp in the table page.
    pub page_stamp: Lsn,
    pub first_page: u32,
    /// Zero if the region is not in the table.
    pub page_count: u16,
    pub page_checksum: FrameChecksum,
}

impl RegionEntry {
    /// Stands for a table page whose position is unknown, and which therefore reads as damaged.
    pub const LOST: Self = Self {
        home_stamp: Lsn(0),
        home_chunk: 0,
        page_stamp: Lsn(u64::MAX),
        first_page: u32::MAX,
        page_count: 0,
        page_checksum: FrameChecksum::UNKNOWN,
    };

    pub fn get_home(self) -> Option<Extent> {
        ({ self.home_stamp } > Lsn(0)).then_some(Extent::Chunk(self.home_chunk))
    }

    pub fn get_pages(self) -> Range<u32> {
        self.first_page..self.first_page.saturating_add(self.page_count.into())
    }

    /// `deltas` are those of the same region.
    pub fn has_stamp_after(self, deltas: Option<&Arc<VersionSet>>, watermark: Lsn) -> bool {
        ({ self.page_stamp } > watermark) || deltas.is_some_and(|deltas| deltas.get_max_stamp() > watermark)
    }

    pub fn has_page(self) -> bool {
        self.page_count > 0 || self.first_page == Self::LOST.first_page
    }

    /// Returns whether the position of the page is unknown.
    pub fn is_lost(self) -> bool {
        self.has_page() && self.page_count == 0
    }
}

/// The index log holds these in order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum MapChange {
    InsertData(DataVersion),
    InsertTombstone(Tombstone),
    /// With stamp 0, removes the home.
    SetHome {
        stamp: Lsn,
        chunk: u32,
    },
    /// Empties the region's whole group, and makes its frame obsolete.
    ClearGroup,
    /// Replaces the table page and the deltas.
    SetPage {
        stamp: Lsn,
        first_page: u32,
        page_count: u16,
        checksum: FrameChecksum,
    },
}

impl MapChange {
    pub fn is_well_formed(&self, region: Region) -> bool {
        u64::from(region) < END_REGION
            && match self {
                Self::InsertData(version) => version.address < END_ADDRESS,
                Self::SetHome { chunk, .. } => *chunk < END_CHUNK,
                Self::InsertTombstone(_) | Self::SetPage { .. } | Self::ClearGroup => true,
            }
    }

    /// Returns the stamp of the version that it inserts.
    pub fn get_stamp(&self) -> Option<Lsn> {
        match self {
            Self::InsertData(version) => Some(version.stamp),
            Self::InsertTombstone(tombstone) => Some(tombstone.stamp),
            _ => None,
        }
    }

    /// Yields the changes that insert all of `versions`.
    pub fn iter_insertions(versions: &VersionSet) -> impl Iterator<Item = Self> {
        let tombstones = versions.tombstones.iter().copied().map(Self::InsertTombstone);
        tombstones.chain(versions.data_versions.iter().copied().map(Self::InsertData))
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct DeltaCounts {
    pub region_count: u32,
    pub version_count: u32,
    pub tombstone_count: u32,
}

impl DeltaCounts {
    /// Returns the memory of the deltas, in units of one delta.
    pub fn get_cost(self) -> usize {
        self.version_count as usize + self.tombstone_count as usize + REGION_DELTA_COST * self.region_count as usize
    }
}

/// The directory entries and the deltas of a group.
#[derive(Clone, Default)]
pub(crate) struct GroupContent {
    entries: RegionMap<RegionEntry>,
    /// The versions that are not yet merged into the table.
    deltas: RegionMap<Arc<VersionSet>>,
    pub counts: DeltaCounts,
}

impl GroupContent {
    pub fn get_entry(&self, region: Region) -> RegionEntry {
        self.entries.get(region as u8).copied().unwrap_or_default()
    }

    pub fn get_deltas(&self, region: Region) -> Option<&Arc<VersionSet>> {
        self.deltas.get(region as u8)
    }

    /// `regions` lie in this group. The copy has no counts.
    pub fn slice_regions(&self, regions: &Range<Region>) -> Self {
        let indexes = usize::from(regions.start as u8)..usize::from(regions.start as u8) + regions.len();
        let entries = self.entries.slice_indexes(&indexes);
        let deltas = self.deltas.slice_indexes(&indexes);
        Self { entries, deltas, counts: DeltaCounts::default() }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.get_directory_bytes() + self.counts.get_cost() * RESIDENT_DELTA_BYTES
    }

    /// Returns the memory that a merge of all deltas would leave.
    pub fn get_directory_bytes(&self) -> usize {
        2 * size_of::<Self>() + self.entries.get_memory_bytes()
    }

    pub fn apply_change(&mut self, index: u8, change: MapChange) {
        let mut entry = match change {
            MapChange::InsertData(version) => {
                let is_added = self.prepare_deltas(index).insert_data_version(version);
                return self.counts.version_count += u32::from(is_added);
            }
            MapChange::InsertTombstone(tombstone) => {
                self.prepare_deltas(index).tombstones.push(tombstone);
                return self.counts.tombstone_count += 1;
            }
            MapChange::ClearGroup => return *self = Self::default(),
            MapChange::SetHome { .. } | MapChange::SetPage { .. } => self.get_entry(index.into()),
        };
        if let MapChange::SetHome { stamp, chunk } = change {
            entry.home_stamp = stamp;
            entry.home_chunk = chunk;
        } else if let MapChange::SetPage { stamp, first_page, page_count, checksum } = change {
            entry.page_checksum = checksum;
            entry.page_stamp = stamp;
            entry.first_page = first_page;
            entry.page_count = page_count;
            if let Some(deltas) = self.deltas.remove(index) {
                self.counts.region_count -= 1;
                self.counts.version_count -= deltas.data_versions.len() as u32;
                self.counts.tombstone_count -= deltas.tombstones.len() as u32;
            }
        }
        if entry.get_home().is_some() || entry.has_page() {
            *self.entries.get_or_insert_default(index) = entry;
        } else {
            self.entries.remove(index);
        }
    }

    fn prepare_deltas(&mut self, index: u8) -> &mut VersionSet {
        let deltas = Arc::make_mut(self.deltas.get_or_insert_default(index));
        self.counts.region_count += u32::from(deltas.is_empty());
        deltas
    }

    /// Returns changes that turn an empty group into this one.
    pub fn list_changes(&self) -> Vec<(u8, MapChange)> {
        let mut changes = Vec::new();
        for (index, &entry) in self.entries.iter() {
            let RegionEntry { home_stamp, home_chunk, page_stamp, first_page, page_count, page_checksum: checksum } =
                entry;
            changes.push((index, MapChange::SetHome { stamp: home_stamp, chunk: home_chunk }));
            changes.push((index, MapChange::SetPage { stamp: page_stamp, first_page, page_count, checksum }));
        }
        for (index, deltas) in self.deltas.iter() {
            changes.extend(MapChange::iter_insertions(deltas).map(|change| (index, change)));
        }
        changes
    }

    /// Returns the body of a frame.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(&self.entries, &self.deltas)).expect("encoding to memory succeeds")
    }

    pub fn decode(version: FormatVersion, body: &[u8]) -> Option<Self> {
        let (entries, deltas) = if version < FormatVersion::V6 {
            migration::decode_group(body)?
        } else {
            postcard::from_bytes(body).ok()?
        };
        let is_valid = entries.is_well_formed()
            && deltas.is_well_formed()
            && entries.iter().all(|(_, entry)| entry.home_chunk < END_CHUNK)
            && deltas.iter().all(|(_, deltas)| deltas.is_well_formed() && !deltas.is_empty());
        let counts = DeltaCounts {
            region_count: deltas.iter().count() as u32,
            version_count: deltas.iter().map(|(_, deltas)| deltas.data_versions.len() as u32).sum(),
            tombstone_count: deltas.iter().map(|(_, deltas)| deltas.tombstones.len() as u32).sum(),
        };
        is_valid.then_some(Self { entries, deltas, counts })
    }
}

/// What is known about a group without its content.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GroupSummary {
    /// No version in the group has a higher stamp.
    pub max_stamp: Lsn,
    /// Upper bounds, if the group was changed while it was not resident.
    pub counts: DeltaCounts,
    /// The XOR of the hashes of its table pages. `None` if a page is unknown, or has versions that only a clone reads.
    pub page_hash: Option<[u8; 16]>,
}

impl Default for GroupSummary {
    fn default() -> Self {
        Self { max_stamp: Lsn(0), counts: DeltaCounts::default(), page_hash: Some([0; 16]) }
    }
}

/// The definition of a group's content. A copy is cheap, and does not change with the group.
#[derive(Clone, Default)]
pub(crate) struct GroupHistory {
    /// `None` if the changes start from an empty group.
    pub frame: Option<FrameLocation>,
    /// No version in `frame` has a higher stamp, so a peer that is complete through it can repair a lost frame.
    pub frame_max_stamp: Option<Lsn>,
    /// A shared segment is never extended.
    segments: Vec<Arc<Vec<(u8, MapChange)>>>,
    /// Count the changes since the start of the store: those before the segments, and all.
    pub first_sequence: u64,
    pub end_sequence: u64,
}

impl GroupHistory {
    pub fn iter_changes(&self) -> impl Iterator<Item = (u8, MapChange)> {
        self.segments.iter().flat_map(|segment| segment.iter().copied())
    }

    /// Yields the changes since the earlier copy `stored`, which has the same `first_sequence`.
    pub fn iter_later_changes(&self, stored: &Self) -> impl Iterator<Item = (u8, MapChange)> + use<'_> {
        self.segments[stored.segments.len()..].iter().flat_map(|segment| segment.iter().copied())
    }

    pub fn get_change_count(&self) -> u64 {
        self.end_sequence - self.first_sequence
    }

    pub fn push_change(&mut self, index: u8, change: MapChange) {
        self.end_sequence += 1;
        if let MapChange::ClearGroup = change {
            *self = Self { first_sequence: self.end_sequence, end_sequence: self.end_sequence, ..Self::default() };
            return;
        }
        let segment = self.segments.last_mut().and_then(Arc::get_mut);
        match segment.filter(|segment| segment.len() < MAX_SEGMENT_LENGTH) {
            Some(segment) => {
                if segment.len() == segment.capacity() {
                    segment.reserve_exact(1 + segment.len() / 2);
                }
                segment.push((index, change));
            }
            None => self.segments.push(Arc::new(vec![(index, change)])),
        }
    }

    /// Replaces the changes of the earlier copy `stored` with the `frame` that holds their result.
    pub fn replace_prefix(&mut self, stored: &Self, frame: FrameLocation, max_stamp: Lsn) {
        // Otherwise the group was cleared since.
        if self.first_sequence == stored.first_sequence {
            self.segments = self.segments.split_off(stored.segments.len());
            self.frame = Some(frame);
            self.frame_max_stamp = Some(max_stamp);
            self.first_sequence = stored.end_sequence;
        }
    }

    /// `body` is that of `self.frame`.
    pub fn compute_content(&self, body: Option<(FormatVersion, Bytes)>) -> Option<GroupContent> {
        let mut content =
            body.map_or_else(|| Some(GroupContent::default()), |(version, body)| GroupContent::decode(version, &body))?;
        self.iter_changes().for_each(|(index, change)| content.apply_change(index, change));
        Some(content)
    }

    /// Returns what the changes alone tell about `regions`. The rest of each is lost, like a damaged table page.
    pub fn salvage_content(&self, regions: impl Iterator<Item = Region>) -> GroupContent {
        let mut content = GroupContent::default();
        let entry = self
            .frame_max_stamp
            .map_or(RegionEntry::LOST, |page_stamp| RegionEntry { page_stamp, ..RegionEntry::LOST });
        regions.for_each(|region| *content.entries.get_or_insert_default(region as u8) = entry);
        for (index, change) in self.iter_changes() {
            // A restoration mark claims that the deltas are complete, but the frame may have held some of them.
            if change.get_stamp() != Some(Lsn(0)) {
                content.apply_change(index, change);
            }
        }
        content
    }
}

#[derive(Default)]
pub(crate) struct Group {
    pub summary: GroupSummary,
    pub history: GroupHistory,
    /// `None` unless the group is resident.
    pub content: Option<Arc<GroupContent>>,
    /// The content was used since the eviction last passed it.
    pub is_referenced: Cell<bool>,
    /// `summary` has changed since the start of the last checkpoint.
    pub is_unlogged: bool,
    /// The number of periods that have started since the last new version.
    pub idle_period_count: u8,
}

impl Group {
    pub fn push_change(&mut self, index: u8, change: MapChange) {
        self.history.push_change(index, change);
        self.summary.max_stamp = self.summary.max_stamp.max(change.get_stamp().unwrap_or_default());
        self.idle_period_count *= u8::from(change.get_stamp().is_none());
        let counts = &mut self.summary.counts;
        match (&mut self.content, change) {
            (Some(content), _) => {
                let content = Arc::make_mut(content);
                content.apply_change(index, change);
                *counts = content.counts;
            }
            (None, MapChange::InsertData(_)) => counts.version_count = counts.version_count.saturating_add(1),
            (None, MapChange::InsertTombstone(_)) => counts.tombstone_count = counts.tombstone_count.saturating_add(1),
            (None, _) => {}
        }
    }

    pub fn has_deltas(&self) -> bool {
        self.summary.counts.get_cost() > 0
    }
}
