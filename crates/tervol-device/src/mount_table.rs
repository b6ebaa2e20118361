//! The mount table. Unlike `stat`, it also describes a file system that has shut down after an I/O error.

use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::PathBuf;

use anyhow::Result;

pub struct MountEntry {
    pub path: PathBuf,
    /// The kernel's name of the block device, such as `nbd0`, if there is one.
    pub device_name: Option<String>,
    pub file_system_name: String,
    pub is_read_only: bool,
}

pub fn read_mount_table() -> Result<Vec<MountEntry>> {
    // Another program's mount may have a path that is not UTF-8.
    let text = String::from_utf8_lossy(&std::fs::read("/proc/self/mountinfo")?).into_owned();
    let parse_line = |line| {
        let entry = procfs::process::MountInfo::from_line(line)?;
        let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
        let path = entry.mount_point.to_string_lossy().into_owned();
        let path = escapes.iter().fold(path, |path, (escape, character)| path.replace(escape, character));
        let device_number =
            entry.fs_type.ends_with("tmpfs").then(|| find_device_number(&path)).flatten().unwrap_or(entry.majmin);
        let device_path = std::fs::read_link(format!("/sys/dev/block/{device_number}")).unwrap_or_default();
        Ok(MountEntry {
            path: path.into(),
            device_name: device_path.file_name().map(|name| name.to_string_lossy().into()),
            file_system_name: entry.fs_type,
            is_read_only: entry.mount_options.contains_key("ro"),
        })
    };
    text.lines().map(parse_line).collect()
}

/// Returns `MAJOR:MINOR` of a device file. Its name does not identify it, because a dm-crypt device has two.
fn find_device_number(path: &str) -> Option<String> {
    let number = std::fs::metadata(path).ok().filter(|metadata| metadata.file_type().is_block_device())?.rdev();
    Some(format!("{}:{}", rustix::fs::major(number), rustix::fs::minor(number)))
}
