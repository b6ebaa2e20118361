//! The two layouts of a table page on disk.
//!
//! A plain page is one frame with all versions. A split page is a frame with the [`HeadVersions`], followed by a tail with the
//! others. That frame holds the checksum of the tail, so the checksum in the directory covers both.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tervol_protocol::{DiskId, Lsn, ReplicaId, StampSet};

use super::head_versions::HeadVersions;
use super::version_set::VersionSet;
use crate::disk::PAGE_SIZE;
use crate::frame::{FormatVersion, FrameChecksum, FrameKey, HEADER_SIZE, get_padded_size};
use crate::geometry::Region;

const PLAIN_MAGIC: [u8; 4] = *b"TVTB";
const SPLIT_MAGIC: [u8; 4] = *b"TVTS";
/// The disk pages that hold the frame of a split page, unless it has hundreds of restoration marks.
pub(crate) const HEAD_PAGE_COUNT: usize = 2;

/// Starts the frame of a split page.
#[derive(Serialize, Deserialize)]
struct SplitPrefix {
    /// Of the whole page.
    max_stamp: Lsn,
    tail_length: u32,
    tail_checksum: FrameChecksum,
    hidden_ranges: Vec<(Lsn, Lsn)>,
}

/// Selects the layout of new pages.
pub(crate) struct SplitPolicy {
    pub head_stamps: Arc<StampSet>,
    pub max_plain_page_count: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct PageLocation {
    pub disk_id: DiskId,
    pub replica_id: ReplicaId,
    pub region: Region,
    pub first_page: u32,
}

impl PageLocation {
    fn get_key(self, magic: [u8; 4]) -> FrameKey {
        FrameKey { magic, salt: [self.disk_id.0, self.replica_id.0, self.region.into(), self.first_page.into()] }
    }
}

pub(crate) struct EncodedPage {
    /// Empty if the page has no content, and is not stored.
    body: Vec<u8>,
    /// `None` for a plain page.
    tail: Option<Vec<u8>>,
    pub checksum: FrameChecksum,
}

impl EncodedPage {
    /// Without `policy`, the page is plain.
    pub fn new(page: &VersionSet, policy: Option<&SplitPolicy>) -> Self {
        let mut body = if page.is_empty() { Vec::new() } else { page.encode() };
        let mut tail = None;
        let is_large = |policy: &&SplitPolicy| get_padded_size(body.len()) / PAGE_SIZE > policy.max_plain_page_count;
        if let Some(policy) = policy.filter(is_large).filter(|_| !page.is_empty()) {
            let (HeadVersions { versions, hidden_ranges }, other_versions) =
                HeadVersions::split_page(page, &policy.head_stamps);
            let tail = tail.insert(other_versions.encode());
            let prefix = SplitPrefix {
                max_stamp: page.get_max_stamp(),
                tail_length: tail.len() as u32,
                tail_checksum: FrameChecksum::from_body(tail),
                hidden_ranges,
            };
            body = postcard::to_stdvec(&prefix).expect("encoding to memory succeeds");
            body.extend(versions.encode());
        }
        Self { checksum: FrameChecksum::from_body(&body), body, tail }
    }

    pub fn count_disk_pages(&self) -> u32 {
        let length = self.body.len() + self.tail.as_ref().map_or(0, Vec::len);
        if length == 0 { 0 } else { (get_padded_size(length) / PAGE_SIZE) as u32 }
    }

    /// `buffer` starts with [`Self::count_disk_pages`] zeroed pages.
    pub fn write_page(&self, location: PageLocation, buffer: &mut [u8]) {
        let (frame, rest) = buffer.split_at_mut(HEADER_SIZE + self.body.len());
        frame[HEADER_SIZE..].copy_from_slice(&self.body);
        location.get_key(if self.tail.is_some() { SPLIT_MAGIC } else { PLAIN_MAGIC }).write_header(frame);
        if let Some(tail) = &self.tail {
            rest[..tail.len()].copy_from_slice(tail);
        }
    }
}

/// What the directory expects of a page.
#[derive(Clone, Copy)]
pub(crate) struct PageReference {
    pub location: PageLocation,
    pub checksum: FrameChecksum,
    /// An entry of format version 1 has only this to identify its page.
    pub max_stamp: Lsn,
}

impl PageReference {
    /// Returns `None` if `bytes` are damaged or stale. May omit the data versions outside `indexes`.
    pub fn decode_page(&self, bytes: &[u8], indexes: &Range<usize>) -> Option<VersionSet> {
        if !bytes.starts_with(&SPLIT_MAGIC) {
            let (version, body) = self.location.get_key(PLAIN_MAGIC).parse_current_body(bytes, self.checksum).ok()?;
            let (page, max_stamp) = VersionSet::decode_blocks(version, body, indexes)?;
            return (max_stamp == self.max_stamp).then_some(page);
        }
        let (head, tail_range, tail_checksum) = self.decode_split_frame(bytes, indexes)?;
        let tail = bytes.get(tail_range)?;
        tail_checksum.verify_checksum(FrameChecksum::from_body(tail)).ok()?;
        let (other_versions, max_stamp) = VersionSet::decode_blocks(FormatVersion::V6, tail, indexes)?;
        (max_stamp <= self.max_stamp).then(|| head.join_page(other_versions))
    }

    /// Returns `None` unless `bytes` start with the intact frame of a split page. May omit the data versions outside `indexes`.
    pub fn decode_head(&self, bytes: &[u8], indexes: &Range<usize>) -> Option<HeadVersions> {
        Some(self.decode_split_frame(bytes, indexes)?.0)
    }

    /// Also returns the range of the tail in the page, and its checksum.
    fn decode_split_frame(
        &self,
        bytes: &[u8],
        indexes: &Range<usize>,
    ) -> Option<(HeadVersions, Range<usize>, FrameChecksum)> {
        let (_, body) = self.location.get_key(SPLIT_MAGIC).parse_current_body(bytes, self.checksum).ok()?;
        let (prefix, versions) = postcard::take_from_bytes::<SplitPrefix>(body).ok()?;
        let (versions, max_stamp) = VersionSet::decode_blocks(FormatVersion::V6, versions, indexes)?;
        let head = HeadVersions { versions: Arc::new(versions), hidden_ranges: prefix.hidden_ranges };
        let tail_offset = HEADER_SIZE + body.len();
        let is_current = prefix.max_stamp == self.max_stamp && max_stamp <= self.max_stamp;
        is_current.then_some((head, tail_offset..tail_offset + prefix.tail_length as usize, prefix.tail_checksum))
    }
}
