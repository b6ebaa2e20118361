//! Log records and the durable state of a replica. These types are part of the disk format.

use serde::{Deserialize, Serialize};

use crate::protocol::{Epoch, ReplicaId};

/// The part of a config from which a controller recovery learns which replicas it must wait for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredMembership {
    pub epoch: Epoch,
    pub primary_id: Option<ReplicaId>,
    pub member_ids: Vec<ReplicaId>,
    pub learner_ids: Vec<ReplicaId>,
}
