//! Entries of the replicated log.

use crate::protocol::{
    AttachmentGeneration, BootId, ClusterId, ConfigVersion, Epoch, GatewayId, MembershipProposal, Registration,
    ReplicaId, Revision, SealReport, ServerId, Session, SessionEndReason, VolumeId,
};
use serde::{Deserialize, Serialize};

use crate::api::{RebuildLimits, ServerMode, SpaceLevel, SpaceLimits};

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
        registration: Box<Registration>,
        previous_boot_id: Option<BootId>,
        /// The highest WAL positions that the leader heard from the previous boot.
        #[serde(alias = "previous_wal_position")]
        previous_wal_positions: crate::protocol::WalPositions,
        /// False only in entries of format version 2, whose replay must not restore a vote.
        #[serde(default)]
        tracks_absent_disks: bool,
    },
    RecordWalPositions(Vec<(ServerId, BootId, crate::protocol::WalPositions)>),
    CreateVolume {
        name: String,
        size_bytes: u64,
        token: u64,
        servers: Vec<ServerId>,
        revision: Revision,
        #[serde(default)]
        import_token: Option<u64>,
    },
    /// Retains nothing.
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
    Attach(super::AttachCommand),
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
        /// Whether a gateway that `update` admits must have a grant. False in entries before format version 5.
        #[serde(default)]
        requires_grant: bool,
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
    FinishSnapshotOperation(crate::protocol::SnapshotReport),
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
        report: crate::protocol::StaleSessionReport,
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
    /// Every leader starts with this command, so that fences also cover the attachments of format 2.
    EnableFences,
    /// `holder` has called the API.
    RecordApiClient {
        holder: String,
    },
    SetSpaceLimits {
        previous_version: u64,
        limits: SpaceLimits,
    },
    /// Only logs an event.
    LogSpaceLevel {
        server_id: ServerId,
        level: SpaceLevel,
        free_bytes: u64,
    },
    /// A hint for the next leader. The leader corrects the effect of a stale one.
    SetPendingBalance(Option<BalanceScope>),
    RecordCloneReport {
        volume_id: VolumeId,
        report: crate::protocol::CloneReport,
    },
    /// Without `delay`, the server's flag is cleared. The leader corrects the effect of a stale one.
    SetSlowFlag {
        server_id: ServerId,
        delay: Option<super::SlowDelay>,
    },
    /// The gateway corrects the effect of a stale one.
    RecordWriter {
        volume_id: VolumeId,
        generation: AttachmentGeneration,
        writer: Option<crate::protocol::WriterRecord>,
    },
    /// Deletes a volume reversibly.
    RetainVolume {
        volume_id: VolumeId,
        config_revision: Revision,
        with_snapshots: bool,
    },
    RestoreVolume {
        retention_id: u64,
        name: String,
    },
    Purge {
        retention_id: u64,
        cause: super::PurgeCause,
    },
    AdvanceRetentionClock {
        clock_seconds: u64,
    },
    SetRetention {
        previous_version: u64,
        settings: crate::api::RetentionSettings,
    },
    /// Only logs an event.
    LogThrottle {
        volume_id: VolumeId,
        throttle: crate::protocol::Throttle,
    },
    Recover(super::RecoveryCommand),
    /// `command`, on behalf of the API client `actor`.
    Attributed {
        actor: String,
        command: Box<Command>,
    },
    /// Only logs an event.
    LogRepair {
        server_id: ServerId,
        report: crate::protocol::RepairReport,
    },
    Release {
        gateway_id: GatewayId,
        release: crate::protocol::Release,
    },
    /// A controller has seen this certificate.
    RecordSerial {
        holder: String,
        serial: u64,
    },
    /// Only in entries of format version 4.
    #[serde(rename = "StartTimeline")]
    StartTimelineWithoutGap {
        timeline_id: crate::protocol::TimelineId,
    },
    /// How long each lost server has been lost, for the next leader. The leader corrects the effect of a stale one.
    RecordOutages(Vec<(ServerId, std::time::Duration)>),
    /// Executes `command` unless the request with the idempotency token `token` is completed. Its effect completes it.
    ExecuteOnce {
        token: u64,
        command: Box<Command>,
    },
    /// Completes a request that has nothing left to change.
    RecordToken {
        token: u64,
    },
    /// Every leader starts with this command, and with a random `timeline_id`.
    #[serde(rename = "StartTimelineWithGap")]
    StartTimeline {
        timeline_id: crate::protocol::TimelineId,
    },
    SetDisputes {
        volume_id: VolumeId,
        revision: Revision,
        disputes: Vec<crate::protocol::Dispute>,
    },
    /// Like `RemoveGrant`, but also for the deleted volumes that were called `name`.
    RemoveRetainedGrants {
        gateway: String,
        name: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display, strum::EnumDiscriminants)]
#[strum_discriminants(name(ElectionKind), derive(PartialOrd, Ord, Serialize, Deserialize, strum::VariantArray))]
#[strum_discriminants(serde(rename_all = "snake_case"))]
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
    #[display("a guest waits, and the primary's server does not answer the controller's pings")]
    Unresponsive,
    #[display("the primary's server is much slower than its peers: cause={cause}")]
    Slow { cause: crate::protocol::DelayCause },
    #[display("a guest waits, and the primary is cut off from its gateway or from all backups")]
    PathCut,
    #[display("a guest waits, and the primary's disk has stalled")]
    DiskStalled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
pub enum MoveCause {
    #[display("the server is drained")]
    Drain,
    #[display("capacity is rebalanced")]
    Rebalance,
    #[display("the server stays slow")]
    #[serde(alias = "SlowBackup")]
    SlowServer,
    #[display("the server is filling up")]
    Filling,
    #[display("the server has many clones of the same image")]
    Crowded,
    #[display("another replica is on the same host")]
    SharedHost,
}

/// What balancing moves. Each scope includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BalanceScope {
    FillingServers,
    Primaries,
    Replicas,
}
