//! Finds and updates the catalog of a volume. At any time, exactly one catalog lists all backups that use the volume.
//!
//! In format 1, that is the root catalog. In format 2, the root holds only a `Manifest`, and each volume starts with a
//! catalog of its own, a *partition*. A backup of several volumes first merges their partitions, so that every change of a
//! backup remains one atomic update. A merge freezes one partition by naming its `successor`, and then adds its content to
//! that. Until then the frozen version is current, and the next writer finishes the merge. A successor has a lower key, so
//! there is no cycle. The index of names records each merge too, so the loss of the frozen version gives no volume a second
//! catalog, whose prune would delete the objects of the first.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail};

use crate::repository::catalog::{Backup, Catalog, Manifest, Partition, VolumeKey};
use crate::repository::error::{WriteRefusal, is_object_failure};
use crate::repository::versions::VersionLog;
use crate::repository::{DamagedObject, Repository};
use crate::workers::run_store_workers;

const MAX_UPDATE_ATTEMPT_COUNT: u64 = 100;

/// The constants of a repository in format 2.
#[derive(Clone, Copy)]
pub(super) struct Partitioning {
    pub repository_id: u32,
    /// See [`Manifest::first_version`].
    pub first_version: u64,
}

pub(super) enum Layout {
    /// `is_frozen` during a migration.
    SingleCatalog {
        catalog: Catalog,
        is_frozen: bool,
    },
    Partitioned(Partitioning),
}

/// Catalogs of which no two have a volume in common.
#[derive(Debug, Default)]
pub struct CatalogSet {
    pub repository_id: u32,
    pub catalogs: Vec<Catalog>,
    /// The failure of a damaged or unreadable partition, which `catalogs` omits.
    pub damage: Option<anyhow::Error>,
}

impl CatalogSet {
    pub fn iter_backups(&self) -> impl Iterator<Item = &Backup> {
        self.catalogs.iter().flat_map(|catalog| &catalog.backups)
    }

    /// Returns the backups of all catalogs, oldest first.
    pub fn list_backups(&self) -> Vec<Backup> {
        let mut catalog = Catalog { backups: self.iter_backups().cloned().collect(), ..Catalog::default() };
        // The times of two partitions can be equal.
        catalog.backups.sort_by_key(Backup::find_last_snapshot_id);
        catalog.sort_backups();
        catalog.backups
    }

    /// Fails if a partition is omitted.
    pub fn require_intact(self) -> Result<Self> {
        match self.damage {
            Some(error) => Err(error),
            None => Ok(self),
        }
    }
}

impl From<Catalog> for CatalogSet {
    fn from(catalog: Catalog) -> Self {
        Self { repository_id: catalog.repository_id, catalogs: vec![catalog], damage: None }
    }
}

impl Partitioning {
    /// Returns the state of a partition without any version.
    pub fn build_empty_catalog(self, key: VolumeKey) -> Catalog {
        Catalog {
            repository_id: self.repository_id,
            version: self.first_version - 1,
            partition: Some(Partition { key, volumes: [key].into(), id_offset: 0, successor: None }),
            ..Catalog::default()
        }
    }
}

fn get_partition(catalog: &Catalog) -> &Partition {
    catalog.partition.as_ref().expect("`read_partition` has checked the catalog")
}

impl Repository {
    pub(super) fn read_root(&self) -> Result<Catalog> {
        let root = self.read_last_version(&VersionLog::locate_root())?;
        root.context("it has no catalog: check the location, or run `tervol backup init`")
    }

    pub(super) fn load_layout(&self) -> Result<Layout> {
        if let Some(partitioning) = self.partitioning.get() {
            return Ok(Layout::Partitioned(*partitioning));
        }
        let root = self.read_root()?;
        match root.manifest {
            None => Ok(Layout::SingleCatalog { catalog: root, is_frozen: false }),
            Some(Manifest { first_version, is_migrating: true }) => {
                match self.read_version(&VersionLog::locate_root(), first_version - 1) {
                    // The end of the migration deletes that version.
                    Err(_) if self.read_root()? != root => self.load_layout(),
                    result => Ok(Layout::SingleCatalog { catalog: result?, is_frozen: true }),
                }
            }
            Some(Manifest { first_version, .. }) => {
                let partitioning = Partitioning { repository_id: root.repository_id, first_version };
                Ok(Layout::Partitioned(*self.partitioning.get_or_init(|| partitioning)))
            }
        }
    }

    /// Returns the current catalog of the volume `key`. It has a `successor` only if its merge is unfinished.
    fn resolve_partition(&self, partitioning: Partitioning, key: VolumeKey) -> Result<Catalog> {
        let result = match self.read_partition(partitioning, key) {
            Err(error) if !is_object_failure(&error) => return Err(error),
            result => result,
        };
        let successor_keys = match result.as_ref().ok().and_then(|catalog| get_partition(catalog).successor) {
            Some(successor_key) => vec![successor_key],
            None => self.list_successor_keys(key)?,
        };
        for successor_key in successor_keys {
            let successor = self.resolve_partition(partitioning, successor_key)?;
            if get_partition(&successor).volumes.contains(&key) {
                return Ok(successor);
            }
        }
        result
    }

    /// Returns the last version of the partition `key`, even if that was merged into another.
    fn read_partition(&self, partitioning: Partitioning, key: VolumeKey) -> Result<Catalog> {
        let catalog = self.read_last_version(&VersionLog::locate_partition(key, partitioning.first_version))?;
        let catalog = catalog.unwrap_or_else(|| partitioning.build_empty_catalog(key));
        if catalog.partition.as_ref().is_none_or(|partition| partition.key != key) {
            bail!(DamagedObject { name: format!("volumes/{key}"), cause: "it is no partition".into() });
        }
        Ok(catalog)
    }

    /// Returns the catalog that lists the backups of `keys[0]`. Without `keys`, the repository must have format 1.
    pub fn load_catalog(&self, keys: &[VolumeKey]) -> Result<Catalog> {
        self.select_catalog(self.load_layout()?, keys)
    }

    fn select_catalog(&self, layout: Layout, keys: &[VolumeKey]) -> Result<Catalog> {
        match (layout, keys.first()) {
            (Layout::SingleCatalog { catalog, .. }, _) => Ok(catalog),
            (Layout::Partitioned(partitioning), Some(key)) => self.resolve_partition(partitioning, *key),
            (Layout::Partitioned(_), None) => bail!("the repository was migrated meanwhile: repeat the command"),
        }
    }

    /// Returns the catalogs of the volumes that `list_keys` returns, which is called only in format 2.
    pub(super) fn load_catalogs(&self, list_keys: impl FnOnce() -> Result<BTreeSet<VolumeKey>>) -> Result<CatalogSet> {
        let partitioning = match self.load_layout()? {
            Layout::SingleCatalog { catalog, .. } => return Ok(catalog.into()),
            Layout::Partitioned(partitioning) => partitioning,
        };
        let set = Mutex::new(CatalogSet { repository_id: partitioning.repository_id, ..CatalogSet::default() });
        run_store_workers(list_keys()?.into_iter(), |key| {
            let result = self.resolve_partition(partitioning, key);
            let mut set = set.lock().expect("no worker panicked");
            match result {
                Ok(catalog) if catalog.version < partitioning.first_version => {}
                Ok(catalog) => set.catalogs.push(catalog),
                Err(error) if is_object_failure(&error) => set.damage = Some(error),
                Err(error) => return Err(error),
            }
            Ok(())
        })?;
        let mut set = set.into_inner().expect("no worker panicked");
        // Of two catalogs with a common volume, that with the higher ID version is the later one, and has all their volumes.
        set.catalogs.sort_by_key(|catalog| (std::cmp::Reverse(catalog.get_id_version()), get_partition(catalog).key));
        let mut covered_keys = BTreeSet::new();
        set.catalogs.retain(|catalog| {
            let partition = get_partition(catalog);
            let is_latest = !covered_keys.contains(&partition.key);
            covered_keys.extend(partition.volumes.iter().copied());
            is_latest
        });
        Ok(set)
    }

    /// Returns the volumes that have a directory under `prefix`.
    pub(super) fn list_volume_keys(&self, prefix: &str) -> Result<BTreeSet<VolumeKey>> {
        let paths = self.list_children(prefix)?.common_prefixes;
        Ok(paths.iter().filter_map(|path| VolumeKey::parse_name(path.filename()?)).collect())
    }

    /// Takes time by the number of volumes.
    pub fn load_all_catalogs(&self) -> Result<CatalogSet> {
        self.load_checked_catalogs(|| Ok(&self.list_volume_keys("volumes")? | &self.list_volume_keys("data")?))
    }

    /// Like `load_catalogs`, but a lost partition is damage too.
    pub(super) fn load_checked_catalogs(
        &self,
        list_keys: impl FnOnce() -> Result<BTreeSet<VolumeKey>>,
    ) -> Result<CatalogSet> {
        let mut uncovered_keys = BTreeSet::new();
        let mut set = self.load_catalogs(|| list_keys().inspect(|keys| uncovered_keys.clone_from(keys)))?;
        for partition in set.catalogs.iter().flat_map(|catalog| &catalog.partition) {
            partition.volumes.iter().for_each(|key| _ = uncovered_keys.remove(key));
        }
        for key in uncovered_keys {
            if set.damage.is_none() {
                set.damage = self.detect_lost_partition(key)?.map(Into::into);
            }
        }
        Ok(set)
    }

    /// Returns the damage if the volume `key` has a root but no partition, which it gets before its first data.
    pub(crate) fn detect_lost_partition(&self, key: VolumeKey) -> Result<Option<DamagedObject>> {
        let Some(partitioning) = self.partitioning.get() else { return Ok(None) };
        let is_lost = !self.list_children(&key.format_prefix().0)?.objects.is_empty()
            && self.resolve_partition(*partitioning, key)?.version < partitioning.first_version;
        let cause = format!("it is missing, so no backup in data/{key} is listed");
        Ok(is_lost.then(|| DamagedObject { name: format!("volumes/{key}/catalog"), cause }))
    }

    /// Applies `update` atomically to the latest catalog that covers all `keys`: see [`Self::load_catalog`]. It sees the new
    /// version number, and may be called again.
    pub(crate) fn update_catalog<T>(
        &self,
        keys: &[VolumeKey],
        mut update: impl FnMut(&mut Catalog) -> Result<T>,
    ) -> Result<T> {
        self.update_catalog_dynamically(keys, &mut update)
    }

    /// `dyn` ends the recursion of generic instances through `finish_merge`.
    fn update_catalog_dynamically<T>(
        &self,
        keys: &[VolumeKey],
        update: &mut dyn FnMut(&mut Catalog) -> Result<T>,
    ) -> Result<T> {
        for attempt in 1..=MAX_UPDATE_ATTEMPT_COUNT {
            let layout = self.load_layout()?;
            if matches!(layout, Layout::SingleCatalog { is_frozen: true, .. }) {
                bail!(WriteRefusal::ReadOnly(
                    "the repository is being migrated. If that was interrupted, repeat `tervol backup migrate`, or run \
                     it with --abort"
                        .into()
                ));
            }
            let mut catalog = self.select_catalog(layout, keys)?;
            let mut previous_backups = Vec::new();
            if catalog.partition.is_some() {
                if self.advance_merge(&catalog, keys)? {
                    continue;
                }
                previous_backups.clone_from(&catalog.backups);
            }
            catalog.version += 1;
            let output = update(&mut catalog)?;
            catalog.sort_backups();
            if self.append_version(&catalog)? {
                let remaining_ids = BTreeSet::from_iter(catalog.backups.iter().map(|backup| backup.id));
                previous_backups.retain(|backup| !remaining_ids.contains(&backup.id));
                // A remaining entry has no effect, and a prune of all volumes deletes it.
                _ = self.delete_name_entries(&previous_backups);
                return Ok(output);
            }
            std::thread::sleep(Duration::from_millis(rand::random_range(0..20 * attempt)));
        }
        bail!("other commands have changed the catalog during each of {MAX_UPDATE_ATTEMPT_COUNT} attempts")
    }

    /// Takes one step toward a writable partition with all `keys`. Returns false if `catalog` is that.
    fn advance_merge(&self, catalog: &Catalog, keys: &[VolumeKey]) -> Result<bool> {
        let partition = get_partition(catalog);
        if partition.successor.is_some() {
            return self.finish_merge(catalog).map(|()| true);
        }
        let Some(key) = keys.iter().find(|key| !partition.volumes.contains(key)) else { return Ok(false) };
        let mut catalogs = [catalog.clone(), self.load_catalog(&[*key])?];
        catalogs.sort_by_key(|catalog| get_partition(catalog).key);
        let [successor, mut frozen] = catalogs;
        let (successor_key, partition) =
            (get_partition(&successor).key, frozen.partition.as_mut().expect("it was sorted"));
        if partition.key == successor_key {
            return Ok(true);
        }
        if partition.successor.is_none() {
            partition.successor = Some(successor_key);
            frozen.version += 1;
            if !self.append_version(&frozen)? {
                return Ok(true);
            }
        }
        self.finish_merge(&frozen).map(|()| true)
    }

    fn finish_merge(&self, frozen: &Catalog) -> Result<()> {
        // Otherwise the loss of one object would give the volumes two current catalogs.
        self.ensure_version_copy(frozen)?;
        self.store_merge_entries([frozen], &BTreeSet::new())?;
        let frozen_partition = get_partition(frozen);
        self.update_catalog_dynamically(frozen_partition.successor.as_slice(), &mut |catalog| {
            let partition = catalog.partition.as_mut().expect("the repository has format 2");
            if !partition.volumes.contains(&frozen_partition.key) {
                partition.volumes.extend(&frozen_partition.volumes);
                let min_offset = (frozen.get_id_version() + 1).saturating_sub(catalog.version);
                partition.id_offset = partition.id_offset.max(min_offset);
                catalog.backups.extend_from_slice(&frozen.backups);
            }
            Ok(())
        })
    }
}
