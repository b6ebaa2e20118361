//! Forced recovery: what a replica reports about itself, and what it is told once it is chosen.

use std::ops::Range;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Position, RecordBody, ReplicaId, SnapshotRef, VolumeId};

/// An inspection ends at this many damaged ranges. A further recovery handles the rest.
pub const MAX_DAMAGED_RANGE_COUNT: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct InspectionReport {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub replica_id: ReplicaId,
    #[n(2)]
    pub inspection_id: u64,
    /// The last record.
    #[n(3)]
    pub position: Position,
    /// False in the middle of a rebuild, when the blocks are those of no single position.
    #[n(4)]
    pub is_complete: bool,
    #[n(5)]
    pub is_suspect: bool,
    #[n(6)]
    pub completed_bytes: u64,
    #[n(7)]
    pub total_bytes: u64,
    /// `None` while the replica is being read.
    #[n(8)]
    pub damage: Option<Damage>,
    /// The replica holds every write through this LSN: its last record, or in the middle of a rebuild its lowest watermark.
    #[n(9)]
    pub complete_lsn: crate::Lsn,
    /// The snapshots whose creation the replica has logged, but does not know to be committed.
    #[cbor(n(10), default, skip_if = "Vec::is_empty")]
    pub uncommitted_snapshot_ids: Vec<crate::SnapshotId>,
    /// The replica may lack the last writes of an import that has ended.
    #[cbor(n(11), default, skip_if = "crate::encoding::is_default")]
    pub has_partial_import: bool,
    /// The replica's snapshots at `position`. `None` from a server before release 0.3.1.
    #[n(12)]
    pub snapshots: Option<Vec<crate::SavedSnapshot>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Damage {
    /// Ascending and disjoint, each within one region.
    #[n(0)]
    pub blocks: Vec<Range<u64>>,
    /// Snapshots that have a damaged block, may lack one, or keep a damaged version of a deleted snapshot alive.
    #[n(1)]
    pub snapshot_ids: Vec<SnapshotRef>,
}

impl Damage {
    /// Returns the records that discard the damage.
    pub fn list_records(&self) -> impl Iterator<Item = RecordBody> {
        let deletions = self.snapshot_ids.iter().map(|&id| RecordBody::DeleteSnapshot { id });
        deletions.chain(self.blocks.iter().map(|blocks| RecordBody::Trim { blocks: vec![blocks.clone()] }))
    }
}

/// Part of a config from a forced recovery until the next promotion, so no guest write happens while it is set.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ForcedRecovery {
    /// The sole member stops being suspect when it seals this epoch or a later one.
    #[n(0)]
    pub epoch: Epoch,
    /// The last record that it reported. Only with that log does a replica in the middle of a rebuild count as
    /// complete.
    #[n(1)]
    pub position: Position,
    /// Each primary discards this first.
    #[n(2)]
    pub damage: Damage,
}
