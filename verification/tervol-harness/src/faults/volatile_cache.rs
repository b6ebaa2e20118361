//! Real file systems on devices that lose their write caches, which also drops unflushed `O_DIRECT` writes.
//!
//! Each device is a buffered loop device whose image lies on one outer file system. The image's page cache is the
//! device's write cache, and a flush is its `fsync`. A forced shutdown of the outer file system discards all caches.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::cluster::STEP_TIMEOUT;
use crate::process::{run_command, wait_until};

/// A server counts as full with less than 256 MiB free. The images are sparse.
const DEVICE_BYTES: u64 = 1 << 30;
const EXT4_IOC_SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;

pub struct VolatileDisks {
    outer_image: PathBuf,
    outer_directory: PathBuf,
    directories: Vec<PathBuf>,
}

fn format_image(image: &Path, size_bytes: u64, content_directory: &Path) -> Result<()> {
    File::create(image)?.set_len(size_bytes)?;
    run_command(Command::new("/sbin/mkfs.ext4").args(["-q", "-d"]).arg(content_directory).arg(image)).map(drop)
}

fn mount_image(image: &Path, directory: &Path) -> Result<()> {
    run_command(Command::new("mount").args(["-o", "loop,noinit_itable"]).arg(image).arg(directory)).map(drop)
}

/// A loop device releases its image only some time after its own file system was unmounted.
fn unmount_directory(directory: &Path) -> Result<()> {
    wait_until(STEP_TIMEOUT, || run_command(Command::new("umount").arg(directory))).map(drop)
}

impl VolatileDisks {
    /// Mounts a copy of each of `directories` over it. The calling thread gets a mount namespace of its own, which its
    /// later children share, so the mounts and loop devices end with them. Needs root.
    pub fn mount(scratch_directory: &Path, directories: Vec<PathBuf>) -> Result<Self> {
        // SAFETY: the thread keeps sharing the file descriptor table.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.context("cannot create a mount namespace: this needs root")?;
        run_command(Command::new("mount").args(["--make-rslave", "/"]))?;
        let outer_directory = scratch_directory.join("outer");
        let disks = Self { outer_image: outer_directory.with_extension("img"), outer_directory, directories };
        fs::create_dir(&disks.outer_directory)?;
        format_image(&disks.outer_image, DEVICE_BYTES * (disks.directories.len() as u64 + 1), &disks.outer_directory)?;
        mount_image(&disks.outer_image, &disks.outer_directory)?;
        for (image, directory) in disks.iter_images() {
            format_image(&image, DEVICE_BYTES, directory)?;
            mount_image(&image, directory)?;
        }
        rustix::fs::syncfs(File::open(&disks.outer_directory)?)?;
        Ok(disks)
    }

    fn iter_images(&self) -> impl Iterator<Item = (PathBuf, &PathBuf)> {
        (0..).map(|index| self.outer_directory.join(format!("{index}.img"))).zip(&self.directories)
    }

    /// Discards what the devices have not flushed, and mounts them again. Their users must have been killed.
    pub fn lose_caches(&self) -> Result<()> {
        // SAFETY: this request reads one `u32`.
        unsafe {
            ioctl(
                File::open(&self.outer_directory)?,
                Setter::<EXT4_IOC_SHUTDOWN, u32>::new(EXT4_GOING_FLAGS_NOLOGFLUSH),
            )
        }
        .context("cannot shut down the outer file system")?;
        self.directories
            .iter()
            .chain([&self.outer_directory])
            .try_for_each(|directory| unmount_directory(directory))?;
        mount_image(&self.outer_image, &self.outer_directory)?;
        self.iter_images().try_for_each(|(image, directory)| mount_image(&image, directory))
    }
}
