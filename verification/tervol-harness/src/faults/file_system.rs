//! Translates FUSE requests into operations on a faulty disk.

use std::ffi::OsStr;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};

use fuser::*;
use rustix::fs::{OFlags, SeekFrom};

use super::DiskFault;
use super::disk::Device;
use super::disk_state::{DiskState, PAGE_BYTES};

/// The kernel caches neither names, attributes nor data, so the backing directory can change under the mount.
const CACHE_DURATION: Duration = Duration::ZERO;
const OPEN_FLAGS: FopenFlags =
    FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES).union(FopenFlags::FOPEN_NOFLUSH);

/// Sends the error of `$result`, or else runs `$success`.
macro_rules! send_reply {
    ($reply:ident, $result:expr, |$value:pat_param| $success:expr) => {
        match $result {
            Ok($value) => $success,
            Err(error) => $reply.error(io::Error::from(error).into()),
        }
    };
}

pub(super) struct FileSystem(pub Arc<Mutex<Device>>);

impl FileSystem {
    fn lock_device(&self) -> MutexGuard<'_, Device> {
        self.0.lock().unwrap()
    }

    fn open_file(&self, name: &OsStr, should_create: bool) -> io::Result<FileAttr> {
        let state = &mut self.lock_device().state;
        let inode = state.open_file(&name.to_string_lossy(), should_create)?;
        get_attributes(state, INodeNo(inode))
    }
}

fn get_attributes(state: &mut DiskState, inode: INodeNo) -> io::Result<FileAttr> {
    let (metadata, kind) = match inode {
        INodeNo::ROOT => (state.directory.metadata()?, FileType::Directory),
        _ => (state.get_file(inode.0)?.file.metadata()?, FileType::RegularFile),
    };
    Ok(FileAttr {
        ino: inode,
        size: metadata.len(),
        blocks: metadata.blocks(),
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind,
        perm: 0o700,
        nlink: 1,
        uid: metadata.uid(),
        gid: metadata.gid(),
        rdev: 0,
        blksize: PAGE_BYTES as u32,
        flags: 0,
    })
}

/// Puts `data` into the volatile cache, as far as the device's fault allows.
fn start_write(device: &mut Device, inode: u64, offset: u64, data: &[u8], is_durable: bool) -> io::Result<()> {
    let range = offset..offset + data.len() as u64;
    device.state.check_space(inode, range.clone())?;
    let file = device.state.get_file(inode)?;
    let mut data = std::borrow::Cow::from(data);
    match device.fault {
        Some(DiskFault::FailWrites { pattern }) if file.name.contains(pattern) => {
            return Err(rustix::io::Errno::IO.into());
        }
        Some(DiskFault::HangAtWrite { pattern }) if file.name.contains(pattern) => device.fault = Some(DiskFault::Hang),
        Some(DiskFault::CorruptWrite { pattern, offset }) if file.name.contains(pattern) && range.contains(&offset) => {
            data.to_mut()[(offset - range.start) as usize] ^= 1;
            device.fault = None;
        }
        _ => {}
    }
    if !is_durable || device.fault == Some(DiskFault::Hang) {
        file.save_versions(range)?;
    }
    file.file.write_all_at(&data, offset)
}

fn get_space(state: &DiskState) -> io::Result<(u64, u64)> {
    Ok(match state.capacity_bytes {
        Some(capacity_bytes) => (capacity_bytes, capacity_bytes.saturating_sub(state.count_used_bytes()?)),
        None => {
            let statistics = rustix::fs::statvfs(&state.directory)?;
            (statistics.f_blocks * statistics.f_frsize, statistics.f_bavail * statistics.f_frsize)
        }
    })
}

impl Filesystem for FileSystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // At this limit, FUSE blocks the thread that submits to io_uring. A hung block device does not.
        let result = config.set_max_background(u16::MAX);
        result.map(drop).map_err(|limit| io::Error::other(format!("max_background is limited to {limit}")))
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        send_reply!(reply, self.open_file(name, false), |attributes| {
            reply.entry(&CACHE_DURATION, &attributes, Generation(0))
        });
    }

    fn create(
        &self,
        _: &Request,
        _: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        send_reply!(reply, self.open_file(name, true), |attributes| {
            reply.created(&CACHE_DURATION, &attributes, Generation(0), FileHandle(0), OPEN_FLAGS)
        });
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), OPEN_FLAGS);
    }

    fn forget(&self, _: &Request, inode: INodeNo, _: u64) {
        self.lock_device().state.forget_inode(inode.0);
    }

    fn unlink(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        send_reply!(reply, self.lock_device().state.remove_file(&name.to_string_lossy()), |()| reply.ok());
    }

    fn rename(
        &self,
        _: &Request,
        _: INodeNo,
        name: &OsStr,
        _: INodeNo,
        new_name: &OsStr,
        _: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let result = self.lock_device().state.rename_file(&name.to_string_lossy(), &new_name.to_string_lossy());
        send_reply!(reply, result, |()| reply.ok());
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let result = get_attributes(&mut self.lock_device().state, inode);
        send_reply!(reply, result, |attributes| reply.attr(&CACHE_DURATION, &attributes));
    }

    fn setattr(&self, _: &Request, inode: INodeNo, changes: SetAttr, _: Option<FileHandle>, _: bool, reply: ReplyAttr) {
        let state = &mut self.lock_device().state;
        let result = changes.size.map_or(Ok(()), |size| state.get_file(inode.0)?.file.set_len(size));
        let result = result.and_then(|()| get_attributes(state, inode));
        send_reply!(reply, result, |attributes| reply.attr(&CACHE_DURATION, &attributes));
    }

    fn readdir(&self, _: &Request, _: INodeNo, _: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        send_reply!(reply, self.lock_device().state.list_names(), |names| {
            let mut entries = (1..).zip(names).skip(offset as usize);
            // Stops once the reply is full. The inode number is a placeholder until `lookup`.
            entries.any(|(next_offset, name)| reply.add(INodeNo(u64::MAX), next_offset, FileType::RegularFile, name));
            reply.ok();
        });
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut device = self.lock_device();
        if let Some(DiskFault::FailReads { pattern }) = device.fault
            && device.state.get_file(inode.0).is_ok_and(|file| file.name.contains(pattern))
        {
            return reply.error(Errno::EIO);
        }
        device.complete_transfer(size.into(), move |state| {
            let result = state.and_then(|state| state.get_file(inode.0)?.read_range(offset, size.into()));
            send_reply!(reply, result, |data| reply.data(&data));
        });
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        // O_DSYNC makes only this write durable, not earlier writes to the same file.
        let is_durable = flags.0.cast_unsigned() & (OFlags::DSYNC | OFlags::SYNC).bits() != 0;
        let mut device = self.lock_device();
        let length = data.len() as u64;
        send_reply!(reply, start_write(&mut device, inode.0, offset, data, is_durable), |()| {
            device.complete_transfer(length, move |state| {
                send_reply!(reply, state.and_then(|state| state.get_file(inode.0)), |file| {
                    if is_durable {
                        file.mark_durable(offset..offset + length);
                    }
                    reply.written(length as u32);
                });
            })
        });
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let mut device = self.lock_device();
        if device.fault == Some(DiskFault::FailFlushes) {
            return reply.error(Errno::EIO);
        }
        device.complete_request(move |state| {
            let result = state.and_then(|state| state.get_file(inode.0)).map(|file| file.mark_durable(0..u64::MAX));
            send_reply!(reply, result, |()| reply.ok());
        });
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.lock_device().complete_request(move |state| {
            send_reply!(reply, state.map(|state| state.unflushed_names.clear()), |()| reply.ok());
        });
    }

    fn fallocate(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !mode.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let mut device = self.lock_device();
        let result = device.state.get_file(inode.0).and_then(|file| file.punch_hole(offset..offset + length));
        send_reply!(reply, result, |()| reply.ok());
    }

    fn lseek(&self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek) {
        let position = if whence == Whence::Data { SeekFrom::Data(offset) } else { SeekFrom::Hole(offset) };
        let mut device = self.lock_device();
        let result = device.state.get_file(inode.0).and_then(|file| Ok(rustix::fs::seek(&file.file, position)?));
        send_reply!(reply, result, |offset| reply.offset(offset));
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        send_reply!(reply, get_space(&self.lock_device().state), |(capacity_bytes, free_bytes)| {
            let free_count = free_bytes / PAGE_BYTES;
            let page_size = PAGE_BYTES as u32;
            reply.statfs(capacity_bytes / PAGE_BYTES, free_count, free_count, 0, 0, page_size, 255, page_size);
        });
    }
}
