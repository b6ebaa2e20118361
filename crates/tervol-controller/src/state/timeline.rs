//! The timeline in which each revision was allocated. It shows whether this state descends from one that a server has seen.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tervol_protocol::{Revision, TimelineId, TimelinePosition};

use super::{ClusterState, Transaction};

/// About 1 MB. Only leaders that allocate a revision count.
const MAX_TIMELINE_COUNT: usize = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Timelines {
    ids_by_first_revision: BTreeMap<Revision, TimelineId>,
}

impl ClusterState {
    /// False while log entries of format 3 or older are replayed, which must keep their effect.
    pub(super) fn has_timeline(&self) -> bool {
        !self.timelines.ids_by_first_revision.is_empty()
    }

    /// Returns `None` if `revision` precedes the oldest recorded timeline.
    pub(super) fn find_timeline_id(&self, revision: Revision) -> Option<TimelineId> {
        self.timelines.ids_by_first_revision.range(..=revision).next_back().map(|(_, timeline_id)| *timeline_id)
    }

    /// Returns whether this state has `position.revision` in another timeline. A controller recovery has superseded the
    /// positions of earlier generations.
    pub(super) fn has_diverged_from(&self, position: TimelinePosition) -> bool {
        position.revision.get_generation() >= self.revision.get_generation()
            && self.find_timeline_id(position.revision).is_some_and(|timeline_id| timeline_id != position.timeline_id)
    }
}

impl Transaction<'_> {
    pub(super) fn start_timeline(&mut self, timeline_id: TimelineId) -> Option<()> {
        let timeline_ids = &mut self.state.timelines.ids_by_first_revision;
        timeline_ids.insert(Revision(self.state.revision.0 + 1), timeline_id);
        if timeline_ids.len() > MAX_TIMELINE_COUNT {
            timeline_ids.pop_first();
        }
        Some(())
    }
}
