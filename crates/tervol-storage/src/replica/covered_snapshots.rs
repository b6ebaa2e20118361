//! Tracks whose clones may trust all restoration marks of a replica.
//!
//! A mark says that a peer has replaced the lost versions of a block. But a peer has only those of live snapshots, and a
//! rebuild sends them in several merges. So the marks cover a snapshot that the replica has while it is complete, and
//! keep doing so after its deletion, until a further mark is made without its versions.

use tervol_protocol::StampSet;

use super::ReplicaState;

impl ReplicaState {
    pub fn is_snapshot_covered(&self, stamps: &StampSet) -> bool {
        self.covered_snapshot_lsns.contains(&stamps.get_last_stamp())
    }

    /// The replica must be complete, and must have the snapshot.
    pub fn cover_snapshot(&mut self, stamps: &StampSet) {
        self.covered_snapshot_lsns
            .retain(|lsn| self.clones.iter_stamps().any(|cloned| cloned.get_last_stamp() == *lsn));
        self.covered_snapshot_lsns.insert(stamps.get_last_stamp());
    }

    /// Must accompany new restoration marks. Returns whether they are valid for all present and future clones.
    pub fn register_restoration(&mut self) -> bool {
        let is_complete = self.metadata.coverage.is_complete;
        let catalog = &self.metadata.volume_state.catalog;
        self.covered_snapshot_lsns.retain(|lsn| is_complete && catalog.iter_snapshots().any(|live| live.lsn == *lsn));
        is_complete && self.clones.iter_stamps().all(|stamps| self.has_snapshot(stamps))
    }
}
