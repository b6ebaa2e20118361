//! The entries and batches of the WAL, as they are stored.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BootId, ControllerPosition, DiskId, Lsn, Record, RecordBody, ReplicaHeader, ReplicaId};

use super::redirected_write::RedirectedWrite;
use crate::frame::FrameKey;
use crate::metadata::ReplicaMetadata;

/// Identifies a WAL entry within one boot. Entries become durable in ticket order; the default is always durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct WalTicket(pub(crate) u64);

/// Orders entries across boots. Unlike a position, it exists while the entry still waits for WAL space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct EntryId {
    #[n(0)]
    pub boot_generation: u64,
    #[n(1)]
    pub ticket: WalTicket,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum WalEntry {
    Create(#[serde(with = "tagged")] Box<ReplicaMetadata>),
    Header(#[serde(with = "tagged")] Box<ReplicaHeader>),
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
    /// Belongs to the whole store. Replay ignores its replica ID.
    ControllerPosition(#[serde(with = "tagged")] ControllerPosition),
}

impl WalEntry {
    /// Whether the entry ends a replica, a snapshot or a rolled-back state, whose blocks earlier entries may hold.
    pub(super) fn discards_data(&self) -> bool {
        match self {
            Self::Delete | Self::Retire | Self::Reset => true,
            Self::Append(record) => {
                matches!(record.body, RecordBody::DeleteSnapshot { .. } | RecordBody::Rollback { .. })
            }
            _ => false,
        }
    }
}

/// Embeds the tagged encoding of a value in the compact encoding, as a byte string.
mod tagged {
    use minicbor::{Decode, Encode};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use tervol_protocol::encoding::{decode_tagged_exact, encode_tagged};

    pub fn serialize<T: Encode<()>, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&encode_tagged(value))
    }

    pub fn deserialize<'de, T: Decode<'de, ()> + Encode<()>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        decode_tagged_exact(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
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

/// Identifies the process that wrote a batch.
#[derive(Clone, Copy)]
pub(crate) struct BatchSalt {
    pub disk_id: DiskId,
    pub boot_generation: u64,
    /// A boot that reads a stale manifest repeats the `boot_generation` and the positions of an earlier boot, whose
    /// batches must not extend its log.
    pub boot_id: BootId,
}

impl BatchSalt {
    pub fn get_frame_key(self, position: u64) -> FrameKey {
        let boot_id = if mutation::is_enabled(Mutation::SkipBootIdInWalSalt) { 0 } else { self.boot_id.0 };
        FrameKey { magic: *b"TVWL", salt: [self.disk_id.0, self.boot_generation, position, boot_id] }
    }
}
