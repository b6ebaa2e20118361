//! The mounts at staging and target paths.

use std::fs;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};
use rustix::fs::CWD;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use tervol_device::{MountEntry, read_mount_table};
use tonic::Status;

use super::programs::run_program;
use crate::validation::FileSystem;

pub struct Mount {
    pub path: PathBuf,
    /// The kernel's name of the block device, such as `nbd0`, if there is one.
    pub device_name: Option<String>,
    /// `None` for the bind mount of a device file.
    pub file_system: Option<FileSystem>,
    pub is_read_only: bool,
}

pub fn list_mounts() -> Result<Vec<Mount>> {
    let convert_entry = |MountEntry { path, device_name, file_system_name, is_read_only }| Mount {
        path,
        device_name,
        file_system: FileSystem::find_by_name(&file_system_name),
        is_read_only,
    };
    Ok(read_mount_table()?.into_iter().map(convert_entry).collect())
}

/// `path` must be a result of [`parse_path`].
pub fn find_mount(path: &Path) -> Result<Option<Mount>> {
    Ok(list_mounts()?.into_iter().rfind(|mount| mount.path == path))
}

/// Resolves the symbolic links in the parent directory, as the mount table does.
pub fn parse_path(field_name: &str, text: &str) -> Result<PathBuf> {
    let path = Path::new(text);
    let (true, Some(parent), Some(name)) = (path.is_absolute(), path.parent(), path.file_name()) else {
        bail!(Status::invalid_argument(format!("{field_name}={text:?} is not an absolute path below /")));
    };
    Ok(parent.canonicalize().unwrap_or(parent.into()).join(name))
}

/// Sets the read-only flag before the mount is attached, because a remount would not propagate to other namespaces.
pub fn bind_path(source_path: &Path, target_path: &Path, is_read_only: bool) -> io::Result<()> {
    let mount = open_tree(CWD, source_path, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    if is_read_only {
        let attributes =
            libc::mount_attr { attr_set: libc::MOUNT_ATTR_RDONLY, attr_clr: 0, propagation: 0, userns_fd: 0 };
        let (descriptor, size_bytes) = (mount.as_raw_fd(), size_of_val(&attributes));
        // SAFETY: The descriptor is open, the path is a C string, and `attributes` has `size_bytes`.
        let result = unsafe {
            libc::syscall(
                libc::SYS_mount_setattr,
                descriptor,
                c"".as_ptr(),
                libc::AT_EMPTY_PATH,
                &attributes,
                size_bytes,
            )
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(move_mount(&mount, "", CWD, target_path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

/// A container that has started while `path` was mounted can have a private copy of that mount, which ends only with
/// the directory. Has no effect unless `path` is an empty directory.
pub fn detach_private_copies(path: &Path) -> Result<()> {
    let Ok(metadata) = path.metadata().and_then(|metadata| fs::remove_dir(path).map(|()| metadata)) else {
        return Ok(());
    };
    let result = fs::create_dir(path).and_then(|()| fs::set_permissions(path, metadata.permissions()));
    result.with_context(|| format!("cannot create {path:?} again"))
}

pub fn unmount_path(path: &Path) -> Result<()> {
    run_program(Command::new("umount").arg(path))
}
