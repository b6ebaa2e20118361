//! Log records and the durable state of a replica. These types are part of the disk format.

mod validation;

use std::ops::Range;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{
    AttachmentGeneration, BLOCK_BYTES, ChecksumPhase, END_REGION, Epoch, LineageId, Lsn, Payload, Position, ReplicaId,
    Session, SessionId, Snapshot, SnapshotCatalog, SnapshotId, SnapshotRef, VolumeId,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub position: Position,
    pub body: RecordBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecordBody {
    /// The first record of an epoch. Earlier records commit only through it.
    EpochStart,
    /// Whole blocks.
    Write { first_block: u64, payload: Payload },
    /// Tombstones for ascending, disjoint block ranges.
    Trim { blocks: Vec<Range<u64>> },
    /// Fences every gateway with a lower generation.
    Attach { generation: AttachmentGeneration },
    /// Grows the volume.
    Resize { size_bytes: u64 },
    /// Asks for a digest of the state at exactly this record.
    Digest { audience: DigestAudience, scope: DigestScope },
    /// On a log lane only: a write that a later committed record overwrites.
    Omitted,
    /// Has no effect if `id` exists, or unless [`SnapshotCatalog::can_create_snapshot`].
    CreateSnapshot { id: SnapshotId },
    /// Has no effect if `id` does not exist.
    DeleteSnapshot { id: SnapshotRef },
    /// Gives the head the content of a snapshot, and keeps its size and all snapshots. No effect if `id` does not
    /// exist.
    Rollback { id: SnapshotId },
    /// Advances the conversion of a migrated volume.
    SetChecksumPhase(ChecksumPhase),
    /// Joins the successive intervals of each layer. No record after `known_lsn` has left a gap. Needs cluster version 7.
    CloseGaps { known_lsn: Lsn },
    /// Sets [`SnapshotCatalog::frees_shadowed_versions`]. Needs cluster version 7.
    FreeShadowedVersions,
    /// Every later commit and read probe of this epoch needs the named backup, until it has acknowledged the next such record
    /// or has left the config. `None` only releases it. Needs cluster version 8.
    #[serde(with = "crate::wire::variant_since_v8")]
    PinBackup(Option<PinnedBackup>),
}

/// A pin applies to one process and session, because a restart or a reset may lose records that the backup has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PinnedBackup {
    pub replica_id: ReplicaId,
    pub session_id: SessionId,
    pub boot_id: crate::BootId,
}

/// The followers that answer a digest record, in addition to the primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DigestAudience {
    Learner(SessionId),
    Members,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DigestScope {
    /// Index, stamp and checksum of every version, in each of `regions` that has one stamped after `watermark`.
    Content { regions: Range<u64>, watermark: Lsn },
    /// The [`VolumeState`], and index, stamp and checksum of every stamped block. A replica keeps hashes of its table,
    /// and reads only the regions that have changed since they were merged into it.
    Barrier,
    /// The same digest, computed from every table page.
    TableScan,
    /// One [`crate::BlockDigest`] per block index of a region, combined over all of `regions`. Damage does not fail it.
    Blocks { regions: Range<u64> },
}

/// The data that a replica reads from its disk and verifies, before it answers a digest record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadBack {
    None,
    /// The versions that are stamped after the watermark of a [`DigestScope::Content`].
    NewVersions,
    /// At the barrier, also a few blocks from all over the replica.
    NewVersionsAndSample,
    /// Also the older versions, from `first_region` on.
    AllVersions {
        first_region: u64,
        /// The versions that an earlier job of the same session has read.
        skipped: crate::Watermark,
    },
}

impl ReadBack {
    pub const ALL_VERSIONS: Self =
        Self::AllVersions { first_region: 0, skipped: crate::Watermark { end_region: 0, lsn: Lsn(0) } };

    /// `watermark` is that of the [`DigestScope::Content`].
    pub fn covers_version(self, region: u64, stamp: Lsn, watermark: Lsn) -> bool {
        match self {
            Self::None => false,
            Self::AllVersions { skipped, .. } if region < skipped.end_region && stamp <= skipped.lsn => false,
            _ => stamp > watermark || self.covers_old_versions(region),
        }
    }

    pub fn covers_old_versions(self, region: u64) -> bool {
        matches!(self, Self::AllVersions { first_region, .. } if region >= first_region)
    }
}

impl Record {
    /// Approximate memory use, which windows and retention budgets count.
    pub fn get_size_bytes(&self) -> u64 {
        const OVERHEAD_BYTES: usize = 64;
        let body_bytes = match &self.body {
            RecordBody::Write { payload, .. } => payload.data.len(),
            RecordBody::Trim { blocks } => size_of_val(blocks.as_slice()),
            _ => 0,
        };
        (OVERHEAD_BYTES + body_bytes) as u64
    }

    /// Returns false for a write whose payload does not match its checksums in a volume with `lineage_id`.
    pub fn has_valid_checksums(&self, lineage_id: LineageId) -> bool {
        let RecordBody::Write { first_block, payload } = &self.body else { return true };
        payload.is_valid(lineage_id, first_block * BLOCK_BYTES)
    }

    /// Returns whether the record changes a block in `range`.
    pub fn overlaps_blocks(&self, range: &Range<u64>) -> bool {
        let overlaps = |other: &Range<u64>| other.start < range.end && range.start < other.end;
        match &self.body {
            RecordBody::Write { first_block, payload } => {
                overlaps(&(*first_block..first_block + payload.get_block_count()))
            }
            RecordBody::Trim { blocks } => blocks.iter().any(overlaps),
            RecordBody::Rollback { .. } => true,
            _ => false,
        }
    }
}

/// The replicated state of a volume other than its blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct VolumeState {
    #[n(0)]
    pub size_bytes: u64,
    #[n(1)]
    pub attachment_generation: AttachmentGeneration,
    #[cbor(n(2), with = "crate::encoding::shared")]
    pub catalog: Arc<SnapshotCatalog>,
    #[n(3)]
    pub lineage_id: LineageId,
    #[n(4)]
    pub checksum_phase: ChecksumPhase,
}

impl VolumeState {
    pub fn apply_record(&mut self, record: &Record) {
        let lsn = record.position.lsn;
        let size_bytes = self.size_bytes;
        match record.body {
            RecordBody::Attach { generation } => self.attachment_generation = generation,
            RecordBody::Resize { size_bytes } => self.size_bytes = size_bytes,
            RecordBody::CreateSnapshot { id } => {
                Arc::make_mut(&mut self.catalog).create_snapshot(Snapshot { id: id.into(), lsn, size_bytes });
            }
            RecordBody::DeleteSnapshot { id } => Arc::make_mut(&mut self.catalog).delete_snapshot(id),
            RecordBody::Rollback { id } => Arc::make_mut(&mut self.catalog).roll_back(id, lsn),
            RecordBody::SetChecksumPhase(phase) => self.checksum_phase = phase,
            RecordBody::CloseGaps { known_lsn } => Arc::make_mut(&mut self.catalog).close_gaps(known_lsn),
            RecordBody::FreeShadowedVersions => Arc::make_mut(&mut self.catalog).free_shadowed_versions(),
            _ => {}
        }
    }
}

/// Replica state that is durable as soon as its WAL entry is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ReplicaHeader {
    #[n(0)]
    pub cluster_id: crate::ClusterId,
    #[n(1)]
    pub volume_id: VolumeId,
    #[n(2)]
    pub volume_name: crate::VolumeName,
    /// Messages of lower epochs are refused.
    #[n(3)]
    pub sealed_epoch: Epoch,
    /// The last epoch whose primary this replica's log was matched with.
    #[n(4)]
    pub matched_epoch: Epoch,
    /// The replica may lack records that it acknowledged. It does not vote, and its next proof reads all its data.
    #[n(5)]
    pub is_suspect: bool,
    /// That of the last config that the replica has applied.
    #[n(6)]
    pub config_position: crate::TimelinePosition,
    /// As of `config_position`.
    #[n(7)]
    pub has_unfinished_import: bool,
    /// As of `config_position`. `None` if the replica has applied no config since server format 1.
    #[n(8)]
    pub membership: Option<Box<StoredMembership>>,
    /// Empty until the log has two epochs. A start uses it only through the epoch of the applied position.
    #[n(9)]
    pub epoch_history: crate::EpochHistory,
    /// Divergent regions that no config of this replica has covered yet.
    #[n(10)]
    pub unreported_regions: crate::HeldRegions,
    /// Like [`crate::ControllerPosition::stopped_boot_id`] for this replica alone, if its shard could not set that. Needs
    /// cluster version 7.
    #[n(11)]
    pub stopped_boot_id: Option<crate::BootId>,
}

/// The part of a config from which a controller recovery learns which replicas it must wait for, and which regions stay held.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct StoredMembership {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub primary_id: Option<ReplicaId>,
    #[n(2)]
    pub member_ids: Vec<ReplicaId>,
    #[n(3)]
    pub learner_ids: Vec<ReplicaId>,
    #[n(4)]
    pub held_regions: crate::HeldRegions,
}

/// Regions before `end_region`, from the end of the previous entry on, hold every block whose stamp on the
/// primary is at most `lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Watermark {
    #[n(0)]
    pub end_region: u64,
    #[n(1)]
    pub lsn: Lsn,
}

/// Which blocks a replica holds. Durable only through a checkpoint, which flushes those blocks first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Coverage {
    /// The rebuild session that last reset the replica.
    #[n(0)]
    pub session: Session,
    /// The watermark of all regions before this one is the applied LSN.
    #[n(1)]
    pub verified_region: u64,
    /// Ascending by `end_region`; applies from `verified_region` on. Regions after the last entry have watermark 0.
    #[n(2)]
    pub verified_watermarks: Vec<Watermark>,
    /// The same for data that is copied ahead of the proof. Only the base lane skips it: the next proof reads all of it.
    #[n(4)]
    pub copied_watermarks: Vec<Watermark>,
    /// The replica passed its proof, or was created with the volume.
    #[n(3)]
    pub is_complete: bool,
    /// The data through the watermarks is that of a member, so the proof does not read it.
    #[cbor(n(5), skip_if = "crate::encoding::is_default")]
    pub is_old_data_trusted: bool,
}

impl Coverage {
    /// The coverage of a replica that is created with its volume.
    pub fn new_complete() -> Self {
        Self { verified_region: END_REGION, is_complete: true, ..Self::default() }
    }
}

/// A replica as it is on disk. After a crash, blocks that an `unapplied` record changes may read as damaged, or as that
/// version, until it is applied.
#[derive(Clone, Debug)]
pub struct StoredReplica {
    pub replica_id: ReplicaId,
    pub header: ReplicaHeader,
    pub coverage: Coverage,
    pub applied: Position,
    pub state: VolumeState,
    pub unapplied: Vec<Arc<Record>>,
    /// Its block map was recovered only in part, so a reset would discard all its files.
    pub is_quarantined: bool,
}
