//! A sparse file without a name, which receives the start of a volume during its format. It ends with the process.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{MemfdFlags, Mode, OFlags, SeekFrom, seek};
use rustix::io::Errno;
use tervol_device::Device;
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE};

const COPY_BYTES: u64 = 1 << 20;

pub struct Image {
    file: File,
    path: PathBuf,
}

impl Image {
    pub fn create_in_memory(size_bytes: u64) -> Result<Self> {
        let result = Self::from_descriptor(rustix::fs::memfd_create("image", MemfdFlags::CLOEXEC)?, size_bytes);
        result.with_context(|| format!("cannot create an image of size_bytes={size_bytes}"))
    }

    /// `mkfs.xfs` allocates up to 2 GiB. Uses memory if the file system of `directory` has no such files, or none of that size.
    pub fn create_in_directory(directory: &Path, size_bytes: u64) -> Result<Self> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let create_image =
            || Self::from_descriptor(rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR)?, size_bytes);
        create_image().or_else(|_| Self::create_in_memory(size_bytes))
    }

    fn from_descriptor(descriptor: OwnedFd, size_bytes: u64) -> Result<Self> {
        let path = Path::new("/proc/self/fd").canonicalize()?.join(descriptor.as_raw_fd().to_string());
        let file = File::from(descriptor);
        file.set_len(size_bytes)?;
        Ok(Self { file, path })
    }

    /// Valid for child processes.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Writes block 0 once all others are durable. Skips the holes, which must read as zeros on `device`.
    pub fn copy_to_device(&self, device: &Device) -> Result<()> {
        let destination = File::options().write(true).open(device.get_path())?;
        let (mut offset, mut buffer) = (BLOCK_BYTES, vec![0; COPY_BYTES as usize]);
        loop {
            let start = match seek(&self.file, SeekFrom::Data(offset)) {
                Err(Errno::NXIO) => break,
                result => result?,
            };
            offset = seek(&self.file, SeekFrom::Hole(start))?.min(start + COPY_BYTES);
            let data = &mut buffer[..(offset - start) as usize];
            self.file.read_exact_at(data, start)?;
            if data.iter().any(|byte| *byte != 0) {
                destination.write_all_at(data, start)?;
            }
        }
        destination.sync_all()?;
        let mut first_block = [0; BLOCK_SIZE];
        self.file.read_exact_at(&mut first_block, 0)?;
        Ok(device.write_first_block(first_block)?)
    }
}
