//! Desired state, as the controllers publish it.

mod snapshots;
mod writers;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub use self::snapshots::*;
use crate::{
    AttachmentGeneration, ClusterId, ConfigVersion, Epoch, GatewayId, ReplicaId, Revision, ServerId, SessionId,
    VolumeId,
};

pub const REPLICA_COUNT: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct VolumeConfig {
    #[n(0)]
    pub cluster_id: ClusterId,
    #[n(1)]
    pub volume_id: VolumeId,
    /// Never changes. The checksums of all blocks depend on it.
    #[n(40)]
    pub lineage_id: crate::LineageId,
    #[n(2)]
    pub name: crate::VolumeName,
    /// The size that gateways use. Every primary of this or a later epoch knows it.
    #[n(3)]
    pub size_bytes: u64,
    /// A greater size that the primary has yet to save.
    #[n(4)]
    pub pending_size_bytes: Option<u64>,
    #[n(5)]
    pub limits: IoLimits,
    /// The revision of the last change to any field. Receivers ignore a config older than the one they hold.
    #[n(6)]
    pub revision: Revision,
    #[n(7)]
    pub epoch: Epoch,
    #[n(8)]
    pub config_version: ConfigVersion,
    /// `None` during an election: each member then seals `epoch` and sends [`crate::SealReport`].
    #[n(9)]
    pub primary: Option<Primary>,
    /// True until the first election ends. Only then may a member be created empty.
    #[n(10)]
    pub is_new: bool,
    /// The in-sync set.
    #[n(11)]
    pub members: Vec<Member>,
    #[n(12)]
    pub learners: Vec<Learner>,
    #[n(33)]
    pub retained_replicas: Vec<RetainedReplica>,
    /// The member that a planned move replaces. The set grows to four, and this member then leaves it.
    #[n(13)]
    pub retiring_member: Option<ReplicaId>,
    #[n(14)]
    pub attachment: Option<Attachment>,
    /// The destination gateway of a handoff. Its streams only read, and fence no one.
    #[n(15)]
    pub standby: Option<Attachment>,
    /// The last one. It outlasts later handoffs, because its gateway may learn of it late.
    #[n(16)]
    pub takeover: Option<Takeover>,
    #[n(17)]
    pub recovery: Option<crate::ForcedRecovery>,
    #[n(18)]
    pub snapshot_operation: Option<SnapshotOperation>,
    /// The gateways that may read snapshots: the last ones that asked while they had a grant.
    #[n(19)]
    pub readers: Vec<GatewayId>,
    /// Where a new replica of a clone can start from. The origin may have been deleted since.
    #[n(20)]
    pub origin: Option<CloneOrigin>,
    /// The snapshots from which the origin descends through cloning, oldest first.
    #[n(21)]
    pub ancestor_ids: Vec<crate::SnapshotId>,
    #[n(22)]
    pub sharing: Sharing,
    /// From a digest mismatch until the next promotion. The shared copy may be the damaged part, so no learner inherits one.
    #[n(23)]
    pub has_failed_proof: bool,
    /// Whether several clients of the holding gateway may write at once.
    #[n(24)]
    pub is_multi_writer: bool,
    /// Whether the volume's rebuilds start first and do not yield to guests.
    #[n(25)]
    pub has_rebuild_priority: bool,
    /// Who may write through the holding gateway. It keeps that right if the gateway restarts.
    #[n(26)]
    pub writer: crate::WriterRecord,
    /// Like `writer`, for the standby.
    #[n(27)]
    pub standby_writer: crate::WriterRecord,
    /// Whether a gateway has had a fence, or may have lost one. Only then can a running process have lost its right to write.
    /// It is never cleared, and is unset before cluster version 7.
    #[cbor(n(41), default, skip_if = "crate::encoding::is_default")]
    pub has_had_fence: bool,
    /// The timeline that has allocated `revision`.
    #[n(28)]
    pub timeline_id: crate::TimelineId,
    /// Replicas only store it, for a controller recovery.
    #[n(29)]
    pub has_unfinished_import: bool,
    #[n(30)]
    pub held_regions: crate::HeldRegions,
    #[n(35)]
    pub resolution: Option<crate::DivergenceResolution>,
    /// By the leader's wall clock. `None` if the volume was created before cluster version 8.
    #[cbor(n(42), default, skip_if = "crate::encoding::is_default")]
    pub creation_unix_milliseconds: Option<u64>,
    /// The users' text, on which no decision depends. Empty before cluster version 8.
    #[cbor(n(43), default, skip_if = "crate::encoding::is_default")]
    pub labels: Labels,
    /// Where new replicas are placed, and where the others move. The default before cluster version 8.
    #[cbor(n(44), default, skip_if = "crate::encoding::is_default")]
    pub pool: crate::PoolName,
}

pub type Labels = std::collections::BTreeMap<String, String>;

/// A replica that has left its volume, but may hold the last copy of some data. Its server stops it and keeps its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct RetainedReplica {
    #[n(0)]
    pub replica_id: ReplicaId,
    #[n(1)]
    pub server_id: ServerId,
    /// It may hold another history, so only the operator discards it. Any other goes once the volume has three voters.
    #[n(2)]
    pub requires_discard: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Primary {
    #[n(0)]
    pub replica_id: ReplicaId,
    /// The boot that sent the winning seal report. No other boot may act as primary in this epoch.
    #[n(1)]
    pub boot_id: crate::BootId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ReplicaLocation {
    #[n(0)]
    pub replica_id: ReplicaId,
    #[n(1)]
    pub server_id: ServerId,
    /// `host:port` of the server.
    #[n(2)]
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Member {
    #[n(0)]
    pub location: ReplicaLocation,
    /// A member without a vote counts in the size of the set, but none of its replies count.
    #[n(1)]
    pub has_vote: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Learner {
    #[n(0)]
    pub location: ReplicaLocation,
    /// Set while the rebuild is admitted. A new epoch or a restart of the learner clears it.
    #[n(1)]
    pub session_id: Option<SessionId>,
    /// The backup that should send the base lane of the session, instead of the primary.
    #[n(2)]
    pub source: Option<ReplicaId>,
    /// Regions that failed a proof. The next session copies them in full.
    #[n(3)]
    pub recopy_regions: Option<std::ops::Range<u64>>,
    /// Whether it had a member's data when its last session was admitted. That data is never copied again if it differs.
    #[n(4)]
    pub was_member: bool,
    /// It had a vote at its eviction, and its server has not registered with an older or another disk since.
    #[cbor(n(5), skip_if = "crate::encoding::is_default")]
    pub is_disk_current: bool,
    /// It was evicted for silence, has the same disk and has had no session, so it may rejoin by following the log.
    #[n(6)]
    #[cbor(default, skip_if = "crate::encoding::is_default")]
    pub can_rejoin: bool,
}

impl Learner {
    pub fn new(location: ReplicaLocation) -> Self {
        Self {
            location,
            session_id: None,
            source: None,
            recopy_regions: None,
            was_member: false,
            is_disk_current: false,
            can_rejoin: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Attachment {
    #[n(0)]
    pub gateway_id: GatewayId,
    #[n(1)]
    pub generation: AttachmentGeneration,
}

/// A standby has become the holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Takeover {
    #[n(0)]
    pub standby_generation: AttachmentGeneration,
    #[n(1)]
    pub generation: AttachmentGeneration,
}

/// Limits on the guest's requests to one volume. `None`, or `null` in JSON, means unlimited.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema, Encode, Decode,
)]
#[serde(deny_unknown_fields)]
pub struct IoLimits {
    #[n(0)]
    pub max_iops: Option<u64>,
    /// The limit on reads and writes together.
    #[n(1)]
    pub max_bytes_per_second: Option<u64>,
    /// Lets the volume saturate its servers at the cost of its neighbors' latency. See `journal/fair-sharing.md`.
    #[serde(default)]
    #[n(2)]
    pub is_sharing_disabled: bool,
}

impl VolumeConfig {
    /// Returns the config of a volume before its first election.
    pub fn new(
        cluster_id: ClusterId,
        volume_id: VolumeId,
        name: String,
        size_bytes: u64,
        members: Vec<Member>,
    ) -> Self {
        Self {
            cluster_id,
            volume_id,
            lineage_id: crate::LineageId(volume_id.0),
            name: name.into(),
            size_bytes,
            pending_size_bytes: None,
            limits: IoLimits::default(),
            revision: Revision::default(),
            epoch: Epoch(1),
            config_version: ConfigVersion(1),
            primary: None,
            is_new: true,
            members,
            learners: Vec::new(),
            retained_replicas: Vec::new(),
            retiring_member: None,
            attachment: None,
            standby: None,
            takeover: None,
            recovery: None,
            snapshot_operation: None,
            readers: Vec::new(),
            origin: None,
            ancestor_ids: Vec::new(),
            sharing: Sharing::default(),
            has_failed_proof: false,
            is_multi_writer: false,
            has_rebuild_priority: false,
            writer: Default::default(),
            standby_writer: Default::default(),
            has_had_fence: false,
            timeline_id: crate::TimelineId::default(),
            has_unfinished_import: false,
            held_regions: crate::HeldRegions::default(),
            resolution: None,
            creation_unix_milliseconds: None,
            labels: Labels::new(),
            pool: Default::default(),
        }
    }

    pub fn get_timeline_position(&self) -> crate::TimelinePosition {
        crate::TimelinePosition { revision: self.revision, timeline_id: self.timeline_id }
    }

    /// Returns the member that is to send the base lane of `learner`.
    pub fn find_source_location(&self, learner: &Learner) -> Option<&ReplicaLocation> {
        let backup = learner.source.and_then(|replica_id| self.find_member(replica_id));
        backup.map(|member| &member.location).or_else(|| self.find_primary_location())
    }

    /// The size that a primary with this config has sequenced, and therefore accepts requests for.
    pub fn get_target_size_bytes(&self) -> u64 {
        self.pending_size_bytes.unwrap_or(self.size_bytes)
    }

    /// Returns the holder, then the standby.
    pub fn iter_attachments(&self) -> impl Iterator<Item = Attachment> + use<> {
        self.attachment.into_iter().chain(self.standby)
    }

    pub fn has_attachment(&self, attachment: Attachment) -> bool {
        self.iter_attachments().any(|current| current == attachment)
    }

    /// Returns the members, then the learners.
    pub fn iter_locations(&self) -> impl Iterator<Item = &ReplicaLocation> {
        let members = self.members.iter().map(|member| &member.location);
        members.chain(self.learners.iter().map(|learner| &learner.location))
    }

    /// The origin is cleared once no member inherits from it.
    pub fn is_flattening(&self) -> bool {
        self.sharing == Sharing::Flattened && self.origin.is_some()
    }

    pub fn get_max_member_count(&self) -> usize {
        REPLICA_COUNT + usize::from(self.retiring_member.is_some())
    }

    pub fn find_member(&self, replica_id: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.location.replica_id == replica_id)
    }

    pub fn find_learner(&self, replica_id: ReplicaId) -> Option<&Learner> {
        self.learners.iter().find(|learner| learner.location.replica_id == replica_id)
    }

    pub fn find_primary_location(&self) -> Option<&ReplicaLocation> {
        self.find_member(self.primary?.replica_id).map(|member| &member.location)
    }

    pub fn has_unresolved_divergence(&self) -> bool {
        self.held_regions.has_divergence() && self.resolution.is_none()
    }

    /// Returns whether the operator has chosen the content of `replica_id`, which then serves the divergent regions.
    pub fn is_replica_chosen(&self, replica_id: ReplicaId) -> bool {
        self.resolution.as_ref().is_some_and(|resolution| resolution.kept_ids.contains(&replica_id))
    }

    /// Returns whether the operator has chosen other content than that of `replica_id`.
    pub fn is_replica_rejected(&self, replica_id: ReplicaId) -> bool {
        self.resolution.is_some() && !self.is_replica_chosen(replica_id)
    }

    /// Yields the ranges that forbid `replica_id` to serve some of `blocks`.
    pub fn iter_blocking_ranges(
        &self,
        replica_id: ReplicaId,
        blocks: &std::ops::Range<u64>,
    ) -> impl Iterator<Item = &crate::HeldRange> {
        self.held_regions.iter_ranges().filter(move |range| {
            range.overlaps_blocks(blocks) && !(range.is_divergence() && self.is_replica_chosen(replica_id))
        })
    }

    /// The XOR of this value over a server's configs shows whether the server has missed an update.
    pub fn compute_fingerprint(&self) -> u64 {
        let hash = blake3::hash([self.volume_id.0.to_le_bytes(), self.revision.0.to_le_bytes()].as_flattened());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes"))
    }
}

/// A pattern of a grant is a volume name, or a prefix followed by `*`.
pub fn matches_volume_pattern(pattern: &str, volume_name: &str) -> bool {
    pattern.strip_suffix('*').map_or(pattern == volume_name, |prefix| volume_name.starts_with(prefix))
}

/// Rebuild limits that servers apply. Operators can change them while the cluster runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct RebuildSettings {
    /// Upper bound on the base-lane bytes that one server sends per second.
    #[n(0)]
    pub max_bytes_per_second: Option<u64>,
    /// Whether base lanes yield to guests.
    #[n(1)]
    pub is_pacing_enabled: bool,
    /// Whether log lanes omit overwritten payloads.
    #[n(2)]
    pub is_coalescing_enabled: bool,
    /// Whether all members may send parts of a base image.
    #[n(3)]
    pub is_source_balancing_enabled: bool,
    /// Whether the server has retained items, which the controllers purge if its disk is full.
    #[n(4)]
    pub has_retained_items: bool,
    /// Per direction. `None` means the speed of the server's NIC over `host_server_count`.
    #[n(10)]
    pub link_bytes_per_second: Option<u64>,
    /// The online servers on this server's host.
    #[cbor(n(11), default)]
    pub host_server_count: u32,
    /// Whether the network itself makes base lanes yield to guests.
    #[cbor(n(12), default)]
    pub has_priority_queues: bool,
    /// Only for release 0.3.1, which neither sends nor reads the `cluster_version` of [`crate::ControlCommand::HeartbeatReply`].
    #[cbor(n(13), default)]
    pub is_version_7_enabled: bool,
}

impl Default for RebuildSettings {
    fn default() -> Self {
        Self {
            max_bytes_per_second: None,
            is_pacing_enabled: true,
            is_coalescing_enabled: true,
            is_source_balancing_enabled: true,
            has_retained_items: false,
            link_bytes_per_second: None,
            host_server_count: 1,
            has_priority_queues: false,
            is_version_7_enabled: false,
        }
    }
}
