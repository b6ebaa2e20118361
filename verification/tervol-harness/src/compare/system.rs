//! What the comparison needs of a system under test, and its implementation for Tervol.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::workload::{FioTarget, LARGE_VOLUME_BYTES, Workload};
use crate::network::Network;
use crate::{ClusterOptions, LocalCluster};

/// A table page of 4 KiB describes 1 MiB.
const DATA_BYTES_PER_TABLE_BYTE: u64 = 256;
const DEFAULT_DELTA_BYTES: u64 = 128 << 20;

/// Dropping a system stops its processes and deletes its data.
pub trait System: Sync {
    fn create_volume(&self, name: &str, size_bytes: u64) -> Result<FioTarget>;

    /// The processes whose CPU time counts. fio is never among them.
    fn list_pids(&self) -> Result<Vec<i32>> {
        Ok(Vec::new())
    }

    fn create_fio_command(&self) -> Command {
        Command::new("fio")
    }

    fn supports_workload(&self, _workload: Workload) -> bool {
        true
    }

    /// The size of the log whose turns a sustained workload counts.
    fn get_wal_bytes(&self) -> Result<Option<u64>> {
        Ok(None)
    }
}

pub fn get_sandbox_parent() -> PathBuf {
    std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()).into()
}

/// Returns a directory on the disk that [`LocalCluster`] uses, and the namespace that deletes it on drop.
pub fn create_sandbox() -> Result<(PathBuf, Network)> {
    let directory = tempfile::Builder::new().prefix("tervol-peer-").tempdir_in(get_sandbox_parent())?;
    let network = Network::create(directory.path())?;
    Ok((directory.keep(), network))
}

pub fn build_nbd_target(uri: &str) -> FioTarget {
    vec!["--ioengine=nbd".to_owned(), format!("--uri={uri}")]
}

/// Three servers, three controllers and one gateway.
pub struct Tervol {
    cluster: Option<LocalCluster>,
    has_small_cache: bool,
}

impl Tervol {
    /// `server_settings` are lines of the servers' configuration. Everything else has its default.
    pub fn start(binary: &Path, server_settings: &[String]) -> Result<Self> {
        let options = ClusterOptions { server_count: 3, ..ClusterOptions::default() };
        let cluster = LocalCluster::start_binary(binary, options)?;
        if !server_settings.is_empty() {
            cluster.stop_all_nodes()?;
            for name in cluster.list_node_names("server")? {
                let path = cluster.get_cluster_directory().join(format!("config/{name}.toml"));
                std::fs::write(&path, std::fs::read_to_string(&path)? + &server_settings.join("\n"))?;
            }
            cluster.start_all_nodes()?;
        }
        Ok(Self { cluster: Some(cluster), has_small_cache: false })
    }

    /// The cache holds 1% of the table for `data_bytes`. The deltas have the same share of that table as with a large
    /// volume, so each write causes as much merging as it would there.
    pub fn start_with_small_cache(binary: &Path, server_settings: &[String], data_bytes: u64) -> Result<Self> {
        let delta_bytes =
            (DEFAULT_DELTA_BYTES as f64 * (data_bytes as f64 / LARGE_VOLUME_BYTES as f64).min(1.0)) as u64;
        let settings = [
            format!("metadata_cache_size = {}", data_bytes / DATA_BYTES_PER_TABLE_BYTE / 100),
            format!("metadata_delta_size = {delta_bytes}"),
        ];
        let mut system = Self::start(binary, &[server_settings, &settings].concat())?;
        system.has_small_cache = true;
        Ok(system)
    }

    fn get_cluster(&self) -> &LocalCluster {
        self.cluster.as_ref().expect("only `drop` takes the cluster")
    }
}

impl System for Tervol {
    fn supports_workload(&self, workload: Workload) -> bool {
        !self.has_small_cache || matches!(workload, Workload::RandomRead | Workload::RandomWrite | Workload::Mixed)
    }

    fn get_wal_bytes(&self) -> Result<Option<u64>> {
        let cluster = self.get_cluster();
        let server = cluster.get_node(&cluster.list_node_names("server")?[0])?;
        Ok(Some(std::fs::metadata(server.data_directory.join("wal"))?.len()))
    }

    fn create_volume(&self, name: &str, size_bytes: u64) -> Result<FioTarget> {
        let cluster = self.get_cluster();
        cluster.run_tervol(&["volume", "create", name, "--size", &size_bytes.to_string()])?;
        Ok(build_nbd_target(cluster.run_tervol(&["volume", "uri", name])?.trim()))
    }

    fn list_pids(&self) -> Result<Vec<i32>> {
        Ok(self.get_cluster().list_nodes()?.into_iter().filter_map(|node| node.pid).collect())
    }
}

impl Drop for Tervol {
    fn drop(&mut self) {
        if let Some(cluster) = self.cluster.take() {
            cluster.close();
        }
    }
}
