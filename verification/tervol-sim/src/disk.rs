//! The files of one shard: requests in flight, injected errors, and which log records are flushed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::rngs::SmallRng;
use tervol_protocol::{Position, Record, ReplicaId};
use tervol_storage::{
    DiskCompletion, DiskOperation, DiskOutput, DiskRequest, FileName, MemoryDisk, PAGE_SIZE, WalEntry, decode_wal_frame,
};

use crate::write_fault::{DamagedRange, WriteFault};

pub(crate) const CAPACITY_BYTES: u64 = 1 << 50;

/// A copy of a server's data directory.
#[derive(Clone)]
pub struct DiskSnapshot {
    /// By shard.
    pub(crate) contents: Vec<MemoryDisk>,
    pub(crate) is_corrupted: bool,
}

impl DiskSnapshot {
    pub fn has_replica_files(&self, replica_id: ReplicaId) -> bool {
        let mut files = self.contents.iter().flat_map(MemoryDisk::list_files);
        files.any(|file| file.get_replica_id().map(get_public_id) == Some(replica_id))
    }

    /// Takes the files of `shard` from `other`.
    pub fn replace_shard(mut self, shard: usize, other: &Self) -> Self {
        self.contents[shard] = other.contents[shard].clone();
        self.is_corrupted |= other.is_corrupted;
        self
    }
}

enum InFlight {
    Submitted(DiskRequest),
    /// Took effect at submission; only the completion is outstanding.
    Executed(DiskCompletion),
}

struct WalWrite {
    request_id: u64,
    entries: Vec<(ReplicaId, WalEntry)>,
    is_flushed: bool,
    /// The write has failed at this offset for lack of space. Its repetition takes its turn.
    failed_offset: Option<u64>,
}

/// The store sets high bits in the ID of a replica's files and WAL entries while its predecessor still uses that ID.
pub(crate) fn get_public_id(stored_id: ReplicaId) -> ReplicaId {
    ReplicaId(stored_id.0 % tervol_protocol::Revision::from_generation(tervol_protocol::MAX_GENERATION + 2).0)
}

pub(crate) type StallPredicate = std::rc::Rc<dyn Fn(&DiskOperation) -> bool>;

pub(crate) struct SimulatedDisk {
    pub content: MemoryDisk,
    in_flight: BTreeMap<u64, InFlight>,
    pub stall_predicate: Option<StallPredicate>,
    pub stalled_requests: Vec<u64>,
    /// The next write or flush returns EIO.
    pub has_write_error: bool,
    /// This many of the next reads return EIO.
    pub read_error_count: u32,
    /// The operations that match it return EIO. They must change nothing.
    pub error_predicate: Option<StallPredicate>,
    pub write_fault: Option<WriteFault>,
    pub last_wal_damage_time: Option<std::time::Duration>,
    /// The effects of `write_fault` that the simulation has yet to record.
    pub new_damage: Vec<DamagedRange>,
    /// A write or flush of the current boot returned EIO.
    pub has_failed: bool,
    /// Flipped bits in the files of replicas, until their pages are replaced. A recovery may not read those pages: in
    /// an index, it skips the frame of a group without data, and what a running checkpoint has appended.
    pub flipped_offsets: Vec<(FileName, u64)>,
    pub damage_log: crate::damage_log::DamageLog,
    /// The files of the failed reads that `damage_log` lacks.
    pub failed_read_files: Vec<FileName>,
    /// The manifest copies whose last write was dropped by `write_fault`.
    stale_manifests: BTreeSet<FileName>,
    /// Table and data bytes that were written or punched while both manifest copies were stale, and that `damage_log`
    /// lacks. A recovery starts from the earlier checkpoint, which may still refer to them.
    pub overwritten_ranges: Vec<DamagedRange>,
    /// The replicas whose deletion was flushed since the last check.
    pub deleted_replica_ids: Vec<ReplicaId>,
    wal_writes: VecDeque<WalWrite>,
    /// The first part of a batch that continues at the start of the ring.
    wrapped_part: Option<Bytes>,
    /// Per replica, the records that were flushed with all batches before them, and not truncated since.
    flushed_positions: BTreeMap<ReplicaId, Vec<Position>>,
    /// The flushed records that a start on a damaged or replaced disk has not recovered, with the time of the first such start.
    loss_times: BTreeMap<(ReplicaId, Position), Duration>,
    /// Per replica, the ID in its last flushed creation or record.
    stored_ids: BTreeMap<ReplicaId, ReplicaId>,
}

impl SimulatedDisk {
    pub fn new() -> Self {
        Self {
            content: MemoryDisk::new(CAPACITY_BYTES),
            in_flight: BTreeMap::new(),
            stall_predicate: None,
            stalled_requests: Vec::new(),
            has_write_error: false,
            read_error_count: 0,
            error_predicate: None,
            write_fault: None,
            last_wal_damage_time: None,
            new_damage: Vec::new(),
            has_failed: false,
            flipped_offsets: Vec::new(),
            damage_log: Default::default(),
            failed_read_files: Vec::new(),
            stale_manifests: BTreeSet::new(),
            overwritten_ranges: Vec::new(),
            deleted_replica_ids: Vec::new(),
            wal_writes: VecDeque::new(),
            wrapped_part: None,
            flushed_positions: BTreeMap::new(),
            loss_times: BTreeMap::new(),
            stored_ids: BTreeMap::new(),
        }
    }

    pub fn iter_flipped_files(&self) -> impl Iterator<Item = FileName> {
        self.flipped_offsets.iter().map(|(file, _)| *file)
    }

    pub fn has_flushed(&self, replica_id: ReplicaId, position: Position) -> bool {
        self.flushed_positions
            .get(&replica_id)
            .is_some_and(|positions| positions.iter().rev().any(|other| *other == position))
    }

    pub fn iter_flushed_positions(&self, replica_id: ReplicaId) -> impl Iterator<Item = Position> {
        self.flushed_positions.get(&replica_id).into_iter().flatten().copied()
    }

    pub fn record_flushed(&mut self, replica_id: ReplicaId, position: Position) {
        self.flushed_positions.entry(replica_id).or_default().push(position);
    }

    /// Records the loss, at `now`, of each flushed record that does not satisfy `is_recovered`.
    pub fn record_losses(&mut self, now: Duration, is_recovered: impl Fn(ReplicaId, Position) -> bool) {
        for (&replica_id, positions) in &self.flushed_positions {
            for &position in positions.iter().filter(|position| !is_recovered(replica_id, **position)) {
                self.loss_times.entry((replica_id, position)).or_insert(now);
            }
        }
    }

    pub fn find_loss_time(&self, replica_id: ReplicaId, position: Position) -> Option<Duration> {
        self.loss_times.get(&(replica_id, position)).copied()
    }

    /// Accepts `request`, and passes the log records that it writes to `observe_record`.
    pub fn submit_request(
        &mut self,
        random: &mut SmallRng,
        request: DiskRequest,
        mut observe_record: impl FnMut(ReplicaId, &Arc<Record>),
    ) {
        let request_id = request.id;
        if let DiskOperation::Write { file: FileName::Wal, offset, data, is_durable: true } = &request.operation {
            let mut entries = self.decode_wal_write(*offset, data);
            // Its data is not durable. Unless a flipped bit may be the cause, it must not count as flushed.
            entries.retain(|(_, entry)| {
                !matches!(entry, WalEntry::AppendRedirected(_))
                    || self.iter_flipped_files().any(|file| matches!(file, FileName::Data { .. }))
            });
            for (replica_id, entry) in &entries {
                if let WalEntry::Append(record) = entry {
                    observe_record(get_public_id(*replica_id), record);
                }
            }
            // Of a wrapped batch, the second part takes the first one's turn.
            let is_continued = |write: &&mut WalWrite| match write.failed_offset {
                Some(failed_offset) => failed_offset == *offset,
                None => write.request_id == u64::MAX && *offset == 0,
            };
            match self.wal_writes.iter_mut().find(is_continued) {
                Some(write) => *write = WalWrite { request_id, entries, is_flushed: false, failed_offset: None },
                None => {
                    let is_wrapped = self.wrapped_part.as_ref().is_some_and(|part| part.as_ptr() == data.as_ptr());
                    let request_id = if is_wrapped { u64::MAX } else { request_id };
                    self.wal_writes.push_back(WalWrite { request_id, entries, is_flushed: false, failed_offset: None });
                }
            }
        }
        // A durable write takes effect as late as possible. Others race: a flush may miss what completes after it starts.
        let is_durable_write = matches!(request.operation, DiskOperation::Write { is_durable: true, .. });
        let state = match !is_durable_write && !self.is_stalled(&request) && random.random() {
            true => InFlight::Executed(self.execute_request(request)),
            false => InFlight::Submitted(request),
        };
        self.in_flight.insert(request_id, state);
    }

    fn decode_wal_write(&mut self, offset: u64, data: &Bytes) -> Vec<(ReplicaId, WalEntry)> {
        if let Some(first_part) = self.wrapped_part.take_if(|_| offset == 0) {
            return decode_wal_frame(&[&first_part[..], data].concat(), &self.content)
                .expect("two parts form a WAL frame");
        }
        decode_wal_frame(data, &self.content).unwrap_or_else(|| {
            self.wrapped_part = Some(data.clone());
            Vec::new()
        })
    }

    fn is_stalled(&self, request: &DiskRequest) -> bool {
        self.stall_predicate.as_ref().is_some_and(|predicate| predicate(&request.operation))
    }

    /// Returns `None` if the request stalls, which adds it to `stalled_requests`.
    pub fn complete_request(&mut self, request_id: u64) -> Option<DiskCompletion> {
        match self.in_flight.remove(&request_id)? {
            InFlight::Executed(completion) => Some(completion),
            InFlight::Submitted(request) if self.is_stalled(&request) => {
                self.in_flight.insert(request_id, InFlight::Submitted(request));
                self.stalled_requests.push(request_id);
                None
            }
            InFlight::Submitted(request) => Some(self.execute_request(request)),
        }
    }

    fn execute_request(&mut self, request: DiskRequest) -> DiskCompletion {
        let id = request.id;
        let create_error = || DiskCompletion { id, result: Err(io::Error::from_raw_os_error(5)) };
        match &request.operation {
            DiskOperation::Write { .. } | DiskOperation::Flush { .. } if self.has_write_error => {
                self.has_write_error = false;
                self.has_failed = true;
                self.content.interrupt(request);
                return create_error();
            }
            DiskOperation::Read { file, .. } if self.read_error_count > 0 => {
                self.failed_read_files.push(*file);
                self.read_error_count -= 1;
                return create_error();
            }
            operation if self.error_predicate.as_ref().is_some_and(|predicate| predicate(operation)) => {
                self.failed_read_files.extend(operation.get_file());
                return create_error();
            }
            _ => {}
        }
        let written_manifest = match request.operation {
            DiskOperation::Write { file: file @ FileName::Manifest { .. }, .. } => Some(file),
            _ => None,
        };
        let is_redundant = self.write_fault.is_some() && self.is_already_cached(&request);
        if let Some(ranges) =
            self.write_fault.as_mut().and_then(|fault| fault.execute_request(&mut self.content, &request))
        {
            self.write_fault.take_if(|fault| fault.remaining_write_count == 0);
            for DamagedRange { file, byte_range, .. } in
                ranges.iter().filter(|range| range.file.get_replica_id().is_some())
            {
                self.flipped_offsets.extend(byte_range.clone().step_by(PAGE_SIZE).map(|offset| (*file, offset)));
            }
            if let Some(DamagedRange { file, byte_range, .. }) = ranges.first().filter(|_| is_redundant) {
                self.damage_log.record_hidden_damage(*file, byte_range.clone());
            }
            self.new_damage.extend(ranges);
            self.stale_manifests.extend(written_manifest);
            self.record_completed_write(id);
            return DiskCompletion { id, result: Ok(DiskOutput::Done) };
        }
        let replaced_bytes = match &request.operation {
            DiskOperation::Write { offset, data, .. } => *offset..offset + data.len() as u64,
            DiskOperation::PunchHole { offset, length, .. } => *offset..offset + length,
            DiskOperation::Remove { .. } => 0..u64::MAX,
            _ => 0..0,
        };
        self.flipped_offsets
            .retain(|(file, offset)| Some(*file) != request.operation.get_file() || !replaced_bytes.contains(offset));
        if let Some(file) = request.operation.get_file() {
            self.damage_log.remove_hidden_damage(file, replaced_bytes.clone());
        }
        self.stale_manifests.retain(|file| Some(*file) != written_manifest);
        if self.stale_manifests.len() == 2
            && let DiskOperation::Write { file, .. } | DiskOperation::PunchHole { file, .. } = request.operation
            && matches!(file, FileName::Table { .. } | FileName::Data { .. })
        {
            let offsets = self.content.list_pages(file).into_iter().filter(|offset| replaced_bytes.contains(offset));
            self.overwritten_ranges.extend(offsets.map(|offset| DamagedRange {
                file,
                byte_range: offset..offset + PAGE_SIZE as u64,
                is_misdirected: false,
            }));
        }
        let completion = self.content.execute(request);
        if let Ok(DiskOutput::Done) = completion.result {
            self.record_completed_write(id);
        } else if let Some(write) = self.wal_writes.iter_mut().find(|write| write.request_id == id) {
            write.failed_offset = Some(replaced_bytes.start);
        }
        completion
    }

    /// Returns whether `request` writes the bytes that a read already returns.
    fn is_already_cached(&mut self, request: &DiskRequest) -> bool {
        let DiskOperation::Write { file, offset, ref data, .. } = request.operation else { return false };
        let operation = DiskOperation::Read { file, offset, length: data.len() };
        let completion = self.content.execute(DiskRequest { id: request.id, operation });
        matches!(completion.result, Ok(DiskOutput::Data(cached)) if cached == *data)
    }

    fn record_completed_write(&mut self, request_id: u64) {
        if let Some(write) = self.wal_writes.iter_mut().find(|write| write.request_id == request_id) {
            write.is_flushed = true;
            self.apply_flushed_batches();
        }
    }

    fn apply_flushed_batches(&mut self) {
        while let Some(write) = self.wal_writes.pop_front_if(|write| write.is_flushed) {
            for (stored_id, entry) in write.entries {
                let replica_id = get_public_id(stored_id);
                if matches!(entry, WalEntry::Create(_) | WalEntry::Append(_) | WalEntry::AppendRedirected(_)) {
                    self.stored_ids.insert(replica_id, stored_id);
                }
                // The deletion of a quarantined replica does not affect the log of its successor.
                if self.stored_ids.get(&replica_id).is_some_and(|current_id| *current_id != stored_id) {
                    continue;
                }
                self.deleted_replica_ids
                    .extend(matches!(entry, WalEntry::Delete | WalEntry::Retire).then_some(replica_id));
                let positions = self.flushed_positions.entry(replica_id).or_default();
                match entry {
                    WalEntry::Append(record) => positions.push(record.position),
                    WalEntry::AppendRedirected(write) => positions.push(write.position),
                    WalEntry::Truncate { last_lsn } => positions.retain(|position| position.lsn <= last_lsn),
                    WalEntry::Reset | WalEntry::Delete | WalEntry::Retire => positions.clear(),
                    _ => {}
                }
            }
        }
    }

    /// Each write in flight may or may not reach the volatile cache.
    pub fn interrupt_requests(&mut self, random: &mut SmallRng) {
        for state in std::mem::take(&mut self.in_flight).into_values() {
            if let InFlight::Submitted(request) = state
                && !self.is_stalled(&request)
                && random.random()
            {
                self.content.interrupt(request);
            }
        }
        self.content.close_files();
        self.stalled_requests.clear();
        self.wal_writes.clear();
        self.wrapped_part = None;
        self.has_failed = false;
    }
}
