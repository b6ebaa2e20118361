//! The part of an index file that the last checkpoint made valid.

use minicbor::{Decode, Encode};
use tervol_protocol::{DiskId, ReplicaId};

use crate::disk::PAGE_BYTES;
use crate::file_name::FileName;
use crate::frame::{FormatVersion, FrameChecksum, FrameKey};

/// The valid part of an index file. Frames are only appended past `length`, so a crash cannot tear a valid one.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct IndexExtent {
    #[n(0)]
    pub generation: u64,
    #[n(1)]
    pub length: u64,
    /// Where the packed frames end and the log starts.
    #[n(2)]
    pub log_offset: u64,
    /// Where the frames of the last checkpoint start.
    #[n(3)]
    pub checkpoint_offset: u64,
    /// The length of the complete block map with which this generation starts.
    #[n(4)]
    pub base_length: u64,
    /// Of all frames of the log.
    #[n(5)]
    pub log_checksum: FrameChecksum,
    /// That of the directory when this generation was started. Unless it is current, the log has frames to convert.
    #[n(6)]
    pub format_version: FormatVersion,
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
