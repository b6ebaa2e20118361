//! Blocking execution of disk operations on the files of one shard.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, FallocateFlags, FlockOperation, OFlags, SeekFrom, StatxFlags};
use rustix::io::{Errno, ReadWriteFlags};
use tervol_protocol::ReplicaId;

use super::spare_files::SpareFiles;
use super::{DataDirectory, DiskOperation, DiskOutput, DiskSpace, FileName, PAGE_SIZE, allocate_zeroed_buffer};
use crate::error::{StoreError, is_resource_exhausted};

const MAX_EXTENSION_BYTES: u64 = 256 << 20;

pub(crate) struct Directory {
    root: DataDirectory,
    shard: usize,
    files: Mutex<FxHashMap<FileName, Arc<OpenFile>>>,
    /// Whether the file system honors `RWF_NOWAIT`. Known once a file has been opened.
    supports_nowait: OnceLock<bool>,
    /// A file has been opened without `O_DIRECT`, or its file system may ignore that flag.
    is_buffered: AtomicBool,
    spare_files: Mutex<SpareFiles>,
}

struct OpenFile {
    handle: Arc<File>,
    /// The size of the file before its last flush.
    durable_size: AtomicU64,
    /// A data file has at least this size.
    min_size: AtomicU64,
    extension_lock: Mutex<()>,
}

impl OpenFile {
    fn new(handle: Arc<File>) -> Self {
        Self { handle, durable_size: 0.into(), min_size: 0.into(), extension_lock: Mutex::default() }
    }

    /// Appends a hole, so that the file ends well after `end_offset`.
    ///
    /// ext4 and XFS hold a file's exclusive lock for a direct write that extends it, and ext4 until the write completes.
    fn extend_size(&self, end_offset: u64) -> io::Result<()> {
        // Every write past `min_size` takes the lock first, so none can extend the file between these two calls.
        let _lock = self.extension_lock.lock().expect("no thread panics while it extends a file");
        let mut size = self.handle.metadata()?.len();
        if size < end_offset {
            size = end_offset + end_offset.min(MAX_EXTENSION_BYTES);
            self.handle.set_len(size)?;
        }
        self.min_size.store(size, Ordering::Release);
        Ok(())
    }

    fn flush_data(&self) -> io::Result<()> {
        let size = self.handle.metadata()?.len();
        self.handle.sync_data()?;
        self.durable_size.fetch_max(size, Ordering::Relaxed);
        Ok(())
    }
}

impl Directory {
    pub(crate) fn open(path: &Path, is_writable: bool) -> Result<Self, StoreError> {
        Ok(Self::new(DataDirectory::lock(path, is_writable)?, 0))
    }

    pub(crate) fn new(root: DataDirectory, shard: usize) -> Self {
        Self {
            root,
            shard,
            files: Mutex::default(),
            supports_nowait: OnceLock::new(),
            is_buffered: AtomicBool::new(false),
            spare_files: Mutex::default(),
        }
    }

    fn lock_files(&self) -> MutexGuard<'_, FxHashMap<FileName, Arc<OpenFile>>> {
        self.files.lock().expect("no thread panics while it holds the file map")
    }

    pub(super) fn get_file(&self, file: FileName) -> io::Result<Arc<File>> {
        Ok(self.get_open_file(file)?.handle.clone())
    }

    fn get_open_file(&self, file: FileName) -> io::Result<Arc<OpenFile>> {
        self.lock_files().get(&file).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    pub(super) fn supports_nowait(&self) -> bool {
        self.supports_nowait.get() == Some(&true)
    }

    /// Linux reports a failed writeback once per open file. A buffered write with `RWF_DSYNC` could take the ENOSPC of
    /// an earlier write for its own and be retried, and the next flush would succeed without the earlier data.
    ///
    /// Before Linux 6.1.64 and 6.7, ext4 does not persist the size after a direct write with `RWF_DSYNC` that extends the file.
    pub(super) fn needs_separate_flush(&self, operation: &DiskOperation) -> bool {
        let DiskOperation::Write { file, offset, data, is_durable: true } = operation else { return false };
        let durable_size = self.lock_files().get(file).map_or(0, |file| file.durable_size.load(Ordering::Relaxed));
        offset + data.len() as u64 > durable_size || self.is_buffered.load(Ordering::Relaxed)
    }

    /// Returns whether `operation` may write past the end of a data file or of the backlog file.
    pub(super) fn needs_extension(&self, operation: &DiskOperation) -> bool {
        let DiskOperation::Write { file: file @ (FileName::Data { .. } | FileName::Backlog), offset, data, .. } =
            operation
        else {
            return false;
        };
        offset + data.len() as u64 > self.lock_files().get(file).map_or(0, |file| file.min_size.load(Ordering::Acquire))
    }

    fn open_file(&self, file: FileName, should_create: bool) -> io::Result<File> {
        let flags = if should_create { OFlags::CREATE } else { OFlags::empty() };
        match self.root.open_file(self.shard, file, flags | OFlags::DIRECT) {
            // The file system does not support O_DIRECT. Flushes give the same durability without it.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                self.is_buffered.store(true, Ordering::Relaxed);
                self.root.open_file(self.shard, file, flags)
            }
            Ok(handle) if may_buffer_writes(&handle) => {
                self.is_buffered.store(true, Ordering::Relaxed);
                Ok(handle)
            }
            result => result,
        }
    }

    /// Linux releases the lock of the directory without waiting for the io_uring requests of an exited process. But each
    /// request keeps its file open, and with it this lock. A start opens all files before it reads any, so no write of a
    /// predecessor can follow its reads.
    fn acquire_file_lock(&self, file: FileName, handle: &File, should_create: bool) -> io::Result<()> {
        // A file that is created was missing at the start.
        if !should_create && !self.lock_files().contains_key(&file) {
            match handle.try_lock() {
                Err(TryLockError::WouldBlock) => {
                    tracing::warn!(shard = self.shard, %file, "the file is locked; waiting for the disk requests of an earlier process");
                    rustix::io::retry_on_intr(|| rustix::fs::flock(handle, FlockOperation::LockExclusive))?;
                }
                result => result?,
            }
        }
        // Shared, so that this process can open the file again.
        handle.lock_shared()
    }

    fn lock_spare_files(&self) -> MutexGuard<'_, SpareFiles> {
        self.spare_files.lock().expect("no thread panics while it holds the spare files")
    }

    /// Holds the lock, so that no refill takes what it has released.
    fn open_file_with_reserve(&self, file: FileName, should_create: bool) -> io::Result<File> {
        let mut spare_files = self.lock_spare_files();
        loop {
            match self.open_file(file, should_create) {
                Err(error) if is_resource_exhausted(&error) && !spare_files.is_empty() => spare_files.release_file(),
                result => return result,
            }
        }
    }

    fn measure_space(&self, replica_ids: &BTreeSet<ReplicaId>, replica_count: usize) -> io::Result<DiskOutput> {
        /// The unit of `st_blocks`.
        const STAT_BLOCK_BYTES: u64 = 512;
        let statistics = rustix::fs::fstatvfs(self.root.get_handle())?;
        let file_count = self.lock_files().keys().filter(|name| name.get_replica_id().is_some()).count();
        let space = DiskSpace {
            capacity_bytes: statistics.f_blocks * statistics.f_frsize,
            free_bytes: statistics.f_bavail * statistics.f_frsize,
            is_out_of_files: !self.lock_spare_files().refill(self.root.get_handle(), replica_count, file_count),
        };
        let files: Vec<_> = (self.lock_files().iter())
            .filter(|(name, _)| name.is_owned_by(replica_ids))
            .map(|(name, file)| (*name, file.handle.clone()))
            .collect();
        let sizes = files.into_iter().map(|(name, handle)| Ok((name, handle.metadata()?.blocks() * STAT_BLOCK_BYTES)));
        Ok(DiskOutput::Space(space, sizes.collect::<io::Result<_>>()?))
    }

    pub(crate) fn execute(&self, operation: DiskOperation) -> io::Result<DiskOutput> {
        let has_separate_flush = self.needs_separate_flush(&operation);
        let needs_extension = self.needs_extension(&operation);
        match operation {
            DiskOperation::Open { file, should_create } => {
                let handle = Arc::new(self.open_file_with_reserve(file, should_create)?);
                self.acquire_file_lock(file, &handle, should_create)?;
                self.supports_nowait.get_or_init(|| probe_nowait(&handle));
                self.lock_files().entry(file).or_insert_with(|| OpenFile::new(handle).into());
            }
            DiskOperation::Read { file, offset, length } => {
                let handle = self.get_file(file)?;
                let mut buffer = allocate_zeroed_buffer(length);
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
                let file = self.get_open_file(file)?;
                if needs_extension {
                    file.extend_size(offset + data.len() as u64)?;
                }
                let mut written_length = 0;
                let flags = get_write_flags(is_durable && !has_separate_flush);
                while written_length < data.len() {
                    let slices = [io::IoSlice::new(&data[written_length..])];
                    let position = offset + written_length as u64;
                    match rustix::io::pwritev2(&file.handle, &slices, position, flags)? {
                        0 => return Err(io::ErrorKind::WriteZero.into()),
                        byte_count => written_length += byte_count,
                    }
                }
                if has_separate_flush {
                    // Unlike a lack of space, this kind of error is never retried.
                    file.flush_data().map_err(io::Error::other)?;
                }
            }
            DiskOperation::Flush { file } => self.get_open_file(file)?.flush_data()?,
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
            DiskOperation::FindEnd { file } => {
                return Ok(DiskOutput::Offset(Some(self.get_file(file)?.metadata()?.len())));
            }
            DiskOperation::Remove { file } => {
                let _handle = self.lock_files().remove(&file);
                self.root.remove_file(self.shard, file)?;
            }
            DiskOperation::List => return self.root.list_files(self.shard).map(DiskOutput::Files),
            DiskOperation::SyncDirectory => self.root.get_handle().sync_all()?,
            DiskOperation::GetSpace { replica_ids, replica_count } => {
                return self.measure_space(&replica_ids, replica_count);
            }
            DiskOperation::Compute(job) => return Ok(DiskOutput::Computed(job())),
        }
        Ok(DiskOutput::Done)
    }
}

/// Some file systems accept `O_DIRECT` and use the page cache anyway, such as ext4 with `data=journal`.
fn may_buffer_writes(file: &File) -> bool {
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok();
    let status = status.filter(|status| status.stx_mask & StatxFlags::DIOALIGN.bits() != 0);
    let magic = rustix::fs::fstatfs(file).map_or(0, |statistics| statistics.f_type as u32);
    !is_direct_io_certain(status.map(|status| status.stx_dio_offset_align), magic)
}

/// `offset_alignment` is that of statx(2), which some file systems report since Linux 6.1. It is zero without direct I/O.
fn is_direct_io_certain(offset_alignment: Option<u32>, file_system_magic: u32) -> bool {
    const XFS_MAGIC: u32 = 0x5846_5342;
    const FUSE_MAGIC: u32 = 0x6573_5546;
    offset_alignment.map_or([XFS_MAGIC, FUSE_MAGIC].contains(&file_system_magic), |alignment| alignment > 0)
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

    #[test]
    fn flush_separately_unless_the_file_size_is_durable() {
        let path = tempfile::tempdir().unwrap();
        let file = FileName::Wal;
        let directory = Directory::open(path.path(), true).unwrap();
        directory.execute(DiskOperation::Open { file, should_create: true }).unwrap();
        directory.is_buffered.store(false, Ordering::Relaxed);
        let create_write = |page: usize, is_durable| {
            let data = allocate_zeroed_buffer(PAGE_SIZE).freeze();
            DiskOperation::Write { file, offset: (page * PAGE_SIZE) as u64, data, is_durable }
        };
        let list_flushed_pages = || [0, 1, 2].map(|page| directory.needs_separate_flush(&create_write(page, true)));
        directory.execute(create_write(0, true)).unwrap();
        directory.execute(create_write(1, false)).unwrap();
        assert_eq!(list_flushed_pages(), [false, true, true]);
        directory.execute(DiskOperation::Flush { file }).unwrap();
        assert_eq!(list_flushed_pages(), [false, false, true]);
    }

    /// `request_handle` stands for the reference that the kernel holds during a request.
    #[test]
    fn wait_for_the_requests_of_an_earlier_process() {
        let path = tempfile::tempdir().unwrap();
        let file = FileName::Wal;
        let predecessor = Directory::open(path.path(), true).unwrap();
        for should_create in [true, false, true] {
            predecessor.execute(DiskOperation::Open { file, should_create }).unwrap();
        }
        let request_handle = predecessor.get_file(file).unwrap();
        drop(predecessor);
        let successor = Directory::open(path.path(), true).unwrap();
        let open = std::thread::spawn(move || successor.execute(DiskOperation::Open { file, should_create: false }));
        std::thread::sleep(std::time::Duration::from_millis(300));
        assert!(!open.is_finished());
        drop(request_handle);
        assert!(open.join().unwrap().is_ok());
    }

    #[test]
    fn assume_buffering_unless_the_file_system_rules_it_out() {
        const EXT4_MAGIC: u32 = 0xef53;
        let results = [Some(512), Some(0), None].map(|alignment| is_direct_io_certain(alignment, EXT4_MAGIC));
        assert_eq!(results, [true, false, false]);
        assert!(is_direct_io_certain(None, u32::from_be_bytes(*b"XFSB")));
        assert!(may_buffer_writes(&File::open("/proc/self/status").unwrap()));
    }

    /// `/dev/null` refuses `O_DIRECT`, accepts every write and fails every flush.
    #[test]
    fn report_a_failed_flush_of_a_buffered_write_as_final() {
        let path = tempfile::tempdir().unwrap();
        let file = FileName::Wal;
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
