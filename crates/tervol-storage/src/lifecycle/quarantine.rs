//! Preserves the files of a replica whose block map is recovered only in part.
//!
//! Such a map may give two regions the same address, and may list used space as free. But the files may be the last copy
//! of the volume. A quarantined replica is therefore readable and incomplete, and none of its space is ever overwritten,
//! reused or punched. It cannot take new records, so a successor with its public ID replaces it: an empty replica for a
//! rebuild, or a clone of it for a forced recovery. It is then deleted like any other source.
//!
//! A file that cannot be opened may be intact, so its replica's quarantine is *provisional*: nothing stores it, and the WAL keeps
//! the replica's entries, until the server knows that the volumes do not need it.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tervol_protocol::Lsn;

use super::Lifecycle;
use crate::disk::DiskOperation;
use crate::error::StoreError;
use crate::metadata::{CloneSource, ReplicaCondition, ReplicaMetadata};
use crate::replica::{DiskReplica, ReplicaState};

const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(5);

impl Lifecycle {
    /// Stops the store if a file of a provisionally quarantined replica can be opened again, because only a start undoes that.
    pub async fn retry_unopenable_files(self: Rc<Self>) {
        let is_provisional =
            |replica: &Rc<DiskReplica>| replica.read_state(|state| state.provisional_quarantine.is_some());
        while self.replicas.list_all().iter().any(is_provisional) {
            self.runtime.sleep(OPEN_RETRY_INTERVAL).await;
            for replica in self.replicas.list_all().into_iter().filter(is_provisional) {
                for file in self.open_files.list_unopenable_files(replica.id) {
                    let result = self.io.get_disk().execute(DiskOperation::Open { file, should_create: false }).await;
                    if result.is_ok() && is_provisional(&replica) {
                        return self.runtime.report_fatal_error(StoreError::FileRestored { file });
                    }
                }
            }
        }
    }

    /// Makes all provisional quarantines permanent.
    pub fn confirm_quarantines(&self) {
        for replica in self.replicas.list_all() {
            if let Some(sequence) = replica.modify_state(|state| state.provisional_quarantine.take()) {
                replica.finish_merge(sequence);
                drop(self.checkpointer.request_checkpoint(&replica));
            }
        }
    }

    /// Returns `replica`, or its new and empty successor if it is quarantined.
    pub fn discard_quarantined_content(self: &Rc<Self>, replica: Rc<DiskReplica>) -> Rc<DiskReplica> {
        if !replica.is_quarantined() {
            return replica;
        }
        self.log.flush_queued_writes(&replica);
        self.create_successor(replica, None)
    }

    /// Returns `replica`, or if it is quarantined, a new successor that reads its head after its last record.
    pub fn adopt_quarantined_content(self: &Rc<Self>, replica: Rc<DiskReplica>) -> Rc<DiskReplica> {
        if !replica.is_quarantined() {
            return replica;
        }
        self.log.flush_queued_writes(&replica);
        let stamps = self.replicas.change_replica(&replica, |state| {
            state.apply_through(Lsn(u64::MAX));
            state.head_stamps.limit_stamps(state.metadata.applied.lsn)
        });
        self.wal.request_commit_marker(replica.id);
        let source = CloneSource { id: replica.id, stamps: Arc::new(stamps) };
        self.create_successor(replica, Some(source))
    }

    /// The header stays, because its sealed epoch must never decrease. Until the deletion of `replica` is durable, a
    /// recovery finds both, and retires `replica`.
    fn create_successor(self: &Rc<Self>, replica: Rc<DiskReplica>, source: Option<CloneSource>) -> Rc<DiskReplica> {
        let is_content_kept = source.is_some();
        tracing::warn!(replica_id = %replica.id, is_content_kept, "replacing a quarantined replica");
        let metadata = ReplicaMetadata {
            source,
            condition: ReplicaCondition::Intact,
            ..replica.read_state(|state| state.metadata.clone())
        };
        let public_id = metadata.replica_id;
        self.replicas.hide_replica(&replica);
        self.create_replica(metadata);
        let successor = self.replicas.find_public(public_id).expect("the replica was just created");

        // The next start might read other frames of a damaged log, so the successor has no checkpoint before the rewrites.
        // That start would also quarantine it, and a survivor that has logged the seal of its recovery is not accepted again.
        successor.modify_state(|state| state.is_awaiting_source_rewrite = is_content_kept);
        let sequence = successor.register_merge();
        let lifecycle = self.clone();
        let owner = successor.clone();
        self.runtime.spawn_task(async move {
            let mut clone = owner.clone();
            while let Some((source, _)) = lifecycle.replicas.find_source(&clone) {
                lifecycle.rewrite_quarantined_index(&source).await;
                clone = source;
            }
            owner.modify_state(|state| state.is_awaiting_source_rewrite = false);
            lifecycle.log.schedule_writes(&owner);
            owner.finish_merge(sequence);
            lifecycle.checkpointer.request_checkpoint(&owner).await;
            lifecycle.delete_replica(replica);
        });
        successor
    }

    /// A rewrite that finds an unusable frame of a group replaces that frame, so the next one succeeds.
    async fn rewrite_quarantined_index(&self, replica: &Rc<DiskReplica>) {
        let generation = replica.get_index_extent().generation;
        let is_due = |state: &ReplicaState| {
            state.is_quarantined() && !state.is_deleted && state.index_extent.generation == generation
        };
        while replica.read_state(is_due) {
            self.checkpointer.request_index_rewrite(replica).await;
        }
    }
}
