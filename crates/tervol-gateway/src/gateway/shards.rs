//! A gateway is several cores, its shards. Each attached volume lives in one of them, with all its clients.
//!
//! A shard talks to servers under its own `ShardIndex`. The controller sees one gateway: the driver merges the shards'
//! requests, and gives each command to all of them. A shard ignores a command about another's volume or request.

use std::cmp::Reverse;
use std::ops::Deref;
use std::sync::Arc;

use super::{GatewayCore, GatewayOptions};
use crate::common_state::CommonState;

impl GatewayCore {
    pub fn create_shards(options: &GatewayOptions, shard_count: usize) -> Vec<Self> {
        let common = Arc::new(CommonState::new(options.boot_id));
        (0..shard_count).map(|_| Self::with_common_state(options, common.clone())).collect()
    }
}

/// Returns the index of the shard that must attach or describe `volume_name`: the one that has that volume, or else
/// the one with the fewest exports. No other attach may start in between.
pub fn select_shard(
    shards: impl IntoIterator<Item = impl Deref<Target = impl AsRef<GatewayCore>>>,
    volume_name: &str,
) -> usize {
    let compute_rank = |core: &GatewayCore| {
        let has_volume = core.control_requests.has_pending_attach(volume_name)
            || core.control_requests.find_detach(volume_name).is_some()
            || core.volumes.values().any(|volume| volume.config.name == volume_name);
        (!has_volume, core.volumes.len() + core.control_requests.count_attaches() + core.readers.count_clients())
    };
    let ranks = shards.into_iter().map(|shard| compute_rank(shard.as_ref()));
    // A tie goes to the last shard, so that even a test with one volume fails if a reply has the default address.
    ranks.enumerate().min_by_key(|&(index, rank)| (rank, Reverse(index))).expect("a gateway has a shard").0
}

impl AsRef<Self> for GatewayCore {
    fn as_ref(&self) -> &Self {
        self
    }
}
