//! The part of the public interface that concerns clones.

use tervol_protocol::{Coverage, Lsn, Position, ReplicaHeader, ReplicaId, SnapshotId, SnapshotRef, VolumeState};

use super::Store;
use crate::error::ReadError;
use crate::replica::WriteTicket;

impl Store {
    /// Creates a replica that shares the content of a snapshot of `source_id`, and returns its applied position and its
    /// state. Until the source is durably complete, none of its snapshots counts as known. If `snapshot_id` is the ID of
    /// an image, the clone keeps that image.
    pub fn clone_replica(
        &self,
        id: ReplicaId,
        header: ReplicaHeader,
        source_id: ReplicaId,
        snapshot_id: SnapshotRef,
        coverage: Coverage,
    ) -> Result<(WriteTicket, Position, VolumeState), ReadError> {
        let metadata =
            self.engine.cloner.prepare_clone((id, header, coverage), &self.get_replica(source_id)?, snapshot_id)?;
        let applied = metadata.applied;
        let state = metadata.volume_state.clone();
        Ok((self.engine.log.issue_ticket(self.engine.lifecycle.create_replica(metadata)), applied, state))
    }

    /// Gives a replica without any block the content of a snapshot that another replica holds, and returns its LSN, which
    /// is at most the applied one. That content must be all that the volume has up to this LSN, apart from overwritten
    /// blocks. Becomes durable with the next checkpoint.
    pub fn inherit_snapshot(&self, id: ReplicaId, snapshot_id: SnapshotId) -> Option<Lsn> {
        self.engine.cloner.inherit_snapshot(&*self.find_replica(id)?, snapshot_id)
    }

    /// Returns whether the replica may read blocks from the files of another one.
    pub fn has_inherited_blocks(&self, id: ReplicaId) -> bool {
        self.find_replica(id).is_some_and(|replica| replica.get_source().is_some() && !replica.is_flattened())
    }

    /// Makes the replica independent of its source. Stamps and checksums stay, so it needs no log record. Dropping the
    /// future stops the copy, and the next call skips what is copied. It pauses while the disk is full.
    pub async fn flatten_replica(self, id: ReplicaId) -> Result<(), ReadError> {
        self.engine.cloner.flatten_replica(&self.get_replica(id)?).await
    }

    /// Estimates the fraction of the data in the replica's image that neither its head nor a named snapshot reads.
    pub async fn estimate_overwritten_fraction(self, id: ReplicaId) -> Result<f64, ReadError> {
        self.engine.cloner.estimate_overwritten_fraction(&self.get_replica(id)?).await
    }
}
