//! The expected content of a replica, and generators of records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tervol_protocol::*;
use tervol_storage::{ReadError, Store, WriteTicket};

pub const REPLICA: ReplicaId = ReplicaId(7);
pub const LINEAGE_ID: LineageId = LineageId(5);
pub const ALL_STAMPS: RangeInclusive<Lsn> = Lsn(0)..=Lsn(u64::MAX);
pub const SNAPSHOT_ID_COUNT: u64 = 5;
const SEGMENT_BLOCK_COUNT: u64 = 1 << 28;
const END_BLOCK: u64 = MAX_VOLUME_BYTES / BLOCK_BYTES;
/// Random operations stay in these ranges: the start, region and region group boundaries, 1 TiB and the end.
pub const TESTED_RANGES: [Range<u64>; 5] =
    [0..24, 244..268, 65_524..65_548, SEGMENT_BLOCK_COUNT - 12..SEGMENT_BLOCK_COUNT + 12, END_BLOCK - 24..END_BLOCK];

pub fn create_state() -> VolumeState {
    VolumeState { size_bytes: MAX_VOLUME_BYTES, lineage_id: LINEAGE_ID, ..VolumeState::default() }
}

pub fn create_header(sealed_epoch: u64) -> ReplicaHeader {
    ReplicaHeader { volume_name: "volume".into(), sealed_epoch: Epoch(sealed_epoch), ..ReplicaHeader::default() }
}

pub fn create_complete_replica(store: &Store, replica_id: ReplicaId) -> WriteTicket {
    store.create_replica(replica_id, create_header(0), create_state(), Coverage::new_complete())
}

pub fn create_record(lsn: u64, body: RecordBody) -> Arc<Record> {
    Arc::new(Record { position: Position { epoch: Epoch(1), lsn: Lsn(lsn) }, body })
}

pub fn create_payload(seed: u64, blocks: Range<u64>) -> Payload {
    let mut data = vec![0; blocks.clone().count() * BLOCK_SIZE];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    Payload::new(data.into(), LINEAGE_ID, blocks.start * BLOCK_BYTES)
}

/// The data is `create_payload(lsn, ..)`.
pub fn create_write(lsn: u64, blocks: Range<u64>) -> Arc<Record> {
    let payload = create_payload(lsn, blocks.clone());
    create_record(lsn, RecordBody::Write { first_block: blocks.start, payload })
}

pub fn create_trim(lsn: u64, blocks: Range<u64>) -> Arc<Record> {
    create_record(lsn, RecordBody::Trim { blocks: vec![blocks] })
}

pub fn generate_range(rng: &mut SmallRng, max_length: u64) -> Range<u64> {
    let range = TESTED_RANGES[rng.random_range(0..TESTED_RANGES.len())].clone();
    let start = rng.random_range(range.clone());
    start..range.end.min(start + rng.random_range(1..=max_length))
}

pub fn generate_record(rng: &mut SmallRng, lsn: u64) -> Arc<Record> {
    let id = SnapshotId(rng.random_range(0..SNAPSHOT_ID_COUNT));
    match rng.random_range(0..48) {
        0 => create_record(lsn, RecordBody::Attach { generation: AttachmentGeneration(lsn) }),
        1 => create_trim(lsn, rng.random_range(0..24)..rng.random_range(244..268)),
        2..8 => create_trim(lsn, generate_range(rng, 12)),
        8..12 => create_record(lsn, RecordBody::CreateSnapshot { id }),
        12..15 => create_record(lsn, RecordBody::DeleteSnapshot { id: id.into() }),
        15 => create_record(lsn, RecordBody::Rollback { id }),
        kind => {
            // A long write gives its region a home.
            let blocks = if kind < 18 { 2..20 } else { generate_range(rng, 6) };
            let payload = create_payload(rng.random(), blocks.clone());
            create_record(lsn, RecordBody::Write { first_block: blocks.start, payload })
        }
    }
}

/// Stamp and data of every stamped block.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<u64, (Lsn, Option<Bytes>)>);

impl Image {
    pub fn get_version(&self, block: u64) -> (Lsn, Option<Bytes>) {
        self.0.get(&block).cloned().unwrap_or_default()
    }

    pub fn read_blocks(&self, blocks: Range<u64>) -> Payload {
        let read_block = |block| self.get_version(block).1.map_or(vec![0; BLOCK_SIZE], Vec::from);
        let offset = blocks.start * BLOCK_BYTES;
        Payload::new(blocks.map(read_block).collect::<Vec<_>>().concat().into(), LINEAGE_ID, offset)
    }
}

/// The images are full copies, so they check the catalog as well as the store.
#[derive(Clone, Default)]
pub struct Content {
    pub head: Image,
    pub snapshots: BTreeMap<SnapshotRef, Image>,
    pub state: VolumeState,
    pub applied: Position,
    /// Every version ever written whose layer was not dropped, by block and stamp.
    versions: BTreeMap<(u64, Lsn), Option<Bytes>>,
    written_regions: BTreeSet<u64>,
    is_clone: bool,
}

impl Content {
    pub fn from_records(records: &[Arc<Record>]) -> Self {
        Self { state: create_state(), ..Self::default() }.apply_records(records)
    }

    pub fn clone_snapshot(&self, id: SnapshotRef) -> Option<Self> {
        let snapshot = self.state.catalog.find_content(id.get_content_id())?;
        let head = self.snapshots[&snapshot.id].clone();
        let versions = head.0.iter().map(|(block, (stamp, data))| ((*block, *stamp), data.clone())).collect();
        let applied = Position { epoch: Epoch(0), lsn: snapshot.lsn };
        let mut clone = Self {
            head,
            snapshots: BTreeMap::new(),
            state: create_state(),
            applied,
            versions,
            is_clone: true,
            ..Self::default()
        };
        if id.is_image() {
            clone.state.catalog = Arc::new(SnapshotCatalog::from_image(Snapshot {
                id,
                lsn: snapshot.lsn,
                size_bytes: clone.state.size_bytes,
            }));
            clone.snapshots.insert(id, clone.head.clone());
        }
        Some(clone)
    }

    pub fn apply_records(mut self, records: &[Arc<Record>]) -> Self {
        for record in records {
            self.state.apply_record(record);
            self.applied = record.position;
            let mut changes = Vec::new();
            match &record.body {
                RecordBody::Write { first_block, payload } => {
                    changes.extend(
                        (*first_block..).zip((0..payload.checksums.len()).map(|index| Some(payload.get_block(index)))),
                    );
                }
                RecordBody::Trim { blocks } => {
                    changes.extend(blocks.iter().cloned().flatten().map(|block| (block, None)))
                }
                RecordBody::CreateSnapshot { id } => {
                    self.snapshots.entry(SnapshotRef::Named(*id)).or_insert_with(|| self.head.clone());
                }
                RecordBody::DeleteSnapshot { id } => drop(self.snapshots.remove(id)),
                RecordBody::Rollback { id } => {
                    self.head = self.snapshots.get(&SnapshotRef::Named(*id)).unwrap_or(&self.head).clone()
                }
                _ => {}
            }
            if matches!(record.body, RecordBody::DeleteSnapshot { .. } | RecordBody::Rollback { .. }) {
                self.versions.retain(|(_, stamp), _| self.state.catalog.find_layer(*stamp).is_some());
            }
            for (block, data) in changes {
                self.written_regions.insert(block / BLOCKS_PER_REGION);
                self.head.0.insert(block, (record.position.lsn, data.clone()));
                self.versions.insert((block, record.position.lsn), data);
            }
        }
        self
    }

    pub fn find_image(&self, snapshot: Option<SnapshotRef>) -> Result<&Image, ReadError> {
        snapshot.map_or(Ok(&self.head), |snapshot_id| {
            self.snapshots
                .get(&snapshot_id)
                .ok_or(ReadError::UnknownSnapshot { snapshot_id: snapshot_id.get_content_id() })
        })
    }

    fn is_shadowed(&self, block: u64, stamp: Lsn) -> bool {
        self.state.catalog.frees_shadowed_versions()
            && self.snapshots.values().chain([&self.head]).all(|image| image.get_version(block).0 != stamp)
    }

    pub fn read_versions(&self, blocks: Range<u64>, stamps: RangeInclusive<Lsn>) -> BlockVersions {
        let mut live = BTreeMap::from_iter(blocks.clone().map(|block| ((HEAD_LAYER, block), (Lsn(0), None))));
        for (&(block, stamp), data) in self.versions.range((blocks.start, Lsn(0))..(blocks.end, Lsn(0))) {
            if let Some(layer) = self.state.catalog.find_layer(stamp).filter(|_| !self.is_shadowed(block, stamp)) {
                live.extract_if((HEAD_LAYER, block)..=(HEAD_LAYER, block), |_, (stamp, _)| *stamp == Lsn(0))
                    .for_each(drop);
                live.insert((layer, block), (stamp, data.as_ref()));
            }
        }
        let (mut runs, mut payload) = (Vec::<VersionRun>::new(), Vec::new());
        for ((_, block), (stamp, data)) in live.into_iter().filter(|(_, (stamp, _))| stamps.contains(stamp)) {
            payload.extend_from_slice(data.map_or(&[], |data| data));
            match runs.last_mut() {
                Some(run) if (run.first_block + u64::from(run.block_count), run.stamp) == (block, stamp) => {
                    run.block_count += 1
                }
                _ => runs.push(VersionRun { first_block: block, block_count: 1, stamp, has_data: data.is_some() }),
            }
        }
        BlockVersions::new(runs, payload.into(), LINEAGE_ID)
    }

    /// A region may stay allocated after its versions have died, and a clone also lists those of its source.
    pub fn allows_region(&self, region: u64) -> bool {
        self.is_clone || self.written_regions.contains(&region)
    }

    /// Returns the regions that have a live version.
    pub fn list_regions(&self) -> Vec<u64> {
        let live = self.versions.keys().filter(|(_, stamp)| self.state.catalog.find_layer(*stamp).is_some());
        let mut regions: Vec<_> = live.map(|(block, _)| block / BLOCKS_PER_REGION).collect();
        regions.dedup();
        regions
    }
}
