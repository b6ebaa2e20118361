//! Writes the data of a large record once: to new chunks, to which its WAL entry only refers.
//!
//! The entry waits in the WAL's queue until the chunks are durable. If the disk has no space for them, it carries the
//! data itself.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE, Payload, Position, REGION_BYTES, Record, RecordBody, ReplicaId};

use crate::apply::PendingRecord;
use crate::disk::PooledBuffer;
use crate::engine::Engine;
use crate::file_view::FileView;
use crate::geometry::{
    END_BLOCK, END_CHUNK, Extent, REGION_BLOCK_COUNT, Region, get_index_in_region, get_indexes, get_regions,
    intersect_region, locate_address,
};
use crate::replica::Replica;
use crate::sequential::Stream;
use crate::wal::{WalEntry, WalTicket};
use crate::{DiskQueue, FileName, StoreError};

/// A stream's write is redirected from this fraction of `min_redirect_bytes`, 128 KiB by default. For a shorter one, the
/// second flush costs more than the second copy.
const MIN_STREAM_WRITE_DIVISOR: u64 = 8;

/// The blocks of a write that lie in one region.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    Inline(Bytes),
    Chunk(u32),
    /// In a chunk that the consecutive writes of a stream fill from its start.
    Part(u32),
}

impl Piece {
    fn get_chunk(&self) -> Option<u32> {
        match self {
            Self::Inline(_) => None,
            Self::Chunk(chunk) | Self::Part(chunk) => Some(*chunk),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RedirectedWrite {
    pub position: Position,
    first_block: u64,
    checksums: Vec<u32>,
    pieces: Vec<Piece>,
}

pub(crate) struct Redirect {
    pub write: Arc<RedirectedWrite>,
    /// `None` while the chunks are being written.
    pub has_succeeded: Cell<Option<bool>>,
}

impl Redirect {
    pub fn is_written(&self) -> bool {
        self.has_succeeded.get() == Some(true)
    }
}

fn locate_piece(replica_id: ReplicaId, blocks: &Range<u64>, chunk: u32) -> (FileName, u64) {
    let (segment, offset) = locate_address(Extent::Chunk(chunk).get_address(get_index_in_region(blocks.start)));
    (FileName::Data { replica_id, segment }, offset)
}

impl RedirectedWrite {
    fn get_blocks(&self) -> Range<u64> {
        self.first_block..self.first_block + self.checksums.len() as u64
    }

    /// Yields the blocks and the checksums of each piece.
    pub(crate) fn iter_pieces(&self) -> impl Iterator<Item = (Range<u64>, &[u32], &Piece)> {
        get_regions(&self.get_blocks()).zip(&self.pieces).map(|(region, piece)| {
            let blocks = intersect_region(&self.get_blocks(), region);
            let indexes = (blocks.start - self.first_block) as usize..(blocks.end - self.first_block) as usize;
            (blocks, &self.checksums[indexes], piece)
        })
    }

    pub(crate) fn iter_chunks(&self) -> impl Iterator<Item = u32> {
        self.pieces.iter().filter_map(Piece::get_chunk)
    }

    pub(crate) fn has_part(&self, region: Region) -> bool {
        let mut pieces = get_regions(&self.get_blocks()).zip(&self.pieces);
        pieces.any(|(other, piece)| other == region && matches!(piece, Piece::Part(_)))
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
                    data.extend_from_slice(&disk.read(file, offset, checksums.len() * BLOCK_SIZE).await.ok()?);
                }
            }
        }
        let payload = Payload { data: data.freeze(), checksums: self.checksums.clone() };
        let body = payload.is_valid().then_some(RecordBody::Write { first_block: self.first_block, payload })?;
        Some(Arc::new(Record { position: self.position, body }))
    }
}

impl PendingRecord {
    /// Recovery reads the data only if the record stays unapplied.
    pub fn from_recovered_write(write: Arc<RedirectedWrite>) -> Self {
        let record = Arc::new(Record { position: write.position, body: RecordBody::Omitted });
        Self { record, redirect: Some(Rc::new(Redirect { write, has_succeeded: Cell::new(Some(true)) })) }
    }
}

impl Engine {
    pub fn append_record(self: &Rc<Self>, replica: &Rc<Replica>, record: Arc<Record>) -> WalTicket {
        if let RecordBody::Write { first_block, payload } = &record.body {
            let regions = get_regions(&(*first_block..first_block + payload.get_block_count()));
            regions.for_each(|region| self.prefetch_region(replica, region));
        }
        let redirect = self.plan_redirect(replica, &record);
        let pending = PendingRecord { record: record.clone(), redirect: redirect.clone() };
        self.change_replica(replica, |state| state.unapplied.push_back(pending));
        let ticket = self.log_entry(replica.id, WalEntry::Append(record.clone()));
        if let Some(redirect) = redirect {
            self.wal.borrow_mut().hold_last_entry();
            // The record may be truncated before its chunks are written, and the view then delays their reuse.
            let view = FileView::capture(replica, &(0..0), false);
            self.spawn_replica_task(replica, self.clone().write_redirect(view, record, redirect, ticket));
        }
        ticket
    }

    fn plan_redirect(&self, replica: &Replica, record: &Record) -> Option<Rc<Redirect>> {
        let state = &mut *replica.state.borrow_mut();
        let continued_stream = state.streams.take_continued_stream(record);
        let RecordBody::Write { first_block, payload } = &record.body else { return None };
        let (min_bytes, blocks) =
            (self.options.min_redirect_bytes, *first_block..first_block + payload.get_block_count());
        if (payload.data.len() as u64) < min_bytes / MIN_STREAM_WRITE_DIVISOR {
            let extend_stream = |stream: Stream| Stream { blocks: stream.blocks.start..blocks.end, open_chunk: None };
            continued_stream.into_iter().for_each(|stream| state.streams.insert_stream(extend_stream(stream)));
            return None;
        }
        if min_bytes > REGION_BYTES || self.is_disk_full() || self.is_removing_files(replica.id) {
            return None;
        }
        let (stream_start, mut open_chunk) =
            continued_stream.map_or((blocks.start, None), |stream| (stream.blocks.start, stream.open_chunk));
        let plan_piece = |region| {
            let piece = intersect_region(&blocks, region);
            let (indexes, chunks) = (get_indexes(&piece), &mut state.map.chunks);
            let is_partial = indexes.len() < REGION_BLOCK_COUNT;
            if is_partial && indexes.start == 0 && (piece.start - stream_start) * BLOCK_BYTES >= min_bytes {
                open_chunk = chunks.reserve_units(1, false);
            }
            if let Some(chunk) = open_chunk {
                open_chunk.take_if(|_| indexes.end == REGION_BLOCK_COUNT);
                return Piece::Part(chunk);
            }
            let (start, length) = ((piece.start - first_block) as usize * BLOCK_SIZE, indexes.len() * BLOCK_SIZE);
            let chunk = (length as u64 >= min_bytes).then(|| chunks.reserve_units(1, is_partial)).flatten();
            chunk.map_or_else(|| Piece::Inline(payload.data.slice(start..start + length)), Piece::Chunk)
        };
        let pieces: Vec<_> = get_regions(&blocks).map(plan_piece).collect();
        state.streams.insert_stream(Stream { blocks: stream_start..blocks.end, open_chunk });
        pieces.iter().any(|piece| piece.get_chunk().is_some()).then(|| {
            let (position, checksums) = (record.position, payload.checksums.clone());
            let write = Arc::new(RedirectedWrite { position, first_block: *first_block, checksums, pieces });
            Rc::new(Redirect { write, has_succeeded: Cell::new(None) })
        })
    }

    async fn write_redirect(
        self: Rc<Self>,
        view: FileView,
        record: Arc<Record>,
        redirect: Rc<Redirect>,
        ticket: WalTicket,
    ) {
        let RecordBody::Write { first_block, payload } = &record.body else {
            unreachable!("only writes are redirected")
        };
        let replica = &view.replica;
        let writes = redirect.write.iter_pieces().filter_map(|(blocks, checksums, piece)| {
            let chunk = piece.get_chunk()?;
            let start = (blocks.start - first_block) as usize * BLOCK_SIZE;
            Some(self.write_piece(
                replica,
                blocks,
                chunk,
                payload.data.slice(start..start + checksums.len() * BLOCK_SIZE),
            ))
        });
        let has_succeeded = match join_all(writes).await.into_iter().collect() {
            Err::<(), StoreError>(error) if error.is_out_of_space() || replica.is_deleted() => false,
            result => {
                self.require_success(result).await;
                true
            }
        };
        replica.update_state(|_| redirect.has_succeeded.set(Some(has_succeeded)));
        let replacement = has_succeeded.then(|| WalEntry::AppendRedirected(redirect.write.clone()));
        self.wal.borrow_mut().release_entry(ticket, replacement);
        self.submit_wal_batches();
    }

    async fn write_piece(
        &self,
        replica: &Replica,
        blocks: Range<u64>,
        chunk: u32,
        data: Bytes,
    ) -> Result<(), StoreError> {
        let (file, offset) = locate_piece(replica.id, &blocks, chunk);
        self.create_replica_file(replica, file).await?;
        let mut buffer = PooledBuffer::allocate(data.len());
        buffer.copy_from_slice(&data);
        self.has_written.set(true);
        self.disk.write_durably(file, offset, buffer.freeze()).await
    }
}
