//! Limits each server's disk throughput with a control group, so that the disk is the bottleneck of a rebuild.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::LocalCluster;

const CONTROLLER_DIRECTORY: &str = "/sys/fs/cgroup/blkio";

/// Needs root, the version 1 `blkio` controller, and a file system on a whole disk.
pub struct DiskLimit {
    directory: PathBuf,
    pub server: String,
}

impl DiskLimit {
    /// Limits reads, and separately writes, of `server` to `bytes_per_second`.
    pub fn apply(cluster: &LocalCluster, server: &str, bytes_per_second: u64) -> Result<Self> {
        let pid = cluster.find_running_pid(server)?.context("the server is not running")?.as_raw_nonzero();
        let directory = PathBuf::from(format!("{CONTROLLER_DIRECTORY}/tervol-{pid}"));
        fs::create_dir(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let limit = Self { directory, server: server.to_owned() };
        let device = fs::metadata(cluster.get_cluster_directory())?.dev();
        let rule = format!("{}:{} {bytes_per_second}", rustix::fs::major(device), rustix::fs::minor(device));
        for file_name in ["blkio.throttle.read_bps_device", "blkio.throttle.write_bps_device"] {
            fs::write(limit.directory.join(file_name), &rule).with_context(|| format!("cannot set {file_name}"))?;
        }
        fs::write(limit.directory.join("cgroup.procs"), pid.to_string())?;
        Ok(limit)
    }

    /// Returns the bytes written since the limit was applied.
    pub fn get_written_bytes(&self) -> Result<u64> {
        let statistics = fs::read_to_string(self.directory.join("blkio.throttle.io_service_bytes"))?;
        statistics
            .lines()
            .filter_map(|line| line.split_once(" Write "))
            .map(|(_, count)| Ok(count.parse::<u64>()?))
            .sum()
    }
}

impl Drop for DiskLimit {
    fn drop(&mut self) {
        // Only an empty group can be removed.
        for pid in fs::read_to_string(self.directory.join("cgroup.procs")).unwrap_or_default().lines() {
            let _ = fs::write(format!("{CONTROLLER_DIRECTORY}/cgroup.procs"), pid);
        }
        let _ = fs::remove_dir(&self.directory);
    }
}
