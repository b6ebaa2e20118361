//! What the shards of a server have in common: one disk, one link and one memory limit.
//!
//! Each shard publishes its load once per iteration, and applies the server's limits to the sum.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use tervol_protocol::MAX_SHARD_COUNT;
use tervol_replication::{LinkLimits, ReplicationLoad};
use tervol_storage::{DiskQuota, DiskQuotas, StoreLoad};

#[derive(Clone, Copy, Default)]
pub(crate) struct ShardLoad {
    pub is_disk_stalled: bool,
    /// The shards with a replica. They divide the rate of the checksum conversion.
    pub occupied_shard_count: u64,
    /// Sent and received since the start.
    pub base_lane_bytes: u64,
    pub replication: ReplicationLoad,
    pub store: StoreLoad,
}

impl ShardLoad {
    fn add_load(self, other: Self) -> Self {
        Self {
            is_disk_stalled: self.is_disk_stalled || other.is_disk_stalled,
            occupied_shard_count: self.occupied_shard_count + other.occupied_shard_count,
            base_lane_bytes: self.base_lane_bytes + other.base_lane_bytes,
            replication: self.replication.add_load(other.replication),
            store: self.store.add_load(other.store),
        }
    }
}

/// Two shards never write to one cache line.
#[derive(Default)]
#[repr(align(128))]
struct PublishedLoad(Mutex<ShardLoad>);

/// Every shard of a process gets a clone of one value.
#[derive(Clone, Default)]
pub struct SharedResources {
    loads: Arc<[PublishedLoad; MAX_SHARD_COUNT]>,
    is_cpu_saturated: Arc<AtomicBool>,
    /// The bits of an `f64`, in cores. Zero without a quota.
    cpu_quota: Arc<AtomicU64>,
    pub(crate) disk_quotas: DiskQuotas,
    pub(crate) link_limits: LinkLimits,
}

impl SharedResources {
    fn lock_load(&self, shard: usize) -> MutexGuard<'_, ShardLoad> {
        self.loads[shard].0.lock().expect("no thread panics while it copies a load")
    }

    pub(crate) fn publish_load(&self, shard: usize, load: ShardLoad) {
        *self.lock_load(shard) = load;
    }

    pub(crate) fn iter_loads(&self) -> impl Iterator<Item = ShardLoad> {
        (0..MAX_SHARD_COUNT).map(|shard| *self.lock_load(shard))
    }

    pub fn set_disk_quotas(&self, quotas: &[DiskQuota]) {
        self.disk_quotas.set_known_quotas(quotas);
    }

    pub(crate) fn set_cpu_quota(&self, quota_cores: Option<f64>) {
        self.cpu_quota.store(quota_cores.unwrap_or(0.0).to_bits(), Ordering::Relaxed);
    }

    pub(crate) fn get_cpu_quota(&self) -> Option<f64> {
        Some(f64::from_bits(self.cpu_quota.load(Ordering::Relaxed))).filter(|quota_cores| *quota_cores > 0.0)
    }

    pub(crate) fn set_cpu_saturated(&self, is_saturated: bool) {
        self.is_cpu_saturated.store(is_saturated, Ordering::Relaxed);
    }

    pub(crate) fn is_cpu_saturated(&self) -> bool {
        self.is_cpu_saturated.load(Ordering::Relaxed)
    }

    /// Returns the total of the first `shard_count` shards without `own_shard`.
    pub(crate) fn sum_other_loads(&self, own_shard: usize, shard_count: usize) -> ShardLoad {
        let loads = (0..shard_count).filter(|shard| *shard != own_shard).map(|shard| *self.lock_load(shard));
        loads.fold(ShardLoad::default(), ShardLoad::add_load)
    }
}
