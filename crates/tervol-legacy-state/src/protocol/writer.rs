//! Identifies a gateway's machine and the client that may write, so that both outlast a gateway's process.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::protocol::BootId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayInstance {
    /// Equal for all boots of one installation, and for a clone of its machine.
    pub installation_id: u64,
    /// Differs after a reboot of the machine, and on a clone of it.
    pub kernel_boot_id: u64,
}

/// The other end of an NBD connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, derive_more::Display)]
pub enum NbdPeer {
    /// A [`Self::LocalProcess`] as earlier versions recorded it. The PID namespace of `pid` is unknown.
    #[display("process {pid}")]
    Process { pid: i32, start_id: u64 },
    /// A client over TLS. Its lock token is derived from the name in its credentials.
    #[display("TLS client at {_0}")]
    Host(IpAddr),
    /// A process whose identification has failed, or an [`Self::UnidentifiedProcess`] as earlier versions recorded it.
    #[display("unknown process")]
    Unknown,
    /// Any client of version 0.1.0, which recorded no writers.
    #[display("a client from before the upgrade")]
    Unrecorded,
    /// A process outside the gateway's PID namespace. `pidfd_inode` is unique during one boot of the kernel.
    #[display("a process in another PID namespace")]
    ForeignProcess { kernel_boot_id: u64, pidfd_inode: u64 },
    /// A process with `pid` in the gateway's PID namespace, which has `namespace_inode`. `start_id` tells apart two uses of
    /// one `pid`, and is 0 if `/proc` hides the process.
    #[display("process {pid}")]
    LocalProcess { kernel_boot_id: u64, namespace_inode: u64, pid: i32, start_id: u64 },
    /// A process outside the gateway's PID namespace, if the kernel gives it no unique ID.
    #[display("an unidentified process in another PID namespace")]
    UnidentifiedProcess { kernel_boot_id: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Writer {
    pub peer: NbdPeer,
    pub lock_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterRecord {
    /// Sorted, and not empty. Only a multi-writer volume, a shared lock token or a process with forked workers has several.
    /// A restarted gateway repeats a writer for each of its lost connections.
    pub writers: Vec<Writer>,
    /// The gateway's process that reported `writers`.
    pub boot_id: BootId,
}

impl WriterRecord {
    pub(crate) fn iter_peers(&self) -> impl Iterator<Item = NbdPeer> {
        self.writers.iter().map(|writer| writer.peer)
    }
}

impl Writer {
    pub(crate) const UNRECORDED: Self = Self { peer: NbdPeer::Unrecorded, lock_token: None };
}
