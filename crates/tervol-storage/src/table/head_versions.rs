//! The part of a table page that the head of a volume reads.
//!
//! A reader's result never depends on the catalog with which a page was split: `HeadVersions::covers_blocks` holds only if the
//! whole page has the same newest version in the reader's stamps.

use std::ops::Range;
use std::sync::Arc;

use tervol_protocol::{Lsn, StampSet};

use super::region::{ALL_INDEXES, BlockEntry, visit_versions};
use super::version_set::{DataVersion, Tombstone, VersionSet};
use crate::geometry::REGION_BLOCK_COUNT;

/// With this many ranges, the head versions of a full region still fit two disk pages.
const MAX_HIDDEN_RANGE_COUNT: usize = 16;

pub(crate) struct HeadVersions {
    /// At most one version of each block, and all restoration marks.
    pub versions: Arc<VersionSet>,
    /// Ascending first and last stamps. They cover each other version of the page that is newer than its block's in `versions`, or
    /// whose block has none there. Only a rollback leaves such versions.
    pub hidden_ranges: Vec<(Lsn, Lsn)>,
}

fn intersects_range(stamps: &StampSet, (first, last): (Lsn, Lsn)) -> bool {
    stamps
        .iter_ranges()
        .find(|(_, range_last)| *range_last >= first)
        .is_some_and(|(range_first, _)| range_first <= last)
}

/// Joins successive `hidden_stamps` unless one of `head_stamps` lies between them.
fn coalesce_stamps(mut hidden_stamps: Vec<Lsn>, head_stamps: &StampSet) -> Vec<(Lsn, Lsn)> {
    hidden_stamps.sort_unstable();
    hidden_stamps.dedup();
    let mut ranges: Vec<(Lsn, Lsn)> = Vec::new();
    for stamp in hidden_stamps {
        let is_full = ranges.len() == MAX_HIDDEN_RANGE_COUNT;
        match ranges.last_mut() {
            Some((_, last)) if is_full || !intersects_range(head_stamps, (*last, stamp)) => *last = stamp,
            _ => ranges.push((stamp, stamp)),
        }
    }
    ranges
}

impl HeadVersions {
    /// Also returns `page` without the data versions of the first result.
    pub fn split_page(page: &VersionSet, head_stamps: &StampSet) -> (Self, VersionSet) {
        let mut newest_versions = [BlockEntry::default(); REGION_BLOCK_COUNT];
        visit_versions(page, &ALL_INDEXES, |version| {
            let newest = &mut newest_versions[usize::from(version.index)];
            if version.stamp >= newest.stamp && head_stamps.contains(version.stamp) {
                *newest = version;
            }
        });
        let mut hidden_stamps = Vec::new();
        visit_versions(page, &ALL_INDEXES, |version| {
            let is_hidden = version.stamp > newest_versions[usize::from(version.index)].stamp;
            hidden_stamps.extend(is_hidden.then_some(version.stamp));
        });

        let is_newest = |version: &DataVersion| {
            let newest = newest_versions[usize::from(version.index)];
            newest.has_data() && newest.stamp == version.stamp
        };
        let (data_versions, other_data_versions) = page.data_versions.iter().copied().partition(is_newest);
        let mut tombstones: Vec<_> = page.tombstones.iter().filter(|mark| mark.stamp == Lsn(0)).copied().collect();
        let runs = newest_versions.chunk_by(|left, right| (left.stamp, left.kind) == (right.stamp, right.kind));
        for run in runs.filter(|run| !run[0].has_data() && run[0].stamp > Lsn(0)) {
            let first_index = usize::from(run[0].index);
            tombstones.push(Tombstone::new(first_index..first_index + run.len(), run[0].stamp, false));
        }
        let versions = Arc::new(VersionSet { data_versions, tombstones, lost_lsn: page.lost_lsn });
        let other_versions = VersionSet {
            data_versions: other_data_versions,
            tombstones: page.tombstones.clone(),
            lost_lsn: page.lost_lsn,
        };
        (Self { versions, hidden_ranges: coalesce_stamps(hidden_stamps, head_stamps) }, other_versions)
    }

    /// The inverse of [`Self::split_page`].
    pub fn join_page(&self, mut other_versions: VersionSet) -> VersionSet {
        other_versions.data_versions.extend(&self.versions.data_versions);
        other_versions.data_versions.sort_by_key(|version| (version.index, version.stamp));
        other_versions
    }

    /// Returns whether a reader of `stamps` may use `versions` instead of the whole page for the blocks `indexes`.
    pub fn covers_blocks(&self, stamps: &StampSet, indexes: &Range<usize>) -> bool {
        let mut is_covered = !self.hidden_ranges.iter().any(|range| intersects_range(stamps, *range));
        visit_versions(&self.versions, indexes, |version| is_covered &= stamps.contains(version.stamp));
        is_covered
    }
}
