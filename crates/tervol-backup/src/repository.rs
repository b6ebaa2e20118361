//! Encrypted, immutable objects, and atomic updates of the catalog.

#[cfg(test)]
mod bucket_tests;
pub mod catalog;
pub mod download;
pub mod error;
pub mod index;
pub mod pack_check;
pub mod prune;
pub mod retention;
pub mod upload;

use std::io::Write;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use object_store::path::Path;
use object_store::{ListResult, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};

use crate::key::{EnvelopeError, Key, MAX_CONTENT_SIZE};
use crate::location::{Directory, open_store};
use crate::repository::catalog::Catalog;
use crate::repository::error::{UnreadableObject, convert_write_error, is_connection_lost};

/// A version of the catalog is deleted only after this many later ones exist.
const KEPT_VERSION_COUNT: u64 = 64;
/// A file of a directory repository, whose deletion lets a prune write the catalog on a full disk.
const RESERVE_NAME: &str = "catalog/reserve";
const RESERVE_SIZE: usize = 1 << 20;
const MAX_UPDATE_ATTEMPT_COUNT: u64 = 100;
/// Of a conditional write whose connection is lost.
const MAX_WRITE_ATTEMPT_COUNT: u32 = 5;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Holds a second object for each version of the catalog, except those that release 0.3.0 writes.
const COPY_PREFIX: &str = "catalog-copy";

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
    pub(crate) directory: Option<Directory>,
    pub(crate) key: Key,
    uploaded_bytes: AtomicU64,
}

fn format_catalog_name(version: u64) -> String {
    format!("catalog/{version:012}")
}

fn format_copy_name(version: u64) -> String {
    format!("{COPY_PREFIX}/{version:012}")
}

/// An unwritable stderr is no reason to fail.
pub(crate) fn print_note(bar: &ProgressBar, text: String) {
    bar.suspend(|| _ = writeln!(std::io::stderr(), "{text}"));
}

/// The library's messages already contain their sources.
fn flatten_error(error: object_store::Error) -> anyhow::Error {
    anyhow::anyhow!("{error}")
}

impl Repository {
    /// Calls `load_key` only if `location` is empty, so that no new key file is mistaken for that of an existing repository.
    pub fn create(location: &str, load_key: impl FnOnce() -> Result<Key>) -> Result<Self> {
        let (store, directory) = open_store(location, true)?;
        for prefix in ["catalog", COPY_PREFIX, "data"] {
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
        let Some(path) = self.directory.as_ref().map(|directory| directory.join_path(RESERVE_NAME)) else {
            return job();
        };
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

    /// Returns false, and changes nothing, if the object exists. That can be the result of this call's first attempt.
    pub(crate) fn create_object(&self, name: &str, object: Bytes) -> Result<bool> {
        let send_request =
            || block_on(self.store.put_opts(&name.into(), object.clone().into(), PutMode::Create.into()));
        let mut result = send_request();
        // The library does not repeat a conditional request that may have taken effect.
        for attempt in 1..MAX_WRITE_ATTEMPT_COUNT {
            if result.as_ref().is_err_and(is_connection_lost) {
                std::thread::sleep(attempt * WRITE_RETRY_INTERVAL);
                result = send_request();
            }
        }
        match result {
            Ok(_) => self.uploaded_bytes.fetch_add(object.len() as u64, Ordering::Relaxed),
            // S3 also reports a conflict with a concurrent request, which may yet fail.
            Err(object_store::Error::AlreadyExists { .. }) if self.has_object(name)? => return Ok(false),
            Err(error) => return Err(convert_write_error(name, error)),
        };
        Ok(true)
    }

    /// For an object whose name determines its content. Unlike a conditional request, this one is always safe to retry.
    pub(crate) fn put_object(&self, name: &str, object: Vec<u8>) -> Result<()> {
        self.uploaded_bytes.fetch_add(object.len() as u64, Ordering::Relaxed);
        block_on(self.store.put(&name.into(), object.into()))
            .map(drop)
            .map_err(|error| convert_write_error(name, error))
    }

    pub(crate) fn has_object(&self, name: &str) -> Result<bool> {
        match block_on(self.store.head(&name.into())) {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(self.convert_read_error(name, error)),
        }
    }

    /// Attributes `error` to the object only if the store still lists the catalog.
    fn convert_read_error(&self, name: &str, error: object_store::Error) -> anyhow::Error {
        if !self.list_versions("catalog").is_ok_and(|mut versions| versions.next().is_some()) {
            anyhow::anyhow!("cannot read object={name}: {error}")
        } else if matches!(error, object_store::Error::NotFound { .. }) {
            DamagedObject { name: name.into(), cause: "it is missing".into() }.into()
        } else {
            UnreadableObject { name: name.into(), cause: error.to_string() }.into()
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
            Ok(Err(cause @ EnvelopeError::UnsupportedVersion(_))) => {
                bail!(UnreadableObject { name: name.into(), cause: cause.to_string() })
            }
            Ok(Err(cause)) => bail!(build_damage(&cause.to_string())),
            Err(error) => Err(self.convert_read_error(name, error)),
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

    fn list_versions(&self, prefix: &str) -> Result<impl Iterator<Item = u64> + use<>> {
        let objects = self.list_children(prefix)?.objects;
        Ok(objects.into_iter().filter_map(|object| object.location.filename()?.parse().ok()))
    }

    fn find_last_version(&self) -> Result<u64> {
        let versions = self.list_versions("catalog")?.chain(self.list_versions(COPY_PREFIX)?);
        let mut version =
            versions.max().context("it has no catalog: check the location, or run `tervol backup init`")?;
        // MinIO omits an object with damaged metadata from its listings.
        loop {
            let name = format_catalog_name(version + 1);
            match block_on(self.store.head(&name.as_str().into())) {
                Ok(_) => version += 1,
                // S3 answers 403 for a missing object unless the credentials may list the whole bucket.
                Err(object_store::Error::NotFound { .. } | object_store::Error::PermissionDenied { .. }) => {
                    return Ok(version);
                }
                Err(error) => bail!(UnreadableObject { name, cause: error.to_string() }),
            }
        }
    }

    pub fn load_catalog(&self) -> Result<Catalog> {
        let version = self.find_last_version()?;
        let result = self.read_metadata(&format_catalog_name(version));
        let mut catalog: Catalog =
            result.or_else(|error| self.read_metadata(&format_copy_name(version)).map_err(|_| error))?;
        catalog.sort_backups();
        Ok(catalog)
    }

    fn store_catalog_copy(&self, catalog: &Catalog) -> Result<()> {
        let name = format_copy_name(catalog.version);
        self.put_object(&name, self.key.seal_object(&name, &catalog.encode_bytes())?)
    }

    /// After this, the loss of one object of the catalog undoes no earlier update.
    pub(crate) fn ensure_catalog_copy(&self) -> Result<()> {
        let catalog = self.load_catalog()?;
        match self.read_metadata::<Catalog>(&format_copy_name(catalog.version)) {
            Ok(copy) if copy == catalog => Ok(()),
            _ => self.store_catalog_copy(&catalog),
        }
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
            catalog.sort_backups();
            if self.create_catalog(&catalog)? {
                // Otherwise this process may have been paused, and have recreated a version that was deleted meanwhile.
                ensure!(
                    self.find_last_version()? < catalog.version + KEPT_VERSION_COUNT,
                    "catalog_version={} may have been superseded before it was written: repeat the command",
                    catalog.version
                );
                // The update has taken effect, and a prune must be able to continue on a full disk.
                _ = self.store_catalog_copy(&catalog);
                return Ok(output);
            }
            std::thread::sleep(Duration::from_millis(rand::random_range(0..20 * attempt)));
        }
        bail!("other commands have changed the catalog during each of {MAX_UPDATE_ATTEMPT_COUNT} attempts")
    }

    pub(crate) fn delete_old_catalogs(&self, current: &Catalog) -> Result<()> {
        let is_old = |version: &u64| current.version.saturating_sub(*version) >= KEPT_VERSION_COUNT;
        let names = self.list_versions("catalog")?.filter(is_old).map(format_catalog_name);
        let copy_names = self.list_versions(COPY_PREFIX)?.filter(is_old).map(format_copy_name);
        self.delete_objects(copy_names.chain(names).map(Path::from).collect())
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
