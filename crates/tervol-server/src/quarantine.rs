//! Decides whether a shard may run without the replicas whose files it cannot open.
//!
//! The error may be transient, and a quarantine is permanent. So the server reports a stalled disk until the volumes of those replicas
//! have evicted them. If one does not, the server exits, and its next start finds them unchanged.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::{ReplicaId, Revision, StoredReplica, Timestamp, VolumeConfig, VolumeId};
use tervol_storage::ProvisionalQuarantine;

use crate::error::ServerError;

/// In failure timeouts. It covers an election and an eviction.
const EVICTION_TIMEOUT_FACTOR: u32 = 20;

pub(crate) struct QuarantineGate {
    volume_ids: BTreeMap<ReplicaId, VolumeId>,
    cause: String,
    /// When the controllers first asked for the replicas.
    start_time: Option<Timestamp>,
}

impl QuarantineGate {
    pub fn new(quarantine: ProvisionalQuarantine, replicas: &[StoredReplica]) -> Self {
        let replicas = replicas.iter().filter(|stored| quarantine.replica_ids.contains(&stored.replica_id));
        let volume_ids = replicas.map(|stored| (stored.replica_id, stored.header.volume_id)).collect();
        Self { volume_ids, cause: quarantine.cause, start_time: None }
    }

    pub fn start_timeout(&mut self, now: Timestamp) {
        self.start_time.get_or_insert(now);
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

    pub fn check_timeout(&self, now: Timestamp, failure_timeout: Duration) -> Result<(), ServerError> {
        if self.start_time.is_some_and(|start_time| now - start_time >= failure_timeout * EVICTION_TIMEOUT_FACTOR) {
            let replica_ids = self.volume_ids.keys().map(|replica_id| replica_id.0).collect();
            return Err(ServerError::UnopenableReplica { cause: self.cause.clone(), replica_ids });
        }
        Ok(())
    }
}
