//! Errors of the store.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;

use rustix::io::Errno;
use tervol_protocol::SnapshotId;

use crate::file_name::FileName;

/// Reads of metadata before it counts as unreadable.
pub(crate) const MAX_READ_ATTEMPT_COUNT: usize = 4;

const CONVERSION_REMEDY: &str = "stop all nodes and their clients, and run `tervol-migrate --directory DATA_DIRECTORY` for each controller and server";

fn describe_version_remedy(format_version: u32) -> String {
    match format_version {
        1 | 5 => format!("which is from an earlier release: {CONVERSION_REMEDY}"),
        _ => "but this build supports only 1, 5 and 6".into(),
    }
}

/// After any of these the store must not be used again.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot open data directory path={}: {source}", path.display())]
    Directory { path: PathBuf, source: io::Error },
    #[error("data directory path={} is locked by another process", path.display())]
    DirectoryLocked { path: PathBuf },
    #[error("{operation} failed on file={}: {source}", file.map_or(".".to_owned(), |file| file.to_string()))]
    Io { operation: &'static str, file: Option<FileName>, source: io::Error },
    #[error("file={file} has format_version={format_version}, {}", describe_version_remedy(*format_version))]
    UnsupportedVersion { file: FileName, format_version: u32 },
    #[error("the checksum conversion of replica_id={replica_id} has not ended: {CONVERSION_REMEDY}")]
    UnconvertedChecksums { replica_id: tervol_protocol::ReplicaId },
    #[error("no manifest copy is intact (manifest.0: {}; manifest.1: {})", .causes[0], .causes[1])]
    DamagedManifest { causes: [FormatError; 2] },
    #[error("wal_bytes={wal_bytes} is not a multiple of 4096 in allowed_bytes={allowed_bytes:?}")]
    InvalidWalSize { wal_bytes: u64, allowed_bytes: RangeInclusive<u64> },
    #[error("file={file} could not be opened at the start, but can be now; the next start uses it")]
    FileRestored { file: FileName },
    #[error("a log entry of entry_bytes={entry_bytes} does not fit in half of wal_bytes={wal_bytes}")]
    EntryTooLarge { entry_bytes: u64, wal_bytes: u64 },
}

impl StoreError {
    /// Also true if inodes or descriptors have run out.
    pub fn is_out_of_space(&self) -> bool {
        matches!(self, Self::Io { source, .. } if is_resource_exhausted(source))
    }

    /// Returns false if the cause is a limit or a permission, which the operator can correct.
    pub(crate) fn may_be_damage(&self) -> bool {
        let is_correctable =
            |source: &io::Error| matches!(source.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::OutOfMemory);
        !self.is_out_of_space() && matches!(self, Self::Io { source, .. } if !is_correctable(source))
    }
}

/// Why an on-disk structure is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the file is missing or unreadable")]
    Unreadable,
    #[error("magic={magic:#010x} does not equal expected_magic={expected_magic:#010x}")]
    Magic { magic: u32, expected_magic: u32 },
    #[error("format_version={format_version} is not supported")]
    Version { format_version: u32 },
    #[error("checksum={checksum:#010x} does not equal computed_checksum={computed_checksum:#010x}")]
    Checksum { checksum: u32, computed_checksum: u32 },
    #[error("the content is truncated")]
    Truncated,
    #[error("the content is malformed")]
    Malformed,
    #[error("the content is valid, but is not the last one that was written at its location")]
    Stale,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// `blocks` lies within one region and covers its damaged blocks in the requested range.
    #[error("blocks={blocks:?} are unreadable or do not match their checksums")]
    Damaged { blocks: Range<u64> },
    #[error("the replica was deleted")]
    Deleted,
    #[error("snapshot_id={snapshot_id} does not exist")]
    UnknownSnapshot { snapshot_id: SnapshotId },
}

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Read(#[from] ReadError),
    /// Other shards can be opened.
    #[error("cannot open {shard_description}: {error}")]
    Shard { shard_description: String, error: Box<StoreError> },
    #[error("no replica has volume_name={volume_name:?}; available_names={available_names:?}")]
    UnknownVolume { volume_name: String, available_names: Vec<String> },
    #[error("the volume has several complete replicas: replica_ids={replica_ids:?}")]
    AmbiguousReplica { replica_ids: Vec<u64> },
    #[error("no replica of the volume has replica_id={replica_id}")]
    UnknownReplica { replica_id: u64 },
    #[error("no snapshot has snapshot_id={snapshot_id}; available_ids={available_ids:?}")]
    UnknownSnapshot { snapshot_id: SnapshotId, available_ids: Vec<u64> },
    #[error(
        "the replica of volume_name={volume_name:?} is incomplete: its rebuild has not finished, or its index is damaged"
    )]
    Incomplete { volume_name: String },
    #[error(
        "the replica of volume_name={volume_name:?} has an unfinished import, so only its snapshots are consistent"
    )]
    UnfinishedImport { volume_name: String },
    #[error(
        "the replica of volume_name={volume_name:?} was rolled back or has a damaged log, so it may lack acknowledged writes"
    )]
    Suspect { volume_name: String },
    #[error("cannot write output={}: {source}", output.display())]
    Output { output: PathBuf, source: io::Error },
}

/// Returns whether `error` ends once space, an inode or a descriptor is freed.
pub(crate) fn is_resource_exhausted(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        || matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}
