//! The expected content of a replica, and generators of records.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tervol_protocol::*;
use tervol_storage::{Store, WalTicket};

pub const REPLICA: ReplicaId = ReplicaId(7);
pub const ALL_STAMPS: RangeInclusive<Lsn> = Lsn(0)..=Lsn(u64::MAX);
const SEGMENT_BLOCK_COUNT: u64 = 1 << 28;
const END_BLOCK: u64 = MAX_VOLUME_BYTES / BLOCK_BYTES;
/// Random operations stay in these ranges: the start, region and delta group boundaries, a file boundary and the end.
pub const TESTED_RANGES: [Range<u64>; 5] =
    [0..24, 244..268, 65_524..65_548, SEGMENT_BLOCK_COUNT - 12..SEGMENT_BLOCK_COUNT + 12, END_BLOCK - 24..END_BLOCK];

pub fn create_state() -> VolumeState {
    VolumeState { size_bytes: MAX_VOLUME_BYTES, ..VolumeState::default() }
}

pub fn create_header(sealed_epoch: u64) -> ReplicaHeader {
    ReplicaHeader { volume_name: "volume".into(), sealed_epoch: Epoch(sealed_epoch), ..ReplicaHeader::default() }
}

pub fn create_complete_replica(store: &Store, replica_id: ReplicaId) -> WalTicket {
    store.create_replica(replica_id, create_header(0), create_state(), Coverage::new_complete())
}

pub fn create_record(lsn: u64, body: RecordBody) -> Arc<Record> {
    Arc::new(Record { position: Position { epoch: Epoch(1), lsn: Lsn(lsn) }, body })
}

pub fn create_payload(seed: u64, block_count: u64) -> Payload {
    let mut data = vec![0; block_count as usize * BLOCK_SIZE];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    Payload::new(data.into())
}

/// The data is `create_payload(lsn, ..)`.
pub fn create_write(lsn: u64, blocks: Range<u64>) -> Arc<Record> {
    let payload = create_payload(lsn, blocks.end - blocks.start);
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
    match rng.random_range(0..40) {
        0 => create_record(lsn, RecordBody::Attach { generation: AttachmentGeneration(lsn) }),
        1 => create_trim(lsn, rng.random_range(0..24)..rng.random_range(244..268)),
        2..8 => create_trim(lsn, generate_range(rng, 12)),
        _ => {
            let blocks = generate_range(rng, 6);
            let payload = create_payload(rng.random(), blocks.end - blocks.start);
            create_record(lsn, RecordBody::Write { first_block: blocks.start, payload })
        }
    }
}

/// Stamp and data of every stamped block.
#[derive(Clone, Default)]
pub struct Content {
    pub blocks: BTreeMap<u64, (Lsn, Option<Bytes>)>,
    pub state: VolumeState,
}

impl Content {
    pub fn from_records(records: &[Arc<Record>]) -> Self {
        let mut content = Self { state: create_state(), ..Self::default() };
        for record in records {
            let lsn = record.position.lsn;
            content.state.apply_record(record);
            match &record.body {
                RecordBody::Write { first_block, payload } => {
                    let versions = (0..payload.checksums.len()).map(|index| (lsn, Some(payload.get_block(index))));
                    content.blocks.extend((*first_block..).zip(versions));
                }
                RecordBody::Trim { blocks } => {
                    content.blocks.extend(blocks.iter().cloned().flatten().map(|block| (block, (lsn, None))));
                }
                _ => {}
            }
        }
        content
    }

    pub fn get_version(&self, block: u64) -> (Lsn, Option<Bytes>) {
        self.blocks.get(&block).cloned().unwrap_or_default()
    }

    pub fn read_blocks(&self, blocks: Range<u64>) -> Payload {
        let read_block = |block| self.get_version(block).1.map_or(vec![0; BLOCK_SIZE], Vec::from);
        Payload::new(blocks.map(read_block).collect::<Vec<_>>().concat().into())
    }

    pub fn read_versions(&self, blocks: Range<u64>, stamps: RangeInclusive<Lsn>) -> BlockVersions {
        let versions: Vec<_> = blocks.map(|block| (block, self.get_version(block))).collect();
        let (mut runs, mut data) = (Vec::new(), Vec::new());
        for run in versions.chunk_by(|(_, left), (_, right)| (left.0, left.1.is_some()) == (right.0, right.1.is_some()))
        {
            let (first_block, (stamp, ref first_data)) = run[0];
            if stamps.contains(&stamp) {
                runs.push(VersionRun {
                    first_block,
                    block_count: run.len() as u32,
                    stamp,
                    has_data: first_data.is_some(),
                });
                run.iter().flat_map(|(_, (_, data))| data).for_each(|block| data.extend_from_slice(block));
            }
        }
        BlockVersions { runs, payload: Payload::new(data.into()) }
    }

    pub fn list_regions(&self) -> Vec<u64> {
        let mut regions: Vec<_> = self.blocks.keys().map(|block| block / BLOCKS_PER_REGION).collect();
        regions.dedup();
        regions
    }
}
