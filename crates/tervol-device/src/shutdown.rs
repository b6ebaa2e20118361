//! Removes this machine's devices while their gateway still runs. Afterwards, an unmount would wait for ever.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{self, ScopedJoinHandle};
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
        let probes = Vec::from_iter(remaining.iter().map(|&device| (device, scope.spawn(|| device.is_readable()))));
        let flush = scope.spawn(rustix::fs::sync);
        // A device that answers no read can keep the flush from reaching the others, whose own users may keep writing.
        let list_unresponsive =
            || Vec::from_iter(probes.iter().filter(|(_, probe)| !probe.is_finished()).map(|(device, _)| *device));
        wait_until_finished_or_stalled(&flush, list_unresponsive);
        list_unresponsive().iter().try_for_each(|device| device.unmap_export(driver, true))?;
        wait_until_finished_or_stalled(&flush, || remaining.clone());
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

/// A slow `flush` may take any time while one of the listed devices completes writes.
fn wait_until_finished_or_stalled<'a>(flush: &ScopedJoinHandle<()>, list_devices: impl Fn() -> Vec<&'a Device>) {
    let read_write_count = |device: &&Device| {
        let statistics = fs::read_to_string(locate_device(&device.get_name()).join("stat")).ok()?;
        statistics.split_whitespace().nth(4).map(String::from)
    };
    let (mut write_counts, mut progress_time) = (Vec::new(), Instant::now());
    while !flush.is_finished() && progress_time.elapsed() < STALL_TIMEOUT {
        let new_counts = Vec::from_iter(list_devices().iter().map(read_write_count));
        if new_counts != write_counts {
            (write_counts, progress_time) = (new_counts, Instant::now());
        }
        thread::sleep(RETRY_INTERVAL);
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
