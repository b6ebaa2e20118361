//! Removes backups from their catalogs, and then deletes their objects. Reads only the partitions that a request concerns.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;

use crate::repository::Repository;
use crate::repository::catalog::{Backup, Catalog, VolumeBackup, VolumeKey};
use crate::repository::error::{WriteRefusal, is_object_failure};
use crate::repository::index::{BackupId, Root};
use crate::repository::partitions::{CatalogSet, Layout};
use crate::repository::retention::RetentionPolicy;
use crate::repository::sweep::collect_root_ids;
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
    /// In the catalogs that the request concerns.
    pub remaining_count: usize,
    pub deleted_bytes: u64,
    /// A damaged or unreadable partition, root or index. The objects that it may refer to were kept.
    pub damage: Option<anyhow::Error>,
}

type Predicate<'a> = dyn FnMut(&Backup) -> Result<bool> + 'a;

impl PruneRequest {
    /// Returns whether `policy` applies to `backup`.
    fn is_selected(&self, backup: &Backup) -> bool {
        let volume_names = BTreeSet::from_iter(self.volume_names.iter().map(String::as_str));
        self.cluster_id.is_none_or(|cluster_id| backup.get_cluster_id() == cluster_id)
            && (volume_names.is_empty() || BTreeSet::from_iter(backup.list_volume_names()) == volume_names)
    }

    fn is_named(&self, backup: &Backup) -> bool {
        self.backup_names.iter().any(|name| backup.has_name(name))
    }

    fn concerns_all_volumes(&self) -> bool {
        self.volume_names.is_empty() && (self.backup_names.is_empty() || self.policy != RetentionPolicy::default())
    }

    /// Returns the one cluster that has selected backups, or `None` if the request selects all clusters.
    fn resolve_cluster_id(&self, set: &CatalogSet) -> Result<Option<u64>> {
        let selected = set.iter_backups().filter(|backup| self.is_selected(backup));
        let cluster_ids = BTreeSet::from_iter(selected.map(Backup::get_cluster_id));
        let volume_names = BTreeSet::from_iter(&self.volume_names);
        if volume_names.is_empty() {
            let missing_id = self.cluster_id.filter(|_| cluster_ids.is_empty());
            return missing_id.map_or(Ok(self.cluster_id), |id| Err(anyhow::anyhow!("no backup has cluster_id={id}")));
        }
        let suffix = self.cluster_id.map(|id| format!(" and cluster_id={id}")).unwrap_or_default();
        ensure!(!cluster_ids.is_empty(), "no backup has exactly the volumes {volume_names:?}{suffix}");
        ensure!(
            cluster_ids.len() == 1,
            "the clusters {cluster_ids:?} all have backups of the volumes {volume_names:?}: pass --cluster local, or \
             --cluster ID"
        );
        Ok(cluster_ids.first().copied())
    }

    /// Fails if one of `backups` is in `backup_names` and must stay.
    fn check_named_backups<'a>(&self, backups: impl Iterator<Item = &'a Backup>) -> Result<()> {
        for backup @ Backup { name, is_complete, restore_tokens, .. } in backups {
            ensure!(
                !self.is_named(backup) || self.is_forced || *is_complete && restore_tokens.is_empty(),
                "backup {name:?} is being created or restored: pass --force if that command will not be resumed"
            );
        }
        Ok(())
    }

    /// Returns the volumes whose objects the request may free in `catalog`, or `None` for all.
    fn select_keys(&self, catalog: &Catalog) -> Option<BTreeSet<VolumeKey>> {
        let is_concerned =
            |backup: &&Backup| self.is_named(backup) || !self.volume_names.is_empty() && self.is_selected(backup);
        let keys = catalog.backups.iter().filter(is_concerned).flat_map(Backup::list_keys);
        (!self.concerns_all_volumes()).then(|| keys.collect())
    }

    /// A backup for which `is_restorable` returns false neither expires nor displaces another one. That is called only for
    /// the backups that are kept in place of expired ones.
    fn list_expired_ids(&self, catalog: &Catalog, is_restorable: &mut Predicate) -> Result<BTreeSet<BackupId>> {
        let mut backups = Vec::from_iter(catalog.backups.iter().filter(|backup| self.is_selected(backup)));
        backups.retain(|backup| backup.is_complete && !self.is_named(backup));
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
        self.check_named_backups(catalog.backups.iter())?;
        let mut summary = PruneSummary::default();
        catalog.backups.retain(|backup| {
            let is_expired = expired_ids.contains(&backup.id);
            let is_removed = self.is_named(backup) || is_expired && backup.restore_tokens.is_empty();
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
        let emptied_names = Vec::from_iter(emptied_backups.map(Backup::format_qualified_name));
        for backup in catalog.backups.iter_mut().filter(|backup| emptied_ids.contains(&backup.id)) {
            backup.restore_tokens.clear();
        }
        let backup_names = [self.backup_names.clone(), emptied_names].concat();
        Self { backup_names, ..self.clone() }.remove_backups(catalog, is_restorable)
    }
}

impl Repository {
    pub fn prune_backups(&self, request: &PruneRequest, bar: &ProgressBar) -> Result<PruneSummary> {
        let has_name_index = matches!(self.load_layout()?, Layout::Partitioned(_));
        let should_repair_names = has_name_index && request.concerns_all_volumes() && !request.is_dry_run;
        let name_entries = should_repair_names.then(|| self.list_all_name_entries()).transpose()?;
        let mut set = self.load_pruned_catalogs(request)?;
        let request = &PruneRequest { cluster_id: request.resolve_cluster_id(&set)?, ..request.clone() };
        request.check_named_backups(set.iter_backups())?;
        // It fails in a full store, and a later prune repeats it.
        _ = name_entries.map(|entries| self.repair_name_entries(&entries, &set));
        let total = Mutex::new(PruneSummary { damage: set.damage.take(), ..PruneSummary::default() });
        // Two workers report the same backups if their catalogs are merged meanwhile.
        let remaining_ids = Mutex::new(BTreeSet::new());
        let prune_catalogs = || {
            run_store_workers(set.catalogs.iter(), |catalog| {
                let (summary, remaining) = self.prune_catalog(request, catalog, bar)?;
                remaining_ids
                    .lock()
                    .expect("no worker panicked")
                    .extend(remaining.backups.iter().map(|backup| backup.id));
                let mut total = total.lock().expect("no worker panicked");
                total.removed_names.extend(summary.removed_names);
                total.restoring_names.extend(summary.restoring_names);
                total.deleted_bytes += summary.deleted_bytes;
                total.damage = summary.damage.or(total.damage.take());
                Ok(())
            })
        };
        let result = if request.is_dry_run { prune_catalogs() } else { self.release_reserve_during(prune_catalogs) };
        // No update replaces the root of format 2. The repair fails in a full store, and a later prune repeats it.
        if has_name_index && !request.is_dry_run {
            _ = self.read_root().and_then(|root| self.repair_version(&root));
        }
        let mut total = total.into_inner().expect("no worker panicked");
        let backups = set.list_backups();
        let positions = BTreeMap::from_iter(backups.iter().map(|backup| &backup.name).zip(0..));
        for names in [&mut total.removed_names, &mut total.restoring_names] {
            names.sort_by_cached_key(|name| (positions.get(name).copied().unwrap_or(usize::MAX), name.clone()));
            names.dedup();
        }
        total.remaining_count = remaining_ids.into_inner().expect("no worker panicked").len();
        match result {
            Err(error) if !total.removed_names.is_empty() && !request.is_dry_run => {
                Err(error.context(format!("the prune has stopped after removing backups={:?}", total.removed_names)))
            }
            result => result.map(|()| total),
        }
    }

    /// Fails if one of `request.backup_names` does not select exactly one backup.
    fn load_pruned_catalogs(&self, request: &PruneRequest) -> Result<CatalogSet> {
        let backups = request
            .backup_names
            .iter()
            .map(|name| self.get_backup_for_removal(name, request.is_forced))
            .collect::<Result<Vec<_>>>()?;
        if request.concerns_all_volumes() {
            return self.load_all_catalogs();
        }
        let keys = backups.iter().map(|backup| backup.volumes[0].get_key());
        self.load_volume_catalogs(&request.volume_names, request.cluster_id, keys)?.require_intact()
    }

    /// Also returns the catalog without the removed backups.
    fn prune_catalog(
        &self,
        request: &PruneRequest,
        listed: &Catalog,
        bar: &ProgressBar,
    ) -> Result<(PruneSummary, Catalog)> {
        let (keys, selected_keys) = (listed.list_keys(), request.select_keys(listed));
        let mut results = BTreeMap::new();
        let mut is_restorable = |backup: &Backup| match results.entry(backup.id) {
            Entry::Occupied(entry) => Ok(*entry.get()),
            Entry::Vacant(entry) => Ok(*entry.insert(self.has_all_objects(backup)?)),
        };
        // This also fills `results`, which keeps the update of the catalog short.
        let mut planned = listed.clone();
        let plan = request.remove_backups(&mut planned, &mut is_restorable)?;
        if request.is_dry_run {
            return Ok((plan, planned));
        }
        let (mut retry_count, mut early_bytes, mut emptied_ids) = (0, 0, BTreeSet::new());
        let (summary, catalog) = if plan.removed_names.is_empty() {
            (plan, planned)
        } else {
            loop {
                match self.update_catalog(&keys, |catalog| {
                    Ok((request.remove_with_emptied(catalog, &emptied_ids, &mut is_restorable)?, catalog.clone()))
                }) {
                    Err(error)
                        if matches!(error.downcast_ref(), Some(WriteRefusal::Full(_)))
                            && retry_count < MAX_FULL_RETRY_COUNT =>
                    {
                        early_bytes +=
                            self.delete_before_removal(request, &keys, &mut emptied_ids, &mut is_restorable)?;
                        // MinIO frees space in the background, and caches the free space.
                        std::thread::sleep(retry_count * FULL_RETRY_INTERVAL);
                        retry_count += 1;
                    }
                    result => break result?,
                }
            }
        };
        let (deleted_bytes, damage) = self.delete_garbage(&catalog, selected_keys.as_ref(), bar).with_context(|| {
            format!("backups={:?} were removed, but some of their objects remain: run `tervol backup prune` without arguments", summary.removed_names)
        })?;
        // The partition of a deleted volume gets no update either.
        if catalog.partition.is_some() && summary.removed_names.is_empty() {
            _ = self.repair_version(&catalog);
        }
        Ok((PruneSummary { deleted_bytes: early_bytes + deleted_bytes, damage, ..summary }, catalog))
    }

    /// For a store that is too full for a new catalog: deletes the objects of the backups that `request` removes while the
    /// catalog still lists them. Omits the latest complete one of each volume, which a new backup may take as its base.
    /// Adds the others to `emptied_ids`.
    fn delete_before_removal(
        &self,
        request: &PruneRequest,
        keys: &[VolumeKey],
        emptied_ids: &mut BTreeSet<BackupId>,
        is_restorable: &mut Predicate,
    ) -> Result<u64> {
        let listed = self.load_catalog(keys)?;
        let mut catalog = listed.clone();
        request.remove_with_emptied(&mut catalog, emptied_ids, is_restorable)?;
        let kept_ids = BTreeSet::from_iter(catalog.backups.iter().map(|backup| backup.id));
        let has_successor = |volume: &VolumeBackup| {
            let volumes = listed.backups.iter().filter(|backup| backup.is_complete).flat_map(|backup| &backup.volumes);
            let mut later_volumes = volumes.filter(|other| other.snapshot.snapshot_id > volume.snapshot.snapshot_id);
            later_volumes.any(|other| other.get_prefix() == volume.get_prefix())
        };
        let removed_backups = listed.backups.iter().filter(|backup| !kept_ids.contains(&backup.id));
        catalog.backups.extend(
            removed_backups.filter(|backup| backup.is_complete && !backup.volumes.iter().all(has_successor)).cloned(),
        );
        let is_emptied = |backup: &&Backup, catalog: &Catalog| catalog.backups.iter().all(|kept| kept.id != backup.id);
        let is_forced = |backup: &Backup| request.is_forced && request.is_named(backup);
        let mut protectable = Vec::from_iter(listed.backups.iter().filter(|backup| is_emptied(backup, &catalog)));
        protectable.retain(|backup| backup.is_complete && !is_forced(backup) && !emptied_ids.contains(&backup.id));
        let restoring_backups = self.delete_roots_unless_restoring(&protectable, &catalog)?;
        catalog.backups.extend(restoring_backups);
        emptied_ids.extend(listed.backups.iter().filter(|backup| is_emptied(backup, &catalog)).map(|backup| backup.id));
        Ok(self.delete_garbage(&catalog, None, &ProgressBar::hidden())?.0)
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
        let mut restoring = self.load_catalog(&remaining.list_keys())?.backups;
        restoring
            .retain(|entry| !entry.restore_tokens.is_empty() && backups.iter().any(|backup| backup.id == entry.id));
        for (_, name, root) in roots.into_iter().filter(|(id, ..)| restoring.iter().any(|backup| backup.id == *id)) {
            self.create_metadata(&name, root)?;
        }
        Ok(restoring)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, SnapshotIdentity};

    const KEYS: [VolumeKey; 1] = [VolumeKey { cluster_id: 0, volume_id: 0 }];

    /// Returns a repository with the backups `monday` and `tuesday`, and a request that removes the first.
    fn create_repository(directory: &tempfile::TempDir) -> Result<(Repository, PruneRequest)> {
        let repository =
            Repository::create(&directory.path().to_string_lossy(), crate::RepositoryFormat::Partitioned, || {
                Ok(Key::from_secret([1; 32]))
            })?;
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
        let (backup, mut emptied_ids) = (repository.load_catalog(&KEYS)?.backups.remove(0), BTreeSet::new());
        let mut start_restore = |_: &Backup| repository.set_restoring(&backup, 7, true).map(|()| true);
        repository.delete_before_removal(&request, &KEYS, &mut emptied_ids, &mut start_restore)?;
        assert!(repository.has_all_objects(&backup)?);
        let summary =
            request.remove_with_emptied(&mut repository.load_catalog(&KEYS)?, &emptied_ids, &mut |_| Ok(true))?;
        assert_eq!((summary.restoring_names, summary.remaining_count), (vec!["monday".into()], 2));
        Ok(())
    }

    #[test]
    fn remove_emptied_backup_although_a_restore_has_started() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let (repository, request) = create_repository(&directory)?;
        let mut emptied_ids = BTreeSet::new();
        repository.delete_before_removal(&request, &KEYS, &mut emptied_ids, &mut |_| Ok(true))?;
        let mut catalog = repository.load_catalog(&KEYS)?;
        catalog.backups[0].restore_tokens.extend([7]);
        let summary = request.remove_with_emptied(&mut catalog, &emptied_ids, &mut |_| Ok(true))?;
        assert_eq!((summary.removed_names, summary.remaining_count), (vec!["monday".into()], 1));
        Ok(())
    }
}
