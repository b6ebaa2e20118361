//! The entries and batches of the WAL, as they are stored.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tervol_protocol::{DiskId, Lsn, Record, ReplicaHeader, ReplicaId};

use super::redirected_write::RedirectedWrite;
use crate::frame::FrameKey;
use crate::metadata::ReplicaMetadata;

/// Identifies a WAL entry within one boot. Entries become durable in ticket order; the default is always durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct WalTicket(pub(crate) u64);

/// Orders entries across boots. Unlike a position, it exists while the entry still waits for WAL space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub boot_generation: u64,
    pub ticket: WalTicket,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum WalEntry {
    Create(Box<ReplicaMetadata>),
    Header(Box<ReplicaHeader>),
    Append(Arc<Record>),
    Truncate {
        last_lsn: Lsn,
    },
    /// The records through `lsn` were applied.
    Commit {
        lsn: Lsn,
    },
    /// The log entries that follow in this boot continue a state that only a later checkpoint holds.
    Reset,
    Delete,
    /// Deletes a replica that has clones.
    Retire,
    /// An `Append` whose data is already in the data files.
    AppendRedirected(Arc<RedirectedWrite>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WalBatch {
    /// All batches before this position were durable when this one was submitted, so none of them can be torn.
    pub durable_position: u64,
    pub first_ticket: WalTicket,
    pub entries: Vec<(ReplicaId, WalEntry)>,
}

impl WalBatch {
    pub fn is_well_formed(&self) -> bool {
        self.entries.iter().all(|(_, entry)| match entry {
            WalEntry::Create(metadata) => metadata.is_well_formed(),
            WalEntry::Append(record) => record.is_well_formed(),
            WalEntry::AppendRedirected(write) => write.is_well_formed(),
            _ => true,
        })
    }
}

pub(crate) fn get_batch_key(disk_id: DiskId, boot_generation: u64, position: u64) -> FrameKey {
    FrameKey { magic: *b"TVWL", salt: [disk_id.0, boot_generation, position, 0] }
}
