//! A write whose data is in chunks of the data files, to which its WAL entry only refers.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE, LineageId, Payload, Position, Record, RecordBody, ReplicaId};

use crate::disk::DiskQueue;
use crate::file_name::FileName;
use crate::geometry::{
    END_BLOCK, END_CHUNK, Extent, Region, get_index_in_region, get_regions, intersect_region, locate_address,
};
use crate::table::StoredChecksum;

/// The blocks of a write that lie in one region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    Inline(Bytes),
    Chunk(u32),
    /// In a chunk that the consecutive writes of a stream fill from its start.
    Part(u32),
}

impl Piece {
    pub fn get_chunk(&self) -> Option<u32> {
        match self {
            Self::Inline(_) => None,
            Self::Chunk(chunk) | Self::Part(chunk) => Some(*chunk),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RedirectedWrite {
    pub position: Position,
    pub(crate) lineage_id: LineageId,
    pub(crate) first_block: u64,
    pub(crate) checksums: Vec<StoredChecksum>,
    pub(crate) pieces: Vec<Piece>,
}

pub(crate) fn locate_piece(replica_id: ReplicaId, blocks: &Range<u64>, chunk: u32) -> (FileName, u64) {
    let (segment, offset) = locate_address(Extent::Chunk(chunk).get_address(get_index_in_region(blocks.start)));
    (FileName::Data { replica_id, segment }, offset)
}

impl RedirectedWrite {
    /// `pieces` has one element per region of the write.
    pub(crate) fn new(
        position: Position,
        lineage_id: LineageId,
        first_block: u64,
        payload: &Payload,
        pieces: Vec<Piece>,
    ) -> Self {
        let checksums = payload.checksums.iter().map(|checksum| StoredChecksum::new(*checksum, position.lsn)).collect();
        Self { position, lineage_id, first_block, checksums, pieces }
    }

    /// Returns a copy with the full checksums of `record`, which is the result of [`Self::read_record`].
    pub(crate) fn convert_checksums(&self, record: &Record) -> Self {
        let RecordBody::Write { payload, .. } = &record.body else { unreachable!("only writes are redirected") };
        Self::new(self.position, self.lineage_id, self.first_block, payload, self.pieces.clone())
    }

    pub(crate) fn get_blocks(&self) -> Range<u64> {
        self.first_block..self.first_block + self.checksums.len() as u64
    }

    /// Yields the blocks and the checksums of each piece.
    pub(crate) fn iter_pieces(&self) -> impl Iterator<Item = (Range<u64>, &[StoredChecksum], &Piece)> {
        get_regions(&self.get_blocks()).zip(&self.pieces).map(|(region, piece)| {
            let blocks = intersect_region(&self.get_blocks(), region);
            let indexes = (blocks.start - self.first_block) as usize..(blocks.end - self.first_block) as usize;
            (blocks, &self.checksums[indexes], piece)
        })
    }

    pub(crate) fn iter_chunks(&self) -> impl Iterator<Item = u32> {
        self.pieces.iter().filter_map(Piece::get_chunk)
    }

    pub(crate) fn iter_part_regions(&self) -> impl Iterator<Item = Region> {
        let pieces = get_regions(&self.get_blocks()).zip(&self.pieces);
        pieces.filter_map(|(region, piece)| matches!(piece, Piece::Part(_)).then_some(region))
    }

    pub(crate) fn has_part(&self, region: Region) -> bool {
        self.iter_part_regions().any(|other| other == region)
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.first_block.checked_add(self.checksums.len() as u64).is_some_and(|end_block| end_block <= END_BLOCK)
            && get_regions(&self.get_blocks()).len() == self.pieces.len()
            && self.iter_pieces().all(|(_, checksums, piece)| match piece {
                Piece::Inline(data) => data.len() == checksums.len() * BLOCK_SIZE,
                Piece::Chunk(chunk) | Piece::Part(chunk) => *chunk < END_CHUNK,
            })
    }

    /// Returns the record of the replica whose files have `replica_id`, or `None` if its data is damaged.
    pub(crate) async fn read_record(&self, disk: &DiskQueue, replica_id: ReplicaId) -> Option<Arc<Record>> {
        let mut data = BytesMut::with_capacity(self.checksums.len() * BLOCK_SIZE);
        for (blocks, checksums, piece) in self.iter_pieces() {
            match piece {
                Piece::Inline(inline_data) => data.extend_from_slice(inline_data),
                Piece::Chunk(chunk) | Piece::Part(chunk) => {
                    let (file, offset) = locate_piece(replica_id, &blocks, *chunk);
                    data.extend_from_slice(
                        &disk.read_with_retries(file, offset, checksums.len() * BLOCK_SIZE).await.ok()?,
                    );
                }
            }
        }
        let payload = Payload::new(data.freeze(), self.lineage_id, self.first_block * BLOCK_BYTES);
        let mut checksums = self.checksums.iter().zip(&payload.checksums);
        let is_intact = checksums.all(|(stored, computed)| stored.matches_data(*computed, self.position.lsn));
        let body = is_intact.then_some(RecordBody::Write { first_block: self.first_block, payload })?;
        Some(Arc::new(Record { position: self.position, body }))
    }
}
