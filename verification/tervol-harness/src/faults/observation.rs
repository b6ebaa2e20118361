//! What a cluster reveals about its reaction to a fault: events, counters, logs and resource usage.

use std::fs;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result};
pub use tervol_api::{Event, EventKind};

use super::FaultCluster;

#[derive(Clone, Copy, Debug)]
pub struct ResourceUsage {
    pub resident_bytes: u64,
    pub descriptor_count: usize,
    pub disk_bytes: u64,
}

impl FaultCluster {
    /// Returns the events whose sequence number is greater than `after`.
    pub fn list_events(&self, after: u64) -> Result<Vec<Event>> {
        Ok(serde_json::from_str(&self.run_tervol(&["events", "--json", "--after", &after.to_string()])?)?)
    }

    fn get_status_field(&self, pointer: &str) -> Result<Option<serde_json::Value>> {
        let status: serde_json::Value = serde_json::from_str(&self.run_tervol(&["status", "--json"])?)?;
        Ok(status.pointer(pointer).cloned())
    }

    /// Returns all fields of `volume show --json`.
    pub fn show_volume(&self, name: &str) -> Result<serde_json::Value> {
        Ok(serde_json::from_str(&self.run_tervol(&["volume", "show", name, "--json"])?)?)
    }

    /// Returns the number of events since the cluster was created. `kind` is in snake case.
    pub fn get_event_count(&self, kind: &str) -> Result<u64> {
        Ok(self.get_status_field(&format!("/event_counts/{kind}"))?.and_then(|count| count.as_u64()).unwrap_or(0))
    }

    pub fn find_controller_leader(&self) -> Result<String> {
        Ok(serde_json::from_value(self.get_status_field("/leader")?.context("the status has no leader")?)?)
    }

    pub fn read_log(&self, name: &str) -> Result<String> {
        let bytes = fs::read(self.get_cluster_directory().join(format!("logs/{name}.log")))?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    /// Returns the space that the node's files occupy whose names contain `pattern`.
    pub fn count_disk_bytes(&self, name: &str, pattern: &str) -> Result<u64> {
        // A running node may remove a file after it was listed.
        let metadata = self.list_files(name, pattern)?.into_iter().filter_map(|path| path.metadata().ok());
        Ok(metadata.map(|metadata| metadata.blocks() * 512).sum())
    }

    pub fn measure_resources(&self, name: &str) -> Result<ResourceUsage> {
        let pid = self.find_running_pid(name)?.with_context(|| format!("node={name} is not running"))?.as_raw_nonzero();
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        let resident_kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
        Ok(ResourceUsage {
            resident_bytes: resident_kib.context("the process has no RssAnon")?.trim().parse::<u64>()? << 10,
            descriptor_count: fs::read_dir(format!("/proc/{pid}/fd"))?.count(),
            disk_bytes: self.count_disk_bytes(name, "")?,
        })
    }
}
