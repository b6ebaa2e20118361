//! Writes the data of a large record once: to new chunks, to which its WAL entry only refers.
//!
//! The record waits in its replica's queue until the chunks are durable. If the disk has no space for them, the entry
//! carries the data itself.

use std::rc::Rc;
use std::sync::Arc;

use futures::future::join_all;
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE, REGION_BYTES, Record, RecordBody, ReplicaId};

use super::append::Appender;
use crate::error::StoreError;
use crate::geometry::{REGION_BLOCK_COUNT, get_indexes, get_regions, intersect_region};
use crate::replica::{ReaderGuard, Redirect, ReplicaState, Stream};
use crate::space::UnitKind;
use crate::wal::{Piece, RedirectedWrite, locate_piece};

/// A stream's write is redirected from this fraction of `min_redirect_bytes`, 128 KiB by default. For a shorter one, the
/// second flush costs more than the second copy.
const MIN_STREAM_WRITE_DIVISOR: u64 = 8;

impl Appender {
    /// Returns whether a write of `length` bytes is long enough for any part of it to be redirected.
    pub(super) fn is_redirect_candidate(&self, length: usize) -> bool {
        length as u64 >= self.options.min_redirect_bytes / MIN_STREAM_WRITE_DIVISOR
    }

    /// Reserves chunks for `record`, which continues `continued_stream`. Returns `None` if the WAL must carry all its data.
    pub(super) fn plan_redirect(
        &self,
        replica_id: ReplicaId,
        state: &mut ReplicaState,
        record: &Record,
        continued_stream: Option<Stream>,
    ) -> Option<Rc<Redirect>> {
        let RecordBody::Write { first_block, payload } = &record.body else { return None };
        let min_bytes = self.options.min_redirect_bytes;
        let blocks = *first_block..first_block + payload.get_block_count();
        // An overwrite through the WAL is in place, so it adds no dead space.
        if min_bytes > REGION_BYTES
            || self.space.has_blocked_write()
            || self.space.get_budget().should_avoid_growth(replica_id)
            || self.open_files.is_removing_files(replica_id)
        {
            return None;
        }
        let (stream_start, mut open_chunk) =
            continued_stream.map_or((blocks.start, None), |stream| (stream.blocks.start, stream.open_chunk));
        let plan_piece = |region| {
            let piece = intersect_region(&blocks, region);
            let indexes = get_indexes(&piece);
            let allocator = &mut state.map.allocator;
            let is_partial = indexes.len() < REGION_BLOCK_COUNT;
            if is_partial && indexes.start == 0 && (piece.start - stream_start) * BLOCK_BYTES >= min_bytes {
                open_chunk = allocator.reserve_units(UnitKind::Chunk, 1);
            }
            if let Some(chunk) = open_chunk {
                open_chunk.take_if(|_| indexes.end == REGION_BLOCK_COUNT);
                return Piece::Part(chunk);
            }
            let start = (piece.start - first_block) as usize * BLOCK_SIZE;
            let length = indexes.len() * BLOCK_SIZE;
            let chunk = (length as u64 >= min_bytes).then(|| allocator.reserve_units(UnitKind::Chunk, 1)).flatten();
            chunk.map_or_else(|| Piece::Inline(payload.data.slice(start..start + length)), Piece::Chunk)
        };
        let mut pieces: Vec<_> = get_regions(&blocks).map(plan_piece).collect();
        state.streams.insert_stream(Stream { blocks: stream_start..blocks.end, open_chunk });
        if pieces.iter().all(|piece| piece.get_chunk().is_none()) {
            return None;
        }
        // As a dirty block, a slice would keep the whole payload in memory, although the WAL counts only its own size.
        for piece in &mut pieces {
            if let Piece::Inline(data) = piece {
                *data = bytes::Bytes::copy_from_slice(data);
            }
        }
        let lineage_id = state.metadata.volume_state.lineage_id;
        let write = RedirectedWrite::new(record.position, lineage_id, *first_block, payload, pieces);
        Some(Rc::new(Redirect::new(write)))
    }

    pub(super) async fn write_redirect(self: Rc<Self>, pin: ReaderGuard, record: Arc<Record>, redirect: Rc<Redirect>) {
        let RecordBody::Write { first_block, payload } = &record.body else {
            unreachable!("only writes are redirected")
        };
        let replica = pin.get_replica();
        let writes = redirect.write.iter_pieces().filter_map(|(blocks, checksums, piece)| {
            let chunk = piece.get_chunk()?;
            let start = (blocks.start - first_block) as usize * BLOCK_SIZE;
            let (file, offset) = locate_piece(replica.id, &blocks, chunk);
            Some(self.io.write_guest_data(
                replica,
                file,
                offset,
                payload.data.slice(start..start + checksums.len() * BLOCK_SIZE),
            ))
        });
        let has_succeeded = match join_all(writes).await.into_iter().collect() {
            Err::<(), StoreError>(error) if error.is_out_of_space() || replica.is_deleted() => false,
            result => {
                self.runtime.require_success(result).await;
                true
            }
        };
        redirect.finish(has_succeeded);
        self.log.schedule_writes(replica);
        self.log.submit_wal_batches();
    }
}
