//! Splits the measured size of a replica's files into referenced and dead space.
//!
//! A write does not read the table, so it cannot tell whether it leaves a dead version behind. Dead space is therefore not
//! counted but derived: it is what the file system has allocated beyond the versions that are known to be referenced.

use std::collections::BTreeMap;

use tervol_protocol::{BLOCK_BYTES, ReplicaId};

use crate::FileName;
use crate::geometry::END_ADDRESS;

/// What the file system has allocated to the files of one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileBytes {
    /// The data files and the table.
    pub paged_bytes: u64,
    pub index_bytes: u64,
}

impl FileBytes {
    pub fn sum_by_replica(files: Vec<(FileName, u64)>) -> BTreeMap<ReplicaId, Self> {
        let mut sums = BTreeMap::<ReplicaId, Self>::new();
        for (file, allocated_bytes) in files {
            let Some(sum) = file.get_replica_id().map(|replica_id| sums.entry(replica_id).or_default()) else {
                continue;
            };
            match file {
                FileName::Index { .. } => sum.index_bytes += allocated_bytes,
                _ => sum.paged_bytes += allocated_bytes,
            }
        }
        sums
    }
}

/// What a block map knows about its space, in blocks.
#[derive(Clone, Copy, Default)]
pub(crate) struct MapCounts {
    /// The versions in the table, and the deltas that cannot have replaced another version.
    pub referenced_count: u64,
    /// The other deltas. Each may have left one dead version.
    pub overwrite_count: u64,
    pub table_page_count: u64,
    /// Upper bounds, because a chunk may be sparse: units that the next checkpoint frees, all free units that may occupy
    /// space, and dead blocks in used chunks.
    pub freed_count: u64,
    pub free_count: u64,
    pub gap_count: u64,
    /// An estimate of the versions that pending table merges will drop.
    pub garbage_count: u64,
}

impl MapCounts {
    /// An overwritten region must not count twice: with its old versions here, and its new ones in `unmerged_bytes`.
    pub fn get_garbage_bytes(&self, unmerged_bytes: u64) -> u64 {
        (self.garbage_count.min(self.referenced_count).min(END_ADDRESS) * BLOCK_BYTES).saturating_sub(unmerged_bytes)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Footprint {
    pub allocated_bytes: u64,
    /// Includes blocks that are only in the WAL so far.
    pub referenced_bytes: u64,
    /// Allocated but not referenced. Excludes space that no step of reclamation would return, such as the file system's
    /// own overhead.
    pub dead_bytes: u64,
    /// The part of `dead_bytes` that a merge of all deltas would either free or show to be referenced by a snapshot.
    pub unmerged_bytes: u64,
    /// The part of `dead_bytes` that waits for a checkpoint.
    pub freed_bytes: u64,
    /// An estimate of what pending table merges will add to `dead_bytes`.
    pub garbage_bytes: u64,
}

impl Footprint {
    pub fn compute(files: FileBytes, counts: MapCounts) -> Self {
        let get_bytes = |block_count: u64| block_count.min(END_ADDRESS) * BLOCK_BYTES;
        let referenced_bytes = get_bytes(counts.referenced_count);
        let surplus_bytes = files.paged_bytes.saturating_sub(referenced_bytes + get_bytes(counts.table_page_count));
        let unmerged_bytes =
            surplus_bytes.saturating_sub(get_bytes(counts.free_count)).min(get_bytes(counts.overwrite_count));
        Self {
            allocated_bytes: files.paged_bytes + files.index_bytes,
            referenced_bytes,
            dead_bytes: surplus_bytes.min(get_bytes(counts.overwrite_count + counts.free_count + counts.gap_count)),
            unmerged_bytes,
            freed_bytes: surplus_bytes.min(get_bytes(counts.freed_count)),
            garbage_bytes: counts.get_garbage_bytes(unmerged_bytes),
        }
    }

    /// Describes the files of a deleted replica.
    pub fn from_deleted_files(files: FileBytes) -> Self {
        let allocated_bytes = files.paged_bytes + files.index_bytes;
        Self { allocated_bytes, dead_bytes: allocated_bytes, ..Self::default() }
    }

    /// Applies `combine` to each pair of fields.
    pub fn combine_fields(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            allocated_bytes: combine(self.allocated_bytes, other.allocated_bytes),
            referenced_bytes: combine(self.referenced_bytes, other.referenced_bytes),
            dead_bytes: combine(self.dead_bytes, other.dead_bytes),
            unmerged_bytes: combine(self.unmerged_bytes, other.unmerged_bytes),
            freed_bytes: combine(self.freed_bytes, other.freed_bytes),
            garbage_bytes: combine(self.garbage_bytes, other.garbage_bytes),
        }
    }

    /// Returns the part of `dead_bytes` that no merge can show to be referenced.
    pub fn get_confirmed_bytes(&self) -> u64 {
        self.dead_bytes - self.unmerged_bytes
    }

    /// Returns what reclamation is expected to return to the file system.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.dead_bytes + self.garbage_bytes
    }
}
