//! Newtypes for identifiers and counters.

mod gateway_shard;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub use self::gateway_shard::*;

macro_rules! define_identifiers {
    ($($(#[$attribute:meta])* $name:ident;)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, Encode, Decode, derive_more::Display, utoipa::ToSchema)]
        #[cbor(transparent)]
        pub struct $name(pub u64);
    )*};
}

define_identifiers! {
    /// Counter of the controller state. Volume, replica and session IDs are drawn from it, so they are never reused.
    Revision;
    VolumeId;
    ReplicaId;
    /// Common to a volume and all clones that descend from it, which may share blocks. It is the ID of that volume.
    LineageId;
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

impl LineageId {
    /// Of all volumes from before server format 6, and their clones. Which of them share blocks may be unknown.
    pub const MIGRATED: Self = Self(0);
}

impl Lsn {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// No log reaches this limit, so counting on from an LSN within it cannot overflow.
    pub fn is_well_formed(self) -> bool {
        self.0 < 1 << 62
    }
}

/// The number of shard keys, and so the most shards that a server can use.
pub const MAX_SHARD_COUNT: usize = 16;
/// Volume IDs stay below 2^53, which a JSON number holds exactly.
const KEY_SHIFT: u32 = 48;

/// Part of a [`VolumeId`], so it never changes, and every message about a volume carries it. A server keeps all replicas
/// with one key in one shard, and a clone has the key of its source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Display)]
pub struct ShardKey(u8);

impl ShardKey {
    pub fn from_index(index: usize) -> Option<Self> {
        (index < MAX_SHARD_COUNT).then_some(Self(index as u8))
    }

    pub fn get_index(self) -> usize {
        self.0.into()
    }

    pub fn iter_all() -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..MAX_SHARD_COUNT as u8).map(Self)
    }
}

impl VolumeId {
    pub fn new(revision: Revision, shard_key: ShardKey) -> Self {
        Self(u64::from(shard_key.0) << KEY_SHIFT | revision.0)
    }

    /// Returns the revision at which the volume was created.
    pub fn get_revision(self) -> Revision {
        Revision(self.0 % (1 << KEY_SHIFT))
    }

    pub fn get_shard_key(self) -> ShardKey {
        ShardKey(((self.0 >> KEY_SHIFT) % MAX_SHARD_COUNT as u64) as u8)
    }
}

fn hash_name(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes"))
}

impl ServerId {
    pub fn from_name(name: &str) -> Self {
        Self(hash_name(name))
    }
}

impl GatewayId {
    pub fn from_name(name: &str) -> Self {
        Self(hash_name(name))
    }
}

/// Identifies a log record. Elections compare positions by epoch, then by LSN.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Position {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub lsn: Lsn,
}

/// The fence on every message between a primary and one follower. Later sessions compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Session {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub id: SessionId,
}

/// The authenticated sender or the destination of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum NodeId {
    /// The controller leader; the transport finds it.
    #[n(0)]
    Controller,
    #[n(1)]
    Server(#[n(0)] ServerId),
    /// As the controller sees it.
    #[n(2)]
    Gateway(#[n(0)] GatewayId),
    /// A gateway as a server sees it.
    #[n(3)]
    GatewayShard(#[n(0)] crate::GatewayShard),
}
