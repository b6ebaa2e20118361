//! The block versions of one region, as the deltas and the table hold them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tervol_protocol::{BlockChecksum, Lsn, prefetch_value};

use super::checksum::StoredChecksum;
use crate::frame::FormatVersion;
use crate::geometry::{Address, END_ADDRESS, REGION_BLOCK_COUNT, count_indexes_before};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DataVersion {
    pub stamp: Lsn,
    pub address: Address,
    pub checksum: StoredChecksum,
    pub index: u8,
    /// A delta that came from the log, not from a peer. It is newer than everything in the table page. In a page,
    /// marks a version that is newer than everything in the damaged page that `lost_lsn` stands for.
    pub is_logged: bool,
}

/// Restoration marks of one generation are valid for the clones of the same snapshots.
pub(crate) type MarkGeneration = u32;

/// With stamp 0 it is no version, but marks blocks whose lost versions a peer has replaced. `is_logged` then says
/// that they included all that the replica's clones read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedTombstone", into = "EncodedTombstone")]
pub(crate) struct Tombstone {
    pub stamp: Lsn,
    pub first_index: u8,
    pub last_index: u8,
    pub is_logged: bool,
    /// Zero unless it is a mark.
    pub generation: MarkGeneration,
}

/// The last number has `is_logged` in bit 0, and `generation` above it.
type EncodedTombstone = (Lsn, u8, u8, u64);

impl From<Tombstone> for EncodedTombstone {
    fn from(Tombstone { stamp, first_index, last_index, is_logged, generation }: Tombstone) -> Self {
        (stamp, first_index, last_index, u64::from(generation) << 1 | u64::from(is_logged))
    }
}

impl TryFrom<EncodedTombstone> for Tombstone {
    type Error = std::num::TryFromIntError;

    fn try_from((stamp, first_index, last_index, bits): EncodedTombstone) -> Result<Self, Self::Error> {
        Ok(Self { stamp, first_index, last_index, is_logged: bits & 1 != 0, generation: (bits >> 1).try_into()? })
    }
}

impl Tombstone {
    /// `indexes` is not empty.
    pub fn new(indexes: Range<usize>, stamp: Lsn, is_logged: bool) -> Self {
        assert!(
            !indexes.is_empty() && indexes.end <= REGION_BLOCK_COUNT,
            "indexes={indexes:?} are not part of a region"
        );
        Self { stamp, first_index: indexes.start as u8, last_index: (indexes.end - 1) as u8, is_logged, generation: 0 }
    }

    pub fn intersect_indexes(&self, indexes: &Range<usize>) -> Range<usize> {
        indexes.start.max(self.first_index.into())..indexes.end.min(usize::from(self.last_index) + 1)
    }
}

/// May include dead versions. Only a table merge drops one, because it must free the version's address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionSet {
    /// Ascending by index and stamp.
    pub data_versions: Vec<DataVersion>,
    pub tombstones: Vec<Tombstone>,
    /// A damaged page was replaced, so clones of snapshots up to this LSN have lost all but the logged versions.
    pub lost_lsn: Lsn,
}

/// Index, flags, and the differences of stamp and address from the previous version.
type EncodedVersion = (u8, u8, i64, i64);

const LOGGED_FLAG: u8 = 1;
const CRC_ONLY_FLAG: u8 = 2;

impl VersionSet {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn has_restoration_marks(&self) -> bool {
        self.tombstones.iter().any(|tombstone| tombstone.stamp == Lsn(0))
    }

    pub fn get_max_stamp(&self) -> Lsn {
        let tombstone_stamps = self.tombstones.iter().map(|tombstone| tombstone.stamp);
        self.data_versions.iter().map(|version| version.stamp).chain(tombstone_stamps).max().unwrap_or_default()
    }

    pub fn is_well_formed(&self) -> bool {
        self.data_versions.is_sorted_by_key(|version| (version.index, version.stamp))
            && self.data_versions.iter().all(|version| version.address < END_ADDRESS)
    }

    pub fn get_memory_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 160;
        OVERHEAD_BYTES + size_of_val(&self.data_versions[..]) + size_of_val(&self.tombstones[..])
    }

    fn find_positions(&self, indexes: &Range<usize>) -> Range<usize> {
        let count_before = |end| count_indexes_before(&self.data_versions, end, |version| version.index);
        count_before(indexes.start)..count_before(indexes.end)
    }

    /// Starts loading the versions that a search for block `index` examines first.
    pub fn prefetch_versions(&self, index: usize) {
        let estimate = self.data_versions.len() * index / REGION_BLOCK_COUNT;
        self.data_versions.iter().skip(estimate.saturating_sub(1)).take(4).for_each(prefetch_value);
    }

    pub fn get_data_versions(&self, indexes: &Range<usize>) -> &[DataVersion] {
        &self.data_versions[self.find_positions(indexes)]
    }

    /// Replaces the version that has the same address. Returns whether there was none.
    pub fn insert_data_version(&mut self, mut version: DataVersion) -> bool {
        let index = usize::from(version.index);
        let positions = self.find_positions(&(index..index + 1));
        let versions = &mut self.data_versions;
        let old_position = positions.clone().find(|position| versions[*position].address == version.address);
        version.is_logged |= old_position.is_some_and(|position| versions[position].is_logged);
        let position = positions.start + versions[positions].partition_point(|old| old.stamp <= version.stamp);
        match old_position {
            Some(old_position) if old_position + 1 == position => versions[old_position] = version,
            _ => {
                // Most regions of a large volume have few deltas, so doubling would waste much of the memory budget.
                if versions.len() == versions.capacity() {
                    versions.reserve_exact(1 + versions.len() / 4);
                }
                versions.insert(position, version);
                if let Some(old_position) = old_position {
                    versions.remove(old_position + usize::from(old_position >= position));
                }
            }
        }
        old_position.is_none()
    }

    /// Gives the version of block `index` with `stamp`, if there is one, another form of its checksum.
    pub fn convert_checksum(&mut self, index: u8, stamp: Lsn, checksum: StoredChecksum) {
        let positions = self.find_positions(&(index.into()..usize::from(index) + 1));
        for version in &mut self.data_versions[positions] {
            // A repair may have replaced the data from which `checksum` was computed. It has then converted the version too.
            if version.stamp == stamp && version.checksum.is_crc_only() != checksum.is_crc_only() {
                version.checksum = checksum;
            }
        }
    }

    /// Returns the body of a table page. The checksums are at its end, in the order of their versions.
    pub fn encode(&self) -> Vec<u8> {
        let mut stamp = 0;
        let mut address = 0;
        let subtract_previous =
            |previous: &mut u64, value: u64| value.wrapping_sub(std::mem::replace(previous, value)).cast_signed();
        let encode_version = |version: &DataVersion| {
            let stamp_difference = subtract_previous(&mut stamp, version.stamp.0);
            let flags =
                u8::from(version.is_logged) * LOGGED_FLAG + u8::from(version.checksum.is_crc_only()) * CRC_ONLY_FLAG;
            (version.index, flags, stamp_difference, subtract_previous(&mut address, version.address))
        };
        let versions: Vec<EncodedVersion> = self.data_versions.iter().map(encode_version).collect();
        let body = postcard::to_stdvec(&(versions, &self.tombstones, self.lost_lsn));
        let mut body = body.expect("encoding to memory succeeds");
        self.data_versions.iter().for_each(|version| body.extend_from_slice(version.checksum.as_bytes()));
        body
    }

    #[cfg(test)]
    pub fn decode(version: FormatVersion, body: &[u8]) -> Option<Self> {
        Some(Self::decode_blocks(version, body, &(0..REGION_BLOCK_COUNT))?.0)
    }

    /// May omit the data versions outside `indexes`. Also returns the highest stamp of the whole page.
    pub fn decode_blocks(version: FormatVersion, body: &[u8], indexes: &Range<usize>) -> Option<(Self, Lsn)> {
        let (page, max_stamp) = match version < FormatVersion::V6 {
            true => (super::migration::decode_page(body)?, Lsn(0)),
            false => Self::decode_current(body, indexes)?,
        };
        let max_stamp = page.get_max_stamp().max(max_stamp);
        page.is_well_formed().then_some((page, max_stamp))
    }

    /// Also returns the highest stamp of all data versions.
    fn decode_current(body: &[u8], indexes: &Range<usize>) -> Option<(Self, Lsn)> {
        let (version_count, mut input) = postcard::take_from_bytes::<usize>(body).ok()?;
        let mut data_versions = Vec::with_capacity(version_count.min(body.len()) * indexes.len() / REGION_BLOCK_COUNT);
        let (mut stamp, mut max_stamp, mut address) = (Lsn(0), Lsn(0), 0u64);
        let (mut previous_index, mut skipped_bytes) = (0, 0);
        for _ in 0..version_count {
            let (index, flags, stamp_difference, address_difference) = take_version(&mut input)?;
            stamp.0 = stamp.0.wrapping_add_signed(stamp_difference);
            address = address.wrapping_add_signed(address_difference);
            max_stamp = max_stamp.max(stamp);
            if index < std::mem::replace(&mut previous_index, index) || flags > LOGGED_FLAG | CRC_ONLY_FLAG {
                return None;
            }
            let is_crc_only = flags & CRC_ONLY_FLAG != 0;
            if usize::from(index) < indexes.start {
                skipped_bytes += if is_crc_only { size_of::<u32>() } else { size_of::<BlockChecksum>() };
            } else if usize::from(index) < indexes.end {
                let checksum = if is_crc_only { StoredChecksum::CrcOnly([0; 4]) } else { StoredChecksum::default() };
                data_versions.push(DataVersion {
                    stamp,
                    address,
                    checksum,
                    index,
                    is_logged: flags & LOGGED_FLAG != 0,
                });
            }
        }
        let ((tombstones, lost_lsn), checksums) = postcard::take_from_bytes(input).ok()?;
        let mut checksums = checksums.get(skipped_bytes..)?;
        for version in &mut data_versions {
            match &mut version.checksum {
                StoredChecksum::Full(BlockChecksum(bytes)) => *bytes = *checksums.first_chunk()?,
                StoredChecksum::CrcOnly(bytes) => *bytes = *checksums.first_chunk()?,
            }
            checksums = &checksums[version.checksum.as_bytes().len()..];
        }
        Some((Self { data_versions, tombstones, lost_lsn }, max_stamp))
    }
}

/// Equals postcard's decoder, which takes most of the time of a cache miss.
#[inline(always)]
fn take_version(input: &mut &[u8]) -> Option<EncodedVersion> {
    if let &[index, flags, stamp @ ..0x80, address @ ..0x80, ref rest @ ..] = *input {
        *input = rest;
        return Some((index, flags, decode_zigzag(stamp.into()), decode_zigzag(address.into())));
    }
    let (&[index, flags], rest) = input.split_first_chunk()?;
    *input = rest;
    Some((index, flags, take_difference(input)?, take_difference(input)?))
}

/// Has no branch on the length of the varint, which is unpredictable after random writes.
#[inline(always)]
fn take_difference(input: &mut &[u8]) -> Option<i64> {
    let word = input.first_chunk().map_or(u64::MAX, |bytes| u64::from_le_bytes(*bytes));
    let stop_bits = !word & 0x8080_8080_8080_8080;
    if stop_bits == 0 {
        let (difference, rest) = postcard::take_from_bytes(input).ok()?;
        *input = rest;
        return Some(difference);
    }
    *input = &input[stop_bits.trailing_zeros() as usize / 8 + 1..];
    let bits = word & (stop_bits ^ (stop_bits - 1));
    let bits = (bits & 0x007f_007f_007f_007f) | ((bits & 0x7f00_7f00_7f00_7f00) >> 1);
    let bits = (bits & 0x0000_3fff_0000_3fff) | ((bits & 0x3fff_0000_3fff_0000) >> 2);
    Some(decode_zigzag((bits & 0x0fff_ffff) | (bits >> 32 << 28)))
}

fn decode_zigzag(value: u64) -> i64 {
    (value >> 1).cast_signed() ^ -(value & 1).cast_signed()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn decode_any_bytes_like_postcard() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..50_000 {
            let (length, probability) = (random.random_range(0..30), random.random());
            let generate_byte = |_| random.random_range(0..0x80) | u8::from(random.random_bool(probability)) << 7;
            let bytes: Vec<u8> = (0..length).map(generate_byte).collect();
            let mut input = &bytes[..];
            let actual = take_version(&mut input).map(|version| (version, input));
            assert_eq!(actual, postcard::take_from_bytes(&bytes).ok(), "bytes={bytes:?}");
        }
    }
}
