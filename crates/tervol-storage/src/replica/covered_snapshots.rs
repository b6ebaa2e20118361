//! Tracks which restoration marks of a replica are valid for the clones of each snapshot.
//!
//! A mark says that a peer has replaced the lost versions of a block. But a peer has only those of live snapshots, and a
//! rebuild sends them in several merges. So all marks cover a snapshot that the replica has while it is complete. A later
//! mark that may lack the snapshot's versions starts a new generation, which is excluded: no repair makes another block
//! unreadable. Each mark stores its generation, so this state does not grow with the number of marks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tervol_protocol::{Lsn, StampSet};

use super::ReplicaState;
use crate::table::{ClonedSnapshot, MarkGeneration};

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct StoredGenerations {
    #[n(0)]
    current: MarkGeneration,
    /// By snapshot LSN.
    #[n(1)]
    excluded: BTreeMap<Lsn, BTreeSet<MarkGeneration>>,
}

#[derive(Clone, Default)]
pub(crate) struct CoveredSnapshots {
    /// The generation of the last mark.
    generation: MarkGeneration,
    /// For each covered snapshot, the generations whose marks do not cover it.
    excluded_generations: BTreeMap<Lsn, Arc<BTreeSet<MarkGeneration>>>,
}

impl CoveredSnapshots {
    pub fn decode(lsns: impl Iterator<Item = Lsn>, generations: Option<StoredGenerations>) -> Self {
        let StoredGenerations { current, mut excluded } = generations.unwrap_or_default();
        let excluded_generations = lsns.map(|lsn| (lsn, excluded.remove(&lsn).unwrap_or_default().into())).collect();
        Self { generation: current, excluded_generations }
    }

    pub fn iter_lsns(&self) -> impl Iterator<Item = Lsn> {
        self.excluded_generations.keys().copied()
    }

    pub fn encode_generations(&self) -> Option<StoredGenerations> {
        let excluded = self.excluded_generations.iter().map(|(lsn, excluded)| (*lsn, BTreeSet::clone(excluded)));
        (self.generation > 0).then(|| StoredGenerations { current: self.generation, excluded: excluded.collect() })
    }
}

impl ReplicaState {
    pub fn describe_cloned_snapshot(&self, stamps: Arc<StampSet>) -> ClonedSnapshot {
        let excluded_generations = self.covered_snapshots.excluded_generations.get(&stamps.get_last_stamp()).cloned();
        ClonedSnapshot { excluded_generations, stamps }
    }

    pub fn is_snapshot_fully_covered(&self, stamps: &StampSet) -> bool {
        let excluded_generations = self.covered_snapshots.excluded_generations.get(&stamps.get_last_stamp());
        excluded_generations.is_some_and(|generations| generations.is_empty())
    }

    /// The replica must be complete, and must have the snapshot.
    pub fn cover_snapshot(&mut self, stamps: &StampSet) {
        let snapshots = &mut self.covered_snapshots.excluded_generations;
        snapshots.retain(|lsn, _| self.clones.iter_stamps().any(|cloned| cloned.get_last_stamp() == *lsn));
        snapshots.insert(stamps.get_last_stamp(), Arc::default());
    }

    /// Must accompany new restoration marks. Returns their generation, and whether they are valid for all present and
    /// future clones.
    pub fn register_restoration(&mut self) -> (MarkGeneration, bool) {
        let is_complete = self.metadata.coverage.is_complete;
        let catalog = &self.metadata.volume_state.catalog;
        let may_lack_versions = |lsn: &Lsn| !is_complete || !catalog.iter_snapshots().any(|live| live.lsn == *lsn);
        let CoveredSnapshots { generation, excluded_generations } = &mut self.covered_snapshots;
        if excluded_generations.iter().any(|(lsn, excluded)| excluded.contains(generation) != may_lack_versions(lsn)) {
            *generation = generation.saturating_add(1);
            for (_, excluded) in excluded_generations.iter_mut().filter(|(lsn, _)| may_lack_versions(lsn)) {
                Arc::make_mut(excluded).insert(*generation);
            }
        }
        (*generation, is_complete && self.clones.iter_stamps().all(|stamps| self.has_snapshot(stamps)))
    }
}
