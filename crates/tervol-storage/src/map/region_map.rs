//! A compact map from the regions of one group to values.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::geometry::count_indexes_before;

/// Ascending by the index of the region in its group.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RegionMap<T>(Vec<(u8, T)>);

impl<T> Default for RegionMap<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> FromIterator<(u8, T)> for RegionMap<T> {
    fn from_iter<Pairs: IntoIterator<Item = (u8, T)>>(pairs: Pairs) -> Self {
        Self(pairs.into_iter().collect())
    }
}

impl<T: Clone + Default> RegionMap<T> {
    fn count_before(&self, end: usize) -> usize {
        count_indexes_before(&self.0, end, |(index, _)| *index)
    }

    fn find_position(&self, index: u8) -> Result<usize, usize> {
        let position = self.count_before(index.into());
        if self.0.get(position).is_some_and(|(other, _)| *other == index) { Ok(position) } else { Err(position) }
    }

    pub fn get(&self, index: u8) -> Option<&T> {
        Some(&self.0[self.find_position(index).ok()?].1)
    }

    pub fn get_or_insert_default(&mut self, index: u8) -> &mut T {
        let position = self.find_position(index).unwrap_or_else(|position| {
            if self.0.len() == self.0.capacity() {
                self.0.reserve_exact((1 + self.0.len() / 2).min(256 - self.0.len()));
            }
            self.0.insert(position, (index, T::default()));
            position
        });
        &mut self.0[position].1
    }

    pub fn remove(&mut self, index: u8) -> Option<T> {
        let (_, value) = self.0.remove(self.find_position(index).ok()?);
        if self.0.is_empty() {
            self.0 = Vec::new();
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u8, &T)> {
        self.0.iter().map(|(index, value)| (*index, value))
    }

    pub fn slice_indexes(&self, indexes: &Range<usize>) -> Self {
        Self(self.0[self.count_before(indexes.start)..self.count_before(indexes.end)].to_vec())
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(u8, T)>()
    }

    pub fn is_well_formed(&self) -> bool {
        self.0.is_sorted_by(|left, right| left.0 < right.0)
    }
}
