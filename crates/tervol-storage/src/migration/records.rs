//! The log records of versions 1 and 5, which the WAL and the index logs hold.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use tervol_protocol::{
    self as current, AttachmentGeneration, BLOCK_BYTES, Epoch, LineageId, Lsn, SessionId, SnapshotId, SnapshotRef,
};

use super::convert_elements;
use crate::table::StoredChecksum;
use crate::wal;

/// Marks the ID of a clone's image.
const IMAGE_FLAG: u64 = 1 << 63;

pub(super) fn convert_snapshot_id(id: u64) -> SnapshotRef {
    match id & IMAGE_FLAG {
        0 => SnapshotRef::Named(SnapshotId(id)),
        _ => SnapshotRef::CloneImage(SnapshotId(id & !IMAGE_FLAG)),
    }
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Position {
    pub epoch: Epoch,
    pub lsn: Lsn,
}

impl From<Position> for current::Position {
    fn from(Position { epoch, lsn }: Position) -> Self {
        Self { epoch, lsn }
    }
}

#[derive(Deserialize)]
pub(super) struct Record {
    position: Position,
    body: RecordBody,
}

#[derive(Deserialize)]
enum RecordBody {
    EpochStart,
    Write { first_block: u64, data: Bytes, checksums: Vec<u32> },
    Trim { blocks: Vec<Range<u64>> },
    Attach { generation: AttachmentGeneration },
    Resize { size_bytes: u64 },
    Digest { _audience: DigestAudience, _scope: DigestScope },
    Omitted,
    CreateSnapshot { id: u64 },
    DeleteSnapshot { id: u64 },
    Rollback { id: u64 },
}

#[derive(Deserialize)]
enum DigestAudience {
    Learner { _session_id: SessionId },
    Members,
    LearnerAndMembers { _session_id: SessionId },
}

#[derive(Deserialize)]
enum DigestScope {
    Content { _regions: Range<u64>, _watermark: Lsn },
    Barrier,
    TableScan,
}

/// Each checksum keeps its stored CRC32C, so data that did not match it stays invalid.
fn convert_payload(first_block: u64, data: Bytes, crcs: Vec<u32>) -> current::Payload {
    let mut payload = current::Payload::new(data, LineageId::MIGRATED, first_block.wrapping_mul(BLOCK_BYTES));
    payload.checksums.resize(crcs.len(), Default::default());
    payload
        .checksums
        .iter_mut()
        .zip(crcs)
        .for_each(|(checksum, crc)| checksum.0[..4].copy_from_slice(&crc.to_le_bytes()));
    payload
}

impl From<Record> for Arc<current::Record> {
    fn from(record: Record) -> Self {
        use current::RecordBody as Body;
        let body = match record.body {
            RecordBody::EpochStart => Body::EpochStart,
            RecordBody::Write { first_block, data, checksums } => {
                Body::Write { first_block, payload: convert_payload(first_block, data, checksums) }
            }
            RecordBody::Trim { blocks } => Body::Trim { blocks },
            RecordBody::Attach { generation } => Body::Attach { generation },
            RecordBody::Resize { size_bytes } => Body::Resize { size_bytes },
            // A digest record changes no state, and the process that waited for its answers has ended.
            RecordBody::Digest { .. } | RecordBody::Omitted => Body::Omitted,
            RecordBody::CreateSnapshot { id } => Body::CreateSnapshot { id: SnapshotId(id) },
            RecordBody::DeleteSnapshot { id } => Body::DeleteSnapshot { id: convert_snapshot_id(id) },
            RecordBody::Rollback { id } => Body::Rollback { id: SnapshotId(id) },
        };
        Self::new(current::Record { position: record.position.into(), body })
    }
}

#[derive(Deserialize)]
pub(super) struct RedirectedWrite {
    position: Position,
    first_block: u64,
    checksums: Vec<u32>,
    pieces: Vec<Piece>,
}

impl From<RedirectedWrite> for Arc<wal::RedirectedWrite> {
    fn from(RedirectedWrite { position, first_block, checksums, pieces }: RedirectedWrite) -> Self {
        Self::new(wal::RedirectedWrite {
            position: position.into(),
            lineage_id: LineageId::MIGRATED,
            first_block,
            checksums: checksums.into_iter().map(|crc| StoredChecksum::CrcOnly(crc.to_le_bytes())).collect(),
            pieces: convert_elements(pieces),
        })
    }
}

#[derive(Deserialize)]
enum Piece {
    Inline(Bytes),
    Chunk(u32),
    Part(u32),
}

impl From<Piece> for wal::Piece {
    fn from(piece: Piece) -> Self {
        match piece {
            Piece::Inline(data) => Self::Inline(data),
            Piece::Chunk(chunk) => Self::Chunk(chunk),
            Piece::Part(chunk) => Self::Part(chunk),
        }
    }
}
