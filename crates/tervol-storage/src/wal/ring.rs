//! The positions of the WAL, and the entries that are not yet durable.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tervol_protocol::{BootId, DiskId, ReplicaId, Timestamp};

use super::entry::{BatchSalt, EntryId, WalBatch, WalEntry, WalTicket};
use super::round::{CheckpointRound, ROUND_START_FILL, RingExtent};
use crate::frame::{compute_encoded_size, get_padded_size};

const MAX_BATCH_BYTES: u64 = 1 << 20;
/// Bounds the encoded size of the other fields of a [`WalBatch`].
const BATCH_OVERHEAD_SIZE: usize = 32;
/// A batch that is not full waits while this many are in flight, which is what groups commits.
const MAX_PARTIAL_BATCH_COUNT: usize = 2;
const MAX_BATCH_COUNT: usize = 4;

pub(crate) struct Wal {
    ring: RefCell<Ring>,
}

impl Wal {
    /// While recovery replays entries, the head stays at `tail`, so that they pin the whole log.
    pub fn new(disk_id: DiskId, capacity_bytes: u64, boot_generation: u64, tail: u64) -> Self {
        let ring = Ring {
            disk_id,
            capacity_bytes,
            round_capacity_bytes: capacity_bytes,
            boot_generation,
            tail,
            durable_position: tail,
            head: tail,
            ..Ring::default()
        };
        Self { ring: ring.into() }
    }

    /// The batches of this boot start at `head`.
    pub fn finish_replay(&self, head: u64) {
        let mut ring = self.ring.borrow_mut();
        ring.head = head;
        ring.durable_position = head;
    }

    /// Must precede the first batch of this boot.
    pub fn set_boot_id(&self, boot_id: BootId) {
        self.ring.borrow_mut().boot_id = boot_id;
    }

    pub fn get_status(&self) -> WalStatus {
        let Ring {
            capacity_bytes,
            boot_generation,
            tail,
            durable_position,
            head,
            last_ticket,
            durable_ticket,
            backlog_bytes,
            ..
        } = *self.ring.borrow();
        WalStatus {
            capacity_bytes,
            boot_generation,
            tail,
            durable_position,
            head,
            last_ticket,
            durable_ticket,
            backlog_bytes,
        }
    }

    /// `tail` must be in the durable manifest.
    pub fn set_tail(&self, tail: u64) {
        self.ring.borrow_mut().tail = tail;
    }

    pub fn request_erasure(&self) {
        self.ring.borrow_mut().is_erasure_requested = true;
    }

    /// Removes the request for an erasure, and returns whether there was one.
    pub fn take_erasure_request(&self) -> bool {
        std::mem::take(&mut self.ring.borrow_mut().is_erasure_requested)
    }

    /// No batch ends after `position`, which must not precede the head.
    pub fn set_head_limit(&self, position: Option<u64>) {
        self.ring.borrow_mut().head_limit = position;
    }

    /// Ensures that another batch is written, even without an entry.
    pub fn require_witness(&self) {
        self.ring.borrow_mut().needs_witness = true;
    }

    /// Queues `entry` for a later batch, and returns its ticket and its encoded size.
    pub fn push_entry(&self, replica_id: ReplicaId, entry: WalEntry) -> (WalTicket, u64) {
        let mut ring = self.ring.borrow_mut();
        let encoded_bytes = ring.push_entry(replica_id, entry);
        (ring.last_ticket, encoded_bytes)
    }

    /// The next entry does not wait for others to fill its batch.
    pub fn mark_urgent(&self) {
        self.ring.borrow_mut().has_urgent_entry = true;
    }

    pub fn has_queued_entry(&self) -> bool {
        !self.ring.borrow().queue.is_empty()
    }

    pub fn is_witnessed(&self) -> bool {
        !self.ring.borrow().needs_witness && !self.has_queued_entry() && !self.has_submitted_batch()
    }

    pub fn has_submitted_batch(&self) -> bool {
        !self.ring.borrow().submitted_batches.is_empty()
    }

    /// The replica has applied records after its last commit marker.
    pub fn request_commit_marker(&self, replica_id: ReplicaId) {
        self.ring.borrow_mut().unmarked_replicas.insert(replica_id);
    }

    /// Removes the request of `replica_id`, and returns whether there was one.
    pub fn take_marker_request(&self, replica_id: ReplicaId) -> bool {
        self.ring.borrow_mut().unmarked_replicas.remove(&replica_id)
    }

    pub fn pop_marker_request(&self) -> Option<ReplicaId> {
        self.ring.borrow_mut().unmarked_replicas.pop_first()
    }

    /// Returns the position and the frame of the next batch, if one may be submitted.
    pub fn build_batch(&self) -> Option<(u64, Bytes)> {
        self.ring.borrow_mut().build_batch(false)
    }

    /// Like [`Self::build_batch`], for a batch that only shows that its predecessors are durable, if one is needed.
    pub fn build_witness_batch(&self) -> Option<(u64, Bytes)> {
        let mut ring = self.ring.borrow_mut();
        let is_marker = |queued: &QueuedEntry| matches!(queued.entry, (_, WalEntry::Commit { .. }));
        if !ring.needs_witness || !ring.queue.iter().all(is_marker) {
            return None;
        }
        let batch = ring.build_batch(true)?;
        ring.needs_witness = false;
        Some(batch)
    }

    pub fn complete_batch(&self, end_position: u64) {
        self.ring.borrow_mut().complete_batch(end_position);
    }

    /// A lower limit starts a round earlier, but never makes one start behind its schedule, which would stall writes.
    pub fn set_memory_limit(&self, limit_bytes: u64) {
        let mut ring = self.ring.borrow_mut();
        if ring.round.is_none() {
            let min_bytes = ((ring.durable_position - ring.tail) as f64 / ROUND_START_FILL) as u64;
            ring.round_capacity_bytes = limit_bytes.max(min_bytes).min(ring.capacity_bytes);
        }
    }

    pub fn is_round_due(&self) -> bool {
        let ring = self.ring.borrow();
        ring.round.is_none() && ring.durable_position >= ring.get_extent().get_fill_position(ROUND_START_FILL)
    }

    /// The checkpoints of the round write back `block_count` blocks.
    pub fn start_round(&self, now: Timestamp, block_count: usize) {
        let mut ring = self.ring.borrow_mut();
        ring.round = Some(CheckpointRound::new(ring.get_extent(), now, block_count));
    }

    /// See [`CheckpointRound::restart_if_tail_moved`].
    pub fn record_second_checkpoint(&self, now: Timestamp, added_block_count: usize) {
        let mut ring = self.ring.borrow_mut();
        let extent = ring.get_extent();
        ring.round.iter_mut().for_each(|round| round.restart_if_tail_moved(extent, now, added_block_count));
    }

    pub fn record_round_progress(&self, block_count: usize) {
        if let Some(round) = &mut self.ring.borrow_mut().round {
            round.record_progress(block_count);
        }
    }

    pub fn finish_round(&self) {
        self.ring.borrow_mut().round = None;
    }

    /// Returns whether further entries must wait for the progress of the running round.
    pub fn is_ahead_of_round(&self, now: Timestamp) -> bool {
        let ring = self.ring.borrow();
        ring.round
            .as_ref()
            .is_some_and(|round| ring.head + ring.queued_bytes >= round.get_head_limit(ring.get_extent(), now))
    }

    pub fn is_round_late(&self) -> bool {
        let ring = self.ring.borrow();
        ring.round.as_ref().is_some_and(|round| round.is_late(ring.get_extent()))
    }
}

/// A copy of the counters of a [`Ring`].
#[derive(Clone, Copy)]
pub(crate) struct WalStatus {
    pub capacity_bytes: u64,
    pub boot_generation: u64,
    pub tail: u64,
    pub durable_position: u64,
    pub head: u64,
    pub last_ticket: WalTicket,
    pub durable_ticket: WalTicket,
    /// The size of the entries that are not yet durable.
    pub backlog_bytes: u64,
}

impl WalStatus {
    /// Returns whether at most an eighth of the ring is free once the queued entries are written.
    pub fn is_nearly_full(&self) -> bool {
        self.durable_position + self.backlog_bytes - self.tail >= self.capacity_bytes / 8 * 7
    }

    pub fn get_last_entry(&self) -> EntryId {
        EntryId { boot_generation: self.boot_generation, ticket: self.last_ticket }
    }

    pub fn get_durable_entry(&self) -> EntryId {
        EntryId { boot_generation: self.boot_generation, ticket: self.durable_ticket }
    }
}

struct QueuedEntry {
    entry: (ReplicaId, WalEntry),
    encoded_bytes: u64,
}

struct SubmittedBatch {
    end_position: u64,
    last_ticket: WalTicket,
    entry_bytes: u64,
    is_written: bool,
}

/// Positions count bytes since formatting: `tail <= durable_position <= head <= tail + capacity_bytes`.
#[derive(Default)]
struct Ring {
    disk_id: DiskId,
    capacity_bytes: u64,
    /// The size by which rounds are scheduled. It is lower while other stores need the memory for dirty blocks.
    round_capacity_bytes: u64,
    boot_generation: u64,
    boot_id: BootId,
    /// The tail in the durable manifest.
    tail: u64,
    durable_position: u64,
    head: u64,
    /// The start of the range that an erasure is writing.
    head_limit: Option<u64>,
    /// Earlier batches may hold discarded data.
    is_erasure_requested: bool,
    last_ticket: WalTicket,
    durable_ticket: WalTicket,
    backlog_bytes: u64,
    /// Replicas that applied records after their last commit marker.
    unmarked_replicas: BTreeSet<ReplicaId>,
    round: Option<CheckpointRound>,
    /// No later batch shows that the last one is durable, so damage to it would look like a torn write.
    needs_witness: bool,
    /// `queue` has an entry that has overtaken a backlog. It does not wait for others to fill its batch.
    has_urgent_entry: bool,
    queue: VecDeque<QueuedEntry>,
    queued_bytes: u64,
    submitted_batches: VecDeque<SubmittedBatch>,
}

impl Ring {
    fn get_extent(&self) -> RingExtent {
        RingExtent { tail: self.tail, head: self.head, capacity_bytes: self.round_capacity_bytes }
    }

    fn get_max_batch_bytes(&self) -> u64 {
        MAX_BATCH_BYTES.min(self.capacity_bytes / 8)
    }

    fn push_entry(&mut self, replica_id: ReplicaId, entry: WalEntry) -> u64 {
        self.is_erasure_requested |= entry.discards_data();
        let entry = (replica_id, entry);
        let encoded_bytes = compute_encoded_size(&entry) as u64;
        self.queue.push_back(QueuedEntry { entry, encoded_bytes });
        self.queued_bytes += encoded_bytes;
        self.backlog_bytes += encoded_bytes;
        self.last_ticket.0 += 1;
        encoded_bytes
    }

    /// Returns the position and the frame of the next batch, if one may be submitted. A witness has only markers, if
    /// anything.
    fn build_batch(&mut self, is_witness: bool) -> Option<(u64, Bytes)> {
        let max_bytes = self.get_max_batch_bytes();
        let max_count = if self.queued_bytes >= max_bytes || self.has_urgent_entry {
            MAX_BATCH_COUNT
        } else {
            MAX_PARTIAL_BATCH_COUNT
        };
        if self.queue.is_empty() && !is_witness || self.submitted_batches.len() >= max_count {
            return None;
        }
        let mut entry_count = 0;
        let mut entry_bytes = 0;
        while let Some(entry) = self.queue.get(entry_count)
            && (entry_count == 0 || entry_bytes + entry.encoded_bytes <= max_bytes)
        {
            entry_count += 1;
            entry_bytes += entry.encoded_bytes;
        }
        if self.head + get_batch_bytes(entry_bytes) > self.head_limit.unwrap_or(self.tail + self.capacity_bytes) {
            return None;
        }
        let first_ticket = WalTicket(self.last_ticket.0 + 1 - self.queue.len() as u64);
        let entries: Vec<_> = self.queue.drain(..entry_count).map(|queued| queued.entry).collect();
        self.needs_witness |= entries.iter().any(|(_, entry)| !matches!(entry, WalEntry::Commit { .. }));
        let batch = WalBatch { durable_position: self.durable_position, first_ticket, entries };
        let position = self.head;
        let salt = BatchSalt { disk_id: self.disk_id, boot_generation: self.boot_generation, boot_id: self.boot_id };
        let frame = salt.get_frame_key(position).encode_pooled(&batch, get_batch_bytes(entry_bytes) as usize);
        self.head += frame.len() as u64;
        self.queued_bytes -= entry_bytes;
        self.has_urgent_entry &= !self.queue.is_empty();
        self.submitted_batches.push_back(SubmittedBatch {
            end_position: self.head,
            last_ticket: WalTicket(first_ticket.0 + entry_count as u64 - 1),
            entry_bytes,
            is_written: false,
        });
        Some((position, frame))
    }

    fn complete_batch(&mut self, end_position: u64) {
        for batch in &mut self.submitted_batches {
            batch.is_written |= batch.end_position == end_position;
        }
        while let Some(batch) = self.submitted_batches.pop_front_if(|batch| batch.is_written) {
            self.durable_position = batch.end_position;
            self.durable_ticket = batch.last_ticket;
            self.backlog_bytes -= batch.entry_bytes;
        }
    }
}

fn get_batch_bytes(entry_bytes: u64) -> u64 {
    get_padded_size(BATCH_OVERHEAD_SIZE + entry_bytes as usize) as u64
}
