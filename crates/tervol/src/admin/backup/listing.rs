//! `tervol backup list`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use serde::Serialize;
use tervol_backup::{Backup, Repository};

use super::metrics::MetricsFile;
use crate::admin::Client;
use crate::admin::image::progress::run_interruptibly;
use crate::output::{Format, format_bytes, format_table};

#[derive(clap::Args)]
pub struct ListCommand {
    /// Also write the time of each volume's latest backup, for the textfile collector of Prometheus's node exporter
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
    /// Write the metrics of exactly these volumes of the configured cluster, even without a backup or after an error
    #[arg(long, value_name = "VOLUME", num_args = 1.., requires = "metrics_file")]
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
        let catalog = run_interruptibly(move || repository?.load_catalog()).await;
        let catalog = match self.metrics_file.as_deref().map(|path| MetricsFile { path }) {
            None => catalog?,
            Some(file) if self.volumes.is_empty() => {
                catalog.and_then(|catalog| file.write_all_volumes(&catalog).map(|()| catalog))?
            }
            Some(file) => {
                let mut volumes = BTreeMap::from_iter(self.volumes.iter().map(|name| (name.as_str(), None)));
                let identify_volumes = async {
                    let client = load_client()?;
                    for (name, identity) in &mut volumes {
                        *identity = Some(client.api.get_volume_identity(name, None).await?);
                    }
                    anyhow::Ok(())
                };
                let result = identify_volumes.await;
                file.write_volumes(catalog.as_ref().ok(), &volumes)?;
                catalog.and_then(|catalog| result.map(|()| catalog))?
            }
        };
        self.format.print_value(&Vec::from_iter(catalog.backups.iter().map(BackupStatus::from)), |backups| {
            format_table(
                "BACKUP\tTIME\tSTATE\tSIZE\tDATA\tVOLUMES\tCLUSTER",
                backups.iter().map(BackupStatus::format_row),
            )
        })
    }
}
