//! The public interface.
#![allow(unused_variables, clippy::manual_async_fn)]

use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tervol_protocol::*;

use crate::*;

#[derive(Clone)]
pub struct Store(std::marker::PhantomData<std::rc::Rc<()>>);
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WalTicket(u64);
#[derive(Clone, Debug)]
pub struct Recovery {
    pub disk_id: DiskId,
    pub boot_generation: u64,
    pub wal_position: u64,
    pub replicas: Vec<RecoveredReplica>,
}
#[derive(Clone, Debug)]
pub struct RecoveredReplica {
    pub replica_id: ReplicaId,
    pub header: ReplicaHeader,
    pub coverage: Coverage,
    pub applied: Position,
    pub state: VolumeState,
    pub unapplied: Vec<Arc<Record>>,
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatus {
    pub wal_position: u64,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub is_disk_full: bool,
    pub backlog_bytes: u64,
    pub stall_duration: Duration,
}
#[derive(Clone, Copy, Debug)]
pub struct ExportSummary {
    pub position: Position,
    pub size_bytes: u64,
    pub data_bytes: u64,
    pub is_suspect: bool,
}

/// `report_progress` receives the number of exported regions and their total.
pub fn export_replica(
    directory: &Path,
    volume_name: &str,
    output: &Path,
    report_progress: impl FnMut(u64, u64),
) -> Result<ExportSummary, ExportError> {
    todo!()
}

impl Store {
    pub async fn open(
        disk: DiskQueue,
        options: StoreOptions,
        new_disk_id: DiskId,
    ) -> Result<(Store, Recovery), StoreError> {
        todo!()
    }
    pub fn run(&self) -> impl Future<Output = StoreError> + use<> {
        async { todo!() }
    }
    pub fn advance(&self, now: Timestamp) {
        todo!()
    }
    pub fn get_durable_ticket(&self) -> WalTicket {
        todo!()
    }
    pub fn create_replica(
        &self,
        id: ReplicaId,
        header: ReplicaHeader,
        state: VolumeState,
        coverage: Coverage,
    ) -> WalTicket {
        todo!()
    }
    pub fn write_header(&self, id: ReplicaId, header: ReplicaHeader) -> WalTicket {
        todo!()
    }
    pub fn append(&self, id: ReplicaId, record: Arc<Record>) -> WalTicket {
        todo!()
    }
    pub fn truncate(&self, id: ReplicaId, last_lsn: Lsn) -> WalTicket {
        todo!()
    }
    pub fn delete_replica(&self, id: ReplicaId) -> WalTicket {
        todo!()
    }
    pub fn apply_through(&self, id: ReplicaId, lsn: Lsn) {
        todo!()
    }
    pub fn reset_replica(&self, id: ReplicaId, base: Position, state: VolumeState, coverage: Coverage) {
        todo!()
    }
    pub fn set_coverage(&self, id: ReplicaId, coverage: Coverage) {
        todo!()
    }
    pub fn checkpoint(&self, id: ReplicaId) -> impl Future<Output = ()> + use<> {
        async { todo!() }
    }
    pub fn read_blocks(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Payload, ReadError>> + use<> {
        async { todo!() }
    }
    pub fn read_allocation(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<Vec<AllocationRun>, ReadError>> + use<> {
        async { todo!() }
    }
    pub fn read_versions(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
    ) -> impl Future<Output = Result<BlockVersions, ReadError>> + use<> {
        async { todo!() }
    }
    pub fn compute_digest(
        &self,
        id: ReplicaId,
        scope: DigestScope,
    ) -> impl Future<Output = Result<Digest, ReadError>> + use<> {
        async { todo!() }
    }
    pub fn merge_versions(
        &self,
        id: ReplicaId,
        versions: BlockVersions,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        async { todo!() }
    }
    pub fn find_allocated_region(&self, id: ReplicaId, first_region: u64) -> Option<u64> {
        todo!()
    }
    pub fn count_allocated_regions(&self, id: ReplicaId) -> u64 {
        todo!()
    }
    pub fn get_status(&self) -> StoreStatus {
        todo!()
    }
}
