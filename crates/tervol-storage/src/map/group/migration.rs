//! The group frames of versions 1 and 5. The next rewrite of their index converts them.

use std::sync::Arc;

use serde::Deserialize;
use tervol_protocol::Lsn;

use super::{RegionEntry, RegionMap};
use crate::frame::FrameChecksum;
use crate::table::{DataVersion, StoredChecksum, Tombstone, VersionSet};

#[derive(Deserialize)]
struct OldGroup {
    entries: Vec<(u8, OldEntry)>,
    deltas: Vec<(u8, OldDeltas)>,
}

#[derive(Deserialize)]
struct OldEntry {
    home_stamp: Lsn,
    home_chunk: u32,
    page_stamp: Lsn,
    first_page: u32,
    page_count: u16,
}

#[derive(Deserialize)]
struct OldDeltas {
    data_versions: Vec<(Lsn, u64, [u8; 4], u8, bool)>,
    tombstones: Vec<(Lsn, u8, u8, bool)>,
    lost_lsn: Lsn,
}

impl From<OldDeltas> for VersionSet {
    fn from(old: OldDeltas) -> Self {
        let convert_version = |(stamp, address, crc, index, is_logged)| DataVersion {
            stamp,
            address,
            checksum: StoredChecksum::CrcOnly(crc),
            index,
            is_logged,
        };
        let convert_tombstone = |(stamp, first_index, last_index, is_logged)| Tombstone {
            stamp,
            first_index,
            last_index,
            is_logged,
            generation: 0,
        };
        Self {
            data_versions: old.data_versions.into_iter().map(convert_version).collect(),
            tombstones: old.tombstones.into_iter().map(convert_tombstone).collect(),
            lost_lsn: old.lost_lsn,
        }
    }
}

/// A body of version 5 ends with the checksums of its table pages. A rewrite copied the body of an unchanged group, so one of
/// version 1 can be in a frame of either version.
pub(super) fn decode_group(body: &[u8]) -> Option<(RegionMap<RegionEntry>, RegionMap<Arc<VersionSet>>)> {
    let (OldGroup { entries, deltas }, suffix) = postcard::take_from_bytes(body).ok()?;
    let page_crcs: Vec<[u8; 4]> = if suffix.is_empty() { Vec::new() } else { postcard::from_bytes(suffix).ok()? };
    let mut page_checksums = page_crcs.into_iter().map(FrameChecksum::from_crc);
    let convert_entry = |(index, OldEntry { home_stamp, home_chunk, page_stamp, first_page, page_count })| {
        let page_checksum = page_checksums.next().unwrap_or(FrameChecksum::UNKNOWN);
        (index, RegionEntry { home_stamp, home_chunk, page_stamp, first_page, page_count, page_checksum })
    };
    let deltas = deltas.into_iter().map(|(index, deltas)| (index, Arc::new(deltas.into())));
    Some((entries.into_iter().map(convert_entry).collect(), deltas.collect()))
}

#[cfg(test)]
mod tests {
    use crate::frame::FormatVersion;
    use crate::map::GroupContent;

    const ENTRIES: &[u8] = &[1, 3, 4, 5, 6, 7, 1];
    const DELTAS: &[u8] = &[1, 3, 1, 9, 20, 2, 2, 2, 2, 8, 1, 1, 10, 5, 6, 1, 0];

    #[test]
    fn convert_groups_with_and_without_page_checksums() {
        for (suffix, crc) in [(&[][..], 0), (&[1, 9, 9, 9, 9], 9)] {
            let content = GroupContent::decode(FormatVersion::V5, &[ENTRIES, DELTAS, suffix].concat()).unwrap();
            let expected = [ENTRIES, &[crc; 4], &[0; 4], &DELTAS[..5], &[1], &DELTAS[5..]].concat();
            assert_eq!(content.encode(), expected);
            assert_eq!(GroupContent::decode(FormatVersion::V6, &expected).unwrap().encode(), expected);
        }
    }

    #[test]
    fn decode_mutated_groups_into_groups_that_encode() {
        let original = [ENTRIES, DELTAS, &[1, 9, 9, 9, 9]].concat();
        for (position, byte) in (0..original.len()).flat_map(|position| (0..=255).map(move |byte| (position, byte))) {
            let mut body = original.clone();
            body[position] = byte;
            if let Some(content) = GroupContent::decode(FormatVersion::V5, &body) {
                assert!(GroupContent::decode(FormatVersion::CURRENT, &content.encode()).is_some());
            }
        }
    }
}
