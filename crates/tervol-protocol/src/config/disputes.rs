//! Regions in which replicas differ although all their checksums pass.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BLOCKS_PER_REGION, ReplicaId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dispute {
    pub regions: Range<u64>,
    /// The replicas with the highest stamps and, among those, the most frequent content. Empty after a tie.
    pub majority_ids: Vec<ReplicaId>,
    /// The other replicas that were compared.
    pub minority_ids: Vec<ReplicaId>,
    /// The minority has lower stamps, or no replica of the majority can be a copy of another.
    pub is_decided: bool,
}

impl Dispute {
    pub fn iter_replica_ids(&self) -> impl Iterator<Item = ReplicaId> {
        self.majority_ids.iter().chain(&self.minority_ids).copied()
    }

    pub fn has_replica(&self, replica_id: ReplicaId) -> bool {
        self.iter_replica_ids().any(|id| id == replica_id)
    }

    pub fn overlaps_blocks(&self, blocks: &Range<u64>) -> bool {
        self.regions.start < blocks.end.div_ceil(BLOCKS_PER_REGION)
            && blocks.start / BLOCKS_PER_REGION < self.regions.end
    }

    /// Returns whether `replica_id` must not serve its content of `regions`. A replica in neither list may be a copy of the minority.
    pub fn excludes_replica(&self, replica_id: ReplicaId) -> bool {
        !self.is_decided || !self.majority_ids.contains(&replica_id)
    }
}
