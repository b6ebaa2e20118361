//! Types of the guest-side API, which the NBD runtime and the simulator share.

use std::time::Duration;

use bytes::Bytes;
use tervol_protocol::{AttachError, SnapshotId, VolumeSummary};

/// One user of a volume, such as an NBD connection. All clients of a volume share its attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(pub u64);

/// Offsets and lengths are in bytes, need no alignment and are limited only by the volume's size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IoRequest {
    Read {
        offset: u64,
        length: u64,
    },
    Write {
        offset: u64,
        data: Bytes,
    },
    /// Makes the range read as zeros and frees its whole blocks.
    Trim {
        offset: u64,
        length: u64,
    },
    /// Makes the range read as zeros and allocates its blocks.
    WriteZeros {
        offset: u64,
        length: u64,
    },
    GetAllocation {
        offset: u64,
        length: u64,
    },
    /// For a snapshot's client only. Answered like `GetAllocation`, but `has_data` means that the extent was written or
    /// trimmed between that snapshot and `base_id`, an earlier or later snapshot of the same volume.
    GetChanges {
        offset: u64,
        length: u64,
        base_id: SnapshotId,
    },
    /// Completes at once, because every completed write is already saved.
    Flush,
}

impl IoRequest {
    pub(crate) fn is_mutation(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Trim { .. } | Self::WriteZeros { .. })
    }

    /// The answer if the length is zero.
    pub(crate) fn get_empty_output(&self) -> IoOutput {
        match self {
            Self::Read { .. } => IoOutput::Data(Vec::new()),
            Self::GetAllocation { .. } | Self::GetChanges { .. } => IoOutput::Allocation(Vec::new()),
            _ => IoOutput::Done,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IoOutput {
    /// The write, trim or flush is saved.
    Done,
    /// The concatenation of the segments is the requested range.
    Data(Vec<Bytes>),
    /// Consecutive extents that cover the requested range or a prefix of it.
    Allocation(Vec<Extent>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u64,
    /// False if the extent reads as zeros.
    pub has_data: bool,
}

/// After an error, any part of a write or trim may or may not have taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum IoError {
    #[error("offset={offset} length={length} is outside the volume")]
    InvalidRange { offset: u64, length: u64 },
    #[error("a replica's disk is full")]
    NoSpace,
    #[error("no reachable replica has an intact copy of a requested block")]
    Unreadable,
    #[error("the data failed verification in attempt_count={attempt_count} transfers")]
    CorruptTransfer { attempt_count: u32 },
    #[error("the attachment was revoked or replaced by a later one")]
    Fenced,
    #[error("the volume was deleted, or is no longer granted to this gateway")]
    VolumeDeleted,
    #[error("the snapshot was deleted")]
    SnapshotDeleted,
    #[error("a snapshot is read-only")]
    ReadOnly,
    #[error("the client is not attached to a volume")]
    NotAttached,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ControlError {
    #[error(transparent)]
    Refused(#[from] AttachError),
    #[error("no controller answered within timeout={timeout:?}")]
    ControllerUnavailable { timeout: Duration },
    #[error("neither the primary nor a controller confirmed the size of volume {name:?} within timeout={timeout:?}")]
    SizeUnconfirmed { name: String, timeout: Duration },
    #[error("pending_limit={pending_limit} requests already wait for a controller")]
    TooManyRequests { pending_limit: usize },
    #[error("snapshot {name:?} does not exist")]
    UnknownSnapshot { name: String },
    #[error("reader_limit={reader_limit} connections to snapshots are already open")]
    TooManyReaders { reader_limit: usize },
    #[error("volume {name:?} is locked by an import, an export or a client over TLS")]
    Locked { name: String },
    #[error("volume {name:?} cannot be locked, because it has another client on this gateway")]
    InUse { name: String },
    #[error(
        "volume {name:?} is locked for {peer}, which may reconnect: if it is gone, run `tervol volume detach --force`"
    )]
    AbsentWriter { name: String, peer: tervol_protocol::NbdPeer },
    #[error(
        "volume {name:?} is locked for a disconnected writer that the gateway cannot identify: stop that process, and run \
         `tervol volume detach --force` and `tervol volume attach`"
    )]
    UnidentifiedWriter { name: String },
    #[error("export {name:?} was replaced since {peer} opened it: to use the new one, open {pinned_name:?}")]
    ExportReplaced { name: String, pinned_name: String, peer: tervol_protocol::NbdPeer },
    #[error(
        "another connection of the {peer} has the right to write, but may not be the writer's: retry, or open VOLUME+read-only"
    )]
    AmbiguousWriter { peer: tervol_protocol::NbdPeer },
    #[error(
        "{peer} may be a second guest: the destination of the handoff has a writer; if the guest has not migrated, run `volume handoff --cancel`"
    )]
    StandbyWriter { peer: tervol_protocol::NbdPeer },
    #[error("the gateway cannot record the client for its next process: {reason}")]
    StateNotSaved { reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GuestEvent {
    /// Answers `list_volumes` and `describe_volume`.
    Listed { query_id: QueryId, result: Result<Vec<VolumeSummary>, ControlError> },
    /// Answers `attach_volume`. After an error, the client needs no release.
    Attached { client_id: ClientId, result: Result<VolumeSummary, ControlError> },
    /// Answers `submit_request`, exactly once, also if the client was released since.
    Completed { client_id: ClientId, tag: u64, result: Result<IoOutput, IoError> },
}
