//! What the store keeps to verify the data of a version.

use serde::{Deserialize, Serialize};
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BlockChecksum, Lsn};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StoredChecksum {
    /// Bound to the stamp of the version.
    Full(BlockChecksum),
    /// The CRC32C of a version that was stored before format 6 and is not yet converted.
    CrcOnly([u8; 4]),
}

impl Default for StoredChecksum {
    fn default() -> Self {
        Self::Full(BlockChecksum::default())
    }
}

impl StoredChecksum {
    /// `checksum` is that of a payload, which the record with LSN `stamp` has written.
    pub fn new(checksum: BlockChecksum, stamp: Lsn) -> Self {
        if mutation::is_enabled(Mutation::StoreOnlyCrc) {
            return Self::CrcOnly(checksum.get_crc());
        }
        Self::Full(checksum.bind_stamp(stamp))
    }

    /// Returns whether the data from which `checksum` was computed is that of the version with `stamp`.
    pub fn matches_data(self, checksum: BlockChecksum, stamp: Lsn) -> bool {
        match self {
            Self::Full(expected) => expected == checksum.bind_stamp(stamp),
            Self::CrcOnly(expected) => expected == checksum.get_crc(),
        }
    }

    pub fn is_crc_only(self) -> bool {
        matches!(self, Self::CrcOnly(_))
    }

    pub fn truncate_to_crc(self) -> Self {
        match self {
            Self::Full(checksum) => Self::CrcOnly(checksum.get_crc()),
            Self::CrcOnly(_) => self,
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Full(checksum) => &checksum.0,
            Self::CrcOnly(crc) => crc,
        }
    }
}
