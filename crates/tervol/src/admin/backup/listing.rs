//! `tervol backup list`

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use serde::Serialize;
use tervol_backup::{Backup, Catalog, Repository};

use crate::admin::image::progress::run_interruptibly;
use crate::output::{Format, format_bytes, format_table};

const METRIC_NAME: &str = "tervol_backup_timestamp_seconds";

#[derive(clap::Args)]
pub struct ListCommand {
    /// Also write the time of each volume's latest backup, for the textfile collector of Prometheus's node exporter
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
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
        }
    }
}

impl BackupStatus {
    fn format_row(&self) -> String {
        let Self { name, state, time, volumes, .. } = self;
        let suffix = if self.restore_count > 0 { ", restoring" } else { "" };
        let [size, data] = [volumes.iter().map(|volume| volume.size_bytes).sum(), self.data_bytes].map(format_bytes);
        let volume_names = Vec::from_iter(volumes.iter().map(|volume| volume.name.as_str())).join(" ");
        format!("{name}\t{time}\t{state}{suffix}\t{size}\t{data}\t{volume_names}")
    }
}

impl ListCommand {
    pub async fn run_command(self, repository: Repository) -> Result<()> {
        let catalog = run_interruptibly(move || repository.load_catalog()).await?;
        if let Some(path) = &self.metrics_file {
            crate::files::replace_file(
                &std::path::absolute(path)?,
                &format_metrics(&catalog, &path.file_stem().unwrap_or_default().to_string_lossy()),
            )?;
            std::fs::set_permissions(path, PermissionsExt::from_mode(0o644))?;
        }
        self.format.print_value(&Vec::from_iter(catalog.backups.iter().map(BackupStatus::from)), |backups| {
            format_table("BACKUP\tTIME\tSTATE\tSIZE\tDATA\tVOLUMES", backups.iter().map(BackupStatus::format_row))
        })
    }
}

/// The collector refuses a series that two files contain, so each has the label `file_stem`.
fn format_metrics(catalog: &Catalog, file_stem: &str) -> String {
    let mut times = BTreeMap::new();
    for backup in &catalog.backups {
        for volume in &backup.volumes {
            let time = times.entry(&volume.name).or_insert(0);
            *time = if backup.is_complete { backup.unix_seconds } else { *time };
        }
    }
    let repository_id = catalog.repository_id;
    let format_sample = |(volume, time)| {
        format!("{METRIC_NAME}{{file={file_stem:?},repository=\"{repository_id:08x}\",volume=\"{volume}\"}} {time}\n")
    };
    let samples: String = times.into_iter().map(format_sample).collect();
    format!("# HELP {METRIC_NAME} Time of the latest complete backup, or 0\n# TYPE {METRIC_NAME} gauge\n{samples}")
}
