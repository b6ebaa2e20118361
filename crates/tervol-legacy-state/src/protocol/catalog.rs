//! The snapshots of a volume, as a tree of layers over its log.
//!
//! A layer is a set of LSNs. The version of a block with the highest stamp in a layer is *live*; every other version is
//! dead and never becomes live again. A snapshot or the head reads the live version with the highest stamp in its own
//! layer and that layer's ancestors. The catalog changes only through log records, so all replicas agree on liveness.

use serde::{Deserialize, Serialize};

pub(crate) const MAX_SNAPSHOT_COUNT: usize = 250;
/// Bounds the size of a catalog. A rollback leaves a gap in the LSNs, which stays while an earlier write is live.
pub(crate) const MAX_INTERVAL_COUNT: usize = 4096;

/// Chosen by the controller, and unique within a cluster.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, derive_more::Display,
)]
pub struct SnapshotId(pub u64);

impl SnapshotId {
    const IMAGE_FLAG: u64 = 1 << 63;

    pub(crate) fn is_image(self) -> bool {
        self.0 & Self::IMAGE_FLAG != 0
    }
}
