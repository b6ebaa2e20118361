//! Removes this machine's devices while their gateway still runs. Afterwards, an unmount would wait for ever.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::mount::{UnmountFlags, unmount};

use crate::{Device, Driver, read_mount_table};

const UNIT_NAME: &str = "tervol-devices.service";
/// The unit's `TimeoutStopSec` exceeds the sum of both timeouts.
const STOP_JOB_TIMEOUT: Duration = Duration::from_secs(900);
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Unmounts and removes every device once its users have stopped. After the timeout, writes the cached data, and fails
/// the further requests of the remaining ones.
pub fn remove_all_devices() -> Result<()> {
    if Device::list_devices().is_empty() {
        return Ok(());
    }
    wait_for_other_units();
    let (driver, mut devices, start_time) = (Driver::open()?, Device::list_devices(), Instant::now());
    while !devices.is_empty() && start_time.elapsed() < REMOVAL_TIMEOUT {
        let log_error =
            |error: &anyhow::Error| tracing::warn!(error = format!("{error:#}"), "cannot remove a device yet");
        devices.retain(|device| remove_device(&driver, device).inspect_err(log_error).is_err());
        std::thread::sleep(RETRY_INTERVAL);
    }
    rustix::fs::sync();
    devices.iter().try_for_each(|device| device.unmap_export(&driver, true))?;
    let paths = Vec::from_iter(devices.iter().map(Device::get_path));
    ensure!(paths.is_empty(), "devices={paths:?} were still in use after timeout={REMOVAL_TIMEOUT:?}");
    Ok(())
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
        std::thread::sleep(RETRY_INTERVAL);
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
