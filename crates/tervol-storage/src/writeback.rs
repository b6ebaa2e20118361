//! Holds the dirty blocks of a replica, and writes them to the data files.

use std::cell::Cell;
use std::mem::take;

use bytes::Bytes;
use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use tervol_protocol::BLOCK_SIZE;

use crate::FileName;
use crate::disk::PooledBuffer;
use crate::engine::Engine;
use crate::geometry::{Address, BLOCKS_PER_SEGMENT, locate_address};
use crate::replica::Replica;
use crate::scheduler::IoClass;

/// The requests of a batch share a permit, a buffer and a wake-up. It is also the depth of shallow writeback.
const MAX_BATCH_REQUEST_COUNT: usize = 4;
/// Enough to fill the deepest writeback queue.
const CONCURRENT_BATCH_COUNT: usize = 8;

struct DirtyBlock {
    data: Bytes,
    /// Written by a record after this many captures. `None` if it came from a peer.
    capture_count: Option<u64>,
}

/// Block data that is not yet written.
#[derive(Default)]
pub(crate) struct DirtyBlocks {
    blocks: FxHashMap<Address, DirtyBlock>,
    /// The number of checkpoints that have captured the state.
    capture_count: u64,
    /// Includes each address that was inserted since the last capture.
    new_addresses: Vec<Address>,
    /// Those with a write in progress, which orders the writes to one address.
    locked_addresses: FxHashSet<Address>,
}

impl DirtyBlocks {
    pub fn find_data(&self, address: Address) -> Option<&Bytes> {
        self.blocks.get(&address).map(|block| &block.data)
    }

    /// With `is_logged`, a recovery from the last captured checkpoint would insert the block again.
    pub fn insert_block(&mut self, address: Address, data: Bytes, is_logged: bool) {
        let block = DirtyBlock { data, capture_count: is_logged.then_some(self.capture_count) };
        if self.blocks.insert(address, block).is_none_or(|old| old.capture_count != Some(self.capture_count)) {
            self.new_addresses.push(address);
        }
    }

    pub fn remove_block(&mut self, address: Address) {
        self.blocks.remove(&address);
    }

    /// Returns the length that the result of [`Self::capture_addresses`] would have.
    pub fn count_new_addresses(&self) -> usize {
        self.new_addresses.len()
    }

    /// Returns the addresses that a checkpoint must write back.
    pub fn capture_addresses(&mut self) -> Vec<Address> {
        self.capture_count += 1;
        take(&mut self.new_addresses)
    }

    /// Locks and returns the due blocks of a prefix of the ascending `addresses`, and advances `addresses` past it. Stops before an
    /// address that is locked already.
    ///
    /// Skips the blocks that a record has written since the last capture, even if that leaves the captured version
    /// unwritten: a recovery from that checkpoint applies the record again. A hot block is thus never written back.
    fn lock_batch(&mut self, addresses: &mut &[Address], max_block_count: usize) -> Vec<(Address, Bytes)> {
        let (mut batch, mut request_count) = (Vec::<(Address, Bytes)>::new(), 0);
        while let [address, remainder @ ..] = *addresses
            && !self.locked_addresses.contains(address)
        {
            if let Some(block) =
                self.blocks.get(address).filter(|block| block.capture_count != Some(self.capture_count))
            {
                let last_address = batch.last().map(|(last_address, _)| *last_address);
                request_count += usize::from(last_address.is_none_or(|last| last + 1 != *address));
                if request_count > MAX_BATCH_REQUEST_COUNT
                    || batch.len() == max_block_count
                    || last_address.is_some_and(|last| last / BLOCKS_PER_SEGMENT != address / BLOCKS_PER_SEGMENT)
                {
                    break;
                }
                self.locked_addresses.insert(*address);
                batch.push((*address, block.data.clone()));
            }
            *addresses = remainder;
        }
        batch
    }

    fn finish_batch(&mut self, batch: &[(Address, Bytes)]) {
        for (address, written_data) in batch {
            self.locked_addresses.remove(address);
            if self.find_data(*address).is_some_and(|data| data.as_ptr() == written_data.as_ptr()) {
                self.remove_block(*address);
            }
        }
    }
}

impl Engine {
    /// Writes the dirty blocks at `addresses` without a flush, and waits for earlier writes to them.
    /// `report_progress` receives each further number of addresses that are done.
    pub async fn write_back_blocks(
        &self,
        replica: &Replica,
        mut addresses: Vec<Address>,
        class: IoClass,
        report_progress: impl Fn(usize),
    ) {
        addresses.sort_unstable();
        addresses.dedup();
        let remaining = Cell::new(&addresses[..]);
        let write_batches = || async {
            while !remaining.get().is_empty() && !replica.is_deleted() {
                let (mut addresses, max_block_count) = (remaining.get(), self.get_background_page_count());
                let batch = replica.state.borrow_mut().dirty_blocks.lock_batch(&mut addresses, max_block_count);
                let address_count = remaining.replace(addresses).len() - addresses.len();
                if let Some((first_address, _)) = batch.first() {
                    let segment = locate_address(*first_address).0;
                    self.write_batch(replica, segment, &batch, class).await;
                    replica.update_state(|state| {
                        state.unflushed_segments.insert(segment);
                        state.dirty_blocks.finish_batch(&batch);
                    });
                } else if let Some(address) = addresses.first() {
                    replica.wait_until(|state| !state.dirty_blocks.locked_addresses.contains(address)).await;
                }
                report_progress(address_count);
            }
        };
        join_all((0..CONCURRENT_BATCH_COUNT).map(|_| write_batches())).await;
        // A replica that was busy once must not keep its large table.
        let blocks = &mut replica.state.borrow_mut().dirty_blocks.blocks;
        blocks.shrink_to(4 * blocks.len());
    }

    async fn write_batch(&self, replica: &Replica, segment: u8, batch: &[(Address, Bytes)], class: IoClass) {
        let (length, runs) = (batch.len() * BLOCK_SIZE, batch.chunk_by(|(left, _), (right, _)| left + 1 == *right));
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
