//! The timeline in which each revision was allocated. It shows whether this state descends from one that a server has seen.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{Revision, TimelineId, TimelinePosition};

use super::{ClusterState, Transaction};

/// About 1 MB. Only leaders that allocate a revision count.
const MAX_TIMELINE_COUNT: usize = 1 << 16;
/// A gap skips at most this part of a generation's spare revisions: at first, at least 2^23.
const GAP_DIVISOR: u64 = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct Timelines {
    #[n(0)]
    pub(super) ids_by_first_revision: BTreeMap<Revision, TimelineId>,
    /// The current timeline, until it has skipped its gap.
    #[n(1)]
    pub(super) pending_gap_id: Option<TimelineId>,
}

impl ClusterState {
    pub(super) fn iter_timeline_ids(&self) -> impl Iterator<Item = TimelineId> {
        self.timelines.ids_by_first_revision.values().copied()
    }

    pub(super) fn iter_timeline_ends(&self) -> impl Iterator<Item = (TimelineId, Revision)> {
        let last_revisions = self.timelines.ids_by_first_revision.keys().skip(1).map(|first| Revision(first.0 - 1));
        self.iter_timeline_ids().zip(last_revisions.chain([self.revision]))
    }

    /// Returns `None` if `revision` precedes the oldest recorded timeline.
    pub(super) fn find_timeline_id(&self, revision: Revision) -> Option<TimelineId> {
        self.timelines.ids_by_first_revision.range(..=revision).next_back().map(|(_, timeline_id)| *timeline_id)
    }

    /// Unlike the timeline of [`Self::get_position`], this one may have no revision yet.
    pub(crate) fn find_newest_timeline_id(&self) -> Option<TimelineId> {
        self.find_timeline_id(Revision(u64::MAX))
    }

    pub fn get_position(&self) -> TimelinePosition {
        TimelinePosition {
            revision: self.revision,
            timeline_id: self.find_timeline_id(self.revision).unwrap_or_default(),
        }
    }

    /// Returns whether this state descends from the one at `position`. A controller recovery supersedes all earlier generations.
    pub fn contains_position(&self, position: TimelinePosition) -> bool {
        position.revision.get_generation() < self.revision.get_generation()
            || position.revision <= self.revision
                && self
                    .find_timeline_id(position.revision)
                    .is_none_or(|timeline_id| timeline_id == position.timeline_id)
    }
}

impl Transaction<'_> {
    /// Allocates the ID of a volume or a snapshot, which must also differ from those of timelines that a restore has lost.
    /// The first one of each timeline therefore follows a random gap. No gap reaches the last quarter of a generation.
    pub(super) fn allocate_global_id(&mut self) -> u64 {
        if let Some(timeline_id) = self.state.timelines.pending_gap_id.take() {
            let generation_size = Revision::from_generation(1).0;
            let spare_count = (generation_size / 4 * 3).saturating_sub(self.state.revision.0 % generation_size);
            self.state.revision.0 += timeline_id.0 % (spare_count / GAP_DIVISOR + 1);
        }
        self.allocate_id()
    }

    pub(super) fn start_timeline(&mut self, timeline_id: TimelineId) -> Option<()> {
        self.state.timelines.pending_gap_id = Some(timeline_id);
        let timeline_ids = &mut self.state.timelines.ids_by_first_revision;
        timeline_ids.insert(Revision(self.state.revision.0 + 1), timeline_id);
        if timeline_ids.len() > MAX_TIMELINE_COUNT {
            timeline_ids.pop_first();
        }
        Some(())
    }
}
