//! Forced recovery: what a replica reports about itself, and what it is told once it is chosen.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::protocol::{Epoch, Position, SnapshotId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Damage {
    /// Ascending and disjoint, each within one region.
    pub blocks: Vec<Range<u64>>,
    /// Snapshots that have a damaged block, may lack one, or keep a damaged version of a deleted snapshot alive.
    pub snapshot_ids: Vec<SnapshotId>,
}

/// Part of a config from a forced recovery until the next promotion, so no guest write happens while it is set.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ForcedRecovery {
    /// The sole member stops being suspect when it seals this epoch or a later one.
    pub epoch: Epoch,
    /// The last record that it reported. Only with that log does a replica in the middle of a rebuild count as
    /// complete.
    pub position: Position,
    /// Each primary discards this first.
    pub damage: Damage,
}
