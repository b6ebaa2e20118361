//! A compact copy-on-write map from regions to values.

use std::ops::Range;
use std::sync::Arc;

use crate::geometry::{Region, count_indexes_before};

const REGIONS_PER_GROUP: Region = 256;

/// Ascending by the index of the region in its group, and not empty.
type Group<T> = Vec<(u8, T)>;

/// A copy of the whole map costs one pointer per 256 MiB of the volume.
#[derive(Clone)]
pub(crate) struct RegionMap<T> {
    groups: Vec<(Region, Arc<Group<T>>)>,
}

impl<T> Default for RegionMap<T> {
    fn default() -> Self {
        Self { groups: Vec::new() }
    }
}

fn find_in_group<T>(group: &Group<T>, region: Region) -> Result<usize, usize> {
    let position = count_indexes_before(group, usize::from(region as u8), |(index, _)| *index);
    if group.get(position).is_some_and(|(index, _)| *index == region as u8) { Ok(position) } else { Err(position) }
}

impl<T: Clone + Default> RegionMap<T> {
    fn find_group(&self, region: Region) -> Result<usize, usize> {
        self.groups.binary_search_by_key(&(region / REGIONS_PER_GROUP), |(group_index, _)| *group_index)
    }

    pub fn get(&self, region: Region) -> Option<&T> {
        let group = &self.groups[self.find_group(region).ok()?].1;
        Some(&group[find_in_group(group, region).ok()?].1)
    }

    pub fn get_or_insert_default(&mut self, region: Region) -> &mut T {
        let position = self.find_group(region).unwrap_or_else(|position| {
            self.groups.insert(position, (region / REGIONS_PER_GROUP, Arc::new(Vec::with_capacity(1))));
            position
        });
        let group = Arc::make_mut(&mut self.groups[position].1);
        let position = find_in_group(group, region).unwrap_or_else(|position| {
            group.insert(position, (region as u8, T::default()));
            position
        });
        &mut group[position].1
    }

    pub fn remove(&mut self, region: Region) -> Option<T> {
        let group_position = self.find_group(region).ok()?;
        let group = &mut self.groups[group_position].1;
        let position = find_in_group(group, region).ok()?;
        let (_, value) = Arc::make_mut(group).remove(position);
        if group.is_empty() {
            self.groups.remove(group_position);
        }
        Some(value)
    }

    pub fn iter_from(&self, first_region: Region) -> impl Iterator<Item = (Region, &T)> {
        let groups = &self.groups[self.find_group(first_region).unwrap_or_else(|position| position)..];
        let entries = groups.iter().flat_map(|(group_index, group)| {
            group.iter().map(move |(index, value)| (group_index * REGIONS_PER_GROUP + Region::from(*index), value))
        });
        entries.skip_while(move |(region, _)| *region < first_region)
    }

    pub fn slice_regions(&self, regions: Range<Region>) -> Self {
        let mut groups = Vec::new();
        for (group_index, group) in &self.groups[self.find_group(regions.start).unwrap_or_else(|position| position)..] {
            let first_region = group_index * REGIONS_PER_GROUP;
            if first_region >= regions.end {
                break;
            }
            let count_before = |end: Region| {
                count_indexes_before(group, end.saturating_sub(first_region) as usize, |(index, _)| *index)
            };
            match &group[count_before(regions.start)..count_before(regions.end)] {
                [] => {}
                entries if entries.len() == group.len() => groups.push((*group_index, group.clone())),
                // Sharing the group would make the next write copy all of it.
                entries => groups.push((*group_index, Arc::new(entries.to_vec()))),
            }
        }
        Self { groups }
    }

    /// Frees groups that lie wholly before `region`, so that a scan does not free everything in one step at its end.
    pub fn release_before(&mut self, region: Region) {
        self.groups.drain(..self.find_group(region).unwrap_or_else(|position| position));
    }
}
