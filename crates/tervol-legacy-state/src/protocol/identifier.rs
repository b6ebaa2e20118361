//! Newtypes for identifiers and counters.

use serde::{Deserialize, Serialize};

macro_rules! define_identifiers {
    ($($(#[$attribute:meta])* $name:ident;)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, derive_more::Display)]
        pub struct $name(pub u64);
    )*};
}

define_identifiers! {
    /// Counter of the controller state. Volume, replica and session IDs are drawn from it, so they are never reused.
    Revision;
    VolumeId;
    ReplicaId;
    /// Identifies one rebuild attempt; a later session has a greater ID. Zero is the session of an elected backup.
    SessionId;
    /// Increases with every election. Each epoch has at most one primary.
    Epoch;
    /// Log sequence number within one volume. The first record has LSN 1.
    Lsn;
    /// Increases with every change of a volume's members, votes or learners, and with every refused proposal.
    ConfigVersion;
    /// Increases with every attachment of a volume.
    AttachmentGeneration;
    /// Random value chosen by the first controller leader. All other IDs are unique only within one cluster.
    ClusterId;
    /// Random value chosen when a data directory is formatted.
    DiskId;
    /// Random value chosen when a process starts.
    BootId;
    /// Derived from the server's name by [`ServerId::from_name`].
    ServerId;
    /// Derived from the gateway's name by [`GatewayId::from_name`].
    GatewayId;
}

/// The number of shard keys, and so the most shards that a server can use.
pub(crate) const MAX_SHARD_COUNT: usize = 16;
/// Volume IDs stay below 2^53, which a JSON number holds exactly.
const KEY_SHIFT: u32 = 48;

/// Part of a [`VolumeId`], so it never changes, and every message about a volume carries it. A server keeps all replicas
/// with one key in one shard, and a clone has the key of its source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Display)]
pub struct ShardKey(u8);

impl ShardKey {
    pub(crate) fn get_index(self) -> usize {
        self.0.into()
    }

    pub(crate) fn iter_all() -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..MAX_SHARD_COUNT as u8).map(Self)
    }
}

impl VolumeId {
    pub(crate) fn new(revision: Revision, shard_key: ShardKey) -> Self {
        Self(u64::from(shard_key.0) << KEY_SHIFT | revision.0)
    }

    /// Returns the revision at which the volume was created.
    pub(crate) fn get_revision(self) -> Revision {
        Revision(self.0 % (1 << KEY_SHIFT))
    }

    pub(crate) fn get_shard_key(self) -> ShardKey {
        ShardKey(((self.0 >> KEY_SHIFT) % MAX_SHARD_COUNT as u64) as u8)
    }
}

fn hash_name(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes"))
}

impl ServerId {
    pub(crate) fn from_name(name: &str) -> Self {
        Self(hash_name(name))
    }
}

impl GatewayId {
    pub(crate) fn from_name(name: &str) -> Self {
        Self(hash_name(name))
    }
}

/// Identifies a log record. Elections compare positions by epoch, then by LSN.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub lsn: Lsn,
}

/// The fence on every message between a primary and one follower. Later sessions compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Session {
    pub epoch: Epoch,
    pub id: SessionId,
}
