//! Clones, which read the blocks that they have not changed from the files of their source.
//!
//! The source keeps every version that a clone can read, whatever happens to its own snapshots. A deleted source is
//! retired: its files stay until its last clone is deleted.

use std::rc::Rc;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tervol_protocol::{
    Coverage, LayerId, Lsn, Position, RecordBody, ReplicaHeader, ReplicaId, SnapshotId, StampSet, VolumeState,
};

use crate::ReadError;
use crate::engine::Engine;
use crate::manifest::ReplicaMetadata;
use crate::replica::{Replica, ReplicaState};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CloneSource {
    /// The `id` of the source.
    pub id: ReplicaId,
    /// The stamps of the cloned snapshot.
    pub stamps: Arc<StampSet>,
}

impl ReplicaState {
    fn update_clones(&mut self) {
        self.last_cloned_stamp = self.clones.values().map(|stamps| stamps.get_last_stamp()).max().unwrap_or_default();
    }
}

impl Engine {
    /// Returns the metadata of a new clone, whose log continues after the snapshot's record.
    pub fn prepare_clone(
        &self,
        (replica_id, header, coverage): (ReplicaId, ReplicaHeader, Coverage),
        source: &Replica,
        snapshot_id: SnapshotId,
    ) -> Result<ReplicaMetadata, ReadError> {
        // WAL replay must find the snapshot applied when it reaches the clone.
        self.queue_commit_marker(source.id);
        let state = source.state.borrow();
        let catalog = &state.metadata.volume_state.catalog;
        // The deletion may have been applied before a crash, and the snapshot's data overwritten or punched since.
        let is_deleted = state
            .unapplied
            .iter()
            .any(|pending| matches!(pending.record.body, RecordBody::DeleteSnapshot { id } if id == snapshot_id));
        let snapshot = catalog.find_snapshot(snapshot_id).filter(|_| state.is_durably_complete && !is_deleted);
        let snapshot = snapshot.ok_or(ReadError::UnknownSnapshot { snapshot_id })?;
        let stamps = Arc::new(catalog.compute_visible_stamps(LayerId(snapshot.lsn)));
        Ok(ReplicaMetadata {
            replica_id,
            header,
            coverage,
            applied: Position { lsn: snapshot.lsn, ..Position::default() },
            volume_state: VolumeState { size_bytes: snapshot.size_bytes, ..VolumeState::default() },
            source: Some(CloneSource { id: source.id, stamps }),
            ..ReplicaMetadata::default()
        })
    }

    pub fn find_source(&self, replica: &Replica) -> Option<(Rc<Replica>, Arc<StampSet>)> {
        let CloneSource { id, stamps } = replica.state.borrow().metadata.source.clone()?;
        Some((self.replicas.borrow().get(&id).filter(|_| id != replica.id)?.clone(), stamps))
    }

    /// Does nothing unless `replica` is a clone whose source exists.
    pub fn link_clone(&self, replica: &Replica) {
        let Some((source, stamps)) = self.find_source(replica) else { return };
        source.update_state(|state| {
            state.clones.insert(replica.cache_key, stamps);
            state.update_clones();
        });
        // Recovery links in any order, and has yet to reject a cycle.
        let chain = std::iter::successors(Some(source), |source| self.find_source(source).map(|(source, _)| source));
        for source in chain.take(self.replicas.borrow().len()).filter(|source| source.id != replica.id) {
            replica.state.borrow_mut().map.allocated_regions |= &source.state.borrow().map.allocated_regions;
        }
    }

    /// The deletion of the clone must be durable.
    pub fn unlink_clone(&self, replica: &Replica) {
        let Some((source, stamps)) = self.find_source(replica) else { return };
        self.change_replica(&source, |state| {
            state.clones.remove(&replica.cache_key);
            state.update_clones();
            let has_lsn = |lsn: Lsn| lsn == stamps.get_last_stamp();
            let mut snapshots = state.metadata.volume_state.catalog.iter_snapshots();
            let is_retained = state.clones.values().any(|other| has_lsn(other.get_last_stamp()))
                || !state.metadata.is_retired && snapshots.any(|snapshot| has_lsn(snapshot.lsn));
            if !is_retained {
                state.map.garbage_regions |= &state.map.allocated_regions;
            }
        });
    }

    pub fn retire_replica(&self, replica: &Replica) {
        self.hide_replica(replica);
        self.manifest.borrow_mut().retired_ids.insert(replica.id);
        self.change_replica(replica, |state| {
            (state.metadata.is_retired, state.reset_count) = (true, state.reset_count + 1);
            state.truncate_log(Lsn(0));
            state.map.garbage_regions |= &state.map.allocated_regions;
        });
    }
}
