//! `tervol backup init` and `migrate`. Unless told to, they write no format that a rollback of the cluster could not read.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_api::ApiError;
use tervol_backup::{Key, Repository, RepositoryFormat};
use tervol_protocol::ClusterVersion;

use crate::admin::Client;
use crate::admin::image::progress::{run_interruptibly, run_with_progress};
use crate::output::{Format, print_line, print_note};

/// The commands also work without a cluster, so they do not wait for its recovery.
const VERSION_QUERY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct InitCommand {
    /// 1: one catalog, which every release reads. 2: one catalog per volume, from release 0.4.0 [default: 2 if the
    /// configured cluster's upgrade to 0.4.0 is finalized, otherwise 1]
    #[arg(long, value_name = "1|2", value_parser = clap::value_parser!(u8).range(1..=2))]
    format: Option<u8>,
}

#[derive(clap::Args)]
pub struct MigrateCommand {
    /// Do not ask the configured cluster whether its upgrade is finalized
    #[arg(long)]
    force: bool,
    /// Return to format 1 after an interrupted migration
    #[arg(long, conflicts_with = "force")]
    abort: bool,
    #[command(flatten)]
    format: Format,
}

/// Fails unless the configured cluster can no longer return to a release that reads only format 1.
async fn require_finalized_cluster(load_client: impl FnOnce() -> Result<Client>) -> Result<()> {
    let query_version = async {
        let status = tokio::time::timeout(VERSION_QUERY_TIMEOUT, load_client()?.api.get_upgrade_status()).await??;
        anyhow::Ok(status.cluster_version)
    };
    let cluster_version = query_version.await.context("cannot read the cluster's version")?;
    let (feature, required_version) = ("repositories in format 2".into(), ClusterVersion::V8.0);
    ensure!(
        cluster_version >= required_version,
        ApiError::ClusterVersionTooLow { feature, required_version, cluster_version }
    );
    Ok(())
}

fn load_or_create_key(path: &Path) -> Result<Key> {
    if !path.try_exists()? {
        Key::create_file(path)?;
        let path = path.display();
        print_line(format_args!("Created the key {path}. Copy it elsewhere: no backup can be restored without it"))?;
    }
    Key::load(path)
}

impl InitCommand {
    pub async fn run_command(
        self,
        location: String,
        key_path: PathBuf,
        load_client: impl FnOnce() -> Result<Client>,
    ) -> Result<()> {
        let refusal = if self.format.is_none() { require_finalized_cluster(load_client).await.err() } else { None };
        let is_partitioned = refusal.is_none() && self.format != Some(1);
        let format = if is_partitioned { RepositoryFormat::Partitioned } else { RepositoryFormat::SingleCatalog };
        run_interruptibly(move || {
            Repository::create(&location, format, || load_or_create_key(&key_path))
                .with_context(|| format!("cannot create repository={location}"))?;
            print_line(format_args!("Created the repository {location}"))
        })
        .await?;
        if let Some(refusal) = refusal {
            print_note(format_args!(
                "note: it has format 1, which slows down with the number of backups until `tervol backup migrate`. \
                 Reason: {refusal:#}"
            ));
        }
        Ok(())
    }
}

impl MigrateCommand {
    pub async fn run_command(self, repository: Repository, load_client: impl FnOnce() -> Result<Client>) -> Result<()> {
        let is_aborted = self.abort;
        if !is_aborted && !self.force && repository.get_format() == RepositoryFormat::SingleCatalog {
            require_finalized_cluster(load_client).await.context(
                "releases before 0.4.0 cannot read a migrated repository: pass --force only if none will need to",
            )?;
        }
        let has_changed = run_with_progress("Migrating".into(), move |bar| match is_aborted {
            true => repository.abort_migration(),
            false => repository.migrate_catalog(bar).context(
                "the migration has not ended, and the repository may be read-only: repeat the command, or run it with \
                 --abort",
            ),
        })
        .await?;
        let format = if is_aborted { 1 } else { 2 };
        self.format.print_value(&serde_json::json!({ "format": format, "has_changed": has_changed }), |_| {
            format!("The repository {} has format {format}", if has_changed { "now" } else { "already" })
        })
    }
}
