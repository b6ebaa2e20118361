//! The JSON that the command line prints. Defined here again, so that a renamed field fails a test.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use serde::Deserialize;

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    /// `controller`, `server` or `gateway`.
    pub role: String,
    pub pid: Option<i32>,
    pub ip: Ipv4Addr,
    pub data_directory: PathBuf,
    pub metrics_url: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Healthy,
    Degraded,
    Unavailable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    InSync,
    Rebuilding,
    Offline,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    Primary,
    Backup,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ReplicaStatus {
    pub server: String,
    pub state: ReplicaState,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct RebuildStatus {
    pub server: String,
    pub session_id: Option<String>,
    pub transferred_bytes: u64,
    pub log_lane_bytes: u64,
    pub completed_bytes: u64,
    pub total_bytes: u64,
    pub retained_log_bytes: u64,
    pub peak_retained_log_bytes: u64,
    pub is_guest_paced: bool,
}

/// The output of `volume show --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct VolumeStatus {
    pub name: String,
    pub size_bytes: u64,
    pub health: Health,
    pub epoch: u64,
    pub primary: Option<String>,
    pub replicas: Vec<ReplicaStatus>,
    pub rebuilds: Vec<RebuildStatus>,
}

impl VolumeStatus {
    pub fn list_in_sync_servers(&self) -> Vec<String> {
        let replicas = self.replicas.iter().filter(|replica| replica.state == ReplicaState::InSync);
        replicas.map(|replica| replica.server.clone()).collect()
    }

    pub fn is_in_sync_on(&self, server: &str) -> bool {
        self.replicas.iter().any(|replica| replica.server == server && replica.state == ReplicaState::InSync)
    }

    /// Whether the volume has three in-sync replicas on servers other than `failed_server`.
    pub fn is_healthy_without(&self, failed_server: &str) -> bool {
        let servers = self.list_in_sync_servers();
        self.health == Health::Healthy && servers.iter().filter(|server| *server != failed_server).count() >= 3
    }

    pub fn find_server(&self, role: Role) -> Option<String> {
        match role {
            Role::Primary => self.primary.clone(),
            Role::Backup => {
                self.list_in_sync_servers().into_iter().find(|server| Some(server) != self.primary.as_ref())
            }
        }
    }
}
