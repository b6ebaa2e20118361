//! Chooses the `memory_limit` of a server that has none.
//!
//! The metadata of a server grows with its disk. Servers do not know of each other, so each takes the share of the machine's memory
//! that its disk has of the machine's disks. Above `BASE_BYTES` each, they therefore take at most half of it together.

use std::path::Path;

use tervol_server::runtime::{MemoryLimits, read_memory_limits};

use super::disks::{list_disk_sizes, read_file_system_bytes};

/// The default of a small disk, unless the server's own control group is smaller.
pub const BASE_BYTES: u64 = 1 << 30;
const MAX_BYTES: u64 = 16 << 30;
/// 1 GiB per 2 TB.
const DISK_DIVISOR: u64 = 2_000_000_000_000 / BASE_BYTES;

#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// Of the file system with the data directory.
    disk_bytes: u64,
    all_disk_bytes: u64,
    memory_bytes: u64,
    group_limits: MemoryLimits,
}

impl Machine {
    /// `data_directory` need not exist. An unreadable size counts as zero.
    pub fn read(data_directory: &Path) -> Self {
        let system = rustix::system::sysinfo();
        Self {
            disk_bytes: read_file_system_bytes(data_directory),
            all_disk_bytes: list_disk_sizes(Path::new("/sys/block")).into_iter().sum(),
            memory_bytes: system.totalram * u64::from(system.mem_unit),
            group_limits: read_memory_limits(),
        }
    }

    pub fn compute_memory_limit(&self) -> u64 {
        let shared_bytes = self.memory_bytes.min(self.group_limits.ancestor_bytes.unwrap_or(u64::MAX)) / 2;
        let disk_share = self.disk_bytes as f64 / self.all_disk_bytes.max(self.disk_bytes).max(1) as f64;
        let limit_bytes = (self.disk_bytes / DISK_DIVISOR).min((shared_bytes as f64 * disk_share) as u64);
        // The kernel charges the group for sockets too, and the process can briefly exceed its budget.
        let group_bytes = self.group_limits.own_bytes.into_iter().chain(self.group_limits.ancestor_bytes).min();
        limit_bytes.clamp(BASE_BYTES, MAX_BYTES).min(group_bytes.unwrap_or(u64::MAX) / 4 * 3) >> 20 << 20
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_the_disk_within_the_share_of_the_machine_and_of_the_control_group() {
        for (disk_tb, disk_count, memory_gib, own_mib, ancestor_mib, expected_mib) in [
            (0, 0, 64, None, None, 1024),
            (1, 1, 1, None, None, 1024),
            (15, 1, 256, None, None, 7682),
            (15, 0, 8, None, None, 4096),
            (15, 16, 128, None, None, 4096),
            (15, 16, 16, None, None, 1024),
            (100, 1, 256, None, None, 16384),
            (15, 4, 256, Some(4096), None, 3072),
            (15, 4, 256, Some(512), None, 384),
            (15, 4, 256, None, Some(16384), 2048),
            (15, 1, 256, None, Some(1024), 768),
        ] {
            let (disk_bytes, get_bytes) = (disk_tb * 1_000_000_000_000, |mib: u64| mib << 20);
            let group_limits =
                MemoryLimits { own_bytes: own_mib.map(get_bytes), ancestor_bytes: ancestor_mib.map(get_bytes) };
            let machine = Machine {
                disk_bytes,
                all_disk_bytes: disk_count * disk_bytes,
                memory_bytes: memory_gib << 30,
                group_limits,
            };
            assert_eq!(machine.compute_memory_limit() >> 20, expected_mib, "machine={machine:?}");
        }
    }
}
