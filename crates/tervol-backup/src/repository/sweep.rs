//! Deletes the objects that a catalog does not need.
//!
//! A backup refers only to its own objects and to those of a base that the catalog listed at its start. An object that one
//! version of the catalog does not need is therefore never needed again, unless a later backup has created it. So the
//! deletion needs no lock, and may be paused for any time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use indicatif::ProgressBar;
use object_store::ObjectMeta;

use crate::repository::Repository;
use crate::repository::catalog::{Catalog, VolumeKey};
use crate::repository::error::is_object_failure;
use crate::repository::index::{BackupId, Index, Root, VolumePrefix, WINDOW_BYTES};
use crate::workers::run_store_workers;

impl Repository {
    /// `catalog` may be outdated. Covers the volumes of a partition, and in format 1 `selected_keys`, or else all volumes.
    /// Returns the fields `deleted_bytes` and `damage` of a [`crate::PruneSummary`].
    pub fn delete_garbage(
        &self,
        catalog: &Catalog,
        selected_keys: Option<&BTreeSet<VolumeKey>>,
        bar: &ProgressBar,
    ) -> Result<(u64, Option<anyhow::Error>)> {
        let keys = catalog.partition.as_ref().map(|partition| &partition.volumes).or(selected_keys);
        let mut root_ids = collect_root_ids(catalog);
        let sweep = Sweep { repository: self, catalog, deleted_bytes: 0.into(), damage: Mutex::default() };
        for key in keys.cloned().map_or_else(|| self.list_volume_keys("data"), Ok)? {
            let prefix = key.format_prefix();
            sweep.record_damage(sweep.sweep_volume(&prefix, &root_ids.remove(&prefix).unwrap_or_default(), bar))?;
        }
        self.delete_old_versions(catalog)?;
        let damage = sweep.damage.into_inner().expect("no worker panicked");
        // Otherwise a concurrent prune may have deleted the object.
        let is_damage_certain = damage.is_some() && self.load_catalog(&catalog.list_keys())?.backups == catalog.backups;
        Ok((sweep.deleted_bytes.into_inner(), damage.filter(|_| is_damage_certain)))
    }
}

/// Returns the backups whose roots `catalog` needs.
pub(super) fn collect_root_ids(catalog: &Catalog) -> BTreeMap<VolumePrefix, BTreeSet<BackupId>> {
    let mut root_ids = BTreeMap::<_, BTreeSet<_>>::new();
    for backup in &catalog.backups {
        for volume in &backup.volumes {
            let base_id = volume.base.as_ref().map(|base| base.backup_id);
            let root_id = if backup.is_complete { Some(backup.id) } else { base_id };
            root_ids.entry(volume.get_prefix()).or_default().extend(root_id);
        }
    }
    root_ids
}

struct Sweep<'a> {
    repository: &'a Repository,
    catalog: &'a Catalog,
    deleted_bytes: AtomicU64,
    damage: Mutex<Option<anyhow::Error>>,
}

impl Sweep<'_> {
    fn record_damage(&self, result: Result<()>) -> Result<()> {
        match result {
            Err(error) if is_object_failure(&error) => *self.damage.lock().expect("no worker panicked") = Some(error),
            result => result?,
        }
        Ok(())
    }

    fn sweep_volume(&self, prefix: &VolumePrefix, root_ids: &BTreeSet<BackupId>, bar: &ProgressBar) -> Result<()> {
        let root_names: BTreeSet<_> = root_ids.iter().map(|id| prefix.format_root_name(*id)).collect();
        let mut creator_ids = BTreeMap::<u32, BTreeSet<_>>::new();
        for name in &root_names {
            for entry in self.repository.read_metadata::<Root>(name)?.windows {
                creator_ids.entry(entry.window).or_default().insert(entry.creator_id);
            }
        }
        let children = self.repository.list_children(&prefix.0)?;
        let windows = children.common_prefixes.iter().filter_map(|path| path.filename()?.parse::<u32>().ok());
        bar.inc_length(windows.clone().count() as u64 * WINDOW_BYTES);
        run_store_workers(windows, |window| {
            let result = self.sweep_window(prefix, window, creator_ids.get(&window).unwrap_or(&BTreeSet::new()));
            bar.inc(WINDOW_BYTES);
            self.record_damage(result)
        })?;
        self.delete_unneeded(&prefix.0, children.objects, &root_names)
    }

    fn sweep_window(&self, prefix: &VolumePrefix, window: u32, creator_ids: &BTreeSet<BackupId>) -> Result<()> {
        let mut needed_names = BTreeSet::new();
        for name in creator_ids.iter().map(|id| prefix.format_index_name(window, *id)) {
            let index: Index = self.repository.read_metadata(&name)?;
            needed_names
                .extend(index.packs.iter().map(|pack| prefix.format_pack_name(&self.repository.key, window, pack)));
            needed_names.insert(name);
        }
        let prefix = prefix.format_window_prefix(window);
        self.delete_unneeded(&prefix, self.repository.list_children(&prefix)?.objects, &needed_names)
    }

    /// Returns false for a file that no backup has created.
    fn has_creator_ended(&self, file_name: &str) -> bool {
        BackupId::from_object_name(file_name).is_some_and(|id| {
            id.catalog_version <= self.catalog.get_id_version()
                && self.catalog.backups.iter().all(|backup| backup.is_complete || backup.id != id)
        })
    }

    fn delete_unneeded(
        &self,
        prefix: &str,
        mut objects: Vec<ObjectMeta>,
        needed_names: &BTreeSet<String>,
    ) -> Result<()> {
        objects.retain(|ObjectMeta { location, .. }| {
            !needed_names.contains(location.as_ref())
                && location.filename().is_some_and(|name| self.has_creator_ended(name))
        });
        self.deleted_bytes.fetch_add(objects.iter().map(|object| object.size).sum(), Ordering::Relaxed);
        self.repository.delete_objects(objects.into_iter().map(|object| object.location).collect())?;
        // A killed process leaves its partial files as `NAME#N`, which `object_store` neither lists nor deletes.
        let entries = self.repository.directory.iter().flat_map(|directory| directory.join_path(prefix).read_dir());
        for entry in entries.flatten().flatten() {
            if entry.file_name().to_str().is_some_and(|name| name.contains('#') && self.has_creator_ended(name)) {
                _ = std::fs::remove_file(entry.path());
            }
        }
        Ok(())
    }
}
