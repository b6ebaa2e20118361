//! The table pages of versions 1 and 5. A page keeps that format until its region is merged or converted.

use tervol_protocol::Lsn;

use super::{DataVersion, StoredChecksum, Tombstone, VersionSet};

/// Index, CRC32C, and the differences of stamp and address from the previous version.
type OldVersion = (u8, [u8; 4], i64, i64);
/// Stamp, first index, last index, and `is_logged`.
type OldTombstone = (Lsn, u8, u8, bool);

/// A page with a `lost_lsn` ends with the `is_logged` of each version.
pub(super) fn decode_page(body: &[u8]) -> Option<VersionSet> {
    let ((versions, tombstones, lost_lsn), logged_flags): ((Vec<OldVersion>, Vec<OldTombstone>, Lsn), _) =
        postcard::take_from_bytes(body).ok()?;
    let mut logged_flags = logged_flags.iter();
    let mut stamp = Lsn(0);
    let mut address = 0u64;
    let convert_version = |(index, crc, stamp_difference, address_difference)| {
        stamp.0 = stamp.0.wrapping_add_signed(stamp_difference);
        address = address.wrapping_add_signed(address_difference);
        let is_logged = logged_flags.next().is_some_and(|flag| *flag != 0);
        DataVersion { stamp, address, checksum: StoredChecksum::CrcOnly(crc), index, is_logged }
    };
    let convert_tombstone = |(stamp, first_index, last_index, is_logged)| Tombstone {
        stamp,
        first_index,
        last_index,
        is_logged,
        generation: 0,
    };
    Some(VersionSet {
        data_versions: versions.into_iter().map(convert_version).collect(),
        tombstones: tombstones.into_iter().map(convert_tombstone).collect(),
        lost_lsn,
    })
}
