//! Newtypes for identifiers and counters.

use serde::{Deserialize, Serialize};

macro_rules! define_identifiers {
    ($($(#[$attribute:meta])* $name:ident;)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, derive_more::Display, utoipa::ToSchema)]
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

impl Lsn {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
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

/// The authenticated sender or the destination of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    /// The controller leader; the transport finds it.
    Controller,
    Server(ServerId),
    Gateway(GatewayId),
}
