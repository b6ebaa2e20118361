//! Writes the dirty blocks of a replica to its data files.

use std::cell::Cell;

use bytes::Bytes;
use futures::future::join_all;
use tervol_protocol::BLOCK_SIZE;

use super::Io;
use super::scheduler::IoClass;
use crate::disk::{Direction, PAGE_SIZE, PooledBuffer};
use crate::file_name::FileName;
use crate::geometry::{Address, locate_address};
use crate::replica::DiskReplica;

/// Enough to fill the deepest writeback queue.
const CONCURRENT_BATCH_COUNT: usize = 8;
/// The requests of a batch share a permit, a step and a system call. It is also the depth of shallow writeback.
const SHALLOW_BATCH_REQUEST_COUNT: usize = 4;
/// Half the depth of urgent writeback.
const URGENT_BATCH_REQUEST_COUNT: usize = 16;
/// Sorting takes the event loop about 20 ns per address.
const MAX_INLINE_SORT_COUNT: usize = 4096;
/// A longer run from the heap is copied, because each of its pages takes a descriptor of the device.
const MAX_UNCOPIED_RUN_BYTES: usize = 32 << 10;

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

    /// Writes `extents` of one chunk as bulk work, without a flush. Each is a first address and aligned data. They are no dirty
    /// blocks, so nothing may refer to them yet.
    pub async fn write_unreferenced_blocks(&self, replica: &DiskReplica, extents: &[(Address, Bytes)]) {
        let max_length = self.throttle.get_bulk_page_count(Direction::Write) * BLOCK_SIZE;
        let mut transfers = Vec::<(FileName, usize, Vec<(u64, Bytes)>)>::new();
        for (address, data) in extents {
            let (segment, first_offset) = locate_address(*address);
            for (part, offset) in data.chunks(max_length).zip((first_offset..).step_by(max_length)) {
                let write = (offset, data.slice_ref(part));
                match transfers.last_mut() {
                    Some((_, length, writes))
                        if *length + part.len() <= max_length && writes.len() < SHALLOW_BATCH_REQUEST_COUNT =>
                    {
                        *length += part.len();
                        writes.push(write);
                    }
                    _ => transfers.push((FileName::Data { replica_id: replica.id, segment }, part.len(), vec![write])),
                }
            }
        }
        join_all(transfers.iter().map(|(file, length, writes)| {
            self.write_replica_extents(replica, IoClass::Bulk, (*file, *length, writes.len()), || {
                writes.iter().cloned()
            })
        }))
        .await;
    }

    async fn write_batches(
        &self,
        replica: &DiskReplica,
        addresses: Vec<Address>,
        buffer: &Bytes,
        class: IoClass,
        report_progress: impl Fn(usize),
    ) {
        let addresses = match addresses.len() {
            ..=MAX_INLINE_SORT_COUNT => sort_addresses(addresses),
            _ => self.compute(|| sort_addresses(addresses)).await,
        };
        let remaining = Cell::new(&addresses[..]);
        let write_batches = || async {
            while !remaining.get().is_empty() && !replica.is_deleted() {
                let mut addresses = remaining.get();
                let max_block_count = self
                    .throttle
                    .get_background_page_count(Direction::Write)
                    .min(self.throttle.get_scheduler().get_max_writeback_bytes(class) / BLOCK_SIZE);
                let is_urgent = class == IoClass::Writeback && self.throttle.is_writeback_urgent();
                let max_request_count =
                    if is_urgent { URGENT_BATCH_REQUEST_COUNT } else { SHALLOW_BATCH_REQUEST_COUNT };
                let batch = replica.modify_state(|state| {
                    state.dirty_blocks.lock_batch(&mut addresses, max_block_count, max_request_count)
                });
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
        let build_writes = || runs.clone().map(|run| (locate_address(run[0].0).1, gather_run(run, buffer)));
        let file = FileName::Data { replica_id: replica.id, segment };
        self.write_replica_extents(replica, class, (file, length, runs.clone().count()), build_writes).await;
    }
}

/// Also removes duplicates.
fn sort_addresses(mut addresses: Vec<Address>) -> Vec<Address> {
    addresses.sort_unstable();
    addresses.dedup();
    addresses
}

/// Returns the blocks of `run` in an aligned buffer. That is no copy if they are consecutive in `source` or in one short write.
fn gather_run(run: &[(Address, Bytes)], source: &Bytes) -> Bytes {
    let length = run.len() * BLOCK_SIZE;
    let first_data = &run[0].1;
    let start = first_data.as_ptr().addr();
    let is_consecutive =
        run.iter().zip((start..).step_by(BLOCK_SIZE)).all(|((_, data), expected)| data.as_ptr().addr() == expected);
    if is_consecutive && start.is_multiple_of(PAGE_SIZE) {
        let source_offset = start.wrapping_sub(source.as_ptr().addr());
        if source.get(source_offset..).is_some_and(|data| data.len() >= length) {
            return source.slice(source_offset..source_offset + length);
        }
        if length <= first_data.len().min(MAX_UNCOPIED_RUN_BYTES) {
            return first_data.slice(..length);
        }
    }
    let mut buffer = PooledBuffer::allocate(length);
    buffer.chunks_mut(BLOCK_SIZE).zip(run).for_each(|(target, (_, data))| target.copy_from_slice(&data[..BLOCK_SIZE]));
    buffer.freeze()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns an aligned buffer whose blocks are filled with their indexes, after `padding_bytes`.
    fn build_blocks(block_count: usize, padding_bytes: usize) -> Bytes {
        let mut buffer = crate::disk::allocate_zeroed_buffer(padding_bytes + block_count * BLOCK_SIZE);
        buffer[padding_bytes..].chunks_mut(BLOCK_SIZE).zip(0..).for_each(|(block, index)| block.fill(index));
        buffer.freeze().slice(padding_bytes..)
    }

    /// Returns whether `gather_run` copies `blocks`, after checking its result.
    fn is_run_copied(blocks: impl IntoIterator<Item = Bytes>, source: &Bytes) -> bool {
        let run = Vec::from_iter(blocks.into_iter().map(|data| (0, data)));
        let data = gather_run(&run, source);
        assert!(data.chunks(BLOCK_SIZE).eq(run.iter().map(|(_, data)| &data[..BLOCK_SIZE])));
        assert!(data.as_ptr().addr().is_multiple_of(PAGE_SIZE));
        data.as_ptr() != run[0].1.as_ptr()
    }

    #[test]
    fn copy_a_run_unless_it_is_consecutive_in_its_source() {
        let source = build_blocks(4, 0);
        let mut blocks: Vec<_> = source.chunks(BLOCK_SIZE).map(|block| source.slice_ref(block)).collect();
        blocks.push(Bytes::from(vec![4; BLOCK_SIZE]));
        for (indexes, expected) in [([1, 2], false), ([0, 2], true), ([2, 1], true), ([3, 4], true), ([4, 0], true)] {
            assert_eq!(
                is_run_copied(indexes.map(|index| blocks[index].clone()), &source),
                expected,
                "indexes={indexes:?}"
            );
        }
    }

    #[test]
    fn copy_a_run_unless_it_is_a_short_aligned_part_of_one_write() {
        for (padding_bytes, indexes, expected) in
            [(0, 0..1, false), (0, 1..9, false), (0, 0..9, true), (512, 0..2, true)]
        {
            let write = build_blocks(10, padding_bytes);
            let blocks = indexes.clone().map(|index| write.slice(index * BLOCK_SIZE..));
            assert_eq!(is_run_copied(blocks, &Bytes::new()), expected, "indexes={indexes:?}");
        }
        // A later write has replaced the second block.
        assert!(is_run_copied([build_blocks(2, 0), build_blocks(1, 0)], &Bytes::new()));
    }
}
