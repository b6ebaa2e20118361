//! Selects the regions of the steps of a table merge. Performs no I/O.

use std::collections::BTreeSet;

use tervol_protocol::END_REGION;

use crate::geometry::Region;
use crate::map::{END_GROUP, Group, GroupIndex, get_group, intersect_group};
use crate::replica::ReplicaState;

/// The deltas of a group are cold if it has not changed since this many starts of a checkpoint interval.
const MIN_COLD_PERIOD_COUNT: u8 = 2;

/// Each includes the garbage regions that it passes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MergeScope {
    /// The regions that are known to have dead versions.
    Garbage,
    /// Keeping them would save no page write, but the proof of a catch-up has to read each region with deltas.
    ColdDeltas,
    /// Continues the replica's `MergeCycle` until the deltas are below their limits. So each region is merged when it has waited
    /// longest, with twice the deltas of the average region.
    ExcessDeltas,
    AllDeltas,
}

impl ReplicaState {
    /// Returns the ascending regions of up to `step_count` consecutive steps.
    pub(super) fn start_merge_steps(
        &mut self,
        mut first_region: Region,
        scope: MergeScope,
        step_count: usize,
    ) -> Vec<Vec<Region>> {
        let select_step = || {
            let mut regions = BTreeSet::from_iter(self.limit_step(self.iter_delta_regions(first_region, scope)));
            regions.extend(self.limit_step(self.map.get_garbage_regions().range(first_region..)));
            let regions = self.limit_step(regions.into_iter());
            first_region = regions.last()? + 1;
            Some(regions)
        };
        let steps: Vec<_> = std::iter::from_fn(select_step).take(step_count).collect();
        self.map.start_merge_step(&steps.concat());
        steps
    }

    /// Yields the groups with deltas that a merge of `scope` covers.
    pub(super) fn iter_delta_groups(
        &self,
        first_region: Region,
        scope: MergeScope,
    ) -> impl Iterator<Item = (GroupIndex, &Group)> {
        let first_index = if scope == MergeScope::Garbage { END_GROUP } else { get_group(first_region) };
        let is_covered =
            move |group: &Group| scope != MergeScope::ColdDeltas || group.idle_period_count >= MIN_COLD_PERIOD_COUNT;
        self.map.iter_groups(first_index..END_GROUP).filter(move |(_, group)| group.has_deltas() && is_covered(group))
    }

    /// Yields the regions with deltas, or all allocated regions if their group is not resident. Omits those that a stream is filling, because a
    /// merge would close its chunk.
    pub(super) fn iter_delta_regions(&self, first_region: Region, scope: MergeScope) -> impl Iterator<Item = Region> {
        self.iter_delta_groups(first_region, scope).flat_map(move |(index, group)| {
            let regions = intersect_group(&(first_region..END_REGION as Region), index);
            let has_deltas =
                |region: &Region| group.content.as_ref().is_none_or(|content| content.get_deltas(*region).is_some());
            self.map
                .get_allocated_regions()
                .range(regions)
                .filter(has_deltas)
                .filter(|region| !self.streams.has_open_chunk(*region))
        })
    }
}
