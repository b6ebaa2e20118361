//! The in-memory suffix of a replica's log, and how far it is durable, committed and applied.

mod eviction_epochs;

use std::collections::VecDeque;
use std::sync::Arc;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Epoch, Lsn, Position, Record, RecordBody, ReplicaHeader, VolumeState};

use self::eviction_epochs::{EvictionEpochs, split_history};
use crate::{Context, LogWrite};

/// The number of recent epochs whose first position is kept after their records are released.
const MAX_RELEASED_EPOCH_COUNT: usize = 64;
/// The number of older epochs that are kept for a former member. It includes those that were not yet released at its eviction.
const PINNED_EPOCH_COUNT: usize = 2 * MAX_RELEASED_EPOCH_COUNT;
/// Covers the first former member, and the one whose eviction has left a sole member.
const MAX_PINNED_EPOCH_COUNT: usize = 2 * PINNED_EPOCH_COUNT;
/// A position with this epoch starts a gap in a history: the epochs from its LSN to the next position are omitted.
const GAP_EPOCH: Epoch = Epoch(u64::MAX);

struct Entry {
    record: Arc<Record>,
    /// Cumulative size of the log through this record.
    end_offset: u64,
}

/// Invariant: `floor.lsn <= applied_lsn <= min(commit_lsn, durable_lsn) <= last LSN`.
#[derive(Default)]
pub(crate) struct Log {
    /// The position before the first retained record.
    floor: Position,
    floor_offset: u64,
    /// The first known position of each recent epoch through that of `floor`, ascending. May have gaps.
    released_history: VecDeque<Position>,
    eviction_epochs: EvictionEpochs,
    entries: VecDeque<Entry>,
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

/// Returns whether a log with `history` cannot contain `position`, however long it is.
pub(crate) fn contradicts_history(position: Position, history: &[Position]) -> bool {
    let (earlier, later) = history.split_at(history.partition_point(|known| known.lsn <= position.lsn));
    earlier.last().is_some_and(|known| known.epoch != position.epoch && known.epoch != GAP_EPOCH)
        || later.first().is_some_and(|known| known.epoch < position.epoch)
}

/// Replaces epochs with gaps, except the first `pinned_count`, the recent ones, and those that were recent at an eviction.
fn omit_middle_epochs(history: &mut VecDeque<Position>, pinned_count: usize, eviction_epochs: &EvictionEpochs) {
    let recent_index = history.len().saturating_sub(MAX_RELEASED_EPOCH_COUNT);
    if recent_index <= pinned_count + 1 {
        return;
    }
    let find_index = |epoch| history.iter().rposition(|start| start.epoch <= epoch);
    let eviction_indexes: Vec<_> = eviction_epochs.iter_epochs().filter_map(find_index).collect();
    for (index, start) in history.iter_mut().enumerate().take(recent_index).skip(pinned_count) {
        if !eviction_indexes.iter().any(|other| (index..index + MAX_RELEASED_EPOCH_COUNT).contains(other)) {
            start.epoch = GAP_EPOCH;
        }
    }
    let mut previous_epoch = None;
    history.retain(|start| previous_epoch.replace(start.epoch) != Some(start.epoch));
}

fn list_recent_epoch_starts(history: Vec<Position>) -> Vec<Position> {
    let (starts, suffix) = split_history(&history);
    let mut starts = starts.to_vec();
    starts.dedup_by_key(|position| position.epoch);
    let mut starts = starts.into();
    omit_middle_epochs(&mut starts, MAX_PINNED_EPOCH_COUNT, &EvictionEpochs::decode_suffix(suffix));
    starts.iter().chain(suffix).copied().collect()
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
        self.pending_writes.iter_mut().for_each(|lsn| *lsn = Lsn(0));
        self.floor = base;
        self.released_history = [base].into();
        self.eviction_epochs = EvictionEpochs::default();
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

    /// The size of the retained records after `after` through `through`.
    pub fn count_bytes(&self, after: Lsn, through: Lsn) -> u64 {
        let get_offset = |lsn: Lsn| match lsn.0.checked_sub(self.floor.lsn.0 + 1) {
            Some(index) => self.entries[index as usize].end_offset,
            None => self.floor_offset,
        };
        get_offset(through).saturating_sub(get_offset(after))
    }

    pub fn count_bytes_after(&self, lsn: Lsn) -> u64 {
        self.count_bytes(lsn, self.get_last_lsn())
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.count_bytes_after(self.floor.lsn)
    }

    /// The first retained position of each epoch, starting with the floor.
    pub fn get_history(&self) -> Vec<Position> {
        let mut history = vec![self.floor];
        let mut index = 0;
        while index < self.entries.len() {
            let epoch = history[history.len() - 1].epoch;
            index = self.entries.partition_point(|entry| entry.record.position.epoch <= epoch);
            history.extend(self.entries.get(index).map(|entry| entry.record.position));
        }
        history
    }

    /// Returns whether this log, including its released records, provably does not contain `position`.
    pub fn lacks_position(&self, position: Position) -> bool {
        position.lsn > self.get_last_lsn() || contradicts_history(position, &self.list_full_history())
    }

    /// Like [`Self::get_history`], and also has the recent epochs whose records are released, and the eviction epochs.
    pub fn list_full_history(&self) -> Vec<Position> {
        self.released_history
            .iter()
            .copied()
            .chain(self.get_history())
            .chain(self.eviction_epochs.encode_suffix())
            .collect()
    }

    /// Prepends the earlier epochs of another log's `history`, if that log has a record of the first known epoch. One primary
    /// has sequenced all records of an epoch, so both logs then have the same records before it.
    pub fn extend_history(&mut self, history: &[Position]) {
        let (history, suffix) = split_history(history);
        let first = self.released_history[0];
        let index = history.iter().position(|known| known.epoch == first.epoch && known.lsn <= first.lsn);
        if let Some(index) = index {
            let positions = history[..=index].iter().chain(&self.released_history).chain(suffix);
            let history = list_recent_epoch_starts(positions.copied().collect());
            self.released_history = history[..history.len() - suffix.len()].to_vec().into();
            self.eviction_epochs = EvictionEpochs::decode_suffix(suffix);
        }
    }

    /// A former member applies only the records that the history shows to be committed, and may have their only intact copy.
    /// So the oldest epochs stay while the volume has a learner. A sole member also keeps those before its last eviction.
    fn prune_history(&mut self, header: &ReplicaHeader) {
        let Some(membership) = &header.membership else { return };
        let history = &mut self.released_history;
        self.eviction_epochs.retain_learners(&membership.learner_ids);
        // The oldest epochs cover each earlier eviction.
        if history.len() > MAX_RELEASED_EPOCH_COUNT {
            self.eviction_epochs.insert_learners(&membership.learner_ids, membership.epoch);
        }
        if membership.learner_ids.is_empty() && history.len() > MAX_RELEASED_EPOCH_COUNT {
            history.drain(..history.len() - MAX_RELEASED_EPOCH_COUNT);
        } else if membership.member_ids.len() > 1 {
            omit_middle_epochs(history, PINNED_EPOCH_COUNT, &self.eviction_epochs);
        }
    }

    /// Writes `header` if the epoch of the last record or an eviction epoch has changed. The applied position suffices for a
    /// history of one epoch.
    pub fn store_history(&mut self, context: &mut Context, header: &mut ReplicaHeader) {
        self.prune_history(header);
        let last_epoch = self.get_position(self.get_last_lsn()).epoch;
        let (starts, suffix) = split_history(&header.epoch_starts);
        let is_stored = starts.last().is_some_and(|start| start.epoch == last_epoch);
        let is_suffix_stored = self.eviction_epochs.encode_suffix().eq(suffix.iter().copied());
        if !is_stored && self.released_history[0].epoch != last_epoch || !is_suffix_stored {
            let epoch_starts = list_recent_epoch_starts(self.list_full_history());
            // The history lacks `last_epoch` if a faulty peer has sent records with decreasing epochs.
            if epoch_starts != header.epoch_starts {
                header.epoch_starts = epoch_starts;
                self.write_header_without_fence(context, header);
            }
        }
    }

    /// Returns the last LSN that this log shares with one that has `history` and ends at `other_last_lsn`.
    /// Logs that agree on the epoch of an LSN agree on all records through it.
    pub fn find_common_lsn(&self, history: &[Position], other_last_lsn: Lsn) -> Option<Lsn> {
        (self.commit_lsn.0..=self.get_last_lsn().min(other_last_lsn).0).rev().map(Lsn).find(|&lsn| {
            let epoch_start = history.iter().rfind(|position| position.lsn <= lsn);
            epoch_start.is_some_and(|position| position.epoch == self.get_position(lsn).epoch)
        })
    }

    /// Like [`Self::find_common_lsn`], but the result may precede `history`. One primary has sequenced all records of an
    /// epoch, so a log that has one of them also has the earlier ones.
    pub fn find_common_prefix(&self, history: &[Position], other_last_lsn: Lsn) -> Option<Lsn> {
        let mut history = history.to_vec();
        history.first_mut()?.lsn = Lsn(0);
        self.find_common_lsn(&history, other_last_lsn)
    }

    fn push_entry(&mut self, record: Arc<Record>) {
        assert_eq!(record.position.lsn, self.get_last_lsn().next(), "appended record is not consecutive");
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
        while self.floor.lsn < lsn.min(self.applied_lsn) {
            let entry = self.entries.pop_front().expect("records after the floor are retained");
            if entry.record.position.epoch != self.floor.epoch {
                self.released_history.push_back(entry.record.position);
                omit_middle_epochs(&mut self.released_history, MAX_PINNED_EPOCH_COUNT, &self.eviction_epochs);
            }
            self.floor = entry.record.position;
            self.floor_offset = entry.end_offset;
        }
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::ReplicaId;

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
    fn exclude_discarded_records_from_the_prefix_of_an_extended_history() {
        let mut primary = create_log(&[(5, 20)]);
        primary.extend_history(&create_positions(&[(1, 3), (3, 8), (5, 15), (6, 21)]));
        let history = primary.list_full_history();
        assert_eq!(history, create_positions(&[(1, 3), (3, 8), (5, 15), (5, 20)]));
        assert_eq!(create_log(&[(1, 6), (1, 7), (1, 8)]).find_common_prefix(&history, Lsn(20)), Some(Lsn(7)));
        assert_eq!(create_log(&[(1, 5), (1, 6), (2, 7)]).find_common_prefix(&history, Lsn(20)), Some(Lsn(6)));
    }

    #[test]
    fn neither_confirm_nor_contradict_a_record_in_a_gap() {
        let pairs: Vec<_> = (1..=1000).map(|epoch| (epoch, epoch)).collect();
        let mut primary = create_log(&pairs);
        primary.applied_lsn = Lsn(1000);
        primary.release_through(Lsn(1000));
        let mut restarted = create_log(&[(1000, 1000)]);
        restarted.extend_history(&list_recent_epoch_starts(primary.list_full_history()));
        assert_eq!(restarted.released_history, primary.released_history);
        assert_eq!(restarted.released_history.len(), MAX_PINNED_EPOCH_COUNT + 1 + MAX_RELEASED_EPOCH_COUNT);
        let history = restarted.list_full_history();
        for epoch in 2..1000 {
            // An election has discarded the last record.
            let log = create_log(&[(epoch - 1, epoch - 1), (epoch, epoch), (epoch, epoch + 1)]);
            let expected_lsn = [epoch, epoch - 1].into_iter().find(|lsn| !(257..=936).contains(lsn)).map(Lsn);
            assert_eq!(log.find_common_prefix(&history, Lsn(1000)), expected_lsn, "epoch={epoch}");
            assert!(!restarted.lacks_position(log.get_position(Lsn(epoch))), "epoch={epoch}");
        }
    }

    #[test]
    fn confirm_only_committed_records_before_an_eviction_in_a_gap() {
        let pairs: Vec<_> = (1..=1000).map(|epoch| (epoch, epoch)).collect();
        let mut primary = create_log(&pairs);
        primary.eviction_epochs.insert_learners(&[ReplicaId(1)], Epoch(400));
        primary.eviction_epochs.insert_learners(&[ReplicaId(1), ReplicaId(2)], Epoch(700));
        primary.applied_lsn = Lsn(1000);
        primary.release_through(Lsn(1000));
        let mut restarted = create_log(&[(1000, 1000)]);
        restarted.extend_history(&list_recent_epoch_starts(primary.list_full_history()));
        let history = restarted.list_full_history();
        assert_eq!(history, primary.list_full_history());
        let is_known = |lsn: &u64| matches!(lsn, 0..=256 | 337..=400 | 637..=700 | 937..);
        for epoch in 2..=1000 {
            let log = create_log(&[(epoch - 1, epoch - 1), (epoch, epoch), (epoch, epoch + 1)]);
            let expected_lsn = [epoch, epoch - 1].into_iter().find(is_known).map(Lsn);
            assert_eq!(log.find_common_prefix(&history, Lsn(1000)), expected_lsn, "epoch={epoch}");
            assert!(!restarted.lacks_position(log.get_position(Lsn(epoch))), "epoch={epoch}");
        }
        restarted.eviction_epochs.retain_learners(&[]);
        let position_count = list_recent_epoch_starts(restarted.list_full_history()).len();
        assert_eq!(position_count, MAX_PINNED_EPOCH_COUNT + 1 + MAX_RELEASED_EPOCH_COUNT);
    }

    #[test]
    fn ignore_a_history_that_lacks_the_applied_epoch() {
        for pairs in [&[][..], &[(1, 3), (3, 8)], &[(1, 3), (6, 9)], &[(1, 3), (5, 21)]] {
            let mut log = create_log(&[(5, 20)]);
            log.extend_history(&create_positions(pairs));
            assert_eq!(log.released_history, create_positions(&[(5, 20)]), "pairs={pairs:?}");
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
