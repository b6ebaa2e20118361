//! Forced recovery of a volume.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tervol_protocol::{Epoch, Lsn, ReplicaId};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PlanRecoveryRequest {
    /// The server whose replica to keep. The default is the complete one with the latest record.
    #[serde(default)]
    pub server: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverRequest {
    pub plan_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryStatus {
    pub plan_id: u64,
    pub completed_bytes: u64,
    pub total_bytes: u64,
    /// `null` while the reachable replicas are being read.
    pub outcome: Option<RecoveryOutcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum RecoveryOutcome {
    Planned(RecoveryPlan),
    /// Recovery is unnecessary or impossible.
    Refused {
        reason: String,
    },
}

/// What confirming the plan keeps and loses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryPlan {
    /// The server whose replica is kept.
    pub server: String,
    /// With `lsn`, the position of that replica's last record.
    pub epoch: Epoch,
    pub lsn: Lsn,
    /// That replica holds every write through this LSN. It is less than `lsn` in the middle of a rebuild.
    #[serde(default)]
    pub complete_lsn: Lsn,
    pub write_loss: WriteLoss,
    /// Unreadable on that replica. They will read as zeros.
    #[schema(value_type = Vec<ByteRange>)]
    pub damaged_byte_ranges: Vec<Range<u64>>,
    /// Snapshots that are unreadable on that replica, or that it lacks. They will be deleted.
    pub damaged_snapshots: Vec<String>,
    /// Other snapshots that the replica may lack, if its server is of release 0.3.0. Absent from controllers of that release,
    /// whose `damaged_snapshots` omits those that the replica lacks.
    #[serde(default)]
    pub uncertain_snapshots: Option<Vec<String>>,
    /// The snapshot of a rollback that has not ended. The volume gets its content if that replica has received it.
    #[serde(default)]
    pub pending_rollback: Option<String>,
    /// Their servers retain them until the operator discards them.
    pub dropped_replicas: Vec<DroppedReplica>,
    /// Recovery fences the volume's gateways.
    pub is_attached: bool,
    /// That replica may lack the last writes of an import, so the volume becomes incomplete.
    #[serde(default)]
    pub has_partial_import: bool,
    /// That replica has blocks with only a CRC32C, which no other replica has confirmed. A stale one would be served.
    #[serde(default)]
    pub has_unconfirmed_blocks: bool,
    /// The replicas differ in these. They will have the content of that replica.
    #[serde(default)]
    #[schema(value_type = Vec<ByteRange>)]
    pub held_byte_ranges: Vec<Range<u64>>,
}

/// The schema of a `Range<u64>`.
#[derive(ToSchema)]
pub struct ByteRange {
    pub start: u64,
    /// Exclusive.
    pub end: u64,
}

/// Which acknowledged writes the kept replica may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum WriteLoss {
    None,
    /// It was in sync, but the other two may have saved writes that it had not yet received.
    Recent,
    /// It was in the middle of a rebuild, or its index is damaged: each block is of its own age, or zeros.
    Arbitrary,
    /// All since it stopped following the primary. `unix_milliseconds` is the time of its eviction, if that is known.
    SinceDeparture {
        unix_milliseconds: Option<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DroppedReplica {
    pub server: String,
    /// As observed by the current controller leader; `null` if the server is online.
    pub offline_seconds: Option<u64>,
    /// The replica holds every write through this LSN. `null` if it was not inspected.
    #[serde(default)]
    pub complete_lsn: Option<Lsn>,
    /// It is known to hold writes that the kept replica may lack.
    #[serde(default)]
    pub is_ahead: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetainedReplicaStatus {
    pub server: String,
    pub replica_id: ReplicaId,
    /// It may hold another history, and stays until it is discarded. Any other is deleted once the volume is rebuilt.
    pub requires_discard: bool,
}
