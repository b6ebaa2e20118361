//! The frames of an index file.

use std::collections::BTreeMap;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tervol_protocol::{DiskId, Record, ReplicaId};

use crate::file_name::FileName;
use crate::frame::{FrameChecksum, FrameKey, FrameLocation};
use crate::geometry::Region;
use crate::map::{
    END_GROUP, FrameReference, GroupIndex, GroupSummary, LayerRegions, MapChange, MapSummary, are_regions_valid,
};
use crate::replica::IndexExtent;
use crate::space::Section;
use crate::wal::RedirectedWrite;

/// One generation of a replica's index.
#[derive(Clone, Copy)]
pub(crate) struct IndexFile {
    pub disk_id: DiskId,
    pub replica_id: ReplicaId,
    pub generation: u64,
}

impl IndexFile {
    pub fn get_name(self) -> FileName {
        FileName::Index { replica_id: self.replica_id, generation: self.generation }
    }

    fn get_packed_key(self, magic: [u8; 4], index: u32, frame: FrameLocation) -> FrameKey {
        let position = u64::from(index) << 48 | frame.offset;
        FrameKey { magic, salt: [self.disk_id.0, self.replica_id.0, self.generation, position] }
    }

    pub fn get_group_key(self, index: GroupIndex, frame: FrameLocation) -> FrameKey {
        self.get_packed_key(*b"TVGR", index, frame)
    }

    pub fn get_slot_key(self, section: Section, frame: FrameLocation) -> FrameKey {
        self.get_packed_key(*b"TVFS", section.into(), frame)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum IndexItem {
    /// This variant and the next start a log.
    Root {
        layers: Vec<LayerRegions>,
        allocated_regions: RoaringBitmap,
        free_slots: BTreeMap<Section, FrameLocation>,
    },
    GroupFrames(Vec<(GroupIndex, FrameLocation)>),
    Changes(Vec<(Region, MapChange)>),
    GroupSummaries(Vec<(GroupIndex, GroupSummary)>),
    Summary(Box<MapSummary>),
    /// This variant and the next count only in the last checkpoint.
    Record(Arc<Record>),
    RedirectedRecord(Arc<RedirectedWrite>),
    /// This variant and the next complete the locations in `GroupFrames` and `Root`. Format version 1 lacks them.
    GroupChecksums(Vec<(GroupIndex, FrameChecksum)>),
    SlotChecksums(Vec<(Section, FrameChecksum)>),
    /// Precedes all changes.
    FrameReferences(Vec<FrameReference>),
}

impl IndexItem {
    pub fn is_well_formed(&self, extent: IndexExtent) -> bool {
        let is_packed = |frame: &FrameLocation| frame.length > 0 && frame.get_end() <= extent.log_offset;

        match self {
            Self::Changes(changes) => changes.iter().all(|(region, change)| change.is_well_formed(*region)),
            Self::Root { layers, allocated_regions, free_slots } => {
                layers.iter().all(|layer| are_regions_valid(&layer.regions))
                    && are_regions_valid(allocated_regions)
                    && free_slots.values().all(is_packed)
            }
            Self::GroupFrames(frames) => frames.iter().all(|(index, frame)| *index < END_GROUP && is_packed(frame)),
            Self::GroupSummaries(summaries) => summaries.iter().all(|(index, _)| *index < END_GROUP),
            Self::GroupChecksums(checksums) => checksums.iter().all(|(index, _)| *index < END_GROUP),
            Self::SlotChecksums(_) => true,
            Self::FrameReferences(references) => references.iter().all(|reference| {
                reference.index < END_GROUP
                    && reference.generation < extent.generation
                    && reference.location.get_end() < 1 << 48
            }),
            Self::Summary(summary) => summary.is_well_formed(),
            Self::Record(record) => record.is_well_formed(),
            Self::RedirectedRecord(write) => write.is_well_formed(),
        }
    }
}
