//! Decides whether a shard may run without the replicas whose files it cannot open.
//!
//! The error may be transient, and a quarantine is permanent. So the server reports a stalled disk until the volumes of those replicas
//! have evicted them. It does not exit meanwhile, because each registration would restart the delay before its replicas
//! are replaced.

use std::collections::BTreeMap;

use tervol_protocol::{ReplicaId, Revision, StoredReplica, VolumeConfig, VolumeId};
use tervol_storage::ProvisionalQuarantine;

pub(crate) struct QuarantineGate {
    volume_ids: BTreeMap<ReplicaId, VolumeId>,
}

impl QuarantineGate {
    pub fn new(quarantine: ProvisionalQuarantine, replicas: &[StoredReplica]) -> Self {
        let replicas = replicas.iter().filter(|stored| quarantine.replica_ids.contains(&stored.replica_id));
        let volume_ids = replicas.map(|stored| (stored.replica_id, stored.header.volume_id)).collect();
        tracing::error!(
            cause = quarantine.cause,
            replica_ids = ?quarantine.replica_ids,
            "this server serves nothing until the file can be opened, or each of these replicas is discarded, or evicted \
             from a volume with two other members"
        );
        Self { volume_ids }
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
