//! Limits and meters a process's disk or processor use. Needs root and version 1 control groups.

use std::fmt::Display;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::LocalCluster;

/// Dropping it lifts its limits.
pub struct ControlGroup {
    directory: PathBuf,
}

impl ControlGroup {
    /// Moves `server` into a group of its own in the hierarchy of `controller`.
    pub fn create(cluster: &LocalCluster, server: &str, controller: &str) -> Result<Self> {
        let pid = cluster.find_running_pid(server)?.with_context(|| format!("server={server} is not running"))?;
        let pid = pid.as_raw_nonzero().get().cast_unsigned();
        Self::create_for_process(&format!("tervol-{pid}"), pid, controller)
    }

    pub fn create_for_process(group_name: &str, pid: u32, controller: &str) -> Result<Self> {
        let group = Self::create_empty(group_name, controller)?;
        group.write_setting("cgroup.procs", pid)?;
        Ok(group)
    }

    pub fn create_empty(group_name: &str, controller: &str) -> Result<Self> {
        let directory = PathBuf::from(format!("/sys/fs/cgroup/{controller}/{group_name}"));
        // Two controllers may share a hierarchy.
        if !directory.exists() {
            fs::create_dir(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        }
        Ok(Self { directory })
    }

    /// Processes that the thread starts inherit the group.
    pub fn add_current_thread(&self) -> Result<()> {
        self.write_setting("tasks", rustix::thread::gettid().as_raw_nonzero())
    }

    pub fn write_setting(&self, file_name: &str, value: impl Display) -> Result<()> {
        fs::write(self.directory.join(file_name), value.to_string())
            .with_context(|| format!("cannot set {file_name}={value}"))
    }

    pub fn read_file(&self, file_name: &str) -> Result<String> {
        fs::read_to_string(self.directory.join(file_name)).with_context(|| format!("cannot read {file_name}"))
    }

    /// Sets a limit such as `read_bps` or `write_iops` for the disk of `path`, whose file system must be on a whole disk.
    pub fn limit_disk(&self, path: &Path, limit_name: &str, rate: u64) -> Result<()> {
        let device = fs::metadata(path)?.dev();
        let rule = format!("{}:{} {rate}", rustix::fs::major(device), rustix::fs::minor(device));
        self.write_setting(&format!("blkio.throttle.{limit_name}_device"), rule)
    }

    /// `counter` is `io_service_bytes` or `io_serviced`, and `direction` is `Read` or `Write`.
    pub fn read_disk_counter(&self, counter: &str, direction: &str) -> Result<u64> {
        let statistics = self.read_file(&format!("blkio.throttle.{counter}"))?;
        let counts = statistics.lines().filter_map(|line| line.split_once(direction));
        counts.map(|(_, count)| Ok(count.trim().parse::<u64>()?)).sum()
    }
}

impl Drop for ControlGroup {
    fn drop(&mut self) {
        // Only an empty group can be removed.
        for pid in self.read_file("cgroup.procs").unwrap_or_default().lines() {
            let _ = fs::write(self.directory.with_file_name("cgroup.procs"), pid);
        }
        let _ = fs::remove_dir(&self.directory);
    }
}
