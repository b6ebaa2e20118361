//! How the shards of a server share its link and its memory for logs.

use super::MemoryUsage;
use super::activity::Activity;
use super::link_shaper::LinkShaper;
use crate::{LinkLimits, ServerState};

/// Of one shard, or of several together.
#[derive(Clone, Copy, Default)]
pub struct ReplicationLoad {
    memory: MemoryUsage,
    activity: Activity,
    reserve_block_count: u64,
}

impl ReplicationLoad {
    pub fn add_load(mut self, other: Self) -> Self {
        self.memory.replace_part(MemoryUsage::default(), other.memory);
        self.activity.add_activity(other.activity);
        self.reserve_block_count += other.reserve_block_count;
        self
    }
}

impl ServerState {
    /// Must precede the first replica. Its base lanes then count toward `limits`, and yield to the guests of all shards.
    pub fn share_link_limits(&mut self, limits: &LinkLimits) {
        self.link_shaper = LinkShaper::new(limits);
        self.operator_limit = limits.operator_limit.clone();
    }

    pub fn get_load(&self) -> ReplicationLoad {
        ReplicationLoad {
            memory: self.memory.get_shard_usage(),
            activity: self.activity,
            reserve_block_count: self.reserve.block_count,
        }
    }

    /// `load` is the total of the server's other shards.
    pub fn set_other_load(&mut self, load: ReplicationLoad) {
        self.memory.set_other_usage(load.memory);
        self.activity.add_activity(load.activity);
        self.reserve.other_block_count = load.reserve_block_count;
    }
}
