//! Whether two replicas that no inventory shows may have saved a write, according to the replicas' headers.

use tervol_protocol::{ReplicaId, Revision, StoredMembership};

use super::resolution::Evidence;
use crate::state::ClusterState;

impl<'a> Evidence<'a> {
    /// Returns the newest membership that a reported replica has stored, with the revision of its config.
    pub fn find_stored_membership(&self) -> Option<(Revision, &'a StoredMembership)> {
        let entries = self.replicas.iter().map(|replica| &replica.entry).filter(|entry| self.is_in_history(entry));
        let memberships = entries.filter_map(|entry| Some((entry.config_revision, entry.membership.as_deref()?)));
        memberships.max_by_key(|(revision, _)| *revision)
    }

    /// Returns false if two absent replicas may have saved a write, as members of `membership` or of a later set.
    pub fn has_saved_writes(&self, state: &ClusterState, membership: &StoredMembership) -> bool {
        let find_entry = |replica_id: ReplicaId| {
            self.replicas.iter().map(|replica| &replica.entry).find(|entry| entry.replica_id == replica_id)
        };
        let can_vote = |replica_id: ReplicaId| find_entry(replica_id).is_some_and(|entry| entry.can_vote);
        let voter_count = membership.member_ids.iter().filter(|id| can_vote(**id)).count();
        let absent_member_count = membership.member_ids.len() - voter_count;
        let has_current_primary = membership.primary_id.is_some_and(can_vote)
            && membership.epoch.get_election_count() >= self.count_elections();
        if voter_count >= 2 && (absent_member_count == 0 || has_current_primary) {
            return absent_member_count < 2;
        }
        // An absent primary may have evicted all reported replicas and promoted a learner, even one that they do not know.
        let absent_learner_count = membership.learner_ids.iter().filter(|id| find_entry(**id).is_none()).count();
        match absent_member_count + absent_learner_count {
            0 => true,
            1 => !state.has_empty_inventory(),
            _ => false,
        }
    }
}

impl ClusterState {
    /// Returns whether a server has reported, and has no replica from before the recovery. It may run without its disk.
    fn has_empty_inventory(&self) -> bool {
        let first_id = ReplicaId(Revision::from_generation(self.revision.get_generation()).0);
        self.reconstruction.reported_servers.iter().any(|(server_id, unclaimed_ids)| {
            let volume_ids = self.servers[server_id].load.volumes.iter();
            let mut replica_ids = volume_ids.filter_map(|volume_id| self.volumes[volume_id].find_replica(*server_id));
            unclaimed_ids.is_empty() && replica_ids.all(|replica_id| replica_id >= first_id)
        })
    }
}
