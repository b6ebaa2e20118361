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
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE, Payload, Position, Record, RecordBody, ReplicaId};

use crate::apply::PendingRecord;
use crate::disk::{PAGE_SIZE, allocate_buffer};
use crate::engine::Engine;
use crate::geometry::{
    END_BLOCK, END_CHUNK, Extent, REGION_BLOCK_COUNT, get_index_in_region, get_regions, intersect_region,
    locate_address,
};
use crate::replica::Replica;
use crate::wal::{WalEntry, WalTicket};
use crate::{DiskQueue, FileName, StoreError};

/// The blocks of a write that lie in one region.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    Inline(Bytes),
    Chunk(u32),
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
        self.pieces.iter().filter_map(|piece| if let Piece::Chunk(chunk) = piece { Some(*chunk) } else { None })
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.first_block.checked_add(self.checksums.len() as u64).is_some_and(|end_block| end_block <= END_BLOCK)
            && get_regions(&self.get_blocks()).len() == self.pieces.len()
            && self.iter_pieces().all(|(_, checksums, piece)| match piece {
                Piece::Inline(data) => data.len() == checksums.len() * BLOCK_SIZE,
                Piece::Chunk(chunk) => *chunk < END_CHUNK,
            })
    }

    /// Returns the record of the replica whose files have `replica_id`, or `None` if its data is damaged.
    pub(crate) async fn read_record(&self, disk: &DiskQueue, replica_id: ReplicaId) -> Option<Arc<Record>> {
        let mut data = BytesMut::with_capacity(self.checksums.len() * BLOCK_SIZE);
        for (blocks, checksums, piece) in self.iter_pieces() {
            match piece {
                Piece::Inline(inline_data) => data.extend_from_slice(inline_data),
                Piece::Chunk(chunk) => {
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
        let redirect = self.plan_redirect(replica, &record);
        let pending = PendingRecord { record: record.clone(), redirect: redirect.clone() };
        self.change_replica(replica, |state| state.unapplied.push_back(pending));
        let ticket = self.log_entry(replica.id, WalEntry::Append(record.clone()));
        if let Some(redirect) = redirect {
            self.wal.borrow_mut().hold_last_entry();
            self.spawn_replica_task(replica, self.clone().write_redirect(replica.clone(), record, redirect, ticket));
        }
        ticket
    }

    fn plan_redirect(&self, replica: &Replica, record: &Record) -> Option<Rc<Redirect>> {
        let RecordBody::Write { first_block, payload } = &record.body else { return None };
        let min_bytes = self.options.min_redirect_bytes;
        if (payload.data.len() as u64) < min_bytes || self.is_disk_full() || self.is_removing_files(replica.id) {
            return None;
        }
        let blocks = *first_block..first_block + payload.get_block_count();
        let plan_piece = |region| {
            let piece = intersect_region(&blocks, region);
            let (start, count) = ((piece.start - first_block) as usize, (piece.end - piece.start) as usize);
            let reserve_chunk = || replica.state.borrow_mut().map.chunks.reserve_units(1, count < REGION_BLOCK_COUNT);
            let chunk = (count as u64 * BLOCK_BYTES >= min_bytes).then(reserve_chunk).flatten();
            chunk.map_or_else(
                || Piece::Inline(payload.data.slice(start * BLOCK_SIZE..(start + count) * BLOCK_SIZE)),
                Piece::Chunk,
            )
        };
        let (pieces, checksums) = (get_regions(&blocks).map(plan_piece).collect(), payload.checksums.clone());
        let write = RedirectedWrite { position: record.position, first_block: *first_block, checksums, pieces };
        let has_chunk = write.iter_chunks().next().is_some();
        has_chunk.then(|| Rc::new(Redirect { write: Arc::new(write), has_succeeded: Cell::new(None) }))
    }

    async fn write_redirect(
        self: Rc<Self>,
        replica: Rc<Replica>,
        record: Arc<Record>,
        redirect: Rc<Redirect>,
        ticket: WalTicket,
    ) {
        let RecordBody::Write { first_block, payload } = &record.body else {
            unreachable!("only writes are redirected")
        };
        let writes = redirect.write.iter_pieces().filter_map(|(blocks, checksums, piece)| {
            let Piece::Chunk(chunk) = *piece else { return None };
            let start = (blocks.start - first_block) as usize * BLOCK_SIZE;
            Some(self.write_piece(
                &replica,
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
        mut data: Bytes,
    ) -> Result<(), StoreError> {
        // The record may be truncated, and its chunk reused, before this write completes.
        let _lock = replica.lock_stripe(chunk).await;
        let (file, offset) = locate_piece(replica.id, &blocks, chunk);
        self.create_replica_file(replica, file).await?;
        if !data.as_ptr().addr().is_multiple_of(PAGE_SIZE) {
            let mut buffer = allocate_buffer(data.len());
            buffer.extend_from_slice(&data);
            data = buffer.freeze();
        }
        self.has_written.set(true);
        self.disk.write_durably(file, offset, data).await
    }
}
