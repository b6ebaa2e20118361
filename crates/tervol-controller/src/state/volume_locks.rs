//! The changes of a volume that wait for no witness, and that a copy of the state may therefore lack.
//!
//! Those are elections, which all members but one have stored, evictions, and at most one promotion,
//! which takes effect once a primary has stored it. After a cold start, a volume gets no new primary and no new in-sync set
//! until enough of its replicas have reported to expose each of these.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Epoch, ReplicaId, VolumeId};

use super::{ClusterState, Transaction};

/// A replica that is elected by its own report alone waits for the witnesses in the epochs that are multiples of this.
pub(crate) const WITNESSED_EPOCH_INTERVAL: u64 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct VolumeLock {
    /// All but one of these and the promoted learner must report.
    #[n(0)]
    pub member_ids: BTreeSet<ReplicaId>,
    /// One of these may have been promoted since the copy.
    #[n(3)]
    pub learner_ids: BTreeSet<ReplicaId>,
    /// The primary that would have proposed that. It must report, because no other replica need know of the promotion.
    #[n(1)]
    pub required_id: Option<ReplicaId>,
    /// An election in this epoch may already have a winner.
    #[n(2)]
    epoch: Epoch,
}

impl ClusterState {
    pub(crate) fn find_volume_lock(&self, volume_id: VolumeId) -> Option<&VolumeLock> {
        self.volume_locks.get(&volume_id)
    }

    pub fn iter_locked_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.volume_locks.keys().copied()
    }
}

impl Transaction<'_> {
    pub(super) fn lock_volumes(&mut self) -> Option<()> {
        (!mutation::is_enabled(Mutation::SkipVolumeLocks)).then_some(())?;
        for (volume_id, record) in &self.state.volumes {
            let config = &record.config;
            let lock = self.state.volume_locks.entry(*volume_id).or_default();
            let member_ids = config.members.iter().map(|member| member.location.replica_id);
            lock.member_ids.extend(member_ids.filter(|id| record.has_vote(*id) || record.is_voting_disk_absent(*id)));
            for learner in config.learners.iter().filter(|learner| learner.session_id.is_some() || learner.can_rejoin) {
                lock.learner_ids.insert(learner.location.replica_id);
                lock.required_id = config.primary.map(|primary| primary.replica_id).or(lock.required_id);
            }
            lock.epoch = config.epoch.max(record.max_used_epoch.unwrap_or_default());
        }
        Some(())
    }

    pub(super) fn resume_volume(&mut self, volume_id: VolumeId, epoch: Epoch) -> Option<()> {
        let record = self.state.volumes.get(&volume_id).filter(|record| record.config.epoch == epoch)?;
        (record.resumed_epoch != Some(epoch) || self.state.volume_locks.contains_key(&volume_id)).then_some(())?;
        self.unlock_volume(volume_id, true);
        let record = self.state.volumes.get_mut(&volume_id)?;
        record.resumed_epoch = Some(record.config.epoch);
        let name = record.config.name.clone();
        let detail = format!("epoch={epoch}: resumed without the absent replicas");
        self.log_event(tervol_api::EventKind::ControllerRecovery, Some(&name), None, detail);
        Some(())
    }

    /// Makes the next election use an epoch in which the absent replicas can have no primary.
    pub(super) fn unlock_volume(&mut self, volume_id: VolumeId, is_last_primary_absent: bool) -> Option<()> {
        let lock = self.state.volume_locks.remove(&volume_id)?;
        let record = self.state.volumes.get_mut(&volume_id)?;
        let max_used_epoch = match is_last_primary_absent {
            true => Epoch((lock.epoch.0 + 1).next_multiple_of(WITNESSED_EPOCH_INTERVAL)),
            false => lock.epoch,
        };
        record.max_used_epoch = record.max_used_epoch.max(Some(max_used_epoch));
        if record.config.primary.is_some() || record.config.epoch > max_used_epoch {
            return None;
        }
        let mut record = record.clone();
        record.increment_epoch();
        self.publish_volume(record)
    }
}
