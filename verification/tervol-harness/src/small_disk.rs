//! A small ext4 file system for each server of a local cluster, on a loop device.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use anyhow::{Result, ensure};

use crate::LocalCluster;

/// Moves the content of the directory `$1` to a file system of `$2` bytes, which it mounts there until stdin closes. That
/// also happens if the harness is killed. The image is an unlinked file in the directory `$3`.
const KEEPER_SCRIPT: &str = r#"
set -e
image=$(mktemp --tmpdir="$3" tervol-XXXXXX.image)
truncate --size "$2" "$image"
mkfs.ext4 -q -m 0 -b 4096 -T largefile "$image"
mv "$1" "$1.content"
mkdir "$1"
mount -o loop "$image" "$1"
# The WAL must stay fully allocated.
cp --archive --sparse=never "$1.content/." "$1"
rm --recursive "$image" "$1.content"
echo ready
read -r line || umount --lazy "$1"
"#;

/// Must be dropped before its cluster.
pub struct SmallDisk {
    keeper: Child,
    directory: PathBuf,
}

impl SmallDisk {
    /// Restarts `cluster` with each server's data directory on its own file system. Needs root.
    pub fn mount_all(cluster: &LocalCluster, size_bytes: u64, image_directory: &Path) -> Result<Vec<Self>> {
        cluster.stop_all_nodes()?;
        let servers = cluster.list_nodes()?.into_iter().filter(|node| node.role == "server");
        let disks =
            servers.map(|node| Self::mount(node.data_directory, size_bytes, image_directory)).collect::<Result<_>>()?;
        cluster.start_all_nodes()?;
        Ok(disks)
    }

    fn mount(directory: PathBuf, size_bytes: u64, image_directory: &Path) -> Result<Self> {
        let mut command = std::process::Command::new("sh");
        command.args(["-c", KEEPER_SCRIPT, "tervol-harness-disk"]).arg(&directory).arg(size_bytes.to_string());
        command.arg(image_directory).env("PATH", crate::network::build_search_path());
        let mut keeper = command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut line = String::new();
        BufReader::new(keeper.stdout.take().expect("stdout is piped")).read_line(&mut line)?;
        let disk = Self { keeper, directory };
        ensure!(
            line == "ready\n",
            "cannot mount a file system of size_bytes={size_bytes}: it needs root and e2fsprogs"
        );
        Ok(disk)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_capacity_bytes(&self) -> Result<u64> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        Ok(statistics.f_blocks * statistics.f_frsize)
    }

    /// Returns what `du` shows for the files whose names contain `pattern`.
    pub fn count_allocated_bytes(&self, pattern: &str) -> Result<u64> {
        let entries = std::fs::read_dir(&self.directory)?.flatten();
        let entries = entries.filter(|entry| entry.file_name().to_string_lossy().contains(pattern));
        // A running server may remove a file after it was listed.
        Ok(entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum())
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        // Closes stdin first.
        let _ = self.keeper.wait();
    }
}
