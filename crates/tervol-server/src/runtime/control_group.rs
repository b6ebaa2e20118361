//! Reads the disk and CPU quotas and the memory limits that the process's control groups impose.

use std::fs;
use std::num::NonZeroU64;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tervol_storage::Direction::{self, Read, Write};
use tervol_storage::DiskQuota;
use tervol_storage::QuotaUnit::{self, Bytes, Requests};

/// The file of version 1 and the key in the `io.max` of version 2, for each kind of quota.
const QUOTA_NAMES: [(&str, &str, Direction, QuotaUnit); 4] = [
    ("blkio.throttle.read_bps_device", "rbps=", Read, Bytes),
    ("blkio.throttle.write_bps_device", "wbps=", Write, Bytes),
    ("blkio.throttle.read_iops_device", "riops=", Read, Requests),
    ("blkio.throttle.write_iops_device", "wiops=", Write, Requests),
];

/// Returns the quotas of the disk that holds `directory`. An unreadable file counts as no quota.
pub(super) fn read_disk_quotas(directory: &Path) -> Vec<DiskQuota> {
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    find_disk(directory).map_or_else(Vec::new, |disk| read_quotas(Path::new("/sys/fs/cgroup"), &memberships, &disk))
}

/// Returns `MAJOR:MINOR`. Quotas apply to whole disks, not to partitions.
fn find_disk(directory: &Path) -> Option<String> {
    let device = fs::metadata(directory).ok()?.dev();
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let path = Path::new("/sys/dev/block").join(&device);
    if path.join("partition").exists() {
        Some(fs::read_to_string(path.join("../dev")).ok()?.trim().into())
    } else {
        Some(device)
    }
}

/// Yields the directory of each group with `controller` in `memberships`, the content of `/proc/PID/cgroup`, and then those of its
/// ancestors. Each comes with its distance from the group, and whether it has version 2. In a container, the mount point is its group.
fn iter_groups(
    mount_point: &Path,
    memberships: &str,
    controller: &str,
) -> impl Iterator<Item = (PathBuf, usize, bool)> {
    let groups = memberships.lines().filter_map(move |line| match line.split_once(':')?.1.split_once(":/")? {
        ("", group) => Some((mount_point.to_owned(), group, true)),
        (names, group) => {
            names.split(',').find(|name| *name == controller).map(|name| (mount_point.join(name), group, false))
        }
    });
    groups.flat_map(|(root, group, is_version_2)| {
        Path::new(group).ancestors().enumerate().map(move |(depth, group)| (root.join(group), depth, is_version_2))
    })
}

/// The lowest limits of the control groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryLimits {
    pub own_bytes: Option<u64>,
    /// Other servers may share it.
    pub ancestor_bytes: Option<u64>,
}

/// An unreadable file counts as no limit.
pub fn read_memory_limits() -> MemoryLimits {
    find_memory_limits(Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").unwrap_or_default())
}

fn find_memory_limits(mount_point: &Path, memberships: &str) -> MemoryLimits {
    let find_limit = |is_own: bool| {
        let groups = iter_groups(mount_point, memberships, "memory").filter(|(_, depth, _)| (*depth == 0) == is_own);
        let paths = groups.flat_map(|(directory, _, is_version_2)| {
            let names: &[_] = if is_version_2 { &["memory.max", "memory.high"] } else { &["memory.limit_in_bytes"] };
            names.iter().map(move |name| directory.join(name))
        });
        paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok()).min()
    };
    MemoryLimits { own_bytes: find_limit(true), ancestor_bytes: find_limit(false) }
}

/// Returns the lowest quota, in cores. An unreadable file counts as no quota.
pub(super) fn read_cpu_quota() -> Option<f64> {
    find_cpu_quota(Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").unwrap_or_default())
}

fn find_cpu_quota(mount_point: &Path, memberships: &str) -> Option<f64> {
    let quotas = iter_groups(mount_point, memberships, "cpu").filter_map(|(directory, _, is_version_2)| {
        let read_file = |file_name| fs::read_to_string(directory.join(file_name)).ok();
        let text = match is_version_2 {
            true => read_file("cpu.max")?,
            false => [read_file("cpu.cfs_quota_us")?, read_file("cpu.cfs_period_us")?].join(" "),
        };
        // Without a quota, the first field is `max` or -1.
        let mut fields = text.split_whitespace().map(|field| field.parse::<NonZeroU64>().ok());
        Some(fields.next()??.get() as f64 / fields.next()??.get() as f64)
    });
    quotas.min_by(f64::total_cmp)
}

fn read_quotas(mount_point: &Path, memberships: &str, disk: &str) -> Vec<DiskQuota> {
    let read_quota = |(file_name, key, direction, unit)| {
        let rates = iter_groups(mount_point, memberships, "blkio").filter_map(|(directory, _, is_version_2)| {
            let (file_name, key) = if is_version_2 { ("io.max", key) } else { (file_name, "") };
            parse_rate(&fs::read_to_string(directory.join(file_name)).ok()?, disk, key)
        });
        Some(DiskQuota { direction: Some(direction), unit, rate: rates.min()? })
    };
    QUOTA_NAMES.into_iter().filter_map(read_quota).collect()
}

fn parse_rate(rules: &str, disk: &str, key: &str) -> Option<u64> {
    let rule = rules.lines().find_map(|line| line.strip_prefix(disk)?.strip_prefix(' '))?;
    rule.split(' ').find_map(|field| field.strip_prefix(key)?.parse().ok()).filter(|rate| *rate > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_the_lowest_cpu_quota_of_both_versions() {
        let root = tempfile::tempdir().unwrap();
        for (path, content) in [
            ("pod/cpu.max", "50000 100000\n"),
            ("pod/server/cpu.max", "200000 100000\n"),
            ("free/cpu.max", "max 100000\n"),
            ("free/empty/cpu.max", ""),
            ("free/empty/zero/cpu.max", "1000 0"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("cpu/docker/cpu.cfs_quota_us", "15000\n"),
            ("cpu/docker/cpu.cfs_period_us", "5000\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        for (memberships, expected) in [
            ("0::/pod/server\n", Some(0.5)),
            ("3:cpu,cpuacct:/docker/1f\n0::/\n", Some(3.0)),
            ("3:cpuset:/docker\n2:cpu:/\n0::/free/empty/zero\n", None),
        ] {
            assert_eq!(find_cpu_quota(root.path(), memberships), expected, "memberships={memberships:?}");
        }
    }

    #[test]
    fn read_the_lowest_memory_limits_of_both_versions() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit) in [
            ("slice/memory.max", "900\n"),
            ("slice/server/memory.max", "max\n"),
            ("slice/server/memory.high", "300\n"),
            ("memory/memory.limit_in_bytes", "400\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        for (memberships, own_bytes, ancestor_bytes) in
            [("0::/slice/server\n", Some(300), Some(900)), ("4:memory:/\n0::/\n", Some(400), None), (":\n", None, None)]
        {
            assert_eq!(find_memory_limits(root.path(), memberships), MemoryLimits { own_bytes, ancestor_bytes });
        }
    }

    #[test]
    fn read_the_lowest_quotas_of_both_versions() {
        let root = tempfile::tempdir().unwrap();
        for (path, rules) in [
            ("pod/io.max", "8:16 rbps=100 wbps=max riops=max wiops=0\n"),
            ("pod/server/io.max", "8:1 rbps=1 wbps=1\n8:16 rbps=200 wbps=max riops=30 wiops=\u{e9}\n"),
            ("blkio/blkio.throttle.write_bps_device", "8:160 1\n8:16 400\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, rules).unwrap();
        }
        let create_quota = |direction, unit, rate| DiskQuota { direction: Some(direction), unit, rate };
        for (memberships, expected) in [
            ("0::/pod/server\n", vec![create_quota(Read, Bytes, 100), create_quota(Read, Requests, 30)]),
            ("8:cpu:/pod\n7:blkio:/docker/1f\n0::/\n", vec![create_quota(Write, Bytes, 400)]),
            ("0::/other\n:\n\n", vec![]),
        ] {
            assert_eq!(read_quotas(root.path(), memberships, "8:16"), expected, "memberships={memberships:?}");
        }
    }
}
