//! Keeps the replacement of an unreadable frame reversible, because the read error may be transient.
//!
//! Only a new table page frees space of a region. So the frame stays valid for each region whose entry is still lost.

use std::time::Duration;

use tervol_protocol::{SnapshotCatalog, Timestamp};

use super::{BlockMap, GroupContent, GroupIndex, MapChange, RegionEntry, get_group_regions};
use crate::frame::FrameLocation;
use crate::geometry::Region;

/// A frame or a table page that stays unreadable for this long may be discarded, unless a degraded volume may need it.
pub(crate) const UNREADABLE_METADATA_TIMEOUT: Duration = Duration::from_secs(600);

/// A frame in the current generation of the index that no longer defines its group.
#[derive(Clone, Copy)]
pub(crate) struct ReplacedFrame {
    pub location: FrameLocation,
    /// Of the first and the last failed attempt to recover it.
    pub failure_times: Option<(Timestamp, Timestamp)>,
    /// At the last attempt, it may have described the only copy of a block.
    pub is_pinned: bool,
}

impl ReplacedFrame {
    pub fn get_failure_duration(&self) -> Duration {
        self.failure_times.map_or(Duration::ZERO, |(first_time, last_time)| last_time - first_time)
    }

    pub fn is_timed_out(&self) -> bool {
        !self.is_pinned && self.get_failure_duration() >= UNREADABLE_METADATA_TIMEOUT
    }
}

fn is_entry_lost(entry: RegionEntry) -> bool {
    entry.has_page() && entry.page_count == 0
}

impl BlockMap {
    /// Must precede the clearing of the group `index`.
    pub fn retain_frame(&mut self, index: GroupIndex) {
        if let Some(location) = self.find_group(index).and_then(|group| group.history.frame) {
            self.replaced_frames.insert(index, ReplacedFrame { location, failure_times: None, is_pinned: false });
        }
    }

    /// Returns whether a rewrite of the index would discard a frame that may become readable.
    pub fn has_recoverable_frame(&self) -> bool {
        self.replaced_frames.values().any(|frame| !frame.is_timed_out())
    }

    /// Returns the regions of the group `index` whose entry is lost. The group must have no frame, and becomes resident.
    pub fn list_lost_regions(&mut self, index: GroupIndex) -> Vec<Region> {
        let regions = get_group_regions(index);
        self.prepare_region(regions.start);
        regions.filter(|region| self.find_entry(*region).is_some_and(is_entry_lost)).collect()
    }

    /// Gives the lost regions of the group `index` their page and deltas from `stored`, the content of its replaced frame.
    pub fn recover_regions(&mut self, index: GroupIndex, stored: &GroupContent, catalog: &SnapshotCatalog) {
        // A running merge has read these regions without the recovered versions.
        self.loss_count += 1;
        for region in self.list_lost_regions(index) {
            let entry = stored.get_entry(region);
            if is_entry_lost(entry) {
                continue;
            }
            let later_deltas = self.find_region(region).and_then(|(_, deltas)| deltas.cloned());
            let RegionEntry { page_stamp: stamp, first_page, page_count, page_checksum: checksum, .. } = entry;
            self.log_change(region, MapChange::SetPage { stamp, first_page, page_count, checksum }, catalog);
            for deltas in stored.get_deltas(region).into_iter().chain(&later_deltas) {
                MapChange::iter_insertions(deltas).for_each(|change| self.log_change(region, change, catalog));
            }
            self.mark_garbage(region);
        }
    }
}
