//! What the WAL and the manifest store about a replica besides its blocks.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use tervol_protocol::{Coverage, Position, ReplicaHeader, ReplicaId, StampSet, VolumeState};

/// Whether the block map of a replica can be trusted. See `lifecycle::quarantine`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) enum ReplicaCondition {
    #[default]
    #[n(0)]
    Intact,
    /// The block map was recovered only in part. The coverage is empty, and the header is suspect.
    #[n(1)]
    Quarantined,
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct CloneSource {
    /// The `id` of the source.
    #[n(0)]
    pub id: ReplicaId,
    /// The stamps of the cloned snapshot.
    #[cbor(n(1), with = "tervol_protocol::encoding::shared")]
    pub stamps: Arc<StampSet>,
}

#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct ReplicaMetadata {
    /// The ID that callers use.
    #[n(0)]
    pub(crate) replica_id: ReplicaId,

    #[n(1)]
    pub(crate) header: ReplicaHeader,
    #[n(2)]
    pub(crate) coverage: Coverage,
    #[n(3)]
    pub(crate) applied: Position,
    #[n(4)]
    pub(crate) volume_state: VolumeState,
    #[n(5)]
    pub(crate) source: Option<CloneSource>,
    /// The replica was deleted, but its clones still read its files.
    #[n(6)]
    pub(crate) is_retired: bool,
    #[n(7)]
    pub(crate) condition: ReplicaCondition,
}

impl ReplicaMetadata {
    /// Returns the volume state without what only this store knows.
    pub(crate) fn get_replicated_state(&self) -> VolumeState {
        let mut state = self.volume_state.clone();
        Arc::make_mut(&mut state.catalog).retain_closed_gaps(|_| false);
        state
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.volume_state.catalog.is_well_formed()
    }
}
