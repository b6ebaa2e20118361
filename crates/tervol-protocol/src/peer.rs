//! Messages between the replicas of a volume.

use std::ops::Range;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{
    BlockVersions, Digest, EpochHistory, Lsn, Position, Record, ReplicaId, Session, VolumeId, VolumeState, Watermark,
};

/// `replica_id` and `session` name the follower in both directions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fenced<Body> {
    pub volume_id: VolumeId,
    pub replica_id: ReplicaId,
    pub session: Session,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PrimaryMessage {
    /// Asks a backup to truncate what diverges from the new primary's log. `history` holds the first retained
    /// position of each epoch.
    MatchLog {
        history: EpochHistory,
        last_lsn: Lsn,
    },
    /// Also the heartbeat and the read probe.
    Append(Append),
    StartRebuild(StartRebuild),
    /// To a backup, repeatedly: send the base lane of a learner's session.
    ServeBase(Box<BaseAssignment>),
    /// To that backup: its lane has ended. If this is lost, the assignment expires.
    StopBase {
        session: Session,
        lane_id: u64,
    },
    /// Base lane, from the primary or the assigned backup. Replies go to the sender.
    BaseChunk {
        sequence: u64,
        versions: BlockVersions,
        flow: ChunkFlow,
    },
    /// The digests of all regions before `end_region` matched.
    Verified {
        end_region: u64,
    },
    /// The learner has written the base image of the regions in `ranges`: about `copied_count` of `total_count` allocated ones.
    Copied {
        ranges: Vec<Range<u64>>,
        copied_count: u64,
        total_count: u64,
    },
    /// The barrier digests matched. The learner makes that durable and replies `RebuildCompleted`.
    CompleteRebuild,
    /// To a backup, for a guest read that is late on the primary's disk. Answered by `HedgedBlocks`, or not at all.
    HedgedRead(HedgedRead),
    /// To a backup, until the config covers the ranges. It stores them in its header.
    HoldRegions(crate::HeldRegions),
    /// From a damaged primary to a learner without a session. It applies its committed records, so that it can serve repairs.
    CommitLog {
        history: EpochHistory,
        commit_lsn: Lsn,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HedgedRead {
    /// Unique within the epoch.
    pub read_id: u64,
    pub blocks: Range<u64>,
    /// The backup must have applied this LSN.
    pub commit_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Append {
    /// The LSN before `records`.
    pub previous_lsn: Lsn,
    pub records: Vec<Arc<Record>>,
    pub commit_lsn: Lsn,
    /// Every backup holds the log through this LSN, so none needs to retain it for another.
    pub released_lsn: Lsn,
    /// What the follower has acknowledged. A follower with less was rolled back.
    pub acknowledged_lsn: Lsn,
    /// Incremented at each retransmission, so that one gap causes one retransmission.
    pub round: u64,
    pub probe_sequence: u64,
    pub is_reply_requested: bool,
    /// The follower is a member that has been absent, and counts in no commit until it has the whole log.
    #[serde(with = "crate::wire::field_since_v8")]
    pub is_replay: bool,
    /// `None` from a primary of a release before 0.4.0.
    #[serde(with = "crate::wire::field_since_v8")]
    pub confirmation: Option<Confirmation>,
}

/// What a restarted follower needs for [`crate::SealReport::is_confirmed`]. An append from before its restart, or from before the
/// arrival of its last boot's acknowledgments, says nothing about the records that it has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmation {
    /// From the follower's last acknowledgment. `None` before the first.
    pub boot_id: Option<crate::BootId>,
    /// The primary's last LSN when it learned `boot_id`. No earlier boot can have acknowledged a later record.
    pub required_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StartRebuild {
    pub base: Position,
    pub state: VolumeState,
    /// True if no record after `base` was committed when the session started.
    pub is_base_current: bool,
    pub history: EpochHistory,
    pub recopy_regions: Option<Range<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FollowerMessage {
    Acknowledge(Acknowledgment),
    /// An append of `round` did not follow `last_lsn`.
    Gap {
        round: u64,
        last_lsn: Lsn,
    },
    /// The follower is alive, but only a rebuild can bring it up to date.
    RebuildRequired,
    /// Refuses `StartRebuild`: the learner could vote and has applied this record, which the primary's history lacks.
    CommittedRecordMissing(Position),
    /// Refuses `StartRebuild`: for any other reason, the history does not confirm the learner's log, which ends here.
    LogUnconfirmed(Position),
    /// Refuses `StartRebuild`: the reset would discard the files of a quarantined replica.
    Quarantined,
    /// The follower has no state for this rebuild session.
    SessionUnknown,
    /// With the watermarks of its [`crate::Coverage`].
    RebuildStarted {
        verified_watermarks: Vec<Watermark>,
        copied_watermarks: Vec<Watermark>,
        is_suspect: bool,
        is_old_data_trusted: bool,
    },
    /// Cumulative. It does not wait for the disk.
    BaseChunkReceived(ChunkReceipt),
    /// These chunks are merged and written. Before cluster version 8, an empty range encodes a [`QuotaDelay`].
    BaseChunkWritten {
        sequences: Range<u64>,
        is_cpu_saturated: bool,
    },
    /// The answer to the digest record at `lsn`; `None` if a block in its scope is damaged.
    Digest {
        lsn: Lsn,
        digest: Option<Digest>,
        /// Replaces `digest` for [`crate::DigestScope::Blocks`].
        blocks: Vec<crate::BlockDigest>,
    },
    RebuildCompleted,
    /// From the backup that serves the base lane of `session`; `None` if it cannot continue.
    BaseProgress {
        session: Session,
        lane_id: u64,
        progress: Option<BaseProgress>,
    },
    /// The blocks as of `applied_lsn`.
    HedgedBlocks {
        read_id: u64,
        applied_lsn: Lsn,
        payload: crate::Payload,
    },
    /// Refuses `StartRebuild`: the learner has versions from before [`crate::SnapshotCatalog::get_gap_closure_lsn`].
    GapClosureMissed,
    /// Refuses a `StartRebuild` whose base is not current: the learner has applied this later record, so it is committed.
    /// Needs cluster version 8.
    #[serde(with = "crate::wire::variant_since_v8")]
    BaseOutdated(Position),
    /// Needs cluster version 8. Use [`QuotaDelay::create_message`] and [`FollowerMessage::find_quota_delay`].
    #[serde(with = "crate::wire::variant_since_v8")]
    QuotaDelay(QuotaDelay),
}

/// A disk quota delays the learner, so neither its lanes nor its session may time out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QuotaDelay {
    /// The recipient's oldest chunk that waits for the quota. An earlier one without a reply is lost.
    pub oldest_sequence: Option<u64>,
}

impl QuotaDelay {
    pub fn create_message(self, cluster_version: crate::ClusterVersion) -> FollowerMessage {
        if cluster_version >= crate::ClusterVersion::V8 {
            return FollowerMessage::QuotaDelay(self);
        }
        let sequence = self.oldest_sequence.unwrap_or(u64::MAX);
        FollowerMessage::BaseChunkWritten { sequences: sequence..sequence, is_cpu_saturated: false }
    }
}

impl FollowerMessage {
    /// Decodes the result of [`QuotaDelay::create_message`] for any cluster version.
    pub fn find_quota_delay(&self) -> Option<QuotaDelay> {
        match self {
            Self::QuotaDelay(delay) => Some(*delay),
            Self::BaseChunkWritten { sequences, .. } if sequences.is_empty() => {
                Some(QuotaDelay { oldest_sequence: Some(sequences.start).filter(|sequence| *sequence != u64::MAX) })
            }
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acknowledgment {
    /// Cumulative.
    pub durable_lsn: Lsn,
    pub probe_sequence: u64,
    pub is_disk_full: bool,
    /// Partial trims have taken their share of the reserve of the follower's full disk.
    pub is_trim_reserve_exhausted: bool,
    /// The WAL has no room for trims until the disk has free space.
    pub is_wal_exhausted: bool,
    /// A purge of retained items may soon free space on the full disk.
    pub is_purge_expected: bool,
    /// The receive window: how much of the log the follower can hold, whether unacknowledged or kept for another member.
    pub window_bytes: u64,
    /// Increases while the follower computes a digest or reads ahead. 0 if it computes none, and has nothing to read ahead.
    pub digest_step_count: u64,
    /// The number of base lanes that the follower's server sends.
    pub base_lane_count: u64,
    /// The base lanes must wait for the learner's checkpoint.
    pub is_copy_paused: bool,
    /// The regions in which a version may have only a CRC32C. Zero outside the conversion of the volume.
    pub unconverted_region_count: u64,
    /// The follower's process, which a [`crate::PinnedBackup`] names. `None` from a follower of release 0.3.1.
    #[serde(with = "crate::wire::field_since_v8")]
    pub boot_id: Option<crate::BootId>,
    /// See [`crate::VerificationReport`]. `None` from a follower of release 0.3.1.
    #[serde(with = "crate::wire::field_since_v8")]
    pub is_verified: Option<bool>,
    /// Of the follower's config of the volume. `None` from a follower of release 0.3.1.
    #[serde(with = "crate::wire::field_since_v8")]
    pub config_revision: Option<crate::Revision>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BaseAssignment {
    pub session: Session,
    pub image: BaseImage,
    /// Unique within `session`.
    pub lane_id: u64,
    /// The lane's regions that the learner has yet to write, ascending. A later assignment adds only later regions.
    pub ranges: Vec<Range<u64>>,
    pub limits: BaseLimits,
}

/// The regions of one base chunk. Below `ClusterVersion::V8`, it has only one.
pub const MAX_CHUNK_REGION_COUNT: usize = 64;

/// What flow control needs to know about a chunk. No promise depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkFlow {
    /// The lane does not yield to guests.
    pub is_urgent: bool,
    /// The learner writes this chunk at once, because no chunk continues it, or because the lane is slow.
    pub is_last_of_read: bool,
}

/// Lets the base lane send another chunk. The learner delays it while its link is busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkReceipt {
    pub sequence: u64,
    /// The time for which the learner delayed the receipt.
    pub delay_microseconds: u64,
    pub has_guest_traffic: bool,
    /// The servers from which the learner's shard is receiving chunks. Zero if it is unknown.
    #[serde(with = "crate::wire::field_since_v8")]
    pub path_count: u32,
    /// The round trip that the learner's guests have without a rebuild. Zero if it is unknown.
    #[serde(with = "crate::wire::field_since_v8")]
    pub reference_microseconds: u32,
    /// What a rebuild may add to each queue of those guests. It is valid with `reference_microseconds`.
    #[serde(with = "crate::wire::field_since_v8")]
    pub tolerated_microseconds: u32,
}

/// What a base lane has recently waited for most.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
    derive_more::Display,
    Encode,
    Decode,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Bottleneck {
    #[default]
    #[n(0)]
    SourceDisk,
    /// The capacity that guests leave between the source and the target.
    #[n(1)]
    Network,
    #[n(2)]
    TargetDisk,
    /// The digests, which read the disks of the primary and the target.
    #[n(3)]
    Proof,
    /// The guest's own writes to the target.
    #[n(4)]
    LogLane,
    /// The operator's limit.
    #[n(5)]
    RateLimit,
    /// A thread of the source nearly always runs or waits for a core, or the source is at its CPU quota.
    #[n(6)]
    SourceCpu,
    #[n(7)]
    TargetCpu,
}

/// The blocks with `watermark < stamp <= base_lsn`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BaseImage {
    pub base_lsn: Lsn,
    pub watermarks: Vec<Watermark>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BaseProgress {
    /// The lane has started to read all of its regions before this one.
    pub read_region: u64,
    /// The learner has written all of the lane's regions before this one.
    pub copied_region: u64,
    pub sent_region_count: u64,
    pub written_bytes: u64,
    pub window_bytes: u64,
    pub bottleneck: Bottleneck,
}

/// What the base lane must know about the log lane and the learner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BaseLimits {
    pub is_log_lane_congested: bool,
    /// The copy has had less than its share of the link, and no longer yields to the log lane.
    pub is_overdue: bool,
    /// Guest I/O waits for this rebuild, or the operator has given it priority.
    pub is_urgent: bool,
    /// See [`Acknowledgment::is_copy_paused`].
    pub is_paused: bool,
}

/// Repair copies only committed, stamped blocks under the merge rule, so it needs no session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepairMessage {
    /// `blocks` lies within one region.
    Request { volume_id: VolumeId, blocks: Range<u64> },
    /// `current_lsn` is the LSN as of which `versions` are the newest. A learner or a suspect replica knows none.
    /// `replica_id` is the sender: after a forced recovery, its server may still hold a replica of the lost history.
    Reply {
        volume_id: VolumeId,
        replica_id: ReplicaId,
        blocks: Range<u64>,
        /// `versions` hold all live versions of the blocks before this one. `blocks.start` is a refusal.
        end_block: u64,
        current_lsn: Option<Lsn>,
        /// From the sender's watermark of the region to its applied LSN. `None` if it may lack older versions.
        known_lsns: Option<std::ops::RangeInclusive<Lsn>>,
        versions: BlockVersions,
    },
}
