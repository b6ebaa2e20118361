//! What a server tells controllers that have lost their state.
//!
//! Each recovery of the controllers starts a *generation*, which is the upper bits of every later revision and epoch. So no
//! value recurs, whatever the lost controllers had allocated. A cluster runs in even generations. The odd one before
//! each only seals the replicas while their inventory is taken.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{
    AttachmentGeneration, BootId, ClusterId, Coverage, Epoch, Position, ReplicaHeader, ReplicaId, Revision,
    StoredMembership, VolumeConfig, VolumeId, VolumeState,
};

const GENERATION_SHIFT: u32 = 36;
/// Keeps revisions within 48 bits, which leaves room for the other fields of a volume ID.
pub const MAX_GENERATION: u64 = (1 << (48 - GENERATION_SHIFT)) - 2;

impl Revision {
    /// Returns the first revision of `generation`.
    pub fn from_generation(generation: u64) -> Self {
        Self(generation << GENERATION_SHIFT)
    }

    pub fn get_generation(self) -> u64 {
        self.0 >> GENERATION_SHIFT
    }

    /// Returns the first even generation after that of this revision.
    pub fn compute_next_generation(self) -> u64 {
        (self.get_generation() + 1).next_multiple_of(2)
    }
}

impl Epoch {
    pub fn get_generation(self) -> u64 {
        self.0 >> GENERATION_SHIFT
    }

    /// This part of the epoch continues across generations.
    pub fn get_election_count(self) -> u64 {
        self.0 % (1 << GENERATION_SHIFT)
    }

    pub fn with_generation(self, generation: u64) -> Self {
        Self(generation << GENERATION_SHIFT | self.get_election_count())
    }
}

/// The part of a heartbeat that shows whether the controllers know all that the server does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Holdings {
    /// `None` if the disk has neither a replica nor a position.
    #[n(0)]
    pub cluster_id: Option<ClusterId>,
    /// The highest one of which the server has evidence. Replicas of server format 1 show no position, only IDs.
    #[n(1)]
    pub revision: Revision,
    #[n(2)]
    pub has_replicas: bool,
    /// The length of `unclaimed_ids` in the last `Assignments`.
    #[n(3)]
    pub unclaimed_replica_count: usize,
    /// The newest one that the server has acted on.
    #[n(4)]
    pub position: crate::TimelinePosition,
}

/// All replicas of a server from before `generation`. They are durably sealed, so their logs no longer change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Inventory {
    #[n(0)]
    pub boot_id: BootId,
    #[n(1)]
    pub generation: u64,
    #[n(2)]
    pub replicas: Vec<InventoryEntry>,
    /// The holder and `min_serial` of each that the server enforces. The leader commits them separately, so this is empty in a Raft command.
    #[cbor(n(3), default, skip_if = "Vec::is_empty")]
    pub revocations: Vec<(String, u64)>,
    /// The stored `ClusterInfo::server_roster`. The leader removes it below cluster version 8.
    #[cbor(n(4), skip_if = "crate::encoding::is_default")]
    pub server_roster: Option<crate::ServerRoster>,
    /// Like `revocations`, with each `Revocation::reserved_serial`.
    #[cbor(n(5), default, skip_if = "Vec::is_empty")]
    pub reserved_serials: Vec<(String, u64)>,
}

impl Inventory {
    pub fn record_revocations(&mut self, revocations: &[crate::Revocation]) {
        let list_serials = |get_serial: fn(&crate::Revocation) -> u64| {
            let entries = revocations.iter().map(|entry| (entry.holder.clone(), get_serial(entry)));
            entries.filter(|(_, serial)| *serial > 0).collect()
        };
        self.revocations = list_serials(|entry| entry.min_serial);
        self.reserved_serials = list_serials(|entry| entry.reserved_serial);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct InventoryEntry {
    #[n(0)]
    pub replica_id: ReplicaId,
    #[n(1)]
    pub volume_id: VolumeId,
    #[n(40)]
    pub lineage_id: crate::LineageId,
    #[n(2)]
    pub volume_name: crate::VolumeName,
    #[n(3)]
    pub sealed_epoch: Epoch,
    /// The replica is complete and not suspect.
    #[n(4)]
    pub can_vote: bool,
    /// This record is committed.
    #[n(5)]
    pub applied: Position,
    #[n(6)]
    pub last_position: Position,
    /// This and the next two fields are as of `last_position`.
    #[n(7)]
    pub size_bytes: u64,
    #[n(8)]
    pub attachment_generation: AttachmentGeneration,
    #[n(9)]
    pub has_image: bool,
    /// A server keeps configs only in memory, so this is `None` after a restart.
    #[n(10)]
    pub config: Option<Box<VolumeConfig>>,
    /// The volume had `volume_name` at this revision. Zero if the replica was last written in server format 2 or older.
    #[n(11)]
    pub config_revision: Revision,
    /// As of `config_revision`.
    #[n(12)]
    pub has_unfinished_import: bool,
    /// As of `config_revision`. `None` if the replica has applied no config since server format 3.
    #[n(13)]
    pub membership: Option<Box<StoredMembership>>,
    /// The timeline of `config_revision`.
    #[n(14)]
    pub timeline_id: crate::TimelineId,
    /// The snapshots whose records follow `applied`. The leader clears it before cluster version 7.
    #[cbor(n(41), default, skip_if = "Vec::is_empty")]
    pub uncommitted_snapshot_ids: Vec<crate::SnapshotId>,
}

impl InventoryEntry {
    pub fn get_config_position(&self) -> crate::TimelinePosition {
        crate::TimelinePosition { revision: self.config_revision, timeline_id: self.timeline_id }
    }

    /// `positions` runs from the applied record to the last one, and `state` is that after the last one.
    pub fn new(
        replica_id: ReplicaId,
        header: &ReplicaHeader,
        coverage: &Coverage,
        positions: std::ops::RangeInclusive<Position>,
        state: &VolumeState,
    ) -> Self {
        Self {
            replica_id,
            volume_id: header.volume_id,
            lineage_id: state.lineage_id,
            volume_name: header.volume_name.clone(),
            sealed_epoch: header.sealed_epoch,
            can_vote: coverage.is_complete && !header.is_suspect,
            applied: *positions.start(),
            last_position: *positions.end(),
            size_bytes: state.size_bytes,
            attachment_generation: state.attachment_generation,
            has_image: state.catalog.find_image().is_some(),
            config: None,
            config_revision: header.config_position.revision,
            has_unfinished_import: header.has_unfinished_import,
            membership: header.membership.clone(),
            timeline_id: header.config_position.timeline_id,
            uncommitted_snapshot_ids: state.catalog.list_snapshots_after(positions.start().lsn),
        }
    }
}

impl From<&VolumeConfig> for StoredMembership {
    fn from(config: &VolumeConfig) -> Self {
        Self {
            epoch: config.epoch,
            primary_id: config.primary.map(|primary| primary.replica_id),
            member_ids: config.members.iter().map(|member| member.location.replica_id).collect(),
            learner_ids: config.learners.iter().map(|learner| learner.location.replica_id).collect(),
            held_regions: config.held_regions.clone(),
        }
    }
}
