//! The index log items of version 5. Version 1 uses a subset of the same variants.

use std::collections::BTreeMap;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::Deserialize;
use tervol_protocol::Lsn;

use super::records::{Record, RedirectedWrite};
use super::{convert_elements, convert_values};
use crate::space::{AllocationChanges, AllocationSummary};
use crate::table::{DataVersion, StoredChecksum, Tombstone};
use crate::{frame, index, map};

#[derive(Deserialize)]
pub(super) enum IndexItem {
    Root { layers: Vec<LayerRegions>, allocated_regions: RoaringBitmap, free_slots: BTreeMap<u16, FrameLocation> },
    GroupFrames(Vec<(u32, FrameLocation)>),
    Changes(Vec<(u32, MapChange)>),
    GroupSummaries(Vec<(u32, GroupSummary)>),
    Summary(Box<MapSummary>),
    Record(Record),
    RedirectedRecord(RedirectedWrite),
    GroupChecksums(Vec<(u32, FrameChecksum)>),
    SlotChecksums(Vec<(u16, FrameChecksum)>),
    FrameReferences(Vec<FrameReference>),
}

impl From<IndexItem> for index::IndexItem {
    fn from(item: IndexItem) -> Self {
        match item {
            IndexItem::Root { layers, allocated_regions, free_slots } => Self::Root {
                layers: convert_elements(layers),
                allocated_regions,
                free_slots: convert_values(free_slots),
            },
            IndexItem::GroupFrames(frames) => Self::GroupFrames(convert_values(frames)),
            IndexItem::Changes(changes) => Self::Changes(convert_values(changes)),
            IndexItem::GroupSummaries(summaries) => Self::GroupSummaries(convert_values(summaries)),
            IndexItem::Summary(summary) => Self::Summary(Box::new((*summary).into())),
            IndexItem::Record(record) => Self::Record(record.into()),
            IndexItem::RedirectedRecord(write) => Self::RedirectedRecord(write.into()),
            IndexItem::GroupChecksums(checksums) => Self::GroupChecksums(convert_values(checksums)),
            IndexItem::SlotChecksums(checksums) => Self::SlotChecksums(convert_values(checksums)),
            IndexItem::FrameReferences(references) => Self::FrameReferences(convert_elements(references)),
        }
    }
}

/// Zero if it is unknown.
#[derive(Default, Deserialize)]
pub(super) struct FrameChecksum([u8; 4]);

impl From<FrameChecksum> for frame::FrameChecksum {
    fn from(checksum: FrameChecksum) -> Self {
        Self::from_crc(checksum.0)
    }
}

#[derive(Deserialize)]
pub(super) struct FrameLocation {
    offset: u64,
    length: u32,
}

impl From<FrameLocation> for frame::FrameLocation {
    fn from(FrameLocation { offset, length }: FrameLocation) -> Self {
        Self { offset, length, checksum: frame::FrameChecksum::UNKNOWN }
    }
}

#[derive(Deserialize)]
pub(super) struct FrameReference {
    index: u32,
    generation: u64,
    location: FrameLocation,
    checksum: FrameChecksum,
}

impl From<FrameReference> for map::FrameReference {
    fn from(FrameReference { index, generation, location, checksum }: FrameReference) -> Self {
        Self { index, generation, location: location.into(), checksum: checksum.into() }
    }
}

#[derive(Deserialize)]
pub(super) struct LayerRegions {
    stamp: Lsn,
    regions: RoaringBitmap,
}

impl From<LayerRegions> for map::LayerRegions {
    fn from(LayerRegions { stamp, regions }: LayerRegions) -> Self {
        Self { stamp, regions: Arc::new(regions) }
    }
}

#[derive(Deserialize)]
pub(super) enum MapChange {
    /// `crc` is the little-endian CRC32C of the block.
    InsertData {
        stamp: Lsn,
        address: u64,
        crc: [u8; 4],
        index: u8,
        is_logged: bool,
    },
    InsertTombstone {
        stamp: Lsn,
        first_index: u8,
        last_index: u8,
        is_logged: bool,
    },
    SetHome {
        stamp: Lsn,
        chunk: u32,
    },
    SetPageWithoutChecksum {
        stamp: Lsn,
        first_page: u32,
        page_count: u16,
    },
    ClearGroup,
    SetPage {
        stamp: Lsn,
        first_page: u32,
        page_count: u16,
        checksum: FrameChecksum,
    },
}

impl From<MapChange> for map::MapChange {
    fn from(change: MapChange) -> Self {
        match change {
            MapChange::InsertData { stamp, address, crc, index, is_logged } => Self::InsertData(DataVersion {
                stamp,
                address,
                checksum: StoredChecksum::CrcOnly(crc),
                index,
                is_logged,
            }),
            MapChange::InsertTombstone { stamp, first_index, last_index, is_logged } => {
                Self::InsertTombstone(Tombstone { stamp, first_index, last_index, is_logged, generation: 0 })
            }
            MapChange::SetHome { stamp, chunk } => Self::SetHome { stamp, chunk },
            MapChange::SetPageWithoutChecksum { stamp, first_page, page_count } => {
                Self::SetPage { stamp, first_page, page_count, checksum: frame::FrameChecksum::UNKNOWN }
            }
            MapChange::ClearGroup => Self::ClearGroup,
            MapChange::SetPage { stamp, first_page, page_count, checksum } => {
                Self::SetPage { stamp, first_page, page_count, checksum: checksum.into() }
            }
        }
    }
}

#[derive(Deserialize)]
pub(super) struct GroupSummary {
    max_stamp: Lsn,
    region_count: u32,
    version_count: u32,
    tombstone_count: u32,
    page_hash: Option<[u8; 16]>,
}

impl From<GroupSummary> for map::GroupSummary {
    fn from(GroupSummary { max_stamp, region_count, version_count, tombstone_count, page_hash }: GroupSummary) -> Self {
        Self { max_stamp, counts: map::DeltaCounts { region_count, version_count, tombstone_count }, page_hash }
    }
}

#[derive(Deserialize)]
pub(super) struct MapSummary {
    /// The added and the freed units of each kind.
    unit_changes: [(RoaringBitmap, RoaringBitmap); 3],
    end_slot: u32,
    used_slot_count: u32,
    garbage_regions: RoaringBitmap,
    gap_regions: RoaringBitmap,
    table_version_count: u64,
    overwrite_count: u64,
}

impl From<MapSummary> for map::MapSummary {
    fn from(old: MapSummary) -> Self {
        let changes = old.unit_changes.map(|(added, freed)| AllocationChanges { added, freed });
        Self {
            allocations: AllocationSummary { changes, end_slot: old.end_slot, used_slot_count: old.used_slot_count },
            garbage_regions: old.garbage_regions,
            gap_regions: old.gap_regions,
            table_version_count: old.table_version_count,
            overwrite_count: old.overwrite_count,
            first_unconverted_region: Some(0),
        }
    }
}
