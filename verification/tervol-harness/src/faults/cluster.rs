//! A local cluster whose disks and connections can be put behind the fault injectors.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Deref;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tervol_api::EventKind;

use super::proxy::{PRIVATE_PORT, PUBLIC_PORT};
use super::{DiskFault, FaultyDisk, MessageProxy};
use crate::cluster::STEP_TIMEOUT;
use crate::{ClusterOptions, LocalCluster, wait_until};

/// How long writes accumulate in flight before a power loss.
const POWER_LOSS_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct FaultOptions {
    pub server_count: usize,
    pub gateway_count: usize,
    pub replacement_delay: Duration,
    /// The default is small, so that the WAL wraps and checkpoints run many times in a short test.
    pub wal_bytes: u64,
    /// See [`ClusterOptions::max_backlog_bytes`].
    pub max_backlog_bytes: Option<u64>,
    /// Whether every server and controller has a `FaultyDisk`.
    pub has_faulty_disks: bool,
    pub has_proxy: bool,
    pub mtu: Option<u32>,
    /// Environment variables of every node.
    pub environment: Vec<(String, String)>,
}

impl FaultOptions {
    /// The defaults for a test of what follows an eviction.
    pub fn without_backlog() -> Self {
        Self { max_backlog_bytes: Some(0), ..Self::default() }
    }

    /// Returns the event that is logged for a silent backup.
    pub fn get_absence_event(&self) -> EventKind {
        if self.max_backlog_bytes == Some(0) { EventKind::Eviction } else { EventKind::MemberAbsent }
    }
}

impl Default for FaultOptions {
    fn default() -> Self {
        Self {
            server_count: 4,
            gateway_count: 1,
            replacement_delay: Duration::from_secs(2),
            wal_bytes: 16 << 20,
            max_backlog_bytes: None,
            has_faulty_disks: false,
            has_proxy: false,
            mtu: None,
            environment: Vec::new(),
        }
    }
}

pub struct FaultCluster {
    /// Dropped first: its processes must be killed before their disks are unmounted.
    cluster: LocalCluster,
    disks: BTreeMap<String, FaultyDisk>,
    proxy: Option<MessageProxy>,
}

impl Deref for FaultCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl FaultCluster {
    pub fn start(options: &FaultOptions) -> Result<Self> {
        let cluster = LocalCluster::start(ClusterOptions {
            mtu: options.mtu,
            server_count: options.server_count,
            replacement_delay: options.replacement_delay,
            extra_arguments: vec![
                format!("--gateways={}", options.gateway_count),
                format!("--wal-size={}", options.wal_bytes),
                // On any machine, the first volume is in shard 1 and the second in shard 0.
                "--server-shards=2".into(),
                "--min-shard-replicas=0".into(),
            ],
            max_backlog_bytes: options.max_backlog_bytes,
            environment: options.environment.clone(),
        })?;
        let mut cluster = Self { cluster, disks: BTreeMap::new(), proxy: None };
        if options.has_faulty_disks || options.has_proxy {
            cluster.stop_all_nodes()?;
            cluster.insert_injectors(options)?;
            cluster.start_all_nodes()?;
        }
        Ok(cluster)
    }

    fn insert_injectors(&mut self, options: &FaultOptions) -> Result<()> {
        for node in self.list_nodes()?.into_iter().filter(|node| node.role != "gateway") {
            if options.has_faulty_disks {
                let disk = FaultyDisk::mount(node.data_directory)?;
                self.set_config_value(&node.name, "data_directory", disk.get_mount_point().display().to_string())?;
                self.disks.insert(node.name.clone(), disk);
            }
            if options.has_proxy {
                self.set_config_value(&node.name, "listen_address", format!("{}:{PRIVATE_PORT}", node.ip))?;
            }
            if options.has_proxy && node.role == "server" {
                self.set_config_value(&node.name, "advertised_address", format!("{}:{PUBLIC_PORT}", node.ip))?;
            }
        }
        self.proxy = options.has_proxy.then(|| MessageProxy::start(self)).transpose()?;
        Ok(())
    }

    /// Fails if a node has panicked. Otherwise removes the cluster without printing its logs.
    pub fn close(self) -> Result<()> {
        for node in self.list_nodes()? {
            let log = self.read_log(&node.name)?;
            ensure!(!log.contains("panicked at"), "node={} panicked", node.name);
        }
        self.cluster.close();
        Ok(())
    }

    pub fn get_disk(&self, name: &str) -> &FaultyDisk {
        self.disks.get(name).unwrap_or_else(|| panic!("node={name} has no faulty disk"))
    }

    pub fn get_proxy(&self) -> &MessageProxy {
        self.proxy.as_ref().expect("the cluster was started without has_proxy")
    }

    /// Limits the base lanes of each server. `None` is unlimited.
    pub fn limit_rebuild_rate(&self, bytes_per_second: Option<u64>) -> Result<()> {
        let rate = bytes_per_second.map_or("unlimited".into(), |rate| format!("{rate}B"));
        self.run_tervol(&["rebuild", "limits", "--max-rate", &rate])?;
        // Servers learn the limit from the reply to their next heartbeat.
        std::thread::sleep(Duration::from_secs(1));
        Ok(())
    }

    /// Kills the running nodes among `names` at one instant, then loses, tears and reorders their unflushed writes.
    /// Returns, by file name, the number of pages that this changed.
    pub fn cut_power(&self, names: &[impl AsRef<str>], seed: u64) -> Result<BTreeMap<String, u64>> {
        let disks: Vec<_> = names.iter().filter_map(|name| self.disks.get(name.as_ref())).collect();
        disks.iter().for_each(|disk| disk.inject_fault(DiskFault::Hang));
        std::thread::sleep(POWER_LOSS_DELAY);
        let mut pids = Vec::new();
        for name in names {
            if self.find_running_pid(name.as_ref())?.is_some() {
                pids.push(self.signal_node(name.as_ref(), Signal::KILL)?);
            }
        }
        wait_until(STEP_TIMEOUT, || {
            disks.iter().for_each(|disk| disk.abort_requests());
            pids.iter().try_for_each(|pid| crate::cluster::check_exit(*pid))
        })?;
        let mut page_counts = BTreeMap::new();
        for (index, disk) in (0..).zip(disks) {
            for (name, page_count) in disk.lose_unflushed_writes(seed.wrapping_add(index))? {
                *page_counts.entry(name).or_default() += page_count;
            }
        }
        Ok(page_counts)
    }

    /// Empties the disk of a stopped node.
    pub fn wipe_node(&self, name: &str) -> Result<()> {
        self.disks.get(name).inspect(|disk| disk.close_files());
        self.cluster.wipe_node(name)
    }

    /// Rolls the disk of a stopped node back to the last `save_node_data`.
    pub fn restore_node_data(&self, name: &str) -> Result<()> {
        self.disks.get(name).inspect(|disk| disk.close_files());
        self.cluster.restore_node_data(name)
    }

    /// Returns the files of the node's data directory whose names contain `pattern`, sorted.
    pub fn list_files(&self, name: &str, pattern: &str) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(self.get_node(name)?.data_directory)? {
            let entry = entry?;
            paths.extend(entry.file_name().to_string_lossy().contains(pattern).then(|| entry.path()));
        }
        paths.sort();
        Ok(paths)
    }

    /// Flips one bit at each of `offsets` in every file of the node whose name contains `pattern`.
    pub fn flip_bits(&self, name: &str, pattern: &str, offsets: &[u64]) -> Result<()> {
        let mut paths = self.list_files(name, pattern)?;
        // A kill can leave the next generation of an index log created but unwritten. No start reads it.
        paths.retain(|path| !path.metadata().is_ok_and(|metadata| metadata.len() == 0));
        ensure!(!paths.is_empty(), "node={name} has no nonempty file that matches pattern={pattern}");
        for (path, offset) in paths.iter().flat_map(|path| offsets.iter().map(move |offset| (path, *offset))) {
            flip_bit(path, offset).with_context(|| format!("cannot change offset={offset} of {}", path.display()))?;
        }
        Ok(())
    }
}

fn flip_bit(path: &Path, offset: u64) -> std::io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 0x10], offset)?;
    file.sync_data()
}
