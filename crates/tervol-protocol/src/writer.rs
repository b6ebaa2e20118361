//! Identifies a gateway's machine and the client that may write, so that both outlast a gateway's process.

use std::net::IpAddr;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::BootId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GatewayInstance {
    /// Equal for all boots of one installation, and for a clone of its machine.
    #[n(0)]
    pub installation_id: u64,
    /// Differs after a reboot of the machine, and on a clone of it.
    #[n(1)]
    pub kernel_boot_id: u64,
}

/// The other end of an NBD connection.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
    Encode,
    Decode,
)]
pub enum NbdPeer {
    /// A [`Self::LocalProcess`] as earlier versions recorded it. The PID namespace of `pid` is unknown.
    #[display("process {pid}")]
    #[n(0)]
    Process {
        #[n(0)]
        pid: i32,
        #[n(1)]
        start_id: u64,
    },
    /// A client over TLS. Its lock token is derived from the name in its credentials.
    #[display("TLS client at {_0}")]
    #[n(1)]
    Host(#[n(0)] IpAddr),
    /// A process whose identification has failed, or an [`Self::UnidentifiedProcess`] as earlier versions recorded it.
    #[display("unknown process")]
    #[n(2)]
    Unknown,
    /// Any client of version 0.1.0, which recorded no writers.
    #[display("a client from before the upgrade")]
    #[n(3)]
    Unrecorded,
    /// A process outside the gateway's PID namespace. `pidfd_inode` is unique during one boot of the kernel.
    #[display("a process in another PID namespace")]
    #[n(4)]
    ForeignProcess {
        #[n(0)]
        kernel_boot_id: u64,
        #[n(1)]
        pidfd_inode: u64,
    },
    /// A process with `pid` in the gateway's PID namespace, which has `namespace_inode`. `start_id` tells apart two uses of
    /// one `pid`, and is 0 if `/proc` hides the process.
    #[display("process {pid}")]
    #[n(5)]
    LocalProcess {
        #[n(0)]
        kernel_boot_id: u64,
        #[n(1)]
        namespace_inode: u64,
        #[n(2)]
        pid: i32,
        #[n(3)]
        start_id: u64,
    },
    /// A process outside the gateway's PID namespace, if the kernel gives it no unique ID.
    #[display("an unidentified process in another PID namespace")]
    #[n(6)]
    UnidentifiedProcess {
        #[n(0)]
        kernel_boot_id: u64,
    },
}

impl NbdPeer {
    /// `PROC_PID_INIT_INO` in the kernel. That PID namespace contains every process.
    pub const INITIAL_NAMESPACE_INODE: u64 = 0xEFFF_FFFC;
    /// Exceeds every uptime, so a greater difference between a `start_id` and the kernel's boot ID shows another boot.
    pub const MAX_UPTIME_TICKS: u64 = 1 << 36;

    /// Returns the `kernel_boot_id` of a gateway whose container hides or replaces the kernel's.
    pub fn compute_unknown_boot_id() -> u64 {
        crate::GatewayId::from_name("").0
    }

    /// Whether no other process equals it.
    pub fn is_identified(self) -> bool {
        matches!(self, Self::Process { .. } | Self::ForeignProcess { .. } | Self::LocalProcess { .. })
    }

    /// Whether this connecting peer equals `recorded`, or is the peer that an earlier gateway process has recorded so.
    pub fn matches_record(self, recorded: Self) -> bool {
        match (self, recorded) {
            // The recorded start time includes a container's boot ID or time offset, so only the PID is comparable.
            (
                Self::LocalProcess { kernel_boot_id, namespace_inode, pid, start_id },
                Self::Process { pid: recorded_pid, start_id: recorded_id @ 1.. },
            ) if start_id == 0 && namespace_inode == Self::INITIAL_NAMESPACE_INODE
                || kernel_boot_id == Self::compute_unknown_boot_id()
                    && recorded_id.wrapping_sub(kernel_boot_id) > Self::MAX_UPTIME_TICKS =>
            {
                pid == recorded_pid
            }
            // A record without a start time is taken for one of the initial namespace.
            (Self::LocalProcess { pid, start_id, namespace_inode, .. }, Self::Process { .. })
                if start_id != 0 || namespace_inode == Self::INITIAL_NAMESPACE_INODE =>
            {
                recorded == Self::Process { pid, start_id }
            }
            // Two running processes never share these IDs, so the gateway's access to `/proc` may have changed in between.
            (Self::ForeignProcess { pidfd_inode, .. }, Self::ForeignProcess { pidfd_inode: recorded_inode, .. }) => {
                pidfd_inode == recorded_inode
            }
            (
                Self::LocalProcess { kernel_boot_id, namespace_inode, pid, start_id },
                Self::LocalProcess { kernel_boot_id: recorded_boot_id, start_id: recorded_id, .. },
            ) if kernel_boot_id != recorded_boot_id || start_id == 0 || recorded_id == 0 => {
                recorded
                    == Self::LocalProcess {
                        kernel_boot_id: recorded_boot_id,
                        namespace_inode,
                        pid,
                        start_id: recorded_id,
                    }
            }
            (Self::Host(address), Self::Host(recorded_address)) => address == recorded_address.to_canonical(),
            _ => self == recorded,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Writer {
    #[n(0)]
    pub peer: NbdPeer,
    #[n(1)]
    pub lock_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct WriterRecord {
    /// Sorted, and not empty. Only a multi-writer volume, a shared lock token or a process with forked workers has several.
    /// A restarted gateway repeats a writer for each of its lost connections.
    #[n(0)]
    pub writers: Vec<Writer>,
    /// The gateway's process that reported `writers`.
    #[n(1)]
    pub boot_id: BootId,
}

impl WriterRecord {
    pub fn iter_peers(&self) -> impl Iterator<Item = NbdPeer> {
        self.writers.iter().map(|writer| writer.peer)
    }
}

impl Writer {
    pub const UNRECORDED: Self = Self { peer: NbdPeer::Unrecorded, lock_token: None };
}
