//! Messages to and from the controller leader. Senders repeat each request until they observe its effect.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::protocol::{BootId, ConfigVersion, Digest, DiskId, Epoch, Lsn, Position, ReplicaId, Session, VolumeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub nonce: u64,
    pub boot_id: BootId,
    pub name: String,
    pub address: String,
    pub host: String,
    pub rack: String,
    pub disk_id: DiskId,
    /// Incremented durably at every start.
    pub boot_generation: u64,
    /// The boots that opened this disk, one per generation, from this one backward. Older ones are omitted.
    pub recent_boot_ids: Vec<BootId>,
    /// As recovered at this start. They never decrease on an intact disk.
    #[serde(alias = "wal_position")]
    pub wal_positions: crate::protocol::WalPositions,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    #[serde(default)]
    pub shards: crate::protocol::ShardRegistration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SealReport {
    pub volume_id: VolumeId,
    pub replica_id: ReplicaId,
    pub boot_id: BootId,
    pub epoch: Epoch,
    /// The last record, which is durable.
    pub position: Position,
    /// False if the replica restarted and no primary has since confirmed that it holds what it acknowledged.
    pub is_confirmed: bool,
}

/// Accepted only if `epoch` and `config_version` are current, the primary is in `members`, and each joining
/// replica has a proof from its current session. A refusal at the current `config_version` increments it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MembershipProposal {
    pub volume_id: VolumeId,
    pub epoch: Epoch,
    pub config_version: ConfigVersion,
    pub members: Vec<ReplicaId>,
    pub proof: Option<Proof>,
    /// For the events. No decision depends on it.
    #[serde(default)]
    pub evictions: Vec<crate::protocol::Eviction>,
}

/// Evidence that a learner equals the primary at `target_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proof {
    pub replica_id: ReplicaId,
    pub session: Session,
    pub base_lsn: Lsn,
    pub target_lsn: Lsn,
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SessionEndReason {
    /// The learner disconnected or lost its session.
    Interrupted,
    /// The learner was silent, or made nothing of the log lane durable.
    LearnerStalled,
    /// A base chunk was lost, or the learner's disk made no progress.
    BaseLaneTimeout,
    /// A digest was not answered.
    ProofTimeout,
    /// The learner's lag reached the retention budget.
    RetentionExceeded,
    LearnerDiskFull,
    /// The primary found a bad block of its own and repairs it first.
    SourceDamaged,
    /// The learner differs in regions that it has just copied, or is shown to be wrong by two members that agree.
    DigestMismatch {
        regions: Range<u64>,
    },
    /// Neither the copy nor the proof advanced, although every replica answered.
    NoProgress,
    /// The learner cannot read a block, or has lost writes.
    LearnerDamaged {
        regions: Range<u64>,
    },
    /// Replicas differ, but nothing shows that the learner is wrong.
    UnconfirmedMismatch {
        regions: Range<u64>,
    },
    /// The learner has applied the record at `position`, and the primary's log lacks it. All members lose their votes.
    CommittedRecordLost {
        position: Position,
    },
    /// The learner's earlier data differs from the members', and may be the only right copy.
    DisputedMismatch {
        regions: Range<u64>,
    },
}

impl SessionEndReason {
    pub(crate) fn is_failed_proof(&self) -> bool {
        matches!(
            self,
            Self::DigestMismatch { .. }
                | Self::LearnerDamaged { .. }
                | Self::UnconfirmedMismatch { .. }
                | Self::DisputedMismatch { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AttachError {
    #[error("volume {name:?} does not exist")]
    UnknownVolume { name: String },
    #[error("volume {name:?} is attached to another gateway")]
    AttachedElsewhere { name: String },
    #[error("volume {name:?} is not granted to this gateway: see `tervol grant add`")]
    NotGranted { name: String },
    #[error("this gateway was fenced from volume {name:?}: stop its old clients, then run `tervol volume attach`")]
    Fenced { name: String },
    #[error(
        "volume {name:?} is attached to a gateway with the same credentials on another machine or socket_path: \
         if that one is gone, run `tervol volume detach --force`, then `tervol volume attach`"
    )]
    OtherInstance { name: String },
    #[error("volume {name:?} is incomplete and locked by an import: wait for it, or delete or roll back the volume")]
    Incomplete { name: String },
}

/// The credentials of `holder` with a serial below `min_serial` are refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// `<name>.<role>`
    pub holder: String,
    pub min_serial: u64,
    /// The version of the list in which this entry last changed.
    pub version: u64,
}
