//! Records when each learner left the in-sync set, so that a long history keeps the epochs of its unapplied records.

use std::collections::BTreeMap;

use tervol_protocol::{Epoch, Lsn, Position, ReplicaId};

use super::GAP_EPOCH;

/// A history ends with two gaps per learner, whose LSNs are its ID and its epoch with this bit. They start after every
/// record, so they neither confirm nor contradict one, also in a build that does not decode them.
const SUFFIX_BIT: u64 = 1 << 63;

/// Maps a learner's ID to an epoch at or after its eviction. Both have `SUFFIX_BIT` set.
#[derive(Clone, Default, PartialEq)]
pub(super) struct EvictionEpochs(BTreeMap<u64, u64>);

/// Splits `history` into its epoch starts and the encoded [`EvictionEpochs`].
pub(super) fn split_history(history: &[Position]) -> (&[Position], &[Position]) {
    let is_suffix = |position: &&Position| position.epoch == GAP_EPOCH && position.lsn.0 >= SUFFIX_BIT;
    history.split_at(history.len() - history.iter().rev().take_while(is_suffix).count())
}

impl EvictionEpochs {
    pub fn decode_suffix(suffix: &[Position]) -> Self {
        Self(suffix.as_chunks().0.iter().map(|[id, epoch]| (id.lsn.0, epoch.lsn.0)).collect())
    }

    pub fn encode_suffix(&self) -> impl Iterator<Item = Position> {
        let values = self.0.iter().flat_map(|(id, epoch)| [*id, *epoch]);
        values.map(|value| Position { epoch: GAP_EPOCH, lsn: Lsn(value) })
    }

    pub fn retain_learners(&mut self, learner_ids: &[ReplicaId]) {
        self.0.retain(|key, _| learner_ids.iter().any(|id| id.0 | SUFFIX_BIT == *key));
    }

    /// A known learner keeps its epoch.
    pub fn insert_learners(&mut self, learner_ids: &[ReplicaId], epoch: Epoch) {
        for id in learner_ids {
            self.0.entry(id.0 | SUFFIX_BIT).or_insert(epoch.0 | SUFFIX_BIT);
        }
    }

    pub fn iter_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.0.values().map(|epoch| Epoch(epoch & !SUFFIX_BIT))
    }
}
