//! The sizes of the machine's disks, from which a server estimates its share of the machine. An unreadable size counts as zero.

use std::fs;
use std::path::Path;

/// The unit of `/sys/block/*/size`, whatever the device's sector size is.
const SECTOR_BYTES: u64 = 512;

/// `data_directory` need not exist.
pub fn read_file_system_bytes(data_directory: &Path) -> u64 {
    let directory = std::path::absolute(data_directory).unwrap_or_default();
    let file_system = directory.ancestors().find_map(|path| rustix::fs::statvfs(path).ok());
    file_system.map_or(0, |file_system| file_system.f_blocks * file_system.f_frsize)
}

/// Omits virtual devices, which have no `device` link and would count their disks twice.
pub fn list_disk_sizes(block_directory: &Path) -> Vec<u64> {
    let paths = fs::read_dir(block_directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let read_sectors =
        |path: std::path::PathBuf| fs::read_to_string(path.join("size")).ok()?.trim().parse::<u64>().ok();
    let sector_counts = paths.filter(|path| path.join("device").exists()).filter_map(read_sectors);
    sector_counts.map(|sector_count| sector_count * SECTOR_BYTES).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_only_physical_disks() {
        let root = tempfile::tempdir().unwrap();
        for (name, size, child) in
            [("nvme0n1", "8\n", "device"), ("sda", "2\n", "device"), ("sdb", "", "device"), ("dm-0", "10\n", "dm")]
        {
            fs::create_dir_all(root.path().join(name).join(child)).unwrap();
            fs::write(root.path().join(name).join("size"), size).unwrap();
        }
        let mut sizes = list_disk_sizes(root.path());
        sizes.sort_unstable();
        assert_eq!(sizes, [2 * SECTOR_BYTES, 8 * SECTOR_BYTES]);
    }
}
