//! The event log.

use serde::{Deserialize, Serialize};
use tervol_protocol::{Epoch, Lsn, ReplicaId, Revision};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
