//! The timeline in which each revision was allocated. It shows whether this state descends from one that a server has seen.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::{Revision, TimelineId};
use serde::{Deserialize, Serialize};

use super::{ClusterState, Transaction, VolumeRecord};

/// About 1 MB. Only leaders that allocate a revision count.
const MAX_TIMELINE_COUNT: usize = 1 << 16;
/// A gap skips at most this part of a generation's spare revisions: at first, at least 2^23.
const GAP_DIVISOR: u64 = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timelines {
    pub ids_by_first_revision: BTreeMap<Revision, TimelineId>,
    /// The current timeline, until it has skipped its gap.
    #[serde(default)]
    pub pending_gap_id: Option<TimelineId>,
    /// False while log entries of format 4 or older are replayed, which must keep their effect.
    #[serde(default)]
    pub has_format_5_rules: bool,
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
}

impl Transaction<'_> {
    pub(super) fn start_timeline_with_gap(&mut self, timeline_id: TimelineId) -> Option<()> {
        self.state.timelines.pending_gap_id = Some(timeline_id);
        self.state.timelines.has_format_5_rules = true;
        self.start_timeline(timeline_id)
    }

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

    /// Publishes one config for each server that a grant of `pattern` concerns. Its replica stores that revision, so the
    /// server refuses restored controllers that still have the grant.
    pub(super) fn publish_grant_removal(&mut self, pattern: &str) {
        let state = &*self.state;
        let candidates = match pattern.ends_with('*') {
            _ if !state.timelines.has_format_5_rules => return,
            true => Vec::from_iter(state.volumes.values()),
            false => Vec::from_iter(state.find_volume(pattern)),
        };
        let mut server_ids = BTreeSet::new();
        let has_new_server = |record: &&VolumeRecord| {
            let previous_count = server_ids.len();
            server_ids.extend(record.config.iter_locations().map(|location| location.server_id));
            server_ids.len() > previous_count
        };
        for record in Vec::from_iter(candidates.into_iter().filter(has_new_server).cloned()) {
            self.publish_volume(record);
        }
    }

    pub(super) fn start_timeline(&mut self, timeline_id: TimelineId) -> Option<()> {
        let timeline_ids = &mut self.state.timelines.ids_by_first_revision;
        timeline_ids.insert(Revision(self.state.revision.0 + 1), timeline_id);
        if timeline_ids.len() > MAX_TIMELINE_COUNT {
            timeline_ids.pop_first();
        }
        Some(())
    }
}
