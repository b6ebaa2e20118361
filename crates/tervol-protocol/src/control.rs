//! Messages to and from the controller leader. Senders repeat each request until they observe its effect.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    AttachmentGeneration, BootId, ClusterId, ConfigVersion, Digest, DiskId, Epoch, Lsn, Position, RebuildSettings,
    ReplicaId, Revision, Session, VolumeConfig, VolumeId,
};

pub const BYPASS_DURATION: std::time::Duration = std::time::Duration::from_secs(4);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    /// From a server, twice per failure timeout. An unregistered `boot_id` gets `RegistrationRequired`.
    Heartbeat(Heartbeat),
    Register(Registration),
    SealReport(SealReport),
    /// From a backup or a gateway whose primary does not answer, or from a primary that resigns.
    SuspectPrimary {
        volume_id: VolumeId,
        epoch: Epoch,
        /// The primary is only late or reset its connection. That counts only if the controller cannot reach it either.
        is_provisional: bool,
    },
    /// From a replica that is missing, damaged or rolled back, while its config of `revision` gives it a vote.
    SurrenderVote {
        volume_id: VolumeId,
        replica_id: ReplicaId,
        revision: Revision,
    },
    ProposeMembers(MembershipProposal),
    /// From a primary, until the config no longer names `session`.
    SessionEnded {
        volume_id: VolumeId,
        replica_id: ReplicaId,
        session: Session,
        reason: SessionEndReason,
    },
    /// From a primary that has paused writes and whose whole log is durable on `target`.
    HandoverReady {
        volume_id: VolumeId,
        epoch: Epoch,
        target: ReplicaId,
    },
    VerifyReport(VerifyReport),
    /// From a primary, while its config has this `pending_size_bytes`.
    SizeSaved {
        volume_id: VolumeId,
        size_bytes: u64,
    },
    InspectionReport(crate::InspectionReport),
    /// From the standby gateway with this `generation`, before its first write. Answered like `GetVolume`.
    TakeOver {
        volume_id: VolumeId,
        generation: AttachmentGeneration,
    },
    SnapshotReport(crate::SnapshotReport),
    CloneReport {
        volume_id: VolumeId,
        report: crate::CloneReport,
    },
    /// From a gateway. Answered by `SnapshotList`.
    ListSnapshots {
        request_id: u64,
        name: String,
    },
    /// From a gateway. Answered by `VolumeList`: the volume called `name`, or all volumes.
    ListVolumes {
        request_id: u64,
        name: Option<String>,
    },
    /// From a gateway. Idempotent per (`boot_id`, `request_id`); answered by `AttachResult`.
    Attach {
        boot_id: BootId,
        request_id: u64,
        name: String,
        /// Fences another holder, and lifts the sender's own fence.
        is_forced: bool,
        instance: crate::GatewayInstance,
        lock_token: Option<u64>,
    },
    /// From a gateway. Ignored unless `generation` is current; answered like `GetVolume`.
    RecordWriter {
        volume_id: VolumeId,
        generation: AttachmentGeneration,
        writer: Option<crate::WriterRecord>,
    },
    /// From a gateway. Ignored unless `generation` is current; answered like `GetVolume`.
    Detach {
        volume_id: VolumeId,
        generation: AttachmentGeneration,
    },
    /// From a gateway. Answered by `Volume` or `VolumeDeleted`.
    GetVolume {
        volume_id: VolumeId,
    },
    /// Between the transports of a node and the leader. Answered by `Revocations`.
    GetRevocations {
        after_version: u64,
    },
    /// Answers `TakeInventory`.
    Inventory(crate::Inventory),
    /// From a gateway, every [`crate::GATEWAY_REPORT_INTERVAL`].
    GatewayReport(crate::GatewayReport),
    /// From a gateway, until an `AttachmentList` omits the attachment.
    Release(crate::Release),
    /// From a primary, until its config has `disputes`. Ignored unless `revision` is that of the current config.
    SetDisputes {
        volume_id: VolumeId,
        revision: Revision,
        disputes: Vec<crate::Dispute>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlCommand {
    /// `Register` must echo the latest `nonce`, so a delayed registration of an earlier boot is ignored.
    RegistrationRequired {
        cluster_id: ClusterId,
        boot_id: BootId,
        nonce: u64,
    },
    /// Every config that names the server. Sent after registration commits and on a fingerprint mismatch.
    /// The server refuses the list if a local replica [contradicts](crate::ReplicaEvidence::contradicts_state) it.
    Assignments {
        cluster_id: ClusterId,
        boot_id: BootId,
        revision: Revision,
        configs: Vec<VolumeConfig>,
        removed: crate::RemovedReplicas,
        /// Replicas from before a controller recovery, which the server must keep.
        unclaimed_ids: Vec<ReplicaId>,
    },
    HeartbeatReply {
        settings: RebuildSettings,
    },
    /// Sent on every change to the servers that the old or new config names, and to the old and new gateway.
    Volume(VolumeConfig),
    /// `revision` exceeds that of every config of the volume.
    VolumeDeleted {
        cluster_id: ClusterId,
        volume_id: VolumeId,
        revision: Revision,
    },
    /// Asks the primary to pause writes, for at most one failure timeout, and to send `HandoverReady`.
    PrepareHandover {
        volume_id: VolumeId,
        epoch: Epoch,
        target: ReplicaId,
    },
    /// For [`BYPASS_DURATION`], the primary lets this slow follower fall behind instead of delaying the guest.
    BypassFollower {
        volume_id: VolumeId,
        replica_id: ReplicaId,
    },
    /// Asks for one `Echo` of this size. The next `PerformanceReport` has its rate.
    TestLink {
        peer_id: crate::ServerId,
        byte_count: u64,
    },
    /// Starts a comparison of all members, or polls the one with this `verify_id`. Answered by `VerifyReport`.
    Verify {
        volume_id: VolumeId,
        verify_id: u64,
    },
    /// Starts or polls the reading of a whole replica. Answered by `InspectionReport`.
    Inspect {
        volume_id: VolumeId,
        inspection_id: u64,
    },
    VolumeList {
        request_id: u64,
        volumes: Vec<VolumeSummary>,
    },
    /// `listing` is `None` if the volume does not exist at `revision`.
    SnapshotList {
        cluster_id: ClusterId,
        request_id: u64,
        revision: Revision,
        listing: Option<crate::SnapshotListing>,
    },
    AttachResult {
        boot_id: BootId,
        request_id: u64,
        result: Result<VolumeConfig, AttachError>,
    },
    /// Replaces `Volume` for a gateway that has no grant for the volume at `revision`.
    NotGranted {
        cluster_id: ClusterId,
        volume_id: VolumeId,
        revision: Revision,
    },
    /// Between the transports of the leader and a node: the entries that changed after `after_version`.
    Revocations {
        after_version: u64,
        version: u64,
        revocations: Vec<Revocation>,
    },
    /// Refuses `Register`: another process, at `address` on `host`, has the server's name.
    NameInUse {
        boot_id: BootId,
        /// One of the two data directories is a copy of the other.
        is_same_disk: bool,
        address: String,
        host: String,
    },
    /// From recovered controllers, in place of `Assignments`. The server seals all its replicas, and from then on ignores
    /// the controllers of earlier generations.
    TakeInventory {
        cluster_id: ClusterId,
        boot_id: BootId,
        generation: u64,
    },
    /// The attachments that the gateway's process `boot_id` may release.
    AttachmentList {
        boot_id: BootId,
        attachments: Vec<crate::RecordedAttachment>,
    },
}

impl ControlCommand {
    /// Returns the sender's generation, for every command that can change which replicas a server runs.
    pub fn find_generation(&self) -> Option<u64> {
        match self {
            Self::Assignments { revision, .. }
            | Self::VolumeDeleted { revision, .. }
            | Self::Volume(VolumeConfig { revision, .. }) => Some(revision.get_generation()),
            Self::TakeInventory { generation, .. } => Some(*generation),
            _ => None,
        }
    }

    /// Returns the sender's cluster, for every command that can register a server or change which replicas it has.
    pub fn find_cluster_id(&self) -> Option<ClusterId> {
        match self {
            Self::RegistrationRequired { cluster_id, .. }
            | Self::Assignments { cluster_id, .. }
            | Self::TakeInventory { cluster_id, .. }
            | Self::SnapshotList { cluster_id, .. }
            | Self::VolumeDeleted { cluster_id, .. }
            | Self::NotGranted { cluster_id, .. }
            | Self::Volume(VolumeConfig { cluster_id, .. }) => Some(*cluster_id),
            _ => None,
        }
    }
}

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
    pub wal_positions: crate::WalPositions,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    #[serde(default, deserialize_with = "crate::decode_since_version_3")]
    pub shards: crate::ShardRegistration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub boot_id: BootId,
    /// False until this boot has received `Assignments`.
    pub has_assignments: bool,
    /// XOR of [`VolumeConfig::compute_fingerprint`] over the configs that name the server.
    pub config_fingerprint: u64,
    pub holdings: crate::Holdings,
    /// The durable end of each WAL.
    pub wal_positions: crate::WalPositions,
    pub space: crate::SpaceReport,
    pub is_disk_stalled: bool,
    /// Only the volumes that this server leads and that are not serving, are throttled, or have an unreachable member or a rebuild.
    pub volumes: Vec<VolumeReport>,
    /// The volumes whose member on this server would send a `SealReport` without `is_confirmed`.
    pub unconfirmed_volumes: Vec<VolumeId>,
    pub telemetry: Option<Box<crate::Telemetry>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeReport {
    pub volume_id: VolumeId,
    pub epoch: Epoch,
    pub is_serving: bool,
    pub unreachable_members: Vec<ReplicaId>,
    pub rebuilds: Vec<RebuildReport>,
    pub throttle: Option<crate::Throttle>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RebuildPhase {
    #[default]
    Starting,
    Copying,
    Proving,
    Promoting,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildReport {
    pub replica_id: ReplicaId,
    pub session: Session,
    pub state: RebuildState,
}

/// The phase and the counters of one session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RebuildState {
    pub phase: RebuildPhase,
    pub base_lsn: Lsn,
    /// Bytes that the learner acknowledged on the base lane.
    pub transferred_bytes: u64,
    /// Bytes that the learner acknowledged on the log lane.
    pub log_lane_bytes: u64,
    /// Size of the allocated regions that the base lane has passed, and of all that it must pass.
    pub completed_bytes: u64,
    pub total_bytes: u64,
    pub retained_log_bytes: u64,
    pub peak_retained_log_bytes: u64,
    pub is_guest_paced: bool,
    pub bottleneck: crate::Bottleneck,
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
    pub evictions: Vec<crate::Eviction>,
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

/// Says whether two members have confirmed what a rebuild has copied. It replaces the last 8 bytes of [`Proof::digest`],
/// which earlier builds only display, so they can store and replicate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofTag {
    /// From the primary: two members have confirmed all data that the learner lacked when it was last complete.
    ChangesWitnessed = 1,
    /// From the primary: two members have confirmed all data of the learner.
    AllDataWitnessed = 2,
    /// From the leader: the replica is no unconfirmed copy of another, so its vote in a dispute is independent.
    Independent = 3,
}

impl Proof {
    pub fn with_tag(mut self, tag: ProofTag) -> Self {
        *self.digest.0.last_chunk_mut().expect("a digest has 32 bytes") = (tag as u64).to_be_bytes();
        self
    }

    pub fn has_tag(&self, tag: ProofTag) -> bool {
        self.digest.0.ends_with(&(tag as u64).to_be_bytes())
    }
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
    pub fn is_failed_proof(&self) -> bool {
        matches!(
            self,
            Self::DigestMismatch { .. }
                | Self::LearnerDamaged { .. }
                | Self::UnconfirmedMismatch { .. }
                | Self::DisputedMismatch { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifyReport {
    pub volume_id: VolumeId,
    pub verify_id: u64,
    pub completed_bytes: u64,
    pub total_bytes: u64,
    pub outcome: Option<VerifyOutcome>,
}

/// `replica_id` has a bad block in `regions`, or differs there from the primary.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaDifference {
    pub replica_id: ReplicaId,
    pub regions: Range<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VerifyOutcome {
    Identical {
        replicas: Vec<ReplicaId>,
        lsn: Lsn,
        digest: Digest,
    },
    /// `differences` is not empty, and the first one was found at `lsn`.
    Different {
        differences: Vec<ReplicaDifference>,
        lsn: Lsn,
    },
    /// A member failed or the in-sync set changed.
    Interrupted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSummary {
    pub name: String,
    pub size_bytes: u64,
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

impl ControlRequest {
    /// How long a server waits before it repeats a request that it first sent `age` ago. At a constant rate, the
    /// repetitions of a cold start would arrive faster than a leader can discard them.
    pub fn get_repeat_delay(
        &self,
        age: std::time::Duration,
        failure_timeout: std::time::Duration,
    ) -> std::time::Duration {
        match self {
            Self::SealReport(_) => (age / 2).min(2 * failure_timeout),
            // The controller discards a suspicion after two timeouts.
            Self::SuspectPrimary { .. } => (age / 2).min(failure_timeout * 3 / 4),
            _ => std::time::Duration::ZERO,
        }
    }
}
