//! The part of the public interface that reports space and memory.

use std::time::Duration;

use tervol_protocol::{ReplicaId, SnapshotId, SpaceUsage};

use super::Store;
use crate::context::StoreContext;
use crate::replica::ReplicaState;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatus {
    /// The durable end of the WAL.
    pub wal_position: u64,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// `free_bytes` and the backlog files, which are emptied before any write lacks space.
    pub available_bytes: u64,
    /// Of this store.
    pub backlog_file_bytes: u64,
    /// If false, all backlog frames must be dropped.
    pub has_backlog_file_space: bool,
    /// The backlog files of all stores take at most half of their limit.
    pub can_double_backlog_files: bool,
    /// Free space that is kept for the writes in the WAL and for metadata.
    pub reserved_bytes: u64,
    /// False if descriptors, inodes or the memory for block maps have run out.
    pub can_create_replica: bool,
    /// Free and reclaimable space is less than the reserve, a write waits for space, or the block maps cannot grow any more.
    pub is_disk_full: bool,
    /// A write waits for space, so no checkpoint may end, and at most an eighth of the WAL is free.
    pub is_wal_exhausted: bool,
    /// The total time in which writes have waited for a checkpoint to free space in the WAL.
    pub wal_full_duration: Duration,
    /// Size of the entries that are not yet durable.
    pub backlog_bytes: u64,
    /// The longest of: the time without a completed write while a guest waits for one, the time without a completion while I/O is in flight, and the
    /// age of any other request beyond 8 s.
    pub stall_duration: Duration,
}

impl Store {
    /// Returns an estimate of the memory of all block maps.
    pub fn get_map_bytes(&self) -> usize {
        self.engine.map_limiter.get_map_bytes()
    }

    pub fn count_allocated_regions(&self, id: ReplicaId) -> u64 {
        self.find_replica(id).map_or(0, |replica| replica.read_state(|state| state.map.get_allocated_regions().len()))
    }

    /// Returns the data in the replica's own files that it, its snapshots or its clones refer to.
    pub fn get_used_bytes(&self, id: ReplicaId) -> u64 {
        self.find_replica(id).map_or(0, |replica| replica.read_state(|state| state.get_referenced_bytes()))
    }

    /// Describes the replica's own files. It lags behind deletions and overwrites until their table merge.
    pub fn get_replica_usage(&self, id: ReplicaId) -> SpaceUsage {
        self.find_replica(id).map(|replica| self.engine.space_meter.get_replica_usage(&replica)).unwrap_or_default()
    }

    /// Estimates the part of the replica's own files that a new replica can inherit from another volume.
    pub fn get_image_bytes(&self, id: ReplicaId) -> u64 {
        self.find_replica(id).map_or(0, |replica| self.engine.space_meter.get_image_bytes(&replica))
    }

    /// Estimates what a clone reads from the files of its ancestors.
    pub fn get_inherited_bytes(&self, id: ReplicaId) -> u64 {
        self.find_replica(id).map_or(0, |replica| self.engine.space_meter.get_inherited_bytes(&replica))
    }

    /// Divides `snapshot_bytes`. A version counts for the newest snapshot that reads it.
    pub fn list_snapshot_bytes(&self, id: ReplicaId) -> Vec<(SnapshotId, u64)> {
        self.find_replica(id)
            .map_or_else(Vec::new, |replica| replica.read_state(|state| state.iter_snapshot_bytes().collect()))
    }

    /// Returns whether the replica is unchanged since the census behind [`Self::list_snapshot_bytes`].
    pub fn has_current_census(&self, id: ReplicaId) -> bool {
        self.find_replica(id).is_some_and(|replica| self.engine.space_meter.has_current_census(&replica))
    }

    /// Counts the applied snapshots of a replica, including its clone image.
    pub fn count_snapshots(&self, id: ReplicaId) -> usize {
        let count_snapshots = |state: &ReplicaState| state.metadata.volume_state.catalog.iter_snapshots().count();
        self.find_replica(id).map_or(0, |replica| replica.read_state(count_snapshots))
    }

    /// Describes all files of the store.
    pub fn get_space_usage(&self) -> SpaceUsage {
        self.engine.space_meter.get_space_usage()
    }

    /// Returns whether the overwrite of a block may take space that no reclamation returns: a snapshot or a clone may keep the old
    /// version, or the disk is too full for the merge that frees it.
    pub fn may_overwrite_take_space(&self, id: ReplicaId) -> bool {
        let may_share_blocks = |state: &ReplicaState| state.has_several_readers() || state.metadata.source.is_some();
        self.engine.context.space.is_disk_exhausted()
            || self.find_replica(id).is_none_or(|replica| replica.read_state(may_share_blocks))
    }

    /// Returns whether the replica must get no further writes, because its clones need an unreadable table page whose region has
    /// too many dead deltas.
    pub fn is_blocked_by_damage(&self, id: ReplicaId) -> bool {
        self.find_replica(id)
            .is_some_and(|replica| replica.read_state(|state| state.kept_pages.has_write_blocking_page()))
    }

    /// Returns an upper bound of the space that pending table merges, and the pruning after deletions, will make reclaimable.
    pub fn estimate_garbage_bytes(&self) -> u64 {
        self.engine.space_meter.estimate_garbage_bytes() + self.engine.pruner.estimate_prunable_bytes()
    }

    pub fn get_status(&self) -> StoreStatus {
        let StoreContext { runtime, io, wal, space, map_budget, throttle, .. } = &self.engine.context;
        let disk_space = space.get_budget().get_disk_space();
        StoreStatus {
            wal_position: wal.get_status().durable_position,
            capacity_bytes: disk_space.capacity_bytes,
            free_bytes: disk_space.free_bytes,
            available_bytes: space.get_budget().get_available_bytes(),
            backlog_file_bytes: space.get_budget().get_backlog_file_bytes(),
            has_backlog_file_space: space.get_budget().has_backlog_file_space() && !space.has_blocked_write(),
            can_double_backlog_files: space.get_budget().can_double_backlog_files(),
            reserved_bytes: space.get_budget().get_reserve_bytes(),
            can_create_replica: !disk_space.is_out_of_files && !map_budget.is_full(),
            is_disk_full: space.is_disk_full() || map_budget.is_full(),
            is_wal_exhausted: space.has_blocked_write() && wal.get_status().is_nearly_full(),
            wal_full_duration: throttle.get_wal_full_duration(),
            backlog_bytes: self.engine.log.get_backlog_bytes(),
            stall_duration: io.get_disk().get_stall_duration(runtime.get_time()),
        }
    }
}
