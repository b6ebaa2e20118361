//! Blocking execution of disk operations on a real directory.

use std::fs::{DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use rustc_hash::FxHashMap;
use rustix::fs::{FallocateFlags, OFlags, SeekFrom};
use rustix::io::{Errno, ReadWriteFlags};

use super::{DiskOperation, DiskOutput, DiskSpace, FileName, PAGE_SIZE, allocate_zeroed_buffer};
use crate::StoreError;

pub(crate) struct Directory {
    path: PathBuf,
    /// Holds the exclusive lock.
    handle: File,
    is_writable: bool,
    files: Mutex<FxHashMap<FileName, Arc<File>>>,
    /// Whether the file system honors `RWF_NOWAIT`. Known once a file has been opened.
    supports_nowait: OnceLock<bool>,
    /// A file has been opened without `O_DIRECT`.
    is_buffered: AtomicBool,
}

impl Directory {
    pub(crate) fn open(path: &Path, is_writable: bool) -> Result<Self, StoreError> {
        let wrap_error = |source| StoreError::Directory { path: path.to_owned(), source };
        if is_writable {
            create_durable_directory(path).map_err(wrap_error)?;
        }
        let handle = File::open(path).map_err(wrap_error)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::DirectoryLocked { path: path.to_owned() },
            TryLockError::Error(source) => wrap_error(source),
        })?;
        Ok(Self {
            path: path.to_owned(),
            handle,
            is_writable,
            files: Mutex::default(),
            supports_nowait: OnceLock::new(),
            is_buffered: AtomicBool::new(false),
        })
    }

    fn lock_files(&self) -> MutexGuard<'_, FxHashMap<FileName, Arc<File>>> {
        self.files.lock().expect("no thread panics while it holds the file map")
    }

    pub(super) fn get_file(&self, file: FileName) -> io::Result<Arc<File>> {
        self.lock_files().get(&file).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    pub(super) fn supports_nowait(&self) -> bool {
        self.supports_nowait.get() == Some(&true)
    }

    /// Linux reports a failed writeback once per open file. A buffered write with `RWF_DSYNC` could take the ENOSPC of
    /// an earlier write for its own and be retried, and the next flush would succeed without the earlier data.
    pub(super) fn needs_separate_flush(&self, operation: &DiskOperation) -> bool {
        matches!(operation, DiskOperation::Write { is_durable: true, .. }) && self.is_buffered.load(Ordering::Relaxed)
    }

    fn open_file(&self, file: FileName, should_create: bool) -> io::Result<File> {
        let path = self.path.join(file.to_string());
        let mut options = OpenOptions::new();
        options.read(true).write(self.is_writable).create(should_create).mode(0o600);
        match options.clone().custom_flags(OFlags::DIRECT.bits().cast_signed()).open(&path) {
            // The file system does not support O_DIRECT. Flushes give the same durability without it.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                self.is_buffered.store(true, Ordering::Relaxed);
                options.open(&path)
            }
            result => result,
        }
    }

    pub(crate) fn execute(&self, operation: DiskOperation) -> io::Result<DiskOutput> {
        let has_separate_flush = self.needs_separate_flush(&operation);
        match operation {
            DiskOperation::Open { file, should_create } => {
                let handle = Arc::new(self.open_file(file, should_create)?);
                self.supports_nowait.get_or_init(|| probe_nowait(&handle));
                self.lock_files().entry(file).or_insert(handle);
            }
            DiskOperation::Read { file, offset, length } => {
                let (handle, mut buffer) = (self.get_file(file)?, allocate_zeroed_buffer(length));
                let mut read_length = 0;
                // An unaligned length means the end of the file.
                while read_length < length && read_length.is_multiple_of(PAGE_SIZE) {
                    match handle.read_at(&mut buffer[read_length..], offset + read_length as u64)? {
                        0 => break,
                        byte_count => read_length += byte_count,
                    }
                }
                return Ok(DiskOutput::Data(buffer.freeze()));
            }
            DiskOperation::Write { file, offset, data, is_durable } => {
                let handle = self.get_file(file)?;
                let (mut written_length, flags) = (0, get_write_flags(is_durable && !has_separate_flush));
                while written_length < data.len() {
                    let slices = [io::IoSlice::new(&data[written_length..])];
                    let position = offset + written_length as u64;
                    match rustix::io::pwritev2(&handle, &slices, position, flags)? {
                        0 => return Err(io::ErrorKind::WriteZero.into()),
                        byte_count => written_length += byte_count,
                    }
                }
                if has_separate_flush {
                    // Unlike a lack of space, this kind of error is never retried.
                    handle.sync_data().map_err(io::Error::other)?;
                }
            }
            DiskOperation::Flush { file } => self.get_file(file)?.sync_data()?,
            DiskOperation::PunchHole { file, offset, length } => {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                rustix::fs::fallocate(self.get_file(file)?, flags, offset, length)?;
            }
            DiskOperation::FindData { file, offset } => {
                return match rustix::fs::seek(self.get_file(file)?, SeekFrom::Data(offset)) {
                    Err(Errno::NXIO) => Ok(DiskOutput::Offset(None)),
                    result => Ok(DiskOutput::Offset(Some(result?))),
                };
            }
            DiskOperation::Remove { file } => {
                let _handle = self.lock_files().remove(&file);
                std::fs::remove_file(self.path.join(file.to_string()))?;
            }
            DiskOperation::List => {
                let mut files = Vec::new();
                for entry in std::fs::read_dir(&self.path)? {
                    files.extend(entry?.file_name().to_str().and_then(FileName::parse));
                }
                files.sort_unstable();
                return Ok(DiskOutput::Files(files));
            }
            DiskOperation::SyncDirectory => self.handle.sync_all()?,
            DiskOperation::GetSpace => {
                let statistics = rustix::fs::fstatvfs(&self.handle)?;
                return Ok(DiskOutput::Space(DiskSpace {
                    capacity_bytes: statistics.f_blocks * statistics.f_frsize,
                    free_bytes: statistics.f_bavail * statistics.f_frsize,
                }));
            }
            DiskOperation::Compute(job) => return Ok(DiskOutput::Computed(job())),
        }
        Ok(DiskOutput::Done)
    }
}

/// The kernel checks the flag before the offset, which is beyond every file so that no I/O follows.
fn probe_nowait(file: &File) -> bool {
    let result = rustix::io::preadv2(file, &mut [io::IoSliceMut::new(&mut [0])], 1 << 62, ReadWriteFlags::NOWAIT);
    result != Err(Errno::OPNOTSUPP)
}

pub(super) fn get_write_flags(is_durable: bool) -> ReadWriteFlags {
    if is_durable { ReadWriteFlags::DSYNC } else { ReadWriteFlags::empty() }
}

/// Like `create_dir_all`, but each new directory has mode 0700 and survives a power loss.
pub fn create_durable_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durable_directory(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    File::open(parent)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `/dev/null` refuses `O_DIRECT`, accepts every write and fails every flush.
    #[test]
    fn report_a_failed_flush_of_a_buffered_write_as_final() {
        let (path, file) = (tempfile::tempdir().unwrap(), FileName::Wal);
        std::os::unix::fs::symlink("/dev/null", path.path().join(file.to_string())).unwrap();
        let directory = Directory::open(path.path(), true).unwrap();
        directory.execute(DiskOperation::Open { file, should_create: false }).unwrap();
        let data = allocate_zeroed_buffer(PAGE_SIZE).freeze();
        let write_page =
            |is_durable| directory.execute(DiskOperation::Write { file, offset: 0, data: data.clone(), is_durable });
        assert!(write_page(false).is_ok());
        assert_eq!(write_page(true).err().map(|error| error.kind()), Some(io::ErrorKind::Other));
    }
}
