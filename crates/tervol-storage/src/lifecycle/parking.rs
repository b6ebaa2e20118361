//! Copies the WAL entries of provisionally quarantined replicas to a file of their own, so that the WAL can be reused.
//!
//! The copy has the layout of the WAL. A start replays it first, for those replicas only, until a checkpoint or a deletion covers each.

use std::rc::Rc;

use super::Lifecycle;
use crate::disk::{DiskOperation, allocate_zeroed_buffer};
use crate::error::StoreError;
use crate::file_name::FileName;
use crate::manifest::ParkedWal;
use crate::replica::DiskReplica;

const COPY_STEP_BYTES: u64 = 1 << 20;

impl Lifecycle {
    pub(super) fn list_provisional_replicas(&self) -> Vec<Rc<DiskReplica>> {
        let mut replicas = self.replicas.list_all();
        replicas.retain(|replica| replica.read_state(|state| state.provisional_quarantine.is_some()));
        replicas
    }

    /// Returns whether no provisionally quarantined replica needs the WAL. If one does and `may_copy`, starts the copy.
    pub fn poll_parking(self: &Rc<Self>, may_copy: bool) -> bool {
        let replicas = self.list_provisional_replicas();
        if replicas.iter().all(|replica| replica.read_state(|state| !state.is_in_replayed_wal)) {
            replicas.iter().for_each(|replica| replica.modify_state(|state| state.is_parked = true));
            return true;
        }
        let has_copy = self.manifest.modify_manifest(|manifest| manifest.parked_wal.is_some());
        if may_copy && !has_copy && !self.is_parking.replace(true) {
            self.runtime.spawn_task(self.clone().park_wal());
        }
        false
    }

    async fn park_wal(self: Rc<Self>) {
        // The pins keep the tail and the segments as the start has found them.
        let (tail, mut segments) =
            self.manifest.modify_manifest(|manifest| (manifest.wal_tail, manifest.wal_segments.clone()));
        let positions = &mut segments.last_mut().expect("a manifest has a WAL segment").positions;
        positions.end = positions.start;
        let result = self.copy_wal(tail..positions.end).await;
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot copy the WAL entries of the replicas whose files cannot be opened");
        }
        let replicas = self.list_provisional_replicas();
        if result.is_ok() && !replicas.is_empty() {
            let replica_ids = replicas.iter().map(|replica| replica.id).collect();
            self.manifest
                .modify_manifest(|manifest| manifest.parked_wal = Some(ParkedWal { tail, segments, replica_ids }));
            self.manifest.commit_manifest().await;
            replicas.iter().for_each(|replica| replica.modify_state(|state| state.is_in_replayed_wal = false));
        } else {
            let _ = self.io.get_disk().execute(DiskOperation::Remove { file: FileName::ParkedWal }).await;
        }
        self.is_parking.set(false);
    }

    async fn copy_wal(&self, mut positions: std::ops::Range<u64>) -> Result<(), StoreError> {
        let (disk, capacity_bytes) = (self.io.get_disk(), self.wal.get_status().capacity_bytes);
        disk.create_file(FileName::ParkedWal).await?;
        while !positions.is_empty() {
            let offset = positions.start % capacity_bytes;
            let length = COPY_STEP_BYTES.min(capacity_bytes - offset).min(positions.end - positions.start);
            let data = disk.read_with_retries(FileName::Wal, offset, length as usize).await?;
            // The result of a read need not be aligned.
            let mut buffer = allocate_zeroed_buffer(data.len());
            buffer.copy_from_slice(&data);
            disk.write_durably(FileName::ParkedWal, offset, buffer.freeze()).await?;
            positions.start += length;
        }
        Ok(())
    }
}
