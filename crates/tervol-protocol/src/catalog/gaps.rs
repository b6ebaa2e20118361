//! Closes the gaps that rollbacks leave between the intervals of a layer.
//!
//! A gap is what keeps the versions with its stamps dead. So each store remembers a closed gap until its own files have no such
//! version, and accepts no new version from a peer that has not applied [`SnapshotCatalog::get_gap_closure_lsn`].

use super::{Interval, SnapshotCatalog, StampSet};
use crate::Lsn;

/// The first and the last stamp.
pub type StampRange = (Lsn, Lsn);

impl StampSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn find_range(&self, stamp: Lsn) -> Option<StampRange> {
        let range = self.0.get(self.0.partition_point(|(_, last)| *last < stamp));
        range.copied().filter(|(first, _)| *first <= stamp)
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = StampRange> {
        self.0.iter().copied()
    }

    pub(super) fn is_well_formed(&self) -> bool {
        self.0.iter().all(|(first, last)| Lsn(0) < *first && first <= last && last.is_well_formed())
            && self.0.is_sorted_by(|left, right| left.1 < right.0)
    }

    pub(super) fn subtract_stamps(self, removed: &Self) -> Self {
        if removed.is_empty() {
            return self;
        }
        let mut ranges = Vec::new();
        for (mut first, last) in self.0 {
            let candidates = &removed.0[removed.0.partition_point(|range| range.1 < first)..];
            for &(first_removed, last_removed) in candidates.iter().take_while(|range| range.0 <= last) {
                ranges.extend((first < first_removed).then(|| (first, Lsn(first_removed.0 - 1))));
                first = Lsn(last_removed.0.saturating_add(1));
            }
            // A removed range may end at the highest LSN, which `first` cannot exceed.
            ranges.extend((!removed.contains(last)).then_some((first, last)));
        }
        Self(ranges)
    }
}

impl SnapshotCatalog {
    /// A replica that has applied this LSN knows all gaps that have been closed. Any other cannot tell which of its versions are dead.
    pub fn get_gap_closure_lsn(&self) -> Lsn {
        self.gap_closure_lsn
    }

    pub fn count_closable_gaps(&self) -> usize {
        self.intervals.windows(2).filter(|pair| pair[0].layer == pair[1].layer).count()
    }

    pub(crate) fn close_gaps(&mut self, known_lsn: Lsn) {
        self.gap_closure_lsn = self.gap_closure_lsn.max(known_lsn);
        self.intervals.dedup_by(|right, left| {
            left.last = if left.layer == right.layer { right.last } else { left.last };
            left.layer == right.layer
        });
    }

    /// Returns the closed gaps in which the files of one store may still have versions.
    pub fn get_closed_gaps(&self) -> &StampSet {
        &self.closed_gaps
    }

    /// Keeps all stamps dead that are dead in `previous`, which is an earlier catalog of the same volume.
    pub fn inherit_dead_stamps(&mut self, previous: &Self) {
        let previous_stamps = collect_stamps(&previous.intervals).subtract_stamps(&previous.closed_gaps);
        self.closed_gaps = collect_stamps(&self.intervals).subtract_stamps(&previous_stamps);
    }

    pub fn retain_closed_gaps(&mut self, is_retained: impl FnMut(&StampRange) -> bool) {
        self.closed_gaps.0.retain(is_retained);
    }
}

fn collect_stamps(intervals: &[Interval]) -> StampSet {
    StampSet(intervals.iter().map(|interval| (interval.first, interval.last)).collect())
}
