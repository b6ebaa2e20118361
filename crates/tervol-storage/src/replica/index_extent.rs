//! The part of an index file that the last checkpoint made valid.

use serde::{Deserialize, Serialize};
use tervol_protocol::{DiskId, ReplicaId};

use crate::disk::PAGE_BYTES;
use crate::file_name::FileName;
use crate::frame::{FrameChecksum, FrameKey};

/// The valid part of an index file. Frames are only appended past `length`, so a crash cannot tear a valid one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IndexExtent {
    pub generation: u64,
    pub length: u64,
    /// Where the packed frames end and the log starts.
    pub log_offset: u64,
    /// Where the frames of the last checkpoint start.
    pub checkpoint_offset: u64,
    /// The length of the complete block map with which this generation starts.
    pub base_length: u64,
    /// Of all frames of the log. Stored in a separate field of the manifest.
    #[serde(skip)]
    pub log_checksum: FrameChecksum,
}

impl IndexExtent {
    pub fn get_file(&self, replica_id: ReplicaId) -> FileName {
        FileName::Index { replica_id, generation: self.generation }
    }

    pub fn is_well_formed(&self) -> bool {
        self.length.is_multiple_of(PAGE_BYTES)
            && self.log_offset.is_multiple_of(PAGE_BYTES)
            && (self.log_offset..1 << 48).contains(&self.length)
    }

    pub fn get_key(&self, disk_id: DiskId, replica_id: ReplicaId, offset: u64) -> FrameKey {
        FrameKey { magic: *b"TVIX", salt: [disk_id.0, replica_id.0, self.generation, offset] }
    }
}
