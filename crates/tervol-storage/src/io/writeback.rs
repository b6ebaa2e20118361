//! Writes the dirty blocks of a replica to its data files.

use std::cell::Cell;

use bytes::Bytes;
use futures::future::join_all;
use tervol_protocol::BLOCK_SIZE;

use super::Io;
use super::scheduler::IoClass;
use crate::disk::{Direction, PooledBuffer};
use crate::file_name::FileName;
use crate::geometry::{Address, locate_address};
use crate::replica::DiskReplica;

/// Enough to fill the deepest writeback queue.
const CONCURRENT_BATCH_COUNT: usize = 8;

impl Io {
    /// Writes the dirty blocks at `addresses` without a flush, and waits for earlier writes to them.
    /// `report_progress` receives each further number of addresses that are done.
    pub async fn write_back_blocks(
        &self,
        replica: &DiskReplica,
        mut addresses: Vec<Address>,
        class: IoClass,
        report_progress: impl Fn(usize),
    ) {
        addresses.sort_unstable();
        addresses.dedup();
        let remaining = Cell::new(&addresses[..]);
        let write_batches = || async {
            while !remaining.get().is_empty() && !replica.is_deleted() {
                let mut addresses = remaining.get();
                let max_block_count = self
                    .throttle
                    .get_background_page_count(Direction::Write)
                    .min(self.throttle.get_scheduler().get_max_writeback_bytes(class) / BLOCK_SIZE);
                let batch =
                    replica.modify_state(|state| state.dirty_blocks.lock_batch(&mut addresses, max_block_count));
                let address_count = remaining.replace(addresses).len() - addresses.len();
                if let Some((first_address, _)) = batch.first() {
                    let segment = locate_address(*first_address).0;
                    self.write_batch(replica, segment, &batch, class).await;
                    replica.update_state(|state| {
                        state.checkpoint.record_data_write(segment);
                        state.dirty_blocks.finish_batch(&batch);
                    });
                } else if let Some(address) = addresses.first() {
                    replica.wait_until(|state| !state.dirty_blocks.is_locked(*address)).await;
                }
                report_progress(address_count);
            }
        };
        join_all((0..CONCURRENT_BATCH_COUNT).map(|_| write_batches())).await;
        replica.modify_state(|state| state.dirty_blocks.shrink_table());
    }

    async fn write_batch(&self, replica: &DiskReplica, segment: u8, batch: &[(Address, Bytes)], class: IoClass) {
        let length = batch.len() * BLOCK_SIZE;
        let runs = batch.chunk_by(|(left, _), (right, _)| left + 1 == *right);
        let build_writes = || {
            let mut buffer = PooledBuffer::allocate(length);
            buffer.chunks_mut(BLOCK_SIZE).zip(batch).for_each(|(target, (_, data))| target.copy_from_slice(data));
            let mut data = buffer.freeze();
            runs.clone().map(move |run| (locate_address(run[0].0).1, data.split_to(run.len() * BLOCK_SIZE)))
        };
        let file = FileName::Data { replica_id: replica.id, segment };
        self.write_replica_extents(replica, class, (file, length, runs.clone().count()), build_writes).await;
    }
}
