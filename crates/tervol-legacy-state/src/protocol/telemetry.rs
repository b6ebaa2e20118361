//! Observations that nodes report. No promise depends on them.

use serde::{Deserialize, Serialize};

use crate::protocol::{ServerId, Session, VolumeId};

/// A replica has replaced damaged blocks with a peer's copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairReport {
    pub volume_id: VolumeId,
    /// Differs from that of the replica's previous report.
    pub report_id: u64,
    /// Each repair covers at most one region.
    pub repair_count: u64,
}

/// A replica refused a message of a session that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleSessionReport {
    pub volume_id: VolumeId,
    pub session: Session,
    pub sender: ServerId,
    pub receiver_role: ReplicaRole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[display(rename_all = "snake_case")]
pub enum ReplicaRole {
    Primary,
    Backup,
    Learner,
}
