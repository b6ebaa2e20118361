//! The index from the names of backups and volumes to partitions, in format 2. It consists of empty objects.
//!
//! An entry only says where to look: the partition decides whether the backup exists. A backup's entry is written before
//! its partition lists it, and contains its ID, so it can be deleted once the partition has the ID's version and not the backup.
//! A merged volume has an entry that names a successor of its partition, which likewise decides whether the merge has happened.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use object_store::path::Path;

use crate::repository::catalog::{Backup, Catalog, ID_SEPARATOR, VolumeKey};
use crate::repository::index::BackupId;
use crate::repository::partitions::CatalogSet;
use crate::repository::{Repository, block_on, flatten_error};
use crate::workers::run_store_workers;

/// In a repository with more partitions, a name without an entry is an error unless `enable_catalog_scan` was called.
const MAX_SCANNED_PARTITION_COUNT: usize = 100;

/// Is stored as `names/PREFIX/HASH.VOLUME_KEY`, with `.BACKUP_ID` for the name of a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NameEntry {
    /// Keyed, so that the store learns no name.
    name_hash: u128,
    key: VolumeKey,
    backup_id: Option<BackupId>,
}

/// A directory can only be listed whole, so the entries are spread over 65,536 of them.
fn format_directory(name_hash: u128) -> String {
    format!("names/{:04x}", name_hash >> 112)
}

impl NameEntry {
    pub(crate) fn format_file_name(&self) -> String {
        let suffix = self.backup_id.map(|id| format!(".{id}")).unwrap_or_default();
        format!("{:032x}.{}{suffix}", self.name_hash, self.key)
    }

    fn format_name(&self) -> String {
        format!("{}/{}", format_directory(self.name_hash), self.format_file_name())
    }

    /// Accepts only the results of `format_file_name`.
    pub(crate) fn parse_file_name(file_name: &str) -> Option<Self> {
        let mut parts = file_name.split('.');
        let entry = Self {
            name_hash: u128::from_str_radix(parts.next()?, 16).ok()?,
            key: VolumeKey::parse_name(parts.next()?)?,
            backup_id: parts.next().and_then(BackupId::parse_name),
        };
        (entry.format_file_name() == file_name).then_some(entry)
    }
}

impl Repository {
    fn hash_backup_name(&self, name: &str) -> u128 {
        self.key.compute_hash(format!("backup name {name}").as_bytes())
    }

    fn hash_volume_name(&self, name: &str) -> u128 {
        self.key.compute_hash(format!("volume name {name}").as_bytes())
    }

    fn hash_merged_key(&self, key: VolumeKey) -> u128 {
        self.key.compute_hash(format!("merged volume {key}").as_bytes())
    }

    fn build_backup_entry(&self, backup: &Backup) -> NameEntry {
        let key = backup.volumes[0].get_key();
        NameEntry { name_hash: self.hash_backup_name(&backup.name), key, backup_id: Some(backup.id) }
    }

    /// Returns the entries of `backups` and of their volumes.
    fn build_name_entries<'a>(&self, backups: impl IntoIterator<Item = &'a Backup>) -> BTreeSet<NameEntry> {
        let mut entries = BTreeSet::new();
        for backup in backups {
            entries.insert(self.build_backup_entry(backup));
            entries.extend(backup.volumes.iter().map(|volume| NameEntry {
                name_hash: self.hash_volume_name(&volume.name),
                key: volume.get_key(),
                backup_id: None,
            }));
        }
        entries
    }

    fn list_name_entries(&self, name_hash: u128) -> Result<BTreeSet<NameEntry>> {
        let objects = self.list_children(&format_directory(name_hash))?.objects;
        let entries = objects.iter().filter_map(|object| NameEntry::parse_file_name(object.location.filename()?));
        Ok(entries.filter(|entry| entry.name_hash == name_hash).collect())
    }

    pub(super) fn list_all_name_entries(&self) -> Result<BTreeSet<NameEntry>> {
        let entries = self
            .store
            .list(Some(&"names".into()))
            .try_filter_map(async |object| Ok(object.location.filename().and_then(NameEntry::parse_file_name)));
        block_on(entries.try_collect()).map_err(flatten_error).context("cannot list prefix=names")
    }

    /// Writes the entries of `backups` and of their volumes, except `stored_entries`.
    pub(super) fn store_name_entries<'a>(
        &self,
        backups: impl IntoIterator<Item = &'a Backup>,
        stored_entries: &BTreeSet<NameEntry>,
    ) -> Result<()> {
        self.store_entries(self.build_name_entries(backups).difference(stored_entries))
    }

    /// Must precede the version that lists `backup`, so that a kill leaves no backup that the index lacks.
    pub(super) fn store_backup_entry(&self, backup: &Backup) -> Result<()> {
        self.put_object(&self.build_backup_entry(backup).format_name(), Vec::new())
    }

    fn store_entries<'a>(&self, entries: impl Iterator<Item = &'a NameEntry> + Send) -> Result<()> {
        run_store_workers(entries, |entry| self.put_object(&entry.format_name(), Vec::new()))
    }

    /// Writes an entry for each volume of `catalogs` that is merged into another partition, except `stored_entries`.
    pub(super) fn store_merge_entries<'a>(
        &self,
        catalogs: impl IntoIterator<Item = &'a Catalog>,
        stored_entries: &BTreeSet<NameEntry>,
    ) -> Result<()> {
        let mut entries = BTreeSet::new();
        for partition in catalogs.into_iter().flat_map(|catalog| &catalog.partition) {
            let key = partition.successor.unwrap_or(partition.key);
            let name_hashes =
                partition.volumes.iter().filter(|other| **other != key).map(|key| self.hash_merged_key(*key));
            entries.extend(name_hashes.map(|name_hash| NameEntry { name_hash, key, backup_id: None }));
        }
        self.store_entries(entries.difference(stored_entries))
    }

    /// Returns the partitions that the volume `key` may have been merged into. Each is lower than `key`.
    pub(super) fn list_successor_keys(&self, key: VolumeKey) -> Result<Vec<VolumeKey>> {
        let keys = self.list_name_entries(self.hash_merged_key(key))?.into_iter().map(|entry| entry.key);
        Ok(keys.filter(|successor_key| *successor_key < key).collect())
    }

    pub(super) fn delete_name_entries(&self, backups: &[Backup]) -> Result<()> {
        self.delete_objects(backups.iter().map(|backup| self.build_backup_entry(backup).format_name().into()).collect())
    }

    /// Adds missing entries, and deletes those of removed backups. `stored_entries` must be listed before `set`, which
    /// has all catalogs, is loaded.
    pub(super) fn repair_name_entries(&self, stored_entries: &BTreeSet<NameEntry>, set: &CatalogSet) -> Result<()> {
        let listed_ids = BTreeSet::from_iter(set.iter_backups().map(|backup| backup.id));
        let mut id_versions = BTreeMap::new();
        for catalog in &set.catalogs {
            let keys = catalog.partition.iter().flat_map(|partition| &partition.volumes);
            id_versions.extend(keys.map(|key| (*key, catalog.get_id_version())));
        }
        let is_stale = |entry: &&NameEntry| {
            entry.backup_id.is_some_and(|id| {
                !listed_ids.contains(&id) && id_versions.get(&entry.key).is_some_and(|last| *last >= id.catalog_version)
            })
        };
        let stale_entries = stored_entries.iter().filter(is_stale).filter(|_| set.damage.is_none());
        self.delete_objects(stale_entries.map(|entry| Path::from(entry.format_name())).collect())?;
        self.store_merge_entries(&set.catalogs, stored_entries)?;
        self.store_name_entries(set.iter_backups().filter(|backup| backup.is_complete), stored_entries)
    }

    /// Returns the catalogs of `keys`, and of all volumes that have had a backup under one of `names`. With `cluster_id`,
    /// it may omit those of other clusters.
    pub fn load_volume_catalogs(
        &self,
        names: &[String],
        cluster_id: Option<u64>,
        keys: impl IntoIterator<Item = VolumeKey>,
    ) -> Result<CatalogSet> {
        self.load_checked_catalogs(|| {
            let mut keys = BTreeSet::from_iter(keys);
            for name in names {
                let named_keys =
                    self.list_name_entries(self.hash_volume_name(name))?.into_iter().map(|entry| entry.key);
                keys.extend(named_keys.filter(|key| cluster_id.is_none_or(|id| id == key.cluster_id)));
            }
            Ok(keys)
        })
    }

    /// Returns the catalogs that the entries of the backup name `name` point to, except the entry of `excluded_id`.
    fn load_indexed_catalogs(&self, name: &str, excluded_id: Option<BackupId>) -> Result<CatalogSet> {
        let set = self.load_catalogs(|| {
            let entries = self.list_name_entries(self.hash_backup_name(name))?.into_iter();
            Ok(entries.filter(|entry| entry.backup_id != excluded_id).map(|entry| entry.key).collect())
        })?;
        set.require_intact()
    }

    /// Returns a backup called `name` whose ID is not `excluded_id`. Misses one without an entry.
    pub(crate) fn find_backup(&self, name: &str, excluded_id: Option<BackupId>) -> Result<Option<Backup>> {
        let set = self.load_indexed_catalogs(name, excluded_id)?;
        let backups = set.iter_backups().filter(|backup| backup.name == name && Some(backup.id) != excluded_id);
        // An incomplete backup can have the name of another one until its `claim_name`.
        Ok(backups.max_by_key(|backup| backup.is_complete).cloned())
    }

    /// Lets the search for a name without an entry read all catalogs, at any number of them.
    pub fn enable_catalog_scan(self) -> Self {
        Self { is_scan_enabled: true, ..self }
    }

    /// Returns whether a search may read all catalogs. The time of this call has a bound.
    fn can_scan_catalogs(&self) -> Result<bool> {
        if self.is_scan_enabled || self.partitioning.get().is_none() {
            return Ok(true);
        }
        let count_partitions = async {
            let (mut objects, mut keys) = (self.store.list(Some(&"volumes".into())), BTreeSet::new());
            while keys.len() <= MAX_SCANNED_PARTITION_COUNT
                && let Some(object) = objects.try_next().await?
            {
                keys.extend(object.location.parts().nth(1).and_then(|part| VolumeKey::parse_name(part.as_ref())));
            }
            Ok(keys.len())
        };
        let partition_count =
            block_on(count_partitions).map_err(flatten_error).context("cannot list prefix=volumes")?;
        Ok(partition_count <= MAX_SCANNED_PARTITION_COUNT)
    }

    /// Returns at least one backup that `Backup::has_name` accepts. Reads all catalogs with `requires_scan`, or if the
    /// index has none and `can_scan_catalogs` allows that.
    fn list_named_backups(&self, name: &str, requires_scan: bool) -> Result<Vec<Backup>> {
        let select_backups =
            |set: &CatalogSet| Vec::from_iter(set.iter_backups().filter(|backup| backup.has_name(name)).cloned());
        let plain_name = name.split_once(ID_SEPARATOR).map_or(name, |(plain_name, _)| plain_name);
        let backups = select_backups(&self.load_indexed_catalogs(plain_name, None)?);
        if !requires_scan && (!backups.is_empty() || !self.can_scan_catalogs()?) {
            ensure!(
                !backups.is_empty(),
                "the index of names has no backup {name:?}: see `tervol backup list --volumes VOLUME`. If the index has \
                 lost objects, pass --scan-catalogs, which reads every catalog"
            );
            return Ok(backups);
        }
        let set = self.load_all_catalogs()?;
        match (select_backups(&set), set.damage) {
            (backups, _) if !backups.is_empty() => Ok(backups),
            (_, Some(error)) => Err(error.context(format!("no readable catalog lists backup {name:?}"))),
            (_, None) => bail!("backup {name:?} does not exist: see `tervol backup list`"),
        }
    }

    /// Returns the backup that `name` selects, and a complete one rather than an incomplete one.
    pub fn get_backup(&self, name: &str) -> Result<Backup> {
        let mut backups = self.list_named_backups(name, false)?;
        if backups.iter().any(|backup| backup.is_complete) {
            backups.retain(|backup| backup.is_complete);
        }
        require_one_backup(name, backups)
    }

    /// Like `get_backup`, but prefers none. A plain `name` may mean a backup that has lost its entry, so it causes a scan where
    /// `can_scan_catalogs` allows that. Elsewhere it selects no complete backup with `is_forced`, which suggests an incomplete one.
    pub(super) fn get_backup_for_removal(&self, name: &str, is_forced: bool) -> Result<Backup> {
        let is_plain_name = !name.contains(ID_SEPARATOR);
        let is_scanned = is_plain_name && self.can_scan_catalogs()?;
        let backup = require_one_backup(name, self.list_named_backups(name, is_scanned)?)?;
        ensure!(
            !(is_plain_name && is_forced) || is_scanned || !backup.is_complete,
            "the index of names leads to the complete backup {}, but may lack an incomplete one called {name:?}: pass \
             that qualified name to remove it, or --scan-catalogs, which reads every catalog",
            backup.format_qualified_name()
        );
        Ok(backup)
    }

    pub fn get_complete_backup(&self, name: &str) -> Result<Backup> {
        let backup = self.get_backup(name)?;
        ensure!(backup.is_complete, "backup {name:?} is incomplete: repeat `tervol backup create` to resume it");
        Ok(backup)
    }

    /// Returns false if another backup has the name of the listed `backup`. Each command writes its entry before it reads the
    /// others, so this returns true for at most one of two backups. In format 1, the catalog ensures that.
    pub(super) fn claim_name(&self, backup: &Backup) -> Result<bool> {
        if self.partitioning.get().is_none() {
            return Ok(true);
        }
        self.store_name_entries([backup], &BTreeSet::new())?;
        Ok(self.find_backup(&backup.name, Some(backup.id))?.is_none())
    }
}

/// Two complete backups can have one name if the first had lost its entry when the second was created.
fn require_one_backup(name: &str, backups: Vec<Backup>) -> Result<Backup> {
    let describe_backup = |backup: &Backup| {
        let state = if backup.is_complete { "complete" } else { "incomplete" };
        let (volumes, cluster_id) = (backup.list_volume_names(), backup.get_cluster_id());
        format!("{} ({state}, volumes={volumes:?}, cluster_id={cluster_id})", backup.format_qualified_name())
    };
    match <[Backup; 1]>::try_from(backups) {
        Ok([backup]) => Ok(backup),
        Err(backups) => {
            let descriptions = Vec::from_iter(backups.iter().map(describe_backup));
            bail!("several backups are called {name:?}: pass {}", descriptions.join(" or "))
        }
    }
}
