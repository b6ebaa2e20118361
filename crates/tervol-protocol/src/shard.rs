//! What the controller knows about the shards of a server.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{BootId, MAX_SHARD_COUNT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ShardOptions {
    /// The shards that get new keys, from 1 to [`MAX_SHARD_COUNT`].
    #[n(0)]
    pub count: usize,
    /// New volumes use a further shard only when each one before it has this many replicas.
    #[n(1)]
    pub min_replica_count: u64,
}

impl Default for ShardOptions {
    /// No two volumes share a shard while another shard is empty.
    fn default() -> Self {
        Self { count: 1, min_replica_count: 1 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ShardRegistration {
    #[n(0)]
    pub options: ShardOptions,
    /// From shard 1 on. [`crate::Registration`] has the same fields for shard 0.
    #[n(1)]
    pub further_boots: Vec<ShardBoots>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ShardBoots {
    #[n(0)]
    pub boot_generation: u64,
    #[n(1)]
    pub recent_boot_ids: Vec<BootId>,
}

/// The end of each shard's WAL. In a sum, the progress of one shard could hide the rollback of another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WalPositions {
    #[n(0)]
    first: u64,
    #[n(1)]
    further: Vec<u64>,
}

impl FromIterator<u64> for WalPositions {
    fn from_iter<Positions: IntoIterator<Item = u64>>(positions: Positions) -> Self {
        let mut positions = positions.into_iter().take(MAX_SHARD_COUNT);
        Self { first: positions.next().unwrap_or_default(), further: positions.collect() }
    }
}

impl From<u64> for WalPositions {
    fn from(position: u64) -> Self {
        Self::from_iter([position])
    }
}

impl WalPositions {
    pub fn iter_positions(&self) -> impl Iterator<Item = u64> {
        std::iter::once(self.first).chain(self.further.iter().copied())
    }

    pub fn append_shards(&mut self, other: &Self) {
        self.further.extend(other.iter_positions());
    }

    /// Returns 0 for a shard that does not exist.
    pub fn get_position(&self, shard: usize) -> u64 {
        self.iter_positions().nth(shard).unwrap_or_default()
    }

    /// Returns whether any shard has a greater position in `other`.
    pub fn is_behind(&self, other: &Self) -> bool {
        other.iter_positions().enumerate().any(|(shard, position)| self.get_position(shard) < position)
    }

    /// Raises each shard's position to that in `other`.
    pub fn advance_to(&mut self, other: &Self) {
        let shards = 0..=self.further.len().max(other.further.len());
        *self = shards.map(|shard| self.get_position(shard).max(other.get_position(shard))).collect();
    }
}
