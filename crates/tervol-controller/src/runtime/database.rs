//! The controller's redb file. Writes are durable in submission order, and queued ones share a commit.

use std::fs::{self, File};
use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};

use super::config::RuntimeError;
use super::format::{FORMAT_VERSION, LEGACY_FORMAT_VERSIONS};

pub(super) const FILE_NAME: &str = "controller.redb";
pub(super) const FORMAT_VERSION_KEY: &str = "format_version";
const WRITE_QUEUE_CAPACITY: usize = 256;
/// The log is in memory, so the file is read only at startup.
const CACHE_BYTES: usize = 16 << 20;

const LOG_TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
const VALUE_TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("values");

pub(super) enum Change {
    PutValue(&'static str, Vec<u8>),
    #[cfg(feature = "conversion")]
    RemoveValue(&'static str),
    PutEntry(u64, Vec<u8>),
    RemoveEntries((Bound<u64>, Bound<u64>)),
}

impl Change {
    pub fn put_format_version() -> Self {
        Self::put_json(FORMAT_VERSION_KEY, &FORMAT_VERSION)
    }

    pub fn put_json(key: &'static str, value: &impl Serialize) -> Self {
        Self::PutValue(key, serde_json::to_vec(value).expect("stored values have no non-string map keys"))
    }
}

struct Write {
    changes: Vec<Change>,
    on_completion: Box<dyn FnOnce(io::Result<()>) + Send>,
}

#[derive(Clone)]
pub(super) struct Database {
    path: PathBuf,
    file: Arc<redb::Database>,
    writes: mpsc::Sender<Write>,
}

impl Database {
    pub fn open(directory: &Path) -> Result<Self, RuntimeError> {
        let path = directory.join(FILE_NAME);
        Self::open_file(directory, path.clone()).map_err(|error| RuntimeError::Storage { path, error })
    }

    fn open_file(directory: &Path, path: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        if !path.try_exists()? {
            create_file(&path)?;
        }
        evict_cached_pages(&path)?;
        // By default, redb verifies its checksums only after a crash.
        let file = redb::Builder::new().set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(&path);
        let file = Arc::new(file.map_err(|error| match error {
            redb::DatabaseError::Storage(redb::StorageError::Corrupted(cause)) => build_damage_error(cause),
            error => io::Error::other(error),
        })?);
        commit_changes(&file, []).map_err(io::Error::other)?;
        let (writes, receiver) = mpsc::channel(WRITE_QUEUE_CAPACITY);
        let database = Self { path, file, writes };
        match database.read_format_version()? {
            Some(version) if version == FORMAT_VERSION || LEGACY_FORMAT_VERSIONS.contains(&version) => {}
            Some(version) => {
                return Err(io::Error::other(format!(
                    "format_version={version} is not supported: expected {FORMAT_VERSION}"
                )));
            }
            None => {
                commit_changes(&database.file, [&Change::put_format_version()]).map_err(io::Error::other)?;
                for ancestor in fs::canonicalize(directory)?.ancestors().take(2) {
                    File::open(ancestor)?.sync_all()?;
                }
            }
        }
        tokio::spawn(commit_writes(database.file.clone(), receiver));
        Ok(database)
    }

    /// Returns when the writer has released the file. No clone of `self` may remain.
    #[cfg(feature = "conversion")]
    pub async fn close(self) {
        drop(self.writes);
        while Arc::strong_count(&self.file) > 1 {
            tokio::task::yield_now().await;
        }
    }

    pub fn wrap_error(&self, error: io::Error) -> RuntimeError {
        RuntimeError::Storage { path: self.path.clone(), error }
    }

    pub fn read_value(&self, key: &str) -> io::Result<Option<Vec<u8>>> {
        let read = || -> Result<_, redb::Error> {
            Ok(self.file.begin_read()?.open_table(VALUE_TABLE)?.get(key)?.map(|value| value.value().to_vec()))
        };
        read().map_err(io::Error::other)
    }

    pub fn read_json<T: DeserializeOwned>(&self, key: &str) -> io::Result<Option<T>> {
        Ok(self.read_value(key)?.map(|bytes| serde_json::from_slice(&bytes)).transpose()?)
    }

    pub fn read_format_version(&self) -> io::Result<Option<u32>> {
        self.read_json(FORMAT_VERSION_KEY)
    }

    pub fn read_entries(&self) -> io::Result<Vec<(u64, Vec<u8>)>> {
        let read = || -> Result<_, redb::Error> {
            let table = self.file.begin_read()?.open_table(LOG_TABLE)?;
            let rows = table.iter()?.map(|row| row.map(|(index, entry)| (index.value(), entry.value().to_vec())));
            Ok(rows.collect::<Result<_, _>>()?)
        };
        read().map_err(io::Error::other)
    }

    /// Queues `changes` as one atomic write. `on_completion` runs when they are durable.
    pub async fn submit(
        &self,
        changes: Vec<Change>,
        on_completion: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        self.writes
            .send(Write { changes, on_completion: Box::new(on_completion) })
            .await
            .map_err(|_| build_stopped_error())
    }

    /// Returns when `changes` are durable.
    pub async fn write(&self, changes: Vec<Change>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit(changes, |result| drop(sender.send(result))).await?;
        receiver.await.map_err(|_| build_stopped_error())?
    }
}

/// redb writes its magic number last, and refuses a file without one. So a new file gets its name once it is complete.
fn create_file(path: &Path) -> io::Result<()> {
    let temporary_path = path.with_added_extension("partial");
    if temporary_path.try_exists()? {
        fs::remove_file(&temporary_path)?;
    }
    let database = redb::Database::create(&temporary_path).map_err(io::Error::other)?;
    commit_changes(&database, []).map_err(io::Error::other)?;
    // Another process may have started meanwhile.
    if path.try_exists()? { fs::remove_file(temporary_path) } else { fs::rename(temporary_path, path) }
}

/// After a failed flush, Linux keeps the pages that it did not write, and marks them clean.
fn evict_cached_pages(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.sync_data()?;
    Ok(rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
}

pub(super) fn build_damage_error(cause: String) -> io::Error {
    io::Error::other(format!("the data directory is damaged ({cause}): move it aside, and start on an empty one"))
}

fn build_stopped_error() -> io::Error {
    io::Error::other("the database writer has stopped")
}

/// Stops at the first failure: a later write must not become durable without an earlier one.
async fn commit_writes(file: Arc<redb::Database>, mut receiver: mpsc::Receiver<Write>) {
    loop {
        let mut writes = Vec::new();
        if receiver.recv_many(&mut writes, WRITE_QUEUE_CAPACITY).await == 0 {
            return;
        }
        let file = file.clone();
        let commit = tokio::task::spawn_blocking(move || {
            let result = commit_changes(&file, writes.iter().flat_map(|write| &write.changes));
            for write in writes {
                (write.on_completion)(result.as_ref().copied().map_err(|error| io::Error::other(error.to_string())));
            }
            result
        });
        if !matches!(commit.await, Ok(Ok(()))) {
            return;
        }
    }
}

fn commit_changes<'a>(file: &redb::Database, changes: impl IntoIterator<Item = &'a Change>) -> Result<(), redb::Error> {
    let transaction = file.begin_write()?;
    {
        let mut log = transaction.open_table(LOG_TABLE)?;
        let mut values = transaction.open_table(VALUE_TABLE)?;
        for change in changes {
            match change {
                Change::PutValue(key, value) => drop(values.insert(key, value.as_slice())?),
                #[cfg(feature = "conversion")]
                Change::RemoveValue(key) => drop(values.remove(key)?),
                Change::PutEntry(index, entry) => drop(log.insert(index, entry.as_slice())?),
                Change::RemoveEntries(range) => log.retain_in(*range, |_, _| false)?,
            }
        }
    }
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn replace_file_of_interrupted_creation() {
        let directory = tempfile::tempdir().unwrap();
        let temporary_path = directory.path().join("controller.redb.partial");
        fs::write(&temporary_path, [0; 8192]).unwrap();
        let database = Database::open(directory.path()).unwrap();
        assert_eq!(database.read_json(FORMAT_VERSION_KEY).unwrap(), Some(FORMAT_VERSION));
        assert!(!temporary_path.exists());
    }
}
