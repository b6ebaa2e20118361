//! The mounts at staging and target paths.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail};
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

pub fn unmount_path(path: &Path) -> Result<()> {
    run_program(Command::new("umount").arg(path))
}
