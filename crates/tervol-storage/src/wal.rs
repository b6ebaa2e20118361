//! The write-ahead log that all replicas share: a ring of batches, each made durable by one write.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tervol_protocol::{DiskId, Lsn, Record, RecordBody, ReplicaHeader, ReplicaId, Timestamp};

use crate::checkpoint::CheckpointRound;
use crate::engine::Engine;
use crate::frame::{FrameKey, HEADER_SIZE, compute_encoded_size, get_padded_size};
use crate::manifest::{Manifest, ReplicaMetadata};
use crate::redirect::RedirectedWrite;
use crate::{DiskQueue, FileName, MemoryDisk, StoreError};

const MAX_BATCH_BYTES: u64 = 1 << 20;
/// Bounds the encoded size of the other fields of a [`WalBatch`].
const BATCH_OVERHEAD_SIZE: usize = 32;
/// A batch that is not full waits while this many are in flight, which is what groups commits.
const MAX_PARTIAL_BATCH_COUNT: usize = 2;
const MAX_BATCH_COUNT: usize = 4;

/// Identifies a WAL entry within one boot. Entries become durable in ticket order; the default is always durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WalTicket(pub(crate) u64);

/// Orders entries across boots. Unlike a position, it exists while the entry still waits for WAL space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub boot_generation: u64,
    pub ticket: WalTicket,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum WalEntry {
    Create(Box<ReplicaMetadata>),
    Header(Box<ReplicaHeader>),
    Append(Arc<Record>),
    Truncate {
        last_lsn: Lsn,
    },
    /// The records through `lsn` were applied.
    Commit {
        lsn: Lsn,
    },
    /// The log entries that follow in this boot continue a state that only a later checkpoint holds.
    Reset,
    Delete,
    /// Deletes a replica that has clones.
    Retire,
    /// An `Append` whose data is already in the data files.
    AppendRedirected(Arc<RedirectedWrite>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WalBatch {
    /// All batches before this position were durable when this one was submitted, so none of them can be torn.
    pub durable_position: u64,
    pub first_ticket: WalTicket,
    pub entries: Vec<(ReplicaId, WalEntry)>,
}

impl WalBatch {
    pub fn is_well_formed(&self) -> bool {
        self.entries.iter().all(|(_, entry)| match entry {
            WalEntry::Create(metadata) => metadata.is_well_formed(),
            WalEntry::Append(record) => record.is_well_formed(),
            WalEntry::AppendRedirected(write) => write.is_well_formed(),
            _ => true,
        })
    }
}

pub(crate) fn get_batch_key(disk_id: DiskId, boot_generation: u64, position: u64) -> FrameKey {
    FrameKey { magic: *b"TVWL", salt: [disk_id.0, boot_generation, position, 0] }
}

/// Returns the entries of a batch as it is written, or `None` if `frame` is only its first part. Verifies nothing: it
/// lets the simulator see what a disk holds. A redirected write whose data is durable on `disk` becomes an `Append`.
pub fn decode_wal_frame(frame: &[u8], disk: &MemoryDisk) -> Option<Vec<(ReplicaId, WalEntry)>> {
    let mut entries = postcard::from_bytes::<WalBatch>(frame.get(HEADER_SIZE..)?).ok()?.entries;
    for (replica_id, entry) in &mut entries {
        let (WalEntry::AppendRedirected(write), queue) = (&*entry, DiskQueue::new()) else { continue };
        let mut disk = disk.clone();
        disk.discard_unflushed_changes();
        if let Some(record) = disk.run_until(&queue, write.read_record(&queue, *replica_id)) {
            *entry = WalEntry::Append(record);
        }
    }
    Some(entries)
}

struct QueuedEntry {
    entry: (ReplicaId, WalEntry),
    encoded_bytes: u64,
    /// Neither this entry nor a later one may be written yet.
    is_held: bool,
}

struct SubmittedBatch {
    end_position: u64,
    last_ticket: WalTicket,
    entry_bytes: u64,
    is_written: bool,
}

/// Positions count bytes since formatting: `tail <= durable_position <= head <= tail + capacity_bytes`.
#[derive(Default)]
pub(crate) struct Wal {
    pub capacity_bytes: u64,
    pub boot_generation: u64,
    /// The tail in the durable manifest.
    pub tail: u64,
    pub durable_position: u64,
    pub head: u64,
    pub last_ticket: WalTicket,
    pub durable_ticket: WalTicket,
    pub backlog_bytes: u64,
    /// Replicas that applied records after their last commit marker.
    pub unmarked_replicas: BTreeSet<ReplicaId>,
    pub round: Option<CheckpointRound>,
    /// No later batch shows that the last one is durable, so damage to it would look like a torn write.
    needs_witness: bool,
    queue: VecDeque<QueuedEntry>,
    queued_bytes: u64,
    submitted_batches: VecDeque<SubmittedBatch>,
}

impl Wal {
    /// While recovery replays entries, `head` stays at the tail, so that they pin the whole log.
    pub fn new(manifest: &Manifest) -> Self {
        Self {
            capacity_bytes: manifest.wal_bytes,
            boot_generation: manifest.get_last_segment().boot_generation + 1,
            tail: manifest.wal_tail,
            durable_position: manifest.wal_tail,
            head: manifest.wal_tail,
            ..Self::default()
        }
    }

    pub fn get_last_entry(&self) -> EntryId {
        EntryId { boot_generation: self.boot_generation, ticket: self.last_ticket }
    }

    pub fn get_durable_entry(&self) -> EntryId {
        EntryId { boot_generation: self.boot_generation, ticket: self.durable_ticket }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.head - self.tail
    }

    pub fn is_filling(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.is_late(self))
    }

    /// Returns the head at which `fraction` of the ring is used.
    pub fn get_fill_position(&self, fraction: f64) -> u64 {
        self.tail + (fraction * self.capacity_bytes as f64) as u64
    }

    fn push_entry(&mut self, replica_id: ReplicaId, entry: WalEntry) -> u64 {
        let entry = (replica_id, entry);
        let encoded_bytes = compute_encoded_size(&entry) as u64;
        self.queue.push_back(QueuedEntry { entry, encoded_bytes, is_held: false });
        self.queued_bytes += encoded_bytes;
        self.backlog_bytes += encoded_bytes;
        self.last_ticket.0 += 1;
        encoded_bytes
    }

    pub fn hold_last_entry(&mut self) {
        self.queue.back_mut().expect("an entry was just queued").is_held = true;
    }

    /// Lets a held entry be written, as `replacement` if that is given.
    pub fn release_entry(&mut self, ticket: WalTicket, replacement: Option<WalEntry>) {
        let position = self.queue.len() - 1 - (self.last_ticket.0 - ticket.0) as usize;
        let queued = &mut self.queue[position];
        queued.is_held = false;
        if let Some(replacement) = replacement {
            queued.entry.1 = replacement;
            let old_bytes = std::mem::replace(&mut queued.encoded_bytes, compute_encoded_size(&queued.entry) as u64);
            self.queued_bytes = self.queued_bytes - old_bytes + queued.encoded_bytes;
            self.backlog_bytes = self.backlog_bytes - old_bytes + queued.encoded_bytes;
        }
    }

    /// Returns the position and the frame of the next batch, if one may be submitted. A witness has only markers, if
    /// anything, and does not wait for the pace of a round.
    fn build_batch(&mut self, disk_id: DiskId, now: Timestamp, is_witness: bool) -> Option<(u64, Bytes)> {
        let max_bytes = MAX_BATCH_BYTES.min(self.capacity_bytes / 8);
        let max_count = if self.queued_bytes >= max_bytes { MAX_BATCH_COUNT } else { MAX_PARTIAL_BATCH_COUNT };
        if self.queue.front().map_or(!is_witness, |entry| entry.is_held)
            || self.submitted_batches.len() >= max_count
            || !is_witness && self.round.as_ref().is_some_and(|round| self.head >= round.get_head_limit(self, now))
        {
            return None;
        }
        let (mut entry_count, mut entry_bytes) = (0, 0);
        while let Some(entry) = self.queue.get(entry_count)
            && !entry.is_held
            && (entry_count == 0 || entry_bytes + entry.encoded_bytes <= max_bytes)
        {
            entry_count += 1;
            entry_bytes += entry.encoded_bytes;
        }
        if self.get_used_bytes() + get_batch_bytes(entry_bytes) > self.capacity_bytes {
            return None;
        }
        let first_ticket = WalTicket(self.last_ticket.0 + 1 - self.queue.len() as u64);
        let entries: Vec<_> = self.queue.drain(..entry_count).map(|queued| queued.entry).collect();
        self.needs_witness |= entries.iter().any(|(_, entry)| !matches!(entry, WalEntry::Commit { .. }));
        let batch = WalBatch { durable_position: self.durable_position, first_ticket, entries };
        let position = self.head;
        let frame = get_batch_key(disk_id, self.boot_generation, position)
            .encode_pooled(&batch, get_batch_bytes(entry_bytes) as usize);
        self.head += frame.len() as u64;
        self.queued_bytes -= entry_bytes;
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

impl Engine {
    pub fn log_entry(&self, replica_id: ReplicaId, entry: WalEntry) -> WalTicket {
        // With the marker first, a recovery finds no more unapplied records than the replica had at this append.
        if matches!(entry, WalEntry::Append(_)) {
            self.queue_commit_marker(replica_id);
        }
        // No guest waits for a proof, whose records would otherwise keep an idle rebuild's I/O shallow.
        if !matches!(&entry, WalEntry::Append(record) if matches!(record.body, RecordBody::Digest { .. })) {
            self.has_foreground_request.set(true);
        }
        let mut wal = self.wal.borrow_mut();
        let entry_bytes = wal.push_entry(replica_id, entry);
        if entry_bytes > wal.capacity_bytes / 2 {
            self.report_fatal_error(StoreError::EntryTooLarge { entry_bytes, wal_bytes: wal.capacity_bytes });
        }
        wal.last_ticket
    }

    /// Does nothing unless the replica has applied records since its last marker.
    pub fn queue_commit_marker(&self, replica_id: ReplicaId) {
        let mut wal = self.wal.borrow_mut();
        if wal.unmarked_replicas.remove(&replica_id) {
            self.push_commit_marker(&mut wal, replica_id);
        }
    }

    fn push_commit_marker(&self, wal: &mut Wal, replica_id: ReplicaId) {
        if let Some(replica) = self.replicas.borrow().get(&replica_id) {
            let mut state = replica.state.borrow_mut();
            wal.push_entry(replica_id, WalEntry::Commit { lsn: state.metadata.applied.lsn });
            for (_, ticket) in &mut state.unmarked_redirects {
                ticket.get_or_insert(wal.last_ticket);
            }
        }
    }

    /// Adds commit markers to the queued entries and submits them. Once the log is idle, one last batch carries the
    /// remaining markers and witnesses its predecessors.
    pub fn close_wal_batch(self: &Rc<Self>) {
        let mut wal = self.wal.borrow_mut();
        let is_idle = wal.submitted_batches.is_empty() && self.is_foreground_idle();
        if is_idle || !wal.queue.is_empty() {
            while let Some(replica_id) = wal.unmarked_replicas.pop_first() {
                self.push_commit_marker(&mut wal, replica_id);
            }
        }
        let is_marker = |queued: &QueuedEntry| matches!(queued.entry.1, WalEntry::Commit { .. });
        if is_idle && wal.needs_witness && wal.queue.iter().all(is_marker) {
            wal.needs_witness = false;
            match wal.build_batch(self.disk_id, self.get_time(), true) {
                Some((position, frame)) => self.spawn_task(self.clone().write_wal_batch(position, frame)),
                None => wal.needs_witness = true,
            }
        }
        drop(wal);
        self.submit_wal_batches();
    }

    pub fn submit_wal_batches(self: &Rc<Self>) {
        while !self.is_map_exhausted()
            && let Some((position, frame)) = self.wal.borrow_mut().build_batch(self.disk_id, self.get_time(), false)
        {
            self.spawn_task(self.clone().write_wal_batch(position, frame));
        }
    }

    async fn write_wal_batch(self: Rc<Self>, position: u64, mut frame: Bytes) {
        let (end_position, capacity_bytes) = (position + frame.len() as u64, self.wal.borrow().capacity_bytes);
        let offset = position % capacity_bytes;
        let wrapped_part = frame.split_off(frame.len().min((capacity_bytes - offset) as usize));
        let start_time = self.get_time();
        self.write_durably(FileName::Wal, offset, frame).await;
        self.pacer.borrow_mut().record_wal_write((end_position - position) as usize, start_time, self.get_time());
        if !wrapped_part.is_empty() {
            self.write_durably(FileName::Wal, 0, wrapped_part).await;
        }
        self.wal.borrow_mut().complete_batch(end_position);
        self.submit_wal_batches();
    }
}
