//! The event log.

use crate::protocol::{Epoch, Lsn, Proof, ReplicaId, Revision};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Increases by one with each event.
    pub sequence: u64,
    pub revision: Revision,
    /// Wall-clock time of the proposing leader. Informational.
    pub unix_milliseconds: u64,
    pub volume: Option<String>,
    pub kind: EventKind,
    pub server: Option<String>,
    /// The cause and its values, for people.
    pub detail: String,
    /// Present in promotions.
    pub proof: Option<ProofRecord>,
    /// The name in the credentials of the admin or gateway that asked for it. `None` if the cluster acted by itself.
    #[serde(default)]
    pub actor: Option<String>,
    /// Whether only other administrative events can remove it from the log.
    #[serde(default)]
    pub is_administrative: bool,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EventKind {
    ServerRegistered,
    VolumeCreated,
    VolumeDeleted,
    ElectionStarted,
    PrimaryElected,
    VoteLost,
    Eviction,
    Promotion,
    ProposalRefused,
    LearnerPlaced,
    LearnerRemoved,
    SessionStarted,
    SessionEnded,
    Attached,
    Detached,
    ServerModeChanged,
    MoveStarted,
    Retirement,
    VolumeResized,
    LimitsChanged,
    Handoff,
    ForcedRecovery,
    SnapshotCreated,
    SnapshotDeleted,
    RolledBack,
    VolumeCloned,
    StaleSessionRefused,
    GrantAdded,
    GrantRemoved,
    CredentialsRevoked,
    SpaceLevelChanged,
    ServerFull,
    VolumeFlattened,
    ServerSlow,
    SlowFlagCleared,
    VolumeRestored,
    Purged,
    GuestThrottled,
    ControllerRecovery,
    BlocksRepaired,
    DisputesChanged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[display("session_id={session_id} epoch={epoch} base_lsn={base_lsn} target_lsn={target_lsn} digest={digest}")]
pub struct ProofRecord {
    pub replica_id: ReplicaId,
    pub epoch: Epoch,
    /// Hexadecimal.
    pub session_id: String,
    pub base_lsn: Lsn,
    pub target_lsn: Lsn,
    /// Hexadecimal.
    pub digest: String,
}

impl From<Proof> for ProofRecord {
    fn from(Proof { replica_id, session, base_lsn, target_lsn, digest }: Proof) -> Self {
        let session_id = format!("{:x}", session.id.0);
        Self { replica_id, epoch: session.epoch, session_id, base_lsn, target_lsn, digest: digest.to_string() }
    }
}
