//! The root of the on-disk state: what each replica's last checkpoint holds, and where WAL replay starts.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tervol_protocol::{BootId, Coverage, DiskId, Position, ReplicaHeader, ReplicaId, VolumeState};

use crate::clone::CloneSource;
use crate::disk::{PAGE_BYTES, PAGE_SIZE, allocate_zeroed_buffer};
use crate::engine::Engine;
use crate::frame::{FORMAT_VERSION, FrameKey, get_padded_size};
use crate::index_log::IndexExtent;
use crate::signal::{RunCounter, Signal};
use crate::wal::EntryId;
use crate::{DiskQueue, FileName, FormatError, StoreError};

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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaMetadata {
    /// The ID that callers use.
    pub(crate) replica_id: ReplicaId,

    pub(crate) header: ReplicaHeader,
    pub(crate) coverage: Coverage,
    pub(crate) applied: Position,
    pub(crate) volume_state: VolumeState,
    pub(crate) source: Option<CloneSource>,
    /// The replica was deleted, but its clones still read its files.
    pub(crate) is_retired: bool,
}

impl ReplicaMetadata {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.volume_state.catalog.is_well_formed()
    }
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
        }
    }

    pub fn get_last_segment(&self) -> &WalSegment {
        self.wal_segments.last().expect("a manifest has a WAL segment")
    }

    pub fn record_boot(&mut self, boot_id: BootId) {
        self.recent_boot_ids.insert(0, boot_id);
        self.recent_boot_ids.truncate(MAX_BOOT_ID_COUNT);
    }

    pub fn encode_next_version(&mut self) -> Bytes {
        self.sequence += 1;
        KEY.encode(self)
    }

    /// Checks what recovery relies on for its arithmetic and its allocations.
    fn is_consistent(&self) -> bool {
        let positions = self.wal_segments.iter().flat_map(|segment| [segment.positions.start, segment.positions.end]);
        let is_aligned = |position: u64| position.is_multiple_of(PAGE_BYTES) && position < 1 << 62;
        let boot_generations = self.wal_segments.iter().map(|segment| segment.boot_generation);
        let index_generations = self.replicas.values().map(|entry| match &entry.content {
            ManifestContent::Checkpoint(metadata, extent) if metadata.is_well_formed() => extent.generation,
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
        let first_page = disk.read(file, 0, PAGE_SIZE).await.map_err(|_| FormatError::Unreadable)?;
        let (body_size, _) = KEY.parse_header(&first_page)?;
        let bytes = disk.read(file, 0, get_padded_size(body_size.min(MAX_BODY_SIZE))).await;
        let (manifest, _) = KEY.decode::<Self>(&bytes.map_err(|_| FormatError::Unreadable)?)?;
        if manifest.is_consistent() { Ok(manifest) } else { Err(FormatError::Malformed) }
    }

    /// Returns the current manifest and the index of the copy that holds it.
    pub async fn read(disk: &DiskQueue) -> Result<(Self, usize), StoreError> {
        let results = [Self::read_copy(disk, COPIES[0]).await, Self::read_copy(disk, COPIES[1]).await];
        for (file, result) in COPIES.into_iter().zip(&results) {
            if let Err(FormatError::Version { format_version }) = *result {
                return Err(StoreError::UnsupportedVersion { file, format_version, supported_version: FORMAT_VERSION });
            }
        }
        match results {
            [Err(first), Err(second)] => Err(StoreError::DamagedManifest { causes: [first, second] }),
            [Ok(first), Ok(second)] if second.sequence > first.sequence => Ok((second, 1)),
            [Ok(first), _] => Ok((first, 0)),
            [Err(_), Ok(second)] => Ok((second, 1)),
        }
    }
}

#[derive(Default)]
pub(crate) struct ManifestWriter {
    runs: RefCell<RunCounter>,
    signal: Signal,
    /// Both copies have at least this many bytes allocated, and only their content is in them.
    pub allocated_size: Cell<usize>,
}

impl Engine {
    /// Makes the in-memory manifest durable, and frees the WAL space that no replica needs. Concurrent calls share a
    /// write.
    pub async fn commit_manifest(self: &Rc<Self>) {
        let writer = &self.manifest_writer;
        let (run, should_spawn) = writer.runs.borrow_mut().request_run();
        if should_spawn {
            self.spawn_task(self.clone().write_manifests());
        }
        writer.signal.wait_until(|| writer.runs.borrow().is_completed(run)).await;
    }

    async fn write_manifests(self: Rc<Self>) {
        let writer = &self.manifest_writer;
        while writer.runs.borrow_mut().start_run() {
            let (frame, tail) = self.prepare_manifest();
            let allocated_size = writer.allocated_size.get();
            if frame.len() > allocated_size {
                let new_size = frame.len().next_power_of_two();
                let zeros = allocate_zeroed_buffer(new_size + SLACK_SIZE - allocated_size).freeze();
                for file in COPIES {
                    self.write_durably(file, allocated_size as u64, zeros.clone()).await;
                }
                writer.allocated_size.set(new_size);
            }
            // One after the other: a crash tears at most one, and afterwards either suffices.
            for file in COPIES {
                self.write_durably(file, 0, frame.clone()).await;
            }
            self.wal.borrow_mut().tail = tail;
            self.submit_wal_batches();
            writer.runs.borrow_mut().complete_run();
            writer.signal.notify_all();
        }
    }

    fn prepare_manifest(&self) -> (Bytes, u64) {
        let (mut manifest, wal, replicas) = (self.manifest.borrow_mut(), self.wal.borrow(), self.replicas.borrow());
        let pins = replicas.values().filter_map(|replica| replica.state.borrow().get_wal_pin());
        let tail = pins.fold(wal.durable_position, u64::min);
        manifest.wal_tail = tail;
        manifest.wal_segments.last_mut().expect("a manifest has a WAL segment").positions.end = wal.durable_position;
        manifest.wal_segments.retain(|segment| segment.positions.end >= tail);
        manifest.replicas.retain(|_, entry| match &mut entry.content {
            ManifestContent::Deleted { expiry_position } if entry.last_entry <= wal.get_durable_entry() => {
                *expiry_position.get_or_insert(wal.durable_position) > tail
            }
            _ => true,
        });
        (manifest.encode_next_version(), tail)
    }
}
