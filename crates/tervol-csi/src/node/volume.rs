//! The devices of a volume on this machine: an NBD device, and with LUKS a dm-crypt device above it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use tervol_device::{Device, Driver};
use tervol_protocol::{ExportMode, ExportName};

use super::mounts::{Mount, list_mounts};
use super::programs::{create_cryptsetup_command, run_program, run_program_with_input};
use crate::names::is_encrypted;
use crate::validation::FileSystem;

pub struct MappedVolume {
    pub volume_id: String,
    pub device: Device,
}

pub fn has_token_of_volume(export_name: &str, volume_id: &str) -> bool {
    export_name.parse().is_ok_and(|name: ExportName| name.volume == volume_id && name.mode == ExportMode::Token)
}

impl MappedVolume {
    /// There is at most one, because staging first removes that of an earlier token.
    pub fn find_volume(volume_id: &str) -> Option<Self> {
        let device = Device::list_devices().into_iter().find(|device| {
            !device.belongs_to_operator() && has_token_of_volume(&device.get_export_name(), volume_id)
        })?;
        Some(Self { volume_id: volume_id.into(), device })
    }

    pub fn map_export(driver: &Driver, volume_id: &str, uri: &str) -> Result<Self> {
        Ok(Self { volume_id: volume_id.into(), device: Device::map_export(driver, uri)? })
    }

    fn get_crypt_name(&self) -> String {
        format!("tervol-{}", self.volume_id)
    }

    /// Returns the kernel's name of the open dm-crypt device.
    fn find_crypt_device(&self) -> Option<String> {
        let is_own = |holder: &fs::DirEntry| {
            fs::read_to_string(holder.path().join("dm/name")).is_ok_and(|name| name.trim_end() == self.get_crypt_name())
        };
        let holders = fs::read_dir(format!("/sys/block/{}/holders", self.device.get_name())).ok()?;
        holders.flatten().find(is_own)?.file_name().into_string().ok()
    }

    /// Returns the kernel's name of the device that pods use, or `None` while LUKS is closed.
    pub fn find_data_device(&self) -> Option<String> {
        if is_encrypted(&self.volume_id) { self.find_crypt_device() } else { Some(self.device.get_name()) }
    }

    pub fn get_data_path(&self) -> Result<PathBuf> {
        let name =
            self.find_data_device().with_context(|| format!("LUKS is closed on volume_id={:?}", self.volume_id))?;
        Ok(format!("/dev/{name}").into())
    }

    pub fn has_mount(&self, mount: &Mount) -> bool {
        mount.device_name.is_some() && mount.device_name == self.find_data_device()
    }

    pub fn list_mounts(&self) -> Result<Vec<Mount>> {
        Ok(list_mounts()?.into_iter().filter(|mount| self.has_mount(mount)).collect())
    }

    /// An interrupted `cryptsetup open` can leave a device without a live table, which `cryptsetup` neither opens nor closes.
    fn remove_inactive_crypt_device(&self) {
        let has_table = |name| fs::read_to_string(format!("/sys/block/{name}/size")).is_ok_and(|size| size != "0\n");
        if is_encrypted(&self.volume_id) && !self.find_crypt_device().is_some_and(has_table) {
            // It fails if there is none. A device without any table is not in sysfs, and `cryptsetup` reports one that remains.
            _ = run_program(Command::new("dmsetup").args(["remove", "--noudevsync", &self.get_crypt_name()]));
        }
    }

    /// `header_path` replaces the header on the volume.
    pub fn open_luks(&self, passphrase: &str, header_path: Option<&Path>) -> Result<()> {
        self.remove_inactive_crypt_device();
        if self.find_crypt_device().is_some() {
            return Ok(());
        }
        let mut command = create_cryptsetup_command("open");
        // With the key in the kernel's keyring, an expansion would need the passphrase.
        command.args(["--type=luks2", "--key-file=-", "--disable-keyring", "--allow-discards"]);
        command.args(header_path.into_iter().flat_map(|path| [Path::new("--header"), path]));
        run_program_with_input(command.arg(self.device.get_path()).arg(self.get_crypt_name()), passphrase)
    }

    pub fn close_luks(&self) -> Result<()> {
        self.remove_inactive_crypt_device();
        self.update_open_luks("close")
    }

    pub fn grow_luks(&self) -> Result<()> {
        self.update_open_luks("resize")
    }

    fn update_open_luks(&self, action: &str) -> Result<()> {
        self.find_crypt_device()
            .map_or(Ok(()), |_| run_program(create_cryptsetup_command(action).arg(self.get_crypt_name())))
    }

    /// Has no effect without a writable mount of a file system.
    pub fn grow_file_system(&self) -> Result<()> {
        let Some(mount) = self.list_mounts()?.into_iter().find(|mount| !mount.is_read_only) else { return Ok(()) };
        match mount.file_system {
            Some(FileSystem::Ext4) => run_program(Command::new("resize2fs").arg(self.get_data_path()?)),
            Some(FileSystem::Xfs) => run_program(Command::new("xfs_growfs").arg(mount.path)),
            None => Ok(()),
        }
    }

    /// The caller has removed all mounts, because the next volume may get the same device number.
    pub fn remove_devices(&self, driver: &Driver) -> Result<()> {
        self.close_luks()?;
        set_read_only(&self.device.get_path(), false)?;
        // Not forced, because a mount in another namespace may still have unwritten data.
        self.device.unmap_export(driver, false)
    }
}

/// The flag of an NBD device outlives its mapping.
pub fn set_read_only(device_path: &Path, is_read_only: bool) -> Result<()> {
    run_program(Command::new("blockdev").arg(if is_read_only { "--setro" } else { "--setrw" }).arg(device_path))
}
