//! Entries of the replicated log.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{
    AttachmentGeneration, BootId, ClusterId, ConfigVersion, Epoch, GatewayId, MembershipProposal, Registration,
    ReplicaId, Revision, SealReport, ServerId, Session, SessionEndReason, VolumeId,
};

use tervol_api::{RebuildLimits, ServerMode, SpaceLevel, SpaceLimits};

/// Each command names the state that it was based on, so a stale or duplicate one has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Command {
    /// Sets the time of the following events and creations. No decision depends on it.
    #[n(0)]
    SetClock {
        #[n(0)]
        unix_milliseconds: u64,
    },
    #[n(1)]
    Register {
        #[n(0)]
        registration: Box<Registration>,
        #[n(1)]
        previous_boot_id: Option<BootId>,
        /// The highest WAL positions that the leader heard from the previous boot.
        #[n(2)]
        previous_wal_positions: tervol_protocol::WalPositions,
    },
    #[n(2)]
    RecordWalPositions(#[n(0)] Vec<(ServerId, BootId, tervol_protocol::WalPositions, Option<Revision>)>),
    /// `RecordWalPositions`, and the revisions of the servers that have unconfirmed members of these volumes. Needs cluster
    /// version 7.
    #[n(170)]
    RecordPartialWalRevisions {
        #[n(0)]
        positions: Vec<(ServerId, BootId, tervol_protocol::WalPositions, Option<Revision>)>,
        #[n(1)]
        revisions: Vec<(ServerId, BootId, Revision, std::collections::BTreeSet<VolumeId>)>,
    },
    #[n(3)]
    CreateVolume {
        #[n(0)]
        name: String,
        #[n(1)]
        size_bytes: u64,
        #[n(2)]
        token: u64,
        #[n(3)]
        servers: Vec<ServerId>,
        #[n(4)]
        revision: Revision,
        #[n(5)]
        import_token: Option<u64>,
        /// Any pool but the default needs cluster version 8.
        #[cbor(n(6), default, skip_if = "tervol_protocol::PoolName::is_default")]
        pool: tervol_protocol::PoolName,
    },
    /// Retains nothing.
    #[n(4)]
    DeleteVolume {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        with_snapshots: bool,
    },
    #[n(5)]
    StartElection {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        epoch: Epoch,
        #[n(2)]
        cause: ElectionCause,
    },
    #[n(6)]
    Elect {
        #[n(0)]
        winner: SealReport,
        #[n(1)]
        reports: Vec<SealReport>,
    },
    #[n(7)]
    SurrenderVote {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        replica_id: ReplicaId,
        #[n(2)]
        revision: Revision,
    },
    #[n(8)]
    ProposeMembers {
        #[n(0)]
        sender: ServerId,
        #[n(1)]
        proposal: MembershipProposal,
    },
    #[n(9)]
    PlaceLearner {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        config_version: ConfigVersion,
        #[n(2)]
        server_id: ServerId,
    },
    #[n(10)]
    RemoveLearner {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        config_version: ConfigVersion,
        #[n(2)]
        replica_id: ReplicaId,
    },
    /// Stores whether a member lacks saved writes, so that this outlives its primary and the leader. Needs cluster version 8.
    #[n(230)]
    RecordKeptMember {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        epoch: Epoch,
        #[n(2)]
        replica_id: ReplicaId,
        #[n(3)]
        is_kept: bool,
    },
    /// Deletes the retained replicas that need no discard. Needs cluster version 8.
    #[n(231)]
    ReleaseRetainedReplicas {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        config_version: ConfigVersion,
    },
    /// Also ends any other session of the volume.
    #[n(11)]
    StartSession {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        config_version: ConfigVersion,
        #[n(2)]
        replica_id: ReplicaId,
        #[n(3)]
        source: Option<ReplicaId>,
    },
    #[n(12)]
    EndSession {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        replica_id: ReplicaId,
        #[n(2)]
        session: Session,
        #[n(3)]
        reason: SessionEndReason,
        #[n(4)]
        has_progressed: bool,
    },
    #[n(13)]
    Attach(#[n(0)] super::AttachCommand),
    #[n(14)]
    Detach {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        generation: AttachmentGeneration,
    },
    #[n(15)]
    TakeOver {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        standby_generation: AttachmentGeneration,
    },
    /// `token` identifies the request, and `previous_token` the last one that the volume has applied.
    #[n(16)]
    UpdateVolume {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        previous_token: u64,
        #[n(2)]
        token: u64,
        #[n(3)]
        update: super::VolumeUpdate,
    },
    #[n(17)]
    FinishResize {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        size_bytes: u64,
    },
    /// Like `FinishResize`, but the API shows the resize as pending until `ConfirmResize`. Needs cluster version 7.
    #[n(191)]
    CommitResize {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        size_bytes: u64,
    },
    /// No primary reports less than `size_bytes` any more. Needs cluster version 7.
    #[n(190)]
    ConfirmResize {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        size_bytes: u64,
    },
    #[n(18)]
    SetRebuildLimits {
        #[n(0)]
        previous_version: u64,
        #[n(1)]
        limits: RebuildLimits,
    },
    /// Every leader starts with this command. Only the first one has an effect.
    #[n(19)]
    InitializeCluster {
        #[n(0)]
        cluster_id: ClusterId,
    },
    #[n(20)]
    SetServerMode {
        #[n(0)]
        server_id: ServerId,
        #[n(1)]
        previous_mode_revision: Revision,
        #[n(2)]
        mode: ServerMode,
    },
    /// Places a learner on `server_id` that will replace the member `replica_id`.
    #[n(21)]
    StartMove {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        config_version: ConfigVersion,
        #[n(2)]
        replica_id: ReplicaId,
        #[n(3)]
        server_id: ServerId,
        #[n(4)]
        cause: MoveCause,
    },
    #[n(22)]
    StartSnapshotOperation {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        previous_operation_id: Revision,
        #[n(2)]
        command: super::SnapshotCommand,
    },
    #[n(23)]
    FinishSnapshotOperation(#[n(0)] tervol_protocol::SnapshotReport),
    #[n(24)]
    CloneVolume(#[n(0)] super::CloneCommand),
    /// Starts one operation on each volume, or on none. Creations form a group.
    #[n(73)]
    StartGroupOperation(#[n(0)] Vec<super::MemberCommand>),
    #[n(71)]
    AbortSnapshotGroup {
        #[n(0)]
        group_id: u64,
    },
    /// Creates all clones or none.
    #[n(72)]
    CloneGroup(#[n(0)] Vec<super::CloneCommand>),
    /// Like `AbandonClone`, but creates `clone` in its place. Needs cluster version 7.
    #[n(120)]
    ReplaceClone {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        clone: super::CloneCommand,
    },
    /// Completes all imports or none. Needs cluster version 7.
    #[n(121)]
    FinishImports(#[n(0)] Vec<super::ImportCompletion>),
    /// Needs cluster version 8.
    #[n(240)]
    ChangeMirror {
        #[n(0)]
        name: String,
        #[n(1)]
        request: Box<tervol_api::MirrorRequest>,
    },
    /// Deletes a clone unless it has had a primary.
    #[n(25)]
    AbandonClone {
        #[n(0)]
        volume_id: VolumeId,
    },
    #[n(26)]
    AddReader {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        gateway_id: GatewayId,
    },
    /// Only logs an event.
    #[n(27)]
    LogRefusal {
        #[n(0)]
        server_id: ServerId,
        #[n(1)]
        report: tervol_protocol::StaleSessionReport,
    },
    #[n(28)]
    AddGrant {
        #[n(0)]
        gateway_id: GatewayId,
        #[n(1)]
        gateway: String,
        #[n(2)]
        pattern: String,
    },
    #[n(29)]
    RemoveGrant {
        #[n(0)]
        gateway_id: GatewayId,
        #[n(1)]
        pattern: String,
    },
    #[n(30)]
    RevokeCredentials {
        #[n(0)]
        holder: String,
        #[n(1)]
        min_serial: u64,
    },
    /// `holder` has called the API.
    #[n(32)]
    RecordApiClient {
        #[n(0)]
        holder: String,
    },
    /// Without `quota`, removes the tenant. Its volumes remain.
    #[n(100)]
    SetTenant {
        #[n(0)]
        name: String,
        #[n(1)]
        quota: Option<tervol_api::TenantQuota>,
    },
    #[n(33)]
    SetSpaceLimits {
        #[n(0)]
        previous_version: u64,
        #[n(1)]
        limits: SpaceLimits,
    },
    /// Only logs an event.
    #[n(34)]
    LogSpaceLevel {
        #[n(0)]
        server_id: ServerId,
        #[n(1)]
        level: SpaceLevel,
        #[n(2)]
        free_bytes: u64,
    },
    /// A hint for the next leader. The leader corrects the effect of a stale one.
    #[n(35)]
    SetPendingBalance(#[n(0)] Option<BalanceScope>),
    #[n(36)]
    RecordCloneReport {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        report: tervol_protocol::CloneReport,
    },
    /// Without `delay`, the server's flag is cleared. The leader corrects the effect of a stale one.
    #[n(37)]
    SetSlowFlag {
        #[n(0)]
        server_id: ServerId,
        #[n(1)]
        delay: Option<super::SlowDelay>,
    },
    /// The gateway corrects the effect of a stale one.
    #[n(38)]
    UpdateWriter {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        generation: AttachmentGeneration,
        #[n(2)]
        update: tervol_protocol::WriterUpdate,
    },
    /// Deletes a volume reversibly.
    #[n(39)]
    RetainVolume {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        config_revision: Revision,
        #[n(2)]
        with_snapshots: bool,
    },
    #[n(40)]
    RestoreVolume {
        #[n(0)]
        retention_id: u64,
        #[n(1)]
        name: String,
    },
    #[n(41)]
    Purge {
        #[n(0)]
        retention_id: u64,
        #[n(1)]
        cause: super::PurgeCause,
    },
    #[n(42)]
    AdvanceRetentionClock {
        #[n(0)]
        clock_seconds: u64,
    },
    #[n(43)]
    SetRetention {
        #[n(0)]
        previous_version: u64,
        #[n(1)]
        settings: tervol_api::RetentionSettings,
    },
    /// Only logs an event.
    #[n(44)]
    LogThrottle {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        throttle: tervol_protocol::Throttle,
    },
    #[n(45)]
    Recover(#[n(0)] super::RecoveryCommand),
    /// `command`, on behalf of the API client `actor`.
    #[n(46)]
    Attributed {
        #[n(0)]
        actor: String,
        #[n(1)]
        command: Box<Command>,
    },
    /// Only logs an event.
    #[n(47)]
    LogRepair {
        #[n(0)]
        server_id: ServerId,
        #[n(1)]
        report: tervol_protocol::RepairReport,
    },
    #[n(48)]
    Release {
        #[n(0)]
        gateway_id: GatewayId,
        #[n(1)]
        release: tervol_protocol::Release,
    },
    /// A controller has seen this certificate.
    #[n(49)]
    RecordSerial {
        #[n(0)]
        holder: String,
        #[n(1)]
        serial: u64,
    },
    /// How long each lost server has been lost, for the next leader. The leader corrects the effect of a stale one.
    #[n(50)]
    RecordOutages(#[n(0)] Vec<(ServerId, std::time::Duration)>),
    /// Replaces the silent holders of volumes, which the next leader shows at once. Needs cluster version 7.
    #[n(140)]
    RecordOfflineGateways(#[n(0)] Vec<GatewayId>),
    /// Executes `command` unless the request with the idempotency token `token` is completed. Its effect completes it.
    #[n(51)]
    ExecuteOnce {
        #[n(0)]
        token: u64,
        #[n(1)]
        command: Box<Command>,
    },
    /// Completes a request that has nothing left to change.
    #[n(52)]
    RecordToken {
        #[n(0)]
        token: u64,
    },
    /// Raises the cluster version. Before `InitializeCluster`, it sets that of a new cluster.
    #[n(80)]
    FinalizeUpgrade {
        #[n(0)]
        version: tervol_protocol::ClusterVersion,
    },
    /// Precedes a change of Raft's members. Its revision locks copies of the directories from before that change.
    #[n(81)]
    LogControllerChange {
        #[n(0)]
        name: String,
        #[n(1)]
        is_added: bool,
    },
    /// Follows a change of Raft's members, to lock the copies from during that change. Needs cluster version 7.
    #[n(82)]
    AdvanceRevision,
    /// Every leader starts with this command, and with a random `timeline_id`.
    #[n(53)]
    StartTimeline {
        #[n(0)]
        timeline_id: tervol_protocol::TimelineId,
    },
    #[n(54)]
    HoldRegions {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        held_regions: tervol_protocol::HeldRegions,
    },
    #[n(70)]
    ReleaseHeldRange {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        epoch: Epoch,
        #[n(2)]
        range: tervol_protocol::HeldRange,
    },
    /// Like `RevokeCredentials`, and releases the gateway's volumes unless it has used newer credentials.
    #[n(55)]
    RevokeGateway {
        #[n(0)]
        gateway: String,
        #[n(1)]
        min_serial: u64,
    },
    /// Every later generation of `holder` follows the one that starts at `serial`. Needs cluster version 8.
    #[n(270)]
    ReserveGeneration {
        #[n(0)]
        holder: String,
        #[n(1)]
        serial: u64,
    },
    /// `command`, unless the gateway holds a volume, or with `pattern` one that no other grant covers. Needs cluster version 7.
    #[n(130)]
    ExecuteUnlessHeld {
        #[n(0)]
        gateway_id: GatewayId,
        #[n(1)]
        pattern: Option<String>,
        #[n(2)]
        command: Box<Command>,
    },
    /// `previous_revision` is that of the witnesses that `server_ids` replace.
    #[n(56)]
    SetWitnesses {
        #[n(0)]
        previous_revision: Revision,
        #[n(1)]
        server_ids: std::collections::BTreeSet<ServerId>,
    },
    /// A write quorum of the previous witnesses has stored `revision`, at which they were replaced.
    #[n(57)]
    ReleasePreviousWitnesses {
        #[n(0)]
        revision: Revision,
    },
    /// The operator unlocks the leader without a proof. `omitted_ids` cease to be witnesses.
    #[n(58)]
    ResumeWithoutServers {
        #[n(0)]
        previous_revision: Revision,
        #[n(1)]
        omitted_ids: std::collections::BTreeSet<ServerId>,
    },
    /// The operator ends each volume's wait for absent replicas, unless its epoch has changed.
    #[n(92)]
    ResumeVolumes(#[n(0)] Vec<(VolumeId, Epoch)>),
    /// Precedes the decisions of a leader whose group has started cold.
    #[n(90)]
    LockVolumes,
    /// Valid only in the timeline of the leader that has heard the replicas, because a later one may have locked them again.
    #[n(91)]
    UnlockVolumes {
        #[n(0)]
        timeline_id: Option<tervol_protocol::TimelineId>,
        /// Each with whether its last primary has not reported.
        #[n(1)]
        volumes: Vec<(VolumeId, bool)>,
    },
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    derive_more::Display,
    strum::EnumDiscriminants,
    Encode,
    Decode,
)]
#[strum_discriminants(
    name(ElectionKind),
    derive(PartialOrd, Ord, Serialize, Deserialize, strum::VariantArray, Encode, Decode)
)]
#[strum_discriminants(serde(rename_all = "snake_case"))]
pub enum ElectionCause {
    #[display("the primary resigned")]
    #[strum_discriminants(n(0))]
    #[n(0)]
    Resigned,
    #[display("the primary's server restarted")]
    #[strum_discriminants(n(1))]
    #[n(1)]
    Restarted,
    #[display("the primary lost its vote")]
    #[strum_discriminants(n(2))]
    #[n(2)]
    VoteLost,
    #[display("the gateway suspects the primary")]
    #[strum_discriminants(n(3))]
    #[n(3)]
    SuspectedByGateway,
    #[display("all backups suspect the primary")]
    #[strum_discriminants(n(4))]
    #[n(4)]
    SuspectedByBackups,
    #[display("a peer suspects the primary, and the controller has lost its server")]
    #[strum_discriminants(n(5))]
    #[n(5)]
    SuspectedAndLost,
    #[display("the primary's server is silent")]
    #[strum_discriminants(n(6))]
    #[n(6)]
    Silent,
    #[display("forced recovery")]
    #[strum_discriminants(n(7))]
    #[n(7)]
    ForcedRecovery,
    #[display("handover to replica_id={target}")]
    #[strum_discriminants(n(8))]
    #[n(8)]
    Handover {
        #[n(0)]
        target: ReplicaId,
    },
    #[display("a guest waits, and the primary's server does not answer the controller's pings")]
    #[strum_discriminants(n(9))]
    #[n(9)]
    Unresponsive,
    #[display("the primary's server is much slower than its peers: cause={cause}")]
    #[strum_discriminants(n(10))]
    #[n(10)]
    Slow {
        #[n(0)]
        cause: tervol_protocol::DelayCause,
    },
    #[display("a guest waits, and the primary is cut off from its gateway or from all backups")]
    #[strum_discriminants(n(11))]
    #[n(11)]
    PathCut,
    #[display("a guest waits, and the primary's disk has stalled")]
    #[strum_discriminants(n(12))]
    #[n(12)]
    DiskStalled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display, Encode, Decode)]
pub enum MoveCause {
    #[display("the server is drained")]
    #[n(0)]
    Drain,
    #[display("capacity is rebalanced")]
    #[n(1)]
    Rebalance,
    #[display("the server stays slow")]
    #[n(2)]
    SlowServer,
    #[display("the server is filling up")]
    #[n(3)]
    Filling,
    #[display("the server has many clones of the same image")]
    #[n(4)]
    Crowded,
    #[display("another replica is on the same host")]
    #[n(5)]
    SharedHost,
    #[display("another replica is in the same rack")]
    #[n(20)]
    SharedRack,
    /// Needs cluster version 8, like `OtherPool`.
    #[display("another replica is in the same zone")]
    #[n(21)]
    SharedZone,
    #[display("the volume belongs to another pool")]
    #[n(22)]
    OtherPool,
    /// Needs cluster version 8.
    #[display("the server keeps failing before it has verified the replica")]
    #[n(23)]
    FlappingServer,
}

/// What balancing moves. Each scope includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub enum BalanceScope {
    #[n(0)]
    FillingServers,
    #[n(1)]
    Primaries,
    #[n(2)]
    Replicas,
}
