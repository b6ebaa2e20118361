//! A local copy of the [`ClusterInfo`]. It is only a cache: the leader decides on versions, and TLS authenticates addresses.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use tervol_protocol::ClusterInfo;
use tervol_protocol::encoding::{decode_tagged, encode_tagged};
use tokio::sync::watch;

use crate::pki::Identity;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct ClusterInfoFile {
    directory: PathBuf,
    path: PathBuf,
    /// The stored addresses apply only with these, because another list may describe another cluster.
    configured_addresses: Vec<String>,
}

impl ClusterInfoFile {
    pub fn new(directory: PathBuf, identity: &Identity, configured_addresses: &[String]) -> Self {
        let hash = blake3::hash(identity.get_holder().as_bytes()).to_hex();
        let path = directory.join(format!("cluster-info.{}", &hash[..16]));
        Self { directory, path, configured_addresses: configured_addresses.into() }
    }

    /// A missing or damaged file has no information.
    pub fn read_info(&self) -> ClusterInfo {
        let (configured_addresses, mut info): (Vec<String>, ClusterInfo) =
            decode_tagged(&fs::read(&self.path).unwrap_or_default()).unwrap_or_default();
        if configured_addresses != self.configured_addresses {
            info.controller_addresses.clear();
        }
        info
    }

    pub fn save_update(&self, update: ClusterInfo) -> io::Result<()> {
        let mut info = self.read_info();
        if !info.merge_update(update) {
            return Ok(());
        }
        let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.write_all(&encode_tagged(&(&self.configured_addresses, info)))?;
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        File::open(&self.directory)?.sync_all()
    }

    /// Saves each of `updates`. A thread does it, so that a stalled disk cannot stall the node.
    pub fn start_saving(self, mut updates: watch::Receiver<ClusterInfo>) -> io::Result<()> {
        let save_updates = move || {
            loop {
                let update = updates.borrow_and_update().clone();
                if let Err(error) = self.save_update(update) {
                    tracing::warn!(path = ?self.path, %error, "cannot store the cluster's version and controllers");
                    std::thread::sleep(RETRY_INTERVAL);
                } else if futures::executor::block_on(updates.changed()).is_err() {
                    return;
                }
            }
        };
        std::thread::Builder::new().name("cluster-info".into()).spawn(save_updates).map(drop)
    }
}
