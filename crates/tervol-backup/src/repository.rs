//! Encrypted, immutable objects in a bucket or a directory.

#[cfg(test)]
mod bucket_tests;
pub mod catalog;
pub mod download;
pub mod error;
pub mod index;
mod migration;
pub mod names;
pub mod pack_check;
pub mod partitions;
pub mod prune;
pub mod retention;
#[cfg(test)]
mod simulation;
mod sweep;
pub mod upload;
mod versions;

use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use object_store::path::Path;
use object_store::{ListResult, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};

use crate::key::{BASE_VERSION, EnvelopeError, Key, MAX_CONTENT_SIZE};
use crate::location::{Directory, open_store};
use crate::repository::catalog::{Catalog, Manifest};
use crate::repository::error::{UnreadableObject, convert_write_error, is_connection_lost};
use crate::repository::partitions::Partitioning;

/// A file of a directory repository, whose deletion lets a prune write the catalog on a full disk.
const RESERVE_NAME: &str = "catalog/reserve";
const RESERVE_SIZE: usize = 1 << 20;
/// Of a conditional write whose connection is lost.
const MAX_WRITE_ATTEMPT_COUNT: u32 = 5;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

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

    fn get_envelope_version(&self) -> u8 {
        BASE_VERSION
    }

    fn encode_bytes(&self) -> Vec<u8> {
        minicbor::to_vec(self).expect("a vector accepts every write")
    }

    fn parse_bytes(bytes: &[u8]) -> Result<Self> {
        Some(minicbor::decode(bytes)?).filter(Self::is_well_formed).context("its content is inconsistent")
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RepositoryFormat {
    /// Format 1, which every release reads: one catalog lists all backups.
    SingleCatalog,
    /// Format 2, from release 0.4.0: each volume has its own catalog.
    Partitioned,
}

pub struct Repository {
    store: Box<dyn ObjectStore>,
    /// `None` for a bucket.
    pub(crate) directory: Option<Directory>,
    pub(crate) key: Key,
    uploaded_bytes: AtomicU64,
    /// Set once the repository is known to have format 2, which is final.
    partitioning: OnceLock<Partitioning>,
    /// See `enable_catalog_scan`.
    is_scan_enabled: bool,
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
    fn new(store: Box<dyn ObjectStore>, directory: Option<Directory>, key: Key) -> Self {
        Self { store, directory, key, uploaded_bytes: 0.into(), partitioning: OnceLock::new(), is_scan_enabled: false }
    }

    /// Calls `load_key` only if `location` is empty, so that no new key file is mistaken for that of an existing repository.
    pub fn create(location: &str, format: RepositoryFormat, load_key: impl FnOnce() -> Result<Key>) -> Result<Self> {
        let (store, directory) = open_store(location, true)?;
        for prefix in ["catalog", "catalog-copy", "data", "names", "volumes"] {
            let object =
                block_on(async { store.list(Some(&prefix.into())).try_next().await }).map_err(flatten_error)?;
            ensure!(object.is_none(), "a repository or other data already exists under {prefix}/");
        }
        let repository = Self::new(store, directory, load_key()?);
        let probe_name = format!("probe-{:016x}", rand::random::<u64>());
        repository.create_object(&probe_name, Bytes::from_static(b"1"))?;
        let has_overwritten = repository.create_object(&probe_name, Bytes::from_static(b"2"))?;
        repository.delete_objects(vec![probe_name.into()])?;
        ensure!(!has_overwritten, "the store ignores If-None-Match, so concurrent commands could destroy backups");
        repository.create_root(format)?;
        repository.release_reserve_during(|| ());
        Ok(repository)
    }

    fn create_root(&self, format: RepositoryFormat) -> Result<()> {
        let manifest = Some(Manifest { first_version: 1, is_migrating: false });
        let manifest = manifest.filter(|_| format == RepositoryFormat::Partitioned);
        let root = Catalog { repository_id: rand::random(), manifest, ..Catalog::default() };
        ensure!(self.append_version(&root)?, "a repository already exists");
        self.ensure_version_copy(&root)?;
        if manifest.is_some() {
            self.repeat_version(&root)?;
        }
        self.load_layout().map(drop)
    }

    /// Fails unless `key` is the repository's.
    pub fn open(location: &str, key: Key) -> Result<Self> {
        let (store, directory) = open_store(location, false)?;
        let repository = Self::new(store, directory, key);
        repository.load_layout()?;
        Ok(repository)
    }

    /// Returns the format that the last read of a catalog has found.
    pub fn get_format(&self) -> RepositoryFormat {
        self.partitioning.get().map_or(RepositoryFormat::SingleCatalog, |_| RepositoryFormat::Partitioned)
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
        let has_objects = |prefix| self.list_children(prefix).is_ok_and(|children| !children.objects.is_empty());
        if !has_objects("catalog") && !has_objects("catalog-copy") {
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

    fn seal_metadata<T: Metadata>(&self, name: &str, value: &T) -> Result<Vec<u8>> {
        let object = self.key.seal_object_as(value.get_envelope_version(), name, &value.encode_bytes());
        object.with_context(|| format!("cannot write object={name}"))
    }

    /// Returns what the object then holds, which differs from `value` if another process has created it first.
    pub(crate) fn create_metadata<T: Metadata>(&self, name: &str, value: T) -> Result<T> {
        let object = self.seal_metadata(name, &value)?;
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
}
