//! The numbered versions of one catalog. Only one process can create a version, and the highest one is current.

use anyhow::{Result, bail, ensure};
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::repository::catalog::{Catalog, VolumeKey};
use crate::repository::error::{SupersededVersion, UnreadableObject};
use crate::repository::{Repository, block_on};

/// The `kept_count` of the root catalog. Releases before 0.4.0 rely on it.
pub(super) const ROOT_KEPT_COUNT: u64 = 64;
/// The `kept_count` of a partition.
const PARTITION_KEPT_COUNT: u64 = 16;

pub(super) struct VersionLog {
    /// Of each version's first object. Its second, which release 0.3.0 omits, has the prefix `{prefix}-copy`.
    prefix: String,
    /// Lower versions are those of an aborted migration.
    first_version: u64,
    /// A version is deleted only after this many later ones exist.
    kept_count: u64,
}

impl VersionLog {
    pub fn locate_root() -> Self {
        Self { prefix: "catalog".into(), first_version: 0, kept_count: ROOT_KEPT_COUNT }
    }

    pub fn locate_partition(key: VolumeKey, first_version: u64) -> Self {
        Self { prefix: format!("volumes/{key}/catalog"), first_version, kept_count: PARTITION_KEPT_COUNT }
    }

    /// Returns the log that `catalog` is a version of.
    fn locate_catalog(catalog: &Catalog) -> Self {
        catalog.partition.as_ref().map_or_else(Self::locate_root, |partition| Self::locate_partition(partition.key, 0))
    }

    fn format_name(&self, version: u64) -> String {
        format!("{}/{version:012}", self.prefix)
    }

    fn format_copy_name(&self, version: u64) -> String {
        format!("{}-copy/{version:012}", self.prefix)
    }
}

impl Repository {
    /// Returns the version and the path of each object, the copies first.
    fn list_versions(&self, log: &VersionLog) -> Result<Vec<(u64, Path)>> {
        let mut objects = self.list_children(&format!("{}-copy", log.prefix))?.objects;
        objects.extend(self.list_children(&log.prefix)?.objects);
        let paths = objects.into_iter().map(|object| object.location);
        Ok(paths.filter_map(|path| Some((path.filename()?.parse().ok()?, path))).collect())
    }

    fn find_last_version(&self, log: &VersionLog) -> Result<Option<u64>> {
        let versions = self.list_versions(log)?.into_iter().map(|(version, _)| version);
        let mut last_version = versions.filter(|version| *version >= log.first_version).max();
        // MinIO omits an object with damaged metadata from its listings.
        loop {
            let version = last_version.map_or(log.first_version, |version| version + 1);
            let name = log.format_name(version);
            match block_on(self.store.head(&name.as_str().into())) {
                Ok(_) => last_version = Some(version),
                // S3 answers 403 for a missing object unless the credentials may list the whole bucket.
                Err(object_store::Error::NotFound { .. } | object_store::Error::PermissionDenied { .. }) => {
                    return Ok(last_version);
                }
                Err(error) => bail!(UnreadableObject { name, cause: error.to_string() }),
            }
        }
    }

    pub(super) fn read_version(&self, log: &VersionLog, version: u64) -> Result<Catalog> {
        let result = self.read_metadata(&log.format_name(version));
        let mut catalog: Catalog =
            result.or_else(|error| self.read_metadata(&log.format_copy_name(version)).map_err(|_| error))?;
        catalog.sort_backups();
        Ok(catalog)
    }

    /// Returns `None` if `log` has no version.
    pub(super) fn read_last_version(&self, log: &VersionLog) -> Result<Option<Catalog>> {
        while let Some(version) = self.find_last_version(log)? {
            let result = self.read_version(log, version);
            // Otherwise a prune may have deleted `version` before the read, and a paused process may have recreated it.
            if !self.is_deletable(log, version)? {
                return result.map(Some);
            }
        }
        Ok(None)
    }

    /// Returns whether `log.kept_count` later versions exist.
    fn is_deletable(&self, log: &VersionLog, version: u64) -> Result<bool> {
        Ok(self.list_versions(log)?.iter().any(|(other, _)| other.saturating_sub(version) >= log.kept_count))
    }

    /// Returns false if another process has created `catalog.version` with other content. Writes no copy.
    pub(super) fn create_version(&self, catalog: &Catalog) -> Result<bool> {
        let name = VersionLog::locate_catalog(catalog).format_name(catalog.version);
        Ok(self.create_metadata(&name, catalog.clone())? == *catalog)
    }

    /// Like `create_version`, for the successor of a version that this process has read as the last one.
    pub(super) fn append_version(&self, catalog: &Catalog) -> Result<bool> {
        if !self.create_version(catalog)? {
            return Ok(false);
        }
        let log = VersionLog::locate_catalog(catalog);
        // This process may have been paused, and have recreated a version that was deleted meanwhile.
        if self.is_deletable(&log, catalog.version)? {
            bail!(SupersededVersion(catalog.version));
        }
        // The update has taken effect, and a prune must be able to continue on a full disk.
        _ = self.store_version_copy(catalog);
        Ok(true)
    }

    pub(super) fn store_version_copy(&self, catalog: &Catalog) -> Result<()> {
        let name = VersionLog::locate_catalog(catalog).format_copy_name(catalog.version);
        self.put_object(&name, self.seal_metadata(&name, catalog)?)
    }

    /// After this, the loss of one object of `catalog` undoes no update.
    pub(crate) fn ensure_version_copy(&self, catalog: &Catalog) -> Result<()> {
        match self.read_metadata::<Catalog>(&VersionLog::locate_catalog(catalog).format_copy_name(catalog.version)) {
            Ok(copy) if copy == *catalog => Ok(()),
            _ => self.store_version_copy(catalog),
        }
    }

    /// Stores `catalog` again as its next version, so that the deletion of a damaged last version leaves its content.
    pub(super) fn repeat_version(&self, catalog: &Catalog) -> Result<()> {
        let repeated = Catalog { version: catalog.version + 1, ..catalog.clone() };
        ensure!(self.create_version(&repeated)?, "catalog_version={} has unexpected content", repeated.version);
        self.store_version_copy(&repeated)
    }

    /// Rewrites each damaged or missing object of `catalog`, which must have been read from the store.
    pub(super) fn repair_version(&self, catalog: &Catalog) -> Result<()> {
        let name = VersionLog::locate_catalog(catalog).format_name(catalog.version);
        if self.read_metadata::<Catalog>(&name).is_err() {
            self.put_object(&name, self.seal_metadata(&name, catalog)?)?;
        }
        self.ensure_version_copy(catalog)
    }

    /// Frees the space of the copies of the versions before `current`. Returns whether any existed.
    pub(super) fn delete_earlier_copies(&self, current: &Catalog) -> Result<bool> {
        let log = VersionLog::locate_catalog(current);
        let mut versions = self.list_versions(&log)?;
        versions
            .retain(|(version, path)| *version < current.version && path.as_ref() == log.format_copy_name(*version));
        let has_copies = !versions.is_empty();
        self.delete_objects(versions.into_iter().map(|(_, path)| path).collect()).map(|()| has_copies)
    }

    pub(super) fn delete_old_versions(&self, current: &Catalog) -> Result<()> {
        let log = VersionLog::locate_catalog(current);
        let mut versions = self.list_versions(&log)?;
        versions.retain(|(version, _)| current.version.saturating_sub(*version) >= log.kept_count);
        self.delete_objects(versions.into_iter().map(|(_, path)| path).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, RepositoryFormat};

    #[test]
    fn report_no_success_for_an_update_that_recreates_a_deleted_version() -> Result<()> {
        for format in [RepositoryFormat::SingleCatalog, RepositoryFormat::Partitioned] {
            let directory = tempfile::tempdir()?;
            let repository =
                Repository::create(&directory.path().to_string_lossy(), format, || Ok(Key::from_secret([1; 32])))?;
            let keys = [VolumeKey::default()];
            let result = repository.update_catalog(&keys, |_| {
                (0..=ROOT_KEPT_COUNT).try_for_each(|_| repository.update_catalog(&keys, |_| Ok(())))?;
                repository.delete_old_versions(&repository.load_catalog(&keys)?)
            });
            assert!(result.unwrap_err().to_string().contains("superseded"));
        }
        Ok(())
    }
}
