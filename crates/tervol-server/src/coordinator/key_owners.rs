//! Which shard holds the replicas with each key, for one boot.
//!
//! Nothing of this is stored. It follows from where the replicas are, so no setting can separate a replica from its config.

use tervol_protocol::{MAX_SHARD_COUNT, ShardKey, VolumeId};

use super::ShardContent;
use crate::ServerError;

pub(super) struct KeyOwners([usize; MAX_SHARD_COUNT]);

impl KeyOwners {
    /// A key stays in the shard that has its replicas. The other keys are spread over the first `configured_count` shards.
    pub fn new(contents: &[ShardContent], configured_count: usize) -> Result<Self, ServerError> {
        let mut owners = [0; MAX_SHARD_COUNT];
        for (key, owner) in ShardKey::iter_all().zip(&mut owners) {
            let mut holders = (0..contents.len()).filter(|shard| contents[*shard].keys.contains(&key));
            *owner = holders.next().unwrap_or(key.get_index() % configured_count.min(contents.len()));
            if let Some(second_holder) = holders.next() {
                return Err(ServerError::DuplicateShardKey { key, shards: [*owner, second_holder] });
            }
        }
        Ok(Self(owners))
    }

    pub fn get_owner(&self, volume_id: VolumeId) -> usize {
        self.0[volume_id.get_shard_key().get_index()]
    }

    pub fn get_all(&self) -> [usize; MAX_SHARD_COUNT] {
        self.0
    }

    pub fn find_first_key(&self, shard: usize) -> Option<ShardKey> {
        ShardKey::iter_all().find(|key| self.0[key.get_index()] == shard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_owners(key_indexes: [&[usize]; 3], configured_count: usize) -> Result<Vec<usize>, ServerError> {
        let contents = key_indexes.map(|indexes| ShardContent {
            cluster_id: None,
            keys: indexes.iter().filter_map(|index| ShardKey::from_index(*index)).collect(),
        });
        Ok(KeyOwners::new(&contents, configured_count)?.get_all()[..5].to_vec())
    }

    #[test]
    fn keep_keys_with_their_replicas_at_any_configured_count() {
        assert_eq!(compute_owners([&[0, 1], &[], &[]], 3).unwrap(), [0, 0, 2, 0, 1]);
        assert_eq!(compute_owners([&[0], &[], &[2]], 1).unwrap(), [0, 0, 2, 0, 0]);
        assert_eq!(compute_owners([&[], &[], &[]], 4).unwrap(), [0, 1, 2, 0, 1]);
    }

    #[test]
    fn refuse_one_key_in_two_shards() {
        let result = compute_owners([&[2], &[], &[2]], 3);
        assert!(matches!(result, Err(ServerError::DuplicateShardKey { shards: [0, 2], .. })), "result={result:?}");
    }
}
