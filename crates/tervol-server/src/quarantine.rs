//! Decides whether a shard may run without the replicas whose files it cannot open.
//!
//! The error may be transient, and a quarantine is permanent. So the server reports a stalled disk until the volumes of those replicas
//! have evicted them. It does not exit meanwhile, because each registration would restart the delay before its replicas
//! are replaced. If that takes too long, the shard runs its other replicas, and withholds these until they are expendable.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{ReplicaId, Revision, StoredReplica, Timestamp, VolumeConfig, VolumeId};
use tervol_storage::ProvisionalQuarantine;

use crate::replicas::ReplicaSet;

/// In failure timeouts. A volume that can evict the replica does so much earlier.
const MAX_WAIT_FACTOR: u32 = 20;

pub(crate) struct QuarantineGate {
    volume_ids: BTreeMap<ReplicaId, VolumeId>,
    start_time: Timestamp,
    /// The shard runs without these replicas.
    pub is_open: bool,
}

impl QuarantineGate {
    pub fn new(quarantine: ProvisionalQuarantine, replicas: &[StoredReplica], start_time: Timestamp) -> Self {
        let replicas = replicas.iter().filter(|stored| quarantine.replica_ids.contains(&stored.replica_id));
        let volume_ids = replicas.map(|stored| (stored.replica_id, stored.header.volume_id)).collect();
        tracing::error!(
            cause = quarantine.cause,
            replica_ids = ?quarantine.replica_ids,
            "these replicas do not run until the file can be opened, or each of them is discarded, or evicted \
             from a volume with two other members"
        );
        Self { volume_ids, start_time, is_open: false }
    }

    /// Opens the gate if the wait has ended, and the WAL does not depend on these replicas. Returns whether it is open.
    pub fn poll_opening(&mut self, set: &ReplicaSet) -> bool {
        let server = &set.server;
        self.is_open = self.is_open
            || server.now - self.start_time >= server.timeouts.failure * MAX_WAIT_FACTOR
                && set.effects.store.poll_parking(server.settings.has_corrected_transitions);
        self.is_open
    }

    pub fn list_replica_ids(&self) -> BTreeSet<ReplicaId> {
        self.volume_ids.keys().copied().collect()
    }

    /// The arguments are those of a full list of assignments.
    pub fn are_replicas_expendable(
        &self,
        revision: Revision,
        configs: &[VolumeConfig],
        unclaimed_ids: &[ReplicaId],
    ) -> bool {
        self.volume_ids.iter().all(|(&replica_id, &volume_id)| {
            match configs.iter().find(|config| config.volume_id == volume_id) {
                _ if replica_id.0 > revision.0 || unclaimed_ids.contains(&replica_id) => false,
                Some(config) => {
                    config.primary.is_some()
                        && config.find_member(replica_id).is_none()
                        && config.members.iter().filter(|member| member.has_vote).count() >= 2
                        && config.held_regions.is_empty()
                }
                None => true,
            }
        })
    }
}
