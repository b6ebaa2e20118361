//! Chooses the `shard_count` of a server that has none: a shard per two cores of its share of the machine.
//!
//! Servers do not know of each other, so each assumes another server on every disk that is at least half as large as its own.

use std::path::Path;

use super::disks::{list_disk_sizes, read_file_system_bytes};

/// More shards split the group commits of one disk without using it better.
const MAX_COUNT: usize = 4;
/// The second core is for the kernel, and for the encryption and the checksums of rebuilds. With a shard per core, guests wait for
/// those. See `journal/data-path-threads.md`.
const CORES_PER_SHARD: usize = 2;
/// Further disks may belong to other programs, so the estimate of the servers divides the cores at most by this.
const MAX_CORES_PER_SHARD: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Cores {
    /// Within the process's CPU set and quota.
    own_count: usize,
    machine_count: usize,
}

impl Cores {
    pub fn read() -> Self {
        let own_count = std::thread::available_parallelism().map_or(1, usize::from);
        let statistics = <procfs::KernelStats as procfs::CurrentSI>::current();
        Self { own_count, machine_count: statistics.map_or(own_count, |statistics| statistics.cpu_time.len()) }
    }

    /// For one of `server_count` servers on the machine, each of which may have a CPU set or quota of its own.
    pub fn count_shards(self, server_count: usize) -> usize {
        let core_count = self.machine_count.div_ceil(server_count.max(1)).min(self.own_count);
        (core_count / CORES_PER_SHARD).max(self.own_count / MAX_CORES_PER_SHARD).clamp(1, MAX_COUNT)
    }

    /// For one of `server_count` servers that share the cores of this process.
    pub fn count_local_shards(self, server_count: usize) -> usize {
        Self { machine_count: self.own_count, ..self }.count_shards(server_count)
    }
}

/// `data_directory` need not exist.
pub fn estimate_server_count(data_directory: &Path) -> usize {
    count_similar_disks(read_file_system_bytes(data_directory), &list_disk_sizes(Path::new("/sys/block")))
}

fn count_similar_disks(own_bytes: u64, disk_sizes: &[u64]) -> usize {
    disk_sizes.iter().filter(|disk_bytes| **disk_bytes >= own_bytes / 2).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divide_the_cores_among_the_data_disks() {
        // The first disk holds the system.
        let cases: [(usize, usize, u64, &[u64], usize); 11] = [
            (4, 4, 2000, &[100, 2000], 2),
            (4, 4, 2000, &[], 2),
            (3, 32, 2000, &[100, 2000], 1),
            (8, 8, 2000, &[100, 2000], 4),
            (4, 4, 2000, &[100, 2000, 2000, 2000, 2000], 1),
            (8, 8, 2000, &[100, 2000, 2000, 2000, 2000], 2),
            (16, 16, 2000, &[100, 2000, 2000, 2000, 2000], 4),
            (4, 4, 8000, &[100, 2000, 2000, 2000, 2000], 2),
            (2, 64, 2000, &[100, 2000, 2000], 1),
            (4, 16, 2000, &[100, 2000, 2000, 2000, 2000], 2),
            (1, 1, 2000, &[100, 2000, 2000], 1),
        ];
        for (own_count, machine_count, own_bytes, disk_sizes, expected) in cases {
            let cores = Cores { own_count, machine_count };
            let shard_count = cores.count_shards(count_similar_disks(own_bytes, disk_sizes));
            assert_eq!(shard_count, expected, "cores={cores:?} own_bytes={own_bytes} disk_sizes={disk_sizes:?}");
        }
    }

    #[test]
    fn divide_only_the_own_cores_among_local_servers() {
        let count_shards = |own_count| Cores { own_count, machine_count: 64 }.count_local_shards(4);
        assert_eq!([1, 4, 8, 64].map(count_shards), [1, 1, 2, 4]);
    }
}
