//! The write-back cache of a replica.

mod address_map;

use std::hint::black_box;
use std::mem::take;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tervol_protocol::BLOCK_SIZE;

use self::address_map::AddressMap;
use crate::geometry::{Address, BLOCKS_PER_SEGMENT};

struct DirtyBlock {
    /// Starts with the block. It may continue with the next blocks of its write, which writeback then need not join by a copy.
    data: Bytes,
    /// Written by a record after this many captures. `None` if it came from a peer.
    capture_count: Option<u64>,
}

/// Block data that is not yet written.
#[derive(Default)]
pub(crate) struct DirtyBlocks {
    blocks: AddressMap<DirtyBlock>,
    /// The number of checkpoints that have captured the state.
    capture_count: u64,
    /// Includes each address that was inserted since the last capture.
    new_addresses: Vec<Address>,
    /// Those with a write in progress, which orders the writes to one address.
    locked_addresses: FxHashSet<Address>,
}

impl DirtyBlocks {
    pub fn find_data(&self, address: Address) -> Option<Bytes> {
        self.blocks.find_value(address).map(|block| block.data.slice(..BLOCK_SIZE))
    }

    /// Loads the entry of `address` and the reference count of its data. Consecutive calls wait for memory together.
    pub fn prefetch_block(&self, address: Address) {
        black_box(self.blocks.find_value(address).map(|block| block.data.is_unique()));
    }

    /// `data` starts with the block. With `is_logged`, a recovery from the last captured checkpoint would insert the block again.
    pub fn insert_block(&mut self, address: Address, data: Bytes, is_logged: bool) {
        let block = DirtyBlock { data, capture_count: is_logged.then_some(self.capture_count) };
        let old_block = self.blocks.insert_value(address, block);
        if old_block.is_none_or(|old| old.capture_count != Some(self.capture_count)) {
            self.new_addresses.push(address);
        }
    }

    pub fn remove_block(&mut self, address: Address) {
        self.blocks.remove_value_if(address, |_| true);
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
    /// address that is locked already. Each result has the `data` of [`Self::insert_block`].
    ///
    /// Skips the blocks that a record has written since the last capture, even if that leaves the captured version
    /// unwritten: a recovery from that checkpoint applies the record again. A hot block is thus never written back.
    pub fn lock_batch(
        &mut self,
        addresses: &mut &[Address],
        max_block_count: usize,
        max_request_count: usize,
    ) -> Vec<(Address, Bytes)> {
        addresses.iter().take(max_request_count).for_each(|address| self.prefetch_block(*address));
        let mut batch = Vec::<(Address, Bytes)>::new();
        let mut request_count = 0;
        while let [address, remainder @ ..] = *addresses
            && !self.locked_addresses.contains(address)
        {
            if let Some(block) =
                self.blocks.find_value(*address).filter(|block| block.capture_count != Some(self.capture_count))
            {
                let last_address = batch.last().map(|(last_address, _)| *last_address);
                request_count += usize::from(last_address.is_none_or(|last| last + 1 != *address));
                if request_count > max_request_count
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

    pub fn finish_batch(&mut self, batch: &[(Address, Bytes)]) {
        for (address, written_data) in batch {
            self.locked_addresses.remove(address);
            self.blocks.remove_value_if(*address, |block| block.data.as_ptr() == written_data.as_ptr());
        }
    }

    pub fn is_locked(&self, address: Address) -> bool {
        self.locked_addresses.contains(&address)
    }

    /// A replica that was busy once must not keep its large table.
    pub fn shrink_table(&mut self) {
        self.blocks.shrink_partitions();
    }
}
