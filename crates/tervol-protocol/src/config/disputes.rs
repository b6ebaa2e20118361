//! Regions in which replicas differ although all their checksums pass.

use std::ops::Range;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{BLOCKS_PER_REGION, ReplicaId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Dispute {
    #[n(0)]
    pub regions: Range<u64>,
    /// The replicas with the highest stamps and, among those, the most frequent content. Empty after a tie.
    #[n(1)]
    pub majority_ids: Vec<ReplicaId>,
    /// The other replicas that were compared. Empty in a decided dispute if the majority merely agrees, and nothing shows
    /// that it is right.
    #[n(2)]
    pub minority_ids: Vec<ReplicaId>,
    /// The minority has lower stamps, or no replica of the majority can be a copy of another.
    #[n(3)]
    pub is_decided: bool,
}

impl Dispute {
    /// Returns the dispute that the controller gives to a volume which may share blocks with a disputed one. It lists no
    /// replica, so any comparison of the members supersedes it.
    pub fn new_uncompared(regions: Range<u64>) -> Self {
        Self { regions, majority_ids: Vec::new(), minority_ids: Vec::new(), is_decided: false }
    }

    pub fn is_uncompared(&self) -> bool {
        self.majority_ids.is_empty() && self.minority_ids.is_empty()
    }

    /// Returns whether `self` has all regions and replicas of `other`, and excludes each of those that `other` excludes.
    pub fn implies_dispute(&self, other: &Self) -> bool {
        let is_implied = |id| self.has_replica(id) && (self.excludes_replica(id) || !other.excludes_replica(id));
        covers_regions(self, &other.regions)
            && other.iter_replica_ids().all(is_implied)
            && !(self.is_decided && other.is_uncompared())
    }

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

/// Beyond this, the nearest dispute between the same replicas grows to cover a further one.
const MAX_DISPUTE_COUNT: usize = 64;

pub fn have_same_replicas(first: &Dispute, second: &Dispute) -> bool {
    first.majority_ids == second.majority_ids && first.minority_ids == second.minority_ids
}

pub fn covers_regions(dispute: &Dispute, regions: &Range<u64>) -> bool {
    dispute.regions.start <= regions.start && regions.end <= dispute.regions.end
}

pub fn insert_dispute(disputes: &mut Vec<Dispute>, dispute: Dispute) {
    if disputes.iter().any(|known| known.implies_dispute(&dispute)) {
        return;
    }
    let is_full = disputes.len() >= MAX_DISPUTE_COUNT;
    let Range { start, end } = dispute.regions;
    let candidates = disputes.iter_mut().filter(|known| is_full && have_same_replicas(known, &dispute));
    match candidates
        .min_by_key(|known| start.saturating_sub(known.regions.end) + known.regions.start.saturating_sub(end))
    {
        Some(known) => {
            known.regions = known.regions.start.min(start)..known.regions.end.max(end);
            known.is_decided &= dispute.is_decided;
        }
        None => disputes.push(dispute),
    }
    // The order must not depend on that of the comparisons, or each repetition would change the config.
    disputes.sort_by_cached_key(|known| (known.regions.start, known.majority_ids.clone(), known.minority_ids.clone()));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cover_every_region_with_bounded_dispute_count() {
        let mut disputes = Vec::new();
        let ranges = (0..1000).map(|index| index * 7919 % 5000).map(|region| region..region + 1);
        for regions in ranges.clone() {
            let minority_ids = vec![ReplicaId(1), ReplicaId(2)];
            insert_dispute(
                &mut disputes,
                Dispute { regions, majority_ids: Vec::new(), minority_ids, is_decided: false },
            );
        }
        assert_eq!(disputes.len(), MAX_DISPUTE_COUNT);
        for regions in ranges {
            assert!(disputes.iter().any(|dispute| covers_regions(dispute, &regions)), "regions={regions:?}");
        }
    }
}
