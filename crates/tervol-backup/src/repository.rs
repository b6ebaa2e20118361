//! Encrypted, immutable objects, and atomic updates of the catalog.

pub mod catalog;
pub mod download;
pub mod index;
pub mod prune;
pub mod retention;
pub mod upload;

use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ListResult, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};

use crate::key::{EnvelopeError, Key, MAX_CONTENT_SIZE};
use crate::location::open_store;
use crate::repository::catalog::Catalog;

/// A version of the catalog is deleted only after this many later ones exist.
const KEPT_VERSION_COUNT: u64 = 64;
/// A file of a directory repository, whose deletion lets a prune write the catalog on a full disk.
const RESERVE_NAME: &str = "catalog/reserve";
const RESERVE_SIZE: usize = 1 << 20;
const MAX_UPDATE_ATTEMPT_COUNT: u64 = 100;

pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_multi_thread().worker_threads(4).enable_all().build().expect("threads can start")
    });
    RUNTIME.block_on(future)
}

/// A failure that no retry can fix.
#[derive(Debug, thiserror::Error)]
#[error("object={name} of the repository is damaged: {cause}")]
pub struct DamagedObject {
    pub(crate) name: String,
    pub(crate) cause: String,
}

pub(crate) trait Metadata: minicbor::Encode<()> + for<'a> minicbor::Decode<'a, ()> {
    fn is_well_formed(&self) -> bool;

    fn encode_bytes(&self) -> Vec<u8> {
        minicbor::to_vec(self).expect("a vector accepts every write")
    }

    fn parse_bytes(bytes: &[u8]) -> Result<Self> {
        Some(minicbor::decode(bytes)?).filter(Self::is_well_formed).context("its content is inconsistent")
    }
}

pub struct Repository {
    store: Box<dyn ObjectStore>,
    /// `None` for a bucket.
    pub(crate) directory: Option<PathBuf>,
    pub(crate) key: Key,
    uploaded_bytes: AtomicU64,
}

fn format_catalog_name(version: u64) -> String {
    format!("catalog/{version:012}")
}

/// The library's messages already contain their sources.
fn flatten_error(error: object_store::Error) -> anyhow::Error {
    anyhow::anyhow!("{error}")
}

impl Repository {
    /// Calls `load_key` only if `location` is empty, so that no new key file is mistaken for that of an existing repository.
    pub fn create(location: &str, load_key: impl FnOnce() -> Result<Key>) -> Result<Self> {
        let (store, directory) = open_store(location, true)?;
        for prefix in ["catalog", "data"] {
            let object =
                block_on(async { store.list(Some(&prefix.into())).try_next().await }).map_err(flatten_error)?;
            ensure!(object.is_none(), "a repository or other data already exists under {prefix}/");
        }
        let repository = Self { store, directory, key: load_key()?, uploaded_bytes: 0.into() };
        let probe_name = format!("probe-{:016x}", rand::random::<u64>());
        repository.create_object(&probe_name, Bytes::from_static(b"1"))?;
        let has_overwritten = repository.create_object(&probe_name, Bytes::from_static(b"2"))?;
        repository.delete_objects(vec![probe_name.into()])?;
        ensure!(!has_overwritten, "the store ignores If-None-Match, so concurrent commands could destroy backups");
        let catalog = Catalog { repository_id: rand::random(), ..Catalog::default() };
        ensure!(repository.create_catalog(&catalog)?, "a repository already exists");
        repository.release_reserve_during(|| ());
        Ok(repository)
    }

    /// Fails unless `key` is the repository's.
    pub fn open(location: &str, key: Key) -> Result<Self> {
        let (store, directory) = open_store(location, false)?;
        let repository = Self { store, directory, key, uploaded_bytes: 0.into() };
        repository.load_catalog()?;
        Ok(repository)
    }

    pub(crate) fn release_reserve_during<T>(&self, job: impl FnOnce() -> T) -> T {
        let Some(path) = self.directory.as_ref().map(|directory| directory.join(RESERVE_NAME)) else { return job() };
        _ = std::fs::remove_file(&path);
        let output = job();
        // Random, because the file system may compress it. A disk that is still full keeps the part that fits.
        let mut content = vec![0u8; RESERVE_SIZE];
        rand::fill(&mut content[..]);
        _ = std::fs::write(path, content);
        output
    }

    /// Returns the size of the objects that were created since the last call.
    pub fn take_uploaded_bytes(&self) -> u64 {
        self.uploaded_bytes.swap(0, Ordering::Relaxed)
    }

    /// Returns false, and changes nothing, if the object exists.
    pub(crate) fn create_object(&self, name: &str, object: Bytes) -> Result<bool> {
        let byte_count = object.len() as u64;
        match block_on(self.store.put_opts(&name.into(), object.into(), PutMode::Create.into())) {
            Ok(_) => self.uploaded_bytes.fetch_add(byte_count, Ordering::Relaxed),
            // S3 also reports a conflict with a concurrent request, which may yet fail.
            Err(object_store::Error::AlreadyExists { .. }) if self.has_object(name)? => return Ok(false),
            Err(error) => bail!("cannot write object={name}: {error}"),
        };
        Ok(true)
    }

    /// For an object whose name determines its content. Unlike a conditional request, this one is always safe to retry.
    pub(crate) fn put_object(&self, name: &str, object: Vec<u8>) -> Result<()> {
        self.uploaded_bytes.fetch_add(object.len() as u64, Ordering::Relaxed);
        let result = block_on(self.store.put(&name.into(), object.into())).map_err(flatten_error);
        result.map(drop).with_context(|| format!("cannot write object={name}"))
    }

    pub(crate) fn has_object(&self, name: &str) -> Result<bool> {
        match block_on(self.store.head(&name.into())) {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => bail!("cannot read object={name}: {error}"),
        }
    }

    /// Returns the authenticated content.
    pub(crate) fn read_object(&self, name: &str) -> Result<Vec<u8>> {
        let build_damage = |cause: &str| DamagedObject { name: name.into(), cause: cause.into() };
        let download = async {
            let response = self.store.get(&name.into()).await?;
            if response.meta.size > 2 * MAX_CONTENT_SIZE as u64 { Ok(Bytes::new()) } else { response.bytes().await }
        };
        match block_on(download).map(|object| self.key.open_object(name, object.into())) {
            Ok(Ok(content)) => Ok(content),
            Ok(Err(EnvelopeError::WrongKey)) if name.starts_with("catalog") => {
                bail!("wrong key: the repository was created with another key file")
            }
            Ok(Err(cause @ EnvelopeError::UnsupportedVersion(_))) => bail!("cannot read object={name}: {cause}"),
            Ok(Err(cause)) => bail!(build_damage(&cause.to_string())),
            Err(object_store::Error::NotFound { .. }) => bail!(build_damage("it is missing")),
            Err(error) => bail!("cannot read object={name}: {error}"),
        }
    }

    pub(crate) fn read_metadata<T: Metadata>(&self, name: &str) -> Result<T> {
        let result = T::parse_bytes(&self.read_object(name)?);
        Ok(result.map_err(|cause| DamagedObject { name: name.into(), cause: cause.to_string() })?)
    }

    /// Returns what the object then holds, which differs from `value` if another process has created it first.
    pub(crate) fn create_metadata<T: Metadata>(&self, name: &str, value: T) -> Result<T> {
        let object = self.key.seal_object(name, &value.encode_bytes())?;
        if self.create_object(name, object.into())? { Ok(value) } else { self.read_metadata(name) }
    }

    pub(crate) fn list_children(&self, prefix: &str) -> Result<ListResult> {
        let result = block_on(self.store.list_with_delimiter(Some(&prefix.into()))).map_err(flatten_error);
        result.with_context(|| format!("cannot list prefix={prefix}"))
    }

    pub(crate) fn delete_objects(&self, paths: Vec<Path>) -> Result<()> {
        let paths = futures::stream::iter(paths).map(Ok).boxed();
        for result in block_on(async { self.store.delete_stream(paths).collect::<Vec<_>>().await }) {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => bail!("cannot delete an object: {error}"),
            }
        }
        Ok(())
    }

    fn list_catalog_versions(&self) -> Result<impl Iterator<Item = u64>> {
        let objects = self.list_children("catalog")?.objects;
        Ok(objects.into_iter().filter_map(|object| object.location.filename()?.parse().ok()))
    }

    fn find_last_version(&self) -> Result<u64> {
        self.list_catalog_versions()?
            .max()
            .context("it has no catalog: check the location, or run `tervol backup init`")
    }

    pub fn load_catalog(&self) -> Result<Catalog> {
        self.read_metadata(&format_catalog_name(self.find_last_version()?))
    }

    /// Returns false if another process has created that version. A retried request can find its own object.
    fn create_catalog(&self, catalog: &Catalog) -> Result<bool> {
        Ok(self.create_metadata(&format_catalog_name(catalog.version), catalog.clone())? == *catalog)
    }

    /// Applies `update` to the latest catalog, atomically. It sees the new version number, and may be called again.
    pub(crate) fn update_catalog<T>(&self, mut update: impl FnMut(&mut Catalog) -> Result<T>) -> Result<T> {
        for attempt in 1..=MAX_UPDATE_ATTEMPT_COUNT {
            let mut catalog = self.load_catalog()?;
            catalog.version += 1;
            let output = update(&mut catalog)?;
            if self.create_catalog(&catalog)? {
                // Otherwise this process may have been paused, and have recreated a version that was deleted meanwhile.
                ensure!(
                    self.find_last_version()? < catalog.version + KEPT_VERSION_COUNT,
                    "catalog_version={} may have been superseded before it was written: repeat the command",
                    catalog.version
                );
                return Ok(output);
            }
            std::thread::sleep(Duration::from_millis(rand::random_range(0..20 * attempt)));
        }
        bail!("other commands have changed the catalog during each of {MAX_UPDATE_ATTEMPT_COUNT} attempts")
    }

    pub(crate) fn delete_old_catalogs(&self, current: &Catalog) -> Result<()> {
        let is_old = |version: &u64| current.version.saturating_sub(*version) >= KEPT_VERSION_COUNT;
        let versions = self.list_catalog_versions()?.filter(is_old);
        self.delete_objects(versions.map(|version| format_catalog_name(version).into()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_no_success_for_an_update_that_recreates_a_deleted_version() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let repository = Repository::create(&directory.path().to_string_lossy(), || Ok(Key::from_secret([1; 32])))?;
        let result = repository.update_catalog(|_| {
            (0..=KEPT_VERSION_COUNT).try_for_each(|_| repository.update_catalog(|_| Ok(())))?;
            repository.delete_old_catalogs(&repository.load_catalog()?)
        });
        assert!(result.unwrap_err().to_string().contains("superseded"));
        Ok(())
    }
}
