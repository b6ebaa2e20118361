//! Divides a scan over regions into steps with bounded memory.

use std::ops::Range;

use roaring::RoaringBitmap;
use tervol_protocol::StampSet;

use super::ReplicaState;
use crate::geometry::Region;
use crate::map::{LayerRegions, RegionEntry};

/// The regions of one step of a scan share their table reads. Snapshots enlarge pages, so both limits are needed.
const MAX_STEP_REGION_COUNT: usize = 64;
const MAX_STEP_PAGE_COUNT: usize = 256;
pub(crate) const MAX_STEP_GROUP_COUNT: usize = 16;

impl ReplicaState {
    /// Returns the first of `regions` in which `stamps` may have data, or may differ from `base_stamps`, and whether
    /// there are more.
    pub fn list_candidate_regions(
        &self,
        base_stamps: Option<&StampSet>,
        stamps: &StampSet,
        regions: Range<Region>,
    ) -> (Vec<Region>, bool) {
        let bitmaps = base_stamps.map_or(vec![self.map.get_allocated_regions()], |base_stamps| {
            let is_different =
                |layer: &&LayerRegions| base_stamps.contains(layer.stamp) != stamps.contains(layer.stamp);
            self.map.get_layers().values().filter(is_different).map(|layer| &*layer.regions).collect()
        });
        let candidates =
            bitmaps.into_iter().flat_map(|bitmap| bitmap.range(regions.clone()).take(MAX_STEP_REGION_COUNT + 1));
        let candidates = RoaringBitmap::from_iter(candidates);
        let step = self.limit_step(candidates.iter());
        let has_more = (step.len() as u64) < candidates.len();
        (step, has_more)
    }

    pub fn limit_step(&self, regions: impl Iterator<Item = Region>) -> Vec<Region> {
        limit_step(regions, |region| self.map.find_entry(region))
    }
}

/// Returns the first of the ascending `regions`, as many as one step of a scan loads.
pub(crate) fn limit_step(
    regions: impl Iterator<Item = Region>,
    find_entry: impl Fn(Region) -> Option<RegionEntry>,
) -> Vec<Region> {
    let mut page_count = 0;
    let has_capacity = |region: &Region| {
        let has_capacity = page_count < MAX_STEP_PAGE_COUNT;
        // A region without an entry needs its group to be loaded first.
        page_count +=
            find_entry(*region).map_or(MAX_STEP_PAGE_COUNT / MAX_STEP_GROUP_COUNT, |entry| entry.page_count.into());
        has_capacity
    };
    regions.take(MAX_STEP_REGION_COUNT).take_while(has_capacity).collect()
}
