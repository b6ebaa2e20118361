//! Keeps the replacement of an unreadable frame reversible, because the read error may be transient.
//!
//! Only a new table page frees space of a region. So the frame stays valid for each region whose entry is still lost.
//!
//! A rewrite cannot copy such a frame, so the new generation refers to the old file. The group's new frame may be replaced too.
//! Only that one tells which regions were still lost, so frames are recovered newest first. All stay until no region is lost.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tervol_protocol::{SnapshotCatalog, Timestamp};

use super::{BlockMap, GroupContent, GroupIndex, MapChange, RegionEntry, get_group_regions};
use crate::frame::{FrameChecksum, FrameLocation};
use crate::geometry::Region;

/// A rewrite waits this long for an unreadable frame, and then keeps its file.
const MAX_REWRITE_DELAY: Duration = Duration::from_secs(600);

/// The reference of an index log to a replaced frame in an earlier generation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FrameReference {
    pub index: GroupIndex,
    pub generation: u64,
    pub location: FrameLocation,
    pub checksum: FrameChecksum,
}

/// A frame that no longer defines its group.
#[derive(Clone, Copy)]
pub(crate) struct ReplacedFrame {
    /// `None` for the current generation of the index.
    pub generation: Option<u64>,
    pub location: FrameLocation,
    /// Of the first and the last failed attempt to recover it.
    pub failure_times: Option<(Timestamp, Timestamp)>,
}

impl ReplacedFrame {
    fn new(generation: Option<u64>, location: FrameLocation) -> Self {
        Self { generation, location, failure_times: None }
    }

    pub fn get_failure_duration(&self) -> Duration {
        self.failure_times.map_or(Duration::ZERO, |(first_time, last_time)| last_time - first_time)
    }
}

impl BlockMap {
    /// Must precede the clearing of the group `index`.
    pub fn retain_frame(&mut self, index: GroupIndex) {
        if let Some(location) = self.find_group(index).and_then(|group| group.history.frame) {
            self.replaced_frames.entry(index).or_default().push(ReplacedFrame::new(None, location));
        }
    }

    /// Returns whether the current generation has a replaced frame that may soon become readable.
    pub fn has_recoverable_frame(&self) -> bool {
        let mut last_frames = self.replaced_frames.values().filter_map(|frames| frames.last());
        last_frames.any(|frame| frame.generation.is_none() && frame.get_failure_duration() < MAX_REWRITE_DELAY)
    }

    /// Yields the frames that a rewrite of `current_generation` keeps, ascending by group and generation.
    pub fn iter_frame_references(&self, current_generation: u64) -> impl Iterator<Item = FrameReference> {
        self.replaced_frames.iter().flat_map(move |(&index, frames)| {
            frames.iter().map(move |&ReplacedFrame { generation, location, .. }| FrameReference {
                index,
                generation: generation.unwrap_or(current_generation),
                location,
                checksum: location.checksum,
            })
        })
    }

    pub fn restore_frame_reference(
        &mut self,
        FrameReference { index, generation, location, checksum }: FrameReference,
    ) {
        let frame = ReplacedFrame::new(Some(generation), FrameLocation { checksum, ..location });
        self.replaced_frames.entry(index).or_default().push(frame);
    }

    /// Updates the replaced frames of the group `index` after a rewrite of `old_generation` that has stored `references`. `copy`
    /// is the new frame of a group that had a frame at the capture.
    pub fn relocate_replaced_frames(
        &mut self,
        index: GroupIndex,
        old_generation: u64,
        copy: Option<FrameLocation>,
        references: &[FrameReference],
    ) {
        let Some(mut frames) = self.replaced_frames.remove(&index) else { return };
        frames.retain_mut(|frame| {
            if let (None, Some(copy)) = (frame.generation, copy) {
                *frame = ReplacedFrame::new(None, copy);
                return true;
            }
            let key = (index, *frame.generation.get_or_insert(old_generation));
            references.binary_search_by_key(&key, |reference| (reference.index, reference.generation)).is_ok()
        });
        self.replaced_frames.extend((!frames.is_empty()).then_some((index, frames)));
    }

    /// Returns the regions of the group `index` whose entry is lost. The group must be resident.
    pub fn list_lost_regions(&self, index: GroupIndex) -> Vec<Region> {
        get_group_regions(index).filter(|region| self.find_entry(*region).is_some_and(RegionEntry::is_lost)).collect()
    }

    /// Gives the lost regions of the group `index` their page and deltas from `stored`, the content of its last replaced frame.
    pub fn recover_regions(&mut self, index: GroupIndex, stored: &GroupContent, catalog: &SnapshotCatalog) {
        let mut older_frames = self.replaced_frames.remove(&index).unwrap_or_default();
        older_frames.pop();
        let has_older_frame = !older_frames.is_empty();
        self.replaced_frames.extend(has_older_frame.then_some((index, older_frames)));
        // A running merge has read these regions without the recovered versions.
        self.loss_count += 1;
        for region in self.list_lost_regions(index) {
            let entry = stored.get_entry(region);
            if entry.is_lost() && !(has_older_frame && stored.get_deltas(region).is_some()) {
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
