//! Clones, which read the blocks that they have not changed from the files of their source.
//!
//! The source keeps every version that a clone can read, whatever happens to its own snapshots. A deleted source is
//! retired: its files stay until its last clone is deleted.

mod flatten;
mod maintenance;
mod pruning;

use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::{
    Coverage, LayerId, Lsn, Position, RecordBody, ReplicaHeader, ReplicaId, Snapshot, SnapshotCatalog, SnapshotId,
    SnapshotRef, VolumeState,
};

pub(crate) use self::maintenance::Pruner;
use crate::checkpoint::Checkpointer;
use crate::context::StoreContext;
use crate::error::ReadError;
use crate::merge::VersionMerger;
use crate::metadata::{CloneSource, ReplicaMetadata};
use crate::read::BlockReader;
use crate::replica::{DiskReplica, ReplicaRegistry, ReplicaState};
use crate::runtime::Runtime;
use crate::space::SpaceAccount;
use crate::write::LogWriter;

impl ReplicaState {
    fn is_empty(&self) -> bool {
        self.map.get_allocated_regions().is_empty() && self.metadata.source.is_none() && self.clones.is_empty()
    }

    fn has_held_regions(&self) -> bool {
        let ReplicaHeader { unreported_regions, membership, .. } = &self.metadata.header;
        !unreported_regions.is_empty()
            || membership.as_ref().is_some_and(|membership| !membership.held_regions.is_empty())
    }

    fn find_shareable_snapshot(&self, snapshot_id: SnapshotId) -> Option<Snapshot> {
        let snapshot = self.metadata.volume_state.catalog.find_content(snapshot_id)?;
        // The deletion may have been applied before a crash, and the snapshot's data overwritten or punched since.
        let deletion = RecordBody::DeleteSnapshot { id: snapshot.id };
        let is_deleted = self.unapplied.iter().any(|pending| pending.record.body == deletion);
        (self.is_durably_complete && !self.metadata.header.is_suspect && !is_deleted).then_some(snapshot)
    }
}

pub(crate) struct Cloner {
    runtime: Rc<Runtime>,
    space: Rc<SpaceAccount>,
    replicas: Rc<ReplicaRegistry>,
    reader: Rc<BlockReader>,
    log: Rc<LogWriter>,
    checkpointer: Rc<Checkpointer>,
    version_merger: Rc<VersionMerger>,
}

impl Cloner {
    pub fn new(
        context: &StoreContext,
        reader: Rc<BlockReader>,
        log: Rc<LogWriter>,
        checkpointer: Rc<Checkpointer>,
        version_merger: Rc<VersionMerger>,
    ) -> Rc<Self> {
        let StoreContext { runtime, space, replicas, .. } = context.clone();
        Rc::new(Self { runtime, space, replicas, reader, log, checkpointer, version_merger })
    }

    /// Returns the metadata of a new clone, whose log continues after the snapshot's record.
    pub fn prepare_clone(
        &self,
        (replica_id, header, coverage): (ReplicaId, ReplicaHeader, Coverage),
        source: &Rc<DiskReplica>,
        origin: SnapshotRef,
    ) -> Result<ReplicaMetadata, ReadError> {
        let snapshot_id = origin.get_content_id();
        let VolumeState { lineage_id, checksum_phase, .. } =
            source.read_state(|state| state.metadata.volume_state.clone());
        let (snapshot, source) =
            self.share_snapshot(source, snapshot_id).ok_or(ReadError::UnknownSnapshot { snapshot_id })?;
        let image = origin.is_image().then_some(Snapshot { id: origin, ..snapshot });
        let catalog = Arc::new(image.map(SnapshotCatalog::from_image).unwrap_or_default());
        Ok(ReplicaMetadata {
            replica_id,
            header,
            coverage,
            applied: Position { lsn: snapshot.lsn, ..Position::default() },
            volume_state: VolumeState {
                size_bytes: snapshot.size_bytes,
                catalog,
                lineage_id,
                checksum_phase: checksum_phase.get_clone_phase(),
                ..VolumeState::default()
            },
            source: Some(source),
            ..ReplicaMetadata::default()
        })
    }

    /// Returns the snapshot of `holder` with the content of `snapshot_id`, and the files from which to read it.
    fn share_snapshot(&self, holder: &Rc<DiskReplica>, snapshot_id: SnapshotId) -> Option<(Snapshot, CloneSource)> {
        holder.get_catalog().find_content(snapshot_id)?;
        // The snapshot's deletion may still be queued.
        self.log.flush_queued_writes(holder);
        let snapshot = holder.read_state(|state| state.find_shareable_snapshot(snapshot_id))?;
        // WAL replay must find the snapshot applied when it reaches the clone.
        self.log.queue_commit_marker(holder.id);
        // Siblings link to the same files, so that reads do not pass through each other. But the holder's own versions of
        // the snapshot are repairs, whose originals in those files are damaged.
        let has_repairs = holder.read_state(|state| state.map.get_layers().contains_key(&LayerId(snapshot.lsn)));
        let inherited =
            holder.get_source().filter(|source| source.stamps.get_last_stamp() == snapshot.lsn && !has_repairs);
        let source = inherited.unwrap_or_else(|| {
            let stamps = holder.get_catalog().compute_visible_stamps(LayerId(snapshot.lsn));
            CloneSource { id: holder.id, stamps: Arc::new(stamps) }
        });
        if source.id == holder.id && !holder.read_state(|state| state.is_snapshot_fully_covered(&source.stamps)) {
            self.replicas.change_replica(holder, |state| state.cover_snapshot(&source.stamps));
            drop(self.checkpointer.request_checkpoint(holder));
        }
        Some((snapshot, source))
    }

    /// Links `replica`, if it has no block, to any replica that holds the snapshot and no held region. Returns the snapshot's LSN.
    pub fn inherit_snapshot(&self, replica: &DiskReplica, snapshot_id: SnapshotId) -> Option<Lsn> {
        if !replica.read_state(ReplicaState::is_empty) {
            return None;
        }
        let mut holders = self
            .replicas
            .list_public()
            .into_iter()
            .filter(|holder| holder.id != replica.id && !holder.read_state(ReplicaState::has_held_regions));
        let (snapshot, source) = holders.find_map(|holder| self.share_snapshot(&holder, snapshot_id))?;
        if snapshot.lsn > replica.get_applied_lsn() {
            return None;
        }
        self.replicas.change_replica(replica, |state| {
            state.metadata.source = Some(source);
            state.is_flattened = false;
            state.restart_conversion();
        });
        self.replicas.link_clone(replica);
        Some(snapshot.lsn)
    }
}
