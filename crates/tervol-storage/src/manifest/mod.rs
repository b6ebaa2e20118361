//! The root of the on-disk state: what each replica's last checkpoint holds, and where WAL replay starts.

mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tervol_protocol::encoding::{decode_tagged_exact, encode_tagged};
use tervol_protocol::{BootId, ControllerPosition, DiskId, Lsn, ReplicaId, VolumeId};

pub(crate) use self::writer::ManifestWriter;
use crate::disk::{DiskQueue, PAGE_BYTES, PAGE_SIZE};
use crate::error::{FormatError, StoreError};
use crate::file_name::FileName;
use crate::frame::{BodyDecoder, FormatVersion, FrameKey, get_padded_size};
use crate::metadata::ReplicaMetadata;
use crate::replica::{IndexExtent, StoredGenerations};
use crate::wal::{EntryId, WalStatus};

const KEY: FrameKey = FrameKey { magic: *b"TVMF", salt: [0; 4] };
pub(crate) const COPIES: [FileName; 2] = [FileName::Manifest { copy: 0 }, FileName::Manifest { copy: 1 }];
pub(crate) const ALLOWED_WAL_BYTES: RangeInclusive<u64> = 64 << 10..=8 << 30;
/// Allocated beyond the content of each copy, so that a restart or a deletion can write it on a full disk.
pub(crate) const SLACK_SIZE: usize = 16 << 10;
const MAX_BODY_SIZE: usize = 256 << 20;
const MAX_BOOT_ID_COUNT: usize = 64;

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Manifest {
    /// Increases with every write; the intact copy with the highest value is current.
    #[n(0)]
    pub sequence: u64,
    #[n(1)]
    pub disk_id: DiskId,
    /// One per boot generation, newest first.
    #[n(2)]
    pub recent_boot_ids: Vec<BootId>,
    #[n(3)]
    pub wal_bytes: u64,
    /// Replay starts here.
    #[n(4)]
    pub wal_tail: u64,
    /// Ascending and not empty. The last one belongs to the latest boot.
    #[n(5)]
    pub wal_segments: Vec<WalSegment>,
    #[n(6)]
    pub replicas: BTreeMap<ReplicaId, ManifestEntry>,
    /// Like a deletion, a retirement must be durable before the checkpoint of a new replica with the same public ID.
    #[n(7)]
    pub retired_ids: BTreeSet<ReplicaId>,
    #[n(8)]
    pub scrub_position: ScrubPosition,
    #[n(9)]
    pub controller_record: Option<ControllerRecord>,
}

/// The last [`ControllerPosition`] that the server has stored.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct ControllerRecord {
    /// Its WAL entry. Replay skips the positions up to this one.
    #[n(0)]
    pub entry_id: EntryId,
    #[n(1)]
    pub position: ControllerPosition,
}

/// The next region that the scrub reads. It visits the replicas cyclically, in the order of their volume IDs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ScrubPosition {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub region: u64,
}

/// The batches that one boot wrote.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct WalSegment {
    #[n(0)]
    pub boot_generation: u64,
    /// Known to be durable. The last segment may continue past the end.
    #[n(1)]
    pub positions: Range<u64>,
    /// The boot found the WAL damaged, which made every replica suspect.
    #[n(2)]
    pub follows_damage: bool,
    /// Part of the salt of its batches. Before version 6, that part is 0.
    #[n(3)]
    pub boot_id: Option<BootId>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct ManifestEntry {
    /// Replay skips the replica's WAL entries up to this one.
    #[n(0)]
    pub last_entry: EntryId,
    #[n(1)]
    pub content: ManifestContent,
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) enum ManifestContent {
    #[n(0)]
    Checkpoint(#[n(0)] Box<StoredCheckpoint>),
    /// Kept until the tail reaches `expiry_position`, so that replay never recreates the replica.
    #[n(1)]
    Deleted {
        #[n(0)]
        expiry_position: Option<u64>,
    },
}

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct StoredCheckpoint {
    #[n(0)]
    pub metadata: ReplicaMetadata,
    #[n(1)]
    pub index_extent: IndexExtent,
    /// The snapshots whose clones may trust all restoration marks, except those that `mark_generations` excludes.
    #[n(2)]
    pub covered_snapshot_lsns: BTreeSet<Lsn>,
    /// The snapshots whose versions the table pages keep for clones.
    #[n(3)]
    pub cloned_snapshot_lsns: BTreeSet<Lsn>,
    #[n(4)]
    pub mark_generations: Option<StoredGenerations>,
}

impl StoredCheckpoint {
    fn is_well_formed(&self) -> bool {
        self.metadata.is_well_formed() && self.index_extent.is_well_formed()
    }
}

impl Manifest {
    pub fn new(disk_id: DiskId, wal_bytes: u64) -> Self {
        let wal_segments =
            vec![WalSegment { boot_generation: 0, positions: 0..0, follows_damage: false, boot_id: None }];
        Self {
            sequence: 0,
            disk_id,
            recent_boot_ids: Vec::new(),
            wal_bytes,
            wal_tail: 0,
            wal_segments,
            replicas: BTreeMap::new(),
            retired_ids: BTreeSet::new(),
            scrub_position: ScrubPosition::default(),
            controller_record: None,
        }
    }

    pub fn get_last_segment(&self) -> &WalSegment {
        self.wal_segments.last().expect("a manifest has a WAL segment")
    }

    /// Returns whether a replay reads batches that a release before 0.3.0 has written.
    #[cfg(feature = "conversion")]
    pub fn needs_unsalted_batches(&self) -> bool {
        let has_batches = |segment: &WalSegment| segment.positions.end > segment.positions.start.max(self.wal_tail);
        self.wal_segments.iter().any(|segment| segment.boot_id.is_none() && has_batches(segment))
    }

    pub fn record_boot(&mut self, boot_id: BootId) {
        self.wal_segments.last_mut().expect("a manifest has a WAL segment").boot_id = Some(boot_id);
        self.recent_boot_ids.insert(0, boot_id);
        self.recent_boot_ids.truncate(MAX_BOOT_ID_COUNT);
    }

    /// Moves the start of replay to `tail`, and drops the segments and deletions that replay can no longer reach.
    fn truncate_wal(&mut self, tail: u64, wal: WalStatus) {
        self.wal_tail = tail;
        self.wal_segments.last_mut().expect("a manifest has a WAL segment").positions.end = wal.durable_position;
        self.wal_segments.retain(|segment| segment.positions.end >= tail);
        self.replicas.retain(|_, entry| match &mut entry.content {
            ManifestContent::Deleted { expiry_position } if entry.last_entry <= wal.get_durable_entry() => {
                let expiry_position = *expiry_position.get_or_insert(wal.durable_position);
                expiry_position > tail
            }
            _ => true,
        });
    }

    pub fn encode_next_version(&mut self) -> Bytes {
        self.sequence += 1;
        KEY.build_frame(&encode_tagged(self))
    }

    /// Checks what recovery relies on for its arithmetic and its allocations.
    fn is_consistent(&self) -> bool {
        let positions = self.wal_segments.iter().flat_map(|segment| [segment.positions.start, segment.positions.end]);
        let is_aligned = |position: u64| position.is_multiple_of(PAGE_BYTES) && position < 1 << 62;
        let boot_generations = self.wal_segments.iter().map(|segment| segment.boot_generation);
        let index_generations = self.replicas.values().map(|entry| match &entry.content {
            ManifestContent::Checkpoint(checkpoint) if checkpoint.is_well_formed() => {
                checkpoint.index_extent.generation
            }
            ManifestContent::Checkpoint(..) => u64::MAX,
            ManifestContent::Deleted { .. } => 0,
        });
        ALLOWED_WAL_BYTES.contains(&self.wal_bytes)
            && boot_generations.chain(index_generations).chain([self.sequence]).all(|counter| counter < 1 << 62)
            && positions.clone().chain([self.wal_bytes, self.wal_tail]).all(is_aligned)
            && positions.clone().is_sorted()
            && positions.last().is_some_and(|end| (self.wal_tail..=self.wal_tail + self.wal_bytes).contains(&end))
    }

    /// Accepts only the current `version`.
    pub fn decode_body(version: FormatVersion, body: &[u8]) -> Result<Self, FormatError> {
        match version {
            FormatVersion::CURRENT => decode_tagged_exact(body).map_err(|_| FormatError::Malformed),
            FormatVersion(format_version) => Err(FormatError::Version { format_version }),
        }
    }

    async fn read_copy(disk: &DiskQueue, file: FileName, decode_body: BodyDecoder<Self>) -> Result<Self, FormatError> {
        let first_page = disk.read_with_retries(file, 0, PAGE_SIZE).await.map_err(|_| FormatError::Unreadable)?;
        let body_size = KEY.parse_header(&first_page)?.body_size;
        let bytes = disk.read_with_retries(file, 0, get_padded_size(body_size.min(MAX_BODY_SIZE))).await;
        let (manifest, _) = KEY.decode(&bytes.map_err(|_| FormatError::Unreadable)?, decode_body)?;
        if manifest.is_consistent() { Ok(manifest) } else { Err(FormatError::Malformed) }
    }

    /// Two boots can use the same `sequence`, if the second one did not read the last write of the first.
    fn get_write_order(&self) -> (u64, u64) {
        (self.sequence, self.get_last_segment().boot_generation)
    }

    /// Returns the current manifest and the copy that holds it. `files` may include substitutes for [`COPIES`].
    pub async fn read(
        disk: &DiskQueue,
        files: &BTreeSet<FileName>,
        decode_body: BodyDecoder<Self>,
    ) -> Result<(Self, FileName), StoreError> {
        let substitutes = files.range(FileName::Manifest { copy: 2 }..=FileName::Manifest { copy: u8::MAX });
        let mut manifests = Vec::new();
        let mut causes = Vec::new();
        for &file in COPIES.iter().chain(substitutes) {
            match Self::read_copy(disk, file, decode_body).await {
                Ok(manifest) => manifests.push((manifest, file)),
                Err(FormatError::Version { format_version }) => {
                    return Err(StoreError::UnsupportedVersion { file, format_version });
                }
                Err(cause) => causes.push(cause),
            }
        }
        let current = manifests.into_iter().rev().max_by_key(|(manifest, _)| manifest.get_write_order());
        current.ok_or_else(|| StoreError::DamagedManifest { causes: [causes[0], causes[1]] })
    }
}
