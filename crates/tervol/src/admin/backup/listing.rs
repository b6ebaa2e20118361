//! `tervol backup list`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::Serialize;
use tervol_backup::{Backup, Repository, VolumeKey};

use super::metrics::MetricsFile;
use crate::admin::Client;
use crate::admin::image::progress::run_interruptibly;
use crate::output::{Format, format_bytes, format_table};

#[derive(clap::Args)]
pub struct ListCommand {
    /// Also write the time of each volume's latest backup, for the textfile collector of Prometheus's node exporter
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
    /// List only the backups that contain one of these volumes. --metrics-file then gets exactly these volumes of the
    /// configured cluster, even without a backup or after an error
    #[arg(long, value_name = "VOLUME", num_args = 1..)]
    volumes: Vec<String>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
pub struct BackupStatus {
    name: String,
    /// `complete` or `incomplete`.
    state: &'static str,
    time: String,
    unix_seconds: u64,
    pub data_bytes: u64,
    /// The restores that are running or were interrupted.
    restore_count: usize,
    volumes: Vec<VolumeStatus>,
    /// In decimal digits, because it can exceed 2^53.
    cluster_id: String,
}

#[derive(Serialize)]
struct VolumeStatus {
    name: String,
    size_bytes: u64,
    data_bytes: u64,
}

impl From<&Backup> for BackupStatus {
    fn from(backup: &Backup) -> Self {
        let volumes = backup.volumes.iter().map(|volume| VolumeStatus {
            name: volume.name.clone(),
            size_bytes: volume.size_bytes,
            data_bytes: volume.data_bytes,
        });
        Self {
            name: backup.name.clone(),
            state: if backup.is_complete { "complete" } else { "incomplete" },
            time: humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(backup.unix_seconds)).to_string(),
            unix_seconds: backup.unix_seconds,
            data_bytes: backup.volumes.iter().map(|volume| volume.data_bytes).sum(),
            restore_count: backup.restore_tokens.len(),
            volumes: volumes.collect(),
            cluster_id: backup.get_cluster_id().to_string(),
        }
    }
}

impl BackupStatus {
    fn format_row(&self) -> String {
        let Self { name, state, time, volumes, cluster_id, .. } = self;
        let suffix = if self.restore_count > 0 { ", restoring" } else { "" };
        let [size, data] = [volumes.iter().map(|volume| volume.size_bytes).sum(), self.data_bytes].map(format_bytes);
        let volume_names = Vec::from_iter(volumes.iter().map(|volume| volume.name.as_str())).join(" ");
        format!("{name}\t{time}\t{state}{suffix}\t{size}\t{data}\t{volume_names}\t{cluster_id}")
    }
}

impl ListCommand {
    pub async fn run_command(
        self,
        repository: Result<Repository>,
        load_client: impl FnOnce() -> Result<Client>,
    ) -> Result<()> {
        let mut keys = BTreeMap::from_iter(self.volumes.iter().map(|name| (name.as_str(), None)));
        let needs_keys = self.metrics_file.is_some() && !self.volumes.is_empty();
        let identify_volumes = async {
            if !needs_keys {
                return Ok(());
            }
            let client = load_client()?;
            for (name, key) in &mut keys {
                let identity = client.api.get_volume_identity(name, None).await?;
                *key = Some(VolumeKey { cluster_id: identity.cluster_id.parse()?, volume_id: identity.volume_id.0 });
            }
            anyhow::Ok(())
        };
        let identity_result = identify_volumes.await;
        let (names, known_keys) = (self.volumes.clone(), Vec::from_iter(keys.values().flatten().copied()));
        let catalogs = run_interruptibly(move || match names.is_empty() {
            true => repository?.load_all_catalogs(),
            false => repository?.load_volume_catalogs(&names, None, known_keys),
        })
        .await;
        // Without the damaged catalog, a volume would seem to have no backup.
        let intact_catalogs = catalogs.as_ref().ok().filter(|catalogs| catalogs.damage.is_none());
        match (self.metrics_file.as_deref().map(|path| MetricsFile { path }), intact_catalogs) {
            (Some(file), _) if needs_keys => file.write_volumes(intact_catalogs, &keys)?,
            (Some(file), Some(catalogs)) => file.write_all_volumes(catalogs)?,
            _ => {}
        }
        let catalogs = catalogs?;
        identity_result?;
        let mut backups = catalogs.list_backups();
        backups
            .retain(|backup| keys.is_empty() || backup.list_volume_names().iter().any(|name| keys.contains_key(name)));
        self.format.print_value(&Vec::from_iter(backups.iter().map(BackupStatus::from)), |backups| {
            format_table(
                "BACKUP\tTIME\tSTATE\tSIZE\tDATA\tVOLUMES\tCLUSTER",
                backups.iter().map(BackupStatus::format_row),
            )
        })?;
        catalogs.damage.map_or(Ok(()), Err).context("the backups of some volumes are not listed")
    }
}
