//! The views and version merges in progress on one replica, numbered in the order of their start.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use super::{DiskReplica, ReplicaState};

/// The part of a replica that a live view may still read from disk.
pub(crate) struct Reader {
    pub blocks: Range<u64>,
    pub reads_data: bool,
}

impl Reader {
    pub fn reads_blocks(&self, blocks: &Range<u64>) -> bool {
        self.reads_data && self.blocks.start < blocks.end && blocks.start < self.blocks.end
    }
}

#[derive(Default)]
pub(crate) struct Operations {
    next_sequence: u64,
    readers: BTreeMap<u64, Reader>,
    merges: BTreeSet<u64>,
}

impl Operations {
    fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence - 1
    }

    /// All operations that have started have a lower sequence number.
    pub fn get_end_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// Makes the reader with `sequence` prevent writes in place and punches in `blocks`.
    pub fn protect_blocks(&mut self, sequence: u64, blocks: Range<u64>) {
        self.readers.entry(sequence).and_modify(|reader| *reader = Reader { blocks, reads_data: true });
    }

    pub fn has_reader(&self, is_selected: impl Fn(&Reader) -> bool) -> bool {
        self.readers.values().any(is_selected)
    }
}

/// A registered reader. While it exists, no freed address is reused and no generation of the index is removed.
pub(crate) struct ReaderGuard {
    replica: Rc<DiskReplica>,
    sequence: u64,
}

impl Drop for ReaderGuard {
    fn drop(&mut self) {
        self.replica.update_state(|state| state.operations.readers.remove(&self.sequence));
    }
}

impl ReaderGuard {
    pub fn get_replica(&self) -> &Rc<DiskReplica> {
        &self.replica
    }

    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    /// The reader no longer reads any block before `first_block`.
    pub fn release_before(&self, first_block: u64) {
        self.replica.modify_state(|state| {
            state.operations.readers.entry(self.sequence).and_modify(|reader| reader.blocks.start = first_block);
        });
    }
}

impl DiskReplica {
    pub fn register_reader(self: &Rc<Self>, reader: Reader) -> ReaderGuard {
        self.modify_state(|ReplicaState { operations, .. }| {
            let sequence = operations.allocate_sequence();
            operations.readers.insert(sequence, reader);
            ReaderGuard { replica: self.clone(), sequence }
        })
    }

    /// Registers a reader of no block.
    pub fn pin_files(self: &Rc<Self>) -> ReaderGuard {
        self.register_reader(Reader { blocks: 0..0, reads_data: false })
    }

    pub fn get_end_sequence(&self) -> u64 {
        self.read_state(|state| state.operations.get_end_sequence())
    }

    /// Waits for the conflicting views that started before `end_sequence`.
    pub async fn wait_for_readers(&self, end_sequence: u64, is_conflicting: impl Fn(&Reader) -> bool) {
        self.wait_until(|state| {
            !state.operations.readers.range(..end_sequence).any(|(_, reader)| is_conflicting(reader))
        })
        .await;
    }

    /// Returns the sequence number for [`Self::finish_merge`]. Later checkpoints wait until then.
    pub fn register_merge(&self) -> u64 {
        self.modify_state(|ReplicaState { operations, .. }| {
            let sequence = operations.allocate_sequence();
            operations.merges.insert(sequence);
            sequence
        })
    }

    pub fn finish_merge(&self, sequence: u64) {
        self.update_state(|state| state.operations.merges.remove(&sequence));
    }

    /// Waits for the merges that started before `end_sequence`.
    pub async fn wait_for_merges(&self, end_sequence: u64) {
        self.wait_until(|state| state.operations.merges.first().is_none_or(|first| *first >= end_sequence)).await;
    }
}
