//! What the WAL and the manifest store about a replica besides its blocks.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tervol_protocol::{Coverage, Lsn, Position, ReplicaHeader, ReplicaId, StampSet, VolumeState, Watermark};

/// Marks the stored coverage of a quarantined replica. It covers no region, so no rebuild produces it.
const QUARANTINE_WATERMARK: Watermark = Watermark { end_region: 0, lsn: Lsn(0) };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CloneSource {
    /// The `id` of the source.
    pub id: ReplicaId,
    /// The stamps of the cloned snapshot.
    pub stamps: Arc<StampSet>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaMetadata {
    /// The ID that callers use.
    pub(crate) replica_id: ReplicaId,

    pub(crate) header: ReplicaHeader,
    pub(crate) coverage: Coverage,
    pub(crate) applied: Position,
    pub(crate) volume_state: VolumeState,
    pub(crate) source: Option<CloneSource>,
    /// The replica was deleted, but its clones still read its files.
    pub(crate) is_retired: bool,
}

impl ReplicaMetadata {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.volume_state.catalog.is_well_formed()
    }

    pub(crate) fn is_member_of_at_most(&self, member_count: usize) -> bool {
        let member_ids = self.header.membership.as_ref().map(|membership| &membership.member_ids);
        !self.is_retired && member_ids.is_some_and(|ids| ids.len() <= member_count && ids.contains(&self.replica_id))
    }

    pub(crate) fn has_quarantine_mark(&self) -> bool {
        self.coverage.watermarks == [QUARANTINE_WATERMARK]
    }

    pub(crate) fn set_quarantine_mark(&mut self) {
        self.coverage = Coverage { watermarks: vec![QUARANTINE_WATERMARK], ..Coverage::default() };
    }
}
