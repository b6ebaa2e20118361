//! Regions in which replicas differ although all their checksums pass.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::protocol::ReplicaId;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dispute {
    pub regions: Range<u64>,
    /// The replicas with the highest stamps and, among those, the most frequent content. Empty after a tie.
    pub majority_ids: Vec<ReplicaId>,
    /// The other replicas that were compared. Empty in a decided dispute if the majority merely agrees, and nothing shows
    /// that it is right.
    pub minority_ids: Vec<ReplicaId>,
    /// The minority has lower stamps, or no replica of the majority can be a copy of another.
    pub is_decided: bool,
}

impl Dispute {
    pub(crate) fn iter_replica_ids(&self) -> impl Iterator<Item = ReplicaId> {
        self.majority_ids.iter().chain(&self.minority_ids).copied()
    }
}
