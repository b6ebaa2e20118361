//! Backs up a cluster's volumes. The snapshot of a volume's latest backup stays in the cluster as the base of the next.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use tervol_api::SnapshotStatus;
use tervol_api::client::ApiClient;
use tervol_protocol::{ClusterId, ExportIds, ExportMode, ExportName, VolumeId};

use crate::nbd::NbdSource;
use crate::repository::catalog::{Backup, SnapshotIdentity, VolumeBackup};
use crate::repository::error::WriteRefusal;
use crate::repository::pack_check::PackCheck;
use crate::repository::upload::UploadOptions;
use crate::repository::{DamagedObject, Repository, block_on, print_note};
use crate::workers::RateLimit;

pub const MAX_VOLUME_COUNT: usize = 16;
/// For a repository in format 1.
const MAX_ADVISED_BACKUP_COUNT: usize = 10_000;
const MAX_NAME_LENGTH: usize = 200;
/// Of one command whose backups are superseded.
const MAX_ATTEMPT_COUNT: usize = 10;

/// Another command has removed a backup's entry or one of its snapshots, as the completion of a later backup does.
#[derive(Debug, thiserror::Error)]
#[error("another command has superseded the backup")]
struct Superseded;

pub struct BackupJob<'a> {
    pub repository: &'a Repository,
    pub api: &'a ApiClient,
    /// Of a gateway with grants for the volumes.
    pub socket_path: &'a Path,
    pub volume_names: &'a [String],
    /// By default, the first volume's name and the time.
    pub name: Option<&'a str>,
    /// Shares no object with an earlier backup.
    pub is_full: bool,
    /// For the packs that the backup shares with an earlier one.
    pub check: PackCheck,
    pub rate_limit: &'a RateLimit,
    pub bar: &'a ProgressBar,
}

fn identify_snapshot(status: &SnapshotStatus) -> SnapshotIdentity {
    SnapshotIdentity { name: status.name.clone(), snapshot_id: status.snapshot_id, content_id: status.content_id }
}

fn validate_name(name: &str) -> Result<()> {
    ensure!(
        name.len() <= MAX_NAME_LENGTH
            && name.starts_with(|character: char| character.is_ascii_alphanumeric())
            && name.chars().all(|character| character.is_ascii_alphanumeric() || "-_.:+".contains(character)),
        "name={name:?} must start with a letter or digit, and have at most {MAX_NAME_LENGTH} letters, digits and -_.:+"
    );
    Ok(())
}

impl BackupJob<'_> {
    /// First finishes any interrupted backup of the same volumes, so that its upload is not wasted. Takes a new one unless
    /// that has the requested name.
    pub fn create_backup(&self) -> Result<Backup> {
        self.name.map(validate_name).transpose()?;
        for _ in 1..MAX_ATTEMPT_COUNT {
            match self.attempt_backup() {
                Err(error) if error.is::<Superseded>() => self.print_note(format!("Starting again: {error:#}")),
                result => return result,
            }
        }
        self.attempt_backup()
    }

    fn attempt_backup(&self) -> Result<Backup> {
        let volumes = self.identify_volumes()?;
        let keys = Vec::from_iter(volumes.iter().map(VolumeBackup::get_key));
        let catalog = self.repository.load_catalog(&keys)?;
        if catalog.partition.is_none() && catalog.backups.len() >= MAX_ADVISED_BACKUP_COUNT {
            self.print_note(format!(
                "warning: one catalog lists backup_count={}. Each command slows down with it, and fails at about \
                 180,000: run `tervol backup migrate`",
                catalog.backups.len()
            ));
        }
        // The new partition ends the other commands' reports of the loss. A failure of this check must not prevent a backup.
        for key in &keys {
            if let Ok(Some(damage)) = self.repository.detect_lost_partition(*key) {
                self.print_note(format!("warning: {damage}; this backup starts a new catalog"));
            }
        }
        if let Some(existing) = self.name.map_or(Ok(None), |name| self.repository.find_backup(name, None))? {
            ensure!(!existing.is_complete, "backup {:?} already exists", existing.name);
            ensure!(
                existing.has_volumes(&volumes),
                "an incomplete backup of other or deleted volumes is called {0:?}: choose another name, or run \
                 `tervol backup prune --force {0}`",
                existing.name
            );
        }
        let mut has_kept_failure = false;
        for backup in catalog.backups.iter().filter(|backup| !backup.is_complete && backup.has_volumes(&volumes)) {
            let name = &backup.name;
            if !self.can_resume(backup)? {
                self.discard_backup(backup, "it cannot be resumed")?;
                continue;
            }
            self.print_note(format!("Resuming backup {name}"));
            match self.upload_backup(backup, true) {
                Ok(_) if self.name != Some(name) => {}
                Ok(backup) => return Ok(backup),
                Err(error) if error.is::<Superseded>() => return Err(error),
                Err(error) if error.is::<DamagedObject>() => self.discard_backup(backup, error.root_cause())?,
                Err(error) if self.name == Some(name) => {
                    return Err(error.context(format!("to start it anew, run `tervol backup prune --force {name}`")));
                }
                Err(error) if matches!(error.downcast_ref(), Some(WriteRefusal::Full(_))) => {
                    self.repository.release_reserve_during(|| {
                        self.discard_backup(backup, error.root_cause())?;
                        self.repository.delete_garbage(
                            &self.repository.load_catalog(&keys)?,
                            None,
                            &ProgressBar::hidden(),
                        )
                    })?;
                }
                // Otherwise each failed command would leave one more snapshot.
                Err(error) if has_kept_failure => self.discard_backup(backup, error.root_cause())?,
                // The cause may be in its snapshot, or temporary. So it stays until a later backup is complete.
                Err(error) => {
                    has_kept_failure = true;
                    self.print_note(format!("warning: cannot resume backup {name:?}: {}", error.root_cause()));
                }
            }
        }
        self.upload_backup(&self.start_backup(catalog.repository_id, volumes)?, false)
    }

    /// Removes an incomplete backup and its snapshots.
    fn discard_backup(&self, backup: &Backup, cause: impl std::fmt::Display) -> Result<()> {
        self.print_note(format!("warning: discarding backup {:?}: {cause}", backup.name));
        if self.repository.remove_incomplete_backup(backup)? {
            // The next complete backup deletes a snapshot that remains.
            for volume in &backup.volumes {
                if self.has_snapshot(volume, &volume.snapshot).unwrap_or(false) {
                    _ = block_on(self.api.delete_snapshot(&volume.name, &volume.snapshot.name));
                }
            }
        }
        Ok(())
    }

    fn print_note(&self, text: String) {
        print_note(self.bar, text);
    }

    fn identify_volumes(&self) -> Result<Vec<VolumeBackup>> {
        let volume_count = self.volume_names.len();
        ensure!(
            (1..=MAX_VOLUME_COUNT).contains(&volume_count),
            "volume_count={volume_count} is not within 1 to {MAX_VOLUME_COUNT}"
        );
        ensure!(
            BTreeSet::from_iter(self.volume_names).len() == volume_count,
            "volumes={:?} has a duplicate",
            self.volume_names
        );
        let identify_volume = |name: &String| {
            let identity = block_on(self.api.get_volume_identity(name, None))?;
            let (cluster_id, volume_id) = (identity.cluster_id.parse()?, identity.volume_id.0);
            Ok(VolumeBackup { name: name.clone(), cluster_id, volume_id, ..VolumeBackup::default() })
        };
        self.volume_names.iter().map(identify_volume).collect()
    }

    fn has_snapshot(&self, volume: &VolumeBackup, snapshot: &SnapshotIdentity) -> Result<bool> {
        Ok(block_on(self.api.list_snapshots(&volume.name))?.iter().any(|status| identify_snapshot(status) == *snapshot))
    }

    fn can_resume(&self, backup: &Backup) -> Result<bool> {
        for volume in &backup.volumes {
            let is_requested = self.volume_names.contains(&volume.name) && !(self.is_full && volume.base.is_some());
            if !is_requested || !self.has_snapshot(volume, &volume.snapshot)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn start_backup(&self, repository_id: u32, mut volumes: Vec<VolumeBackup>) -> Result<Backup> {
        let snapshot_name = format!("{}{:08x}", format_snapshot_prefix(repository_id), rand::random::<u32>());
        self.create_snapshots(&snapshot_name)?;
        let mut base_snapshots = Vec::new();
        let mut unix_seconds = 0;
        for volume in &mut volumes {
            let snapshots = block_on(self.api.list_snapshots(&volume.name))?;
            let status = snapshots.iter().find(|status| status.name == snapshot_name);
            let status = status.ok_or(Superseded);
            let status = status.with_context(|| format!("snapshot {}@{snapshot_name} was deleted", volume.name))?;
            (volume.snapshot, volume.size_bytes) = (identify_snapshot(status), status.size_bytes);
            unix_seconds = status.unix_milliseconds / 1000;
            base_snapshots.extend(snapshots.iter().filter(|_| !self.is_full).map(identify_snapshot));
        }
        self.repository.start_backup(self.name, unix_seconds, &volumes, &base_snapshots).inspect_err(|_| {
            // Otherwise each attempt with a read-only repository would leave a snapshot.
            volumes.iter().for_each(|volume| _ = block_on(self.api.delete_snapshot(&volume.name, &snapshot_name)));
        })
    }

    fn create_snapshots(&self, name: &str) -> Result<()> {
        match self.volume_names {
            [volume] => drop(block_on(self.api.create_snapshot(volume, name))?),
            volumes => drop(block_on(self.api.create_snapshot_group(name, volumes))?),
        }
        Ok(())
    }

    fn upload_backup(&self, backup: &Backup, is_resumed: bool) -> Result<Backup> {
        self.bar.reset();
        self.bar.set_length(backup.volumes.iter().map(|volume| volume.size_bytes).sum());
        let mut used_snapshots = Vec::from_iter(backup.volumes.iter().map(|volume| (volume, volume.snapshot.clone())));
        let options = UploadOptions { is_resumed, check: self.check };
        let upload_volume = |listed_volume| {
            let (volume, source) = self.connect_source(VolumeBackup::clone(listed_volume))?;
            used_snapshots.extend(volume.base.iter().map(|base| (listed_volume, base.snapshot.clone())));
            self.repository.upload_volume(backup.id, &volume, &source, options, self.bar)
        };
        let result = backup.volumes.iter().map(upload_volume).collect::<Result<Vec<_>>>();
        let result = result.and_then(|data_bytes| self.repository.finish_backup(backup, &data_bytes));
        let backup =
            result.or_else(|error| {
                let is_deleted =
                    |(volume, snapshot): &(&VolumeBackup, _)| matches!(self.has_snapshot(volume, snapshot), Ok(false));
                let lost_snapshots = Vec::from_iter(used_snapshots.into_iter().filter(is_deleted));
                let catalog = self.repository.load_catalog(&backup.list_keys());
                // A forced recovery deletes snapshots too. A new attempt would then store other content under this name.
                let is_replaced = |(volume, snapshot): &(&VolumeBackup, SnapshotIdentity)| {
                    let backups = catalog.iter().flat_map(|catalog| &catalog.backups).filter(|other| other.is_complete);
                    *snapshot != volume.snapshot
                        || backups.flat_map(|other| &other.volumes).any(|other| {
                            (other.cluster_id, other.volume_id) == (volume.cluster_id, volume.volume_id)
                                && other.snapshot.snapshot_id > snapshot.snapshot_id
                        })
                };
                let has_replaced_snapshot = !lost_snapshots.is_empty() && lost_snapshots.iter().all(is_replaced);
                match catalog.map(|catalog| catalog.backups.into_iter().find(|other| other.id == backup.id)) {
                    // Another command has finished it, and may then have deleted its snapshots.
                    Ok(Some(entry)) if entry.is_complete => Ok(entry),
                    Ok(entry) if entry.is_none() || has_replaced_snapshot => Err(error.context(Superseded)),
                    _ => Err(error
                        .context(format!("backup {:?} is incomplete; repeat the command to resume it", backup.name))),
                }
            })?;
        let result = self.repository.load_catalog(&backup.list_keys());
        let result = result.and_then(|catalog| self.repository.ensure_version_copy(&catalog));
        result.with_context(|| format!("backup {:?} is complete, but the catalog has no second copy", backup.name))?;
        if let Err(error) = self.delete_earlier_snapshots(&backup) {
            self.print_note(format!("warning: an earlier snapshot remains until the next backup: {error:#}"));
        }
        Ok(backup)
    }

    /// Also returns `volume`, without its base if that snapshot is gone.
    fn connect_source(&self, mut volume: VolumeBackup) -> Result<(VolumeBackup, NbdSource<'_>)> {
        let ids = ExportIds {
            cluster_id: ClusterId(volume.cluster_id),
            volume_id: VolumeId(volume.volume_id),
            instance_id: Some(volume.snapshot.snapshot_id),
        };
        let export = ExportName::new(&volume.name, ExportMode::Snapshot(volume.snapshot.name.clone())).with_ids(ids);
        let uri = tervol_nbd::format_export_uri(self.socket_path, &export.to_string());
        if let Some(base) = &volume.base {
            let source = NbdSource::connect(&uri, volume.size_bytes, Some(&base.snapshot.name), self.rate_limit);
            // The connection has resolved the base's name. An ID is never reused, so this shows that it got the right snapshot.
            if self.has_snapshot(&volume, &base.snapshot)? {
                return Ok((volume, source?));
            }
        }
        volume.base = None;
        let source = NbdSource::connect(&uri, volume.size_bytes, None, self.rate_limit)?;
        Ok((volume, source))
    }

    /// Keeps those that an incomplete backup needs, and those of other repositories.
    fn delete_earlier_snapshots(&self, backup: &Backup) -> Result<()> {
        let catalog = self.repository.load_catalog(&backup.list_keys())?;
        let prefix = format_snapshot_prefix(catalog.repository_id);
        let needed_snapshots: Vec<_> = (catalog.backups.iter().filter(|other| !other.is_complete))
            .flat_map(|other| &other.volumes)
            .flat_map(|volume| volume.base.iter().map(|base| &base.snapshot).chain([&volume.snapshot]))
            .collect();
        for volume in &backup.volumes {
            for status in block_on(self.api.list_snapshots(&volume.name))? {
                if status.name.starts_with(&prefix)
                    && status.snapshot_id < volume.snapshot.snapshot_id
                    && !needed_snapshots.contains(&&identify_snapshot(&status))
                {
                    block_on(self.api.delete_snapshot(&volume.name, &status.name))?;
                }
            }
        }
        Ok(())
    }
}

fn format_snapshot_prefix(repository_id: u32) -> String {
    format!("backup-{repository_id:08x}-")
}
