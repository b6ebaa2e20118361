//! Which epoch has sequenced each recent LSN of a log.
//!
//! One primary sequences all records of an epoch, so two logs with a record of the same epoch are equal through the lower of
//! their LSNs in it. A history therefore decides the fate of every record of its first epoch or a later one.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Lsn, Position};

/// Bounds the size of a replica's header.
pub const MAX_HISTORY_EPOCH_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordFate {
    /// The log has the record, if it reaches its LSN.
    Contained,
    /// The log cannot have the record, however long it becomes.
    Excluded,
    /// The record's epoch precedes the history.
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct EpochHistory {
    /// The first position of each epoch, ascending. No epoch between two entries has a record. The first entry may be any
    /// position of its epoch.
    #[n(0)]
    starts: Vec<Position>,
}

impl EpochHistory {
    pub fn get_starts(&self) -> &[Position] {
        &self.starts
    }

    pub fn classify_position(&self, position: Position) -> RecordFate {
        let index = self.starts.partition_point(|start| start.lsn <= position.lsn);
        match self.starts.get(index.saturating_sub(1)) {
            Some(start) if start.epoch == position.epoch => RecordFate::Contained,
            Some(start) if index > 0 || start.epoch < position.epoch => RecordFate::Excluded,
            // Every log of a volume starts from the same position, which is in this epoch.
            _ if position.epoch == Epoch(0) => RecordFate::Contained,
            _ => RecordFate::Unknown,
        }
    }

    /// Records that the log now ends at `position`. A full history drops its oldest epoch.
    pub fn push_position(&mut self, position: Position) {
        if self.starts.last().is_none_or(|last| precedes_start(last, &position)) {
            self.starts.push(position);
            self.retain_newest(MAX_HISTORY_EPOCH_COUNT);
        }
    }

    /// Drops the epochs that start after `last_lsn`.
    pub fn truncate_after(&mut self, last_lsn: Lsn) {
        self.starts.retain(|start| start.lsn <= last_lsn);
    }

    pub fn retain_newest(&mut self, epoch_count: usize) {
        self.starts.drain(..self.starts.len().saturating_sub(epoch_count));
    }

    /// Prepends the earlier epochs of `other`, if it has the first epoch of this history.
    pub fn extend_backward(&mut self, other: &Self) {
        let Some(first) = self.starts.first() else { return };
        if let Some(index) = other.starts.iter().position(|start| start.epoch == first.epoch && start.lsn <= first.lsn)
        {
            *self = other.starts[..=index].iter().chain(&self.starts).copied().collect();
        }
    }

    pub fn is_well_formed(&self) -> bool {
        self.starts.len() <= MAX_HISTORY_EPOCH_COUNT && self.starts.is_sorted_by(precedes_start)
    }
}

fn precedes_start(start: &Position, next_start: &Position) -> bool {
    start.epoch < next_start.epoch && start.lsn < next_start.lsn
}

/// Takes ascending positions of one log, which must include the first one of every epoch after the oldest.
impl FromIterator<Position> for EpochHistory {
    fn from_iter<I: IntoIterator<Item = Position>>(positions: I) -> Self {
        let mut history = Self::default();
        positions.into_iter().for_each(|position| history.push_position(position));
        history
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_position((epoch, lsn): (u64, u64)) -> Position {
        Position { epoch: Epoch(epoch), lsn: Lsn(lsn) }
    }

    fn create_history(pairs: &[(u64, u64)]) -> EpochHistory {
        pairs.iter().copied().map(create_position).collect()
    }

    /// Enumerates all logs of six records whose epochs advance by 0, 1 or 2, and the history of each suffix.
    #[test]
    fn classify_every_position_correctly_or_as_older_than_the_history() {
        const RECORD_COUNT: u64 = 6;
        for code in 0..3u64.pow(RECORD_COUNT as u32) {
            let get_epoch = |lsn| 1 + (0..lsn as u32).map(|digit| code / 3u64.pow(digit) % 3).sum::<u64>();
            let log: Vec<_> = (1..=RECORD_COUNT).map(|lsn| create_position((get_epoch(lsn), lsn))).collect();
            let pairs = (1..15).flat_map(|epoch| (1..=RECORD_COUNT).map(move |lsn| (epoch, lsn)));
            // No log has a record of an epoch before the first one that its primary has sequenced.
            let can_exist = |position: &Position| {
                log.iter().find(|first| first.epoch == position.epoch).is_none_or(|first| first.lsn <= position.lsn)
            };
            for position in pairs.map(create_position).filter(can_exist) {
                for suffix in (0..log.len()).map(|index| &log[index..]) {
                    let is_correct = match EpochHistory::from_iter(suffix.to_vec()).classify_position(position) {
                        RecordFate::Contained => log.contains(&position),
                        RecordFate::Excluded => !log.contains(&position),
                        RecordFate::Unknown => precedes_start(&position, &suffix[0]),
                    };
                    assert!(is_correct, "position={position:?} suffix={suffix:?}");
                }
            }
        }
    }

    #[test]
    fn drop_only_the_oldest_epochs() {
        let history: EpochHistory = (1..=1000).map(|epoch| create_position((epoch, epoch))).collect();
        assert!(history.is_well_formed());
        let fates = [0, 488, 489].map(|epoch| history.classify_position(create_position((epoch, epoch))));
        assert_eq!(fates, [RecordFate::Contained, RecordFate::Unknown, RecordFate::Contained]);
    }

    #[test]
    fn extend_only_with_a_history_that_has_the_first_epoch() {
        let mut history = create_history(&[(5, 20)]);
        for pairs in [&[][..], &[(1, 3), (3, 8)], &[(1, 3), (6, 9)], &[(1, 3), (5, 21)]] {
            history.extend_backward(&create_history(pairs));
            assert_eq!(history, create_history(&[(5, 20)]), "pairs={pairs:?}");
        }
        history.extend_backward(&create_history(&[(1, 3), (3, 8), (5, 15), (6, 21)]));
        assert_eq!(history, create_history(&[(1, 3), (3, 8), (5, 15)]));
    }
}
