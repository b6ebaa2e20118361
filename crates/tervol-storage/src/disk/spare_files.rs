//! A reserve of descriptors and inodes, so that existing replicas can still create their files when either runs out.

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;

use rustix::fs::{Mode, OFlags};

use crate::error::is_resource_exhausted;

/// Chunks, slots, table and index. A replica creates each at its first write there.
const FILES_PER_REPLICA: usize = 4;
/// The minimum is for index rewrites, and for replicas that grow beyond 1 TiB.
const SPARE_FILE_COUNTS: RangeInclusive<usize> = 32..=1024;

/// Open files without a name. Each holds one descriptor and one inode, and a crash leaves none behind.
#[derive(Default)]
pub(super) struct SpareFiles {
    files: Vec<File>,
    /// The file system lacks `O_TMPFILE`, so only descriptors are reserved.
    lacks_unnamed_files: bool,
}

impl SpareFiles {
    /// Reserves what `replica_count` replicas need beyond their `file_count` files. Returns whether that succeeded.
    pub fn refill(&mut self, directory: &File, replica_count: usize, file_count: usize) -> bool {
        let missing_count = (FILES_PER_REPLICA * replica_count).saturating_sub(file_count);
        let spare_count = (missing_count + SPARE_FILE_COUNTS.start()).min(*SPARE_FILE_COUNTS.end());
        self.files.truncate(spare_count);
        while self.files.len() < spare_count {
            match self.open_file(directory) {
                Ok(file) => self.files.push(file),
                Err(error) if self.lacks_unnamed_files || is_resource_exhausted(&error) => return false,
                Err(_) => self.lacks_unnamed_files = true,
            }
        }
        true
    }

    fn open_file(&self, directory: &File) -> io::Result<File> {
        let flags = if self.lacks_unnamed_files { OFlags::PATH } else { OFlags::TMPFILE | OFlags::WRONLY };
        Ok(rustix::fs::openat(directory, ".", flags | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn release_file(&mut self) {
        self.files.pop();
    }
}
