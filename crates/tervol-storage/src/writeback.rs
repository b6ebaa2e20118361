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

/// A stripe is the unit of writeback: one chunk, or 256 consecutive slots.
pub(crate) fn get_stripe(address: Address) -> u32 {
    (address / BLOCKS_PER_REGION) as u32
}

impl Engine {
    /// Writes the blocks of `stripe` that are dirty now, without a flush, and returns their number.
    pub async fn write_back_stripe(&self, replica: &Replica, stripe: u32, class: IoClass) -> usize {
        let _lock = replica.lock_stripe(stripe).await;
        let first_address = u64::from(stripe) * BLOCKS_PER_REGION;
        let blocks: Vec<(Address, Bytes)> = {
            let dirty_blocks = &replica.state.borrow().dirty_blocks;
            let blocks = dirty_blocks.range(first_address..first_address + BLOCKS_PER_REGION);
            blocks.map(|(address, data)| (*address, data.clone())).collect()
        };
        if blocks.is_empty() {
            return 0;
        }
        let (runs, max_length) =
            (blocks.chunk_by(|(left, _), (right, _)| left + 1 == *right), self.get_background_page_count());
        join_all(runs.flat_map(|run| run.chunks(max_length)).map(|run| self.write_run(replica, class, run))).await;

        let mut state = replica.state.borrow_mut();
        state.unflushed_segments.insert(locate_address(first_address).0);
        for (address, written_data) in &blocks {
            if state.dirty_blocks.get(address).is_some_and(|data| data.as_ptr() == written_data.as_ptr()) {
                state.dirty_blocks.remove(address);
            }
        }
        blocks.len()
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
