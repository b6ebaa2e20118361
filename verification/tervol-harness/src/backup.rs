//! A backup repository in a directory or in MinIO.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::cluster::STEP_TIMEOUT;
use crate::process::{ChildGuard, run_command};
use crate::{ClusterOptions, LocalCluster, wait_until};

/// In a cluster's network namespace, which reaches no other host.
const MINIO_ADDRESS: &str = "127.0.0.1:9900";
const ACCESS_KEY: &str = "test-user";
const SECRET_KEY: &str = "test-password";

pub struct TestRepository {
    directory: tempfile::TempDir,
    is_bucket: bool,
}

impl TestRepository {
    /// Does not run `tervol backup init`.
    pub fn new(is_bucket: bool) -> Result<Self> {
        let directory = tempfile::tempdir_in(std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()))?;
        Ok(Self { directory, is_bucket })
    }

    /// Of a repository that is not a bucket.
    pub fn get_path(&self) -> PathBuf {
        self.directory.path().join("repository")
    }

    /// Starts a cluster whose commands use this repository.
    pub fn start_cluster(&self, server_count: usize) -> Result<LocalCluster> {
        let location =
            if self.is_bucket { "s3://backups/a prefix".into() } else { self.get_path().display().to_string() };
        let environment = [
            ("TERVOL_BACKUP_REPOSITORY", location),
            ("TERVOL_BACKUP_KEY_FILE", self.directory.path().join("key").display().to_string()),
            ("AWS_ENDPOINT_URL", format!("http://{MINIO_ADDRESS}")),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()),
            ("NO_PROXY", "*".into()),
        ];
        let environment = environment.map(|(name, value)| (name.into(), value)).into();
        LocalCluster::start(ClusterOptions { server_count, environment, ..ClusterOptions::default() })
    }

    /// Serves the bucket `backups` to `cluster`. Dropping the result kills MinIO and keeps its data.
    pub fn start_minio(&self, cluster: &LocalCluster) -> Result<ChildGuard> {
        let (network, directory) = (cluster.get_network(), self.directory.path());
        fs::create_dir_all(directory.join("minio/backups"))?;
        let log = File::create(directory.join("minio.log"))?;
        let mut command = network.create_command("minio");
        command.args(["server", "--quiet", "--address", MINIO_ADDRESS]).arg(directory.join("minio"));
        command.env("MINIO_ROOT_USER", ACCESS_KEY).env("MINIO_ROOT_PASSWORD", SECRET_KEY).env("HOME", directory);
        command.env("MINIO_BROWSER", "off").env("MINIO_UPDATE", "off").stdout(log.try_clone()?).stderr(log);
        let mut minio = ChildGuard::spawn(&mut command)?;
        let mut request = network.create_command("curl");
        request.args(["--fail", "--silent", "--noproxy", "*", &format!("http://{MINIO_ADDRESS}/minio/health/cluster")]);
        let has_exited = wait_until(STEP_TIMEOUT, || match minio.check_running() {
            Ok(()) => run_command(&mut request).map(|_| false),
            Err(_) => Ok(true),
        })?;
        let log = fs::read_to_string(directory.join("minio.log"))?;
        (!has_exited).then_some(minio).with_context(|| format!("cannot run minio, which scripts/test installs: {log}"))
    }
}
