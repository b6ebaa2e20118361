//! Writes dirty blocks to the data files.

use bytes::Bytes;
use futures::future::join_all;
use tervol_protocol::{BLOCK_SIZE, BLOCKS_PER_REGION};

use crate::FileName;
use crate::disk::allocate_buffer;
use crate::engine::Engine;
use crate::geometry::{Address, locate_address};
use crate::replica::Replica;
use crate::scheduler::IoClass;

pub(crate) struct DirtyBlock {
    pub data: Bytes,
    /// `ReplicaState::capture_count` when a record wrote it, or zero if it came from a peer.
    pub capture_count: u64,
}

/// A stripe is the unit of writeback: one chunk, or 256 consecutive slots.
pub(crate) fn get_stripe(address: Address) -> u32 {
    (address / BLOCKS_PER_REGION) as u32
}

impl Engine {
    /// Writes the dirty blocks of `stripe` without a flush, and returns their number.
    ///
    /// Skips those that a record has written since the last checkpoint's capture, even if that leaves the captured version
    /// unwritten: a recovery from that checkpoint applies the record again. A hot block is thus never written back.
    pub async fn write_back_stripe(&self, replica: &Replica, stripe: u32, class: IoClass) -> usize {
        let _lock = replica.lock_stripe(stripe).await;
        let first_address = u64::from(stripe) * BLOCKS_PER_REGION;
        let (blocks, dirty_count): (Vec<(Address, Bytes)>, _) = {
            let state = replica.state.borrow();
            let blocks = state.dirty_blocks.range(first_address..first_address + BLOCKS_PER_REGION);
            let due_blocks = blocks.clone().filter(|(_, dirty)| dirty.capture_count < state.capture_count);
            (due_blocks.map(|(address, dirty)| (*address, dirty.data.clone())).collect(), blocks.count())
        };
        if blocks.is_empty() {
            return dirty_count;
        }
        let (runs, max_length) =
            (blocks.chunk_by(|(left, _), (right, _)| left + 1 == *right), self.get_background_page_count());
        join_all(runs.flat_map(|run| run.chunks(max_length)).map(|run| self.write_run(replica, class, run))).await;

        let mut state = replica.state.borrow_mut();
        state.unflushed_segments.insert(locate_address(first_address).0);
        for (address, written_data) in &blocks {
            if state.dirty_blocks.get(address).is_some_and(|dirty| dirty.data.as_ptr() == written_data.as_ptr()) {
                state.dirty_blocks.remove(address);
            }
        }
        dirty_count
    }

    async fn write_run(&self, replica: &Replica, class: IoClass, run: &[(Address, Bytes)]) {
        let ((segment, offset), length) = (locate_address(run[0].0), run.len() * BLOCK_SIZE);
        let build_data = || {
            let mut buffer = allocate_buffer(length);
            run.iter().for_each(|(_, data)| buffer.extend_from_slice(data));
            buffer.freeze()
        };
        let file = FileName::Data { replica_id: replica.id, segment };
        self.write_replica_file(replica, class, (file, offset, length), build_data).await;
    }
}
