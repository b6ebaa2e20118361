//! A cluster whose disks, cores and settings are those that a benchmark asks for.

use std::path::Path;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::DataPathArguments;
use super::workload::Layout;
use crate::process::map_in_parallel;
use crate::small_disk::SmallDisk;
use crate::{ClusterOptions, LocalCluster};

/// For the WALs and the reserve. A disk also has half the volumes' size for their dead versions.
const SPARE_DISK_BYTES: u64 = 2 << 30;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub(super) enum DiskLayout {
    /// Each server has its own block device in memory, without a volatile write cache
    Separate,
    /// All servers use the file system of `$TMPDIR`
    Shared,
}

pub(super) struct Testbed {
    /// Precedes `cluster`, which must be dropped last.
    disks: Vec<SmallDisk>,
    pub cluster: LocalCluster,
}

impl Testbed {
    pub fn start(arguments: &DataPathArguments, binary: &Path, layout: &Layout) -> Result<Self> {
        let extra_arguments = Vec::from_iter(layout.shard_count.map(|count| format!("--server-shards={count}")));
        let options =
            ClusterOptions { server_count: layout.server_count, extra_arguments, ..ClusterOptions::default() };
        // This start creates the WALs of all shards, for which a server would find its disk in memory too small.
        let cluster = LocalCluster::start_binary(binary, options)?;
        cluster.stop_all_nodes()?;
        apply_settings(&cluster, arguments)?;
        let servers: Vec<_> = cluster.list_nodes()?.into_iter().filter(|node| node.role == "server").collect();
        let disk_bytes = arguments.size.0 / 2 * 3 + SPARE_DISK_BYTES;
        let disks = match arguments.disks {
            DiskLayout::Separate => {
                map_in_parallel(&servers, |node| SmallDisk::mount_in_memory(node.data_directory.clone(), disk_bytes))?
            }
            DiskLayout::Shared => Vec::new(),
        };
        let testbed = Self { disks, cluster };
        if let Some(core_count) = layout.server_core_count {
            let mut cores = list_cores()?;
            ensure!(cores.len() > servers.len() * core_count, "core_count={} is too low", cores.len());
            for node in &servers {
                testbed.cluster.remove_config_value(&node.name, "shard_count")?;
                run_on_cores(&cores.split_off(cores.len() - core_count), || testbed.cluster.start_node(&node.name))?;
            }
            run_on_cores(&cores, || testbed.cluster.start_all_nodes())?;
        } else {
            testbed.cluster.start_all_nodes()?;
        }
        Ok(testbed)
    }

    pub fn close(self) {
        drop(self.disks);
        self.cluster.close();
    }
}

fn apply_settings(cluster: &LocalCluster, arguments: &DataPathArguments) -> Result<()> {
    let server_settings: toml::Table =
        arguments.conditions.iter().flat_map(|condition| condition.build_server_settings(arguments.size.0)).collect();
    for node in cluster.list_nodes()?.iter().filter(|node| node.role != "controller") {
        let role_settings =
            if node.role == "gateway" { &arguments.gateway_setting } else { std::slice::from_ref(&server_settings) };
        for (key, value) in arguments.setting.iter().chain(role_settings).flatten() {
            cluster.set_config_value(&node.name, key, value.clone())?;
        }
    }
    Ok(())
}

fn list_cores() -> Result<Vec<usize>> {
    let affinity = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| affinity.is_set(*core)).collect())
}

/// The processes that `start_processes` starts inherit `cores`.
fn run_on_cores(cores: &[usize], start_processes: impl FnOnce() -> Result<()>) -> Result<()> {
    let previous_affinity = sched_getaffinity(None)?;
    let mut affinity = CpuSet::new();
    cores.iter().for_each(|core| affinity.set(*core));
    sched_setaffinity(None, &affinity)?;
    let result = start_processes();
    sched_setaffinity(None, &previous_affinity)?;
    result
}
