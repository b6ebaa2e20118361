//! What the comparison needs of a system under test, and its implementation for Tervol.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::workload::{FioTarget, Workload};
use crate::network::Network;
use crate::{ClusterOptions, LocalCluster};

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
}

/// Returns a directory on the disk that [`LocalCluster`] uses, and the namespace that deletes it on drop.
pub fn create_sandbox() -> Result<(PathBuf, Network)> {
    let parent_directory = std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into());
    let directory = tempfile::Builder::new().prefix("tervol-peer-").tempdir_in(parent_directory)?;
    let network = Network::create(directory.path())?;
    Ok((directory.keep(), network))
}

pub fn build_nbd_target(uri: &str) -> FioTarget {
    vec!["--ioengine=nbd".to_owned(), format!("--uri={uri}")]
}

/// Three servers, three controllers and one gateway, all with default settings.
pub struct Tervol(Option<LocalCluster>);

impl Tervol {
    pub fn start(binary: &Path) -> Result<Self> {
        let options = ClusterOptions { server_count: 3, ..ClusterOptions::default() };
        Ok(Self(Some(LocalCluster::start_binary(binary, options)?)))
    }

    fn get_cluster(&self) -> &LocalCluster {
        self.0.as_ref().expect("only `drop` takes the cluster")
    }
}

impl System for Tervol {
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
        if let Some(cluster) = self.0.take() {
            cluster.close();
        }
    }
}
