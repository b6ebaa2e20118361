//! Orders overlapping writes by arrival.
//!
//! Each byte maps to the latest unfinished write that covers it. A new write waits only for those: they in turn wait
//! for every earlier write of the same bytes.

use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Clone, Copy)]
struct Segment {
    end: u64,
    owner: usize,
}

#[derive(Default)]
pub(crate) struct RangeOrder {
    /// Disjoint segments by start offset.
    segments: BTreeMap<u64, Segment>,
}

impl RangeOrder {
    /// Makes `owner` the latest write of `range`. Calls `add_predecessor` once per displaced segment.
    pub fn insert_range(&mut self, range: Range<u64>, owner: usize, mut add_predecessor: impl FnMut(usize)) {
        while let Some((&start, &segment)) = self.segments.range(..range.end).next_back()
            && segment.end > range.start
        {
            add_predecessor(segment.owner);
            if segment.end > range.end {
                self.segments.insert(range.end, segment);
            }
            if start < range.start {
                self.segments.insert(start, Segment { end: range.start, ..segment });
            } else {
                self.segments.remove(&start);
            }
        }
        self.segments.insert(range.start, Segment { end: range.end, owner });
    }

    /// Returns the owner of each segment that overlaps `range`.
    pub fn iter_owners(&self, range: &Range<u64>) -> impl Iterator<Item = usize> {
        let segments = self.segments.range(..range.end).rev().map(|(_, segment)| segment);
        segments.take_while(|segment| segment.end > range.start).map(|segment| segment.owner)
    }

    /// Returns the owner if `range` overlaps exactly one segment.
    pub fn find_sole_owner(&self, range: &Range<u64>) -> Option<usize> {
        let mut owners = self.iter_owners(range);
        owners.next().filter(|_| owners.next().is_none())
    }

    /// Removes the segments of `range` that no later write has displaced.
    pub fn remove_range(&mut self, range: Range<u64>, owner: usize) {
        self.segments.extract_if(range, |_, segment| segment.owner == owner).for_each(drop);
    }
}
