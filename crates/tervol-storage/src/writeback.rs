//! Writes dirty blocks to the data files, and merges block versions from peers.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join_all;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BLOCK_SIZE, BlockVersions, VersionRun};

use crate::disk::allocate_buffer;
use crate::engine::Engine;
use crate::geometry::{
    END_BLOCK, MAX_BACKGROUND_PAGE_COUNT, Region, get_blocks, get_index_in_region, get_regions, intersect_region,
    locate_block,
};
use crate::replica::{DirtyBlock, Reader, Replica};
use crate::scheduler::IoClass;
use crate::table::{BlockEntry, BlockKind};
use crate::view::{CachePolicy, View};
use crate::{FileName, ReadError};

impl Engine {
    /// Writes the blocks of `region` that are dirty now, without a flush, and returns their number.
    pub async fn write_back_region(&self, replica: &Replica, region: Region, class: IoClass) -> usize {
        let _lock = replica.lock_region(region).await;
        let blocks: Vec<(u64, DirtyBlock)> = {
            let state = replica.state.borrow();
            state.dirty_blocks.range(get_blocks(region)).map(|(block, dirty)| (*block, dirty.clone())).collect()
        };
        if blocks.is_empty() {
            return 0;
        }
        let is_conflicting = |reader: &Reader| {
            let first_index = blocks.partition_point(|(block, _)| *block < reader.blocks.start);
            reader.reads_data && blocks.get(first_index).is_some_and(|(block, _)| *block < reader.blocks.end)
        };
        replica.wait_for_readers(is_conflicting).await;

        let runs = blocks.chunk_by(|(left, _), (right, _)| left + 1 == *right);
        let write_run = |run| self.write_run(replica, class, run);
        join_all(runs.flat_map(|run| run.chunks(MAX_BACKGROUND_PAGE_COUNT)).map(write_run)).await;

        let mut state = replica.state.borrow_mut();
        state.unflushed_segments.insert(locate_block(blocks[0].0).0);
        for (block, written) in &blocks {
            // An equal stamp means equal data.
            if state.dirty_blocks.get(block).is_some_and(|dirty| dirty.stamp == written.stamp) {
                state.dirty_blocks.remove(block);
            }
        }
        blocks.len()
    }

    async fn write_run(&self, replica: &Replica, class: IoClass, run: &[(u64, DirtyBlock)]) {
        let ((segment, offset), length) = (locate_block(run[0].0), run.len() * BLOCK_SIZE);
        let build_data = || {
            let mut buffer = allocate_buffer(length);
            run.iter().for_each(|(_, dirty)| buffer.extend_from_slice(&dirty.data));
            buffer.freeze()
        };
        let file = FileName::Data { replica_id: replica.id, segment };
        self.write_replica_file(replica, class, (file, offset, length), build_data).await;
    }

    /// Starts the merge at once. The future resolves when the accepted blocks are written.
    pub fn start_merge(
        self: &Rc<Self>,
        replica: Rc<Replica>,
        versions: BlockVersions,
        replaces_lost: bool,
    ) -> Result<oneshot::Receiver<()>, ReadError> {
        validate_versions(&versions)?;
        let (sender, receiver) = oneshot::channel();
        let sequence = replica.state.borrow_mut().allocate_sequence();
        replica.state.borrow_mut().pending_merges.insert(sequence);
        let engine = self.clone();
        self.spawn_replica_task(&replica.clone(), async move {
            engine.merge_versions(&replica, &versions, replaces_lost).await;
            replica.update_state(|state| state.pending_merges.remove(&sequence));
            if !replica.is_deleted() {
                let _ = sender.send(());
            }
        });
        Ok(receiver)
    }

    async fn merge_versions(self: &Rc<Self>, replica: &Rc<Replica>, versions: &BlockVersions, replaces_lost: bool) {
        let payload = &versions.payload;
        let mut blocks = (0..payload.checksums.len()).map(|index| (payload.checksums[index], payload.get_block(index)));
        let pieces = versions.runs.iter().flat_map(|run| {
            let blocks = get_run_blocks(run);
            get_regions(&blocks).map(move |region| (region, intersect_region(&blocks, region), run))
        });
        for pieces in pieces.collect::<Vec<_>>().chunk_by(|left, right| left.0 == right.0) {
            let region = pieces[0].0;
            // The view keeps versions that are applied meanwhile in the deltas, where `insert_version` sees them.
            let view = View::capture(self, replica, get_blocks(region), false);
            let mut stored_entries = view.load_region(region, IoClass::Bulk, CachePolicy::Use).await;
            for entry in stored_entries.iter_mut().filter(|entry| entry.kind == BlockKind::Lost && !replaces_lost) {
                entry.stamp.0 = u64::MAX;
            }
            for (_, range, run) in pieces {
                self.merge_run(replica, range.clone(), run, &stored_entries[..], &mut blocks);
            }
            drop(view);
            self.write_back_region(replica, region, IoClass::Bulk).await;
        }
    }

    /// The merge rule. Equality counts, because a stamp can be on disk without its data.
    fn merge_run(
        &self,
        replica: &Replica,
        range: Range<u64>,
        run: &VersionRun,
        stored_entries: &[BlockEntry],
        blocks: &mut impl Iterator<Item = (u32, Bytes)>,
    ) {
        let ignore_stamps = mutation::is_enabled(Mutation::SkipMergeRule);
        let is_accepted = |block: &u64| {
            let stored = stored_entries[get_index_in_region(*block)];
            let is_redundant = !run.has_data && stored == BlockEntry::UNWRITTEN && run.stamp == stored.stamp;
            !is_redundant && (run.stamp >= stored.stamp || ignore_stamps)
        };
        self.change_replica(replica, |state| {
            if run.has_data {
                for (block, (checksum, data)) in range.zip(blocks).filter(|(block, _)| is_accepted(block)) {
                    let entry = BlockEntry { stamp: run.stamp, checksum, kind: BlockKind::Data };
                    state.insert_version(block..block + 1, entry, Some(data), ignore_stamps);
                }
            } else {
                for range in crate::geometry::coalesce_pages(range.filter(is_accepted), 0, usize::MAX) {
                    state.insert_version(range, BlockEntry::new_tombstone(run.stamp), None, ignore_stamps);
                }
            }
        });
    }
}

fn get_run_blocks(run: &VersionRun) -> Range<u64> {
    run.first_block..run.first_block.saturating_add(run.block_count.into())
}

fn validate_versions(versions: &BlockVersions) -> Result<(), ReadError> {
    let data_block_count: u64 =
        versions.runs.iter().map(|run| u64::from(run.has_data) * u64::from(run.block_count)).sum();
    let is_valid = versions.runs.iter().all(|run| get_run_blocks(run).end <= END_BLOCK)
        && versions.payload.data.len() as u64 == data_block_count * BLOCK_SIZE as u64
        && versions.payload.is_valid();
    let first_block = versions.runs.first().map_or(0, |run| run.first_block.min(END_BLOCK - 1));
    if is_valid { Ok(()) } else { Err(ReadError::Damaged { blocks: first_block..first_block + 1 }) }
}
