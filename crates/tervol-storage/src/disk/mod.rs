//! The boundary between storage logic and whatever executes its I/O.

mod buffer;
mod buffer_pool;
mod data_directory;
mod directory;
mod file_disk;
#[cfg(feature = "test-util")]
mod memory_disk;
mod operations;
mod queue;
mod read_window;
mod ring;
mod spare_files;

use std::any::Any;
use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use tervol_protocol::ReplicaId;

pub(crate) use buffer::{allocate_buffer, allocate_zeroed_buffer};
pub(crate) use buffer_pool::PooledBuffer;
pub use buffer_pool::start_prefaulting;
pub use data_directory::DataDirectory;
pub(crate) use directory::Directory;
pub use directory::create_durable_directory;
pub use file_disk::FileDisk;
#[cfg(feature = "test-util")]
pub use memory_disk::MemoryDisk;
pub(crate) use queue::DiskProgress;
pub use queue::{Direction, DiskQueue};

use crate::file_name::FileName;

/// Alignment of every buffer, offset and length.
pub const PAGE_SIZE: usize = 4096;
pub(crate) const PAGE_BYTES: u64 = PAGE_SIZE as u64;
/// The largest unit that a crash cannot tear.
pub const SECTOR_SIZE: usize = 512;
/// The number of `Compute` operations that run at once.
pub(crate) const COMPUTE_JOB_COUNT: usize = 4;

/// Requests in flight at the same time may be executed and completed in any order.
pub struct DiskRequest {
    pub id: u64,
    pub operation: DiskOperation,
}

pub type ComputeJob = Box<dyn FnOnce() -> Box<dyn Any + Send> + Send>;

pub enum DiskOperation {
    /// Precedes all other operations on `file` except `Remove`. A new file is durable after `SyncDirectory`.
    Open {
        file: FileName,
        should_create: bool,
    },
    /// Holes and bytes past the end of the file read as zeros.
    Read {
        file: FileName,
        offset: u64,
        length: usize,
    },
    /// With `is_durable`, the written range is durable on completion.
    Write {
        file: FileName,
        offset: u64,
        data: Bytes,
        is_durable: bool,
    },
    /// Makes all completed changes of `file` durable.
    Flush {
        file: FileName,
    },
    PunchHole {
        file: FileName,
        offset: u64,
        length: u64,
    },
    /// Finds the first allocated byte at or after `offset`.
    FindData {
        file: FileName,
        offset: u64,
    },
    /// Finds the offset of the end of `file`.
    FindEnd {
        file: FileName,
    },
    Remove {
        file: FileName,
    },
    List,
    SyncDirectory,
    /// Measures the file system, and the open files of `replica_ids`. Also reserves descriptors and inodes for all
    /// `replica_count` replicas.
    GetSpace {
        replica_ids: BTreeSet<ReplicaId>,
        replica_count: usize,
    },
    /// CPU work that is too long for the event loop.
    Compute(ComputeJob),
}

impl DiskOperation {
    pub fn get_file(&self) -> Option<FileName> {
        match self {
            Self::Open { file, .. }
            | Self::Read { file, .. }
            | Self::Write { file, .. }
            | Self::Flush { file }
            | Self::PunchHole { file, .. }
            | Self::FindData { file, .. }
            | Self::FindEnd { file }
            | Self::Remove { file } => Some(*file),
            Self::List | Self::SyncDirectory | Self::GetSpace { .. } | Self::Compute(_) => None,
        }
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Open { .. } => "open",
            Self::Read { .. } => "read",
            Self::Write { .. } => "write",
            Self::Flush { .. } => "flush",
            Self::PunchHole { .. } => "hole punching",
            Self::FindData { .. } | Self::FindEnd { .. } => "seek",
            Self::Remove { .. } => "removal",
            Self::List => "directory listing",
            Self::SyncDirectory => "directory sync",
            Self::GetSpace { .. } => "free space query",
            Self::Compute(_) => "computation",
        }
    }

    /// Returns the number of bytes read or written.
    pub fn get_transfer_bytes(&self) -> usize {
        match self {
            Self::Read { length, .. } => *length,
            Self::Write { data, .. } => data.len(),
            _ => 0,
        }
    }
}

pub struct DiskCompletion {
    pub id: u64,
    pub result: io::Result<DiskOutput>,
}

pub enum DiskOutput {
    Done,
    Data(Bytes),
    Offset(Option<u64>),
    Files(Vec<FileName>),
    /// The space of the file system, and the allocated bytes of each file.
    Space(DiskSpace, Vec<(FileName, u64)>),
    Computed(Box<dyn Any + Send>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskSpace {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// Descriptors or inodes have run out, apart from a reserve for the existing replicas.
    pub is_out_of_files: bool,
}
