//! The frames of the next generation of an index, which a background task writes while checkpoints extend the current one.
//!
//! Only that task or one checkpoint writes the file of the next generation. No manifest names it before a checkpoint has added
//! its log, so a crash discards it.

use super::ReplicaState;
use crate::frame::FrameLocation;
use crate::map::{ENCODED_CHANGE_BYTES, END_GROUP, GroupHistory, GroupIndex, GroupSummary};

pub(crate) type CapturedGroup = (GroupIndex, GroupSummary, GroupHistory);

/// The groups of a map as of one moment, and their flushed frames.
pub(crate) struct PreparedFrames {
    pub groups: Vec<CapturedGroup>,
    pub locations: Vec<FrameLocation>,
    pub end_offset: u64,
}

#[derive(Default)]
pub(crate) enum NextIndex {
    #[default]
    Absent,
    Writing,
    /// The task still runs, but its result will be discarded.
    Cancelled,
    Prepared(PreparedFrames),
}

impl NextIndex {
    pub fn has_writer(&self) -> bool {
        matches!(self, Self::Writing | Self::Cancelled)
    }

    /// Cancels the task if it still runs.
    pub fn take_frames(&mut self) -> Option<PreparedFrames> {
        match std::mem::replace(self, if self.has_writer() { Self::Cancelled } else { Self::Absent }) {
            Self::Prepared(frames) => Some(frames),
            _ => None,
        }
    }
}

impl ReplicaState {
    pub fn is_rewrite_pending(&self) -> bool {
        self.is_rewrite_requested || !matches!(self.next_index, NextIndex::Absent)
    }

    pub fn capture_groups(&self) -> Vec<CapturedGroup> {
        self.map.iter_groups(0..END_GROUP).map(|(index, group)| (index, group.summary, group.history.clone())).collect()
    }

    pub fn should_prepare_frames(&self, max_inline_bytes: u64) -> bool {
        let size_bytes = self.index_extent.base_length + self.map.get_tail_change_count() as u64 * ENCODED_CHANGE_BYTES;
        size_bytes > max_inline_bytes && self.has_only_current_frames() && !self.is_deleted
    }

    /// Returns the groups for `IndexWriter::prepare_frames`, or requests the rewrite from the next checkpoint.
    pub fn start_rewrite(&mut self, max_inline_bytes: u64) -> Option<Vec<CapturedGroup>> {
        if self.is_rewrite_pending() {
            return None;
        }
        if !self.should_prepare_frames(max_inline_bytes) {
            self.is_rewrite_requested = true;
            return None;
        }
        self.next_index = NextIndex::Writing;
        Some(self.capture_groups())
    }

    /// Without `frames`, the checkpoint repeats the rewrite, and handles the unusable frame.
    pub fn finish_preparation(&mut self, frames: Option<PreparedFrames>) {
        if let NextIndex::Writing = std::mem::take(&mut self.next_index) {
            self.next_index = frames.map_or(NextIndex::Absent, NextIndex::Prepared);
            self.is_rewrite_requested = true;
        }
    }

    /// Returns whether the index is intact, and refers to no replaced frame.
    fn has_only_current_frames(&self) -> bool {
        !self.is_quarantined() && self.map.replaced_frames.is_empty()
    }

    /// Returns the prepared frames, unless a group was cleared since, which makes its frame obsolete.
    pub fn take_prepared_frames(&mut self) -> Option<PreparedFrames> {
        let frames = self.next_index.take_frames()?;
        let is_prefix = |(index, _, history): &CapturedGroup| {
            self.map.find_group(*index).is_some_and(|group| group.history.first_sequence == history.first_sequence)
        };
        (self.has_only_current_frames() && frames.groups.iter().all(is_prefix)).then_some(frames)
    }
}
