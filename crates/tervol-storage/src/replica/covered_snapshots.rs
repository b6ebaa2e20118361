//! Tracks which restoration marks of a replica are valid for the clones of each snapshot.
//!
//! A mark says that a peer has replaced the lost versions of a block. But a peer has only those of live snapshots, and a
//! rebuild sends them in several merges. So all marks cover a snapshot that the replica has while it is complete. A later
//! mark that may lack the snapshot's versions excludes only its own blocks: no repair makes another block unreadable.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::bytes::ByteVec;
use roaring::RoaringBitmap;
use tervol_protocol::{Lsn, StampSet};

use super::ReplicaState;
use crate::table::ClonedSnapshot;

/// Bounds the manifest, at about 65,000 separate runs of blocks per snapshot. Beyond that, no mark covers the snapshot.
const MAX_EXCLUSION_BYTES: usize = 256 << 10;

/// The excluded blocks by snapshot LSN, in Roaring's portable format.
pub(crate) type StoredExclusions = BTreeMap<Lsn, ByteVec>;

/// For each covered snapshot, the blocks whose marks do not cover it.
#[derive(Clone, Default)]
pub(crate) struct CoveredSnapshots(BTreeMap<Lsn, Arc<RoaringBitmap>>);

impl CoveredSnapshots {
    pub fn decode(lsns: impl Iterator<Item = Lsn>, exclusions: Option<&StoredExclusions>) -> Self {
        let decode_blocks = |lsn| match exclusions.and_then(|exclusions| exclusions.get(&lsn)) {
            Some(bytes) => RoaringBitmap::deserialize_from(&bytes[..]).ok(),
            None => Some(RoaringBitmap::new()),
        };
        Self(lsns.filter_map(|lsn| Some((lsn, Arc::new(decode_blocks(lsn)?)))).collect())
    }

    pub fn iter_lsns(&self) -> impl Iterator<Item = Lsn> {
        self.0.keys().copied()
    }

    pub fn encode_exclusions(&self) -> Option<StoredExclusions> {
        let mut exclusions = StoredExclusions::new();
        for (lsn, blocks) in self.0.iter().filter(|(_, blocks)| !blocks.is_empty()) {
            let mut bytes = Vec::new();
            blocks.serialize_into(&mut bytes).expect("encoding to memory succeeds");
            exclusions.insert(*lsn, bytes.into());
        }
        (!exclusions.is_empty()).then_some(exclusions)
    }
}

impl ReplicaState {
    pub fn describe_cloned_snapshot(&self, stamps: Arc<StampSet>) -> ClonedSnapshot {
        ClonedSnapshot { excluded_blocks: self.covered_snapshots.0.get(&stamps.get_last_stamp()).cloned(), stamps }
    }

    pub fn is_snapshot_fully_covered(&self, stamps: &StampSet) -> bool {
        self.covered_snapshots.0.get(&stamps.get_last_stamp()).is_some_and(|blocks| blocks.is_empty())
    }

    /// The replica must be complete, and must have the snapshot.
    pub fn cover_snapshot(&mut self, stamps: &StampSet) {
        let snapshots = &mut self.covered_snapshots.0;
        snapshots.retain(|lsn, _| self.clones.iter_stamps().any(|cloned| cloned.get_last_stamp() == *lsn));
        snapshots.insert(stamps.get_last_stamp(), Arc::default());
    }

    /// Must accompany new restoration marks of `blocks`. Returns whether they are valid for all present and future clones.
    pub fn register_restoration(&mut self, blocks: &RoaringBitmap) -> bool {
        let is_complete = self.metadata.coverage.is_complete;
        let catalog = &self.metadata.volume_state.catalog;
        self.covered_snapshots.0.retain(|lsn, excluded_blocks| {
            if !is_complete || !catalog.iter_snapshots().any(|live| live.lsn == *lsn) {
                let excluded_blocks = Arc::make_mut(excluded_blocks);
                *excluded_blocks |= blocks;
                excluded_blocks.optimize();
            }
            excluded_blocks.serialized_size() <= MAX_EXCLUSION_BYTES
        });
        is_complete && self.clones.iter_stamps().all(|stamps| self.has_snapshot(stamps))
    }
}
