//! The JSON that the command line prints and writes.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use serde::Deserialize;
use serde_json::{Map, Value, json};
pub use tervol_api::{Health, RebuildStatus, ReplicaState, ReplicaStatus, VolumeStatus};

/// Adds the fields that the first release does not print, so that one harness can measure both releases.
pub(crate) fn parse_volume_status(fields: Map<String, Value>) -> serde_json::Result<VolumeStatus> {
    let mut status = json!({
        "children": [], "fenced_gateways": [], "full_servers": [],
        "has_rebuild_priority": false, "is_incomplete": false, "is_multi_writer": false, "is_out_of_space": false,
    });
    for (name, value) in fields {
        status[name] = value;
    }
    for rebuild in status["rebuilds"].as_array_mut().into_iter().flatten().filter_map(Value::as_object_mut) {
        rebuild.entry("bottleneck").or_insert(json!(tervol_protocol::Bottleneck::default()));
    }
    serde_json::from_value(status)
}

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
