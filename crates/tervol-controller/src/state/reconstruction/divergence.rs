//! Whether a volume's replicas have continued under both restored controllers and those that the restore has lost.
//!
//! Neither the revisions nor the log positions of two such histories are comparable. No header names the ancestors of its
//! timeline, so only configs that a single history cannot contain prove the divergence. Without a proof for or against it,
//! the volume is reconstructed, and the replicas that may have other writes are kept.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{InventoryEntry, ReplicaId, Revision, TimelineId};

use super::{Reconstruction, ReportedReplica};

fn iter_replica_ids(entry: &InventoryEntry) -> impl Iterator<Item = ReplicaId> {
    entry.membership.iter().flat_map(|stored| stored.member_ids.iter().chain(&stored.learner_ids)).copied()
}

/// Replica IDs are revisions, and a removed replica never returns to a config.
fn is_removed_from_config(entry: &InventoryEntry, replica_id: ReplicaId) -> bool {
    replica_id.0 <= entry.config_revision.0 && iter_replica_ids(entry).all(|id| id != replica_id)
}

/// The config of a volume's best replica, and the replicas that have not continued apart from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct VolumeHistory {
    #[n(0)]
    pub(super) timeline_id: TimelineId,
    #[n(1)]
    pub(super) config_revision: Revision,
    #[n(2)]
    pub(super) replica_ids: Vec<ReplicaId>,
}

impl VolumeHistory {
    /// The best of `replicas` is the first.
    pub fn from_replicas(replicas: &[&ReportedReplica]) -> Option<Self> {
        let best = &replicas.first()?.entry;
        let find_primary = |entry: &InventoryEntry| {
            entry.membership.as_ref().and_then(|stored| Some((stored.epoch, stored.primary_id?)))
        };
        let entries = replicas.iter().map(|replica| &replica.entry).filter(|entry| {
            entry.timeline_id == best.timeline_id
                || entry.last_position == best.last_position
                || find_primary(entry).is_some_and(|primary| Some(primary) == find_primary(best))
        });
        let replica_ids = entries.map(|entry| entry.replica_id).collect();
        Some(Self { timeline_id: best.timeline_id, config_revision: best.config_revision, replica_ids })
    }
}

impl Reconstruction {
    /// Returns false if `entry` cannot have saved a write under controllers that a restore separates from `history`.
    /// Such a write needs the primary and a second replica.
    pub(super) fn may_have_writes_outside(&self, history: &VolumeHistory, entry: &InventoryEntry) -> bool {
        let is_outside = |id: ReplicaId| !history.replica_ids.contains(&id);
        let has_one_history = self.is_known_to_survivor(entry.timeline_id, entry.config_revision)
            && self.is_known_to_survivor(history.timeline_id, history.config_revision);
        entry.timeline_id != history.timeline_id
            && !has_one_history
            && entry.last_position.lsn.0 > 0
            && is_outside(entry.replica_id)
            && entry.membership.as_ref().is_some_and(|stored| stored.primary_id.is_none_or(is_outside))
            && iter_replica_ids(entry).any(|id| id != entry.replica_id && is_outside(id))
    }

    /// Returns those of `replicas` that a catch-up must not overwrite, and that the confirmation of the first does not need.
    pub(super) fn collect_preserved_ids(&self, replicas: &[&ReportedReplica]) -> Vec<ReplicaId> {
        let history = VolumeHistory::from_replicas(replicas).filter(|_| self.timeline_checks.is_some());
        let Some(history) = history else { return Vec::new() };
        let best = &replicas[0].entry;
        let entries = replicas.iter().map(|replica| &replica.entry);
        let voter_count =
            entries.clone().filter(|entry| entry.can_vote && history.replica_ids.contains(&entry.replica_id)).count();
        let is_preserved = |entry: &&InventoryEntry| {
            voter_count >= 2
                && best.membership.is_some()
                && (is_removed_from_config(best, entry.replica_id) || is_removed_from_config(entry, best.replica_id))
                && self.may_have_writes_outside(&history, entry)
        };
        entries.filter(is_preserved).map(|entry| entry.replica_id).collect()
    }

    pub(super) fn is_known_to_survivor(&self, timeline_id: TimelineId, revision: Revision) -> bool {
        let end = self.timeline_checks.as_ref().and_then(|checks| checks.surviving_timeline_ends.get(&timeline_id));
        self.surviving_timeline_ids.contains(&timeline_id) && end.is_none_or(|end| revision <= *end)
    }

    /// Returns false without a surviving state, and for the ID 0 of older formats.
    pub(super) fn is_unknown_to_survivor(&self, timeline_id: TimelineId, revision: Revision) -> bool {
        timeline_id.0 != 0
            && !self.surviving_timeline_ids.is_empty()
            && !self.is_known_to_survivor(timeline_id, revision)
    }

    /// Returns those of `replicas` whose history is not that of the first, if they may have saved a write in it.
    pub(super) fn collect_diverged_ids(&self, replicas: &[&ReportedReplica]) -> BTreeSet<ReplicaId> {
        let Some(best) = replicas.first().filter(|_| self.timeline_checks.is_some()) else { return BTreeSet::new() };
        let entries = replicas.iter().map(|replica| &replica.entry);
        let (diverged, others): (Vec<_>, Vec<_>) = entries
            .filter(|entry| entry.can_vote || entry.last_position.lsn.0 > 0)
            .partition(|entry| self.have_configs_diverged(&best.entry, entry));
        let may_have_peer = |entry: &&InventoryEntry| {
            iter_replica_ids(entry)
                .any(|id| id != entry.replica_id && others.iter().all(|other| other.replica_id != id))
        };
        // The first replica may be alone with its config, and have the log of the others.
        let is_diverged = |id: ReplicaId| diverged.iter().any(|entry| entry.replica_id == id);
        let has_one_log = iter_replica_ids(&best.entry).all(|id| id == best.entry.replica_id || is_diverged(id))
            && best.entry.membership.as_ref().is_some_and(|stored| stored.primary_id != Some(best.entry.replica_id))
            && diverged.iter().any(|entry| entry.last_position == best.entry.last_position);
        let may_have_writes = !has_one_log && diverged.iter().any(may_have_peer);
        diverged.iter().filter(|_| may_have_writes).map(|entry| entry.replica_id).collect()
    }

    fn have_configs_diverged(&self, left: &InventoryEntry, right: &InventoryEntry) -> bool {
        let (lower, higher) = if left.config_revision <= right.config_revision { (left, right) } else { (right, left) };
        let (Some(lower_set), Some(higher_set)) = (&lower.membership, &higher.membership) else { return false };
        if lower.timeline_id == higher.timeline_id
            || lower.config_revision.get_generation() != higher.config_revision.get_generation()
        {
            return false;
        }
        lower_set.epoch > higher_set.epoch
            || lower_set.epoch == higher_set.epoch
                && lower_set.primary_id.is_some_and(|id| Some(id) != higher_set.primary_id)
            || iter_replica_ids(higher).any(|id| is_removed_from_config(lower, id))
            || self.is_unknown_to_survivor(lower.timeline_id, lower.config_revision)
                && self.is_known_to_survivor(higher.timeline_id, higher.config_revision)
    }
}
