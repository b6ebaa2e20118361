//! The files of a data directory.

use std::collections::BTreeSet;
use std::fmt;

use tervol_protocol::ReplicaId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileName {
    Wal,
    Manifest {
        copy: u8,
    },
    Data {
        replica_id: ReplicaId,
        segment: u8,
    },
    Table {
        replica_id: ReplicaId,
    },
    Index {
        replica_id: ReplicaId,
        generation: u64,
    },
    /// Has no directory entry, so it ends with its process.
    Backlog,
}

impl FileName {
    /// The inverse of `Display`. Returns `None` for a file that does not belong to the store.
    pub fn parse(name: &str) -> Option<Self> {
        let file = match name.split('.').collect::<Vec<_>>()[..] {
            ["wal"] => Self::Wal,
            ["manifest", copy] => Self::Manifest { copy: copy.parse().ok()? },
            ["replica", id, "data", segment] => {
                Self::Data { replica_id: ReplicaId(id.parse().ok()?), segment: segment.parse().ok()? }
            }
            ["replica", id, "table"] => Self::Table { replica_id: ReplicaId(id.parse().ok()?) },
            ["replica", id, "index", generation] => {
                Self::Index { replica_id: ReplicaId(id.parse().ok()?), generation: generation.parse().ok()? }
            }
            _ => return None,
        };
        (file.to_string() == name).then_some(file)
    }

    pub(super) fn is_owned_by(self, replica_ids: &BTreeSet<ReplicaId>) -> bool {
        self.get_replica_id().is_some_and(|replica_id| replica_ids.contains(&replica_id))
    }

    pub fn get_replica_id(self) -> Option<ReplicaId> {
        match self {
            Self::Wal | Self::Manifest { .. } | Self::Backlog => None,
            Self::Data { replica_id, .. } | Self::Table { replica_id } | Self::Index { replica_id, .. } => {
                Some(replica_id)
            }
        }
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Wal => write!(formatter, "wal"),
            Self::Backlog => write!(formatter, "backlog"),
            Self::Manifest { copy } => write!(formatter, "manifest.{copy}"),
            Self::Data { replica_id, segment } => write!(formatter, "replica.{replica_id}.data.{segment}"),
            Self::Table { replica_id } => write!(formatter, "replica.{replica_id}.table"),
            Self::Index { replica_id, generation } => write!(formatter, "replica.{replica_id}.index.{generation}"),
        }
    }
}
