//! The in-memory suffix of a replica's log, and how far it is durable, committed and applied.

pub(crate) mod backlog;

use std::collections::VecDeque;
use std::sync::Arc;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Epoch, EpochHistory, Lsn, Position, Record, RecordBody, RecordFate, ReplicaHeader, VolumeState};

use self::backlog::Backlog;
use crate::{Context, LogWrite};

/// The number of epochs without a retained record that the history keeps while the volume has no learner.
const RELEASED_EPOCH_COUNT: usize = 64;

struct Entry {
    record: Arc<Record>,
    /// Cumulative size of the log through this record.
    end_offset: u64,
}

/// Invariant: `floor.lsn <= applied_lsn <= min(commit_lsn, durable_lsn) <= last LSN`.
#[derive(Default)]
pub(crate) struct Log {
    /// The position before the first record in memory.
    floor: Position,
    floor_offset: u64,
    /// Ends with the epoch of the last record.
    history: EpochHistory,
    entries: VecDeque<Entry>,
    backlog: Backlog,
    durable_lsn: Lsn,
    commit_lsn: Lsn,
    applied_lsn: Lsn,
    applied_state: VolumeState,
    /// The last LSN found at startup. Blocks on disk may be ahead of `applied_lsn` until it reaches this.
    recovered_lsn: Lsn,
    /// For each write in flight, the last LSN at the time it was issued.
    pending_writes: VecDeque<Lsn>,
    /// How many of `pending_writes` must complete before the last header or truncation is durable.
    pending_fence_count: usize,
}

impl Log {
    pub fn new(applied: Position, applied_state: VolumeState, unapplied: Vec<Arc<Record>>) -> Self {
        let mut log = Self::default();
        log.reset(applied, applied_state);
        unapplied.into_iter().for_each(|record| log.push_entry(record));
        log.durable_lsn = log.get_last_lsn();
        log.recovered_lsn = log.durable_lsn;
        log
    }

    pub fn reset(&mut self, base: Position, state: VolumeState) {
        self.entries.clear();
        self.backlog = Backlog::default();
        self.pending_writes.iter_mut().for_each(|lsn| *lsn = Lsn(0));
        self.floor = base;
        self.history = EpochHistory::from_iter([base]);
        self.applied_state = state;
        self.durable_lsn = base.lsn;
        self.commit_lsn = base.lsn;
        self.applied_lsn = base.lsn;
        self.recovered_lsn = base.lsn;
    }

    pub fn get_floor_lsn(&self) -> Lsn {
        self.floor.lsn
    }

    pub fn get_last_lsn(&self) -> Lsn {
        Lsn(self.floor.lsn.0 + self.entries.len() as u64)
    }

    pub fn get_durable_lsn(&self) -> Lsn {
        self.durable_lsn
    }

    /// The LSN that this replica contributes to a commit.
    pub fn get_acknowledged_lsn(&self) -> Lsn {
        if mutation::is_enabled(Mutation::AcknowledgeBeforeFlush) { self.get_last_lsn() } else { self.durable_lsn }
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        self.commit_lsn
    }

    pub fn get_applied_lsn(&self) -> Lsn {
        self.applied_lsn
    }

    pub fn get_applied_state(&self) -> &VolumeState {
        &self.applied_state
    }

    pub fn is_recovering(&self) -> bool {
        self.applied_lsn < self.recovered_lsn
    }

    pub fn is_flushed(&self) -> bool {
        self.pending_writes.is_empty()
    }

    /// Returns whether every header and truncation is durable.
    pub fn is_fence_durable(&self) -> bool {
        self.pending_fence_count == 0
    }

    /// `lsn` must be retained, or be the floor.
    pub fn get_position(&self, lsn: Lsn) -> Position {
        if lsn == self.floor.lsn { self.floor } else { self.get_record(lsn).position }
    }

    pub fn get_record(&self, lsn: Lsn) -> &Arc<Record> {
        &self.entries[(lsn.0 - self.floor.lsn.0 - 1) as usize].record
    }

    /// Returns the records after `after` through `through`, which must all be retained.
    pub fn iter_records(&self, after: Lsn, through: Lsn) -> impl DoubleEndedIterator<Item = &Arc<Record>> {
        (after.0 + 1..=through.0).map(|lsn| self.get_record(Lsn(lsn)))
    }

    pub fn iter_unapplied(&self) -> impl DoubleEndedIterator<Item = &Arc<Record>> {
        self.iter_records(self.applied_lsn, self.get_last_lsn())
    }

    /// The state after the record at `lsn`, which must not be less than the applied LSN.
    pub fn compute_state(&self, lsn: Lsn) -> VolumeState {
        assert!(lsn >= self.applied_lsn, "lsn={lsn} is less than applied_lsn={}", self.applied_lsn);
        let mut state = self.applied_state.clone();
        self.iter_records(self.applied_lsn, lsn).for_each(|record| state.apply_record(record));
        state
    }

    fn get_offset(&self, lsn: Lsn) -> u64 {
        match lsn.0.checked_sub(self.floor.lsn.0 + 1) {
            Some(index) => self.entries[index as usize].end_offset,
            None => match self.backlog.find_frame(lsn).filter(|_| lsn < self.floor.lsn) {
                Some(frame) => frame.estimate_offset(lsn).min(self.floor_offset),
                None => self.floor_offset,
            },
        }
    }

    /// The size of the retained records after `after` through `through`. It is an estimate within a frame of the backlog.
    pub fn count_bytes(&self, after: Lsn, through: Lsn) -> u64 {
        self.get_offset(through).saturating_sub(self.get_offset(after))
    }

    pub fn count_bytes_after(&self, lsn: Lsn) -> u64 {
        self.count_bytes(lsn, self.get_last_lsn())
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.count_bytes_after(self.floor.lsn)
    }

    pub fn get_history(&self) -> &EpochHistory {
        &self.history
    }

    /// Returns the part of the history that starts at the backlog's floor.
    pub fn compute_retained_history(&self) -> EpochHistory {
        let (starts, floor) = (self.history.get_starts(), self.get_backlog_floor());
        let index = starts.partition_point(|start| start.lsn <= floor.lsn);
        (index > 0).then_some(floor).into_iter().chain(starts[index..].iter().copied()).collect()
    }

    /// Returns whether this log, including its released records, provably does not contain `position`.
    pub fn lacks_position(&self, position: Position) -> bool {
        position.lsn > self.get_last_lsn() || self.history.classify_position(position) == RecordFate::Excluded
    }

    /// See [`EpochHistory::extend_backward`].
    pub fn extend_history(&mut self, history: &EpochHistory) {
        self.history.extend_backward(history);
    }

    /// Writes `header` if the history has changed. The applied position suffices for a history of one epoch.
    pub fn store_history(&mut self, context: &mut Context, header: &mut ReplicaHeader) {
        // A learner can catch up only while the history has the last epoch of its log.
        if header.membership.as_ref().is_some_and(|membership| membership.learner_ids.is_empty()) {
            let floor_lsn = self.get_backlog_floor().lsn;
            let retained_starts = self.history.get_starts().iter().rev().take_while(|start| start.lsn > floor_lsn);
            self.history.retain_newest(RELEASED_EPOCH_COUNT + retained_starts.count());
        }
        let (starts, stored_starts) = (self.history.get_starts(), header.epoch_history.get_starts());
        // The last start determines all earlier ones.
        if starts.len() > 1 && (starts.len(), starts.last()) != (stored_starts.len(), stored_starts.last()) {
            header.epoch_history = self.history.clone();
            self.write_header_without_fence(context, header);
        }
    }

    /// Returns the last LSN, from the commit LSN on, that this log provably shares with one that has `history` and ends at
    /// `other_last_lsn`. Logs that agree on the epoch of an LSN agree on all records through it.
    pub fn find_common_lsn(&self, history: &EpochHistory, other_last_lsn: Lsn) -> Option<Lsn> {
        let mut lsns = (self.commit_lsn.0..=self.get_last_lsn().min(other_last_lsn).0).map(Lsn);
        lsns.rfind(|&lsn| history.classify_position(self.get_position(lsn)) == RecordFate::Contained)
    }

    /// Returns whether `history` contains all applied records, and decides the fate of all others.
    pub fn is_confirmed_by(&self, history: &EpochHistory) -> bool {
        let lsns = (self.applied_lsn.0..=self.get_last_lsn().0).map(Lsn);
        let mut fates = lsns.map(|lsn| history.classify_position(self.get_position(lsn)));
        fates.rfind(|fate| *fate != RecordFate::Excluded) == Some(RecordFate::Contained)
    }

    fn push_entry(&mut self, record: Arc<Record>) {
        assert_eq!(record.position.lsn, self.get_last_lsn().next(), "appended record is not consecutive");
        self.history.push_position(record.position);
        let start_offset = self.entries.back().map_or(self.floor_offset, |entry| entry.end_offset);
        self.entries.push_back(Entry { end_offset: start_offset + record.get_size_bytes(), record });
    }

    fn start_write(&mut self, context: &mut Context, write: LogWrite) {
        self.pending_writes.push_back(self.get_last_lsn());
        if !matches!(write, LogWrite::Append(_)) {
            self.pending_fence_count = self.pending_writes.len();
        }
        context.io.write_log(write);
    }

    pub fn append(&mut self, context: &mut Context, record: Arc<Record>) {
        self.push_entry(record.clone());
        self.start_write(context, LogWrite::Append(record));
    }

    /// Assigns the next LSN to `body` and appends it.
    pub fn sequence_record(&mut self, context: &mut Context, epoch: Epoch, body: RecordBody) -> Lsn {
        let lsn = self.get_last_lsn().next();
        self.append(context, Arc::new(Record { position: Position { epoch, lsn }, body }));
        lsn
    }

    pub fn write_header(&mut self, context: &mut Context, header: &ReplicaHeader) {
        self.start_write(context, LogWrite::Header(header.clone()));
    }

    /// Like [`Self::write_header`], for a change that no acknowledgment has to wait for.
    pub fn write_header_without_fence(&mut self, context: &mut Context, header: &ReplicaHeader) {
        let pending_fence_count = self.pending_fence_count;
        self.write_header(context, header);
        self.pending_fence_count = pending_fence_count;
    }

    pub fn truncate(&mut self, context: &mut Context, last_lsn: Lsn) {
        assert!(last_lsn >= self.commit_lsn, "truncation at last_lsn={last_lsn} removes committed records");
        self.entries.truncate((last_lsn.0 - self.floor.lsn.0) as usize);
        self.history.truncate_after(last_lsn);
        // A full history may have started after `last_lsn`.
        self.history.push_position(self.get_position(last_lsn));
        let limited = self.pending_writes.iter_mut().chain([&mut self.durable_lsn, &mut self.recovered_lsn]);
        limited.for_each(|lsn| *lsn = last_lsn.min(*lsn));
        self.start_write(context, LogWrite::Truncate { last_lsn });
    }

    pub fn handle_write_completion(&mut self) {
        let lsn = self.pending_writes.pop_front().expect("each completion follows a write");
        self.durable_lsn = self.durable_lsn.max(lsn);
        self.pending_fence_count = self.pending_fence_count.saturating_sub(1);
    }

    pub fn commit_through(&mut self, lsn: Lsn) {
        self.commit_lsn = self.commit_lsn.max(lsn.min(self.get_last_lsn()));
    }

    /// Applies the committed, durable records. Stops after a digest record and returns it, so that the caller can
    /// start the digest at exactly that LSN.
    pub fn apply_until_digest(&mut self, context: &mut Context) -> Option<Arc<Record>> {
        let start_lsn = self.applied_lsn;
        let end_lsn = self.commit_lsn.min(self.durable_lsn);
        let mut digest_record = None;
        while self.applied_lsn < end_lsn && digest_record.is_none() {
            self.applied_lsn = self.applied_lsn.next();
            let record = &self.entries[(self.applied_lsn.0 - self.floor.lsn.0 - 1) as usize].record;
            self.applied_state.apply_record(record);
            // While recovering, the disk is ahead of the applied LSN and would give a wrong digest.
            if matches!(record.body, RecordBody::Digest { .. }) && !self.is_recovering() {
                digest_record = Some(record.clone());
            }
        }
        self.assert_lsn_order();
        if self.applied_lsn > start_lsn {
            context.io.apply_through(self.applied_lsn);
        }
        digest_record
    }

    fn assert_lsn_order(&self) {
        let Self { floor, applied_lsn, commit_lsn, durable_lsn, .. } = *self;
        let last_lsn = self.get_last_lsn();
        assert!(
            [floor.lsn, applied_lsn, commit_lsn.min(durable_lsn), commit_lsn.max(durable_lsn), last_lsn].is_sorted(),
            "floor={floor:?} applied_lsn={applied_lsn} commit_lsn={commit_lsn} durable_lsn={durable_lsn} \
             last_lsn={last_lsn} are out of order"
        );
    }

    /// Frees the applied records through `lsn`.
    pub fn release_through(&mut self, lsn: Lsn) {
        self.backlog.release_through(lsn);
        self.release_memory_through(lsn);
    }

    /// Frees the applied records through `lsn` that the backlog also has.
    pub fn release_stored_through(&mut self, lsn: Lsn) {
        self.release_memory_through(lsn.min(self.get_stored_lsn()));
    }

    /// Frees applied records until at most `max_bytes` are in memory. There must be no backlog.
    pub fn release_beyond(&mut self, max_bytes: u64) {
        while self.get_retained_bytes() > max_bytes && self.floor.lsn < self.applied_lsn {
            self.release_through(self.floor.lsn.next());
        }
    }

    fn release_memory_through(&mut self, lsn: Lsn) {
        while self.floor.lsn < lsn.min(self.applied_lsn) {
            let entry = self.entries.pop_front().expect("records after the floor are retained");
            self.floor = entry.record.position;
            self.floor_offset = entry.end_offset;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_positions(pairs: &[(u64, u64)]) -> Vec<Position> {
        pairs.iter().map(|&(epoch, lsn)| Position { epoch: Epoch(epoch), lsn: Lsn(lsn) }).collect()
    }

    /// The first of `pairs` is the applied position.
    fn create_log(pairs: &[(u64, u64)]) -> Log {
        let positions = create_positions(pairs);
        let records =
            positions[1..].iter().map(|&position| Arc::new(Record { position, body: RecordBody::EpochStart }));
        Log::new(positions[0], VolumeState::default(), records.collect())
    }

    #[test]
    fn exclude_discarded_records_from_the_common_prefix() {
        let history = EpochHistory::from_iter(create_positions(&[(1, 3), (3, 8), (5, 15)]));
        assert_eq!(create_log(&[(1, 6), (1, 7), (1, 8)]).find_common_lsn(&history, Lsn(20)), Some(Lsn(7)));
        assert_eq!(create_log(&[(1, 5), (1, 6), (2, 7)]).find_common_lsn(&history, Lsn(20)), Some(Lsn(6)));
    }

    /// A primary has such a history after its conversion from server format 1.
    #[test]
    fn confirm_no_log_that_ends_before_a_history_of_one_position() {
        let primary = create_log(&[(5, 20), (6, 21)]);
        for (pairs, expected) in [
            (&[(0, 0)][..], true),
            (&[(5, 17), (5, 18)], true),
            (&[(3, 14), (5, 15)], true),
            (&[(5, 20), (5, 21)], true),
            (&[(0, 0), (1, 1)], false),
            (&[(3, 9)], false),
            (&[(3, 9), (3, 10)], false),
            (&[(3, 19), (3, 20)], false),
            (&[(5, 21)], false),
        ] {
            assert_eq!(create_log(pairs).is_confirmed_by(primary.get_history()), expected, "pairs={pairs:?}");
        }
    }

    #[test]
    fn detect_a_missing_position_after_later_epochs_and_their_release() {
        let create_position = |(epoch, lsn)| Position { epoch: Epoch(epoch), lsn: Lsn(lsn) };
        let positions = [(1, 6), (2, 7), (3, 8), (3, 9), (5, 10)].map(create_position);
        let records = positions.map(|position| Arc::new(Record { position, body: RecordBody::EpochStart }));
        let mut log = Log::new(create_position((1, 5)), VolumeState::default(), records.into());
        log.applied_lsn = log.get_last_lsn();
        for released_lsn in 5..=10 {
            log.release_through(Lsn(released_lsn));
            for position in [(0, 0), (1, 2), (1, 5)].map(create_position).into_iter().chain(positions) {
                assert!(!log.lacks_position(position), "position={position:?} released_lsn={released_lsn}");
            }
            for position in [(1, 7), (1, 9), (2, 3), (2, 8), (4, 10), (5, 11)].map(create_position) {
                assert!(log.lacks_position(position), "position={position:?} released_lsn={released_lsn}");
            }
        }
    }
}
