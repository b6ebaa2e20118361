//! Limits each server's disk throughput, so that the disk is the bottleneck of a rebuild.

use anyhow::Result;

use super::control_group::ControlGroup;
use crate::LocalCluster;

pub struct DiskLimit {
    group: ControlGroup,
    pub server: String,
}

impl DiskLimit {
    /// Limits reads, and separately writes, of `server` to `bytes_per_second`.
    pub fn apply(cluster: &LocalCluster, server: &str, bytes_per_second: u64) -> Result<Self> {
        let group = ControlGroup::create(cluster, server, "blkio")?;
        for limit_name in ["read_bps", "write_bps"] {
            group.limit_disk(cluster.get_scratch_directory(), limit_name, bytes_per_second)?;
        }
        Ok(Self { group, server: server.to_owned() })
    }

    /// Returns the bytes written since the limit was applied.
    pub fn get_written_bytes(&self) -> Result<u64> {
        self.group.read_disk_counter("io_service_bytes", "Write")
    }
}
