//! Entries of the replicated log.

use serde::{Deserialize, Serialize};
use tervol_protocol::{
    AttachmentGeneration, BootId, ClusterId, ConfigVersion, Epoch, GatewayId, MembershipProposal, Registration,
    ReplicaId, Revision, SealReport, ServerId, Session, SessionEndReason, VolumeId,
};

use crate::api::{RebuildLimits, ServerMode};

/// Each command names the state that it was based on, so a stale or duplicate one has no effect.
///
/// The encoding is part of the on-disk format: append new variants at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Sets the time of the following events. No decision depends on it.
    SetClock {
        unix_milliseconds: u64,
    },
    Register {
        registration: Registration,
        previous_boot_id: Option<BootId>,
        /// The highest WAL position that the leader heard from the previous boot.
        previous_wal_position: u64,
    },
    RecordWalPositions(Vec<(ServerId, BootId, u64)>),
    CreateVolume {
        name: String,
        size_bytes: u64,
        token: u64,
        servers: Vec<ServerId>,
        revision: Revision,
    },
    DeleteVolume {
        volume_id: VolumeId,
        #[serde(default)]
        with_snapshots: bool,
    },
    StartElection {
        volume_id: VolumeId,
        epoch: Epoch,
        cause: ElectionCause,
    },
    Elect {
        winner: SealReport,
        reports: Vec<SealReport>,
    },
    SurrenderVote {
        volume_id: VolumeId,
        replica_id: ReplicaId,
        revision: Revision,
    },
    ProposeMembers {
        sender: ServerId,
        proposal: MembershipProposal,
    },
    PlaceLearner {
        volume_id: VolumeId,
        config_version: ConfigVersion,
        server_id: ServerId,
    },
    RemoveLearner {
        volume_id: VolumeId,
        config_version: ConfigVersion,
        replica_id: ReplicaId,
    },
    /// Also ends any other session of the volume.
    StartSession {
        volume_id: VolumeId,
        config_version: ConfigVersion,
        replica_id: ReplicaId,
        source: Option<ReplicaId>,
    },
    EndSession {
        volume_id: VolumeId,
        replica_id: ReplicaId,
        session: Session,
        reason: SessionEndReason,
        has_progressed: bool,
    },
    Attach {
        gateway_id: GatewayId,
        boot_id: BootId,
        request_id: u64,
        name: String,
        is_forced: bool,
    },
    Detach {
        volume_id: VolumeId,
        generation: AttachmentGeneration,
    },
    TakeOver {
        volume_id: VolumeId,
        standby_generation: AttachmentGeneration,
    },
    /// `token` identifies the request, and `previous_token` the last one that the volume has applied.
    UpdateVolume {
        volume_id: VolumeId,
        previous_token: u64,
        token: u64,
        update: super::VolumeUpdate,
    },
    FinishResize {
        volume_id: VolumeId,
        size_bytes: u64,
    },
    SetRebuildLimits {
        previous_version: u64,
        limits: RebuildLimits,
    },
    /// Every leader starts with this command. Only the first one has an effect.
    InitializeCluster {
        cluster_id: ClusterId,
    },
    SetServerMode {
        server_id: ServerId,
        previous_mode_revision: Revision,
        mode: ServerMode,
    },
    /// Places a learner on `server_id` that will replace the member `replica_id`.
    StartMove {
        volume_id: VolumeId,
        config_version: ConfigVersion,
        replica_id: ReplicaId,
        server_id: ServerId,
        cause: MoveCause,
    },
    StartSnapshotOperation {
        volume_id: VolumeId,
        previous_operation_id: Revision,
        command: super::SnapshotCommand,
    },
    FinishSnapshotOperation(tervol_protocol::SnapshotReport),
    CloneVolume(super::CloneCommand),
    /// Deletes a clone unless it has had a primary.
    AbandonClone {
        volume_id: VolumeId,
    },
    AddReader {
        volume_id: VolumeId,
        gateway_id: GatewayId,
    },
    /// Only logs an event.
    LogRefusal {
        server_id: ServerId,
        report: tervol_protocol::StaleSessionReport,
    },
    AddGrant {
        gateway_id: GatewayId,
        gateway: String,
        pattern: String,
    },
    RemoveGrant {
        gateway_id: GatewayId,
        pattern: String,
    },
    RevokeCredentials {
        holder: String,
        min_serial: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
pub enum ElectionCause {
    #[display("the primary resigned")]
    Resigned,
    #[display("the primary's server restarted")]
    Restarted,
    #[display("the primary lost its vote")]
    VoteLost,
    #[display("the gateway suspects the primary")]
    SuspectedByGateway,
    #[display("all backups suspect the primary")]
    SuspectedByBackups,
    #[display("a peer suspects the primary, and the controller has lost its server")]
    SuspectedAndLost,
    #[display("the primary's server is silent")]
    Silent,
    #[display("forced recovery")]
    ForcedRecovery,
    #[display("handover to replica_id={target}")]
    Handover { target: ReplicaId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
pub enum MoveCause {
    #[display("the server is drained")]
    Drain,
    #[display("capacity is rebalanced")]
    Rebalance,
    #[display("the backup stays slow")]
    SlowBackup,
}
