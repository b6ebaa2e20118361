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

impl MergeScope {
    /// Returns the ascending regions of up to `step_count` consecutive steps.
    pub fn start_merge_steps(
        self,
        state: &mut ReplicaState,
        mut first_region: Region,
        step_count: usize,
    ) -> Vec<Vec<Region>> {
        let select_step = || {
            let mut regions = BTreeSet::from_iter(state.limit_step(self.iter_delta_regions(state, first_region)));
            regions.extend(state.limit_step(state.map.get_garbage_regions().range(first_region..)));
            let regions = state.limit_step(regions.into_iter());
            first_region = regions.last()? + 1;
            Some(regions)
        };
        let steps: Vec<_> = std::iter::from_fn(select_step).take(step_count).collect();
        state.map.start_merge_step(&steps.concat());
        steps
    }

    /// Yields the groups with deltas that a merge of this scope covers.
    pub fn iter_delta_groups(
        self,
        state: &ReplicaState,
        first_region: Region,
    ) -> impl Iterator<Item = (GroupIndex, &Group)> {
        let first_index = if self == Self::Garbage { END_GROUP } else { get_group(first_region) };
        let is_covered =
            move |group: &Group| self != Self::ColdDeltas || group.idle_period_count >= MIN_COLD_PERIOD_COUNT;
        state.map.iter_groups(first_index..END_GROUP).filter(move |(_, group)| group.has_deltas() && is_covered(group))
    }

    /// Yields the regions with deltas, or all allocated regions if their group is not resident. Omits those that a stream is filling, because a
    /// merge would close its chunk.
    pub fn iter_delta_regions(self, state: &ReplicaState, first_region: Region) -> impl Iterator<Item = Region> {
        self.iter_delta_groups(state, first_region).flat_map(move |(index, group)| {
            let regions = intersect_group(&(first_region..END_REGION as Region), index);
            let has_deltas =
                |region: &Region| group.content.as_ref().is_none_or(|content| content.get_deltas(*region).is_some());
            state
                .map
                .get_allocated_regions()
                .range(regions)
                .filter(has_deltas)
                .filter(|region| !state.streams.has_open_chunk(*region))
        })
    }
}
