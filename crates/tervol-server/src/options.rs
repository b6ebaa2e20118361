//! Configuration of one server process.

use std::time::Duration;

use tervol_protocol::{BootId, DiskId, ShardOptions};
use tervol_replication::ReplicationLimits;
use tervol_storage::{DiskQuota, StoreOptions};

const MIN_SHARD_WAL_BYTES: u64 = 16 << 20;

#[derive(Clone)]
pub struct ServerOptions {
    pub name: String,
    /// `host:port` at which other nodes reach this server.
    pub address: String,
    pub host: String,
    /// See [`tervol_protocol::Registration::kernel_boot_id`].
    pub kernel_boot_id: Option<u64>,
    pub rack: String,
    pub zone: tervol_protocol::ZoneName,
    pub pool: tervol_protocol::PoolName,
    /// Random, and different at every start.
    pub boot_id: BootId,
    /// Random; used only if the data directory is empty.
    pub new_disk_id: DiskId,
    pub failure_timeout: Duration,
    pub store: StoreOptions,
    /// They apply besides those of the process's control groups.
    pub disk_quotas: Vec<DiskQuota>,
    pub limits: ReplicationLimits,
    pub scrub: ScrubOptions,
    pub shards: ShardOptions,
}

impl ServerOptions {
    /// Shard 0 carries a lightly loaded server alone, so it has the whole WAL size. The others have a quarter, in whole MiB.
    pub(crate) fn get_shard_wal_bytes(&self, shard: usize) -> u64 {
        let wal_bytes = self.store.wal_bytes;
        if shard == 0 { wal_bytes } else { (wal_bytes >> 22 << 20).max(MIN_SHARD_WAL_BYTES).min(wal_bytes) }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ScrubOptions {
    /// Zero disables the scrub.
    pub bytes_per_second: u64,
    /// The time from the server's start to the first pass.
    pub initial_delay: Duration,
    /// The least time between the starts of two passes over all replicas.
    pub interval: Duration,
    /// The limit on the conversion of earlier checksums, for the whole server. Zero disables it.
    pub conversion_bytes_per_second: u64,
    /// The concurrent full steps of the verification after a start, per shard. With zero, a restarted replica stays unverified.
    pub verification_step_count: usize,
}

impl Default for ScrubOptions {
    /// One pass over 10 TiB takes 16 days, and their conversion two.
    fn default() -> Self {
        Self {
            bytes_per_second: 8 << 20,
            initial_delay: Duration::from_secs(10),
            interval: Duration::from_secs(3600),
            conversion_bytes_per_second: 64 << 20,
            verification_step_count: 2,
        }
    }
}
