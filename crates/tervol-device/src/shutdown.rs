//! Removes this machine's devices while their gateway still runs. Afterwards, an unmount would wait for ever.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::mount::{UnmountFlags, unmount};

use crate::{Device, Driver, MountEntry, read_mount_table};

const UNIT_NAME: &str = "tervol-devices.service";
/// The unit's `TimeoutStopSec` exceeds the sum of the timeouts.
const STOP_JOB_TIMEOUT: Duration = Duration::from_secs(900);
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);
/// Without any completed write. It covers a failover.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A device that completes writes gets no reads, which would use up its limit.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LOOP_DEPTH: usize = 4;

/// Unmounts and removes every device once its users have stopped. After the timeout, writes the cached data, and fails
/// the further requests of the remaining ones.
pub fn remove_all_devices() -> Result<()> {
    if Device::list_devices().is_empty() {
        return Ok(());
    }
    wait_for_other_units();
    let (driver, devices, deadline) = (&Driver::open()?, Device::list_devices(), Instant::now() + REMOVAL_TIMEOUT);
    // Each step can wait for a stalled device until its forced removal, so each has a thread.
    thread::scope(|scope| {
        let removals =
            Vec::from_iter(devices.iter().map(|device| scope.spawn(move || retry_removal(driver, device, deadline))));
        while Instant::now() < deadline && !removals.iter().all(ScopedJoinHandle::is_finished) {
            thread::sleep(RETRY_INTERVAL);
        }
        let remaining = Vec::from_iter(devices.iter().filter(|device| device.is_mapped()));
        flush_devices(scope, driver, &remaining)?;
        remaining.iter().try_for_each(|device| device.unmap_export(driver, true))?;
        let paths = Vec::from_iter(remaining.iter().map(|device| device.get_path()));
        ensure!(paths.is_empty(), "devices={paths:?} were still in use or stalled after timeout={REMOVAL_TIMEOUT:?}");
        Ok(())
    })
}

fn retry_removal(driver: &Driver, device: &Device, deadline: Instant) {
    while Instant::now() < deadline
        && let Err(error) = remove_device(driver, device)
    {
        tracing::warn!(error = format!("{error:#}"), "cannot remove a device yet");
        thread::sleep(RETRY_INTERVAL);
    }
}

/// What is known of one device's requests during the final flush.
struct DeviceProgress {
    write_count: Option<u64>,
    /// When the device last completed a write, or was known to have none to complete.
    progress_time: Instant,
}

impl DeviceProgress {
    /// `is_idle` says that the device has just answered a read, and has no write in flight. Returns whether it has completed a write.
    fn record_sample(&mut self, now: Instant, write_count: Option<u64>, is_idle: bool) -> bool {
        let has_written = std::mem::replace(&mut self.write_count, write_count) != write_count;
        if has_written || is_idle {
            self.progress_time = now;
        }
        has_written
    }

    fn is_stalled(&self, now: Instant) -> bool {
        now - self.progress_time >= STALL_TIMEOUT
    }
}

/// Writes all cached data, which may take any time while `devices` complete writes. Removes each device that stalls meanwhile, because
/// it would keep the flush from reaching the others, whose own users may keep writing.
fn flush_devices<'scope>(scope: &'scope Scope<'scope, '_>, driver: &Driver, devices: &[&'scope Device]) -> Result<()> {
    let flush = scope.spawn(flush_stacked_file_systems);
    let mut write_time = Instant::now();
    // The kernel counts no request that waits for a socket as in flight, so only a read shows that a device is idle.
    let start_probe = |device: &'scope Device| scope.spawn(|| device.is_readable());
    let progress = || DeviceProgress { write_count: None, progress_time: Instant::now() };
    let mut entries = Vec::from_iter(devices.iter().map(|&device| (device, progress(), start_probe(device))));
    // The flush may also wait for a device of another kind.
    while !flush.is_finished() && write_time.elapsed() < STALL_TIMEOUT * 2 {
        let now = Instant::now();
        for (device, progress, probe) in &mut entries {
            let is_probe_due = probe.is_finished() && now - progress.progress_time >= PROBE_INTERVAL;
            let is_idle = is_probe_due && read_counter(device, "inflight", 1).unwrap_or(0) == 0;
            if progress.record_sample(now, read_counter(device, "stat", 4), is_idle) {
                write_time = now;
            }
            if is_idle {
                *probe = start_probe(device);
            }
        }
        for (device, ..) in entries.extract_if(.., |(_, progress, _)| progress.is_stalled(now)) {
            device.unmap_export(driver, true)?;
            write_time = Instant::now();
        }
        thread::sleep(RETRY_INTERVAL);
    }
    Ok(())
}

fn read_counter(device: &Device, file_name: &str, field_index: usize) -> Option<u64> {
    let text = fs::read_to_string(locate_device(&device.get_name()).join(file_name)).ok()?;
    text.split_whitespace().nth(field_index)?.parse().ok()
}

/// One `sync` can leave the data of a loop device in the page cache of its backing file, whose file system it has already visited.
fn flush_stacked_file_systems() {
    rustix::fs::sync();
    let read_attribute = |name: &str, attribute| fs::read_to_string(locate_device(name).join(attribute)).ok();
    let mut names = list_entry_names(Path::new("/sys/block"));
    names.retain(|name| name.starts_with("nbd") || name.starts_with("loop"));
    let stacked_names = Vec::from_iter(names.iter().flat_map(|name| list_stacked_devices(name)));
    let writable_names = names.iter().filter(|name| read_attribute(name, "ro").as_deref() != Some("1\n"));
    let backing_files = writable_names.filter_map(|name| read_attribute(name, "loop/backing_file"));
    // Each further `sync` also waits for whatever the users of the devices have written meanwhile.
    let loop_count =
        backing_files.filter(|path| !is_stored_elsewhere(Path::new(path.trim_end()), &stacked_names)).count();
    (0..loop_count.min(MAX_LOOP_DEPTH)).for_each(|_| rustix::fs::sync());
}

/// Whether `path` is a regular file that is known to be on none of `device_names`. A file of btrfs or of an overlay names no device.
fn is_stored_elsewhere(path: &Path, device_names: &[String]) -> bool {
    let Some(metadata) = fs::metadata(path).ok().filter(fs::Metadata::is_file) else { return false };
    let (major, minor) = (rustix::fs::major(metadata.dev()), rustix::fs::minor(metadata.dev()));
    match fs::read_link(format!("/sys/dev/block/{major}:{minor}")) {
        Ok(device_path) => !device_names.iter().any(|name| device_path.ends_with(name)),
        Err(_) => rustix::fs::statfs(path).is_ok_and(|status| status.f_type == libc::TMPFS_MAGIC),
    }
}

/// A service may need a mount that it has no file open on, so an unmount that succeeds does not prove that its users have stopped.
fn wait_for_other_units() {
    let has_running_job = || {
        let output = Command::new("systemctl").args(["list-jobs", "--no-legend", "--full"]).output();
        let is_other_job = |line: &str| line.trim_end().ends_with(" running") && !line.contains(UNIT_NAME);
        output.is_ok_and(|output| String::from_utf8_lossy(&output.stdout).lines().any(is_other_job))
    };
    // No job runs between the end of one and the start of the next, so one sample proves nothing.
    let (start_time, mut idle_count) = (Instant::now(), 0);
    while idle_count < 3 && start_time.elapsed() < STOP_JOB_TIMEOUT {
        idle_count = if has_running_job() { 0 } else { idle_count + 1 };
        thread::sleep(RETRY_INTERVAL);
    }
}

fn remove_device(driver: &Driver, device: &Device) -> Result<()> {
    let names = list_stacked_devices(&device.get_name());
    let mounts = read_mount_table()?;
    let all_names =
        Vec::from_iter(Device::list_devices().iter().flat_map(|other| list_stacked_devices(&other.get_name())));
    for mount in list_own_mounts(&mounts, &names, &all_names) {
        unmount(&mount.path, UnmountFlags::empty())
            .map_err(|error| anyhow::anyhow!("cannot unmount {:?}: {error}", mount.path))?;
    }
    // The kernel refuses to remove a device of dm-crypt or LVM while it has a user.
    for dm_name in names.iter().flat_map(|name| fs::read_to_string(locate_device(name).join("dm/name"))) {
        let output = Command::new("dmsetup").args(["remove", "--noudevsync", "--", dm_name.trim_end()]).output();
        let output = output.context("cannot run dmsetup")?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    }
    device.unmap_export(driver, false)
}

/// Returns the mounts of `own_names` and the foreign ones below them, newest first. The mounts of the other `all_names`, and those
/// below them, are left to the threads of those devices, because an unmount waits while its device is stalled.
fn list_own_mounts<'a>(mounts: &'a [MountEntry], own_names: &[String], all_names: &[String]) -> Vec<&'a MountEntry> {
    let is_on =
        |mount: &MountEntry, names: &[String]| mount.device_name.as_ref().is_some_and(|name| names.contains(name));
    let is_own = |mount: &&MountEntry| {
        let parents = mounts.iter().filter(|parent| is_on(parent, all_names) && mount.path.starts_with(&parent.path));
        let owner = if is_on(mount, all_names) { Some(*mount) } else { parents.max_by_key(|parent| &parent.path) };
        owner.is_some_and(|owner| is_on(owner, own_names))
    };
    mounts.iter().rev().filter(is_own).collect()
}

fn locate_device(name: &str) -> PathBuf {
    Path::new("/sys/class/block").join(name)
}

fn list_entry_names(directory: &Path) -> Vec<String> {
    fs::read_dir(directory).into_iter().flatten().flatten().flat_map(|entry| entry.file_name().into_string()).collect()
}

/// Returns `name`, its partitions, and all devices above them. Each precedes those below it.
fn list_stacked_devices(name: &str) -> Vec<String> {
    let directory = locate_device(name);
    let mut children = list_entry_names(&directory);
    children.retain(|child| directory.join(child).join("partition").exists());
    children.extend(list_entry_names(&directory.join("holders")));
    children.iter().flat_map(|child| list_stacked_devices(child)).chain([name.into()]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_stall_that_follows_writes_or_answered_probes() {
        let start_time = Instant::now();
        for is_idle in [false, true] {
            let mut progress = DeviceProgress { write_count: None, progress_time: start_time };
            let stall_seconds = (0..100).find(|&seconds| {
                let now = start_time + Duration::from_secs(seconds);
                progress.record_sample(now, Some(if is_idle { 0 } else { seconds.min(25) }), is_idle && seconds <= 25);
                progress.is_stalled(now)
            });
            assert_eq!(stall_seconds, Some(25 + STALL_TIMEOUT.as_secs()), "is_idle={is_idle}");
        }
    }

    #[test]
    fn skip_only_backing_files_that_are_known_to_be_on_no_mapped_device() -> Result<()> {
        let file = rustix::fs::memfd_create("image", rustix::fs::MemfdFlags::CLOEXEC)?;
        let tmpfs_path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
        let cases = [(&*tmpfs_path, true), ("/dev/null", false), ("/proc/version", false), ("/image (deleted)", false)];
        for (path, expected) in cases {
            assert_eq!(is_stored_elsewhere(Path::new(path), &[]), expected, "path={path:?}");
        }
        Ok(())
    }

    #[test]
    fn assign_each_nested_mount_to_one_device() {
        let entries = [
            ("/", Some("vda")),
            ("/a", Some("nbd0")),
            ("/a/tmp", None),
            ("/a/b", Some("nbd1")),
            ("/a/b/tmp", None),
            ("/a/b/bind", Some("nbd0")),
        ];
        let mounts = entries.map(|(path, device_name)| MountEntry {
            path: path.into(),
            device_name: device_name.map(String::from),
            file_system_name: String::new(),
            is_read_only: false,
        });
        let names = ["nbd0", "nbd1"].map(String::from);
        let list_paths = |own_names| {
            Vec::from_iter(list_own_mounts(&mounts, own_names, &names).into_iter().map(|mount| &mount.path))
        };
        assert_eq!(list_paths(&names[..1]), ["/a/b/bind", "/a/tmp", "/a"].map(Path::new));
        assert_eq!(list_paths(&names[1..]), ["/a/b/tmp", "/a/b"].map(Path::new));
    }
}
