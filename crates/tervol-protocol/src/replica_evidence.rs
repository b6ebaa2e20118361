//! Whether a controller state accounts for a server's replica.
//!
//! IDs come from a counter, so a state that has lost changes omits replicas and allocates their IDs again. A server
//! therefore applies a list of assignments only if it names each local replica, in a config or as removed.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Epoch, ReplicaId, Revision, VolumeConfig, VolumeId};

const MAX_REMOVED_REPLICA_COUNT: usize = 256;

/// The replicas that committed commands have removed from one server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RemovedReplicas {
    #[n(0)]
    volume_ids: BTreeMap<ReplicaId, VolumeId>,
    /// Removals through this ID are not listed: they are from format 2, or a full list of later replicas follows them.
    #[n(1)]
    max_unlisted_id: ReplicaId,
}

impl RemovedReplicas {
    pub fn new(max_unlisted_id: ReplicaId) -> Self {
        Self { volume_ids: BTreeMap::new(), max_unlisted_id }
    }

    pub fn iter_volume_ids(&self) -> impl Iterator<Item = VolumeId> {
        self.volume_ids.values().copied()
    }

    pub fn contains_replica(&self, replica_id: ReplicaId, volume_id: VolumeId) -> bool {
        self.volume_ids.get(&replica_id) == Some(&volume_id)
    }

    pub fn insert_replica(&mut self, replica_id: ReplicaId, volume_id: VolumeId) {
        self.volume_ids.insert(replica_id, volume_id);
        if self.volume_ids.len() > MAX_REMOVED_REPLICA_COUNT
            && let Some((first_id, _)) = self.volume_ids.pop_first()
        {
            self.max_unlisted_id = self.max_unlisted_id.max(first_id);
        }
    }
}

/// What one replica proves about the controllers' past decisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ReplicaEvidence {
    #[n(0)]
    pub replica_id: ReplicaId,
    #[n(1)]
    pub volume_id: VolumeId,
    /// The volume's config has reached this epoch and `revision`.
    #[n(2)]
    pub epoch: Epoch,
    /// The election of `epoch` has ended.
    #[n(3)]
    pub has_primary: bool,
    #[n(4)]
    pub revision: Revision,
}

impl ReplicaEvidence {
    /// `config` is the one that names `replica_id` on the replica's server, in the state with `state_revision`.
    pub fn contradicts_state(
        &self,
        state_revision: Revision,
        config: Option<&VolumeConfig>,
        removed: &RemovedReplicas,
    ) -> bool {
        if let Some(config) = config {
            return config.volume_id != self.volume_id
                || (config.epoch, config.primary.is_some()) < (self.epoch, self.has_primary)
                || config.revision < self.revision;
        }
        // The server's inventory has reported the replicas of earlier generations, and only the operator discards them.
        Revision(self.replica_id.0).get_generation() >= state_revision.get_generation()
            && self.replica_id > removed.max_unlisted_id
            && !removed.contains_replica(self.replica_id, self.volume_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_evidence(id: u64) -> ReplicaEvidence {
        ReplicaEvidence {
            replica_id: ReplicaId(id),
            volume_id: VolumeId(1),
            epoch: Epoch(1),
            has_primary: false,
            revision: Revision(0),
        }
    }

    #[test]
    fn contradict_config_or_removal_of_another_volume() {
        let config = VolumeConfig::new(Default::default(), VolumeId(2), "other".into(), 4096, Vec::new());
        let mut removed = RemovedReplicas::default();
        removed.insert_replica(ReplicaId(3), VolumeId(2));
        assert!(build_evidence(3).contradicts_state(Revision(9), Some(&config), &RemovedReplicas::default()));
        assert!(build_evidence(3).contradicts_state(Revision(9), None, &removed));
    }

    #[test]
    fn account_for_all_removals_in_bounded_space() {
        let mut removed = RemovedReplicas::default();
        (1..=1000).rev().for_each(|id| removed.insert_replica(ReplicaId(id), VolumeId(1)));
        assert_eq!(removed.volume_ids.len(), MAX_REMOVED_REPLICA_COUNT);
        let is_contradiction = |id: &u64| build_evidence(*id).contradicts_state(Revision(2000), None, &removed);
        assert_eq!((1..).find(is_contradiction), Some(1001));
    }
}
