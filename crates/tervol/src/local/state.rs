//! `cluster.json`: the settings and processes of a local cluster.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tervol_transport::Role;

use super::addresses::{MAX_CONTROLLER_COUNT, MAX_GATEWAY_COUNT, MAX_SERVER_COUNT, METRICS_PORT, get_node_ip};
use crate::node::parse_failure_timeout;
use crate::process::Process;

const DEFAULT_CONTROLLER_COUNT: u8 = 3;
const DEFAULT_SERVER_COUNT: u8 = 4;

/// An omitted option keeps the value of an existing cluster.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Settings {
    /// Number of storage servers; an existing cluster can grow [default: 4]
    #[arg(long = "servers", value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_SERVER_COUNT.into()))]
    pub server_count: Option<u8>,
    /// Number of controllers; further ones of an existing cluster wait for `tervol controller add` [default: 3]
    #[arg(long = "controllers", value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_CONTROLLER_COUNT.into()))]
    pub controller_count: Option<u8>,
    /// Number of gateways [default: 1]
    #[arg(long = "gateways", value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_GATEWAY_COUNT.into()))]
    pub gateway_count: Option<u8>,
    /// How long a server may be offline before its replicas are rebuilt elsewhere [default: 60s]
    #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub replacement_delay: Option<Duration>,
    /// How long a node may be silent before it counts as failed [default: 1s]
    #[arg(long, value_name = "DURATION", value_parser = parse_failure_timeout)]
    #[serde(with = "humantime_serde")]
    pub failure_timeout: Option<Duration>,
    /// WAL size of each newly formatted server [default: 256MiB]
    #[arg(long = "wal-size", value_name = "SIZE", value_parser = crate::node::parse_wal_size)]
    pub wal_bytes: Option<u64>,
    /// Memory budget of each server and gateway [default: 1GiB]
    #[arg(long = "memory-limit", value_name = "SIZE", value_parser = crate::node::parse_memory_limit)]
    pub memory_bytes: Option<u64>,
    /// Shards of each server [default: half of the cores per server, at least a quarter of all cores, at most 4]
    #[arg(long = "server-shards", value_name = "COUNT", value_parser = crate::node::parse_shard_count)]
    pub server_shard_count: Option<usize>,
    /// Replicas that a shard gets before new volumes use the next one [default: 1]
    #[arg(long = "min-shard-replicas", value_name = "COUNT")]
    pub min_shard_replica_count: Option<u64>,
    /// Log that a volume keeps for an absent server, where 0 evicts it at once [default: a quarter of the volume's data]
    #[arg(long = "max-backlog-size", value_name = "SIZE", value_parser = crate::node::parse_backlog_size)]
    pub max_backlog_bytes: Option<u64>,
}

impl Settings {
    pub fn merge_with(self, previous: Self) -> Self {
        Self {
            server_count: self.server_count.or(previous.server_count).or(Some(DEFAULT_SERVER_COUNT)),
            controller_count: self.controller_count.or(previous.controller_count).or(Some(DEFAULT_CONTROLLER_COUNT)),
            gateway_count: self.gateway_count.or(previous.gateway_count).or(Some(1)),
            replacement_delay: self.replacement_delay.or(previous.replacement_delay),
            failure_timeout: self.failure_timeout.or(previous.failure_timeout),
            wal_bytes: self.wal_bytes.or(previous.wal_bytes),
            memory_bytes: self.memory_bytes.or(previous.memory_bytes),
            server_shard_count: self.server_shard_count.or(previous.server_shard_count),
            min_shard_replica_count: self.min_shard_replica_count.or(previous.min_shard_replica_count),
            max_backlog_bytes: self.max_backlog_bytes.or(previous.max_backlog_bytes),
        }
    }

    pub fn has_same_node_options(self, other: Self) -> bool {
        let Self { controller_count, server_count, gateway_count, .. } = other;
        Self { controller_count, server_count, gateway_count, ..self } == other
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NodeState {
    pub name: String,
    pub role: Role,
    /// `None` after `cluster down`.
    pub pid: Option<i32>,
    pub ip: Ipv4Addr,
    pub data_directory: PathBuf,
    pub metrics_url: String,
    pub config_file: PathBuf,
    pub log_file: PathBuf,
    pub start_id: Option<String>,
}

impl NodeState {
    pub fn find_running_process(&self) -> Option<Process> {
        Some(Process { pid: self.pid?, start_id: self.start_id.clone()? }).filter(Process::is_running)
    }

    pub fn set_process(&mut self, process: Option<Process>) {
        (self.pid, self.start_id) = process.map(|process| (process.pid, process.start_id)).unzip();
    }

    pub fn format_address(&self, port: u16) -> String {
        format!("{}:{port}", self.ip)
    }
}

#[derive(Serialize, Deserialize)]
pub struct ClusterState {
    /// Where the cluster was last started.
    pub directory: PathBuf,
    /// The /24 of all nodes.
    pub subnet: Ipv4Addr,
    pub settings: Settings,
    /// The gateways that have received their initial grant of all volumes. The user may have removed it since.
    #[serde(default)]
    pub granted_gateway_count: usize,
    pub nodes: Vec<NodeState>,
}

impl ClusterState {
    pub fn iter_nodes(&self, role: Role) -> impl Iterator<Item = &NodeState> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Derives `nodes` from the settings and `directory`, and keeps the processes of existing nodes.
    pub fn update_nodes(&mut self, directory: &Path) {
        let previous_nodes = std::mem::take(&mut self.nodes);
        self.directory = directory.into();
        let node_counts = [
            (Role::Controller, self.settings.controller_count),
            (Role::Server, self.settings.server_count),
            (Role::Gateway, self.settings.gateway_count),
        ];
        for (role, node_count) in node_counts {
            for number in 1..=node_count.unwrap_or(0) {
                let name = format!("{role}-{number}");
                let ip = get_node_ip(self.subnet, role, number);
                let previous = previous_nodes.iter().find(|node| node.name == name);
                self.nodes.push(NodeState {
                    role,
                    pid: previous.and_then(|node| node.pid),
                    ip,
                    data_directory: directory.join("data").join(&name),
                    metrics_url: format!("http://{ip}:{METRICS_PORT}/metrics"),
                    config_file: directory.join(format!("config/{name}.toml")),
                    log_file: directory.join(format!("logs/{name}.log")),
                    start_id: previous.and_then(|node| node.start_id.clone()),
                    name,
                });
            }
        }
    }
}
