//! What the server needs from the storage behind it.

use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tokio::net::UnixStream;
use tokio::runtime::Handle;

use crate::ExportMemory;

pub trait Backend: Send + Sync + 'static {
    type Export: Export;

    /// Returns the backend for one connection to the Unix socket.
    fn bind_peer(self: Arc<Self>, _stream: &UnixStream) -> impl Future<Output = std::io::Result<Arc<Self>>> + Send {
        async { Ok(self) }
    }

    fn list_exports(&self) -> impl Future<Output = Result<Vec<String>, ExportError>> + Send;

    /// A read-only export gets no command that changes data.
    fn is_read_only(&self, _name: &str) -> bool {
        false
    }

    /// Returns the dirty bitmaps that `Command::GetChanges` can query on the export.
    fn list_bitmaps(&self, name: &str) -> impl Future<Output = Result<Vec<Bitmap>, ExportError>> + Send;

    /// Returns the export's size in bytes, without opening it.
    fn describe_export(&self, name: &str) -> impl Future<Output = Result<u64, ExportError>> + Send;

    fn open_export(&self, name: &str) -> impl Future<Output = Result<Self::Export, ExportError>> + Send;
}

/// One connection's handle on an export. It is dropped when the connection ends, possibly with commands in flight.
///
/// A completed write must be durable and visible on all connections. That satisfies FUA and multi-conn.
pub trait Export: Send + 'static {
    /// It can grow while the export is open.
    fn get_size_bytes(&self) -> u64;

    /// Returns the runtime to which the connection moves after its handshake.
    fn get_runtime(&self) -> Handle {
        Handle::current()
    }

    /// Returns the memory from which the connection reserves that of each request.
    fn get_memory(&self) -> Arc<ExportMemory>;

    /// Whether this handle is read-only even if the export is not.
    fn is_read_only(&self) -> bool {
        false
    }

    /// Whether the client may open further connections to the export.
    fn allows_multi_conn(&self) -> bool {
        true
    }

    /// Whether every read of a range returns the same data.
    fn is_immutable(&self) -> bool {
        false
    }

    /// Whether another connection can observe or overwrite the writes of this one.
    fn has_other_clients(&self) -> bool {
        false
    }

    /// Whether all commands fail, because a later client has replaced this one. The server then keeps a TCP connection open: its
    /// client would reconnect, and replace that later one. A change to true wakes the task of [`Self::poll_completion`].
    fn is_superseded(&self) -> bool {
        false
    }

    /// Called before the server closes the connection of a client that may still run, and so reconnect.
    fn mark_client_unreachable(&self) {}

    /// Starts `command`. From an NBD connection, its range is within the export and not empty.
    fn submit_command(&mut self, tag: usize, command: Command);

    /// Returns each submitted command's result once, in any order. After `Pending`, the next completion wakes the
    /// task, even if its command is submitted later.
    fn poll_completion(&mut self, context: &mut Context<'_>) -> Poll<(usize, CommandResult)>;

    /// Called once for each request of the client that has executed, when its reply is queued. A command that the server has
    /// submitted again does not count again. [`crate::IdleConnection::complete_command`] calls it too.
    fn count_request(&self, _kind: RequestKind, _length: u32, _is_successful: bool) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Read,
    Write,
    /// TRIM or WRITE_ZEROES, which transfer no data.
    Discard,
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bitmap {
    pub name: String,
    pub id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExportError {
    #[error("export {name:?} does not exist")]
    Unknown { name: String },
    /// The export is in use elsewhere.
    #[error("{reason}")]
    Refused { reason: String },
    /// A later attempt may succeed.
    #[error("{reason}")]
    Unavailable { reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Read {
        offset: u64,
        length: u32,
    },
    Write {
        offset: u64,
        data: Bytes,
    },
    /// The range must then read as zeros, because WRITE_ZEROES without NO_HOLE maps to this command too.
    Trim {
        offset: u64,
        length: u32,
    },
    /// The range must then be allocated.
    WriteZeros {
        offset: u64,
        length: u32,
    },
    GetAllocation {
        offset: u64,
        length: u64,
    },
    /// Answered with `CommandOutput::Allocation`, in which a dirty extent has data.
    GetChanges {
        offset: u64,
        length: u64,
        bitmap_id: u64,
    },
    Flush,
}

pub type CommandResult = Result<CommandOutput, CommandError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommandOutput {
    Done,
    /// The concatenation of the segments is the requested range. Each may be read again by itself, and a stopped client
    /// keeps one in memory. So a segment is what the backend reads atomically, about 1 MiB at most.
    Data(Vec<Bytes>),
    /// One or more consecutive extents that cover the requested range or a prefix of it.
    Allocation(Vec<Extent>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u64,
    /// False for a hole, which reads as zeros.
    pub has_data: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CommandError {
    #[n(0)]
    pub code: ErrorCode,
    /// Sent to clients that negotiated structured replies.
    #[n(1)]
    pub message: String,
}

/// The values are the protocol's, whatever the host's `errno` values are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum ErrorCode {
    #[n(1)]
    NotPermitted = 1,
    #[n(5)]
    Io = 5,
    #[n(22)]
    Invalid = 22,
    #[n(28)]
    NoSpace = 28,
    #[n(75)]
    Overflow = 75,
    #[n(95)]
    NotSupported = 95,
}
