//! Desired state, as the controllers publish it.

mod disputes;
mod snapshots;

use serde::{Deserialize, Serialize};

pub use self::disputes::*;
pub use self::snapshots::*;
use crate::protocol::{
    AttachmentGeneration, ClusterId, ConfigVersion, Epoch, GatewayId, ReplicaId, Revision, ServerId, SessionId,
    VolumeId,
};

pub(crate) const REPLICA_COUNT: usize = 3;
/// Precedes the retention ID in the config name of a deleted volume. No valid name contains it.
pub(crate) const DELETED_NAME_SEPARATOR: char = '~';

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VolumeConfig {
    pub cluster_id: ClusterId,
    pub volume_id: VolumeId,
    pub name: String,
    /// The size that gateways use. Every primary of this or a later epoch knows it.
    pub size_bytes: u64,
    /// A greater size that the primary has yet to save.
    pub pending_size_bytes: Option<u64>,
    pub limits: IoLimits,
    /// The revision of the last change to any field. Receivers ignore a config older than the one they hold.
    pub revision: Revision,
    pub epoch: Epoch,
    pub config_version: ConfigVersion,
    /// `None` during an election: each member then seals `epoch` and sends [`crate::protocol::SealReport`].
    pub primary: Option<Primary>,
    /// True until the first election ends. Only then may a member be created empty.
    pub is_new: bool,
    /// The in-sync set.
    pub members: Vec<Member>,
    pub learners: Vec<Learner>,
    /// The member that a planned move replaces. The set grows to four, and this member then leaves it.
    pub retiring_member: Option<ReplicaId>,
    pub attachment: Option<Attachment>,
    /// The destination gateway of a handoff. Its streams only read, and fence no one.
    pub standby: Option<Attachment>,
    /// The last one. It outlasts later handoffs, because its gateway may learn of it late.
    pub takeover: Option<Takeover>,
    pub recovery: Option<crate::protocol::ForcedRecovery>,
    pub snapshot_operation: Option<SnapshotOperation>,
    /// The gateways that may read snapshots: the last ones that asked while they had a grant.
    pub readers: Vec<GatewayId>,
    /// Where a new replica of a clone can start from. The origin may have been deleted since.
    pub origin: Option<CloneOrigin>,
    /// The snapshots from which the origin descends through cloning, oldest first.
    #[serde(default)]
    pub ancestor_ids: Vec<crate::protocol::SnapshotId>,
    #[serde(default)]
    pub sharing: Sharing,
    /// From a digest mismatch until the next promotion. The shared copy may be the damaged part, so no learner inherits one.
    #[serde(default)]
    pub has_failed_proof: bool,
    /// Whether several clients of the holding gateway may write at once.
    #[serde(default)]
    pub is_multi_writer: bool,
    /// Whether the volume's rebuilds start first and do not yield to guests.
    #[serde(default)]
    pub has_rebuild_priority: bool,
    /// The client that may write through the gateway of `attachment`. It keeps that right if the gateway restarts.
    #[serde(default)]
    pub writer: Option<crate::protocol::WriterRecord>,
    /// Like `writer`, for the standby.
    #[serde(default)]
    pub standby_writer: Option<crate::protocol::WriterRecord>,
    /// The timeline that has allocated `revision`.
    #[serde(default)]
    pub timeline_id: crate::protocol::TimelineId,
    /// Replicas only store it, for a controller recovery.
    #[serde(default)]
    pub has_unfinished_import: bool,
    #[serde(default)]
    pub disputes: Vec<Dispute>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Primary {
    pub replica_id: ReplicaId,
    /// The boot that sent the winning seal report. No other boot may act as primary in this epoch.
    pub boot_id: crate::protocol::BootId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaLocation {
    pub replica_id: ReplicaId,
    pub server_id: ServerId,
    /// `host:port` of the server.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub location: ReplicaLocation,
    /// A member without a vote counts in the size of the set, but none of its replies count.
    pub has_vote: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Learner {
    pub location: ReplicaLocation,
    /// Set while the rebuild is admitted. A new epoch or a restart of the learner clears it.
    pub session_id: Option<SessionId>,
    /// The backup that should send the base lane of the session, instead of the primary.
    pub source: Option<ReplicaId>,
    /// Regions that failed a proof. The next session copies them in full.
    pub recopy_regions: Option<std::ops::Range<u64>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachment {
    pub gateway_id: GatewayId,
    pub generation: AttachmentGeneration,
}

/// A standby has become the holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Takeover {
    pub standby_generation: AttachmentGeneration,
    pub generation: AttachmentGeneration,
}

/// Limits on the guest's requests to one volume. `None`, or `null` in JSON, means unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IoLimits {
    pub max_iops: Option<u64>,
    /// The limit on reads and writes together.
    pub max_bytes_per_second: Option<u64>,
    /// Lets the volume saturate its servers at the cost of its neighbors' latency. See `journal/fair-sharing.md`.
    #[serde(default)]
    pub is_sharing_disabled: bool,
}

impl VolumeConfig {
    /// Returns the config of a volume before its first election.
    pub(crate) fn new(
        cluster_id: ClusterId,
        volume_id: VolumeId,
        name: String,
        size_bytes: u64,
        members: Vec<Member>,
    ) -> Self {
        Self {
            cluster_id,
            volume_id,
            name,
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
            writer: None,
            standby_writer: None,
            timeline_id: crate::protocol::TimelineId::default(),
            has_unfinished_import: false,
            disputes: Vec::new(),
        }
    }

    /// Returns the member that is to send the base lane of `learner`.
    pub(crate) fn find_source_location(&self, learner: &Learner) -> Option<&ReplicaLocation> {
        let backup = learner.source.and_then(|replica_id| self.find_member(replica_id));
        backup.map(|member| &member.location).or_else(|| self.find_primary_location())
    }

    /// The size that a primary with this config has sequenced, and therefore accepts requests for.
    pub(crate) fn get_target_size_bytes(&self) -> u64 {
        self.pending_size_bytes.unwrap_or(self.size_bytes)
    }

    /// Returns the holder, then the standby.
    pub(crate) fn iter_attachments(&self) -> impl Iterator<Item = Attachment> + use<> {
        self.attachment.into_iter().chain(self.standby)
    }

    pub(crate) fn find_writer_record(&self, gateway_id: GatewayId) -> Option<&crate::protocol::WriterRecord> {
        let records = [(self.attachment, &self.writer), (self.standby, &self.standby_writer)];
        records
            .into_iter()
            .find(|(attachment, _)| attachment.is_some_and(|own| own.gateway_id == gateway_id))?
            .1
            .as_ref()
    }

    pub(crate) fn has_attachment(&self, attachment: Attachment) -> bool {
        self.iter_attachments().any(|current| current == attachment)
    }

    /// Returns the members, then the learners.
    pub(crate) fn iter_locations(&self) -> impl Iterator<Item = &ReplicaLocation> {
        let members = self.members.iter().map(|member| &member.location);
        members.chain(self.learners.iter().map(|learner| &learner.location))
    }

    /// The origin is cleared once no member inherits from it.
    pub(crate) fn is_flattening(&self) -> bool {
        self.sharing == Sharing::Flattened && self.origin.is_some()
    }

    pub(crate) fn get_max_member_count(&self) -> usize {
        REPLICA_COUNT + usize::from(self.retiring_member.is_some())
    }

    pub(crate) fn find_member(&self, replica_id: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.location.replica_id == replica_id)
    }

    pub(crate) fn find_learner(&self, replica_id: ReplicaId) -> Option<&Learner> {
        self.learners.iter().find(|learner| learner.location.replica_id == replica_id)
    }

    pub(crate) fn find_primary_location(&self) -> Option<&ReplicaLocation> {
        self.find_member(self.primary?.replica_id).map(|member| &member.location)
    }

    /// The XOR of this value over a server's configs shows whether the server has missed an update.
    pub(crate) fn compute_fingerprint(&self) -> u64 {
        let hash = blake3::hash([self.volume_id.0.to_le_bytes(), self.revision.0.to_le_bytes()].as_flattened());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes"))
    }
}

pub(crate) fn parse_retention_id(config_name: &str) -> Option<u64> {
    config_name.split_once(DELETED_NAME_SEPARATOR)?.1.parse().ok()
}

/// A pattern of a grant is a volume name, or a prefix followed by `*`.
pub(crate) fn matches_volume_pattern(pattern: &str, volume_name: &str) -> bool {
    pattern.strip_suffix('*').map_or(pattern == volume_name, |prefix| volume_name.starts_with(prefix))
}
