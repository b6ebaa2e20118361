//! Removes this machine's devices while their gateway still runs. Afterwards, an unmount would wait for ever.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::mount::{UnmountFlags, unmount};

use crate::{Device, Driver, read_mount_table};

/// Exceeds the 90 s that systemd gives the devices' users to stop.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Unmounts and removes every device once its users have stopped. After the timeout, writes the cached data, and fails
/// the further requests of the remaining ones.
pub fn remove_all_devices() -> Result<()> {
    let (mut devices, start_time) = (Device::list_devices(), Instant::now());
    if devices.is_empty() {
        return Ok(());
    }
    let driver = Driver::open()?;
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

fn remove_device(driver: &Driver, device: &Device) -> Result<()> {
    let names = list_stacked_devices(&device.get_name());
    let mounts = read_mount_table()?;
    let own_mounts = mounts.iter().filter(|mount| mount.device_name.as_ref().is_some_and(|name| names.contains(name)));
    let own_paths = Vec::from_iter(own_mounts.map(|mount| &mount.path));
    for mount in mounts.iter().rev().filter(|mount| own_paths.iter().any(|path| mount.path.starts_with(path))) {
        unmount(&mount.path, UnmountFlags::empty())
            .map_err(|error| anyhow::anyhow!("cannot unmount {:?}: {error}", mount.path))?;
    }
    // dm-crypt and LVM keep a device open until the end of the shutdown, but have no cache.
    let has_holder = names.iter().any(|name| !list_entry_names(&locate_device(name).join("holders")).is_empty());
    if has_holder { Ok(()) } else { device.unmap_export(driver, false) }
}

fn locate_device(name: &str) -> PathBuf {
    Path::new("/sys/class/block").join(name)
}

fn list_entry_names(directory: &Path) -> Vec<String> {
    fs::read_dir(directory).into_iter().flatten().flatten().flat_map(|entry| entry.file_name().into_string()).collect()
}

/// Returns `name`, its partitions, and all devices above them.
fn list_stacked_devices(name: &str) -> Vec<String> {
    let directory = locate_device(name);
    let mut children = list_entry_names(&directory);
    children.retain(|child| directory.join(child).join("partition").exists());
    children.extend(list_entry_names(&directory.join("holders")));
    children.iter().flat_map(|child| list_stacked_devices(child)).chain([name.into()]).collect()
}
