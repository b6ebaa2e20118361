//! A list of backups. It alone decides which objects of its volumes are needed, and each change is one atomic update.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use minicbor::{Decode, Encode};

use crate::key::{BASE_VERSION, PARTITIONED_VERSION};
use crate::repository::error::{RemovedBackup, WriteRefusal};
use crate::repository::index::{BackupId, VolumePrefix};
use crate::repository::{Metadata, Repository};

/// Of a start whose name a concurrent backup of another partition takes too.
const MAX_NAME_ATTEMPT_COUNT: u64 = 20;
/// Precedes the ID in a qualified name. No backup's own name contains it.
pub(super) const ID_SEPARATOR: char = '@';

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Catalog {
    #[n(0)]
    pub repository_id: u32,
    #[n(1)]
    pub version: u64,
    /// Oldest first: see `sort_backups`.
    #[n(2)]
    pub backups: Vec<Backup>,
    /// `None` for the root catalog.
    #[n(3)]
    pub(crate) partition: Option<Partition>,
    /// Only in a root catalog, which then has no `backups`.
    #[n(4)]
    pub(crate) manifest: Option<Manifest>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub(crate) struct Partition {
    /// Names the partition's objects. The lowest of `volumes`.
    #[n(0)]
    pub key: VolumeKey,
    #[n(1)]
    pub volumes: BTreeSet<VolumeKey>,
    /// See `Catalog::get_id_version`.
    #[n(2)]
    pub id_offset: u64,
    /// The partition that this one is merged into. No later version follows.
    #[n(3)]
    pub successor: Option<VolumeKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(crate) struct Manifest {
    /// Of every partition. It exceeds all versions of format 1, so a paused prune of those deletes no later object.
    #[n(0)]
    pub first_version: u64,
    #[n(1)]
    pub is_migrating: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct VolumeKey {
    #[n(0)]
    pub cluster_id: u64,
    #[n(1)]
    pub volume_id: u64,
}

impl std::fmt::Display for VolumeKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:016x}-{:016x}", self.cluster_id, self.volume_id)
    }
}

impl VolumeKey {
    /// Accepts only the results of `to_string`.
    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let (cluster_id, volume_id) = name.split_once('-')?;
        let parse_id = |digits| u64::from_str_radix(digits, 16).ok();
        Some(Self { cluster_id: parse_id(cluster_id)?, volume_id: parse_id(volume_id)? })
            .filter(|key| key.to_string() == name)
    }

    pub(crate) fn format_prefix(self) -> VolumePrefix {
        VolumePrefix(format!("data/{self}"))
    }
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
        let is_partition_valid = |partition: &Partition| {
            partition.volumes.first() == Some(&partition.key)
                && partition.successor.is_none_or(|successor| successor < partition.key)
                && self.version.checked_add(partition.id_offset).is_some()
                && self.backups.iter().flat_map(Backup::list_keys).all(|key| partition.volumes.contains(&key))
        };
        self.partition.as_ref().is_none_or(is_partition_valid)
            && self.manifest.is_none_or(|manifest| manifest.first_version > 0 && self.partition.is_none())
            && (self.backups.iter())
                .all(|backup| backup.id.catalog_version <= self.get_id_version() && !backup.volumes.is_empty())
    }

    fn get_envelope_version(&self) -> u8 {
        if self.partition.is_some() || self.manifest.is_some() { PARTITIONED_VERSION } else { BASE_VERSION }
    }
}

impl VolumeBackup {
    pub fn get_key(&self) -> VolumeKey {
        VolumeKey { cluster_id: self.cluster_id, volume_id: self.volume_id }
    }

    pub(crate) fn get_prefix(&self) -> VolumePrefix {
        self.get_key().format_prefix()
    }
}

/// The `cluster_id`, `volume_id` and name of each volume. A retention policy applies to each series separately.
pub(crate) type Series = BTreeSet<(u64, u64, String)>;

impl Backup {
    /// Returns a name that no other backup has.
    pub(super) fn format_qualified_name(&self) -> String {
        format!("{}{ID_SEPARATOR}{}", self.name, self.id)
    }

    /// Accepts `self.name` and the result of `format_qualified_name`.
    pub(super) fn has_name(&self, name: &str) -> bool {
        name.strip_prefix(&self.name).is_some_and(|suffix| suffix.is_empty() || name == self.format_qualified_name())
    }

    pub(crate) fn build_series(&self) -> Series {
        self.volumes.iter().map(|volume| (volume.cluster_id, volume.volume_id, volume.name.clone())).collect()
    }

    /// Of two backups of the same volumes, the one with the later content has the higher result.
    pub(super) fn find_last_snapshot_id(&self) -> Option<u64> {
        self.volumes.iter().map(|volume| volume.snapshot.snapshot_id).max()
    }

    /// All volumes of a backup belong to one cluster.
    pub fn get_cluster_id(&self) -> u64 {
        self.volumes[0].cluster_id
    }

    pub fn list_keys(&self) -> Vec<VolumeKey> {
        self.volumes.iter().map(VolumeBackup::get_key).collect()
    }

    pub fn list_volume_names(&self) -> Vec<&str> {
        self.volumes.iter().map(|volume| volume.name.as_str()).collect()
    }

    /// Compares IDs, in any order.
    pub(crate) fn has_volumes(&self, volumes: &[VolumeBackup]) -> bool {
        let has_volume = |other: &VolumeBackup| self.volumes.iter().any(|own| own.get_key() == other.get_key());
        self.volumes.len() == volumes.len() && volumes.iter().all(has_volume)
    }
}

impl Catalog {
    /// Rises with each update of the catalog of a volume, also across a merge of partitions.
    pub(crate) fn get_id_version(&self) -> u64 {
        self.version + self.partition.as_ref().map_or(0, |partition| partition.id_offset)
    }

    /// Returns the argument of [`Repository::load_catalog`] that yields the latest state of this catalog.
    pub(crate) fn list_keys(&self) -> Vec<VolumeKey> {
        self.partition.iter().map(|partition| partition.key).collect()
    }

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

    fn find_entry(&mut self, backup: &Backup) -> Result<&mut Backup> {
        let entry = self.backups.iter_mut().find(|entry| entry.id == backup.id);
        Ok(entry.ok_or_else(|| RemovedBackup { name: backup.name.clone() })?)
    }

    fn find_base(&self, volume: &VolumeBackup, snapshots: &[SnapshotIdentity]) -> Option<Base> {
        let bases = self.backups.iter().filter(|backup| backup.is_complete).filter_map(|backup| {
            let earlier = backup.volumes.iter().find(|earlier| earlier.get_key() == volume.get_key())?;
            (earlier.size_bytes <= volume.size_bytes && snapshots.contains(&earlier.snapshot))
                .then(|| Base { backup_id: backup.id, snapshot: earlier.snapshot.clone() })
        });
        bases.max_by_key(|base| base.snapshot.snapshot_id)
    }
}

fn format_default_name(volume_name: &str, unix_seconds: u64) -> String {
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(unix_seconds);
    format!("{volume_name}-{}", humantime::format_rfc3339_seconds(time).to_string().replace(['-', ':'], ""))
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
        for attempt in 1..=MAX_NAME_ATTEMPT_COUNT {
            let backup = self.add_backup(name, unix_seconds, volumes, base_snapshots)?;
            // If the entry cannot be removed, another command has finished or superseded it.
            if self.claim_name(&backup)? || !self.remove_incomplete_backup(&backup)? {
                return Ok(backup);
            }
            std::thread::sleep(std::time::Duration::from_millis(rand::random_range(0..20 * attempt)));
        }
        bail!("other commands have taken the backup's name during each of {MAX_NAME_ATTEMPT_COUNT} attempts")
    }

    fn add_backup(
        &self,
        name: Option<&str>,
        unix_seconds: u64,
        volumes: &[VolumeBackup],
        base_snapshots: &[SnapshotIdentity],
    ) -> Result<Backup> {
        self.update_catalog(&Vec::from_iter(volumes.iter().map(VolumeBackup::get_key)), |catalog| {
            let is_taken = |name: &str| {
                let is_listed = catalog.backups.iter().any(|backup| backup.name == name);
                anyhow::Ok(is_listed || catalog.partition.is_some() && self.find_backup(name, None)?.is_some())
            };
            let mut unique_name =
                name.map_or_else(|| format_default_name(&volumes[0].name, unix_seconds), str::to_owned);
            let (stem, mut suffix) = (unique_name.clone(), catalog.version);
            while is_taken(&unique_name)? {
                ensure!(name.is_none(), "backup {unique_name:?} already exists");
                (unique_name, suffix) = (format!("{stem}-{suffix}"), suffix + 1);
            }
            let add_base = |volume| VolumeBackup { base: catalog.find_base(volume, base_snapshots), ..volume.clone() };
            let backup = Backup {
                id: BackupId { catalog_version: catalog.get_id_version(), nonce: rand::random() },
                name: unique_name,
                unix_seconds,
                is_complete: false,
                volumes: volumes.iter().map(add_base).collect(),
                restore_tokens: Vec::new(),
            };
            if catalog.partition.is_some() {
                self.store_backup_entry(&backup)?;
            }
            catalog.backups.push(backup.clone());
            Ok(backup)
        })
    }

    /// Must follow [`Self::upload_volume`] for each volume, whose results are `data_bytes`. Drops the earlier incomplete
    /// backups of the same volumes.
    pub fn finish_backup(&self, backup: &Backup, data_bytes: &[u64]) -> Result<Backup> {
        assert_eq!(backup.volumes.len(), data_bytes.len());
        // The command that has started the backup may have ended before its own claim.
        if !self.claim_name(backup)? && self.remove_incomplete_backup(backup)? {
            bail!(RemovedBackup { name: backup.name.clone() });
        }
        self.update_catalog(&backup.list_keys(), |catalog| {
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
    pub(crate) fn remove_incomplete_backup(&self, backup: &Backup) -> Result<bool> {
        self.update_catalog(&backup.list_keys(), |catalog| {
            Ok(catalog.backups.extract_if(.., |entry| !entry.is_complete && entry.id == backup.id).count() > 0)
        })
    }

    /// Returns the same token whenever `backup` is restored to `destination`.
    pub fn derive_restore_token(&self, backup: &Backup, destination: &str) -> u64 {
        self.key.compute_hash(format!("restore {} {destination}", backup.id).as_bytes()) as u64
    }

    /// Starts or ends the protection of `backup` for the restore with `token`.
    pub fn set_restoring(&self, backup: &Backup, token: u64, is_restoring: bool) -> Result<()> {
        let update_tokens = || {
            self.update_catalog(&backup.list_keys(), |catalog| {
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
