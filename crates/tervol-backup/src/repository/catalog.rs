//! The list of backups. It alone decides which objects are needed, and each change is one atomic update.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use minicbor::{Decode, Encode};

use crate::repository::error::{RemovedBackup, WriteRefusal};
use crate::repository::index::{BackupId, VolumePrefix};
use crate::repository::{Metadata, Repository};

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Catalog {
    #[n(0)]
    pub repository_id: u32,
    #[n(1)]
    pub version: u64,
    /// Oldest first: see `sort_backups`.
    #[n(2)]
    pub backups: Vec<Backup>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Backup {
    #[n(0)]
    pub id: BackupId,
    #[n(1)]
    pub name: String,
    /// When the snapshots were taken. It does not order the backups of one series.
    #[n(2)]
    pub unix_seconds: u64,
    #[n(3)]
    pub is_complete: bool,
    #[n(4)]
    pub volumes: Vec<VolumeBackup>,
    /// The restores that have started and not ended. They protect the backup from pruning.
    #[n(5)]
    pub restore_tokens: Vec<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct VolumeBackup {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub cluster_id: u64,
    #[n(2)]
    pub volume_id: u64,
    #[n(3)]
    pub size_bytes: u64,
    #[n(4)]
    pub snapshot: SnapshotIdentity,
    /// While the backup is incomplete, the objects of its base stay, even if that is pruned.
    #[n(5)]
    pub base: Option<Base>,
    /// Of the blocks that are not zero. Set at the completion.
    #[n(6)]
    pub data_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct SnapshotIdentity {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub snapshot_id: u64,
    #[n(2)]
    pub content_id: u64,
}

/// The earlier backup that an incremental one starts from.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Base {
    #[n(0)]
    pub backup_id: BackupId,
    #[n(1)]
    pub snapshot: SnapshotIdentity,
}

impl Metadata for Catalog {
    fn is_well_formed(&self) -> bool {
        self.backups.iter().all(|backup| backup.id.catalog_version <= self.version && !backup.volumes.is_empty())
    }
}

impl VolumeBackup {
    pub(crate) fn get_prefix(&self) -> VolumePrefix {
        VolumePrefix(format!("data/{:016x}-{:016x}", self.cluster_id, self.volume_id))
    }
}

/// The `cluster_id`, `volume_id` and name of each volume. A retention policy applies to each series separately.
pub(crate) type Series = BTreeSet<(u64, u64, String)>;

impl Backup {
    pub(crate) fn build_series(&self) -> Series {
        self.volumes.iter().map(|volume| (volume.cluster_id, volume.volume_id, volume.name.clone())).collect()
    }

    /// Of two backups of the same volumes, the one with the later content has the higher result.
    fn find_last_snapshot_id(&self) -> Option<u64> {
        self.volumes.iter().map(|volume| volume.snapshot.snapshot_id).max()
    }

    /// All volumes of a backup belong to one cluster.
    pub fn get_cluster_id(&self) -> u64 {
        self.volumes[0].cluster_id
    }

    pub fn list_volume_names(&self) -> Vec<&str> {
        self.volumes.iter().map(|volume| volume.name.as_str()).collect()
    }

    /// Compares IDs, in any order.
    pub(crate) fn has_volumes(&self, volumes: &[VolumeBackup]) -> bool {
        let has_volume = |other: &VolumeBackup| self.volumes.iter().any(|own| own.get_prefix() == other.get_prefix());
        self.volumes.len() == volumes.len() && volumes.iter().all(has_volume)
    }
}

impl Catalog {
    /// Sorts by time, and each series by its snapshots, because a clock can be wrong. The order in which concurrent commands
    /// have added their entries says nothing about their content.
    pub(super) fn sort_backups(&mut self) {
        self.backups.sort_by_key(|backup| backup.unix_seconds);
        let mut indexes_by_series = BTreeMap::<_, Vec<_>>::new();
        for (index, backup) in self.backups.iter().enumerate() {
            indexes_by_series.entry(backup.build_series()).or_default().push(index);
        }
        for indexes in indexes_by_series.into_values() {
            let mut backups = Vec::from_iter(indexes.iter().map(|index| self.backups[*index].clone()));
            backups.sort_by_key(Backup::find_last_snapshot_id);
            indexes.into_iter().zip(backups).for_each(|(index, backup)| self.backups[index] = backup);
        }
    }

    pub fn find_backup(&self, name: &str) -> Result<&Backup> {
        let backup = self.backups.iter().find(|backup| backup.name == name);
        backup.with_context(|| format!("backup {name:?} does not exist: see `tervol backup list`"))
    }

    pub fn find_complete_backup(&self, name: &str) -> Result<&Backup> {
        let backup = self.find_backup(name)?;
        ensure!(backup.is_complete, "backup {name:?} is incomplete: repeat `tervol backup create` to resume it");
        Ok(backup)
    }

    fn find_entry(&mut self, backup: &Backup) -> Result<&mut Backup> {
        let entry = self.backups.iter_mut().find(|entry| entry.id == backup.id);
        Ok(entry.ok_or_else(|| RemovedBackup { name: backup.name.clone() })?)
    }

    fn find_base(&self, volume: &VolumeBackup, snapshots: &[SnapshotIdentity]) -> Option<Base> {
        let bases = self.backups.iter().filter(|backup| backup.is_complete).filter_map(|backup| {
            let earlier = backup.volumes.iter().find(|earlier| earlier.get_prefix() == volume.get_prefix())?;
            (earlier.size_bytes <= volume.size_bytes && snapshots.contains(&earlier.snapshot))
                .then(|| Base { backup_id: backup.id, snapshot: earlier.snapshot.clone() })
        });
        bases.max_by_key(|base| base.snapshot.snapshot_id)
    }

    fn generate_name(&self, volume_name: &str, unix_seconds: u64) -> String {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(unix_seconds);
        let time = humantime::format_rfc3339_seconds(time).to_string().replace(['-', ':'], "");
        let name = format!("{volume_name}-{time}");
        if self.find_backup(&name).is_ok() { format!("{name}-{}", self.version) } else { name }
    }
}

impl Repository {
    /// Adds an incomplete backup. The base of each volume is its latest backup whose snapshot is in `base_snapshots`.
    pub fn start_backup(
        &self,
        name: Option<&str>,
        unix_seconds: u64,
        volumes: &[VolumeBackup],
        base_snapshots: &[SnapshotIdentity],
    ) -> Result<Backup> {
        self.update_catalog(|catalog| {
            let name = name.map_or_else(|| catalog.generate_name(&volumes[0].name, unix_seconds), str::to_owned);
            ensure!(catalog.find_backup(&name).is_err(), "backup {name:?} already exists");
            let add_base = |volume| VolumeBackup { base: catalog.find_base(volume, base_snapshots), ..volume.clone() };
            let backup = Backup {
                id: BackupId { catalog_version: catalog.version, nonce: rand::random() },
                name,
                unix_seconds,
                is_complete: false,
                volumes: volumes.iter().map(add_base).collect(),
                restore_tokens: Vec::new(),
            };
            catalog.backups.push(backup.clone());
            Ok(backup)
        })
    }

    /// Must follow [`Self::upload_volume`] for each volume, whose results are `data_bytes`. Drops the earlier incomplete
    /// backups of the same volumes.
    pub fn finish_backup(&self, backup: &Backup, data_bytes: &[u64]) -> Result<Backup> {
        assert_eq!(backup.volumes.len(), data_bytes.len());
        self.update_catalog(|catalog| {
            let is_superseded = |other: &Backup| {
                other.has_volumes(&backup.volumes) && other.find_last_snapshot_id() < backup.find_last_snapshot_id()
            };
            catalog.backups.retain(|other| other.is_complete || !is_superseded(other));
            let entry = catalog.find_entry(backup)?;
            entry.is_complete = true;
            entry.volumes.iter_mut().zip(data_bytes).for_each(|(volume, byte_count)| volume.data_bytes = *byte_count);
            Ok(entry.clone())
        })
    }

    /// Returns false if the backup is complete, or was removed before.
    pub(crate) fn remove_incomplete_backup(&self, id: BackupId) -> Result<bool> {
        self.update_catalog(|catalog| {
            Ok(catalog.backups.extract_if(.., |backup| !backup.is_complete && backup.id == id).count() > 0)
        })
    }

    /// Returns the same token whenever `backup` is restored to `destination`.
    pub fn derive_restore_token(&self, backup: &Backup, destination: &str) -> u64 {
        self.key.compute_hash(format!("restore {} {destination}", backup.id).as_bytes()) as u64
    }

    /// Starts or ends the protection of `backup` for the restore with `token`.
    pub fn set_restoring(&self, backup: &Backup, token: u64, is_restoring: bool) -> Result<()> {
        let update_tokens = || {
            self.update_catalog(|catalog| {
                let tokens = &mut catalog.find_entry(backup)?.restore_tokens;
                tokens.retain(|other| *other != token);
                tokens.extend(is_restoring.then_some(token));
                Ok(())
            })
        };
        match update_tokens() {
            Err(error) if matches!(error.downcast_ref(), Some(WriteRefusal::Full(_))) => {
                self.release_reserve_during(update_tokens)
            }
            result => result,
        }
    }
}
