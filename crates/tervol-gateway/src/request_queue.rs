//! The unfinished requests of one attachment.
//!
//! A part is blocked (behind an overlapping write), ready, or in flight on the current stream. It keeps its position in
//! the write order until it is answered, however often it is resent.
//!
//! A blocked write that the next write covers is never sent. Both are unanswered, so it takes effect just before the
//! covering write, and both complete together. Writes of one range thus wait for at most one round trip.
//!
//! Reads overtake the unanswered writes of their own client. But another client may have closed its connection, even if it is
//! not released yet, and nobody can then wait for its answers. So while it has a write, reads wait for the overlapping writes too.

mod saved_state;

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use slab::Slab;
use tervol_protocol::{
    GuestActivity, LatencyKind, LineageId, MAX_STREAM_BYTES, MAX_STREAM_REQUESTS, MAX_TRANSFER_BYTES, Operation,
    OperationError, OperationOutput, Timestamp,
};

pub(crate) use self::saved_state::SavedMutations;
use crate::outputs::Outputs;
use crate::part::{Part, PartOutput, split_request};
use crate::range_order::RangeOrder;
use crate::{ClientId, IoError, IoOutput, IoRequest};

/// Corruption in transit is transient. This many mismatches of one part indicate faulty memory instead.
const MAX_TRANSFER_ATTEMPTS: u32 = 16;
/// Deferred reads leave one of this many shares of the stream's limits to the other parts.
const STREAM_SHARE_COUNT: usize = 16;
/// While reads are blocked, mutations may have this much in flight whatever `byte_limit` and [`MAX_STREAM_BYTES`] allow.
const GUARANTEED_MUTATION_BYTES: u64 = 2 * MAX_TRANSFER_BYTES;

struct PendingRequest {
    client_id: ClientId,
    tag: u64,
    is_mutation: bool,
    /// It is no mutation, and its client was released.
    is_orphaned: bool,
    unfinished_part_count: usize,
    /// `None` unless it is a read or a write.
    kind: Option<LatencyKind>,
    byte_count: u64,
    arrival_time: Timestamp,
    /// The output so far, or the first error.
    result: Result<IoOutput, IoError>,
}

struct PendingPart {
    part: Part,
    request_key: usize,
    part_index: usize,
    predecessor_count: usize,
    successors: Vec<usize>,
    mismatch_count: u32,
    send_time: Timestamp,
    /// It is a read that overlaps an old one in flight, so it will probably wait as long.
    is_deferred: bool,
    /// The requests of the writes that this part replaced, oldest first.
    covered_request_keys: Vec<usize>,
    /// The requests and the bytes that the replacements add to [`RequestQueue::find_next_cost`].
    covered_cost: (u64, u64),
}

#[derive(Default)]
pub(crate) struct RequestQueue {
    requests: Slab<PendingRequest>,
    parts: Slab<PendingPart>,
    write_order: RangeOrder,
    /// The unfinished mutations of each client that has any.
    mutation_counts: FxHashMap<ClientId, usize>,
    orphaned_read_count: usize,
    ready_parts: VecDeque<usize>,
    /// Part keys by operation sequence.
    in_flight_parts: FxHashMap<u64, usize>,
    in_flight_bytes: u64,
    /// Limit on `in_flight_bytes`.
    pub byte_limit: u64,
    /// The part of `in_flight_bytes` that belongs to mutations.
    in_flight_mutation_bytes: u64,
    /// Whether `defer_overlapping_reads` has last found an old read.
    has_blocked_reads: bool,
    /// The requests whose `arrival_time` is not set yet.
    new_request_keys: Vec<usize>,
    activity: GuestActivity,
}

impl RequestQueue {
    pub fn get_in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    /// Returns the reads in flight that were deferred, or sent at least `min_age` ago.
    fn iter_old_reads(&self, now: Timestamp, min_age: std::time::Duration) -> impl Iterator<Item = &Part> {
        let parts = self.in_flight_parts.values().map(|&key| &self.parts[key]);
        let old_parts = parts.filter(move |pending| pending.is_deferred || now - pending.send_time >= min_age);
        old_parts.map(|pending| &pending.part).filter(|part| !part.is_mutation() && part.get_transfer_bytes() > 0)
    }

    pub fn sum_old_read_bytes(&self, now: Timestamp, min_age: std::time::Duration) -> u64 {
        self.iter_old_reads(now, min_age).map(Part::get_transfer_bytes).sum()
    }

    /// Marks the ready reads that overlap an old one. They go behind the other ready parts only if they would fill half of the
    /// stream, because a backlog would otherwise starve a read of intact blocks.
    pub fn defer_overlapping_reads(&mut self, now: Timestamp, min_age: std::time::Duration) {
        let old_ranges = Vec::from_iter(self.iter_old_reads(now, min_age).map(|part| part.range.clone()));
        self.has_blocked_reads = !old_ranges.is_empty();
        if !self.has_blocked_reads {
            return;
        }
        for &key in &self.ready_parts {
            let PendingPart { part, is_deferred, .. } = &mut self.parts[key];
            *is_deferred = !part.is_mutation()
                && old_ranges.iter().any(|range| range.start < part.range.end && part.range.start < range.end);
        }
        let ready_reads = self.ready_parts.iter().map(|key| &self.parts[*key]).filter(|pending| pending.is_deferred);
        let reads = ready_reads.map(|pending| &pending.part).chain(self.iter_old_reads(now, min_age));
        let (read_count, read_bytes) =
            reads.fold((0, 0), |(count, bytes), part| (count + 1, bytes + part.get_transfer_bytes()));
        if read_count > MAX_STREAM_REQUESTS / 2 || read_bytes > MAX_STREAM_BYTES / 2 {
            self.ready_parts.make_contiguous().sort_by_key(|key| self.parts[*key].is_deferred);
        }
    }

    pub fn count_ready_parts(&self) -> usize {
        self.ready_parts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn has_mutations(&self, client_id: ClientId) -> bool {
        self.mutation_counts.contains_key(&client_id)
    }

    pub fn release_client(&mut self, client_id: ClientId) {
        for (_, request) in self.requests.iter_mut().filter(|(_, request)| request.client_id == client_id) {
            request.is_orphaned = !request.is_mutation;
            self.orphaned_read_count += usize::from(request.is_orphaned);
        }
    }

    /// Fails the ready parts of the reads and status queries of released clients. No limit of memory bounds those.
    pub fn drop_orphaned_reads(&mut self, now: Timestamp, outputs: &mut Outputs) {
        if self.orphaned_read_count == 0 {
            return;
        }
        for part_key in std::mem::take(&mut self.ready_parts) {
            let request = &mut self.requests[self.parts[part_key].request_key];
            if request.is_orphaned {
                request.kind = None;
                self.finish_part(now, part_key, Err(IoError::NotAttached), outputs);
            } else {
                self.ready_parts.push_back(part_key);
            }
        }
    }

    /// Fails the ready mutations of `client_id`, except those that have replaced a write of another client. No earlier stream may still execute them.
    pub fn drop_ready_mutations(&mut self, now: Timestamp, client_id: ClientId, outputs: &mut Outputs) {
        let mut kept_keys = VecDeque::new();
        while let Some(part_key) = self.ready_parts.pop_front() {
            let pending = &self.parts[part_key];
            let request_keys = pending.covered_request_keys.iter().chain([&pending.request_key]);
            if pending.part.is_mutation() && request_keys.clone().all(|key| self.requests[*key].client_id == client_id)
            {
                request_keys.for_each(|key| self.requests[*key].kind = None);
                self.finish_part(now, part_key, Err(IoError::NotAttached), outputs);
            } else {
                kept_keys.push_back(part_key);
            }
        }
        self.ready_parts = kept_keys;
    }

    /// `range` holds the bytes of `request` and is not empty.
    pub fn push_request(
        &mut self,
        client_id: ClientId,
        tag: u64,
        request: &IoRequest,
        range: Range<u64>,
        lineage_id: LineageId,
        outputs: &mut Outputs,
    ) {
        let request_key = self.requests.vacant_key();
        let byte_count = range.end - range.start;
        let mut part_count = 0;
        for part in split_request(request, range, lineage_id) {
            part_count += 1;
            if let Some(covered_key) = self.find_covered_write(&part) {
                self.write_order.insert_range(part.range.clone(), covered_key, |_| {});
                let pending = &mut self.parts[covered_key];
                pending.covered_request_keys.push(pending.request_key);
                pending.covered_cost.0 += u64::from(part_count == 1);
                pending.covered_cost.1 += pending.part.get_transfer_bytes();
                pending.part = part;
                pending.request_key = request_key;
                outputs.counters.overlapping_operations += 1;
                outputs.counters.coalesced_writes += 1;
                continue;
            }
            self.insert_part(part, client_id, request_key, part_count - 1, outputs);
        }
        if request.is_mutation() {
            *self.mutation_counts.entry(client_id).or_default() += 1;
        }
        let output = match request {
            IoRequest::Read { .. } => IoOutput::Data(vec![Bytes::new(); part_count]),
            _ => IoOutput::Done,
        };
        let kind = match request {
            IoRequest::Read { .. } => Some(LatencyKind::Read),
            IoRequest::Write { .. } | IoRequest::WriteZeros { .. } => Some(LatencyKind::Write),
            _ => None,
        };
        self.requests.insert(PendingRequest {
            client_id,
            tag,
            is_mutation: request.is_mutation(),
            is_orphaned: false,
            unfinished_part_count: part_count,
            kind,
            byte_count,
            arrival_time: Timestamp::default(),
            result: Ok(output),
        });
        self.new_request_keys.push(request_key);
    }

    /// Orders `part` after the overlapping writes, and returns its key.
    fn insert_part(
        &mut self,
        part: Part,
        client_id: ClientId,
        request_key: usize,
        part_index: usize,
        outputs: &mut Outputs,
    ) -> usize {
        let part_key = self.parts.vacant_key();
        let mut predecessor_count = 0;
        let add_predecessor = |predecessor: usize| {
            self.parts[predecessor].successors.push(part_key);
            predecessor_count += 1;
        };
        if part.is_mutation() {
            self.write_order.insert_range(part.range.clone(), part_key, add_predecessor);
        } else if self.mutation_counts.keys().any(|writer_id| *writer_id != client_id) {
            self.write_order.iter_owners(&part.range).for_each(add_predecessor);
        }
        if predecessor_count == 0 {
            self.ready_parts.push_back(part_key);
        } else {
            outputs.counters.overlapping_operations += 1;
        }
        self.parts.insert(PendingPart {
            part,
            request_key,
            part_index,
            predecessor_count,
            successors: Vec::new(),
            mismatch_count: 0,
            send_time: Timestamp::default(),
            is_deferred: false,
            covered_request_keys: Vec::new(),
            covered_cost: (0, 0),
        })
    }

    /// Must precede the first `start_operation` after a `push_request`.
    pub fn set_arrival_times(&mut self, now: Timestamp) {
        for request_key in self.new_request_keys.drain(..) {
            self.requests[request_key].arrival_time = now;
        }
    }

    pub fn take_activity(&mut self) -> GuestActivity {
        GuestActivity { pending_request_count: self.requests.len() as u64, ..std::mem::take(&mut self.activity) }
    }

    /// Returns the blocked write that `part` can replace. `part` must wait for nothing else, or a series of
    /// replacements could postpone that write forever.
    fn find_covered_write(&self, part: &Part) -> Option<usize> {
        let key = part.is_mutation().then(|| self.write_order.find_sole_owner(&part.range))??;
        let pending = &self.parts[key];
        let is_covered = part.range.start <= pending.part.range.start && pending.part.range.end <= part.range.end;
        // A trim succeeds on a full disk, so it must not share the result of a write.
        (is_covered && pending.predecessor_count > 0 && !pending.part.is_trim()).then_some(key)
    }

    /// Returns the requests and the bytes for which the next ready part counts toward the volume's limits.
    pub fn find_next_cost(&self) -> Option<(u64, u64)> {
        let pending = &self.parts[*self.ready_parts.front()?];
        let (request_count, byte_count) = pending.covered_cost;
        Some((request_count + u64::from(pending.part_index == 0), byte_count + pending.part.get_transfer_bytes()))
    }

    fn can_start_part(&self, part_key: usize) -> bool {
        let PendingPart { part, is_deferred, .. } = &self.parts[part_key];
        let share_count = STREAM_SHARE_COUNT - usize::from(*is_deferred);
        let byte_limit = self.byte_limit.min(MAX_STREAM_BYTES / STREAM_SHARE_COUNT as u64 * share_count as u64);
        let is_guaranteed = self.has_blocked_reads
            && part.is_mutation()
            && self.in_flight_mutation_bytes + part.get_transfer_bytes() <= GUARANTEED_MUTATION_BYTES;
        self.in_flight_parts.len() < MAX_STREAM_REQUESTS / STREAM_SHARE_COUNT * share_count
            && (is_guaranteed || self.in_flight_bytes + part.get_transfer_bytes() <= byte_limit)
    }

    /// While reads are blocked, makes the oldest ready mutation the next part if it can start within
    /// [`GUARANTEED_MUTATION_BYTES`]. Returns whether it has.
    pub fn promote_mutation(&mut self) -> bool {
        if !self.has_blocked_reads || self.in_flight_mutation_bytes >= GUARANTEED_MUTATION_BYTES {
            return false;
        }
        let index = self.ready_parts.iter().position(|key| self.parts[*key].part.is_mutation());
        let Some(index) = index.filter(|index| self.can_start_part(self.ready_parts[*index])) else { return false };
        let part_key = self.ready_parts.remove(index).expect("`position` has returned the index");
        self.ready_parts.push_front(part_key);
        true
    }

    /// Returns the key of the part that was in flight under `sequence`.
    fn remove_in_flight_part(&mut self, sequence: u64) -> Option<usize> {
        let part_key = self.in_flight_parts.remove(&sequence)?;
        let part = &self.parts[part_key].part;
        self.in_flight_bytes -= part.get_transfer_bytes();
        self.in_flight_mutation_bytes -= if part.is_mutation() { part.get_transfer_bytes() } else { 0 };
        Some(part_key)
    }

    /// Marks the next ready part as in flight under `sequence`, if the stream limits allow.
    pub fn start_operation(&mut self, now: Timestamp, sequence: u64) -> Option<Operation> {
        let part_key = self.ready_parts.front().copied().filter(|key| self.can_start_part(*key))?;
        let PendingPart { part, send_time, .. } = &mut self.parts[part_key];
        self.ready_parts.pop_front();
        self.in_flight_parts.insert(sequence, part_key);
        self.in_flight_bytes += part.get_transfer_bytes();
        self.in_flight_mutation_bytes += if part.is_mutation() { part.get_transfer_bytes() } else { 0 };
        *send_time = now;
        Some(part.build_operation())
    }

    pub fn finish_operation(
        &mut self,
        now: Timestamp,
        sequence: u64,
        result: Result<OperationOutput, OperationError>,
        outputs: &mut Outputs,
    ) {
        let Some(part_key) = self.remove_in_flight_part(sequence) else {
            outputs.counters.stale_replies += 1;
            return;
        };
        let pending = &mut self.parts[part_key];
        if self.requests[pending.request_key].kind.is_some() {
            self.activity.round_trips.record_delay(now - pending.send_time);
        }
        let verified_result = match result {
            Ok(output) => pending.part.decode_output(output).map(Ok),
            Err(OperationError::ChecksumMismatch) => None,
            Err(OperationError::InvalidRange { offset, length }) => Some(Err(IoError::InvalidRange { offset, length })),
            Err(OperationError::NoSpace) => Some(Err(IoError::NoSpace)),
            Err(OperationError::Unreadable) => Some(Err(IoError::Unreadable)),
        };
        if let Some(result) = verified_result {
            return self.finish_part(now, part_key, result, outputs);
        }
        outputs.counters.checksum_mismatches += 1;
        pending.mismatch_count += 1;
        if pending.mismatch_count < MAX_TRANSFER_ATTEMPTS {
            self.ready_parts.push_front(part_key);
        } else {
            let error = IoError::CorruptTransfer { attempt_count: MAX_TRANSFER_ATTEMPTS };
            self.finish_part(now, part_key, Err(error), outputs);
        }
    }

    /// Fails an operation that no server can answer.
    pub fn fail_operation(&mut self, now: Timestamp, sequence: u64, error: IoError, outputs: &mut Outputs) {
        if let Some(part_key) = self.remove_in_flight_part(sequence) {
            self.finish_part(now, part_key, Err(error), outputs);
        }
    }

    fn finish_part(
        &mut self,
        now: Timestamp,
        part_key: usize,
        result: Result<PartOutput, IoError>,
        outputs: &mut Outputs,
    ) {
        let pending = self.parts.remove(part_key);
        if pending.part.is_mutation() {
            self.write_order.remove_range(pending.part.range, part_key);
        }
        for successor_key in pending.successors {
            let successor = &mut self.parts[successor_key];
            successor.predecessor_count -= 1;
            if successor.predecessor_count == 0 {
                self.ready_parts.push_back(successor_key);
            }
        }
        for request_key in pending.covered_request_keys {
            let result = result.as_ref().map(|_| PartOutput::Saved).map_err(|error| *error);
            self.record_part_result(now, request_key, 0, result, outputs);
        }
        self.record_part_result(now, pending.request_key, pending.part_index, result, outputs);
    }

    /// `part_index` matters only for reads.
    fn record_part_result(
        &mut self,
        now: Timestamp,
        request_key: usize,
        part_index: usize,
        result: Result<PartOutput, IoError>,
        outputs: &mut Outputs,
    ) {
        let request = &mut self.requests[request_key];
        match (&mut request.result, result) {
            (Ok(IoOutput::Data(segments)), Ok(PartOutput::Data(data))) => segments[part_index] = data,
            (Ok(output), Ok(PartOutput::Allocation(extents))) => *output = IoOutput::Allocation(extents),
            (Ok(_), Err(error)) => request.result = Err(error),
            _ => {}
        }
        // Even a failed request waits for all its parts, so that none takes effect after the guest has its answer.
        request.unfinished_part_count -= 1;
        if request.unfinished_part_count == 0 {
            let request = self.requests.remove(request_key);
            self.orphaned_read_count -= usize::from(request.is_orphaned);
            if let Some(count) = self.mutation_counts.get_mut(&request.client_id).filter(|_| request.is_mutation) {
                *count -= 1;
                if *count == 0 {
                    self.mutation_counts.remove(&request.client_id);
                }
            }
            if let Some(kind) = request.kind {
                self.activity.record_request(kind, request.byte_count, now - request.arrival_time);
            }
            outputs.complete_request(request.client_id, request.tag, request.result);
        }
    }

    /// Makes the in-flight parts ready again, ahead of the others and in their original order.
    pub fn requeue_in_flight(&mut self, outputs: &mut Outputs) {
        let mut unanswered: Vec<_> = self.in_flight_parts.drain().collect();
        unanswered.sort_unstable();
        outputs.counters.resent_operations += unanswered.len() as u64;
        for (_, part_key) in unanswered.into_iter().rev() {
            self.ready_parts.push_front(part_key);
        }
        (self.in_flight_bytes, self.in_flight_mutation_bytes) = (0, 0);
    }

    pub fn fail_requests(self, error: IoError, outputs: &mut Outputs) {
        for (_, request) in self.requests {
            outputs.complete_request(request.client_id, request.tag, Err(error));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_position_of_read_beside_few_blocked_reads() {
        let (mut queue, mut outputs) =
            (RequestQueue { byte_limit: u64::MAX, ..Default::default() }, Outputs::default());
        let now = Timestamp::default();
        let mut push_read = |queue: &mut RequestQueue, offset: u64, length: u32| {
            let (request, range) =
                (IoRequest::Read { offset, length: length.into() }, offset..offset + u64::from(length));
            queue.push_request(ClientId(1), offset, &request, range, LineageId(1), &mut outputs);
        };
        push_read(&mut queue, 0, 1 << 20);
        queue.start_operation(now, 1).unwrap();
        push_read(&mut queue, 4096, 4096);
        push_read(&mut queue, 1 << 30, 8192);
        queue.defer_overlapping_reads(now, std::time::Duration::ZERO);
        assert_eq!(queue.find_next_cost(), Some((1, 4096)));
    }
}
