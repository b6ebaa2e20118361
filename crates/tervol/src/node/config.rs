//! Configuration files of the three node types. A node's name comes from its credentials.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::config_file::Config;

pub const DEFAULT_FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers a flush of an SSD, or a guest's turnaround. See `journal/polling.md`.
pub const DEFAULT_POLL_DURATION: Duration = Duration::from_micros(500);
pub const DEFAULT_REPLACEMENT_DELAY: Duration = Duration::from_secs(300);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ControllerConfig {
    pub credentials: PathBuf,
    pub data_directory: PathBuf,
    /// For servers and gateways.
    pub listen_address: String,
    /// For clients and the other controllers.
    pub api_listen_address: String,
    pub metrics_address: Option<String>,
    /// Whether the metrics name the volumes that lack space. Off by default, because their port has no authentication.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub volume_metrics: bool,
    #[serde(default, with = "crate::duration")]
    pub failure_timeout: Option<Duration>,
    #[serde(default, with = "crate::duration")]
    pub replacement_delay: Option<Duration>,
    /// The API address of every controller, including this one, by name.
    pub members: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    pub credentials: PathBuf,
    pub data_directory: PathBuf,
    pub listen_address: String,
    /// What other nodes dial. Defaults to `listen_address`.
    pub advertised_address: Option<String>,
    pub metrics_address: Option<String>,
    /// The `listen_address` of every controller.
    pub controllers: Vec<String>,
    /// Failure domains. `host` defaults to the machine's host name, and `rack` to `host`. Servers without `host` also
    /// share one if they run on one kernel.
    pub host: Option<String>,
    pub rack: Option<String>,
    /// The failure domain above the rack. It and `pool` can change only while the server has no replica.
    pub zone: Option<tervol_protocol::ZoneName>,
    /// The class of the server's disk. The server stores only volumes of this pool.
    pub pool: Option<tervol_protocol::PoolName>,
    #[serde(default, with = "crate::duration")]
    pub failure_timeout: Option<Duration>,
    /// How long to poll for the next message of a guest that waits for each reply. Zero disables polling.
    #[serde(default, with = "crate::duration")]
    pub poll_duration: Option<Duration>,
    /// The requests per second from which a shard uses spare cores even if its thread is not busy.
    pub saturation_iops: Option<std::num::NonZeroU32>,
    /// Applies when the data directory is formatted.
    pub wal_size: Option<ByteSize>,
    /// Scales the retained log and the defaults of the next two.
    pub memory_limit: Option<ByteSize>,
    pub metadata_cache_size: Option<ByteSize>,
    /// The memory of recent block versions, above which they are merged into the tables.
    pub metadata_delta_size: Option<ByteSize>,
    /// The least part of a write, within one 1 MiB region, that bypasses the WAL. Above 1 MiB nothing does.
    pub redirect_threshold: Option<ByteSize>,
    /// Bound on the hedged reads that do not help, as a share of all reads. Zero disables hedging.
    pub hedged_read_percent: Option<u64>,
    /// Whether a catch-up reads back only the blocks that it has missed. Older damage can then remain in an in-sync replica.
    pub catch_up_skips_old_blocks: Option<bool>,
    /// Bound on the log that one volume keeps for an absent member. Zero evicts every silent backup.
    pub max_backlog_size: Option<ByteSize>,
    /// The disk's quota of bytes per second, for reads and writes together. Rebuilds keep the total below it.
    pub disk_bandwidth: Option<ByteSize>,
    /// The same for requests per second.
    pub disk_iops: Option<u64>,
    /// Threads that each have their own replicas, WAL and connections. Defaults to half of the cores per data disk, at most 4.
    pub shard_count: Option<usize>,
    /// New volumes use a further shard only when each one before it has this many replicas.
    pub min_shard_replicas: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    pub credentials: PathBuf,
    pub socket_path: PathBuf,
    /// Whether members of the gateway's group may connect to the socket.
    #[serde(default)]
    pub socket_group_access: bool,
    /// Whether the user `NAME` reaches only the volumes `NAME` and `NAME.*` on the socket.
    #[serde(default)]
    pub socket_isolates_users: bool,
    /// For NBD over TCP, which requires TLS.
    pub tls_listen_address: Option<String>,
    /// The volume patterns of each `nbd-client` that may use `tls_listen_address`.
    #[serde(default)]
    pub tls_clients: BTreeMap<String, Vec<String>>,
    /// Whether a graceful restart closes the connections over TLS, instead of being refused while there are any.
    #[serde(default)]
    pub reload_closes_tls: bool,
    pub source_ip: Option<std::net::IpAddr>,
    pub metrics_address: Option<String>,
    /// Whether the metrics have series for each volume, for billing and for the history of its latency. Off by default, because
    /// their port has no authentication: set it where only Prometheus reaches that. See `journal/usage-metrics.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub volume_metrics: bool,
    /// The `listen_address` of every controller.
    pub controllers: Vec<String>,
    #[serde(default, with = "crate::duration")]
    pub failure_timeout: Option<Duration>,
    /// How long to poll for the next message of a guest that waits for each reply. Zero disables polling.
    #[serde(default, with = "crate::duration")]
    pub poll_duration: Option<Duration>,
    /// The requests per second from which a shard uses spare cores even if its thread is not busy.
    pub saturation_iops: Option<std::num::NonZeroU32>,
    /// The least time between two batches of a volume with requests in flight. Off by default, because 1 ms doubles the p99 at
    /// 5,000 writes/s. It also saves a third of the CPU time, so set it if the nodes lack that. See `journal/cpu-cost.md`.
    #[serde(default, with = "crate::duration")]
    pub batch_interval: Option<Duration>,
    /// Threads that serve volumes. Defaults to half the cores, at least 2 and at most 8.
    pub shard_count: Option<usize>,
    /// Requests that would exceed it wait in their sockets.
    pub memory_limit: Option<ByteSize>,
    /// Must be false. Release 0.3.1 writes the key into the configurations of a local cluster.
    #[serde(default, skip_serializing)]
    pub force_attach: bool,
}

impl Config for ControllerConfig {
    const KIND: &str = "controller";
}

impl Config for ServerConfig {
    const KIND: &str = "server";
}

impl Config for GatewayConfig {
    const KIND: &str = "gateway";
}
