//! Types of the guest-side API, which the NBD runtime and the simulator share.

use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tervol_protocol::{AttachError, ExportIds, ExportName, ProcessId, SnapshotId, VolumeSummary, WriterConflict};

/// One user of a volume, such as an NBD connection. All clients of a volume share its attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    /// Owns the mutations that a reload has inherited from closed connections. No client has this ID.
    pub(crate) const RELEASED: Self = Self(u64::MAX);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportRequest {
    pub name: ExportName,
    pub peer: ClientPeer,
    /// Whether to fence another gateway that holds the volume, and to lift this gateway's fence. A name with IDs or a lock token
    /// never does. Only the simulator sets it, as a gateway of release 0.3.1 with `force_attach` does.
    pub is_forced: bool,
}

/// The other end of a client's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub enum ClientPeer {
    #[display("{}", _0.id)]
    Process(ClientProcess),
    /// A local process that the kernel does not identify to the gateway, such as one outside its PID namespace.
    #[display("an unidentified process")]
    Unidentified,
    #[display("a client over TLS")]
    Tls(TlsConnection),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ClientProcess {
    #[n(0)]
    pub id: ProcessId,
    /// The process that has forked this one as a worker of the same program. They share the right to write.
    #[n(1)]
    pub parent_id: Option<ProcessId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TlsConnection {
    /// The hash of the name in the client's credentials.
    #[n(0)]
    pub credentials_id: u64,
    /// Increases in the order in which the gateway's process has accepted the connections.
    #[n(1)]
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenedExport {
    pub size_bytes: u64,
    pub is_read_only: bool,
}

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Encode, Decode)]
pub enum IoError {
    #[error("offset={offset} length={length} is outside the volume")]
    #[n(0)]
    InvalidRange {
        #[n(0)]
        offset: u64,
        #[n(1)]
        length: u64,
    },
    #[error("a replica's disk is full")]
    #[n(1)]
    NoSpace,
    #[error("no reachable replica has an intact copy of a requested block")]
    #[n(2)]
    Unreadable,
    #[error("the data failed verification in attempt_count={attempt_count} transfers")]
    #[n(3)]
    CorruptTransfer {
        #[n(0)]
        attempt_count: u32,
    },
    #[error("the attachment was revoked, or a later attachment or connection has replaced it")]
    #[n(4)]
    Fenced,
    #[error("the volume was deleted, or is no longer granted to this gateway")]
    #[n(5)]
    VolumeDeleted,
    #[error("the snapshot was deleted")]
    #[n(6)]
    SnapshotDeleted,
    #[error("the export is read-only")]
    #[n(7)]
    ReadOnly,
    #[error("the client is not attached to a volume")]
    #[n(8)]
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
    #[error("volume {name:?} is locked by an import or an export")]
    Locked { name: String },
    #[error("volume {name:?} cannot be locked, because it has another client on this gateway")]
    InUse { name: String },
    #[error("volume {name:?} has another writer: {conflict}")]
    OtherWriter { name: String, conflict: WriterConflict },
    #[error("this process may resend writes that precede another writer or a rollback of volume {name:?}: restart it")]
    WriterSuperseded { name: String },
    #[error("a later connection over TLS has opened volume {name:?} with this token")]
    ConnectionSuperseded { name: String },
    #[error("another client has used this token of volume {name:?}: get a new token from `tervol volume attach`")]
    TokenBound { name: String },
    #[error(
        "this token of volume {name:?} has had its single connection, or two clients may have it: get a new token from `tervol volume attach`"
    )]
    TokenSpent { name: String },
    #[error(
        "export \"{name}\" has other IDs: it was replaced or detached, a handoff is pending, or this gateway belongs to another cluster"
    )]
    OtherIds { name: ExportName },
    #[error("the export was replaced since {peer} lost a connection to it: to use the new one, open \"{name}\"")]
    ExportReplaced { name: Box<ExportName>, peer: Box<ClientPeer> },
    #[error("the gateway cannot record the client for its next process: {reason}")]
    StateNotSaved { reason: String },
}

impl ControlError {
    /// `ids` are those of the export that has replaced the one which `peer` may know under `name`.
    pub(crate) fn from_replacement(name: &ExportName, ids: ExportIds, peer: ClientPeer) -> Self {
        Self::ExportReplaced { name: Box::new(name.clone().with_ids(ids)), peer: Box::new(peer) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GuestEvent {
    /// Answers `list_volumes` and `describe_volume`.
    Listed { query_id: QueryId, result: Result<Vec<VolumeSummary>, ControlError> },
    /// Answers `open_export`. After an error, the client needs no release.
    Attached { client_id: ClientId, result: Result<OpenedExport, ControlError> },
    /// The client waits until the driver has checked which of `processes` have exited, and has called `finish_probe`.
    ProbeRequested { client_id: ClientId, processes: Vec<ProcessId> },
    /// Answers `submit_request`, exactly once, also if the client was released since.
    Completed { client_id: ClientId, tag: u64, result: Result<IoOutput, IoError> },
}
