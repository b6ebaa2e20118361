//! What only tests and the simulator need.

use tervol_protocol::{Coverage, Lsn, Position, ReplicaHeader, ReplicaId, VolumeReport};

use super::Replica;
use crate::ServerState;

/// A view of a replica.
#[derive(Clone, Debug)]
pub struct ReplicaSnapshot {
    pub replica_id: ReplicaId,
    pub header: ReplicaHeader,
    pub coverage: Coverage,
    pub applied_lsn: Lsn,
    pub catalog: std::sync::Arc<tervol_protocol::SnapshotCatalog>,
    pub commit_lsn: Lsn,
    pub durable_lsn: Lsn,
    pub is_confirmed: bool,
    pub is_verified: bool,
    pub last_position: Position,
    pub retained_bytes: u64,
    pub backlog_bytes: u64,
    pub is_disk_paced: bool,
    pub pinned_epoch: Option<tervol_protocol::Epoch>,
    pub has_pending_repair: bool,
    /// Set if the replica is a primary.
    pub primary_report: Option<VolumeReport>,
}

impl Replica {
    pub fn get_snapshot(&self, server: &ServerState) -> ReplicaSnapshot {
        let log = &self.local.log;
        ReplicaSnapshot {
            replica_id: self.local.replica_id,
            header: self.local.header.clone(),
            coverage: self.local.coverage.clone(),
            applied_lsn: log.get_applied_lsn(),
            catalog: log.get_applied_state().catalog.clone(),
            commit_lsn: log.get_commit_lsn(),
            is_confirmed: self.local.is_confirmed,
            is_verified: self.local.is_verified,
            durable_lsn: log.get_durable_lsn(),
            last_position: log.get_position(log.get_last_lsn()),
            retained_bytes: log.get_retained_bytes(),
            backlog_bytes: log.count_backlog_bytes(),
            is_disk_paced: server.is_disk_paced(),
            pinned_epoch: self.local.find_pinned_epoch(),
            has_pending_repair: self.repairer.has_pending_repair(),
            primary_report: self.get_primary_report(server),
        }
    }
}
