//! The answers to a digest record that are not all equal.

use std::collections::{BTreeMap, BTreeSet};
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

    /// Returns the range if one of its blocks is intact on exactly one replica. Each such replica forms a group.
    pub fn find_unconfirmed_range(&self) -> Option<HeldRange> {
        let block_count = self.block_answers.iter().map(|(_, blocks)| blocks.len()).max()?;
        let find_sole_holder = |index: usize| {
            let mut answers = self.block_answers.iter();
            let mut find_holder =
                || answers.find(|(_, blocks)| matches!(blocks.get(index), Some(BlockDigest::Intact(_))));
            find_holder().filter(|_| find_holder().is_none()).map(|(replica_id, _)| *replica_id)
        };
        let holder_ids: BTreeSet<_> = (0..block_count).filter_map(find_sole_holder).collect();
        let regions = self.regions.clone().filter(|_| !holder_ids.is_empty())?;
        let replica_groups = holder_ids.into_iter().map(|replica_id| vec![replica_id]).collect();
        Some(HeldRange { regions, cause: HoldCause::Divergence { replica_groups } })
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
