//! What a server reports about its disk space.

use serde::{Deserialize, Serialize};

use crate::{SnapshotId, VolumeId};

/// Disjoint parts of the space that files take. Their sum is what `du` shows.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema, derive_more::AddAssign,
)]
pub struct SpaceUsage {
    /// Blocks that a volume reads.
    pub live_bytes: u64,
    /// Blocks that only snapshots read.
    pub snapshot_bytes: u64,
    /// Blocks that clones read. They count once, for their source.
    pub shared_bytes: u64,
    /// Blocks that nothing reads. They are reused or returned to the file system.
    pub reclaimable_bytes: u64,
    /// Tables and indexes, and for a server also the WAL.
    pub metadata_bytes: u64,
}

impl SpaceUsage {
    pub fn get_referenced_bytes(&self) -> u64 {
        self.live_bytes + self.snapshot_bytes + self.shared_bytes
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.get_referenced_bytes() + self.reclaimable_bytes + self.metadata_bytes
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// The free and reclaimable space below which the server refuses writes.
    pub min_free_bytes: u64,
    /// The server refuses writes.
    pub is_full: bool,
    /// Descriptors, inodes or the memory for block maps do not suffice for another replica.
    pub is_out_of_resources: bool,
    pub usage: SpaceUsage,
    /// Ascending by volume.
    pub replicas: Vec<ReplicaSpace>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSpace {
    pub volume_id: VolumeId,
    /// The space of the replica's own files.
    pub usage: SpaceUsage,
    /// An estimate of what a clone reads from the files of its ancestors.
    pub inherited_bytes: u64,
    /// The part of `usage.shared_bytes` that a copy does not need on a server with the volume's image or first snapshot.
    pub image_bytes: u64,
    /// The nonzero parts of `usage.snapshot_bytes`.
    pub snapshot_bytes: Vec<(SnapshotId, u64)>,
}

impl ReplicaSpace {
    /// Returns the size of a copy on a server that has none of the replica's ancestors.
    pub fn get_copy_bytes(&self) -> u64 {
        self.usage.get_referenced_bytes() + self.inherited_bytes
    }

    pub fn get_snapshot_bytes(&self, id: SnapshotId) -> u64 {
        let entry = self.snapshot_bytes.iter().find(|(snapshot_id, _)| *snapshot_id == id);
        entry.map_or(0, |(_, used_bytes)| *used_bytes)
    }

    /// Returns the data that the replica's deletion frees.
    pub fn get_exclusive_bytes(&self) -> u64 {
        self.usage.live_bytes + self.usage.snapshot_bytes
    }
}
