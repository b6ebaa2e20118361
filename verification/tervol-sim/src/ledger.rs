//! The reference model of a volume: every record that any disk was asked to write, and the blocks that a log implies.
//!
//! It shares no logic with the storage engine or the rebuild, and uses no digest or checksum.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tervol_protocol::{BLOCK_SIZE, ChecksumPhase, Epoch, Lsn, Position, Record, RecordBody, SnapshotRef};

/// The blocks that hold data, with the LSN that wrote each.
pub(crate) type Image = BTreeMap<u64, (Lsn, Bytes)>;

pub(crate) fn get_image_bytes(image: &Image, blocks: Range<u64>) -> Vec<u8> {
    let get_block = |block| image.get(&block).map_or(&[0; BLOCK_SIZE][..], |(_, data)| data);
    blocks.map(get_block).collect::<Vec<_>>().concat()
}

/// A full copy, where the store shares versions.
#[derive(Clone, Default)]
pub(crate) struct SnapshotImage {
    pub lsn: Lsn,
    pub blocks: Arc<Image>,
}

#[derive(Default)]
pub(crate) struct Model {
    pub head: Image,
    pub snapshots: BTreeMap<SnapshotRef, SnapshotImage>,
}

#[derive(Default)]
pub(crate) struct Ledger {
    records: FxHashMap<Position, Arc<Record>>,
    /// Per epoch, the end of its primary's log at the election.
    predecessors: BTreeMap<Epoch, Position>,
    /// The acknowledged write with the highest LSN.
    pub last_saved: Position,
    /// The last one whose acknowledgment a gateway or the controller has not discarded.
    pub last_accepted: Position,
    /// The last election in which a gateway has reported its position.
    pub gateway_report_epoch: Epoch,
    /// The last such election with a restarted voter on a damaged disk. It may omit writes after `last_accepted`.
    pub damaged_election_epoch: Epoch,
    /// Whether the last recovery plan stated that acknowledged writes may be lost.
    pub is_loss_accepted: bool,
    /// The snapshots whose loss the plan of the pending recovery has named. It may lose no other.
    pub announced_snapshot_ids: Vec<tervol_protocol::SnapshotId>,
    /// The last saved write, if the next recovery must keep it and all earlier ones whatever its plan states.
    pub required_position: Option<Position>,
    /// The acknowledgments of earlier epochs promise nothing, because such a plan was executed.
    pub lost_before_epoch: Epoch,
    /// The epoch of the last forced recovery and a generation above those that it fenced.
    pub recovery: Option<(Epoch, tervol_protocol::AttachmentGeneration)>,
    /// The end of the log that it kept. `None` until its election.
    pub recovered_lsn: Option<Lsn>,
    /// Whether it kept an unfinished rebuild, whose content no log explains.
    pub is_content_arbitrary: bool,
    /// What the log starts from: empty, unless the volume is a clone.
    pub origin: SnapshotImage,
    /// The hidden snapshot in which a clone starts with `origin`.
    pub image_id: Option<SnapshotRef>,
    /// The snapshots that a recovery from an unfinished rebuild has kept, with their content before it.
    pub kept_snapshots: BTreeMap<SnapshotRef, SnapshotImage>,
    /// The epochs that have a pin record.
    pub pinned_epochs: std::collections::BTreeSet<Epoch>,
    /// Per epoch, the last record that creates, deletes or rolls back to a snapshot.
    snapshot_lsns: BTreeMap<Epoch, Lsn>,
}

impl Ledger {
    /// Returns false if a different record has the same position.
    pub fn insert_record(&mut self, record: &Arc<Record>) -> bool {
        if let RecordBody::CreateSnapshot { .. }
        | RecordBody::DeleteSnapshot { id: SnapshotRef::Named(_) }
        | RecordBody::Rollback { .. } = record.body
        {
            let lsn = self.snapshot_lsns.entry(record.position.epoch).or_default();
            *lsn = record.position.lsn.max(*lsn);
        }
        self.pinned_epochs.extend(matches!(record.body, RecordBody::PinBackup(_)).then_some(record.position.epoch));
        record.body == RecordBody::Omitted
            || self.records.entry(record.position).or_insert_with(|| record.clone()) == record
    }

    pub fn find_last_snapshot_record(&self, epoch: Epoch) -> Option<Position> {
        self.snapshot_lsns.get(&epoch).map(|&lsn| Position { epoch, lsn })
    }

    /// Returns the highest stamp that a primary whose log ends at `last` may take for one from before the checksum conversion.
    /// A known issue: one that was elected in the phase `Comparing` may have lost the exact value.
    pub fn find_last_unconverted_stamp(&self, last: Position) -> Option<Lsn> {
        let find_lsn = |record: &Arc<Record>| match record.body {
            RecordBody::SetChecksumPhase(ChecksumPhase::Converting { last_crc_lsn }) => Some(last_crc_lsn),
            RecordBody::SetChecksumPhase(ChecksumPhase::Comparing) if record.position.epoch < last.epoch => {
                Some(last.lsn)
            }
            _ => None,
        };
        self.records.values().filter_map(find_lsn).max()
    }

    pub fn record_election(&mut self, epoch: Epoch, predecessor: Position) {
        self.predecessors.insert(epoch, predecessor);
    }

    pub fn find_last_election(&self) -> Option<(Epoch, Position)> {
        self.predecessors.last_key_value().map(|(epoch, predecessor)| (*epoch, *predecessor))
    }

    /// Returns the end of the last elected log, if that is of a later epoch than `position` and lacks it.
    pub fn find_election_without(&self, position: Position) -> Option<Position> {
        let (epoch, last) = self.find_last_election()?;
        (epoch > position.epoch && !self.is_in_log(position, last)).then_some(last)
    }

    /// Returns the position of `lsn` in the log that ends at `last`.
    pub fn find_position(&self, last: Position, lsn: Lsn) -> Position {
        let mut epoch = last.epoch;
        while let Some(predecessor) = self.predecessors.get(&epoch).filter(|predecessor| lsn <= predecessor.lsn) {
            epoch = predecessor.epoch;
        }
        Position { epoch, lsn }
    }

    pub fn is_in_log(&self, position: Position, last: Position) -> bool {
        position.lsn == Lsn(0) || position.lsn <= last.lsn && self.find_position(last, position.lsn) == position
    }

    /// Returns whether the record at `position` changes one of `blocks`.
    pub fn changes_blocks(&self, position: Position, blocks: &Range<u64>) -> bool {
        self.records.get(&position).is_some_and(|record| record.overlaps_blocks(blocks))
    }

    /// Returns the blocks and snapshots that are equal at `position` and at `last`, or `None` if that log lacks `position`.
    pub fn compute_unchanged_content(&self, position: Position, last: Position) -> Option<Model> {
        let mut model = self.compute_model(position, &[]).ok().filter(|_| self.is_in_log(position, last))?;
        let last_model = self.compute_model_of_known_records(last);
        model.head.retain(|block, version| last_model.head.get(block) == Some(version));
        model.snapshots.retain(|id, _| last_model.snapshots.contains_key(id));
        Some(model)
    }

    /// Replays the log that ends at `last`, and skips the records that `records` lacks. A redirected write is unknown if a
    /// fault has destroyed its only copy. A skipped record excuses no difference from the model.
    pub fn compute_model_of_known_records(&self, last: Position) -> Model {
        let mut unknown_records = Vec::new();
        loop {
            match self.compute_model(last, &unknown_records) {
                Ok(model) => return model,
                Err(position) => unknown_records.push(Arc::new(Record { position, body: RecordBody::Omitted })),
            }
        }
    }

    /// Replays the log that ends at `last`. Fails with the position of a record that was never written.
    /// `tail` may add records that a checkpoint saved before they reached the WAL.
    pub fn compute_model(&self, last: Position, tail: &[Arc<Record>]) -> Result<Model, Position> {
        let mut image = Image::clone(&self.origin.blocks);
        let mut snapshots = BTreeMap::from_iter(self.image_id.map(|id| (id, self.origin.clone())));
        snapshots.extend(self.kept_snapshots.clone());
        for lsn in (self.origin.lsn.0 + 1..=last.lsn.0).map(Lsn) {
            let position = self.find_position(last, lsn);
            let record = self.records.get(&position).or_else(|| tail.iter().find(|record| record.position == position));
            match &record.ok_or(position)?.body {
                RecordBody::Write { first_block, payload } => {
                    let blocks = payload.data.chunks(BLOCK_SIZE).map(|block| (lsn, payload.data.slice_ref(block)));
                    image.extend((*first_block..).zip(blocks));
                }
                RecordBody::Trim { blocks } => {
                    blocks.iter().for_each(|range| image.extract_if(range.clone(), |_, _| true).for_each(drop));
                }
                RecordBody::CreateSnapshot { id } => {
                    snapshots
                        .entry(SnapshotRef::Named(*id))
                        .or_insert_with(|| SnapshotImage { lsn, blocks: Arc::new(image.clone()) });
                }
                RecordBody::DeleteSnapshot { id } => drop(snapshots.remove(id)),
                RecordBody::Rollback { id } if let Some(snapshot) = snapshots.get(&SnapshotRef::Named(*id)) => {
                    image = Image::clone(&snapshot.blocks)
                }
                _ => {}
            }
        }
        Ok(Model { head: image, snapshots })
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::SnapshotId;

    use super::*;

    #[test]
    fn replay_snapshot_records_before_and_after_unknown_write() {
        let [kept_id, deleted_id] = [1, 2].map(SnapshotId);
        let bodies = [
            RecordBody::CreateSnapshot { id: kept_id },
            RecordBody::CreateSnapshot { id: deleted_id },
            RecordBody::Omitted,
            RecordBody::DeleteSnapshot { id: deleted_id.into() },
        ];
        let build_position = |lsn| Position { epoch: Epoch(1), lsn: Lsn(lsn) };
        let mut ledger = Ledger::default();
        for (lsn, body) in (1..).zip(bodies) {
            assert!(ledger.insert_record(&Arc::new(Record { position: build_position(lsn), body })));
        }
        assert_eq!(ledger.compute_model(build_position(4), &[]).err(), Some(build_position(3)));
        let snapshots = ledger.compute_model_of_known_records(build_position(4)).snapshots;
        assert_eq!(Vec::from_iter(snapshots.into_keys()), [SnapshotRef::Named(kept_id)]);
    }
}
