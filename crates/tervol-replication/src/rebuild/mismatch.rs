//! The answers to a digest record that are not all equal.

use std::collections::BTreeMap;
use std::ops::Range;

use tervol_protocol::{BlockDigest, Digest, END_REGION, HeldRange, HoldCause, Lsn, ReplicaId};

pub(crate) struct Mismatch {
    pub lsn: Lsn,
    /// `None` for the barrier.
    pub regions: Option<Range<u64>>,
    /// `None` if the replica found a damaged block.
    pub answers: Vec<(ReplicaId, Option<Digest>)>,
    /// Empty unless the blocks were compared individually because of damage.
    pub block_answers: Vec<(ReplicaId, Vec<BlockDigest>)>,
}

impl Mismatch {
    pub fn get_regions(&self) -> Range<u64> {
        self.regions.clone().unwrap_or(0..END_REGION)
    }

    pub fn is_replica_damaged(&self, replica_id: ReplicaId) -> bool {
        self.answers.contains(&(replica_id, None))
    }

    /// Returns whether two replicas pass their own checksums and differ.
    pub fn is_divergence(&self) -> bool {
        !self.group_divergent_replicas().is_empty()
    }

    /// Returns `None` for the barrier, which locates no difference.
    pub fn find_divergent_range(&self) -> Option<HeldRange> {
        let cause = HoldCause::Divergence { replica_groups: self.group_divergent_replicas() };
        Some(HeldRange { regions: self.regions.clone().filter(|_| self.is_divergence())?, cause })
    }

    fn iter_block_digests(&self, replica_id: ReplicaId) -> impl Iterator<Item = BlockDigest> {
        self.block_answers.iter().filter(move |(id, _)| *id == replica_id).flat_map(|(_, blocks)| blocks).copied()
    }

    /// Groups the replicas that contradict the same others, and omits those that contradict none.
    fn group_divergent_replicas(&self) -> Vec<Vec<ReplicaId>> {
        let mut groups = BTreeMap::<Vec<_>, Vec<_>>::new();
        for &(replica_id, digest) in &self.answers {
            let is_contradicted = |(other_id, other_digest): &&(ReplicaId, Option<Digest>)| {
                let mut block_pairs = self.iter_block_digests(replica_id).zip(self.iter_block_digests(*other_id));
                digest.zip(*other_digest).is_some_and(|(left, right)| left != right)
                    || block_pairs.any(|(left, right)| left.contradicts_digest(right))
            };
            let contradicted_ids = self.answers.iter().filter(is_contradicted).map(|(id, _)| *id).collect();
            groups.entry(contradicted_ids).or_default().push(replica_id);
        }
        groups.remove(&Vec::new());
        let mut groups = Vec::from_iter(groups.into_values());
        groups.iter_mut().for_each(|group| group.sort_unstable());
        groups.sort_unstable();
        groups
    }
}
