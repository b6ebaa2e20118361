//! Mirrors: groups of volumes that a process copies to a second cluster. Each of the two clusters has a record of the mirror.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::VolumeId;
use utoipa::ToSchema;

/// A mirror is late once its lag exceeds two intervals by this many seconds.
pub const MIRROR_LAG_MARGIN_SECONDS: u64 = 60;
pub const MAX_MIRROR_TEXT_BYTES: usize = 1024;

/// Returns the prefix of the snapshots that a mirror creates and deletes by itself.
pub fn format_round_prefix(mirror_id: u64) -> String {
    format!("mirror-{:08x}-", mirror_id as u32)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum MirrorRole {
    /// The volumes accept writers, and the peer copies them.
    #[n(0)]
    Source,
    /// The volumes refuse writers, and may have writes that the peer lacks.
    #[n(1)]
    Demoting,
    /// The volumes refuse writers, and the peer has all their writes.
    #[n(2)]
    Demoted,
    /// The volumes accept only the writes of a round.
    #[n(3)]
    Standby,
    /// The volumes return to the last complete round.
    #[n(4)]
    Promoting,
    /// The volumes accept writers, and the peer does not copy them.
    #[n(5)]
    Promoted,
}

impl MirrorRole {
    pub fn accepts_writers(self) -> bool {
        matches!(self, Self::Source | Self::Promoted)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct MirrorSettings {
    /// The absolute path of the other cluster's client configuration, on the machine that runs the commands.
    #[n(0)]
    pub peer_config: String,
    #[n(1)]
    pub interval_seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct RoundSnapshot {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub snapshot_id: u64,
    #[n(2)]
    pub content_id: u64,
}

/// One snapshot group, which both clusters have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct MirrorRound {
    /// Increases with each complete round.
    #[n(0)]
    pub number: u64,
    #[n(1)]
    pub snapshot_name: String,
    #[n(2)]
    pub copied_bytes: u64,
    /// In the order of the mirror's volumes.
    #[n(3)]
    pub snapshots: Vec<RoundSnapshot>,
    #[n(4)]
    pub peer_snapshots: Vec<RoundSnapshot>,
}

impl MirrorRound {
    /// Returns the round as the peer records it.
    pub fn swap_sides(self) -> Self {
        Self { snapshots: self.peer_snapshots, peer_snapshots: self.snapshots, ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MirrorStatus {
    pub name: String,
    /// Equal in both clusters.
    pub mirror_id: u64,
    /// Each promotion increments it, and a reversal copies it to the peer. The side with the greater value has the current data.
    pub generation: u64,
    /// Changes with the role, and with the start and the end of a round.
    pub revision: u64,
    pub role: MirrorRole,
    /// The peer was promoted without this side's last writes.
    pub is_split: bool,
    /// Whether this side's last promotion was forced.
    pub is_forced: bool,
    /// In decimal digits.
    pub peer_cluster_id: String,
    pub settings: MirrorSettings,
    pub volumes: Vec<MirroredVolume>,
    /// The last complete round.
    pub round: Option<MirrorRound>,
    /// When the source took the snapshots of `round`, by this cluster's clock. Without a round, when the mirror was added.
    pub round_unix_milliseconds: u64,
    /// The time since `round_unix_milliseconds`.
    pub lag_seconds: f64,
    /// Whether `lag_seconds` exceeds two intervals by 60. False after a promotion or a split.
    pub is_late: bool,
    /// Set while a round is open: the time since its process has last renewed it.
    pub open_round_idle_seconds: Option<f64>,
    /// Why the last round has failed.
    pub failure: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MirroredVolume {
    pub volume_id: VolumeId,
    /// `null` if a controller recovery has not reconstructed the volume.
    pub name: Option<String>,
    pub size_bytes: u64,
    /// Whether an import or a forced recovery keeps clients off the volume, although the role accepts them.
    pub is_incomplete: bool,
    /// Whether the volume has its snapshot of `round` unchanged. Otherwise the next round copies all its data.
    pub has_round_snapshot: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MirrorPage {
    /// In decimal digits.
    pub cluster_id: String,
    pub mirrors: Vec<MirrorStatus>,
    pub next_after: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MirrorSummary {
    pub mirror_count: usize,
    /// Of the mirrors that are neither promoted nor split.
    pub max_lag_seconds: u64,
    pub late_mirror_count: usize,
    /// The first 200 of their names.
    pub late_mirrors: Vec<String>,
    pub split_mirror_count: usize,
    /// The first 200 of their names.
    pub split_mirrors: Vec<String>,
}

/// One transition of a mirror's record. It is refused unless the record has `mirror_id` and `generation`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct MirrorRequest {
    #[n(0)]
    pub mirror_id: u64,
    #[n(1)]
    pub generation: u64,
    /// The record must have it too, for `start_round`, `demote`, `confirm_demotion`, `resume`, `reverse`, `remove`
    /// and an unforced `start_promotion`.
    #[n(2)]
    pub revision: u64,
    #[n(3)]
    pub step: MirrorStep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum MirrorStep {
    /// Creates a source, or with `import_token` a standby, whose volumes must have been created with that token.
    #[n(0)]
    Create {
        #[n(0)]
        volume_ids: Vec<VolumeId>,
        #[n(1)]
        import_token: Option<u64>,
        #[n(2)]
        peer_cluster_id: String,
        #[n(3)]
        settings: MirrorSettings,
    },
    #[n(1)]
    Configure(#[n(0)] MirrorSettings),
    /// Ends any open round, returns a standby to its last complete one, and grows its volumes. They then admit the lock
    /// `import_token`, and the snapshot `snapshot_name`.
    #[n(2)]
    StartRound {
        #[n(0)]
        import_token: u64,
        #[n(1)]
        snapshot_name: String,
        #[n(2)]
        size_bytes: Vec<u64>,
    },
    #[n(3)]
    RenewRound {
        #[n(0)]
        import_token: u64,
    },
    /// Makes `round` the last complete one. `age_milliseconds` is the time since the source's snapshots.
    #[n(4)]
    CommitRound {
        #[n(0)]
        import_token: u64,
        #[n(1)]
        round: MirrorRound,
        #[n(2)]
        age_milliseconds: u64,
    },
    /// Stores `message`, and ends the round of `import_token` if that is open.
    #[n(5)]
    RecordFailure {
        #[n(0)]
        import_token: u64,
        #[n(1)]
        message: String,
    },
    /// Tells a source of a round that its standby has committed.
    #[n(6)]
    RecordRound {
        #[n(0)]
        round: MirrorRound,
        #[n(1)]
        age_milliseconds: u64,
    },
    /// Tells a source that its standby was promoted.
    #[n(7)]
    RecordSplit,
    /// Makes a source refuse writers. No volume may be attached.
    #[n(8)]
    Demote,
    /// The standby has committed a round that started after `demote`.
    #[n(9)]
    ConfirmDemotion,
    /// Undoes `demote`. After `confirm_demotion` or a split, it needs `is_forced`.
    #[n(10)]
    Resume {
        #[n(0)]
        is_forced: bool,
    },
    /// Ends all rounds of a standby for good, and returns it to the last complete one.
    #[n(11)]
    StartPromotion {
        #[n(0)]
        import_token: u64,
        #[n(1)]
        is_forced: bool,
    },
    #[n(12)]
    FinishPromotion,
    /// Makes a former source the standby of its promoted peer, whose last round is `round`. Unless the role is `demoted`,
    /// each volume must have the snapshot `before-reverse-REVISION`.
    #[n(13)]
    Reverse {
        #[n(0)]
        peer_generation: u64,
        #[n(1)]
        round: MirrorRound,
        #[n(2)]
        age_milliseconds: u64,
    },
    #[n(14)]
    Remove,
}

impl MirrorStep {
    pub fn is_part_of_round(&self) -> bool {
        matches!(
            self,
            Self::StartRound { .. }
                | Self::RenewRound { .. }
                | Self::CommitRound { .. }
                | Self::RecordFailure { .. }
                | Self::RecordRound { .. }
        )
    }
}

/// `revision` is that of the record in the role `demoting`.
pub fn format_kept_snapshot_name(revision: u64) -> String {
    format!("before-reverse-{revision}")
}

/// Names the standby's snapshots that keep `round` after the source has lost it.
pub fn format_lost_round_name(round: &MirrorRound) -> String {
    format!("before-full-copy-{}", round.snapshots.first().map_or(0, |snapshot| snapshot.snapshot_id))
}

/// The mirror that a volume belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeMirrorStatus {
    pub name: String,
    pub role: MirrorRole,
}
