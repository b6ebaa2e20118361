//! What the controller knows about the shards of a server.

use serde::{Deserialize, Deserializer, Serialize};

use crate::protocol::{BootId, MAX_SHARD_COUNT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardOptions {
    /// The shards that get new keys, from 1 to [`MAX_SHARD_COUNT`].
    pub count: usize,
    /// New volumes use a further shard only when each one before it has this many replicas.
    pub min_replica_count: u64,
}

impl Default for ShardOptions {
    /// One core carries four busy volumes.
    fn default() -> Self {
        Self { count: 1, min_replica_count: 4 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRegistration {
    pub options: ShardOptions,
    /// From shard 1 on. [`crate::protocol::Registration`] has the same fields for shard 0.
    pub further_boots: Vec<ShardBoots>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardBoots {
    pub boot_generation: u64,
    pub recent_boot_ids: Vec<BootId>,
}

/// The end of each shard's WAL. In a sum, the progress of one shard could hide the rollback of another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct WalPositions {
    pub first: u64,
    pub further: Vec<u64>,
}

/// Format 2 of the controllers has one number instead, which only postcard encodes like a struct with one field.
impl<'de> Deserialize<'de> for WalPositions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(remote = "WalPositions")]
        struct Fields {
            first: u64,
            further: Vec<u64>,
        }
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum JsonValue {
            Number(u64),
            Object(#[serde(with = "Fields")] WalPositions),
        }
        if !deserializer.is_human_readable() {
            return Fields::deserialize(deserializer);
        }
        Ok(match JsonValue::deserialize(deserializer)? {
            JsonValue::Number(position) => position.into(),
            JsonValue::Object(positions) => positions,
        })
    }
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
    pub(crate) fn iter_positions(&self) -> impl Iterator<Item = u64> {
        std::iter::once(self.first).chain(self.further.iter().copied())
    }

    /// Returns 0 for a shard that does not exist.
    pub(crate) fn get_position(&self, shard: usize) -> u64 {
        self.iter_positions().nth(shard).unwrap_or_default()
    }

    /// Returns whether any shard has a greater position in `other`.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        other.iter_positions().enumerate().any(|(shard, position)| self.get_position(shard) < position)
    }

    /// Raises each shard's position to that in `other`.
    pub(crate) fn advance_to(&mut self, other: &Self) {
        let shards = 0..=self.further.len().max(other.further.len());
        *self = shards.map(|shard| self.get_position(shard).max(other.get_position(shard))).collect();
    }
}
