//! The locked directory of a server. The names of a shard's files start with its prefix, which is empty for shard 0.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, Dir, Mode, OFlags};
use tervol_protocol::MAX_SHARD_COUNT;

use super::create_durable_directory;
use crate::error::StoreError;
use crate::file_name::FileName;

/// The lock lasts until the last clone is dropped. Files are resolved relative to the locked descriptor, because `path`
/// can come to name the directory of another server.
#[derive(Clone)]
pub struct DataDirectory {
    path: PathBuf,
    handle: Arc<File>,
    is_writable: bool,
}

fn format_prefix(shard: usize) -> String {
    if shard == 0 { String::new() } else { format!("shard-{shard}.") }
}

fn format_name(shard: usize, file: FileName) -> String {
    format!("{}{file}", format_prefix(shard))
}

impl DataDirectory {
    /// Creates a writable directory if it is missing.
    pub fn lock(path: &Path, is_writable: bool) -> Result<Self, StoreError> {
        let wrap_error = |source| StoreError::Directory { path: path.to_owned(), source };
        if is_writable {
            create_durable_directory(path).map_err(wrap_error)?;
        }
        let handle = File::open(path).map_err(wrap_error)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::DirectoryLocked { path: path.to_owned() },
            TryLockError::Error(source) => wrap_error(source),
        })?;
        Ok(Self { path: path.to_owned(), handle: Arc::new(handle), is_writable })
    }

    /// A store names its files without the prefix, so its errors alone would blame the files of shard 0.
    pub fn describe_shard(shard: usize) -> String {
        format!("shard={shard} with file_prefix={:?}", format_prefix(shard))
    }

    fn wrap_error(&self, source: io::Error) -> StoreError {
        StoreError::Directory { path: self.path.clone(), source }
    }

    /// Counts the shards through the last one that has any file, and at least one.
    pub fn count_shards(&self) -> Result<usize, StoreError> {
        let names = self.list_names().map_err(|error| self.wrap_error(error))?;
        let last_shard = (1..MAX_SHARD_COUNT).rfind(|shard| !select_files(&names, *shard).is_empty());
        Ok(1 + last_shard.unwrap_or_default())
    }

    pub fn get_free_bytes(&self) -> Result<u64, StoreError> {
        let statistics = rustix::fs::fstatvfs(&self.handle).map_err(|error| self.wrap_error(error.into()))?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    pub(super) fn get_handle(&self) -> &File {
        &self.handle
    }

    pub(super) fn open_file(&self, shard: usize, file: FileName, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::CLOEXEC | if self.is_writable { OFlags::RDWR } else { OFlags::RDONLY };
        let (name, mode) = (format_name(shard, file), Mode::RUSR | Mode::WUSR);
        let handle = rustix::fs::openat(&self.handle, name, flags, mode)?;
        // Not every file system has `O_TMPFILE`. A crash before the removal leaves an empty file, which the next call reuses.
        if file == FileName::Backlog {
            self.remove_file(shard, file)?;
        }
        Ok(handle.into())
    }

    pub(super) fn remove_file(&self, shard: usize, file: FileName) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.handle, format_name(shard, file), AtFlags::empty())?)
    }

    /// Returns them in ascending order.
    pub(super) fn list_files(&self, shard: usize) -> io::Result<Vec<FileName>> {
        Ok(select_files(&self.list_names()?, shard))
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        Dir::read_from(&self.handle)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }
}

fn select_files(names: &[String], shard: usize) -> Vec<FileName> {
    let prefix = format_prefix(shard);
    let mut files: Vec<_> = names.iter().filter_map(|name| FileName::parse(name.strip_prefix(&prefix)?)).collect();
    files.sort_unstable();
    files
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A start removes the files that its manifest does not name, so it must not see those of another shard.
    #[test]
    fn list_only_the_files_of_one_shard() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::lock(path.path(), true).unwrap();
        assert_eq!(directory.count_shards().unwrap(), 1);
        let build_name = |shard: usize| FileName::Table { replica_id: tervol_protocol::ReplicaId(shard as u64) };
        for shard in [0, 1, 11] {
            directory.open_file(shard, build_name(shard), OFlags::CREATE).unwrap();
        }
        for shard in [0, 1, 11] {
            assert_eq!(directory.list_files(shard).unwrap(), [build_name(shard)]);
        }
        assert_eq!(directory.count_shards().unwrap(), 12);
    }

    #[test]
    fn use_no_file_of_a_new_directory_with_the_same_path() {
        let path = tempfile::tempdir().unwrap();
        let old_directory = DataDirectory::lock(path.path(), true).unwrap();
        std::fs::remove_dir(path.path()).unwrap();
        let new_directory = DataDirectory::lock(path.path(), true).unwrap();
        new_directory.open_file(0, FileName::Wal, OFlags::CREATE).unwrap();
        for file in [FileName::Wal, FileName::Manifest { copy: 0 }] {
            assert_eq!(old_directory.open_file(0, file, OFlags::CREATE).unwrap_err().kind(), io::ErrorKind::NotFound);
            assert_eq!(old_directory.remove_file(0, file).unwrap_err().kind(), io::ErrorKind::NotFound);
        }
        assert_eq!(old_directory.list_files(0).unwrap_or_default(), []);
        assert_eq!(new_directory.list_files(0).unwrap(), [FileName::Wal]);
    }
}
