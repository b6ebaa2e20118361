//! The I/O of volumes and servers, and the gateways that cause it.

use bytesize::ByteSize;
use derive_more::{Display, FromStr};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Of the guests' reads and writes. In `TopStatus`, the reads include those of snapshots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, derive_more::AddAssign)]
pub struct IoRates {
    pub read_iops: u64,
    pub write_iops: u64,
    pub read_bytes_per_second: u64,
    pub write_bytes_per_second: u64,
}

/// The mean time from a request's arrival at the gateway to its result, and the three parts that add up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Latency {
    pub total_microseconds: u32,
    /// In the gateway and at the primary: for limits, overlapping writes, flow control or a failover.
    pub queueing_microseconds: u32,
    /// Between the gateway and the replicas, including the time that their processes take to read a message.
    pub network_microseconds: u32,
    /// The primary's for a read, and the second fastest replica's for a write.
    pub disk_microseconds: u32,
}

/// Covers the last 2 s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeIo {
    #[serde(flatten)]
    pub rates: IoRates,
    /// The unanswered requests at the end of that time.
    pub pending_request_count: u64,
    /// `None` if no request has completed.
    pub latency: Option<Latency>,
}

#[derive(Clone, Copy, Debug, Default, Display, FromStr, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum TopOrder {
    #[default]
    Iops,
    Throughput,
    Latency,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct TopQuery {
    #[param(inline)]
    pub sort: TopOrder,
    /// Lists only this server, and the volumes with a replica on it.
    pub server: Option<String>,
    /// Of each list. 20 by default, and at most 1,000.
    pub limit: usize,
}

impl Default for TopQuery {
    fn default() -> Self {
        Self { sort: TopOrder::default(), server: None, limit: 20 }
    }
}

/// The volumes and servers that have guest I/O or snapshot reads, in descending order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopStatus {
    pub active_volume_count: usize,
    pub volumes: Vec<ActiveVolume>,
    pub active_server_count: usize,
    pub servers: Vec<ActiveServer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActiveVolume {
    pub name: String,
    pub gateway: Option<String>,
    pub primary: Option<String>,
    #[serde(flatten)]
    pub io: VolumeIo,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActiveServer {
    pub name: String,
    /// The reads of its primaries, and the writes of all its in-sync replicas.
    #[serde(flatten)]
    pub rates: IoRates,
    /// The part of `read_bytes_per_second` that reads snapshots, as backups do.
    #[serde(default)]
    pub snapshot_read_bytes_per_second: u64,
    pub disk_read_microseconds: Option<u64>,
    pub disk_write_microseconds: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GatewayStatus {
    pub name: String,
    /// Whether it has reported in the last 6 s.
    pub is_online: bool,
    /// Its open connections. `None` unless it is online.
    pub client_count: Option<u64>,
    /// The volumes that it holds or is taking over.
    pub volumes: Vec<String>,
    /// The volumes that refuse it until they are attached or handed off to it.
    pub fenced_volumes: Vec<String>,
}

pub fn format_microseconds(microseconds: u64) -> String {
    match microseconds {
        ..1000 => format!("{microseconds} µs"),
        1000..999_950 => format!("{:.1} ms", microseconds as f64 / 1e3).replace(".0 ", " "),
        _ => format!("{:.1} s", microseconds as f64 / 1e6).replace(".0 ", " "),
    }
}

fn format_delay(microseconds: Option<u64>) -> String {
    microseconds.map_or("-".into(), format_microseconds)
}

impl IoRates {
    fn format_cells(&self) -> Vec<String> {
        let iops = [self.read_iops, self.write_iops].map(|iops| iops.to_string());
        let rates =
            [self.read_bytes_per_second, self.write_bytes_per_second].map(|rate| format!("{}/s", ByteSize(rate)));
        [iops, rates].concat()
    }
}

impl Latency {
    pub const LABELS: [&str; 4] = ["total", "queueing", "network", "disk"];

    /// In the order of `LABELS`.
    pub fn list_microseconds(&self) -> [u64; 4] {
        [self.total_microseconds, self.queueing_microseconds, self.network_microseconds, self.disk_microseconds]
            .map(u64::from)
    }
}

impl VolumeIo {
    pub const COLUMNS: [&str; 9] =
        ["Reads/s", "Writes/s", "Read", "Written", "Pending", "Latency", "Queueing", "Network", "Disk"];

    /// In the order of `COLUMNS`.
    pub fn format_cells(&self) -> Vec<String> {
        let delays = self.latency.map_or([None; 4], |latency| latency.list_microseconds().map(Some));
        [self.rates.format_cells(), vec![self.pending_request_count.to_string()], delays.map(format_delay).into()]
            .concat()
    }
}

impl ActiveServer {
    pub const COLUMNS: [&str; 7] =
        ["Reads/s", "Writes/s", "Read", "Written", "Disk read", "Disk write", "Snapshot read"];

    /// In the order of `COLUMNS`.
    pub fn format_cells(&self) -> Vec<String> {
        let delays = [self.disk_read_microseconds, self.disk_write_microseconds];
        let snapshot_rate = format!("{}/s", ByteSize(self.snapshot_read_bytes_per_second));
        [self.rates.format_cells(), delays.map(format_delay).into(), vec![snapshot_rate]].concat()
    }
}
