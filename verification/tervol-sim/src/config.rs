//! The parameters of one run. Each seed varies them, so that every limit is small in some runs and absent in others.

use std::time::Duration;

use rand::prelude::*;
use rand::rngs::SmallRng;
use tervol_api::{BaseSource, RebuildLimits};
use tervol_protocol::{BLOCK_BYTES, REGION_BYTES, ShardOptions};
use tervol_server::{ReplicationLimits, ScrubOptions};
use tervol_storage::{DiskOperation, FileName, StoreOptions};

use crate::scheduler::sample_duration;
use crate::{DiskLimits, Interference};

#[derive(Clone, Debug)]
pub struct SimulationConfig {
    pub seed: u64,
    pub server_count: usize,
    /// The servers take these in turn.
    pub server_shards: Vec<ShardOptions>,
    pub gateway_count: usize,
    pub gateway_shard_count: usize,
    pub volume_count: usize,
    pub volume_bytes: u64,
    pub failure_timeout: Duration,
    pub replacement_delay: Duration,
    pub store: StoreOptions,
    pub replication_limits: ReplicationLimits,
    pub rebuild_limits: RebuildLimits,
    pub scrub: ScrubOptions,
    /// Each delay is the typical value; single messages, requests and commits vary around it.
    pub network_latency: Duration,
    pub disk_latency: Duration,
    pub commit_latency: Duration,
    /// The rate of each lane between two nodes, unless there is a `fabric`.
    pub link_bytes_per_second: u64,
    pub fabric: Option<FabricConfig>,
    pub disk_limits: Option<DiskLimits>,
    /// Without `disk_limits`, the rate at which a disk reads its data files.
    pub data_read_bytes_per_second: Option<u64>,
    pub interference: Interference,
    /// Each server has one core, which its messages and disk requests occupy.
    pub has_cpu_costs: bool,
    /// The longest time for which a node batches inputs before it processes them.
    pub batch_delay: Duration,
    /// The fraction of acknowledgments at which all members are recovered from their flushed bytes and compared.
    pub audit_probability: f64,
    pub initial_cluster_version: tervol_protocol::ClusterVersion,
    pub workload: WorkloadConfig,
    /// Prints every event to standard output.
    pub is_traced: bool,
}

#[derive(Clone, Debug)]
pub struct WorkloadConfig {
    /// Per volume. Accesses start at or near these, with a strong skew.
    pub block_count: usize,
    pub queue_depth: usize,
    /// The largest read or write. A record must fit in half of the WAL.
    pub max_transfer_blocks: u64,
    /// The interval between the requests of a burst.
    pub burst_interval: Duration,
    /// Bursts stop after this many requests in total, which bounds the cost of a run.
    pub burst_request_limit: usize,
    pub read_probability: f64,
    pub trim_probability: f64,
    pub partial_probability: f64,
}

/// Probabilities per message, and per batch of controller commands.
#[derive(Clone, Copy, Debug, Default)]
pub struct MessageFaults {
    pub drop_probability: f64,
    pub duplicate_probability: f64,
    /// A delayed message is overtaken by later ones.
    pub delay_probability: f64,
    pub max_delay: Duration,
}

impl MessageFaults {
    /// Returns one arrival time per copy of a message that would arrive at `time`.
    pub(crate) fn sample_arrivals(&self, random: &mut SmallRng, time: Duration) -> [Option<Duration>; 2] {
        let sample_delay = |random: &mut SmallRng| sample_duration(random, Duration::from_micros(100), self.max_delay);
        let is_dropped = random.random_bool(self.drop_probability);
        let delay = if random.random_bool(self.delay_probability) { sample_delay(random) } else { Duration::ZERO };
        let duplicate_delay = random.random_bool(self.duplicate_probability).then(|| sample_delay(random));
        [(!is_dropped).then_some(time + delay), duplicate_delay.map(|delay| time + delay)]
    }
}

pub(crate) fn choose<T: Copy>(random: &mut SmallRng, options: &[T]) -> T {
    *options.choose(random).expect("options is not empty")
}

impl SimulationConfig {
    /// A fast, predictable cluster for scenario tests: five servers, two gateways and one volume of eight regions.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            server_count: 5,
            // With an odd seed, the first volume is in the second shard.
            server_shards: vec![ShardOptions { count: 1 + (seed % 2) as usize, min_replica_count: 0 }],
            gateway_count: 2,
            gateway_shard_count: 2,
            volume_count: 1,
            volume_bytes: 8 * REGION_BYTES,
            failure_timeout: Duration::from_secs(1),
            replacement_delay: Duration::from_secs(5),
            store: StoreOptions::new_tiny(),
            replication_limits: ReplicationLimits {
                volume_retention_bytes: 4 << 20,
                server_retention_bytes: 8 << 20,
                window_bytes: 512 << 10,
                // Most scenarios stop a backup to get a session, and write only a few blocks.
                rejoin_bytes: 0,
                max_backlog_bytes: 0,
                ..ReplicationLimits::default()
            },
            rebuild_limits: RebuildLimits::default(),
            scrub: ScrubOptions { bytes_per_second: 0, ..ScrubOptions::default() },
            network_latency: Duration::from_micros(200),
            disk_latency: Duration::from_micros(200),
            commit_latency: Duration::from_millis(2),
            link_bytes_per_second: 100 << 20,
            fabric: None,
            disk_limits: None,
            data_read_bytes_per_second: None,
            interference: Interference::default(),
            has_cpu_costs: false,
            batch_delay: Duration::from_micros(20),
            audit_probability: 0.2,
            initial_cluster_version: tervol_protocol::VersionRange::get_supported().max,
            workload: WorkloadConfig {
                block_count: 24,
                queue_depth: 4,
                max_transfer_blocks: 6,
                burst_interval: Duration::from_micros(500),
                burst_request_limit: usize::MAX,
                read_probability: 0.3,
                trim_probability: 0.1,
                partial_probability: 0.3,
            },
            is_traced: std::env::var_os("TERVOL_SIM_TRACE").is_some(),
        }
    }

    pub(crate) fn find_disk_limits(&self, operation: &DiskOperation) -> Option<DiskLimits> {
        let is_data_read = matches!(operation, DiskOperation::Read { file: FileName::Data { .. }, .. });
        let rate = self.data_read_bytes_per_second.filter(|_| is_data_read);
        self.disk_limits
            .or(rate.map(|bytes_per_second| DiskLimits { bytes_per_second, operations_per_second: u64::MAX }))
    }

    pub(crate) fn get_shard_options(&self, server: usize) -> ShardOptions {
        self.server_shards[server % self.server_shards.len()]
    }

    pub fn generate(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed ^ 0xC0F1_6000_0000_0000);
        // A generator of its own, so that a seed keeps its other settings.
        let queue_random = &mut SmallRng::seed_from_u64(!seed);
        let shard_random = &mut SmallRng::seed_from_u64(seed.rotate_left(32));
        let max_shard_count = choose(shard_random, &[1, 2, 2, 3]);
        let generate_shards = |_| ShardOptions {
            count: choose(shard_random, &[1, 2, 3, 3, 3]).min(max_shard_count),
            min_replica_count: choose(shard_random, &[0, 0, 0, 1]),
        };
        let choose_micros = |random: &mut SmallRng, options: &[u64]| Duration::from_micros(choose(random, options));
        let failure_timeout = Duration::from_millis(choose(random, &[400, 1000, 1000]));
        let volume_retention_bytes = choose(random, &[64, 128, 256, 4096]) << 10;
        let wal_bytes = if random.random_bool(0.02) { 3 << 20 } else { choose(random, &[64, 128, 256, 512]) << 10 };
        let replica_delta_limit = choose(random, &[4, 24, 100, 100_000]);
        let network_latency = choose_micros(random, &[50, 200, 1000, 5000]);
        Self {
            seed,
            server_count: choose(random, &[3, 4, 4, 4, 5, 5, 5]),
            server_shards: (0..5).map(generate_shards).collect(),
            gateway_count: 2,
            gateway_shard_count: [1, 2, 2, 3][(seed / 11 % 4) as usize],
            volume_count: choose(random, &[1, 1, 1, 2, 2, 3]),
            volume_bytes: choose(random, &[1, 3, 8, 8, 200, 1 << 22]) * REGION_BYTES - choose(random, &[0, 0, 12288]),
            failure_timeout,
            replacement_delay: failure_timeout * choose(random, &[0, 1, 3, 10]),
            store: StoreOptions {
                requires_converted_checksums: false,
                postponed_change_limit: StoreOptions::default().postponed_change_limit,
                wal_bytes,
                reserve_margin_bytes: choose(random, &[64, 256]) << 10,
                cache_bytes: choose(random, &[0, 1, 256]) << 10,
                // Not drawn from `random`, so that a seed keeps its other settings.
                map_bytes: [0, 2 << 10, 1 << 20][(seed % 3) as usize],
                tail_change_limit: [64, 512, 1 << 16][(seed / 3 % 3) as usize],
                max_scanned_region_count: if seed.is_multiple_of(4) { 256 } else { 0 },
                replica_delta_limit,
                total_delta_limit: replica_delta_limit * choose(random, &[1, 4]),
                index_rewrite_bytes: choose(random, &[8, 32, 1024]) << 10,
                checkpoint_interval: Duration::from_millis(choose(random, &[200, 2000, 30_000])),
                min_fragment_count: [1, 1, 2, 4, 32][(seed % 5) as usize],
                min_redirect_bytes: choose(random, &[8, 16, 1024]) << 10,
                max_inline_rewrite_bytes: [0, 0, 1 << 20][(seed / 23 % 3) as usize],
                min_base_page_block_count: [1, 1, 3, 128][(seed / 11 % 4) as usize],
                max_plain_page_count: [0, 0, 0, 2][(seed / 19 % 4) as usize],
            },
            replication_limits: ReplicationLimits {
                volume_retention_bytes,
                server_retention_bytes: volume_retention_bytes * choose(random, &[2, 3, 8]),
                window_bytes: volume_retention_bytes / choose(random, &[4, 12]),
                hedged_read_percent: [0, 2, 2, 100, 100, 100, 100][(seed % 7) as usize],
                rejoin_bytes: [0, 1, 32 << 10, 1 << 20][(seed / 13 % 4) as usize],
                max_backlog_bytes: [0, 24 << 10, 512 << 10, u64::MAX, u64::MAX][(seed / 23 % 5) as usize],
                backlog_frame_bytes: [1, 8 << 10, 32 << 10][(seed / 29 % 3) as usize],
                skips_old_blocks: seed / 17 % 8 == 7,
                min_sparse_region_count: [0, 0, 2, 16][(seed / 5 % 4) as usize],
                catalog_gap_count: [1, 1, 2, 1024][(seed / 19 % 4) as usize],
                tick_replica_count: [0, 100, 100][(seed / 31 % 3) as usize],
            },
            rebuild_limits: RebuildLimits {
                source_slots: choose(random, &[Some(1), Some(2), None]),
                target_slots: choose(random, &[Some(1), Some(2), None]),
                max_bytes_per_second: choose(random, &[None, None, Some(256 << 10), Some(4 << 20)]),
                is_pacing_enabled: random.random_bool(0.8),
                is_coalescing_enabled: random.random_bool(0.8),
                base_source: choose(
                    random,
                    &[BaseSource::Auto, BaseSource::Backup, BaseSource::Backup, BaseSource::Primary],
                ),
                link_bytes_per_second: [None, Some(2 << 20), Some(100 << 20)][(seed % 3) as usize],
                has_priority_queues: seed.is_multiple_of(5),
            },
            scrub: ScrubOptions {
                bytes_per_second: 8 << 20,
                initial_delay: failure_timeout * choose(random, &[1, 10]),
                interval: failure_timeout * choose(random, &[10, 20]),
                ..ScrubOptions::default()
            },
            network_latency,
            disk_latency: choose_micros(random, &[30, 200, 1000, 4000]),
            commit_latency: choose_micros(random, &[500, 5000, 50_000]),
            link_bytes_per_second: choose(random, &[1, 10, 1000]) << 20,
            fabric: queue_random.random_bool(0.25).then(|| FabricConfig {
                servers_per_nic: choose(queue_random, &[1, 2, 3]),
                nic_bytes_per_second: choose(queue_random, &[2, 10, 100]) << 20,
                uplink_bytes_per_second: choose(queue_random, &[None, Some(4 << 20), Some(40 << 20)]),
                is_prioritized: queue_random.random(),
                packet_bytes: choose(queue_random, &[1500, 9000]),
            }),
            interference: Interference::default(),
            has_cpu_costs: false,
            data_read_bytes_per_second: None,
            disk_limits: queue_random.random_bool(0.25).then(|| DiskLimits {
                bytes_per_second: choose(queue_random, &[5, 100]) << 20,
                operations_per_second: choose(queue_random, &[500, 5000]),
            }),
            batch_delay: choose_micros(random, &[0, 20, 500]),
            audit_probability: 0.01,
            initial_cluster_version: tervol_protocol::VersionRange::get_supported().max,
            workload: WorkloadConfig {
                block_count: choose(random, &[2, 8, 24, 60]),
                queue_depth: choose(random, &[1, 4, 16]),
                max_transfer_blocks: wal_bytes / 2 / BLOCK_BYTES - 2,
                burst_interval: network_latency * choose(random, &[1, 2, 8, 32]) / 4,
                burst_request_limit: choose(random, &[300, 600, 900]),
                read_probability: choose(random, &[0.1, 0.3, 0.6]),
                trim_probability: choose(random, &[0.0, 0.05, 0.3]),
                partial_probability: choose(random, &[0.0, 0.3, 0.8]),
            },
            is_traced: false,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct FabricConfig {
    /// Consecutive servers share a NIC. Traffic between them passes it too.
    pub servers_per_nic: usize,
    /// Per direction.
    pub nic_bytes_per_second: u64,
    /// Of one queue that carries everything that servers receive.
    pub uplink_bytes_per_second: Option<u64>,
    /// Whether base lanes wait for all other packets. Otherwise each queue is a FIFO.
    pub is_prioritized: bool,
    /// The largest packet, with its headers.
    pub packet_bytes: u64,
}
