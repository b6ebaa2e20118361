//! Converts a repository from format 1 to format 2. Each step can be repeated, by any number of processes.
//!
//! | Version of the root | Content |
//! |---|---|
//! | `first_version - 1` | The last catalog of format 1, which readers use until the commit |
//! | `first_version` | A manifest with `is_migrating`. It ends all updates, because earlier releases cannot open it |
//! | `first_version + 1` | After all partitions and name entries exist, the commit. An abort writes the catalog here again |
//! | `ROOT_KEPT_COUNT` later | The commit again. A paused client that recreates a deleted version then notices that |
//! | The next | The commit a third time: see `repeat_version` |

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use indicatif::ProgressBar;

use crate::repository::catalog::{Backup, Catalog, Manifest, VolumeKey};
use crate::repository::error::{SupersededVersion, WriteRefusal};
use crate::repository::partitions::{Layout, Partitioning};
use crate::repository::versions::ROOT_KEPT_COUNT;
use crate::repository::{Metadata, Repository, block_on, flatten_error};
use crate::workers::run_store_workers;

const MAX_STEP_COUNT: usize = 1000;

/// Returns one version of each partition, for `keys` and for the volumes of `backups`.
fn split_catalog(partitioning: Partitioning, backups: &[Backup], keys: BTreeSet<VolumeKey>) -> Vec<Catalog> {
    // A forest in which the root of each tree is its lowest key.
    let mut parents = BTreeMap::from_iter(keys.into_iter().map(|key| (key, key)));
    let find_root = |parents: &mut BTreeMap<VolumeKey, VolumeKey>, mut key| loop {
        let parent = *parents.entry(key).or_insert(key);
        if parent == key {
            return key;
        }
        let grandparent = parents[&parent];
        parents.insert(key, grandparent);
        key = grandparent;
    };
    for backup in backups {
        let roots = BTreeSet::from_iter(backup.list_keys().into_iter().map(|key| find_root(&mut parents, key)));
        parents.extend(roots.iter().map(|root| (*root, *roots.first().expect("a backup has a volume"))));
    }
    let mut catalogs = BTreeMap::new();
    for key in Vec::from_iter(parents.keys().copied()) {
        let root = find_root(&mut parents, key);
        let mut catalog = Catalog { version: partitioning.first_version, ..partitioning.build_empty_catalog(key) };
        catalog.partition.iter_mut().for_each(|partition| partition.successor = (root != key).then_some(root));
        catalogs.insert(key, catalog);
        let root_catalog = catalogs.get_mut(&root).expect("the keys are ascending");
        root_catalog.partition.iter_mut().for_each(|partition| _ = partition.volumes.insert(key));
    }
    for backup in backups {
        let root = find_root(&mut parents, backup.volumes[0].get_key());
        catalogs.get_mut(&root).expect("each key has a catalog").backups.push(backup.clone());
    }
    catalogs.into_values().collect()
}

impl Repository {
    /// Returns false if the repository had format 2 before the call.
    pub fn migrate_catalog(&self, bar: &ProgressBar) -> Result<bool> {
        let mut has_migrated = false;
        // The version of the manifest for which this call has stored all partitions.
        let mut prepared_version = None;
        for _ in 0..MAX_STEP_COUNT {
            let root = self.read_root()?;
            let (repository_id, version) = (root.repository_id, root.version + 1);
            self.ensure_version_copy(&root)?;
            let manifest = match root.manifest {
                None if prepared_version.is_some() => {
                    self.delete_partition_versions(root.version)?;
                    bail!("another command has aborted the migration")
                }
                None => Manifest { first_version: version, is_migrating: true },
                Some(Manifest { first_version, is_migrating: true }) if prepared_version == Some(root.version) => {
                    Manifest { first_version, is_migrating: false }
                }
                Some(Manifest { first_version, is_migrating: true }) => {
                    if let Layout::SingleCatalog { catalog, is_frozen: true } = self.load_layout()?
                        && catalog.version + 1 == first_version
                    {
                        self.store_partitions(Partitioning { repository_id, first_version }, &catalog.backups, bar)?;
                        (prepared_version, has_migrated) = (Some(root.version), true);
                    }
                    continue;
                }
                Some(Manifest { first_version, .. }) if root.version == first_version + 1 => {
                    self.create_version(&Catalog { version: root.version + ROOT_KEPT_COUNT, ..root })?;
                    continue;
                }
                Some(Manifest { first_version, .. }) if root.version == first_version + 1 + ROOT_KEPT_COUNT => {
                    self.repeat_version(&root)?;
                    continue;
                }
                Some(_) => return self.delete_old_versions(&root).map(|()| has_migrated),
            };
            match self.append_version(&Catalog {
                repository_id,
                version,
                manifest: Some(manifest),
                ..Catalog::default()
            }) {
                Err(error) if error.is::<SupersededVersion>() => {}
                result => drop(result?),
            }
        }
        bail!("other commands have changed the catalog during each of {MAX_STEP_COUNT} attempts")
    }

    fn store_partitions(&self, partitioning: Partitioning, backups: &[Backup], bar: &ProgressBar) -> Result<()> {
        // A volume without backups needs a partition for the deletion of its remaining objects.
        let catalogs = split_catalog(partitioning, backups, self.list_volume_keys("data")?);
        let count_bytes = |catalog: &Catalog| catalog.encode_bytes().len() as u64;
        bar.set_length(catalogs.iter().map(count_bytes).sum());
        run_store_workers(catalogs.iter(), |catalog| {
            ensure!(self.create_version(catalog)?, "partition={} has unexpected content", catalog.list_keys()[0]);
            self.store_version_copy(catalog)?;
            // A migration that follows an abort starts above that version too.
            if !catalog.backups.is_empty() {
                self.repeat_version(catalog)?;
            }
            bar.inc(count_bytes(catalog));
            Ok(())
        })?;
        let stored_entries = self.list_all_name_entries()?;
        self.store_merge_entries(&catalogs, &stored_entries)?;
        self.store_name_entries(backups, &stored_entries)
    }

    /// Returns a repository to format 1, unless its migration is committed. Returns false if none had started.
    pub fn abort_migration(&self) -> Result<bool> {
        self.release_reserve_during(|| {
            for _ in 0..MAX_STEP_COUNT {
                let Layout::SingleCatalog { catalog, is_frozen } = self.load_layout()? else {
                    bail!("the repository has format 2, and cannot return to format 1");
                };
                if !is_frozen {
                    return self.delete_partition_versions(catalog.version).map(|()| false);
                }
                match self.append_version(&Catalog { version: catalog.version + 2, ..catalog.clone() }) {
                    Ok(true) => return self.delete_partition_versions(catalog.version + 2).map(|()| true),
                    // No prune can free space now, and the partitions must stay, because another process may commit them.
                    Err(error)
                        if matches!(error.downcast_ref(), Some(WriteRefusal::Full(_)))
                            && self.delete_earlier_copies(&catalog)? => {}
                    result => drop(result?),
                }
            }
            bail!("other commands have changed the catalog during each of {MAX_STEP_COUNT} attempts")
        })
    }

    /// Deletes the partitions of aborted migrations. `max_version` is a version of the root in format 1, so every later
    /// migration starts above it. The empty objects in `names/` stay, because a concurrent migration may rely on them.
    fn delete_partition_versions(&self, max_version: u64) -> Result<()> {
        let paths = self.store.list(Some(&"volumes".into())).try_filter_map(async |object| {
            let version = object.location.filename().and_then(|name| name.parse::<u64>().ok());
            Ok(version.is_some_and(|version| version <= max_version).then_some(object.location))
        });
        let paths = block_on(paths.try_collect()).map_err(flatten_error).context("cannot list prefix=volumes");
        (paths.and_then(|paths| self.delete_objects(paths)))
            .context("the repository has format 1, but partial catalogs remain: run `tervol backup migrate --abort`")
    }

    /// For benchmarks: lists `backups`, whose objects need not exist, in a new repository of format 2.
    #[doc(hidden)]
    pub fn populate_partitions(&self, backups: &[Backup]) -> Result<()> {
        let Layout::Partitioned(partitioning) = self.load_layout()? else { bail!("the repository has format 1") };
        ensure!(self.list_volume_keys("volumes")?.is_empty(), "the repository is not empty");
        self.store_partitions(partitioning, backups, &ProgressBar::hidden())
    }
}
