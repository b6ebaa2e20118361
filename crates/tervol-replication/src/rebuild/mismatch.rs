//! The answers to a digest record that are not all equal.

use std::collections::BTreeMap;
use std::ops::Range;

use tervol_protocol::{Digest, END_REGION, HeldRange, HoldCause, Lsn, ReplicaId};

pub(crate) struct Mismatch {
    pub lsn: Lsn,
    /// `None` for the barrier.
    pub regions: Option<Range<u64>>,
    /// `None` if the replica found a damaged block.
    pub answers: Vec<(ReplicaId, Option<Digest>)>,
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
        self.group_intact_replicas().len() > 1
    }

    /// Returns `None` for the barrier, which locates no difference.
    pub fn find_divergent_range(&self) -> Option<HeldRange> {
        let cause = HoldCause::Divergence { replica_groups: self.group_intact_replicas() };
        Some(HeldRange { regions: self.regions.clone().filter(|_| self.is_divergence())?, cause })
    }

    fn group_intact_replicas(&self) -> Vec<Vec<ReplicaId>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (replica_id, digest) in self.answers.iter().filter_map(|(id, digest)| Some((*id, (*digest)?))) {
            groups.entry(digest.0).or_default().push(replica_id);
        }
        let mut groups = Vec::from_iter(groups.into_values());
        groups.iter_mut().for_each(|group| group.sort_unstable());
        groups.sort_unstable();
        groups
    }
}
