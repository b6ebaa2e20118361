//! The part of the public interface that converts the checksums of earlier formats.

#[cfg(feature = "conversion")]
mod offline;

use tervol_protocol::ReplicaId;

#[cfg(feature = "conversion")]
pub use self::offline::{ConversionRefusal, ConversionSummary, PendingConversion};
use super::Store;
use crate::error::ReadError;

/// `tervol-migrate` creates this file in a server's directory when it has converted each region that needs no peer.
pub const CONVERSION_MARKER_FILE: &str = "converted-offline";

impl Store {
    /// Returns the number of regions in which a live version, own or inherited, may have only a CRC32C.
    pub fn count_unconverted_regions(&self, id: ReplicaId) -> u64 {
        self.find_replica(id).map_or(0, |replica| replica.read_state(|state| state.map.count_unconverted_regions()))
    }

    /// Converts one such region, and returns the bytes of data that it has read. Returns `None` if nothing can be converted now.
    /// A region that fails is tried again after all others. At most one call per replica may run.
    pub async fn convert_next_region(self, id: ReplicaId) -> Result<Option<u64>, ReadError> {
        self.engine.converter.convert_next_regions(&self.get_replica(id)?, 1).await
    }
}
