//! The cluster and the fault that all client tests share.

use std::fs::File;
use std::ops::Deref;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::{Role, wait_until};

pub const VOLUME: &str = "disk";
/// Only a client or a cluster that makes no progress reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(300);
/// Holds a rebuild open until the client has made progress during it.
const SLOW_REBUILD_RATE: u64 = 128 << 10;

pub struct ClientCluster {
    cluster: FaultCluster,
    pub uri: String,
}

impl Deref for ClientCluster {
    type Target = FaultCluster;

    fn deref(&self) -> &FaultCluster {
        &self.cluster
    }
}

impl ClientCluster {
    pub fn start(size_bytes: u64) -> Result<Self> {
        Self::start_with_options(size_bytes, &FaultOptions::default())
    }

    pub fn start_with_options(size_bytes: u64, options: &FaultOptions) -> Result<Self> {
        let cluster = FaultCluster::start(options)?;
        let uri = cluster.create_volume(VOLUME, size_bytes)?.uri;
        Ok(Self { cluster, uri })
    }

    /// Kills the primary and ends with its replacement as the primary. The client must progress at every stage.
    pub fn replace_primary(&self, get_progress: &mut impl FnMut() -> Result<u64>) -> Result<()> {
        wait_for_progress(get_progress)?;
        self.wait_until_healthy(VOLUME, TIMEOUT)?;
        let (failed_node, spare) =
            (self.find_server(VOLUME, Role::Primary)?, self.list_spare_servers(VOLUME)?.remove(0));
        self.limit_rebuild_rate(Some(SLOW_REBUILD_RATE))?;
        self.kill_node(&failed_node)?;
        self.wait_for_status(VOLUME, TIMEOUT, |status| status.rebuilds.iter().any(|rebuild| rebuild.server == spare))?;
        wait_for_progress(get_progress)?;
        self.limit_rebuild_rate(None)?;
        self.wait_until_replaced(VOLUME, &failed_node, TIMEOUT)?;
        self.run_tervol(&["volume", "set-primary", VOLUME, &spare])?;
        wait_for_progress(get_progress)
    }

    /// Checks that the three replicas are identical and that each passes `check_image`.
    pub fn finish(self, check_image: impl Fn(&Path) -> Result<()> + Sync) -> Result<()> {
        self.compare_images(&[VOLUME], |_, path| {
            check_image(path)?;
            Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
        })?;
        self.cluster.close()
    }
}

/// Waits for two steps, so that one has both started and ended after the call. An error of the client is final.
pub fn wait_for_progress(get_progress: &mut impl FnMut() -> Result<u64>) -> Result<()> {
    let expected = get_progress()? + 2;
    wait_until(TIMEOUT, || {
        let progress = get_progress();
        ensure!(!progress.as_ref().is_ok_and(|step| *step < expected), "progress={progress:?}, expected {expected}");
        Ok(progress)
    })?
    .map(drop)
}
