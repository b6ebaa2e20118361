//! The part of a config from which a controller recovery learns which replicas it must wait for.

use serde::{Deserialize, Serialize};

use crate::{Epoch, ReplicaId, VolumeConfig};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredMembership {
    pub epoch: Epoch,
    pub primary_id: Option<ReplicaId>,
    pub member_ids: Vec<ReplicaId>,
    pub learner_ids: Vec<ReplicaId>,
}

impl From<&VolumeConfig> for StoredMembership {
    fn from(config: &VolumeConfig) -> Self {
        Self {
            epoch: config.epoch,
            primary_id: config.primary.map(|primary| primary.replica_id),
            member_ids: config.members.iter().map(|member| member.location.replica_id).collect(),
            learner_ids: config.learners.iter().map(|learner| learner.location.replica_id).collect(),
        }
    }
}
