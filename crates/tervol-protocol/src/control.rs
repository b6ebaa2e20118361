//! Messages to and from the controller leader. Senders repeat each request until they observe its effect.

use std::ops::Range;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{
    AttachmentGeneration, BootId, ClusterId, ConfigVersion, Digest, DiskId, Epoch, Lsn, Position, RebuildSettings,
    ReplicaId, Revision, Revocation, Session, VolumeConfig, VolumeId,
};

pub const BYPASS_DURATION: std::time::Duration = std::time::Duration::from_secs(4);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum ControlRequest {
    /// From a server, twice per failure timeout. An unregistered `boot_id` gets `RegistrationRequired`.
    #[n(0)]
    Heartbeat(#[n(0)] Heartbeat),
    #[n(1)]
    Register(#[n(0)] Registration),
    #[n(2)]
    SealReport(#[n(0)] SealReport),
    /// From the holder of a volume during an election. It has accepted no later write, and accepts none before `epoch`.
    #[n(50)]
    SavedPosition {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        epoch: Epoch,
        #[n(2)]
        generation: crate::AttachmentGeneration,
        #[n(3)]
        position: Position,
    },
    /// From a backup or a gateway whose primary does not answer, or from a primary that resigns.
    #[n(3)]
    SuspectPrimary {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        epoch: Epoch,
        /// The primary is only late or reset its connection. That counts only if the controller cannot reach it either.
        #[n(2)]
        is_provisional: bool,
    },
    /// From a replica that is missing, damaged or rolled back, while its config of `revision` gives it a vote.
    #[n(4)]
    SurrenderVote {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        replica_id: ReplicaId,
        #[n(2)]
        revision: Revision,
    },
    #[n(5)]
    ProposeMembers(#[n(0)] MembershipProposal),
    /// From a primary, until the config no longer names `session`.
    #[n(6)]
    SessionEnded {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        replica_id: ReplicaId,
        #[n(2)]
        session: Session,
        #[n(3)]
        reason: SessionEndReason,
    },
    /// From a primary that has paused writes and whose whole log is durable on `target`.
    #[n(7)]
    HandoverReady {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        epoch: Epoch,
        #[n(2)]
        target: ReplicaId,
    },
    #[n(8)]
    VerifyReport(#[n(0)] VerifyReport),
    /// From a primary, while its config has this `pending_size_bytes`.
    #[n(9)]
    SizeSaved {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        size_bytes: u64,
    },
    #[n(10)]
    InspectionReport(#[n(0)] crate::InspectionReport),
    /// From the standby gateway with this `generation`, before its first write. Answered like `GetVolume`.
    #[n(11)]
    TakeOver {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        generation: AttachmentGeneration,
    },
    #[n(12)]
    SnapshotReport(#[n(0)] crate::SnapshotReport),
    #[n(13)]
    CloneReport {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        report: crate::CloneReport,
    },
    /// From a gateway. Answered by `SnapshotList`.
    #[n(14)]
    ListSnapshots {
        #[n(0)]
        request_id: u64,
        #[n(1)]
        name: String,
    },
    /// From a gateway. Answered by `VolumeList`: the volume called `name`, or all volumes.
    #[n(15)]
    ListVolumes {
        #[n(0)]
        request_id: u64,
        #[n(1)]
        name: Option<String>,
    },
    /// From a gateway. Idempotent per (`boot_id`, `request_id`); answered by `AttachResult`.
    #[n(16)]
    Attach {
        #[n(0)]
        boot_id: BootId,
        #[n(1)]
        request_id: u64,
        #[n(2)]
        name: String,
        /// Fences another holder, and lifts the sender's own fence.
        #[n(3)]
        is_forced: bool,
        #[n(4)]
        instance: crate::GatewayInstance,
        #[n(5)]
        lock_token: Option<u64>,
        /// The request is refused if this token has ended.
        #[n(6)]
        token: Option<crate::AttachmentToken>,
        /// An attachment of the sender whose processes have all given up the right to write. Its `Detach` may be lost or late.
        #[n(7)]
        released_generation: Option<AttachmentGeneration>,
    },
    /// From a gateway. Ignored unless `generation` is current; answered like `GetVolume`.
    #[n(17)]
    UpdateWriter {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        generation: AttachmentGeneration,
        #[n(2)]
        update: crate::WriterUpdate,
    },
    /// From a gateway. Ignored unless `generation` is current; answered like `GetVolume`.
    #[n(18)]
    Detach {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        generation: AttachmentGeneration,
    },
    /// From a gateway. Answered by `Volume` or `VolumeDeleted`.
    #[n(19)]
    GetVolume {
        #[n(0)]
        volume_id: VolumeId,
    },
    /// Between the transports of a node and the leader. Answered by `Revocations`.
    #[n(20)]
    GetRevocations {
        #[n(0)]
        after_version: u64,
    },
    /// Answers `TakeInventory`.
    #[n(21)]
    Inventory(#[n(0)] crate::Inventory),
    /// From a gateway, every [`crate::GATEWAY_REPORT_INTERVAL`].
    #[n(22)]
    GatewayReport(#[n(0)] crate::GatewayReport),
    /// From a gateway, until an `AttachmentList` omits the attachment.
    #[n(23)]
    Release(#[n(0)] crate::Release),
    /// From any replica, until its config covers the ranges.
    #[n(24)]
    ReportDivergence {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        held_regions: crate::HeldRegions,
    },
    /// From the primary of `epoch`, whose members have just compared `range`.
    #[n(40)]
    ReleaseHeldRange {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        epoch: Epoch,
        #[n(2)]
        range: crate::HeldRange,
    },
    /// Answers `StorePosition` with the position that is durable on the server's disk.
    #[n(25)]
    PositionStored {
        #[n(0)]
        boot_id: BootId,
        #[n(1)]
        position: crate::TimelinePosition,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum ControlCommand {
    /// `Register` must echo the latest `nonce`, so a delayed registration of an earlier boot is ignored.
    #[n(0)]
    RegistrationRequired {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        boot_id: BootId,
        #[n(2)]
        nonce: u64,
    },
    /// Every config that names the server. Sent after registration commits and on a fingerprint mismatch.
    #[n(1)]
    Assignments {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        boot_id: BootId,
        #[n(2)]
        position: crate::TimelinePosition,
        #[n(3)]
        configs: Vec<VolumeConfig>,
        /// Replicas from before a controller recovery, which the server must keep.
        #[n(5)]
        unclaimed_ids: Vec<ReplicaId>,
    },
    #[n(2)]
    HeartbeatReply {
        #[n(0)]
        settings: RebuildSettings,
        /// `None` from a release before 0.4.0.
        #[n(1)]
        cluster_version: Option<crate::ClusterVersion>,
    },
    /// Sent on every change to the servers that the old or new config names, and to the old and new gateway.
    #[n(3)]
    Volume(#[n(0)] VolumeConfig),
    /// `revision` exceeds that of every config of the volume.
    #[n(4)]
    VolumeDeleted {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        volume_id: VolumeId,
        #[n(2)]
        revision: Revision,
        /// The timeline that has allocated `revision`.
        #[n(3)]
        timeline_id: crate::TimelineId,
    },
    /// Asks the primary to pause writes, for at most one failure timeout, and to send `HandoverReady`.
    #[n(5)]
    PrepareHandover {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        epoch: Epoch,
        #[n(2)]
        target: ReplicaId,
    },
    /// For [`BYPASS_DURATION`], the primary lets this slow follower fall behind instead of delaying the guest.
    #[n(6)]
    BypassFollower {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        replica_id: ReplicaId,
        /// No server could replace it, so it falls behind only as far as a backlog allows. Needs cluster version 8.
        #[n(2)]
        #[cbor(default)]
        must_stay: bool,
    },
    /// Asks for one `Echo` of this size. The next `PerformanceReport` has its rate.
    #[n(7)]
    TestLink {
        #[n(0)]
        peer_id: crate::ServerId,
        #[n(1)]
        byte_count: u64,
    },
    /// Starts a comparison of all members, or polls the one with this `verify_id`. Answered by `VerifyReport`.
    #[n(8)]
    Verify {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        verify_id: u64,
    },
    /// Starts or polls the reading of a whole replica. Answered by `InspectionReport`.
    #[n(9)]
    Inspect {
        #[n(0)]
        volume_id: VolumeId,
        #[n(1)]
        inspection_id: u64,
    },
    #[n(10)]
    VolumeList {
        #[n(0)]
        request_id: u64,
        #[n(1)]
        volumes: Vec<VolumeSummary>,
    },
    /// `listing` is `None` if the volume does not exist at `revision`.
    #[n(11)]
    SnapshotList {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        request_id: u64,
        #[n(2)]
        revision: Revision,
        #[n(3)]
        listing: Option<crate::SnapshotListing>,
    },
    #[n(12)]
    AttachResult {
        #[n(0)]
        boot_id: BootId,
        #[n(1)]
        request_id: u64,
        #[n(2)]
        result: Result<VolumeConfig, AttachError>,
    },
    /// Replaces `Volume` for a gateway that has no grant for the volume at `revision`.
    #[n(13)]
    NotGranted {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        volume_id: VolumeId,
        #[n(2)]
        revision: Revision,
    },
    /// Between the transports of the leader and a node: the entries that changed after `after_version`.
    #[n(14)]
    Revocations {
        #[n(0)]
        after_version: u64,
        #[n(1)]
        version: u64,
        #[n(2)]
        revocations: Vec<Revocation>,
    },
    /// Between the transports of the leader and a node.
    #[n(40)]
    ClusterInfo(#[n(0)] crate::ClusterInfo),
    /// Refuses `Register`: another process, at `address` on `host`, has the server's name.
    #[n(15)]
    NameInUse {
        #[n(0)]
        boot_id: BootId,
        /// One of the two data directories is a copy of the other.
        #[n(1)]
        is_same_disk: bool,
        #[n(2)]
        address: String,
        #[n(3)]
        host: String,
    },
    /// Refuses `Register` because of its `pool` or `zone`. A server of an earlier release has neither, so it never gets this.
    #[n(26)]
    PlacementRefused {
        #[n(0)]
        boot_id: BootId,
        #[n(1)]
        reason: String,
    },
    /// From recovered controllers, in place of `Assignments`. The server seals all its replicas, and from then on ignores
    /// the controllers of earlier generations.
    #[n(16)]
    TakeInventory {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        boot_id: BootId,
        #[n(2)]
        generation: u64,
    },
    /// The attachments that the gateway's process `boot_id` may release.
    #[n(17)]
    AttachmentList {
        #[n(0)]
        boot_id: BootId,
        #[n(1)]
        attachments: Vec<crate::RecordedAttachment>,
    },
    /// To a witness, which then contradicts every controller state that lacks `position`.
    #[n(18)]
    StorePosition {
        #[n(0)]
        cluster_id: ClusterId,
        #[n(1)]
        boot_id: BootId,
        #[n(2)]
        position: crate::TimelinePosition,
    },
    /// For the requests in one `GatewayReport`, by the volume's name. Needs cluster version 8.
    #[n(19)]
    LatencyParts(#[n(0)] Vec<(String, crate::LatencyParts)>),
    /// Replaces the previous list. Needs cluster version 8.
    #[n(25)]
    PrioritizeVerification {
        /// The server's unverified volumes that have fewer than two verified members, each with their number.
        #[n(0)]
        verified_counts: std::collections::BTreeMap<VolumeId, u8>,
    },
}

impl ControlCommand {
    /// Returns the sender's generation, for every command that can change which replicas a server runs.
    pub fn find_generation(&self) -> Option<u64> {
        match self {
            Self::Assignments { position, .. } | Self::StorePosition { position, .. } => {
                Some(position.revision.get_generation())
            }
            Self::VolumeDeleted { revision, .. } | Self::Volume(VolumeConfig { revision, .. }) => {
                Some(revision.get_generation())
            }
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
            | Self::StorePosition { cluster_id, .. }
            | Self::SnapshotList { cluster_id, .. }
            | Self::VolumeDeleted { cluster_id, .. }
            | Self::NotGranted { cluster_id, .. }
            | Self::Volume(VolumeConfig { cluster_id, .. }) => Some(*cluster_id),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Registration {
    #[n(0)]
    pub nonce: u64,
    #[n(1)]
    pub boot_id: BootId,
    #[n(2)]
    pub name: String,
    #[n(3)]
    pub address: String,
    #[n(4)]
    pub host: String,
    #[n(5)]
    pub rack: String,
    #[n(6)]
    pub disk_id: DiskId,
    /// Incremented durably at every start.
    #[n(7)]
    pub boot_generation: u64,
    /// The boots that opened this disk, one per generation, from this one backward. Older ones are omitted.
    #[n(8)]
    pub recent_boot_ids: Vec<BootId>,
    /// As recovered at this start. They never decrease on an intact disk.
    #[n(9)]
    pub wal_positions: crate::WalPositions,
    #[n(10)]
    pub capacity_bytes: u64,
    #[n(11)]
    pub free_bytes: u64,
    #[n(12)]
    pub shards: crate::ShardRegistration,
    /// A hash of the kernel's boot ID, unless the operator has set `host`. Servers with equal values share a host, whatever
    /// their host names. The leader removes it below cluster version 8.
    #[cbor(n(13), skip_if = "crate::encoding::is_default")]
    pub kernel_boot_id: Option<u64>,
    /// This and `zone` are the default below cluster version 8, and change only while the server has no replica.
    #[cbor(n(14), default, skip_if = "crate::encoding::is_default")]
    pub pool: crate::PoolName,
    #[cbor(n(15), default, skip_if = "crate::encoding::is_default")]
    pub zone: crate::ZoneName,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Heartbeat {
    #[n(0)]
    pub boot_id: BootId,
    /// False until this boot has received `Assignments`.
    #[n(1)]
    pub has_assignments: bool,
    /// XOR of [`VolumeConfig::compute_fingerprint`] over the configs that name the server.
    #[n(2)]
    pub config_fingerprint: u64,
    #[n(3)]
    pub holdings: crate::Holdings,
    /// The durable end of each WAL.
    #[n(4)]
    pub wal_positions: crate::WalPositions,
    #[n(5)]
    pub space: crate::SpaceReport,
    #[n(6)]
    pub is_disk_stalled: bool,
    /// Only the volumes that this server leads and that are not serving, are throttled or converting, or have a rebuild
    /// or an unreachable, replaying or pinned member.
    #[n(7)]
    pub volumes: Vec<VolumeReport>,
    /// The volumes whose member on this server would send a `SealReport` without `is_confirmed`.
    #[n(8)]
    pub unconfirmed_volumes: Vec<VolumeId>,
    #[n(9)]
    pub telemetry: Option<Box<crate::Telemetry>>,
    /// `None` if this boot has verified every replica, and found no damage in doing so.
    #[n(10)]
    pub verification: Option<Box<crate::VerificationReport>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct VolumeReport {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub epoch: Epoch,
    #[n(2)]
    pub is_serving: bool,
    #[n(3)]
    pub unreachable_members: Vec<ReplicaId>,
    #[n(4)]
    pub rebuilds: Vec<RebuildReport>,
    #[n(5)]
    pub throttle: Option<crate::Throttle>,
    #[n(6)]
    pub checksum_conversion: Option<crate::ChecksumConversion>,
    /// The learners with `can_rejoin` that need a session nevertheless.
    #[n(20)]
    #[cbor(default)]
    pub detached_learners: Vec<ReplicaId>,
    /// The primary is the only member, and has unconverted blocks that no other replica has confirmed. It promotes no new replica.
    #[n(21)]
    #[cbor(default)]
    pub requires_former_member: bool,
    /// The former members that lack one of those blocks, and so cannot confirm it.
    #[n(22)]
    #[cbor(default)]
    pub unconfirming_learners: Vec<ReplicaId>,
    /// The members for which the primary keeps a backlog, from their silence until they have the whole log. They count in no
    /// commit. A silent one is also in `unreachable_members`. Empty below cluster version 8.
    #[cbor(n(23), default, skip_if = "crate::encoding::is_default")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaying_members: Vec<ReplicaId>,
    /// The backup that every commit needs, until it has acknowledged the release.
    #[n(24)]
    pub pinned_member: Option<ReplicaId>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema, Encode, Decode,
)]
#[serde(rename_all = "snake_case")]
pub enum RebuildPhase {
    #[default]
    #[n(0)]
    Starting,
    #[n(1)]
    Copying,
    #[n(2)]
    Proving,
    #[n(3)]
    Promoting,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RebuildReport {
    #[n(0)]
    pub replica_id: ReplicaId,
    #[n(1)]
    pub session: Session,
    #[n(2)]
    pub state: RebuildState,
    /// A hint: the primary has computed the oldest pending digest, and the learner has its record but has not answered.
    #[n(3)]
    #[cbor(default)]
    pub is_waiting_for_learner_digest: bool,
}

/// The phase and the counters of one session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema, Encode, Decode)]
pub struct RebuildState {
    #[n(0)]
    pub phase: RebuildPhase,
    #[n(1)]
    pub base_lsn: Lsn,
    /// Bytes that the learner acknowledged on the base lane.
    #[n(2)]
    pub transferred_bytes: u64,
    /// Bytes that the learner acknowledged on the log lane.
    #[n(3)]
    pub log_lane_bytes: u64,
    /// Size of the allocated regions that the base lane has passed, and of all that it must pass.
    #[n(4)]
    pub completed_bytes: u64,
    #[n(5)]
    pub total_bytes: u64,
    #[n(6)]
    pub retained_log_bytes: u64,
    #[n(7)]
    pub peak_retained_log_bytes: u64,
    #[n(8)]
    pub is_guest_paced: bool,
    #[n(9)]
    pub bottleneck: crate::Bottleneck,
    /// The part of `total_bytes` whose digests have matched.
    #[n(10)]
    #[serde(default)]
    pub proved_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct SealReport {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub replica_id: ReplicaId,
    #[n(2)]
    pub boot_id: BootId,
    #[n(3)]
    pub epoch: Epoch,
    /// The last record, which is durable.
    #[n(4)]
    pub position: Position,
    /// False if the replica restarted and no primary has since confirmed that it holds what it acknowledged.
    #[n(5)]
    pub is_confirmed: bool,
    /// The replica was the pinned backup at the end of the previous epoch, so it has every committed record. See
    /// [`crate::RecordBody::PinBackup`].
    #[cbor(n(6), default, skip_if = "crate::encoding::is_default")]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_pinned: bool,
}

/// Accepted only if `epoch` and `config_version` are current, the primary is in `members`, and each joining
/// replica has a proof from its current session. A refusal at the current `config_version` increments it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct MembershipProposal {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub epoch: Epoch,
    #[n(2)]
    pub config_version: ConfigVersion,
    #[n(3)]
    pub members: Vec<ReplicaId>,
    #[n(4)]
    pub proof: Option<Proof>,
    #[n(5)]
    pub evictions: Vec<crate::Eviction>,
}

/// Evidence that a learner equals the primary at `target_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Proof {
    #[n(0)]
    pub replica_id: ReplicaId,
    #[n(1)]
    pub session: Session,
    #[n(2)]
    pub base_lsn: Lsn,
    #[n(3)]
    pub target_lsn: Lsn,
    #[n(4)]
    pub digest: Digest,
}

impl Proof {
    /// Returns whether a former backup has followed the log through `target_lsn`. There is no session and no digest then.
    pub fn is_rejoin(&self) -> bool {
        self.session.id.0 == 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum SessionEndReason {
    /// The learner disconnected or lost its session.
    #[n(0)]
    Interrupted,
    /// The learner was silent, or made nothing of the log lane durable.
    #[n(1)]
    LearnerStalled,
    /// A base chunk was lost, or the learner's disk made no progress.
    #[n(2)]
    BaseLaneTimeout,
    /// A digest was not answered.
    #[n(3)]
    ProofTimeout,
    /// The learner's lag reached the retention budget.
    #[n(4)]
    RetentionExceeded,
    #[n(5)]
    LearnerDiskFull,
    /// The primary found a bad block of its own and repairs it first.
    #[n(6)]
    SourceDamaged,
    /// The learner differs in regions that it has copied, and never held as a member.
    #[n(7)]
    DigestMismatch {
        #[n(0)]
        regions: Range<u64>,
    },
    /// Neither the copy nor the proof advanced, although every replica answered.
    #[n(8)]
    NoProgress,
    /// The learner cannot read a block.
    #[n(9)]
    LearnerDamaged {
        #[n(0)]
        regions: Range<u64>,
    },
    /// The learner's earlier data is damaged or differs. The next session compares all data to locate that.
    #[n(10)]
    UnconfirmedMismatch {
        #[n(0)]
        regions: Range<u64>,
    },
    /// The primary's history does not confirm the learner's log, which ends at `position`. The learner is retained.
    #[n(13)]
    LogUnconfirmed {
        #[n(0)]
        position: Position,
    },
    /// The learner has a damaged index. It is removed unchanged, and a new one is placed.
    #[n(30)]
    LearnerQuarantined,
    /// The learner has missed rollbacks whose gaps are closed. It is replaced like a quarantined one. Needs cluster version 7.
    #[n(31)]
    GapClosureMissed,
    /// The learner has applied the record at `position`, and the primary's log lacks it. All members lose their votes.
    #[n(11)]
    CommittedRecordLost {
        #[n(0)]
        position: Position,
    },
    /// A former member passes its checksums and differs from the primary, first in `regions`. The config holds them.
    #[n(12)]
    Diverged {
        #[n(0)]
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
                | Self::Diverged { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct VerifyReport {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub verify_id: u64,
    #[n(2)]
    pub completed_bytes: u64,
    #[n(3)]
    pub total_bytes: u64,
    #[n(4)]
    pub outcome: Option<VerifyOutcome>,
}

/// `replica_id` has a bad block in `regions`, or differs there from the primary.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ReplicaDifference {
    #[n(0)]
    pub replica_id: ReplicaId,
    #[n(1)]
    pub regions: Range<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum VerifyOutcome {
    #[n(0)]
    Identical {
        #[n(0)]
        replicas: Vec<ReplicaId>,
        #[n(1)]
        lsn: Lsn,
        #[n(2)]
        digest: Digest,
    },
    /// `differences` is not empty, and the first one was found at `lsn`.
    #[n(1)]
    Different {
        #[n(0)]
        differences: Vec<ReplicaDifference>,
        #[n(1)]
        lsn: Lsn,
    },
    /// A member failed or the in-sync set changed.
    #[n(2)]
    Interrupted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct VolumeSummary {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub size_bytes: u64,
    /// `None` from release 0.3.0, like `revision`.
    #[n(2)]
    pub ids: Option<crate::ExportIds>,
    /// That of the volume's config.
    #[n(3)]
    pub revision: Option<Revision>,
    // Release 0.3.1 uses tag 4.
}

impl From<&VolumeConfig> for VolumeSummary {
    fn from(config: &VolumeConfig) -> Self {
        let (ids, revision) = (Some(config.into()), Some(config.revision));
        Self { name: config.name.to_string(), size_bytes: config.size_bytes, ids, revision }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, Encode, Decode)]
pub enum AttachError {
    #[error("volume {name:?} does not exist")]
    #[n(0)]
    UnknownVolume {
        #[n(0)]
        name: String,
    },
    #[error("volume {name:?} is attached to another gateway")]
    #[n(1)]
    AttachedElsewhere {
        #[n(0)]
        name: String,
    },
    #[error("volume {name:?} is not granted to this gateway: see `tervol grant add`")]
    #[n(2)]
    NotGranted {
        #[n(0)]
        name: String,
    },
    #[error("this gateway was fenced from volume {name:?}: stop its old clients, then run `tervol volume unfence`")]
    #[n(3)]
    Fenced {
        #[n(0)]
        name: String,
    },
    #[error(
        "volume {name:?} is attached to a gateway with the same credentials on another machine or socket_path: \
         if that one is gone, run `tervol volume detach --force`, then `tervol volume unfence`"
    )]
    #[n(4)]
    OtherInstance {
        #[n(0)]
        name: String,
    },
    #[error("volume {name:?} is incomplete and locked by an import: wait for it, or delete or roll back the volume")]
    #[n(5)]
    Incomplete {
        #[n(0)]
        name: String,
    },
    #[error(
        "the token for volume {name:?} has ended, or belongs to another volume or gateway: `tervol volume attach` issues a new one"
    )]
    #[n(6)]
    TokenEnded {
        #[n(0)]
        name: String,
    },
    #[error("volume {name:?} cannot be locked, because its writer has a token: run `tervol volume detach` first")]
    #[n(7)]
    TokenRequired {
        #[n(0)]
        name: String,
    },
    /// No gateway of any cluster accepts the token under this name again. Since cluster version 7. The CSI driver of release 0.3.0 looks for
    /// the message of `TokenEnded`.
    #[error("{} (this refusal is final)", Self::TokenEnded { name: name.clone() })]
    #[n(8)]
    TokenEndConfirmed {
        #[n(0)]
        name: String,
    },
    /// Since cluster version 8.
    #[error("volume {name:?} refuses clients, because mirror {mirror:?} has role={role}: see `tervol mirror promote`")]
    #[n(240)]
    Mirrored {
        #[n(0)]
        name: String,
        #[n(1)]
        mirror: String,
        #[n(2)]
        role: String,
    },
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
