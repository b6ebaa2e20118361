//! A server's own block device and ext4 file system, backed by memory.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::network::run_script;

const CHUNK_BYTES: u64 = 2 << 20;

/// The loop device is released with the rig's mount namespace.
pub struct Disk {
    pub mount_point: PathBuf,
    /// The major and minor numbers.
    pub device: (u32, u32),
}

impl Disk {
    pub fn create(name: &str, size_bytes: u64) -> Result<Self> {
        let image_path = format!("/run/{name}.img");
        let image = File::create(&image_path)?;
        // The first access to a page can take milliseconds in a virtual machine, so it must precede the measurement.
        let zeros = vec![0; CHUNK_BYTES as usize];
        (0..size_bytes / CHUNK_BYTES)
            .try_for_each(|index| image.write_all_at(&zeros, index * CHUNK_BYTES))
            .with_context(|| format!("cannot allocate size_bytes={size_bytes} for {image_path}"))?;
        run_script(&format!(
            "mkfs.ext4 -q -m 0 -b 4096 -T largefile -E nodiscard,lazy_itable_init=0,lazy_journal_init=1 {image_path}
             mkdir /run/{name}
             mount -o loop {image_path} /run/{name}"
        ))?;
        let mount_point = PathBuf::from(format!("/run/{name}"));
        let device = fs::metadata(&mount_point)?.dev();
        Ok(Self { mount_point, device: (rustix::fs::major(device), rustix::fs::minor(device)) })
    }
}
