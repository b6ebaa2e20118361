//! Whether a controller state accounts for a server's replica.
//!
//! IDs come from a counter, so a state that has lost changes omits replicas and allocates their IDs again. A server
//! therefore applies a list of assignments only if it names each local replica, in a config or as removed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::protocol::{ReplicaId, VolumeId};

const MAX_REMOVED_REPLICA_COUNT: usize = 256;

/// The replicas that committed commands have removed from one server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedReplicas {
    pub volume_ids: BTreeMap<ReplicaId, VolumeId>,
    /// Removals through this ID are not listed: they are from format 2, or a full list of later replicas follows them.
    pub max_unlisted_id: ReplicaId,
}

impl RemovedReplicas {
    pub(crate) fn new(max_unlisted_id: ReplicaId) -> Self {
        Self { volume_ids: BTreeMap::new(), max_unlisted_id }
    }

    pub(crate) fn contains_replica(&self, replica_id: ReplicaId, volume_id: VolumeId) -> bool {
        self.volume_ids.get(&replica_id) == Some(&volume_id)
    }

    pub(crate) fn insert_replica(&mut self, replica_id: ReplicaId, volume_id: VolumeId) {
        self.volume_ids.insert(replica_id, volume_id);
        if self.volume_ids.len() > MAX_REMOVED_REPLICA_COUNT
            && let Some((first_id, _)) = self.volume_ids.pop_first()
        {
            self.max_unlisted_id = self.max_unlisted_id.max(first_id);
        }
    }
}
