//! Chooses the shard key of a new volume.

use std::cmp::Reverse;

use crate::protocol::{MAX_SHARD_COUNT, ServerId, ShardKey};

use super::ClusterState;

impl ClusterState {
    /// Shards split group commits, so a key is used only when those before it have their minimum of replicas. From then
    /// on, the one with the fewest replicas on `server_ids` is.
    pub(super) fn choose_shard_key(&self, server_ids: &[ServerId]) -> ShardKey {
        let mut replica_counts = [0; MAX_SHARD_COUNT];
        let mut key_count = 1;
        let mut min_replica_count = 0_u64;
        for server in server_ids.iter().filter_map(|server_id| self.servers.get(server_id)) {
            server.load.volumes.iter().for_each(|volume_id| replica_counts[volume_id.get_shard_key().get_index()] += 1);
            key_count = key_count.max(server.registration.shards.options.count);
            min_replica_count = min_replica_count.saturating_add(server.registration.shards.options.min_replica_count);
        }
        let keys = ShardKey::iter_all().take(key_count);
        let underfilled_key = keys.clone().find(|key| replica_counts[key.get_index()] < min_replica_count);
        underfilled_key.or(keys.min_by_key(|key| (replica_counts[key.get_index()], Reverse(*key)))).unwrap_or_default()
    }
}
