//! What a server reports about its disk space.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{SnapshotId, VolumeId};

/// Disjoint parts of the space that files take. Their sum is what `du` shows.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
    derive_more::AddAssign,
    Encode,
    Decode,
)]
pub struct SpaceUsage {
    /// Blocks that a volume reads.
    #[n(0)]
    pub live_bytes: u64,
    /// Blocks that only snapshots read.
    #[n(1)]
    pub snapshot_bytes: u64,
    /// Blocks that clones read. They count once, for their source.
    #[n(2)]
    pub shared_bytes: u64,
    /// Blocks that nothing reads. They are reused or returned to the file system.
    #[n(3)]
    pub reclaimable_bytes: u64,
    /// Tables and indexes, and for a server also the WAL.
    #[n(4)]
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SpaceReport {
    #[n(0)]
    pub capacity_bytes: u64,
    #[n(1)]
    pub free_bytes: u64,
    /// The free and reclaimable space below which the server refuses writes.
    #[n(2)]
    pub min_free_bytes: u64,
    /// The server refuses writes.
    #[n(3)]
    pub is_full: bool,
    /// Descriptors, inodes or the memory for block maps do not suffice for another replica.
    #[n(4)]
    pub is_out_of_resources: bool,
    #[n(5)]
    pub usage: SpaceUsage,
    /// Ascending by volume.
    #[n(6)]
    pub replicas: Vec<ReplicaSpace>,
    /// Only an unreadable table page makes the server refuse writes, so no purge would help. Current servers report that per replica.
    #[n(7)]
    #[cbor(default)]
    pub is_blocked_by_damage: bool,
    /// An upper bound of the blocks that `usage` counts as referenced until pending table merges, or the pruning of sources, drop them.
    #[n(8)]
    #[cbor(default)]
    pub garbage_bytes: u64,
}

impl SpaceReport {
    /// Returns whether the server refuses writes for lack of space or memory.
    pub fn has_shortage(&self) -> bool {
        self.is_full && !self.is_blocked_by_damage
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ReplicaSpace {
    #[n(0)]
    pub volume_id: VolumeId,
    /// The space of the replica's own files.
    #[n(1)]
    pub usage: SpaceUsage,
    /// An estimate of what a clone reads from the files of its ancestors.
    #[n(2)]
    pub inherited_bytes: u64,
    /// The part of `usage.shared_bytes` that a copy does not need on a server with the volume's image or first snapshot.
    #[n(3)]
    pub image_bytes: u64,
    /// The nonzero parts of `usage.snapshot_bytes`.
    #[n(4)]
    pub snapshot_bytes: Vec<(SnapshotId, u64)>,
    /// An unreadable table page makes this replica refuse writes, as if its server were full.
    #[cbor(n(5), skip_if = "crate::encoding::is_default")]
    pub is_blocked_by_damage: bool,
    /// The replica is unchanged since `snapshot_bytes` was measured, so an unlisted snapshot holds no data.
    #[cbor(n(6), skip_if = "crate::encoding::is_default")]
    pub has_current_census: bool,
    /// The snapshots and the clone image that the replica has. It counts one until `SpaceReport::garbage_bytes` covers its deletion.
    #[cbor(n(7), default, skip_if = "crate::encoding::is_default")]
    pub snapshot_count: usize,
    /// Set by the primary of a clone with `Sharing::OrphanedImage` whose last sample has found no reason to drop the image.
    #[cbor(n(8), default, skip_if = "crate::encoding::is_default")]
    pub is_image_kept: bool,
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
