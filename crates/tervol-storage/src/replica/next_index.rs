//! The frames of the next generation of an index, which a background task writes while checkpoints extend the current one.
//!
//! Only that task or one checkpoint writes the file of the next generation. No manifest names it before a checkpoint has added
//! its log, so a crash discards it.

use super::ReplicaState;
use crate::frame::FrameLocation;
use crate::map::{GroupHistory, GroupIndex, GroupSummary};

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
}
