//! The memory of the logs and requests of all replicas.

/// What one replica, or all replicas of a server, take from `server_retention_bytes`.
#[derive(Clone, Copy, Default)]
pub(crate) struct MemoryUsage {
    pub retained_bytes: u64,
    /// The data of unanswered reads, and of writes that have no LSN yet.
    pub request_bytes: u64,
    /// The backlog frames that replays have read or are reading. They take at most an eighth more than the budget.
    pub replay_bytes: u64,
    /// The followers that hold a record which is not durable, or much of the log for a member that lags.
    pub busy_follower_count: u64,
}

impl MemoryUsage {
    pub(super) fn replace_part(&mut self, old: Self, new: Self) {
        self.retained_bytes = self.retained_bytes - old.retained_bytes + new.retained_bytes;
        self.request_bytes = self.request_bytes - old.request_bytes + new.request_bytes;
        self.replay_bytes = self.replay_bytes - old.replay_bytes + new.replay_bytes;
        self.busy_follower_count = self.busy_follower_count - old.busy_follower_count + new.busy_follower_count;
    }
}

#[derive(Default)]
pub(crate) struct MemoryAccount {
    /// The usage of all shards.
    total: MemoryUsage,
    other_shards: MemoryUsage,
}

impl MemoryAccount {
    pub fn get_total(&self) -> MemoryUsage {
        self.total
    }

    /// The usage of one replica has changed from `old` to `new`.
    pub fn replace_part(&mut self, old: MemoryUsage, new: MemoryUsage) {
        self.total.replace_part(old, new);
    }

    pub(super) fn get_shard_usage(&self) -> MemoryUsage {
        let mut usage = self.total;
        usage.replace_part(self.other_shards, MemoryUsage::default());
        usage
    }

    pub(super) fn set_other_usage(&mut self, usage: MemoryUsage) {
        self.total.replace_part(self.other_shards, usage);
        self.other_shards = usage;
    }
}
