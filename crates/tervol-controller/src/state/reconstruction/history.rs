//! Whether the reported replicas of a volume have one history.
//!
//! An operator who resumes restored controllers starts a second history, which uses the same revisions, epochs and LSNs.
//! No counter orders the two. So a recovery compares only positions that are proved to be of one history.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{InventoryEntry, Position, ReplicaId, TimelineId, TimelinePosition};

use super::{Reconstruction, ReportedReplica, ResolvedVolume};

/// The replicas whose logs are proved to belong to the history of one config.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct History {
    #[n(0)]
    pub config_position: TimelinePosition,
    #[n(1)]
    pub replica_ids: Vec<ReplicaId>,
    /// The end of their longest complete log.
    #[n(2)]
    pub last_position: Position,
}

impl Reconstruction {
    pub(super) fn is_known_to_survivor(&self, position: TimelinePosition) -> bool {
        let end = self.surviving_timeline_ends.get(&position.timeline_id);
        end.or((position.timeline_id == TimelineId(0)).then_some(&self.surviving_revision))
            .is_some_and(|end| position.revision <= *end)
    }

    /// Returns whether the state at `later` is proved to contain `earlier`. Timeline 0 precedes all others.
    pub(super) fn is_ancestor(&self, earlier: TimelinePosition, later: TimelinePosition) -> bool {
        let has_one_history = [TimelineId(0), later.timeline_id].contains(&earlier.timeline_id)
            || self.is_known_to_survivor(earlier) && self.is_known_to_survivor(later)
            || mutation::is_enabled(Mutation::OrderHistoriesByRevision);
        has_one_history && earlier.revision <= later.revision
    }

    /// A follower has only the records of its primary, whichever controllers have sent its config.
    fn is_in_history(&self, history: &History, entry: &InventoryEntry) -> bool {
        let primary_id = entry.membership.as_ref().and_then(|stored| stored.primary_id);
        self.is_ancestor(entry.get_config_position(), history.config_position)
            || primary_id.is_some_and(|primary_id| history.replica_ids.contains(&primary_id))
    }

    pub(super) fn collect_history(&self, replicas: &[&ReportedReplica], config_position: TimelinePosition) -> History {
        let entries = replicas.iter().map(|replica| &replica.entry);
        let ancestors = entries.clone().filter(|entry| self.is_ancestor(entry.get_config_position(), config_position));
        let replica_ids = ancestors.map(|entry| entry.replica_id).collect();
        let history = History { config_position, replica_ids, last_position: Position::default() };
        let entries = entries.filter(|entry| self.is_in_history(&history, entry));
        let voters = entries.clone().filter(|entry| entry.can_vote);
        History {
            config_position,
            replica_ids: entries.map(|entry| entry.replica_id).collect(),
            last_position: voters.map(|entry| entry.last_position).max().unwrap_or_default(),
        }
    }

    /// Returns false if `entry` has no saved write that `history` lacks. Two members of its config would have such a write.
    pub(super) fn may_have_other_writes(&self, history: &History, entry: &InventoryEntry) -> bool {
        let member_ids = entry.membership.iter().flat_map(|stored| &stored.member_ids);
        let mut peer_ids = member_ids.filter(|id| **id != entry.replica_id).peekable();
        let is_alone = peer_ids.peek().is_some() && peer_ids.all(|id| history.replica_ids.contains(id));
        entry.last_position.lsn.0 > 0
            && !self.is_in_history(history, entry)
            && (!is_alone || entry.last_position > history.last_position)
    }

    /// Returns true only if the volume has the whole log of `entry`, or the lost controllers had ordered its deletion. A log
    /// that ends in an earlier epoch may have writes which a failover or a forced recovery has dropped.
    pub(super) fn is_obsolete(&self, resolved: &ResolvedVolume, entry: &InventoryEntry) -> bool {
        let history = &resolved.history;
        // No config names a replica that an earlier recovery has left unclaimed.
        let was_removed = resolved.configured_ids.as_ref().is_some_and(|ids| !ids.contains(&entry.replica_id))
            && entry.config_revision.get_generation() == history.config_position.revision.get_generation();
        (entry.last_position.epoch == history.last_position.epoch || was_removed)
            && entry.last_position <= history.last_position
            && !self.may_have_other_writes(history, entry)
    }

    /// Iterates over those of `replicas` whose config is not proved to precede that of another.
    pub(super) fn iter_latest_entries<'a>(
        &self,
        replicas: &[&'a ReportedReplica],
    ) -> impl Iterator<Item = &'a InventoryEntry> + Clone {
        replicas.iter().map(|replica| &replica.entry).filter(move |entry| {
            let position = entry.get_config_position();
            let mut others = replicas.iter().map(|other| other.entry.get_config_position());
            !others.any(|other| other != position && self.is_ancestor(position, other))
        })
    }

    /// Returns `None` if only the operator can choose the history of `replicas`.
    pub(super) fn find_only_history(&self, replicas: &[&ReportedReplica]) -> Option<History> {
        let latest_entries = self.iter_latest_entries(replicas);
        let has_import_mark = |expected| latest_entries.clone().any(|entry| entry.has_unfinished_import == expected);
        if has_import_mark(true) && has_import_mark(false) {
            return None;
        }
        let histories = latest_entries.map(|entry| self.collect_history(replicas, entry.get_config_position()));
        histories
            .filter(|history| replicas.iter().all(|replica| !self.may_have_other_writes(history, &replica.entry)))
            .max_by_key(|history| history.replica_ids.len())
    }
}
