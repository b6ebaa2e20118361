//! Removes backups from the catalog, and then deletes the objects that it does not need.
//!
//! A backup refers only to its own objects and to those of a base that the catalog listed at its start. An object that one
//! version of the catalog does not need is therefore never needed again, unless a later backup has created it. So the
//! deletion needs no lock, and may be paused for any time.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use object_store::ObjectMeta;

use crate::repository::Repository;
use crate::repository::catalog::{Backup, Catalog, VolumeBackup};
use crate::repository::error::{WriteRefusal, is_object_failure};
use crate::repository::index::{BackupId, Index, Root, VolumePrefix, WINDOW_BYTES};
use crate::repository::retention::RetentionPolicy;
use crate::workers::run_store_workers;

const MAX_FULL_RETRY_COUNT: u32 = 5;
const FULL_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct PruneRequest {
    pub policy: RetentionPolicy,
    /// If not empty, `policy` applies only to the backups of exactly these volumes.
    pub volume_names: Vec<String>,
    /// If set, `policy` applies only to this cluster's backups. Required if `volume_names` occur in several clusters.
    pub cluster_id: Option<u64>,
    /// Removed regardless of `policy`, which does not count them.
    pub backup_names: Vec<String>,
    /// Lets `backup_names` include backups that are incomplete or are being restored.
    pub is_forced: bool,
    pub is_dry_run: bool,
}

#[derive(Debug, Default)]
pub struct PruneSummary {
    pub removed_names: Vec<String>,
    /// Expired, but kept for a restore.
    pub restoring_names: Vec<String>,
    pub remaining_count: usize,
    pub deleted_bytes: u64,
    /// A damaged or unreadable root or index. The objects that it may refer to were kept.
    pub damage: Option<anyhow::Error>,
}

type Predicate<'a> = dyn FnMut(&Backup) -> Result<bool> + 'a;

impl PruneRequest {
    /// Returns the backups that `policy` applies to.
    fn select_backups<'a>(&self, catalog: &'a Catalog) -> Result<Vec<&'a Backup>> {
        let volume_names = BTreeSet::from_iter(self.volume_names.iter().map(String::as_str));
        let mut backups = Vec::from_iter(&catalog.backups);
        if let Some(cluster_id) = self.cluster_id {
            backups.retain(|backup| backup.get_cluster_id() == cluster_id);
            ensure!(!backups.is_empty(), "no backup has cluster_id={cluster_id}");
        }
        if !volume_names.is_empty() {
            backups.retain(|backup| BTreeSet::from_iter(backup.list_volume_names()) == volume_names);
            ensure!(!backups.is_empty(), "no backup has exactly the volumes {volume_names:?}");
            let cluster_ids = BTreeSet::from_iter(backups.iter().map(|backup| backup.get_cluster_id()));
            ensure!(
                cluster_ids.len() == 1,
                "the clusters {cluster_ids:?} all have backups of the volumes {volume_names:?}: pass --cluster local, or \
                 --cluster ID"
            );
        }
        Ok(backups)
    }

    /// A backup for which `is_restorable` returns false neither expires nor displaces another one. That is called only for
    /// the backups that are kept in place of expired ones.
    fn list_expired_ids(&self, catalog: &Catalog, is_restorable: &mut Predicate) -> Result<BTreeSet<BackupId>> {
        let mut backups = self.select_backups(catalog)?;
        backups.retain(|backup| backup.is_complete && !self.backup_names.contains(&backup.name));
        loop {
            let expired_ids = self.policy.list_expired(backups.iter().copied());
            let (expired, kept): (Vec<&Backup>, _) =
                backups.iter().partition(|backup| expired_ids.contains(&backup.id));
            let pruned_series = BTreeSet::from_iter(expired.into_iter().map(Backup::build_series));
            let backup_count = backups.len();
            for backup in kept.into_iter().filter(|backup| pruned_series.contains(&backup.build_series())) {
                if !is_restorable(backup)? {
                    backups.retain(|other| other.id != backup.id);
                }
            }
            if backups.len() == backup_count {
                return Ok(expired_ids);
            }
        }
    }

    fn remove_backups(&self, catalog: &mut Catalog, is_restorable: &mut Predicate) -> Result<PruneSummary> {
        let expired_ids = self.list_expired_ids(catalog, is_restorable)?;
        for name in &self.backup_names {
            let backup = catalog.find_backup(name)?;
            ensure!(
                self.is_forced || backup.is_complete && backup.restore_tokens.is_empty(),
                "backup {name:?} is being created or restored: pass --force if that command will not be resumed"
            );
        }
        let mut summary = PruneSummary::default();
        catalog.backups.retain(|backup| {
            let is_expired = expired_ids.contains(&backup.id);
            let is_removed = self.backup_names.contains(&backup.name) || is_expired && backup.restore_tokens.is_empty();
            if is_removed {
                summary.removed_names.push(backup.name.clone());
            } else if is_expired {
                summary.restoring_names.push(backup.name.clone());
            }
            !is_removed
        });
        Ok(PruneSummary { remaining_count: catalog.backups.len(), ..summary })
    }

    /// Like `remove_backups`, but also removes `emptied_ids`, whose objects are deleted. A restore that has started since
    /// cannot protect them.
    fn remove_with_emptied(
        &self,
        catalog: &mut Catalog,
        emptied_ids: &BTreeSet<BackupId>,
        is_restorable: &mut Predicate,
    ) -> Result<PruneSummary> {
        let emptied_backups = catalog.backups.iter().filter(|backup| emptied_ids.contains(&backup.id));
        let emptied_names = Vec::from_iter(emptied_backups.map(|backup| backup.name.clone()));
        for backup in catalog.backups.iter_mut().filter(|backup| emptied_ids.contains(&backup.id)) {
            backup.restore_tokens.clear();
        }
        let backup_names = [self.backup_names.clone(), emptied_names].concat();
        Self { backup_names, ..self.clone() }.remove_backups(catalog, is_restorable)
    }
}

impl Repository {
    pub fn prune_backups(&self, request: &PruneRequest, bar: &ProgressBar) -> Result<PruneSummary> {
        let mut results = BTreeMap::new();
        let mut is_restorable = |backup: &Backup| match results.entry(backup.id) {
            Entry::Occupied(entry) => Ok(*entry.get()),
            Entry::Vacant(entry) => Ok(*entry.insert(self.has_all_objects(backup)?)),
        };
        // This also fills `results`, which keeps the update of the catalog short.
        let plan = request.remove_backups(&mut self.load_catalog()?, &mut is_restorable)?;
        if request.is_dry_run {
            return Ok(plan);
        }
        self.release_reserve_during(|| {
            let (mut retry_count, mut early_bytes, mut emptied_ids) = (0, 0, BTreeSet::new());
            let (summary, catalog) = loop {
                match self.update_catalog(|catalog| {
                    Ok((request.remove_with_emptied(catalog, &emptied_ids, &mut is_restorable)?, catalog.clone()))
                }) {
                    Err(error)
                        if matches!(error.downcast_ref(), Some(WriteRefusal::Full(_)))
                            && retry_count < MAX_FULL_RETRY_COUNT =>
                    {
                        early_bytes += self.delete_before_removal(request, &mut emptied_ids, &mut is_restorable)?;
                        // MinIO frees space in the background, and caches the free space.
                        std::thread::sleep(retry_count * FULL_RETRY_INTERVAL);
                        retry_count += 1;
                    }
                    result => break result?,
                }
            };
            let (deleted_bytes, damage) = self.delete_garbage(&catalog, bar).with_context(|| {
                format!(
                    "backups={:?} were removed, but some of their objects remain: prune again",
                    summary.removed_names
                )
            })?;
            Ok(PruneSummary { deleted_bytes: early_bytes + deleted_bytes, damage, ..summary })
        })
    }

    /// For a store that is too full for a new catalog: deletes the objects of the backups that `request` removes while the
    /// catalog still lists them. Omits the latest complete one of each volume, which a new backup may take as its base.
    /// Adds the others to `emptied_ids`.
    fn delete_before_removal(
        &self,
        request: &PruneRequest,
        emptied_ids: &mut BTreeSet<BackupId>,
        is_restorable: &mut Predicate,
    ) -> Result<u64> {
        let listed = self.load_catalog()?;
        let mut catalog = listed.clone();
        let removed_names = request.remove_with_emptied(&mut catalog, emptied_ids, is_restorable)?.removed_names;
        let has_successor = |volume: &VolumeBackup| {
            let volumes = listed.backups.iter().filter(|backup| backup.is_complete).flat_map(|backup| &backup.volumes);
            let mut later_volumes = volumes.filter(|other| other.snapshot.snapshot_id > volume.snapshot.snapshot_id);
            later_volumes.any(|other| other.get_prefix() == volume.get_prefix())
        };
        let removed_backups = listed.backups.iter().filter(|backup| removed_names.contains(&backup.name));
        catalog.backups.extend(
            removed_backups.filter(|backup| backup.is_complete && !backup.volumes.iter().all(has_successor)).cloned(),
        );
        let is_emptied = |backup: &&Backup, catalog: &Catalog| catalog.backups.iter().all(|kept| kept.id != backup.id);
        let is_forced = |backup: &Backup| request.is_forced && request.backup_names.contains(&backup.name);
        let mut protectable = Vec::from_iter(listed.backups.iter().filter(|backup| is_emptied(backup, &catalog)));
        protectable.retain(|backup| backup.is_complete && !is_forced(backup) && !emptied_ids.contains(&backup.id));
        let restoring_backups = self.delete_roots_unless_restoring(&protectable, &catalog)?;
        catalog.backups.extend(restoring_backups);
        emptied_ids.extend(listed.backups.iter().filter(|backup| is_emptied(backup, &catalog)).map(|backup| backup.id));
        Ok(self.delete_garbage(&catalog, &ProgressBar::hidden())?.0)
    }

    /// A restore records its protection and then reads a root, and this function deletes the roots and then reads the
    /// protections. So either the restore is refused at its start, or its backup gets its roots back, and is returned.
    fn delete_roots_unless_restoring(&self, backups: &[&Backup], remaining: &Catalog) -> Result<Vec<Backup>> {
        let needed_ids = collect_root_ids(remaining);
        let mut roots = Vec::new();
        for (id, volume) in backups.iter().flat_map(|backup| backup.volumes.iter().map(|volume| (backup.id, volume))) {
            let prefix = volume.get_prefix();
            if needed_ids.get(&prefix).is_none_or(|ids| !ids.contains(&id)) {
                let name = prefix.format_root_name(id);
                match self.read_metadata::<Root>(&name) {
                    Err(error) if is_object_failure(&error) => {}
                    result => roots.push((id, name, result?)),
                }
            }
        }
        self.delete_objects(roots.iter().map(|(_, name, _)| name.as_str().into()).collect())?;
        let mut restoring = self.load_catalog()?.backups;
        restoring
            .retain(|entry| !entry.restore_tokens.is_empty() && backups.iter().any(|backup| backup.id == entry.id));
        for (_, name, root) in roots.into_iter().filter(|(id, ..)| restoring.iter().any(|backup| backup.id == *id)) {
            self.create_metadata(&name, root)?;
        }
        Ok(restoring)
    }

    /// `catalog` may be outdated. Returns the fields `deleted_bytes` and `damage` of a [`PruneSummary`].
    pub fn delete_garbage(&self, catalog: &Catalog, bar: &ProgressBar) -> Result<(u64, Option<anyhow::Error>)> {
        let mut root_ids = collect_root_ids(catalog);
        let sweep = Sweep { repository: self, catalog, deleted_bytes: 0.into(), damage: Mutex::default() };
        for path in self.list_children("data")?.common_prefixes {
            let prefix = VolumePrefix(path.into());
            sweep.record_damage(sweep.sweep_volume(&prefix, &root_ids.remove(&prefix).unwrap_or_default(), bar))?;
        }
        self.delete_old_catalogs(catalog)?;
        let damage = sweep.damage.into_inner().expect("no worker panicked");
        // Otherwise a concurrent prune may have deleted the object.
        let is_damage_certain = damage.is_some() && self.load_catalog()?.backups == catalog.backups;
        Ok((sweep.deleted_bytes.into_inner(), damage.filter(|_| is_damage_certain)))
    }
}

/// Returns the backups whose roots `catalog` needs.
fn collect_root_ids(catalog: &Catalog) -> BTreeMap<VolumePrefix, BTreeSet<BackupId>> {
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
            id.catalog_version <= self.catalog.version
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, SnapshotIdentity};

    /// Returns a repository with the backups `monday` and `tuesday`, and a request that removes the first.
    fn create_repository(directory: &tempfile::TempDir) -> Result<(Repository, PruneRequest)> {
        let repository = Repository::create(&directory.path().to_string_lossy(), || Ok(Key::from_secret([1; 32])))?;
        for (snapshot_id, name) in [(1, "monday"), (2, "tuesday")] {
            let snapshot = SnapshotIdentity { snapshot_id, ..Default::default() };
            let volume = VolumeBackup { snapshot, ..Default::default() };
            let backup = repository.start_backup(Some(name), 0, std::slice::from_ref(&volume), &[])?;
            repository.create_metadata(&volume.get_prefix().format_root_name(backup.id), Root::default())?;
            repository.finish_backup(&backup, &[0])?;
        }
        let policy = RetentionPolicy { last_count: 1, ..Default::default() };
        Ok((repository, PruneRequest { policy, ..Default::default() }))
    }

    #[test]
    fn keep_backup_whose_restore_starts_after_the_plan_of_a_full_store() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let (repository, request) = create_repository(&directory)?;
        let (backup, mut emptied_ids) = (repository.load_catalog()?.backups.remove(0), BTreeSet::new());
        let mut start_restore = |_: &Backup| repository.set_restoring(&backup, 7, true).map(|()| true);
        repository.delete_before_removal(&request, &mut emptied_ids, &mut start_restore)?;
        assert!(repository.has_all_objects(&backup)?);
        let summary = request.remove_with_emptied(&mut repository.load_catalog()?, &emptied_ids, &mut |_| Ok(true))?;
        assert_eq!((summary.restoring_names, summary.remaining_count), (vec!["monday".into()], 2));
        Ok(())
    }

    #[test]
    fn remove_emptied_backup_although_a_restore_has_started() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let (repository, request) = create_repository(&directory)?;
        let mut emptied_ids = BTreeSet::new();
        repository.delete_before_removal(&request, &mut emptied_ids, &mut |_| Ok(true))?;
        let mut catalog = repository.load_catalog()?;
        catalog.backups[0].restore_tokens.extend([7]);
        let summary = request.remove_with_emptied(&mut catalog, &emptied_ids, &mut |_| Ok(true))?;
        assert_eq!((summary.removed_names, summary.remaining_count), (vec!["monday".into()], 1));
        Ok(())
    }
}
