//! What a server tells controllers that have lost their state.
//!
//! Each recovery of the controllers starts a *generation*, which is the upper bits of every later revision and epoch. So no
//! value recurs, whatever the lost controllers had allocated. A cluster runs in even generations. The odd one before
//! each only seals the replicas while their inventory is taken.

use serde::{Deserialize, Serialize};

use crate::protocol::{
    AttachmentGeneration, BootId, Epoch, Position, ReplicaId, Revision, StoredMembership, VolumeConfig, VolumeId,
};

const GENERATION_SHIFT: u32 = 36;
/// Keeps revisions within 48 bits, which leaves room for the other fields of a volume ID.
pub(crate) const MAX_GENERATION: u64 = (1 << (48 - GENERATION_SHIFT)) - 2;

impl Revision {
    /// Returns the first revision of `generation`.
    pub(crate) fn from_generation(generation: u64) -> Self {
        Self(generation << GENERATION_SHIFT)
    }

    pub(crate) fn get_generation(self) -> u64 {
        self.0 >> GENERATION_SHIFT
    }
}

impl Epoch {
    /// This part of the epoch continues across generations.
    pub(crate) fn get_election_count(self) -> u64 {
        self.0 % (1 << GENERATION_SHIFT)
    }

    pub(crate) fn with_generation(self, generation: u64) -> Self {
        Self(generation << GENERATION_SHIFT | self.get_election_count())
    }
}

/// All replicas of a server from before `generation`. They are durably sealed, so their logs no longer change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub boot_id: BootId,
    pub generation: u64,
    pub replicas: Vec<InventoryEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InventoryEntry {
    pub replica_id: ReplicaId,
    pub volume_id: VolumeId,
    pub volume_name: String,
    pub sealed_epoch: Epoch,
    /// The replica is complete and not suspect.
    pub can_vote: bool,
    /// This record is committed.
    pub applied: Position,
    pub last_position: Position,
    /// This and the next two fields are as of `last_position`.
    pub size_bytes: u64,
    pub attachment_generation: AttachmentGeneration,
    pub has_image: bool,
    /// A server keeps configs only in memory, so this is `None` after a restart.
    pub config: Option<Box<VolumeConfig>>,
    /// The volume had `volume_name` at this revision. Zero if the replica was last written in server format 2 or older.
    #[serde(default)]
    pub config_revision: Revision,
    /// As of `config_revision`.
    #[serde(default)]
    pub has_unfinished_import: bool,
    /// As of `config_revision`. `None` if the replica has applied no config since server format 3.
    #[serde(default)]
    pub membership: Option<Box<StoredMembership>>,
    /// The timeline of `config_revision`.
    #[serde(default)]
    pub timeline_id: crate::protocol::TimelineId,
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
