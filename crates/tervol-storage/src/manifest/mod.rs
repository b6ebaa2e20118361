//! The root of the on-disk state: what each replica's last checkpoint holds, and where WAL replay starts.

mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tervol_protocol::{BootId, DiskId, ReplicaId, VolumeId};

pub(crate) use self::writer::ManifestWriter;
use crate::disk::{DiskQueue, PAGE_BYTES, PAGE_SIZE};
use crate::error::{FormatError, StoreError};
use crate::file_name::FileName;
use crate::frame::{FORMAT_VERSION, FrameChecksum, FrameKey, get_padded_size};
use crate::metadata::ReplicaMetadata;
use crate::replica::IndexExtent;
use crate::wal::{EntryId, WalStatus};

const KEY: FrameKey = FrameKey { magic: *b"TVMF", salt: [0; 4] };
pub(crate) const COPIES: [FileName; 2] = [FileName::Manifest { copy: 0 }, FileName::Manifest { copy: 1 }];
pub(crate) const ALLOWED_WAL_BYTES: RangeInclusive<u64> = 64 << 10..=8 << 30;
/// Allocated beyond the content of each copy, so that a restart or a deletion can write it on a full disk.
pub(crate) const SLACK_SIZE: usize = 16 << 10;
const MAX_BODY_SIZE: usize = 256 << 20;
const MAX_BOOT_ID_COUNT: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Increases with every write; the intact copy with the highest value is current.
    pub sequence: u64,
    pub disk_id: DiskId,
    /// One per boot generation, newest first.
    pub recent_boot_ids: Vec<BootId>,
    pub wal_bytes: u64,
    /// Replay starts here.
    pub wal_tail: u64,
    /// Ascending and not empty. The last one belongs to the latest boot.
    pub wal_segments: Vec<WalSegment>,
    pub replicas: BTreeMap<ReplicaId, ManifestEntry>,
    /// Like a deletion, a retirement must be durable before the checkpoint of a new replica with the same public ID.
    pub retired_ids: BTreeSet<ReplicaId>,
    /// For the checkpoints that have any, the snapshots whose clones may trust all restoration marks.
    #[serde(deserialize_with = "decode_optional_suffix")]
    pub covered_snapshot_lsns: BTreeMap<ReplicaId, BTreeSet<tervol_protocol::Lsn>>,
    /// The stored form of each `IndexExtent::log_checksum`.
    #[serde(deserialize_with = "decode_optional_suffix")]
    log_checksums: BTreeMap<ReplicaId, FrameChecksum>,
    /// For the checkpoints that have any, the snapshots whose versions their table pages keep for clones.
    #[serde(deserialize_with = "decode_optional_suffix")]
    pub cloned_snapshot_lsns: BTreeMap<ReplicaId, BTreeSet<tervol_protocol::Lsn>>,
    #[serde(deserialize_with = "decode_optional_suffix")]
    pub scrub_position: ScrubPosition,
}

/// The next region that the scrub reads. It visits the replicas cyclically, in the order of their volume IDs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubPosition {
    pub volume_id: VolumeId,
    pub region: u64,
}

/// A manifest of an earlier build ends before this field.
fn decode_optional_suffix<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// The batches that one boot wrote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WalSegment {
    pub boot_generation: u64,
    /// Known to be durable. The last segment may continue past the end.
    pub positions: Range<u64>,
    /// The boot found the WAL damaged, which made every replica suspect.
    pub follows_damage: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ManifestEntry {
    /// Replay skips the replica's WAL entries up to this one.
    pub last_entry: EntryId,
    pub content: ManifestContent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ManifestContent {
    Checkpoint(Box<ReplicaMetadata>, IndexExtent),
    /// Kept until the tail reaches `expiry_position`, so that replay never recreates the replica.
    Deleted {
        expiry_position: Option<u64>,
    },
}

impl Manifest {
    pub fn new(disk_id: DiskId, wal_bytes: u64) -> Self {
        let wal_segments = vec![WalSegment { boot_generation: 0, positions: 0..0, follows_damage: false }];
        Self {
            sequence: 0,
            disk_id,
            recent_boot_ids: Vec::new(),
            wal_bytes,
            wal_tail: 0,
            wal_segments,
            replicas: BTreeMap::new(),
            retired_ids: BTreeSet::new(),
            covered_snapshot_lsns: BTreeMap::new(),
            log_checksums: BTreeMap::new(),
            cloned_snapshot_lsns: BTreeMap::new(),
            scrub_position: ScrubPosition::default(),
        }
    }

    pub fn get_last_segment(&self) -> &WalSegment {
        self.wal_segments.last().expect("a manifest has a WAL segment")
    }

    pub fn record_boot(&mut self, boot_id: BootId) {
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
        for snapshot_lsns in [&mut self.covered_snapshot_lsns, &mut self.cloned_snapshot_lsns] {
            snapshot_lsns.retain(|replica_id, lsns| {
                let content = self.replicas.get(replica_id).map(|entry| &entry.content);
                matches!(content, Some(ManifestContent::Checkpoint(..))) && !lsns.is_empty()
            });
        }
        self.log_checksums =
            self.iter_extents_mut().map(|(replica_id, extent)| (replica_id, extent.log_checksum)).collect();
        KEY.encode(self)
    }

    fn iter_extents_mut(&mut self) -> impl Iterator<Item = (ReplicaId, &mut IndexExtent)> {
        self.replicas.iter_mut().filter_map(|(replica_id, entry)| match &mut entry.content {
            ManifestContent::Checkpoint(_, extent) => Some((*replica_id, extent)),
            ManifestContent::Deleted { .. } => None,
        })
    }

    /// Checks what recovery relies on for its arithmetic and its allocations.
    fn is_consistent(&self) -> bool {
        let positions = self.wal_segments.iter().flat_map(|segment| [segment.positions.start, segment.positions.end]);
        let is_aligned = |position: u64| position.is_multiple_of(PAGE_BYTES) && position < 1 << 62;
        let boot_generations = self.wal_segments.iter().map(|segment| segment.boot_generation);
        let index_generations = self.replicas.values().map(|entry| match &entry.content {
            ManifestContent::Checkpoint(metadata, extent) if metadata.is_well_formed() && extent.is_well_formed() => {
                extent.generation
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

    async fn read_copy(disk: &DiskQueue, file: FileName) -> Result<Self, FormatError> {
        let first_page = disk.read_with_retries(file, 0, PAGE_SIZE).await.map_err(|_| FormatError::Unreadable)?;
        let (body_size, _) = KEY.parse_header(&first_page)?;
        let bytes = disk.read_with_retries(file, 0, get_padded_size(body_size.min(MAX_BODY_SIZE))).await;
        let (mut manifest, _) = KEY.decode::<Self>(&bytes.map_err(|_| FormatError::Unreadable)?)?;
        let checksums = std::mem::take(&mut manifest.log_checksums);
        for (replica_id, extent) in manifest.iter_extents_mut() {
            extent.log_checksum = checksums.get(&replica_id).copied().unwrap_or_default();
        }
        if manifest.is_consistent() { Ok(manifest) } else { Err(FormatError::Malformed) }
    }

    /// Two boots can use the same `sequence`, if the second one did not read the last write of the first.
    fn get_write_order(&self) -> (u64, u64) {
        (self.sequence, self.get_last_segment().boot_generation)
    }

    /// Returns the current manifest and the copy that holds it. `files` may include substitutes for [`COPIES`].
    pub async fn read(disk: &DiskQueue, files: &BTreeSet<FileName>) -> Result<(Self, FileName), StoreError> {
        let substitutes = files.range(FileName::Manifest { copy: 2 }..=FileName::Manifest { copy: u8::MAX });
        let mut manifests = Vec::new();
        let mut causes = Vec::new();
        for &file in COPIES.iter().chain(substitutes) {
            match Self::read_copy(disk, file).await {
                Ok(manifest) => manifests.push((manifest, file)),
                Err(FormatError::Version { format_version }) => {
                    return Err(StoreError::UnsupportedVersion {
                        file,
                        format_version,
                        supported_version: FORMAT_VERSION,
                    });
                }
                Err(cause) => causes.push(cause),
            }
        }
        let current = manifests.into_iter().rev().max_by_key(|(manifest, _)| manifest.get_write_order());
        current.ok_or_else(|| StoreError::DamagedManifest { causes: [causes[0], causes[1]] })
    }
}
