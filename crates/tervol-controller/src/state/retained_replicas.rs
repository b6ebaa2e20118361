//! Keeps the replicas that may hold the last copy of some data.
//!
//! A replica that has been a member is deleted only while its volume has three voters, which from cluster version 8 must be
//! verified. One that precedes a forced recovery, or whose log the primary cannot confirm, is deleted only on the operator's
//! request, or with its volume.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    ClusterVersion, Position, REPLICA_COUNT, ReplicaId, ReplicaLocation, RetainedReplica, VolumeConfig,
};

use super::{Transaction, VolumeRecord};
use tervol_api::EventKind;

/// A forced recovery is refused while its volume has this many, because each of its configs lists them.
pub(crate) const MAX_RETAINED_REPLICA_COUNT: usize = 64;

fn retain_location(&ReplicaLocation { replica_id, server_id, .. }: &ReplicaLocation) -> RetainedReplica {
    RetainedReplica { replica_id, server_id, requires_discard: false }
}

impl VolumeRecord {
    fn has_three_voters(&self) -> bool {
        self.config.members.iter().filter(|member| member.has_vote).count() >= REPLICA_COUNT
    }

    pub(crate) fn has_releasable_replica(&self) -> bool {
        self.has_three_voters() && self.config.retained_replicas.iter().any(|replica| !replica.requires_discard)
    }

    /// `self.replicas` must still describe the replicas of `previous_config`.
    pub(super) fn update_retained_replicas(&mut self, previous_config: Option<&VolumeConfig>, version: ClusterVersion) {
        if self.has_three_voters() || mutation::is_enabled(Mutation::DeleteReplicaOfDegradedVolume) {
            // Only the leader knows which members are verified.
            let is_released = version < ClusterVersion::V8;
            return self.config.retained_replicas.retain(|replica| replica.requires_discard || !is_released);
        }
        for location in previous_config.into_iter().flat_map(VolumeConfig::iter_locations) {
            let replica_id = location.replica_id;
            if self.find_server(replica_id).is_none()
                && self.replicas.get(&replica_id).is_some_and(|replica| replica.joined_revision.is_some())
                && self.config.retained_replicas.iter().all(|retained| retained.replica_id != replica_id)
            {
                self.config.retained_replicas.push(retain_location(location));
            }
        }
    }

    /// Must precede the forced recovery from `survivor_id`.
    pub(super) fn retain_dropped_replicas(&mut self, survivor_id: ReplicaId) {
        let dropped = self.config.iter_locations().filter(|location| location.replica_id != survivor_id);
        let dropped: Vec<_> = dropped.map(retain_location).collect();
        self.config.retained_replicas.extend(dropped);
        for replica in &mut self.config.retained_replicas {
            replica.requires_discard = !mutation::is_enabled(Mutation::DeleteReplicasAtRecovery);
        }
    }
}

impl Transaction<'_> {
    /// Replaces a learner whose log, which ends at `position`, the primary cannot confirm. At the limit it stays a learner,
    /// and refuses each further session.
    pub(super) fn retain_unconfirmed_learner(
        &mut self,
        mut record: VolumeRecord,
        replica_id: ReplicaId,
        position: Position,
    ) -> Option<()> {
        if record.config.retained_replicas.len() >= MAX_RETAINED_REPLICA_COUNT {
            record.increment_config_version();
            return self.publish_volume(record);
        }
        let replica = retain_location(&record.config.find_learner(replica_id)?.location);
        record.config.retained_replicas.push(RetainedReplica { requires_discard: true, ..replica });
        let Position { epoch, lsn } = position;
        let reason = format!(
            "the primary cannot confirm its log, which ends at epoch={epoch} lsn={lsn}, so it may hold writes that the \
             members lack; it is retained until `tervol volume discard-replicas`"
        );
        self.remove_learner(record, replica_id, &reason)
    }

    pub(super) fn release_retained_replicas(&mut self, mut record: VolumeRecord) -> Option<()> {
        record.has_releasable_replica().then_some(())?;
        record.config.retained_replicas.retain(|replica| replica.requires_discard);
        self.publish_volume(record)
    }

    pub(super) fn discard_retained_replicas(
        &mut self,
        mut record: VolumeRecord,
        replica_ids: &[ReplicaId],
    ) -> Option<()> {
        let config = &mut record.config;
        for replica in config.retained_replicas.extract_if(.., |replica| replica_ids.contains(&replica.replica_id)) {
            let detail = format!("retained replica_id={}: requested by the operator", replica.replica_id);
            self.log_event(EventKind::Purged, Some(&config.name), Some(replica.server_id), detail);
        }
        self.publish_volume(record)
    }
}
