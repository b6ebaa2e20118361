//! Regions that a volume does not serve, because replicas that pass their own checksums differ in them, or may.

use std::ops::Range;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{BLOCKS_PER_REGION, ReplicaId};

/// Beyond this count, the nearest range with the same kind of cause grows to cover a further one.
const MAX_RANGE_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum HoldCause {
    /// The replicas of one group had equal content, and no two groups had.
    #[n(0)]
    Divergence {
        #[n(0)]
        replica_groups: Vec<Vec<ReplicaId>>,
    },
    /// A volume that is related through cloning has diverged, and this one has yet to compare its members.
    #[n(1)]
    RelatedVolume,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct HeldRange {
    #[n(0)]
    pub regions: Range<u64>,
    #[n(1)]
    pub cause: HoldCause,
}

/// A bounded list of ranges, which may overlap. An insertion never removes a region or a replica from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct HeldRegions(Vec<HeldRange>);

/// The operator's choice between divergent replicas. It lasts until all other replicas are replaced.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct DivergenceResolution {
    /// The chosen replica, the members that equal it, and the replicas that were since proved against one of them.
    #[n(0)]
    pub kept_ids: Vec<ReplicaId>,
}

impl HeldRange {
    pub fn is_divergence(&self) -> bool {
        matches!(self.cause, HoldCause::Divergence { .. })
    }

    pub fn get_replica_groups(&self) -> &[Vec<ReplicaId>] {
        match &self.cause {
            HoldCause::Divergence { replica_groups } => replica_groups,
            HoldCause::RelatedVolume => &[],
        }
    }

    pub fn iter_replica_ids(&self) -> impl Iterator<Item = ReplicaId> {
        self.get_replica_groups().iter().flatten().copied()
    }

    pub fn has_replica(&self, replica_id: ReplicaId) -> bool {
        self.iter_replica_ids().any(|id| id == replica_id)
    }

    pub fn contains_regions(&self, regions: &Range<u64>) -> bool {
        self.regions.start <= regions.start && regions.end <= self.regions.end
    }

    pub fn overlaps_blocks(&self, blocks: &Range<u64>) -> bool {
        self.regions.start < blocks.end.div_ceil(BLOCKS_PER_REGION)
            && blocks.start / BLOCKS_PER_REGION < self.regions.end
    }

    fn count_regions_between(&self, other: &Self) -> u64 {
        self.regions.start.max(other.regions.start).saturating_sub(self.regions.end.min(other.regions.end))
    }

    fn merge_range(&mut self, other: &Self) {
        self.regions = self.regions.start.min(other.regions.start)..self.regions.end.max(other.regions.end);
        if self.cause != other.cause {
            let ids = std::collections::BTreeSet::from_iter(self.iter_replica_ids().chain(other.iter_replica_ids()));
            self.cause = HoldCause::Divergence { replica_groups: ids.into_iter().map(|id| vec![id]).collect() };
        }
    }
}

impl HeldRegions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_ranges(&self) -> std::slice::Iter<'_, HeldRange> {
        self.0.iter()
    }

    pub fn iter_divergent_ranges(&self) -> impl Iterator<Item = &HeldRange> {
        self.0.iter().filter(|range| range.is_divergence())
    }

    pub fn has_divergence(&self) -> bool {
        self.0.iter().any(HeldRange::is_divergence)
    }

    pub fn overlaps_blocks(&self, blocks: &Range<u64>) -> bool {
        self.0.iter().any(|range| range.overlaps_blocks(blocks))
    }

    /// Returns whether one range has the kind of cause, all regions and all replicas of `range`.
    pub fn covers_range(&self, range: &HeldRange) -> bool {
        self.0.iter().any(|known| {
            known.is_divergence() == range.is_divergence()
                && known.contains_regions(&range.regions)
                && range.iter_replica_ids().all(|id| known.has_replica(id))
        })
    }

    /// Returns false if `range` was already covered.
    pub fn insert_range(&mut self, range: HeldRange) -> bool {
        if self.covers_range(&range) {
            return false;
        }
        let is_full = self.0.len() >= MAX_RANGE_COUNT;
        let can_merge = |known: &&mut HeldRange| match is_full {
            true => known.is_divergence() == range.is_divergence(),
            false => known.cause == range.cause && known.count_regions_between(&range) == 0,
        };
        match self.0.iter_mut().filter(can_merge).min_by_key(|known| known.count_regions_between(&range)) {
            Some(known) => known.merge_range(&range),
            None => self.0.push(range),
        }
        self.0.sort_by_key(|known| known.regions.start);
        true
    }

    /// Returns whether `predicate` selected any range.
    pub fn remove_ranges(&mut self, predicate: impl Fn(&HeldRange) -> bool) -> bool {
        self.0.extract_if(.., |range| predicate(range)).count() > 0
    }
}

impl FromIterator<HeldRange> for HeldRegions {
    fn from_iter<Ranges: IntoIterator<Item = HeldRange>>(ranges: Ranges) -> Self {
        let mut held_regions = Self::default();
        ranges.into_iter().for_each(|range| _ = held_regions.insert_range(range));
        held_regions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_range(region: u64, replica_groups: &[&[u64]]) -> HeldRange {
        let replica_groups =
            replica_groups.iter().map(|group| group.iter().copied().map(ReplicaId).collect()).collect();
        HeldRange { regions: region..region + 1, cause: HoldCause::Divergence { replica_groups } }
    }

    #[test]
    fn cover_every_inserted_range_with_bounded_range_count() {
        let ranges = (0..1000).map(|index| match create_range(index * 7919 % 5000, &[&[1, 2], &[3 + index % 3]]) {
            range if index % 100 == 99 => HeldRange { cause: HoldCause::RelatedVolume, ..range },
            range => range,
        });
        let held_regions = HeldRegions::from_iter(ranges.clone());
        assert_eq!(held_regions.iter_ranges().len(), MAX_RANGE_COUNT + 1);
        ranges.for_each(|range| assert!(held_regions.covers_range(&range), "range={range:?}"));
    }

    #[test]
    fn merge_adjacent_ranges_only_with_equal_groups() {
        let ranges =
            [create_range(0, &[&[1, 2], &[3]]), create_range(1, &[&[1, 2], &[3]]), create_range(2, &[&[1], &[2, 3]])];
        let expected = vec![HeldRange { regions: 0..2, ..ranges[0].clone() }, ranges[2].clone()];
        assert_eq!(HeldRegions::from_iter(ranges), HeldRegions(expected));
    }
}
