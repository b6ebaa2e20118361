//! Removes this machine's devices while their gateway still runs. Afterwards, an unmount would wait for ever.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::mount::{UnmountFlags, unmount};

use crate::{Device, Driver, read_mount_table};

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
    let own_mounts = mounts.iter().filter(|mount| mount.device_name.as_ref().is_some_and(|name| names.contains(name)));
    let own_paths = Vec::from_iter(own_mounts.map(|mount| &mount.path));
    for mount in mounts.iter().rev().filter(|mount| own_paths.iter().any(|path| mount.path.starts_with(path))) {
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
