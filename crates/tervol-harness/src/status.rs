//! The JSON that the command line prints and writes.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use serde::Deserialize;
pub use tervol_controller::api::{Health, RebuildStatus, ReplicaState, ReplicaStatus, VolumeStatus};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    Primary,
    Backup,
}

impl Role {
    /// Returns the server of the primary, or of one in-sync backup.
    pub fn find_server(self, status: &VolumeStatus) -> Option<String> {
        match self {
            Self::Primary => status.primary.clone(),
            Self::Backup => {
                status.list_in_sync_servers().into_iter().find(|server| Some(server) != status.primary.as_ref())
            }
        }
    }
}
