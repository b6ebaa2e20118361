//! What a script and a violation use to name a client or an operation.

use tervol_gateway::ClientId;
use tervol_protocol::BootId;

use crate::WriteId;

/// A guest's connection to one volume through one gateway process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Client {
    pub gateway: usize,
    pub shard_index: usize,
    pub volume: usize,
    pub(crate) boot_id: BootId,
    pub(crate) id: ClientId,
    /// `None` unless the client is from `Simulation::connect_guest`.
    pub guest_id: Option<GuestId>,
    /// Counts the guest's connections, if they use TLS.
    pub(crate) tls_sequence: Option<u64>,
}

/// A writer that outlives its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GuestId(pub(crate) usize);

/// Also the tag of the request. Counts from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
#[display("operation={_0}")]
pub struct OperationId(pub(crate) u64);

impl OperationId {
    /// The value that reads return for the bytes of this write.
    pub fn get_write_id(self) -> WriteId {
        WriteId(self.0)
    }
}
