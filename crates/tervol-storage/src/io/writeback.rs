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
        addresses: Vec<Address>,
        class: IoClass,
        report_progress: impl Fn(usize),
    ) {
        self.write_batches(replica, addresses, &Bytes::new(), class, report_progress).await;
    }

    /// Like [`Self::write_back_blocks`] for bulk work. Blocks that are consecutive in the aligned `buffer` are not copied.
    pub async fn write_back_buffer(&self, replica: &DiskReplica, addresses: Vec<Address>, buffer: &Bytes) {
        self.write_batches(replica, addresses, buffer, IoClass::Bulk, drop).await;
    }

    async fn write_batches(
        &self,
        replica: &DiskReplica,
        mut addresses: Vec<Address>,
        buffer: &Bytes,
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
                    self.write_batch(replica, segment, &batch, buffer, class).await;
                    replica.update_state(|state| {
                        state.checkpoint.record_data_write(segment);
                        state.dirty_blocks.finish_batch(&batch);
                    });
                } else if let Some(address) = addresses.first() {
                    let wait = replica.wait_until(|state| !state.dirty_blocks.is_locked(*address));
                    if class == IoClass::Writeback { self.throttle.wait_for_bulk_work(wait).await } else { wait.await }
                }
                report_progress(address_count);
            }
        };
        join_all((0..CONCURRENT_BATCH_COUNT).map(|_| write_batches())).await;
        replica.modify_state(|state| state.dirty_blocks.shrink_table());
    }

    async fn write_batch(
        &self,
        replica: &DiskReplica,
        segment: u8,
        batch: &[(Address, Bytes)],
        buffer: &Bytes,
        class: IoClass,
    ) {
        let length = batch.len() * BLOCK_SIZE;
        let runs = batch.chunk_by(|(left, _), (right, _)| left + 1 == *right);
        let build_writes = || {
            let mut data = gather_batch(batch, buffer);
            runs.clone().map(move |run| (locate_address(run[0].0).1, data.split_to(run.len() * BLOCK_SIZE)))
        };
        let file = FileName::Data { replica_id: replica.id, segment };
        self.write_replica_extents(replica, class, (file, length, runs.clone().count()), build_writes).await;
    }
}

/// Returns a slice of `source` if that holds the data of `batch` in order, and otherwise a copy.
fn gather_batch(batch: &[(Address, Bytes)], source: &Bytes) -> Bytes {
    let length = batch.len() * BLOCK_SIZE;
    let start = batch[0].1.as_ptr().addr().wrapping_sub(source.as_ptr().addr());
    let source_blocks = source.get(start..).unwrap_or_default().chunks(BLOCK_SIZE).take(batch.len());
    if source_blocks.map(<[u8]>::as_ptr).eq(batch.iter().map(|(_, data)| data.as_ptr())) {
        return source.slice(start..start + length);
    }
    let mut buffer = PooledBuffer::allocate(length);
    buffer.chunks_mut(BLOCK_SIZE).zip(batch).for_each(|(target, (_, data))| target.copy_from_slice(data));
    buffer.freeze()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_a_batch_unless_it_is_consecutive_in_its_source() {
        let source = Bytes::from_iter((0..4).flat_map(|index| [index; BLOCK_SIZE]));
        let mut blocks: Vec<_> = source.chunks(BLOCK_SIZE).map(|block| source.slice_ref(block)).collect();
        blocks.push(Bytes::from(vec![4; BLOCK_SIZE]));
        for (indexes, is_copied) in [([1, 2], false), ([0, 2], true), ([2, 1], true), ([3, 4], true), ([4, 0], true)] {
            let data = gather_batch(&indexes.map(|index| (0, blocks[index].clone())), &source);
            assert_eq!(data, indexes.map(|index| [index as u8; BLOCK_SIZE]).concat());
            assert_eq!(!source.as_ptr_range().contains(&data.as_ptr()), is_copied, "indexes={indexes:?}");
        }
    }
}
