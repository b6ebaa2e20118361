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
///
/// If `$4` is `true`, the device resembles a data center's NVMe disk: its pages exist from the start, and it needs no flush.
const KEEPER_SCRIPT: &str = r#"
set -e
image=$(mktemp --tmpdir="$3" tervol-XXXXXX.image)
truncate --size "$2" "$image"
if "$4"; then
  dd if=/dev/zero of="$image" bs=2M count="$2" iflag=count_bytes conv=notrunc status=none
  mkfs.ext4 -q -m 0 -b 4096 -T largefile -E nodiscard,lazy_itable_init=0 "$image"
else
  mkfs.ext4 -q -m 0 -b 4096 -T largefile "$image"
fi
mv "$1" "$1.content"
mkdir "$1"
mount -o loop "$image" "$1"
# The WAL must stay fully allocated.
cp --archive --sparse=never "$1.content/." "$1"
rm --recursive "$image" "$1.content"
cache=/sys/dev/block/$(mountpoint --fs-devno "$1")/queue/write_cache
if "$4"; then echo 'write through' >"$cache"; fi
echo ready
read -r line || true
# The setting would outlast this use of the device.
if "$4"; then echo 'write back' >"$cache"; fi
umount --lazy "$1"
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
        let disks = servers
            .map(|node| Self::mount(node.data_directory, size_bytes, image_directory, false))
            .collect::<Result<_>>()?;
        cluster.start_all_nodes()?;
        Ok(disks)
    }

    /// Gives the data `directory` of a stopped server a device whose speed is independent of all others. Needs root.
    pub fn mount_in_memory(directory: PathBuf, size_bytes: u64) -> Result<Self> {
        Self::mount(directory, size_bytes, Path::new("/dev/shm"), true)
    }

    fn mount(directory: PathBuf, size_bytes: u64, image_directory: &Path, is_write_through: bool) -> Result<Self> {
        let mut command = std::process::Command::new("sh");
        command.args(["-c", KEEPER_SCRIPT, "tervol-harness-disk"]).arg(&directory).arg(size_bytes.to_string());
        command.arg(image_directory).arg(is_write_through.to_string()).env("PATH", crate::network::build_search_path());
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
